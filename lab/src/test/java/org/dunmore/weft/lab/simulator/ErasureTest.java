package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.ErasureScrubber;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTest {
    private static final String SECRET = "patient-4711";
    private static final int SETTLE_MILLIS = 10_000;

    @Test
    void ownRedactionErasesEveryStoredCopyAndSparesALaterJoiner() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        fixture.getServer(1).kill();
        fixture.sendMessages(0, 700);
        List<EventId> targets = List.of(
                sendSecret(fixture, 0),
                sendEvent(fixture, 0, EventTypes.MESSAGE, null, "{\"body\":\"" + SECRET.repeat(300) + "\"}"),
                sendEvent(fixture, 0, "m.room.topic", "", "{\"topic\":\"" + SECRET + "\"}"),
                sendEvent(
                        fixture,
                        0,
                        EventTypes.POWER_LEVELS,
                        "",
                        "{\"note\":\"" + SECRET + "\",\"events\":{\"" + "x".repeat(3000) + "\":1}}"),
                sendEvent(
                        fixture,
                        0,
                        EventTypes.MEMBER,
                        fixture.getUser(0).id(),
                        "{\"membership\":\"join\",\"displayname\":\"" + SECRET + "\"}"));
        fixture.sendMessages(0, 4500);
        fixture.simulation().runFor(SETTLE_MILLIS);
        fixture.getServer(1).start();
        fixture.awaitConvergence(0, 1);
        assertThat(listTablesWithSecret(fixture, 0)).contains(Table.SEGMENTS, Table.LONG_TEXTS, Table.PACKS);
        assertThat(listTablesWithSecret(fixture, 1)).contains(Table.TEXT_BLOCKS);

        targets.forEach(target -> redactEvent(fixture, 0, target));
        fixture.simulation().runFor(SETTLE_MILLIS);
        joinRoom(fixture, 2, 1);
        for (int index = 0; index < 3; index++) {
            assertThat(listTablesWithSecret(fixture, index)).isEmpty();
            fixture.sendMessage(index);
            fixture.restartServer(index, _ -> {});
            Room room = fixture.getRoom(index);
            assertThat(IntStream.range(0, room.getLength()).mapToObj(room::getEvent))
                    .allMatch(event -> room.rebuildEvent(event).id().equals(event.getId()));
        }
        fixture.awaitConvergence(0, 1, 2);
    }

    @Test
    void moderatorsRedactionWaitsForTheOriginAndSurvivesItsCrashAndKeyChange() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        EventId target = sendSecret(fixture, 1);
        fixture.awaitEvent(0, target);
        fixture.splitNetwork(1);
        EventId redaction = redactEvent(fixture, 0, target);
        fixture.simulation().runFor(SETTLE_MILLIS);
        assertThat(isErased(fixture, 0, target)).isFalse();
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(1, redaction);
        fixture.sendMessage(1);
        assertThat(isErased(fixture, 1, target)).isFalse();
        fixture.restartServer(1, SimulatedServer::replaceKey);
        awaitErasure(fixture, target, 0, 1);
        joinRoom(fixture, 2, 0);
    }

    @Test
    void originConfirmsARedactionThatArrivesWithItsBan() {
        Fixture fixture = Fixture.createFixture(3);
        EventId target = sendSecret(fixture, 1);
        fixture.awaitEvent(0, target);
        redactEvent(fixture, 0, target);
        fixture.setMembership(0, 1, "ban");
        awaitErasure(fixture, target, 0, 1, 2);
    }

    /** Server 2 has a moderator. Only the creator's server 0 may ask the origin, and it restarts before the answer. */
    @ParameterizedTest
    @ValueSource(strings = {"left", "banned", "banned while down", "wiped"})
    void originThatHasLeftConfirmsOnRequest(String departure) {
        Fixture fixture = Fixture.createFixture(3);
        EventId target = sendSecret(fixture, 1);
        fixture.awaitConvergence(0, 1, 2);
        if (departure.equals("banned while down")) {
            fixture.splitNetwork(1);
        }
        fixture.awaitEvent(
                0,
                departure.equals("left") ? fixture.setMembership(1, 1, "leave") : fixture.setMembership(0, 1, "ban"));
        fixture.simulation()
                .awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(2), 50)));
        fixture.simulation().runFor(SETTLE_MILLIS);
        fixture.splitNetwork(1);
        EventId redaction = redactEvent(fixture, 2, target);
        fixture.simulation().runFor(SETTLE_MILLIS);
        fixture.restartServer(0, _ -> {});
        if (departure.equals("wiped")) {
            fixture.restartServer(1, SimulatedServer::wipeDisk);
        }
        fixture.getNetwork().healNetwork();

        awaitErasure(fixture, target, 0, 2, 1);
        assertThat(fixture.hasEvent(1, redaction)).isFalse();
    }

    /** The origin restarts after its recovery, and before the creator's server 0 can answer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredOriginThatHasLeftErasesItsTextsAgain(boolean isInterrupted) {
        Fixture fixture = Fixture.createFixture(3);
        List<EventId> targets = new ArrayList<>();
        IntStream.range(0, 70).forEach(_ -> targets.add(sendSecret(fixture, 1)));
        fixture.sendMessages(0, 5000);
        fixture.awaitConvergence(0, 1, 2);
        targets.add(sendSecret(fixture, 1));
        EventId kept = fixture.sendMessage(1);
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        EventId leave = fixture.setMembership(1, 1, "leave");
        fixture.awaitEvent(0, leave);
        targets.forEach(target -> redactEvent(fixture, 0, target));
        fixture.simulation().runFor(2 * SETTLE_MILLIS);
        awaitErasure(fixture, targets.getLast(), 0, 1, 2);

        if (isInterrupted) {
            fixture.splitNetwork(0);
        }
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        fixture.awaitEvent(1, leave);
        if (isInterrupted) {
            fixture.getServer(2).kill();
            fixture.simulation().runFor(SETTLE_MILLIS);
            assertThat(isErased(fixture, 1, targets.getLast())).isFalse();
            fixture.restartServer(1, _ -> {});
            fixture.getNetwork().healNetwork();
        }

        fixture.simulation()
                .runUntil(
                        () -> targets.stream().allMatch(target -> isErased(fixture, 1, target)),
                        Simulation.CONVERGENCE_MILLIS,
                        () -> "a target is not erased");
        awaitErasure(fixture, targets.getLast(), 1);
        assertThat(isErased(fixture, 1, kept)).isFalse();
    }

    @Test
    void moreRedactionsThanPendingRequestsFollowABan() {
        Fixture fixture = Fixture.createFixture(2);
        int startPosition = fixture.getRoom(0).getLength();
        fixture.awaitEvent(0, fixture.sendMessages(1, 1100));
        List<EventId> targets = fixture.listEventIds(0).subList(startPosition, startPosition + 1100);
        fixture.setMembership(0, 1, "ban");
        targets.forEach(target -> redactEvent(fixture, 0, target));

        fixture.simulation().runFor(SETTLE_MILLIS);

        assertThat(targets).allMatch(target -> isErased(fixture, 0, target));
    }

    /** Server 2 sees a creator's leave that the origin does not, so it asks as the server of a demoted moderator could. The creator's server, which could relay the request, is down. */
    @Test
    void originThatHasLeftRefusesAServerBelowTheTopLevel() {
        Fixture fixture = Fixture.createFixture(3);
        fixture.simulation()
                .awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(2), 50)));
        EventId target = sendSecret(fixture, 1);
        fixture.awaitConvergence(0, 1, 2);
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        fixture.awaitEvent(2, fixture.setMembership(0, 0, "leave"));
        fixture.getServer(0).kill();
        redactEvent(fixture, 2, target);

        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(List.of(1, 2)).noneMatch(index -> isErased(fixture, index, target));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void demotionPreventsErasureOnlyIfTheOriginKnowsIt(boolean originKnowsDemotion) {
        Fixture fixture = Fixture.createFixture(3);
        Simulation simulation = fixture.simulation();
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(2), 50)));
        EventId target = sendSecret(fixture, 1);
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(originKnowsDemotion ? 2 : 0);
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of()));
        redactEvent(fixture, 2, target);
        simulation.runFor(2 * SETTLE_MILLIS);
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        fixture.awaitConvergence(0, 1, 2);
        for (int index = 0; index < 3; index++) {
            Room room = fixture.getRoom(index);
            assertThat(isErased(fixture, index, target)).isEqualTo(!originKnowsDemotion);
            assertThat(fixture.getServer(index).getProcess().getView(room).isShownInFull(room.findPosition(target)))
                    .isEqualTo(originKnowsDemotion);
        }
    }

    @Test
    void removedServerThatRefetchesAnErasedEventPublishesTheProof() {
        Fixture fixture = Fixture.createFixture(3);
        EventId target = sendSecret(fixture, 0);
        fixture.awaitConvergence(0, 1, 2);
        EventId leave = fixture.simulation().awaitResult(fixture.getUser(2).leaveRoom(fixture.roomId()));
        fixture.awaitConvergence(0, 1, 2);
        redactEvent(fixture, 0, target);
        awaitErasure(fixture, target, 0, 1);

        fixture.restartServer(2, SimulatedServer::wipeDisk);
        fixture.awaitEvent(2, leave);
        assertThat(fixture.getRoom(2).getTipIds()).containsExactly(leave);
        assertThat(isErased(fixture, 2, target)).isTrue();
        fixture.awaitConvergence(2);

        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);
        Room room = fixture.getRoom(2);
        assertThat(room.getEvent(room.getLength() - 1).getBody().type()).isEqualTo(EventTypes.ERASURE);
    }

    @Test
    void checkerReportsAnErasureThatNoEventWillPublish() {
        Fixture fixture = Fixture.createFixture(2);
        EventId target = sendSecret(fixture, 0);
        fixture.awaitConvergence(0, 1);
        ServerIdentity origin = fixture.getServer(0).getIdentity();
        eraseLocally(
                fixture,
                0,
                target,
                ErasureProof.signErasure(origin, origin.certificate().key(), target));

        assertThatThrownBy(() -> fixture.awaitConvergence(0, 1)).hasMessageContaining("differ in history");
    }

    @Test
    void aProofThatOnlyOneServerReceivedReachesAll() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        EventId target = sendSecret(fixture, 1);
        fixture.awaitEvent(0, target);
        ServerIdentity origin = fixture.getServer(1).getIdentity();
        eraseLocally(
                fixture,
                1,
                target,
                ErasureProof.signErasure(origin, origin.certificate().key(), target));
        fixture.splitNetwork(0);
        joinRoom(fixture, 2, 1);
        fixture.getNetwork().healNetwork();
        awaitErasure(fixture, target, 0, 2);
        fixture.awaitConvergence(0, 1, 2);
    }

    @Test
    void aJoinerGetsWhatAnOperatorErasedFromAnotherMemberOrWithTheCode() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 5), 3);
        EventId target = sendSecret(fixture, 2);
        fixture.awaitConvergence(0, 1, 2);
        fixture.getServer(2).kill();
        redactEvent(fixture, 0, target);
        eraseLocally(fixture, 0, target, null);
        fixture.simulation().awaitResult(fixture.getUser(3).joinRoom(fixture.roomId(), fixture.getServer(0)));
        assertThat(isErased(fixture, 3, target)).isFalse();
        fixture.awaitConvergence(0, 1, 3);

        fixture.splitNetwork(0, 4);
        fixture.getServer(4).getNode().getRooms().getErasureCodes().acceptCode(target.toString());
        joinRoom(fixture, 4, 0);
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 3, 4);
    }

    @Test
    void acceptedCodeEndsSuspensionAtOnce() {
        Fixture fixture = Fixture.createFixture(3);
        fixture.getServer(2).kill();
        EventId target = sendSecret(fixture, 1);
        fixture.awaitConvergence(0, 1);
        fixture.getServer(1).kill();
        redactEvent(fixture, 0, target);
        eraseLocally(fixture, 0, target, null);
        fixture.getServer(2).start();
        fixture.simulation().runFor(400_000);
        SimulatedServer server = fixture.getServer(2);
        assertThat(server.getNode().listUnprovenErasures()).hasSize(1);

        server.getProcess().runTask(() -> server.getNode().acceptErasureCode(target.toString()));

        assertThat(fixture.awaitEvent(2, target)).isLessThan(5000);
        assertThat(server.getNode().listUnprovenErasures()).isEmpty();
    }

    @Test
    void anOperatorsErasureDoesNotDelayTheServersOtherRooms() {
        Simulation simulation = new Simulation(1, 3);
        simulation.getServers().forEach(server -> server.setSite(server.getIndex() == 2 ? "east" : "west"));
        Fixture fixture = Fixture.createFixture(simulation, 3);
        Fixture otherRoom = new Fixture(simulation, simulation.createRoom(simulation.selectServers(0, 2)));
        fixture.splitNetwork(2);
        // The connections time out, so that none holds the text for server 2.
        simulation.runFor(30_000);
        EventId target = sendSecret(fixture, 1);
        fixture.awaitConvergence(0, 1);
        fixture.getServer(1).kill();
        redactEvent(fixture, 0, target);
        eraseLocally(fixture, 0, target, null);
        fixture.getNetwork().healNetwork();
        simulation.runUntil(
                () -> !fixture.getServer(2).getNode().getSuspensions().isEmpty(),
                Simulation.CONVERGENCE_MILLIS,
                () -> "server 2 has not refused the erased event");

        assertThat(otherRoom.awaitEvent(0, otherRoom.sendMessages(2, 3000))).isLessThan(2000);
    }

    @Test
    void serverThatHasLeftErasesATextThatIsRedactedLater() {
        Fixture fixture = Fixture.createFixture(2);
        EventId target = sendSecret(fixture, 0);
        fixture.awaitEvent(1, target);
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        fixture.simulation().runFor(SETTLE_MILLIS);

        redactEvent(fixture, 0, target);

        awaitErasure(fixture, target, 0);
        awaitErasure(fixture, target, 1);
    }

    private static EventId sendEvent(
            Fixture fixture, int index, String type, @Nullable String stateKey, String content) {
        SimulatedUser user = fixture.getUser(index);
        return fixture.simulation()
                .awaitResult(user.sendEvents(fixture.roomId(), List.of(user.createBody(type, stateKey, content))));
    }

    private static EventId sendSecret(Fixture fixture, int index) {
        return sendEvent(
                fixture, index, EventTypes.MESSAGE, null, "{\"msgtype\":\"m.text\",\"body\":\"" + SECRET + "\"}");
    }

    private static EventId redactEvent(Fixture fixture, int index, EventId target) {
        return sendEvent(fixture, index, EventTypes.REDACTION, null, "{\"redacts\":\"" + target + "\"}");
    }

    /** Fails if the joining server has anything to erase, because it must have received the content then. */
    private static void joinRoom(Fixture fixture, int index, int sourceIndex) {
        List<Integer> erasedPositions = new ArrayList<>();
        fixture.getServer(index)
                .getNode()
                .getRooms()
                .addErasureListener((_, position, _) -> erasedPositions.add(position));
        fixture.simulation()
                .awaitResult(fixture.getUser(index).joinRoom(fixture.roomId(), fixture.getServer(sourceIndex)));
        assertThat(erasedPositions).isEmpty();
        assertThat(listTablesWithSecret(fixture, index)).isEmpty();
    }

    private static void eraseLocally(Fixture fixture, int index, EventId target, @Nullable ErasureProof proof) {
        fixture.simulation().checker.erasures.exemptEvent(target);
        Room room = fixture.getRoom(index);
        fixture.getServer(index).getProcess().runTask(() -> room.eraseContent(room.findPosition(target), proof));
    }

    private static boolean isErased(Fixture fixture, int index, EventId target) {
        Room room = fixture.getRoom(index);
        return room.getEvent(room.findPosition(target)).getErasure() != null;
    }

    private static void awaitErasure(Fixture fixture, EventId target, int... indexes) {
        fixture.simulation()
                .runUntil(
                        () -> IntStream.of(indexes).allMatch(index -> isErased(fixture, index, target)),
                        Simulation.CONVERGENCE_MILLIS,
                        () -> target + " is not erased");
        IntStream.of(indexes)
                .forEach(index ->
                        assertThat(listTablesWithSecret(fixture, index)).isEmpty());
    }

    /** Scrubs the store, as a purge does first, and then searches its decompressed values. */
    private static List<Table> listTablesWithSecret(Fixture fixture, int index) {
        ServerProcess process = fixture.getServer(index).getProcess();
        ErasureScrubber scrubber =
                new ErasureScrubber(process.disk, process.getNode().getRooms());
        while (scrubber.scrubSlice()) {
            process.disk.finishTask();
        }
        List<Table> tables = new ArrayList<>();
        for (Table table : Table.values()) {
            process.disk.scanPrefix(
                    table.createKey(),
                    (_, value) -> !decompressValue(table, value).contains(SECRET) || tables.add(table));
        }
        return tables;
    }

    private static String decompressValue(Table table, byte[] value) {
        StringBuilder text = new StringBuilder(new String(value, UTF_8));
        ByteReader reader = new ByteReader(value);
        if (table == Table.PACKS) {
            reader.readVarint();
        }
        while (Set.of(Table.PACKS, Table.SEGMENTS, Table.TEXT_BLOCKS).contains(table) && reader.getRemaining() > 0) {
            text.append(new String(Compression.readBlock(reader, Integer.MAX_VALUE), UTF_8));
        }
        return text.toString();
    }
}
