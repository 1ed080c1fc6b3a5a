package org.dunmore.weft.federation.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeScheduleTest {
    private final TreeSchedule schedule = new TreeSchedule();

    @ParameterizedTest
    @CsvSource(useHeadersInDisplayName = true, textBlock = """
            stable, update at, new events, elapsed,  expected
            true,   0,         0,          86400000, false
            true,   0,         15,         86400000, false
            true,   0,         16,         0,        true
            false,  0,         1,          0,        true
            false,  0,         0,          1499,     false
            false,  0,         0,          1500,     true
            false,  20000,     0,          4999,     false
            false,  20000,     0,          5000,     true
            false,  3600000,   0,          11999,    false
            false,  3600000,   0,          12000,    true
            """)
    void updateIsDueByGrowthOrByTheAgeOfTheLastChange(
            boolean isStable, long updateMillis, int newEventCount, long elapsedMillis, boolean expected) {
        schedule.recordChange(0);
        schedule.recordUpdate(Scheduler.NEVER, isStable, 100, updateMillis);

        schedule.recordLength(100 + newEventCount, -1, updateMillis + elapsedMillis);

        assertThat(schedule.getDueMillis() <= updateMillis + elapsedMillis).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"15, 10", "150, 300", "1000, 500"})
    void changesShareAnUpdateAfterAPauseThatGrowsWithTheRoom(int memberCount, long expectedMillis) {
        schedule.startPause(memberCount, memberCount, 0);
        schedule.recordUpdate(Scheduler.NEVER, true, 100, 0);

        schedule.recordChange(10);
        schedule.recordChange(20);
        assertThat(schedule.getDueMillis()).isEqualTo(expectedMillis);

        schedule.endPause();
        schedule.recordChange(30);
        assertThat(schedule.getDueMillis()).isEqualTo(Math.min(expectedMillis, 30));
    }

    @ParameterizedTest
    @CsvSource({"150, 499, 1200, 10", "150, 1000, 2000, 2000", "150, 9000, 5000, 5000", "15, 1000, 10, 2000"})
    void routineUpdatesWaitOnAServerWithManyMembers(
            int memberCount, int totalMemberCount, long expectedChangeMillis, long expectedGrowthMillis) {
        schedule.startPause(memberCount, totalMemberCount, 0);
        schedule.recordUpdate(Scheduler.NEVER, true, 100, 0);
        schedule.recordRoutineChange(10);
        assertThat(schedule.getDueMillis()).isEqualTo(expectedChangeMillis);

        schedule.recordUpdate(Scheduler.NEVER, true, 100, 0);
        schedule.recordLength(200, 99, 10);
        assertThat(schedule.getDueMillis()).isEqualTo(expectedGrowthMillis);
    }

    @Test
    void urgentMessageEndsTheWaitOfAnUnstableTree() {
        schedule.startPause(150, 9000, 0);
        schedule.recordUpdate(Scheduler.NEVER, false, 100, 0);
        assertThat(schedule.getDueMillis()).isEqualTo(5000);

        schedule.recordLength(101, 100, 10);
        assertThat(schedule.getDueMillis()).isEqualTo(10);
    }

    @Test
    void stableTreeIsDueAtItsDeadlineOrAfterAChange() {
        schedule.recordUpdate(700, true, 100, 0);
        assertThat(schedule.getDueMillis()).isEqualTo(700);

        schedule.recordChange(300);
        assertThat(schedule.getDueMillis()).isEqualTo(300);
    }
}
