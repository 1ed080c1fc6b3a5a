package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A demotion prevents an erasure if it arrives within the quarantine, however the transfers are interrupted. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"WEFT_1", "WEFT_2"})
@Tag("slow")
class IncompleteRoomErasureTest {
    private static final int CREATOR = 0;
    private static final int MODERATOR = 1;
    private static final int ORIGIN = 2;
    private static final int BACKLOG_COUNT = 20_000;
    private static final int QUARANTINE_MILLIS = 600_000;
    private static final int OUTAGE_MILLIS = 120_000;

    /** A connection that was opened on a fast link starts a gap with a pack of 4,096 events, which takes this long at 16 kbit/s. */
    private static final int FULL_PACK_MILLIS = 125_000;

    private final RoomVersion version;
    private final Simulation simulation;
    private final Fixture fixture;
    private final EventId target;

    IncompleteRoomErasureTest(RoomVersion version) {
        this.version = version;
        simulation =
                new Simulation(1, 3).setRoomVersion(version).setErasureQuarantine(Duration.ofMillis(QUARANTINE_MILLIS));
        fixture = Fixture.createFixture(simulation, 3);
        target = createTarget();
    }

    @ParameterizedTest
    @CsvSource({
        "true, none, 0",
        "false, cut, 0",
        "true, none, 30000",
        "true, cut, 30000",
        "true, restart, 30000",
        "false, restart, 30000"
    })
    void originAwaitsTheEndOfASlowTransfer(boolean isDemoted, String interruption, int idleMillis) {
        EventId redaction = createBacklog(isDemoted, idleMillis);
        // The version determines the room's ID, and so its tree. In that of WEFT_2 the redaction is no live event.
        boolean isInFullPack = idleMillis == 0 && version == RoomVersion.WEFT_2;
        startSlowTransfer(redaction, Simulation.CONVERGENCE_MILLIS + (isInFullPack ? FULL_PACK_MILLIS : 0));
        if (!interruption.equals("none")) {
            fixture.splitNetwork(ORIGIN);
            simulation.runFor(1000);
            if (interruption.equals("restart")) {
                fixture.restartServer(ORIGIN, _ -> {});
            }
            simulation.runFor(OUTAGE_MILLIS);
            assertThat(isErased(ORIGIN)).isFalse();
        }

        assertOutcomeAfterHeal(isDemoted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originAwaitsTheRestOfATruncatedBundle(boolean isDemoted) {
        EventId redaction = createBacklog(isDemoted, 0);
        List<byte[]> chunks = importTruncatedBundle(redaction);
        simulation.runFor(OUTAGE_MILLIS);
        fixture.restartServer(ORIGIN, _ -> {});
        simulation.runFor(OUTAGE_MILLIS);
        assertThat(isErased(ORIGIN)).isFalse();

        BundleTransport.importBundle(fixture, ORIGIN, chunks);
        simulation.runFor(QUARANTINE_MILLIS);

        assertThat(isErased(ORIGIN)).isEqualTo(!isDemoted);
        assertOutcomeAfterHeal(isDemoted);
    }

    /** The late bundle lacks only the last event of the stream's backlog. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void lateBundleAfterAPartialStreamEndsNoQuarantine(boolean isDemoted, boolean isRestarted) {
        fixture.splitNetwork(ORIGIN);
        fixture.splitNetwork(MODERATOR);
        simulation.runFor(30_000);
        EventId last = isDemoted ? setModeratorLevel(CREATOR, 0) : fixture.sendMessage(CREATOR);
        EventId redaction = redactTarget(MODERATOR);
        fixture.sendMessages(MODERATOR, BACKLOG_COUNT);
        List<byte[]> lateBundle = BundleTransport.exportBundle(fixture, MODERATOR, ORIGIN, false);
        fixture.getNetwork().healNetwork(simulation.selectServers(CREATOR), simulation.selectServers(MODERATOR));
        fixture.awaitEvent(MODERATOR, last);
        startSlowTransfer(redaction, Simulation.CONVERGENCE_MILLIS);
        fixture.splitNetwork(ORIGIN);
        simulation.runFor(OUTAGE_MILLIS);
        // These events are not part of the backlog, and their commit makes the stream's events durable.
        fixture.sendMessages(ORIGIN, 10);
        if (isRestarted) {
            fixture.restartServer(ORIGIN, _ -> {});
        }
        assertThat(fixture.hasEvent(ORIGIN, redaction)).isTrue();

        BundleTransport.importBundle(fixture, ORIGIN, lateBundle);
        simulation.runFor(OUTAGE_MILLIS);
        assertThat(isErased(ORIGIN)).isFalse();

        BundleTransport.importBundle(fixture, ORIGIN, BundleTransport.exportBundle(fixture, MODERATOR, ORIGIN, false));
        simulation.runFor(QUARANTINE_MILLIS);
        assertThat(isErased(ORIGIN)).isEqualTo(!isDemoted);
        assertOutcomeAfterHeal(isDemoted);
    }

    /** The link fails before the origin has the source's heads, and the bundle predates the source's demotion. */
    @Test
    void lateBundleIsNoEvidenceForARedactionFromALivePack() {
        deliverRedactionBeforeCut();
        EventId demotion = setModeratorLevel(CREATOR, 0);
        List<byte[]> lateBundle = BundleTransport.exportBundle(fixture, MODERATOR, ORIGIN, false);
        fixture.getNetwork().healNetwork(simulation.selectServers(CREATOR), simulation.selectServers(MODERATOR));
        fixture.awaitEvent(MODERATOR, demotion);
        simulation.runFor(OUTAGE_MILLIS);
        assertThat(isErased(ORIGIN)).as("erased before the bundle").isFalse();

        BundleTransport.importBundle(fixture, ORIGIN, lateBundle);
        simulation.runFor(OUTAGE_MILLIS);

        assertThat(isErased(ORIGIN)).as("erased after the bundle").isFalse();
        assertOutcomeAfterHeal(true);
    }

    @Test
    void bundleRoundTripErasesForARedactionFromALivePack() {
        deliverRedactionBeforeCut();
        simulation.runFor(OUTAGE_MILLIS);
        assertThat(isErased(ORIGIN)).as("erased before the bundle").isFalse();

        BundleTransport.importBundle(fixture, ORIGIN, BundleTransport.exportBundle(fixture, MODERATOR, ORIGIN, false));
        simulation.runFor(QUARANTINE_MILLIS);
        BundleTransport.importBundle(
                fixture, MODERATOR, BundleTransport.exportBundle(fixture, ORIGIN, MODERATOR, false));
        simulation.runFor(5000);

        assertThat(List.of(ORIGIN, MODERATOR)).allMatch(this::isErased);
    }

    /** Isolates each server. The origin then holds the moderator's redaction, but not the heads of its source. */
    private void deliverRedactionBeforeCut() {
        fixture.splitNetwork(CREATOR);
        fixture.getNetwork()
                .addLink(simulation.selectServers(ORIGIN), simulation.selectServers(MODERATOR), 1_000_000, 600, 0);
        simulation.runFor(OUTAGE_MILLIS);
        fixture.awaitEvent(ORIGIN, redactTarget(MODERATOR));
        fixture.splitNetwork(ORIGIN);
    }

    @Test
    void truncatedBundleOfALostSourceBlocksNoErasure() {
        importTruncatedBundle(createBacklog(false, 0));
        simulation.runFor(OUTAGE_MILLIS);
        assertThat(isErased(ORIGIN)).isFalse();

        simulation.runFor(QUARANTINE_MILLIS);

        assertThat(isErased(ORIGIN)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredOriginReceivesItsLostDemotionWithinTheQuarantine(boolean isDemoted) {
        SimulatedServer.Snapshot snapshot = fixture.getServer(ORIGIN).takeSnapshot();
        fixture.splitNetwork(MODERATOR);
        fixture.awaitEvent(CREATOR, isDemoted ? setModeratorLevel(ORIGIN, 0) : fixture.sendMessage(ORIGIN));
        EventId redaction = redactTarget(MODERATOR);
        fixture.getServer(ORIGIN).kill();
        fixture.splitNetwork(CREATOR);
        fixture.getNetwork().healNetwork(simulation.selectServers(ORIGIN), simulation.selectServers(MODERATOR));
        fixture.getServer(ORIGIN).restoreBackup(snapshot);
        fixture.getServer(ORIGIN).start();
        fixture.awaitEvent(ORIGIN, redaction);
        simulation.runFor(OUTAGE_MILLIS);
        assertThat(isErased(ORIGIN)).isFalse();

        assertOutcomeAfterHeal(isDemoted);
    }

    @Test
    void departedOriginErasesAgainAfterRecoveryByBundles() {
        restoreDepartedOrigin();

        BundleTransport.exchangeBundles(fixture, ORIGIN, CREATOR);

        assertThat(isErased(ORIGIN)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "no other server can list proofs or store this server's log",
            withExceptions = AssertionError.class)
    void departedOriginErasesAgainAfterRecoveryFromEarlierRelease() {
        restoreDepartedOrigin();
        emulateEarlierRelease(CREATOR);
        emulateEarlierRelease(MODERATOR);

        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(isErased(ORIGIN)).isTrue();
    }

    @Test
    void statusNamesPeerOfEarlierRelease() {
        emulateEarlierRelease(MODERATOR);
        simulation.runFor(5000);

        assertThat(fixture.getServer(CREATOR).getNode().getPeerStatuses())
                .filteredOn(PeerStatus::earlierRelease)
                .extracting(PeerStatus::name)
                .containsExactly(fixture.getServer(MODERATOR).getName());
    }

    private EventId createTarget() {
        fixture.awaitEvent(ORIGIN, setModeratorLevel(CREATOR, 50));
        EventId eventId = fixture.sendMessage(ORIGIN);
        fixture.awaitConvergence(CREATOR, MODERATOR, ORIGIN);
        return eventId;
    }

    /** Returns the redaction. In the log of the moderator's server a backlog follows it, and then any demotion. Unless the connections time out in {@code idleMillis}, the redaction is queued on one as a live event. */
    private EventId createBacklog(boolean isDemoted, int idleMillis) {
        fixture.splitNetwork(ORIGIN);
        fixture.splitNetwork(MODERATOR);
        simulation.runFor(idleMillis);
        EventId last = isDemoted ? setModeratorLevel(CREATOR, 0) : fixture.sendMessage(CREATOR);
        EventId redaction = redactTarget(MODERATOR);
        fixture.sendMessages(MODERATOR, BACKLOG_COUNT);
        fixture.getNetwork().healNetwork(simulation.selectServers(CREATOR), simulation.selectServers(MODERATOR));
        fixture.awaitEvent(MODERATOR, last);
        return redaction;
    }

    private void startSlowTransfer(EventId redaction, long timeoutMillis) {
        fixture.getNetwork()
                .addLink(simulation.selectServers(ORIGIN), simulation.selectServers(MODERATOR), 16_000, 100, 0);
        fixture.getNetwork().healNetwork(simulation.selectServers(ORIGIN), simulation.selectServers(MODERATOR));
        simulation.runUntil(
                () -> fixture.hasEvent(ORIGIN, redaction), timeoutMillis, () -> "the origin lacks " + redaction);
        simulation.runFor(30_000);
        assertThat(fixture.getRoom(ORIGIN).getLength()).isLessThan(BACKLOG_COUNT);
        assertThat(isErased(ORIGIN)).isFalse();
    }

    /** Imports a bundle up to the pack with {@code redaction}, and returns all its chunks. */
    private List<byte[]> importTruncatedBundle(EventId redaction) {
        List<byte[]> chunks = BundleTransport.exportBundle(fixture, MODERATOR, ORIGIN, false);
        for (int count = 1; !fixture.hasEvent(ORIGIN, redaction); count++) {
            BundleTransport.importBundle(fixture, ORIGIN, chunks.subList(0, count));
        }
        assertThat(fixture.getRoom(ORIGIN).getLength()).isLessThan(BACKLOG_COUNT);
        return chunks;
    }

    @Test
    void departedOriginErasesAgainOnceTheMembersAreUpgraded() {
        restoreDepartedOrigin();
        emulateEarlierRelease(CREATOR);
        emulateEarlierRelease(MODERATOR);
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        fixture.restartServer(CREATOR, server -> Fixture.rewriteMessages(server, message -> message));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(isErased(ORIGIN)).isTrue();
    }

    private void restoreDepartedOrigin() {
        SimulatedServer.Snapshot snapshot = fixture.getServer(ORIGIN).takeSnapshot();
        fixture.awaitEvent(CREATOR, fixture.setMembership(ORIGIN, ORIGIN, "leave"));
        redactTarget(CREATOR);
        simulation.runFor(QUARANTINE_MILLIS + 20_000);
        assertThat(isErased(ORIGIN)).isTrue();
        fixture.splitNetwork(ORIGIN);
        fixture.restartServer(ORIGIN, server -> server.restoreBackup(snapshot));
    }

    private void emulateEarlierRelease(int index) {
        fixture.restartServer(
                index,
                server -> Fixture.rewriteMessages(server, message -> switch (message) {
                    case Message.Hello hello -> new Message.Hello(List.of(MediaMessage.FEATURE), hello.siteName());
                    case Message.ErasureReceipt receipt
                    when !receipt.settled() ->
                        new Message.ErasureReceipt(receipt.roomId(), receipt.eventId(), false, null);

                    default -> message;
                }));
    }

    private EventId setModeratorLevel(int senderIndex, int level) {
        return simulation.awaitResult(fixture.getUser(senderIndex)
                .setPowerLevels(
                        fixture.roomId(), Map.of(fixture.getUser(MODERATOR), level, fixture.getUser(ORIGIN), 100)));
    }

    private EventId redactTarget(int senderIndex) {
        SimulatedUser sender = fixture.getUser(senderIndex);
        return simulation.awaitResult(sender.sendEvents(
                fixture.roomId(),
                List.of(sender.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + target + "\"}"))));
    }

    private boolean isErased(int index) {
        Room room = fixture.getRoom(index);
        return room.getEvent(room.findPosition(target)).getErasure() != null;
    }

    private void assertOutcomeAfterHeal(boolean isDemoted) {
        fixture.getNetwork().healNetwork();
        simulation.runFor(QUARANTINE_MILLIS + 3 * Simulation.CONVERGENCE_MILLIS);
        fixture.awaitConvergence(CREATOR, MODERATOR, ORIGIN);
        assertThat(IntStream.of(CREATOR, MODERATOR, ORIGIN)).allMatch(index -> isErased(index) != isDemoted);
    }
}
