package org.dunmore.weft.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The initial window has four grants. */
class LinkSchedulerTest implements TimeSource {
    private long now;
    private final Scheduler scheduler = new Scheduler(this, new SplittableRandom(1));
    private final LinkScheduler link = new LinkScheduler(scheduler, Integer.MAX_VALUE);
    private final StringBuilder grantedNames = new StringBuilder();

    /** A flow whose grants are never delivered. */
    private final class SilentFlow implements LinkScheduler.Flow {
        private final char name;
        private final int priority;
        private int grantedBytes;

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
            return priority - grantedBytes;
        }

        @Override
        public long getUndeliveredBytes() {
            return grantedBytes;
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
            """)
    void grantsFollowThePriorities(String name, int firstPriority, int secondPriority, String expectedNames) {
        link.requestGrants(new SilentFlow('x', 13_800));
        link.requestGrants(new SilentFlow('a', firstPriority));
        link.requestGrants(new SilentFlow('b', secondPriority));
        assertThat(grantedNames).hasToString("xxxx");

        runUntil(4000);

        assertThat(grantedNames).as(name).hasToString("xxxx" + expectedNames);
    }

    @Test
    void silentPeerHoldsThreeWindowsAndBlocksNoOtherFlow() {
        link.requestGrants(new SilentFlow('x', 100_000));
        runUntil(60_000);

        link.requestGrants(new SilentFlow('a', 900_000));

        assertThat(grantedNames).hasToString("x".repeat(10) + "aaaa");
    }

    @Override
    public long getMonotonicMillis() {
        return now;
    }

    @Override
    public long getWallMillis() {
        return now;
    }

    private void runUntil(long endMillis) {
        while (scheduler.getNextDueMillis() <= endMillis) {
            now = scheduler.getNextDueMillis();
            scheduler.runDueTimers();
        }
        now = endMillis;
    }
}
