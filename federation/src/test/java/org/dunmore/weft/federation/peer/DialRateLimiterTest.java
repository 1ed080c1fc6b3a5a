package org.dunmore.weft.federation.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The dials of one planner in a site of 50 servers. Every other peer is 600 ms away and answers no dial. */
class DialRateLimiterTest implements TimeSource, ConnectionPlanner.Listener {
    private static final int SITE_SIZE = 50;

    private long now = 1_000_000;
    private long lastBulkMillis = Scheduler.DISTANT_PAST;
    private long lastAppendMillis = Scheduler.DISTANT_PAST;
    private final Scheduler scheduler = new Scheduler(this, new SplittableRandom(1));
    private final List<Peer> peers = createPeers("east", 100, 600);
    private final SequencedSet<Long> openDialIds = new LinkedHashSet<>();
    private final SiteMap sites = new SiteMap("self");
    private final UplinkMonitor uplink = new UplinkMonitor(peers, () -> lastBulkMillis);
    private final ConnectionPlanner planner =
            new ConnectionPlanner(scheduler, Peer.createSeedPlaceholder("self"), peers, false, sites, uplink, this);

    DialRateLimiterTest() {
        sites.updateOwnSite(createPeers("west", SITE_SIZE - 1, 1), _ -> null);
    }

    @Test
    void searchStaysWithinTheSitesRateAndDoesNotDelayAGap() {
        peers.forEach(peer -> peer.recordFailure(now, now));
        String gapAddress = peers.getFirst().getAddresses().getFirst();

        List<String> addresses = collectDials(100_000, () -> {
            peers.forEach(peer -> planner.requestProbe(peer, DialPriority.SEARCH));
            planner.requestProbe(peers.getFirst(), DialPriority.GAP);
        });

        assertThat(addresses).filteredOn(gapAddress::equals).hasSizeBetween(475, 505);
        assertThat(addresses).filteredOn(address -> !address.equals(gapAddress)).hasSizeBetween(180, 205);
    }

    @Test
    void searchVisitsHalfOfThePairsMoreOften() {
        peers.forEach(peer -> peer.recordFailure(now, now));

        List<String> addresses =
                collectDials(500_000, () -> peers.forEach(peer -> planner.requestProbe(peer, DialPriority.SEARCH)));

        List<Long> dialCounts = peers.stream()
                .map(peer ->
                        addresses.stream().filter(peer.getAddresses()::contains).count())
                .toList();
        assertThat(dialCounts).allMatch(count -> count >= 3);
        assertThat(dialCounts).filteredOn(count -> count >= 13).hasSizeBetween(35, 65);
    }

    @Test
    void recoveryOfOnePeerRetriesAllUrgentNeedsAtOnceAndNoOptionalOnes() {
        peers.forEach(peer -> peer.recordFailure(now, now));
        Runnable requests = () -> IntStream.range(1, 60)
                .forEach(index -> planner.requestProbe(
                        peers.get(index), index <= 20 ? DialPriority.REQUIRED : DialPriority.LAZY));
        collectDials(10_000, requests);

        planner.recordConnected(peers.getFirst());

        assertThat(collectDials(100, requests)).hasSize(20);
    }

    @Test
    void budgetRestartsLowAfterAHealUntilTimeOrAFastGapRestoresIt() {
        uplink.recordRecovery(now);
        assertThat(uplink.getSlowdown(now)).isEqualTo(1024);
        assertThat(uplink.getSlowdown(now + 6000)).isEqualTo(32);

        uplink.recordPackBytes(2_000_000, now + 6000);

        assertThat(uplink.getSlowdown(now + 6000)).isEqualTo(1);
    }

    @Test
    void fastHandshakeLimitsTheSlowdownBesideASlowGap() {
        lastBulkMillis = now;
        uplink.recordHandshake(peers.getFirst(), 700);
        assertThat(uplink.getSlowdown(now)).isEqualTo(1024);

        uplink.recordHandshake(peers.getFirst(), 610);

        assertThat(uplink.getSlowdown(now)).isEqualTo(32);
    }

    @Test
    void latePeersAloneSlowTheBudgetOnlyWithinALimit() {
        for (int peerCount = 1; peerCount <= 2; peerCount++) {
            for (long endMillis = now + 60_000; now < endMillis; now += 1000) {
                peers.subList(0, peerCount).forEach(peer -> peer.recordRoundTrip(2000, now));
                assertThat(uplink.getSlowdown(now)).isLessThanOrEqualTo(peerCount == 1 ? 1 : 1024);
            }
        }

        assertThat(uplink.getSlowdown(now)).isEqualTo(32);
    }

