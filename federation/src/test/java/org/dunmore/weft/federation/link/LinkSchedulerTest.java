package org.dunmore.weft.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.federation.runtime.Scheduler;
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
        private final int priority;
        private int grantedBytes;
        private long oldestGrantMillis = Scheduler.NEVER;

        SilentFlow(char name, int priority) {
            this.name = name;
            this.priority = priority;
        }

        @Override
        public int getPriority() {
            return priority;
        }

        @Override
        public int getDemandBytes() {
            return OutboundWork.getRemainingBytes(priority) - grantedBytes;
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
            a short gap goes first                | 900000    | 4000   | baaa
            a long gap keeps every fourth grant   | 900000    | 100000 | bbba
            equal gaps alternate                  | 900000    | 900000 | abab
            background work waits for every gap   | 1073800000 | 900000 | bbbb
            """)
    void grantsFollowThePriorities(String name, int firstPriority, int secondPriority, String expectedNames) {
        link.requestGrants(new SilentFlow('x', 13_800));
        link.requestGrants(new SilentFlow('a', firstPriority));
        link.requestGrants(new SilentFlow('b', secondPriority));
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
