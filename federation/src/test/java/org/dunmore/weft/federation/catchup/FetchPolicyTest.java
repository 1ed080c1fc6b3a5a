package org.dunmore.weft.federation.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.federation.catchup.FetchPolicy.Relation;
import org.dunmore.weft.federation.catchup.FetchPolicy.Report;
import org.dunmore.weft.federation.catchup.FetchPolicy.Situation;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchPolicyTest {
    private static final long PERIOD_MILLIS = 2000;

    @ParameterizedTest
    @CsvSource(textBlock = """
            # relation, report, rank, large, link busy, pack interval, timeout
            NEIGHBOR,     NONE,      0, false, false,    0,   2000
            NEIGHBOR,     NONE,      3, false, false,    0,   6000
            NEIGHBOR,     NONE,      3, true,  false,    0,   3000
            NEIGHBOR,     NONE,      3, true,  true,     0,   6000
            CONNECTED,    NONE,      0, false, false,    0,   6000
            ON_PROBATION, NONE,      0, false, false,    0,   6000
            NEIGHBOR,     GAP,       1, true,  false,    0,   6000
            NEIGHBOR,     GAP,       1, true,  false, 3000,  14000
            NEIGHBOR,     SLOW_LINK, 0, false, false,    0,  12000
            NEIGHBOR,     SLOW_LINK, 8, false, false,    0,  34000
            NEIGHBOR,     SLOW_LINK, 1, false, true,     0, 162000
            """)
    void computesTheStallTimeout(
            Relation relation,
            Report report,
            int rank,
            boolean large,
            boolean linkBusy,
            long packIntervalMillis,
            long expectedMillis) {
        Situation situation =
                new Situation(relation, report, rank, large, linkBusy, true, PERIOD_MILLIS, packIntervalMillis);

        assertThat(FetchPolicy.getStallTimeoutMillis(situation)).isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # missing bytes, remaining time, wait, whether a link is added
            192000, 4001,  0,     true
            192000, 4000,  60000, false
            48000,  60000, 6000,  false
            48000,  6001,  6001,  true
            48000,  6000,  60000, false
            47999,  60000, 60000, false
            """)
    void addsALinkForALargeGapOrForOneThatItsLinkDelays(
            long missingBytes, long remainingMillis, long waitMillis, boolean expected) {
        assertThat(FetchPolicy.isLinkWorthAdding(missingBytes, remainingMillis, waitMillis, PERIOD_MILLIS))
                .isEqualTo(expected);
    }

    @Test
    void reportDelaysAFetchFromALargeSiteByThirtySecondsOnABusyLink() {
        Situation situation =
                new Situation(Relation.NEIGHBOR, Report.SLOW_LINK, 1, false, true, false, PERIOD_MILLIS, 0);

        assertThat(FetchPolicy.getStallTimeoutMillis(situation)).isEqualTo(30_000 + PERIOD_MILLIS);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # relation, rank, link busy, remaining time, timeout or -1 for never
            NEIGHBOR,     0, false, 28000,     -1
            NEIGHBOR,     0, false, 29000,   6000
            NEIGHBOR,     1, false, 31000,  10000
            NEIGHBOR,     2, false, 31000, 278000
            NEIGHBOR,     0, true,  31000, 160000
            ON_PROBATION, 0, false, 31000,     -1
            """)
    void computesTheTimeoutOfASlowGap(
            Relation relation, int rank, boolean linkBusy, long remainingMillis, long expectedMillis) {
        Situation situation = new Situation(relation, Report.GAP, rank, true, linkBusy, false, PERIOD_MILLIS, 0);

        assertThat(FetchPolicy.getSlowTimeoutMillis(situation, remainingMillis))
                .isEqualTo(expectedMillis < 0 ? Scheduler.NEVER : expectedMillis);
    }
}