    /** A handshake of each of 50 servers takes 4.2 s of the reserved share. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstLazyLinkPaysFromTheReservedShareAfterFifteenSeconds(boolean hasRateEvidence) {
        uplink.recordHandshake(peers.getFirst(), hasRateEvidence ? 610 : 900);
        Runnable requests = () -> {
            lastBulkMillis = now;
            planner.requestConnection(peers.get(1), DialPriority.LAZY);
            planner.requestConnection(peers.get(2), DialPriority.FIRST_LAZY);
        };

        assertThat(collectDials(14_000, requests)).isEmpty();
        assertThat(collectDials(6000, requests)).isEqualTo(peers.get(2).getAddresses());
    }

    @Test
    void saturatedSiteDoesNotDelayDialsToAnother() {
        uplink.recordHandshake(peers.getFirst(), 610);
        peers.subList(0, 3).forEach(peer -> peer.reportedSiteName = "radio");
        peers.get(3).reportedSiteName = "satellite";

        assertThat(collectDials(3000, () -> {
                    peers.subList(0, 2).forEach(peer -> peer.recordRoundTrip(2000, now));
                    peers.subList(2, 4).forEach(peer -> planner.requestConnection(peer, DialPriority.LAZY));
                }))
                .isEqualTo(peers.get(3).getAddresses());
    }

    @Test
    void overdueFirstLazyLinksKeepTheReservedRateThroughRepeatedHeals() {
        List<String> addresses = collectDials(135_000, () -> {
            lastBulkMillis = now;
            if (now % 30_000 == 0) {
                uplink.recordRecovery(now);
            }
            peers.forEach(peer -> planner.requestConnection(peer, DialPriority.FIRST_LAZY));
        });

        assertThat(addresses).hasSizeBetween(24, 30);
    }

    /** On 24 kbit/s, overlapping dials with their repeated SYNs stalled the gap that made them fail. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesOfAContactDoNotOverlapOnceItsSiteWasReached(boolean siteLostAgain) {
        peers.forEach(peer -> peer.recordFailure(now, now));
        planner.recordConnected(peers.getFirst());
        if (siteLostAgain) {
            planner.recordFailure(peers.getFirst(), now);
        }

        List<String> addresses = collectDials(30_000, () -> {
            lastBulkMillis = now;
            planner.requestConnection(peers.get(1), DialPriority.GAP);
        });

        assertThat(addresses).hasSizeBetween(4, 6);
    }

    @ParameterizedTest
    @CsvSource({"600, 10, 10", "1500, 2, 3"})
    void roomsReconnectAtOnceUnlessTheHealFillsASlowLink(int roundTripMillis, int minCount, int maxCount) {
        uplink.recordRecovery(now);

        List<String> addresses = collectDials(19_000, () -> {
            peers.getLast().recordRoundTrip(roundTripMillis, now);
            peers.subList(0, 10).forEach(peer -> planner.requestConnection(peer, DialPriority.REQUIRED));
            planner.requestConnection(peers.get(10), DialPriority.GAP);
        });

        assertThat(Set.copyOf(addresses))
                .containsAll(peers.get(10).getAddresses())
                .hasSizeBetween(1 + minCount, 1 + maxCount);
    }

    @Test
    void lazyLinksWaitForAFastGapForFortySecondsAndABridgeDoesNot() {
        Runnable requestsBesideAGap = () -> {
            lastBulkMillis = now;
            planner.requestConnection(peers.get(1), DialPriority.LAZY);
            planner.requestConnection(peers.get(2), DialPriority.FIRST_LAZY);
            planner.requestConnection(peers.get(3), DialPriority.FIRST_LAZY);
            planner.prioritizePeer(peers.get(3));
        };

        // A link that flaps does not renew the wait.
        for (int durationMillis : new int[] {25_000, 14_000}) {
            uplink.recordRecovery(now);
            uplink.recordPackBytes(2_000_000, now);
            assertThat(collectDials(durationMillis, requestsBesideAGap))
                    .hasSameElementsAs(peers.get(3).getAddresses());
        }
        assertThat(collectDials(6000, requestsBesideAGap))
                .containsAll(peers.get(1).getAddresses())
                .containsAll(peers.get(2).getAddresses());
    }

    @ParameterizedTest
    @CsvSource({"50000, 16", "70000, 4"})
    void serverOfASmallSiteSearchesFasterUnlessItIsIdle(long idleMillis, int dialsPerSecond) {
        sites.updateOwnSite(List.of(), _ -> null);
        peers.forEach(peer -> peer.recordFailure(now, now));

        List<String> addresses = collectDials(50_000, () -> {
            lastAppendMillis = now - idleMillis;
            peers.forEach(peer -> planner.requestProbe(peer, DialPriority.SEARCH));
        });

        assertThat(addresses).hasSizeBetween(48 * dialsPerSecond, 52 * dialsPerSecond);
        assertThat(addresses.subList(peers.size(), 190)).doesNotHaveDuplicates();
    }

    /** A fast link to one site has ended the slowdown, and that site's servers keep returning. */
    @Test
    void furtherRecoveriesOfASiteDoNotRepeatTheDialsThatTimeOut() {
        peers.forEach(peer -> peer.recordFailure(now, now));
        Iterator<Peer> returningPeers = peers.subList(20, 100).iterator();

        List<String> addresses = collectDials(30_000, () -> {
            peers.subList(0, 20).forEach(peer -> planner.requestProbe(peer, DialPriority.REQUIRED));
            planner.recordConnected(returningPeers.next());
            uplink.recordPackBytes(2_000_000, now);
        });

        assertThat(addresses).hasSizeBetween(20, 60);
    }

