package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure needs no evidence from the server that delivered the redaction, which may have left or be lost. */
class ErasureEvidenceTest {
    private static final int CREATOR = 0;
    private static final int MODERATOR = 1;
    private static final int ORIGIN = 2;
    private static final int RELAY = 3;
    private static final int QUARANTINE_MILLIS = 600_000;
    private static final int SETTLE_MILLIS = 2 * (int) Simulation.CONVERGENCE_MILLIS;

    private final Fixture fixture =
            Fixture.createFixture(new Simulation(1, 4).setErasureQuarantine(Duration.ofMillis(QUARANTINE_MILLIS)), 4);
    private final Simulation simulation = fixture.simulation();
    private EventId target;

    @BeforeEach
    void sendTarget() {
        simulation.awaitResult(fixture.getUser(CREATOR)
                .setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(MODERATOR), 50, fixture.getUser(ORIGIN), 10)));
        target = fixture.sendMessage(ORIGIN);
        fixture.awaitConvergence(CREATOR, MODERATOR, ORIGIN, RELAY);
    }

    @Test
    void restoredOriginNeedsNoEventThatItLostAndMayNotRead() {
        fixture.splitNetwork(ORIGIN);
        SimulatedServer.Snapshot snapshot = fixture.getServer(ORIGIN).takeSnapshot();
        fixture.setMembership(CREATOR, ORIGIN, "ban");
        fixture.sendMessage(ORIGIN);
        importBundle(ORIGIN, CREATOR);
        fixture.restartServer(ORIGIN, server -> server.restoreBackup(snapshot));

        assertThat(BundleTransport.importBundle(
                                fixture, ORIGIN, BundleTransport.exportBundle(fixture, CREATOR, ORIGIN, false))
                        .incompleteRooms())
                .isEmpty();
        redactTarget(CREATOR);
        healNetwork();

        assertThat(isErased(ORIGIN)).isTrue();
    }

    @Test
    void restoredDepartedOriginSignsWhileAnotherServerIsUnreachable() {
        fixture.awaitEvent(CREATOR, fixture.setMembership(ORIGIN, ORIGIN, "leave"));
        SimulatedServer.Snapshot snapshot = fixture.getServer(ORIGIN).takeSnapshot();
        fixture.splitNetwork(RELAY);
        fixture.restartServer(ORIGIN, server -> server.restoreBackup(snapshot));
        redactTarget(CREATOR);
        simulation.runFor(QUARANTINE_MILLIS - 1000);
        assertThat(isErased(ORIGIN)).isFalse();

        simulation.runFor(70_000);

        assertThat(List.of(CREATOR, ORIGIN)).allMatch(this::isErased);
    }

    @Test
    void bannedOriginAsksTheRelay() {
        deliverBanByRelay();

        healNetwork();

        assertThat(List.of(MODERATOR, ORIGIN, RELAY)).allMatch(this::isErased);
    }

    @Test
    void bannedOriginAcceptsTheModeratorsRequestOnceTheRelayIsLost() {
        deliverBanByRelay();
        fixture.getServer(RELAY).kill();
        fixture.getNetwork().healNetwork();
        simulation.runFor(SETTLE_MILLIS);
        assertThat(isErased(ORIGIN)).isFalse();

        simulation.runFor(QUARANTINE_MILLIS);

        assertThat(List.of(MODERATOR, ORIGIN)).allMatch(this::isErased);
    }

    @Test
    void bannedOriginAcceptsTheRelaysRequestOnceTheModeratorIsLost() {
        deliverBanByRelay();
        fixture.getServer(MODERATOR).kill();

        healNetwork();
        fixture.restartServer(ORIGIN, _ -> {});
        awaitQuarantine();

        assertThat(List.of(ORIGIN, RELAY)).allMatch(this::isErased);
    }

    /** The creator appoints a successor and leaves after the ban. Its server then reaches only the origin. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void departedTopLevelServerPreventsTheErasureOnlyIfItHoldsADemotion(int moderatorLevel) {
        banOriginAndLeave(moderatorLevel);

        assertThat(isErased(ORIGIN)).isEqualTo(moderatorLevel > 0);
    }

    @Test
    void departedTopLevelServerWithADemotionOfAnotherUserPermitsTheErasure() {
        SimulatedUser otherModerator = fixture.getServer(RELAY).getUser("moderator");
        simulation.awaitResult(fixture.getUser(CREATOR)
                .setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(MODERATOR), 50, otherModerator, 50)));
        fixture.awaitConvergence(CREATOR, MODERATOR, ORIGIN, RELAY);

        banOriginAndLeave(50);

        assertThat(isErased(ORIGIN)).as("the origin has erased the text").isTrue();
    }

    /** The creator's last power levels name only the moderator and the successor. */
    private void banOriginAndLeave(int moderatorLevel) {
        fixture.splitNetwork(CREATOR);
        // The origin may read no event that follows this ban.
        fixture.setMembership(CREATOR, ORIGIN, "ban");
        simulation.awaitResult(fixture.getUser(CREATOR)
                .setPowerLevels(
                        fixture.roomId(),
                        Map.of(fixture.getUser(MODERATOR), moderatorLevel, fixture.getUser(RELAY), 100)));
        deliverBanByRelay();
        fixture.getServer(CREATOR).start();
        EventId leave = fixture.setMembership(CREATOR, CREATOR, "leave");

        fixture.getNetwork()
                .healNetwork(simulation.selectServers(ORIGIN), simulation.selectServers(CREATOR, MODERATOR, RELAY));
        awaitQuarantine();
        awaitQuarantine();

        assertThat(fixture.hasEvent(ORIGIN, leave)).isFalse();
    }

    /** The moderator's server never receives its demotion, and keeps requesting the proof. */
    @Test
    void bannedOriginSignsForNoMemberWhileATopLevelServerAnswers() {
        fixture.splitNetwork(CREATOR);
        setModeratorLevels(0);
        deliverBanByRelay();
        fixture.getServer(CREATOR).start();
        awaitQuarantine();
        BundleTransport.exchangeBundles(fixture, ORIGIN, CREATOR);
        BundleTransport.exchangeBundles(fixture, ORIGIN, CREATOR);

        fixture.getNetwork().healNetwork(simulation.selectServers(ORIGIN), simulation.selectServers(MODERATOR, RELAY));
        awaitQuarantine();
        awaitQuarantine();

        assertThat(isErased(ORIGIN)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceThatLeavesAndStopsBlocksNoErasure(boolean isRedactionLast) {
        fixture.getServer(RELAY).kill();
        fixture.getServer(CREATOR).kill();
        fixture.getNetwork()
                .addLink(simulation.selectServers(ORIGIN), simulation.selectServers(MODERATOR), 1_000_000, 600, 0);
        simulation.runFor(SETTLE_MILLIS);
        redactTarget(MODERATOR);
        if (!isRedactionLast) {
            fixture.sendMessages(MODERATOR, 100);
        }
        fixture.awaitEvent(ORIGIN, fixture.setMembership(MODERATOR, MODERATOR, "leave"));
        fixture.getServer(MODERATOR).kill();

        awaitQuarantine();

        assertThat(isErased(ORIGIN)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void lateBundleIsNoEvidenceForARedactionThatCameWithAKick(boolean hasLocalLeave, boolean hasNewEvent) {
        setModeratorLevels(50);
        fixture.awaitConvergence(CREATOR, MODERATOR, ORIGIN, RELAY);
        fixture.splitNetwork(ORIGIN);
        fixture.splitNetwork(CREATOR);
        if (hasNewEvent) {
            fixture.sendMessage(CREATOR);
        }
        List<byte[]> lateBundle = BundleTransport.exportBundle(fixture, CREATOR, ORIGIN, false);
        setModeratorLevels(0);
        fixture.awaitEvent(RELAY, redactTarget(MODERATOR));
        EventId kick = fixture.setMembership(RELAY, ORIGIN, "leave");
        simulation.awaitResult(fixture.getServer(ORIGIN).getUser("newcomer").joinRoom(fixture.roomId()));
        SimulatedUser visitor = fixture.getServer(ORIGIN).getUser("visitor");
        simulation.awaitResult(visitor.joinRoom(fixture.roomId()));
        fixture.getNetwork().healNetwork(simulation.selectServers(CREATOR), simulation.selectServers(MODERATOR, RELAY));
        fixture.awaitEvent(CREATOR, kick);

        importBundle(CREATOR, ORIGIN);
        simulation.runFor(SETTLE_MILLIS);
        if (hasLocalLeave) {
            simulation.awaitResult(visitor.setMembership(fixture.roomId(), visitor, "leave"));
        }
        BundleTransport.importBundle(fixture, ORIGIN, lateBundle);
        simulation.runFor(SETTLE_MILLIS);
        healNetwork();

        assertThat(fixture.hasEvent(ORIGIN, kick)).isTrue();
        assertThat(isErased(ORIGIN)).isFalse();
    }

    @Test
    void bundleWhoseWriterLacksAKickIsEvidenceForItsOwnRedaction() {
        SimulatedUser visitor = fixture.getServer(ORIGIN).getUser("visitor");
        simulation.awaitResult(visitor.joinRoom(fixture.roomId()));
        fixture.awaitConvergence(CREATOR, MODERATOR, ORIGIN, RELAY);
        fixture.splitNetwork(MODERATOR);
        fixture.awaitEvent(
                ORIGIN,
                simulation.awaitResult(fixture.getUser(CREATOR).setMembership(fixture.roomId(), visitor, "leave")));
        redactTarget(MODERATOR);

        importBundle(MODERATOR, ORIGIN);
        awaitQuarantine();

        assertThat(isErased(ORIGIN)).isTrue();
    }

    @Test
    void bundleWithoutNewEventsIsEvidenceForAnEarlierRedaction() {
        fixture.splitNetwork(ORIGIN);
        redactTarget(MODERATOR);
        fixture.setMembership(MODERATOR, ORIGIN, "ban");
        simulation.awaitResult(fixture.getServer(ORIGIN).getUser("newcomer").joinRoom(fixture.roomId()));
        fixture.splitNetwork(MODERATOR);
        BundleTransport.exchangeBundles(fixture, MODERATOR, ORIGIN);
        simulation.runFor(SETTLE_MILLIS);
        assertThat(isErased(ORIGIN)).isFalse();

        importBundle(MODERATOR, ORIGIN);
        awaitQuarantine();

        assertThat(isErased(ORIGIN)).isTrue();
    }

    @Test
    void removalOfALostSourceByAnotherServerEndsTheWait() {
        removeLostSource();

        assertThat(isErased(ORIGIN)).isTrue();
    }

    @Test
    void bannedOriginAsksTheRelayByBundles() {
        deliverBanByRelay();
        awaitQuarantine();

        for (int index : List.of(RELAY, MODERATOR, RELAY, MODERATOR)) {
            BundleTransport.exchangeBundles(fixture, ORIGIN, index);
            simulation.runFor(10_000);
        }

        assertThat(List.of(MODERATOR, ORIGIN, RELAY)).allMatch(this::isErased);
    }

    /** The bundle has the heads of a member, and ends before their last pack. */
    @Test
    void truncatedBundleBlocksNoErasureAfterARemoval() {
        fixture.splitNetwork(ORIGIN);
        fixture.splitNetwork(CREATOR);
        fixture.sendMessages(RELAY, 10);
        List<byte[]> bundle = BundleTransport.exportBundle(fixture, RELAY, ORIGIN, false);
        bundle.removeIf(chunk -> chunk.length == 0);
        assertThat(BundleTransport.importBundle(fixture, ORIGIN, bundle.subList(0, bundle.size() - 2))
                        .incompleteRooms())
                .hasSize(1);
        fixture.setMembership(CREATOR, ORIGIN, "ban");
        importBundle(CREATOR, ORIGIN);
        fixture.getNetwork().healNetwork(simulation.selectServers(CREATOR), simulation.selectServers(MODERATOR, RELAY));
        fixture.awaitConvergence(CREATOR, MODERATOR, RELAY);
        redactTarget(CREATOR);

        healNetwork();

        assertThat(isErased(ORIGIN)).isTrue();
    }

    /** The relay knows that its bundle was truncated, and the missing part has the demotion. */
    @Test
    void headsOfARelayWithAnIncompleteTransferAreNoEvidence() {
        IntStream.of(MODERATOR, ORIGIN, RELAY).forEach(fixture::splitNetwork);
        setModeratorLevels(0);
        EventId redaction = redactTarget(MODERATOR);
        fixture.sendMessages(MODERATOR, 5000);
        importBundle(CREATOR, MODERATOR);
        List<byte[]> bundle = BundleTransport.exportBundle(fixture, MODERATOR, RELAY, false);
        bundle.removeIf(chunk -> chunk.length == 0);
        BundleTransport.importBundle(fixture, RELAY, bundle.subList(0, bundle.size() - 2));

        fixture.getNetwork().healNetwork(simulation.selectServers(ORIGIN), simulation.selectServers(RELAY));
        fixture.awaitEvent(ORIGIN, redaction);
        simulation.runFor(SETTLE_MILLIS);
        healNetwork();

        assertThat(isErased(ORIGIN)).isFalse();
    }

    @Test
    void truncatedBundleIsEvidenceOnceAnotherServerCompletesIt() {
        assertCompletedBundleIsEvidence(false);
    }

    @Test
    void truncatedBundleIsEvidenceOnceAnotherServerCompletesItAfterARestart() {
        assertCompletedBundleIsEvidence(true);
    }

    private void assertCompletedBundleIsEvidence(boolean restarts) {
        fixture.splitNetwork(ORIGIN);
        EventId redaction = redactTarget(MODERATOR);
        fixture.sendMessages(MODERATOR, 5000);
        fixture.awaitConvergence(CREATOR, MODERATOR, RELAY);
        List<byte[]> bundle = BundleTransport.exportBundle(fixture, MODERATOR, ORIGIN, false);
        bundle.removeIf(chunk -> chunk.length == 0);
        BundleTransport.importBundle(fixture, ORIGIN, bundle.subList(0, bundle.size() - 2));
        simulation.runFor(SETTLE_MILLIS);
        assertThat(fixture.hasEvent(ORIGIN, redaction)).isTrue();
        assertThat(isErased(ORIGIN)).isFalse();
        if (restarts) {
            fixture.restartServer(ORIGIN, _ -> {});
        }

        importBundle(RELAY, ORIGIN);
        awaitQuarantine();

        assertThat(isErased(ORIGIN)).isTrue();
    }

    /** The moderator's server stops just after it has delivered the redaction, and the creator kicks the moderator. */
    private void removeLostSource() {
        fixture.getServer(RELAY).kill();
        fixture.getNetwork().cutGroups(simulation.selectServers(ORIGIN), simulation.selectServers(CREATOR));
        fixture.getNetwork()
                .addLink(simulation.selectServers(ORIGIN), simulation.selectServers(MODERATOR), 1_000_000, 600, 0);
        simulation.runFor(SETTLE_MILLIS);
        fixture.awaitEvent(ORIGIN, redactTarget(MODERATOR));
        fixture.getServer(MODERATOR).kill();
        fixture.setMembership(CREATOR, MODERATOR, "leave");
        healNetwork();
    }

    /** Sets the moderator's level, and makes the relay's user a second moderator. */
    private void setModeratorLevels(int moderatorLevel) {
        simulation.awaitResult(fixture.getUser(CREATOR)
                .setPowerLevels(
                        fixture.roomId(),
                        Map.of(fixture.getUser(MODERATOR), moderatorLevel, fixture.getUser(RELAY), 50)));
    }

    private void deliverBanByRelay() {
        fixture.getServer(CREATOR).kill();
        fixture.splitNetwork(ORIGIN);
        simulation.runFor(SETTLE_MILLIS);
        redactTarget(MODERATOR);
        fixture.awaitEvent(RELAY, fixture.setMembership(MODERATOR, ORIGIN, "ban"));
        importBundle(RELAY, ORIGIN);
    }

    private void importBundle(int writerIndex, int recipientIndex) {
        BundleTransport.importBundle(
                fixture, recipientIndex, BundleTransport.exportBundle(fixture, writerIndex, recipientIndex, false));
    }

    private EventId redactTarget(int index) {
        return fixture.redactEvent(index, target);
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        awaitQuarantine();
    }

    private void awaitQuarantine() {
        simulation.runFor(QUARANTINE_MILLIS + SETTLE_MILLIS);
    }

    private boolean isErased(int index) {
        return fixture.isErased(index, target);
    }
}
