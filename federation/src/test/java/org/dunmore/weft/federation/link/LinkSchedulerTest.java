package org.dunmore.weft.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.LinkMessage.Urgency;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The initial window has four grants. */
class LinkSchedulerTest {
    private final ManualClock clock = new ManualClock();
    private final LinkDelays delays = new LinkDelays();
    private final LinkScheduler link = new LinkScheduler(clock.scheduler, Integer.MAX_VALUE, delays, false);
    private final StringBuilder grantedNames = new StringBuilder();

    /** A flow whose grants are never delivered. */
    private final class SilentFlow implements LinkScheduler.Flow {
        private final char name;
        private final Priority priority;
        private int grantedBytes;
        private long oldestGrantMillis = Scheduler.NEVER;

        SilentFlow(char name, int gapBytes) {
            this(name, Priority.forGap(Urgency.QUIET, gapBytes));
        }

        SilentFlow(char name, Priority priority) {
            this.name = name;
            this.priority = priority;
        }

        @Override
        public Priority getPriority() {
            return priority;
        }

        @Override
        public int getOwnSiteSize() {
            return 1;
        }

        @Override
        public int getDemandBytes() {
            return priority.remainingBytes() - grantedBytes;
        }

        @Override
        public long getUndeliveredBytes() {
            return grantedBytes;
        }

        @Override
        public long getOldestGrantMillis() {
            return oldestGrantMillis;
        }

        @Override
        public void acceptGrant(LinkScheduler issuer, LinkScheduler.Grant grant) {
            grantedBytes += grant.byteCount;
            grantedNames.append(name);
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a short gap goes first                    | QUIET      | 900000 | QUIET  | 4000   | baaa
            a long gap keeps every fourth grant       | QUIET      | 900000 | QUIET  | 100000 | bbba
            equal gaps alternate                      | QUIET      | 900000 | QUIET  | 900000 | abab
            background work waits for every gap       | BACKGROUND | 58176  | QUIET  | 900000 | bbbb
            an active room precedes a shorter gap     | QUIET      | 100000 | ACTIVE | 900000 | bbba
            a far shorter gap precedes an active room | ACTIVE     | 900000 | QUIET  | 20000  | bbba
            an urgent room is first and takes half    | ACTIVE     | 20000  | URGENT | 900000 | baba
            only a gap limits an urgent room          | BACKGROUND | 58176  | URGENT | 900000 | bbbb
            false urgency starves no urgent room      | URGENT     | 900000 | URGENT | 20000  | bbba
            """)
    void grantsFollowThePriorities(
            String name,
            String firstClass,
            int firstBytes,
            Urgency secondUrgency,
            int secondBytes,
            String expectedNames) {
        link.requestGrants(new SilentFlow('x', 13_800));
        link.requestGrants(new SilentFlow(
                'a',
                firstClass.equals("BACKGROUND")
                        ? Priority.forBackground(firstBytes)
                        : Priority.forGap(Urgency.valueOf(firstClass), firstBytes)));
        link.requestGrants(new SilentFlow('b', Priority.forGap(secondUrgency, secondBytes)));
        assertThat(grantedNames).hasToString("xxxx");

        clock.runUntil(4000);

        assertThat(grantedNames).as(name).hasToString("xxxx" + expectedNames);
    }

    @Test
    void flowWithALateGrantYieldsToALongerGap() {
        SilentFlow lateFlow = new SilentFlow('x', 100_000);
        link.requestGrants(lateFlow);
        lateFlow.oldestGrantMillis = 0;
        link.requestGrants(new SilentFlow('a', 900_000));
        clock.runUntil(4000);
        assertThat(grantedNames).hasToString("xxxxaaaa");
    }

    @Test
    void lateGrantsKeepTheWindowWhileTheOtherDirectionMeasuresAQueue() {
        link.requestGrants(new SilentFlow('x', 900_000));
        recordOutboundQueue();

        clock.runUntil(4000);

        assertThat(grantedNames).hasToString("xxxx");
    }

    @Test
    void downlinkBesideABusyUplinkServesAnIdleConnectionFirst() {
        LinkScheduler downlink = new LinkScheduler(clock.scheduler, Integer.MAX_VALUE, delays, true);
        downlink.requestGrants(new SilentFlow('x', 13_800));
        SilentFlow busyFlow = new SilentFlow('a', 100_000);
        busyFlow.oldestGrantMillis = 1000;
        downlink.requestGrants(busyFlow);
        downlink.requestGrants(new SilentFlow('b', 900_000));
        recordOutboundQueue();

        clock.runUntil(4000);

        assertThat(grantedNames).hasToString("xxxxbbbb");
    }

    private void recordOutboundQueue() {
        delays.recordMinRoundTrip(1000);
        for (int index = 0; index < 3; index++) {
            delays.recordOutboundQueue(2000, 3000, 0);
        }
    }

    @Test
    void silentPeerHoldsThreeWindowsAndBlocksNoOtherFlow() {
        link.requestGrants(new SilentFlow('x', 100_000));
        clock.runUntil(60_000);

        link.requestGrants(new SilentFlow('a', 900_000));

        assertThat(grantedNames).hasToString("x".repeat(10) + "aaaa");
    }
}