    @Test
    void overloadedSiteGetsOnlyOverdueOptionalDialsAlthoughAnotherLinkIsFast() {
        peers.subList(0, 2).forEach(peer -> peer.reportedSiteName = "radio");
        uplink.recordRecovery(now);

        Runnable requests = () -> {
            uplink.recordPackBytes(2_000_000, now);
            peers.getFirst().recordRoundTrip(4000, now);
            peers.subList(1, 3).forEach(peer -> planner.requestConnection(peer, DialPriority.FIRST_LAZY));
        };

        assertThat(collectDials(15_000, requests))
                .hasSameElementsAs(peers.get(2).getAddresses());
        assertThat(collectDials(5000, requests)).containsAll(peers.get(1).getAddresses());
    }

    @Test
    void dialOfAnOverloadedSiteOutlastsItsQueue() {
        uplink.recordRecovery(now);
        peers.getFirst().recordRoundTrip(8000, now);
        planner.requestProbe(peers.get(1), DialPriority.REQUIRED);

        collectDials(12_000, () -> {});

        assertThat(openDialIds).hasSize(1);
    }

    @Test
    void urgentDialsOfReachablePeersHaveARateLimit() {
        assertThat(collectDials(500, () -> peers.forEach(peer -> planner.requestProbe(peer, DialPriority.REQUIRED))))
                .hasSizeBetween(60, 76);
    }

    @Test
    void peerIsNotRedialedAtTheMomentOfItsDisconnection() {
        planner.recordDisconnected(peers.getFirst());
        planner.requestConnection(peers.getFirst(), DialPriority.REQUIRED);

        assertThat(collectDials(100, () -> {})).isEmpty();
        assertThat(collectDials(120, () -> {})).hasSize(1);
    }

    @Test
    void answeredProbeStaysOpenWhileItsSiteIsChecked() {
        peers.getFirst().recordFailure(now, now);
        planner.requestProbe(peers.getFirst(), DialPriority.SEARCH);
        collectDials(600, () -> {});
        planner.getDialer().handleDialed(openDialIds.getFirst(), 600);

        collectDials(800, () -> {});

        assertThat(openDialIds).hasSize(1);
    }

    @Test
    void secondRecoveryOfASiteEndsItsSoleContact() {
        peers.getFirst().soleContact = true;
        peers.get(1).recordFailure(now, now);

        planner.recordConnected(peers.get(1));

        assertThat(peers.getFirst().isSoleContact()).isFalse();
    }

    /** Runs {@code requests} each second for {@code durationMillis}, and returns the dialed addresses. */
    private List<String> collectDials(long durationMillis, Runnable requests) {
        List<String> addresses = new ArrayList<>();
        for (long endMillis = now + durationMillis; now < endMillis; now += 10) {
            if (now % 1000 == 0) {
                requests.run();
            }
            scheduler.runDueTimers();
            for (Effect effect : scheduler.drainEffects()) {
                if (effect instanceof Effect.Dial dial) {
                    addresses.add(dial.address());
                    openDialIds.add(dial.connectionId());
                } else if (effect instanceof Effect.Close close) {
                    openDialIds.remove(close.connectionId());
                }
            }
        }
        return addresses;
    }

    private static List<Peer> createPeers(String prefix, int count, int roundTripMillis) {
        List<Peer> created = IntStream.range(0, count)
                .mapToObj(index -> Peer.createSeedPlaceholder(prefix + index))
                .toList();
        created.forEach(peer -> peer.recordRoundTrip(roundTripMillis, 0));
        return created;
    }

    @Override
    public long getMonotonicMillis() {
        return now;
    }

    @Override
    public long getWallMillis() {
        return now;
    }

    @Override
    public void onReachabilityChanged(Peer peer) {}

    @Override
    public void onDescriptorMissing() {}

    @Override
    public long getLastAppendMillis() {
        return lastAppendMillis;
    }
}
