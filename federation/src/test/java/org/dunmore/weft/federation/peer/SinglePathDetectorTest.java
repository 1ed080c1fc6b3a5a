package org.dunmore.weft.federation.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.junit.jupiter.api.Test;

/** One peer of a site that is 600 ms away answers at {@link #ANSWER_MILLIS}. */
class SinglePathDetectorTest implements SinglePathDetector.Listener {
    private static final long ANSWER_MILLIS = 100_000;

    private final SinglePathDetector soleContacts = new SinglePathDetector(this);
    private final Peer contact = createFailedPeer(0);
    private final List<Peer> sitePeers = IntStream.rangeClosed(1, 12)
            .mapToObj(SinglePathDetectorTest::createFailedPeer)
            .toList();
    private final List<Peer> probedPeers = new ArrayList<>();
    private long lastDialMillis = Scheduler.DISTANT_PAST;

    @Test
    void twoSilentWitnessesConfirmAContactInLittleMoreThanARoundTrip() {
        assertThat(measureConfirmation(600, sitePeers)).isBetween(700L, 800L);
        assertThat(probedPeers).hasSize(2);
    }

    @Test
    void dialsInFlightAreWitnesses() {
        lastDialMillis = ANSWER_MILLIS - 500;

        assertThat(measureConfirmation(600, sitePeers)).isLessThan(300);
        assertThat(probedPeers).isEmpty();
    }

    @Test
    void delayedAnswerNeedsFourNewWitnesses() {
        lastDialMillis = ANSWER_MILLIS - 500;

        assertThat(measureConfirmation(1500, sitePeers)).isBetween(2400L, 2700L);
        assertThat(probedPeers).hasSize(4);
    }

    @Test
    void dialOfAWitnessOutlastsADelayedAnswer() {
        contact.recordRoundTrip(1500, ANSWER_MILLIS);

        soleContacts.startCheck(contact, sitePeers, ANSWER_MILLIS);

        assertThat(soleContacts.getWitnessTimeoutMillis(sitePeers.getFirst())).isGreaterThan(1500);
    }

    @Test
    void serverOfASmallSiteWaitsForTheTree() {
        assertThat(measureConfirmation(600, sitePeers.subList(0, 1))).isBetween(3000L, 4000L);
    }

    @Test
    void restartBesideFailedServersIsNoSoleContact() {
        sitePeers.subList(2, 12).forEach(peer -> peer.recordReached(-ANSWER_MILLIS));

        assertThat(measureConfirmation(600, sitePeers)).isEqualTo(Scheduler.NEVER);
    }

    @Test
    void secondPeerToRecoverIsNoSoleContact() {
        sitePeers.getFirst().recordReached(ANSWER_MILLIS - 1000);

        assertThat(measureConfirmation(600, sitePeers)).isEqualTo(Scheduler.NEVER);
    }

    /** Returns the time from an answer that took {@code roundTripMillis} until the confirmation, or {@code NEVER}. */
    private long measureConfirmation(int roundTripMillis, List<Peer> otherPeers) {
        contact.recordRoundTrip(roundTripMillis, ANSWER_MILLIS);
        soleContacts.startCheck(contact, otherPeers, ANSWER_MILLIS);
        contact.recordReached(ANSWER_MILLIS);
        for (long elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis += 10) {
            soleContacts.advanceChecks(ANSWER_MILLIS + elapsedMillis);
            probedPeers.forEach(peer -> soleContacts.recordDial(peer, ANSWER_MILLIS));
            if (contact.isSoleContact()) {
                return elapsedMillis;
            }
        }
        return Scheduler.NEVER;
    }

    private static Peer createFailedPeer(int index) {
        Peer peer = Peer.createSeedPlaceholder("east" + index);
        peer.recordRoundTrip(600, 0);
        peer.recordFailure(0, 0);
        return peer;
    }

    @Override
    public long getLastDialMillis(Peer peer) {
        return lastDialMillis;
    }

    @Override
    public void probeWitness(Peer peer, boolean bypassesBudget) {
        probedPeers.add(peer);
    }

    @Override
    public void onConfirmed(Peer peer) {}
}
