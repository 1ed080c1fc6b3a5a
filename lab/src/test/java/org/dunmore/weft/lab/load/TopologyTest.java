package org.dunmore.weft.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TopologyTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4);

    /** Server 4 is hostile. */
    private final Topology whole = new Topology(new Population(5, 5, Set.of(4), List.of()));

    private final Topology cut = whole.withCut(List.of(Set.of(0), Set.of(1, 2)));

    @Test
    void onlyAnHonestRunningMemberBridgesACut() {
        assertThat(cut.findGroups(ALL)).containsExactly(List.of(0, 1, 2, 3));
        assertThat(cut.findGroups(List.of(0, 1, 2, 4))).containsExactly(List.of(0), List.of(1, 2));
        assertThat(cut.withPaused(Set.of(3), true).findGroups(ALL)).containsExactly(List.of(0), List.of(1, 2));
    }

    @Test
    void relayJoinsTheGroupsThatReachItAndHaveAddresses() {
        List<Integer> members = List.of(0, 1, 2);
        assertThat(cut.findRelayedGroups(members, Set.of(3), Set.of())).containsExactly(members);
        assertThat(cut.findRelayedGroups(members, Set.of(), Set.of())).isEqualTo(cut.findGroups(members));
        assertThat(cut.findRelayedGroups(members, Set.of(3, 4), Set.of())).isEqualTo(cut.findGroups(members));
        assertThat(cut.findRelayedGroups(members, Set.of(3), Set.of(0))).isEqualTo(cut.findGroups(members));
        assertThat(cut.withBlock(Set.of(0), Set.of(3)).findRelayedGroups(members, Set.of(3), Set.of()))
                .isEqualTo(cut.findGroups(members));
    }

    @Test
    void blockedPairNeedsAnHonestUnmeteredRelayAmongAnyFourCandidates() {
        List<Integer> pair = List.of(0, 1);
        assertThat(cut.relaysJoinAllGroups(pair, Set.of(), Set.of())).isTrue();
        assertThat(cut.relaysJoinAllGroups(pair, Set.of(), Set.of(3))).isFalse();
        assertThat(cut.withPaused(Set.of(3), true).relaysJoinAllGroups(pair, Set.of(), Set.of()))
                .isFalse();

        Topology large = new Topology(new Population(7, 7, Set.of(), List.of()));
        assertThat(large.withBlock(Set.of(0, 2, 3, 4), Set.of(1)).relaysJoinAllGroups(pair, Set.of(), Set.of()))
                .isTrue();
        assertThat(large.withBlock(Set.of(0, 2, 3, 4, 5), Set.of(1)).relaysJoinAllGroups(pair, Set.of(), Set.of()))
                .isFalse();
    }

    @Test
    void serverBehindNatNeedsAReachableRelayAmongAnyTwoHomes() {
        List<Integer> pair = List.of(0, 1);
        assertThat(cut.relaysJoinAllGroups(pair, Set.of(0), Set.of())).isTrue();
        // The homes of server 1 may be the hostile server 4, and server 2, which server 0 cannot reach.
        assertThat(cut.relaysJoinAllGroups(pair, Set.of(1), Set.of())).isFalse();
    }

    @Test
    void cutReplacesTheLastCutAndKeepsBlocks() {
        Topology next = cut.withBlock(Set.of(0), Set.of(3)).withCut(List.of(Set.of(1), Set.of(2)));
        assertThat(next.isLinked(0, 1)).isTrue();
        assertThat(next.isLinked(2, 1)).isFalse();
        assertThat(next.isLinked(3, 0)).isFalse();
        assertThat(next.withoutDrops().isLinked(3, 0)).isTrue();
    }

    @Test
    void killEndsAPause() {
        Topology killed = whole.withPaused(Set.of(1), true).withKilled(Set.of(1), true);
        assertThat(killed.withPaused(Set.of(1), false).isRunning(1)).isFalse();
        assertThat(killed.withKilled(Set.of(1), false).isRunning(1)).isTrue();
    }

    @Test
    void latencyCountsInThePhaseOfItsScheduledTimeAndNeverAcrossACut() {
        RunClock clock = new RunClock();
        LatencyRecorder recorder = new LatencyRecorder(clock::getMicros, whole);
        List<Long> times = new ArrayList<>();
        for (Runnable change : List.<Runnable>of(
                () -> recorder.changeTopology(cut, true),
                () -> recorder.changeTopology(whole, false),
                recorder::finishHeal)) {
            times.add(clock.getMicros());
            clock.sleepMillis(1);
            change.run();
        }
        for (long scheduledMicros : times) {
            for (int origin : List.of(0, 2, 4)) {
                recorder.recordLatency(LatencyRecorder.Metric.DELIVERY, origin, 1, scheduledMicros, clock.getMicros());
            }
        }
        assertThat(LatencyRecorder.Phase.values())
                .extracting(phase -> recorder.getHistogram(LatencyRecorder.Metric.DELIVERY, phase)
                        .getTotalCount())
                .containsExactly(1L, 1L, 1L, 1L, 1L);
    }
}
