package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.archive.ArchiveSettings;
import org.dunmore.weft.federation.archive.EvictionReport;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.salvage.SalvagedEvents;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 0 is rebuilt without one segment of a room whose other member, server 1, is gone. Servers 2 and 3 are its archives. */
class FinalGapTest {
    private static final int SEGMENT_LENGTH = 256;

    private final Simulation simulation = new Simulation(1, 4);
    private final SimulatedServer server = simulation.getServer(0);
    private final Fixture fixture;
    private final SimulatedUser member;
    private int destroyedPosition = SEGMENT_LENGTH;

    FinalGapTest() {
        List<SimulatedServer> archives = simulation.selectServers(2, 3);
        server.setArchiveSettings(new ArchiveSettings(
                archives.stream().map(SimulatedServer::getName).toList(), List.of(), 0));
        archives.forEach(archive ->
                archive.setArchiveSettings(new ArchiveSettings(List.of(), List.of(server.getName()), Long.MAX_VALUE)));
        fixture = Fixture.createFixture(simulation, 2);
        simulation.disableEventChecks();
        member = server.getUser("member");
        simulation.awaitResult(member.joinRoom(fixture.roomId()));
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 50)));
        fixture.sendMessages(0, SEGMENT_LENGTH - fixture.getRoom(0).getLength());
    }

    @Test
    void evictedMessagesAreSentAgain() {
        fillDestroyedSegment();
        fixture.sendMessages(0, 3000);
        fixture.awaitConvergence(0, 1);
        CompletableFuture<CompletableFuture<EvictionReport>> round = new CompletableFuture<>();
        server.getProcess()
                .runTask(() -> round.complete(
                        server.getProcess().getArchives().evictHistory(Long.MAX_VALUE, EvictedHistory.SEGMENT_LENGTH)));
        simulation.awaitResult(round.thenCompose(report -> report));
        assertThat(streamEvents().filter(StoredEvent::isEvicted).count()).isGreaterThan(2000);

        rebuildWithFinalGap();

        assertThat(streamEvents().filter(event -> !event.isMerge()).count()).isEqualTo(SEGMENT_LENGTH + 3000);
    }

    @Test
    void messagesOfAUserWithADestroyedJoinAndOfOtherServersStayReadable() {
        SimulatedUser latecomer = rejoinInDestroyedSegment();
        EventId localId = sendText(latecomer, "local");
        fixture.awaitEvent(1, localId);
        EventId remoteId = sendText(fixture.getUser(1), "remote");
        fixture.awaitEvent(0, remoteId);

        rebuildWithFinalGap();
        restartServer();

        assertThat(listStoredEvents().stream().map(salvaged -> salvaged.event().id()))
                .containsExactly(localId, remoteId);
        assertThat(fixture.getRoom(0).getRestrictions().isEmpty()).isTrue();
        assertThat(DamageReport.countReports(getDisk(), DamageReport.Outcome.LOST))
                .isEqualTo(1);
    }

    @Test
    void messageOfAUserWithADestroyedJoinIsSentAgain() {
        SimulatedUser latecomer = server.getUser("latecomer");
        simulation.awaitResult(latecomer.joinRoom(fixture.roomId()));
        fillDestroyedSegment();
        sendText(latecomer, "local");

        rebuildWithFinalGap();

        assertThat(listTexts()).contains("local");
    }

    @Test
    void messageOfAUserWithADestroyedInviteIsSentAgain() {
        sendText(joinPrivateRoomInDestroyedSegment(), "local");

        rebuildWithFinalGap();

        assertThat(listTexts()).contains("local");
    }

    @Test
    void repeatedInviteEndsIfTheAccountMayNotJoin() {
        SimulatedUser latecomer = joinPrivateRoomInDestroyedSegment();
        sendText(latecomer, "local");

        rebuildWithFinalGap(() -> server.getNode().getRooms().setLostJoinAuthor((_, _) -> {}));

        assertThat(fixture.getRoom(0).getCurrentState().getMembership(latecomer.id()))
                .isEqualTo(Membership.LEAVE);
    }

    @Test
    @ExpectedToFail(value = "the leave may be later than the rebuild", withExceptions = AssertionError.class)
    void messageOfAUserWithADestroyedSecondJoinIsSentAgain() {
        sendText(rejoinInDestroyedSegment(), "local");

        rebuildWithFinalGap();

        assertThat(listTexts()).contains("local");
    }

    @Test
    void userWhoLeftAndWasInvitedBehindTheGapDoesNotJoin() {
        fillDestroyedSegment();
        sendText(member, "local");
        simulation.awaitResult(member.setMembership(fixture.roomId(), member, "leave"));
        simulation.awaitResult(fixture.getUser(0).setMembership(fixture.roomId(), member, "invite"));
        fixture.setJoinRule("invite");

        rebuildWithFinalGap();

        assertThat(fixture.getRoom(0).getCurrentState().getMembership(member.id()))
                .isEqualTo(Membership.INVITE);
    }

    @Test
    void retentionPolicyThatAnEarlierReleaseStoredIsNotSentAgain() {
        simulation.enableServerLogs();
        IntStream.range(0, 4).forEach(index -> fixture.restartServer(index, _ -> {}));
        fillDestroyedSegment();
        SimulatedUser creator = fixture.getUser(0);
        simulation.awaitResult(creator.sendEvents(
                fixture.roomId(), List.of(creator.createBody("m.room.retention", "", "{\"max_lifetime\":600000}"))));
        server.getProcess()
                .runTask(() -> getDisk().listKeys(Table.RETENTION.createKey()).forEach(getDisk()::delete));
        sendText(member, "local");
        restartServer();

        rebuildWithFinalGap();

        assertThat(listTexts()).contains("local");
        assertThat(fixture.getRoom(0).getCurrentState().get("m.room.retention", ""))
                .isNull();
    }

    @Test
    void messageOfAUserWhoseDestroyedJoinPrecedesAStricterJoinRuleIsSentAgain() {
        SimulatedUser latecomer = server.getUser("latecomer");
        simulation.awaitResult(fixture.getUser(0).setMembership(fixture.roomId(), latecomer, "invite"));
        simulation.awaitResult(latecomer.joinRoom(fixture.roomId()));
        fillDestroyedSegment();
        fixture.setJoinRule("invite");
        sendText(latecomer, "local");

        rebuildWithFinalGap();

        assertThat(listTexts()).contains("local");
    }

    @Test
    void userWithADestroyedJoinWhoLeftLaterHasLeftAgain() {
        SimulatedUser latecomer = server.getUser("latecomer");
        simulation.awaitResult(latecomer.joinRoom(fixture.roomId()));
        fillDestroyedSegment();
        sendText(latecomer, "local");
        simulation.awaitResult(latecomer.setMembership(fixture.roomId(), latecomer, "leave"));

        rebuildWithFinalGap();

        assertThat(listTexts()).contains("local");
        assertThat(fixture.getRoom(0).getCurrentState().getMembership(latecomer.id()))
                .isEqualTo(Membership.LEAVE);
    }

    @Test
    void redactionsAndBansOfAnotherServerHoldUntilAModeratorActs() {
        EventId earlyId = fixture.listEventIds(0).getLast();
        fillDestroyedSegment();
        sendText(member, "harmless");
        EventId removedId = sendText(member, "removed");
        fixture.awaitEvent(1, removedId);
        fixture.redactEvent(1, removedId);
        fixture.redactEvent(1, earlyId);
        fixture.awaitEvent(
                0, simulation.awaitResult(fixture.getUser(1).setMembership(fixture.roomId(), member, "ban")));

        rebuildWithFinalGap();
        restartServer();

        Room room = fixture.getRoom(0);
        assertThat(listTexts()).contains("harmless").doesNotContain("removed");
        assertThat(listStoredEvents())
                .as("a redaction that no server has confirmed destroys no content")
                .anyMatch(salvaged -> salvaged.event().id().equals(removedId)
                        && salvaged.event().body().erasure() == null);
        assertThat(room.getRestrictions().hidesEvent(room.getEvent(room.findPosition(earlyId))))
                .isTrue();
        assertThat(room.getCurrentState().getMembership(member.id())).isEqualTo(Membership.LEAVE);
        assertThat(room.getRestrictions().removesUser(member.id())).isTrue();

        simulation.awaitResult(fixture.getUser(0).setMembership(fixture.roomId(), member, "invite"));
        simulation.runFor(100);
        assertThat(room.getRestrictions().removesUser(member.id())).isFalse();
    }

    @Test
    @ExpectedToFail(value = "no server can sign for the moderator's server", withExceptions = AssertionError.class)
    void abandonedRedactionHoldsOnAServerThatJoinsLater() {
        EventId earlyId = fixture.listEventIds(0).getLast();
        fillDestroyedSegment();
        fixture.awaitEvent(1, fixture.listEventIds(0).getLast());
        fixture.awaitEvent(0, fixture.redactEvent(1, earlyId));
        rebuildWithFinalGap();

        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), server));

        Room room = fixture.getRoom(2);
        assertThat(fixture.getServer(2).getProcess().getView(room).isShownInFull(room.findPosition(earlyId)))
                .as("the redacted message is shown")
                .isFalse();
    }

    @Test
    void sealedMessageIsNotSentAgain() {
        fillDestroyedSegment();
        EventId sealedId = sendText(member, "sealed");
        fixture.awaitEvent(1, sealedId);
        SimulatedUser moderator = fixture.getUser(1);
        fixture.awaitEvent(
                0,
                simulation.awaitResult(moderator.sendEvents(
                        fixture.roomId(),
                        List.of(moderator.createBody(
                                EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + member.id(), "{\"sealed\":true}")))));

        rebuildWithFinalGap();

        assertThat(listTexts()).doesNotContain("sealed");
        assertThat(listStoredEvents())
                .anyMatch(salvaged -> salvaged.event().id().equals(sealedId));
    }

    @Test
    void expiredMessageIsNotSentAgain() {
        fillDestroyedSegment();
        // While a member is unreachable, retention only hides.
        fixture.splitNetwork(1);
        sendText(member, "expired");
        SimulatedUser creator = fixture.getUser(0);
        simulation.awaitResult(creator.sendEvents(
                fixture.roomId(), List.of(creator.createBody("m.room.retention", "", "{\"max_lifetime\":600000}"))));
        simulation.runFor(660_000);
        sendText(member, "recent");

        rebuildWithFinalGap();

        assertThat(listTexts()).contains("recent").doesNotContain("expired");
    }

    private SimulatedUser joinPrivateRoomInDestroyedSegment() {
        fixture.setJoinRule("invite");
        fillDestroyedSegment();
        destroyedPosition += SEGMENT_LENGTH;
        SimulatedUser latecomer = server.getUser("latecomer");
        simulation.awaitResult(fixture.getUser(0).setMembership(fixture.roomId(), latecomer, "invite"));
        simulation.awaitResult(latecomer.joinRoom(fixture.roomId()));
        fillDestroyedSegment();
        return latecomer;
    }

    private SimulatedUser rejoinInDestroyedSegment() {
        simulation.awaitResult(member.setMembership(fixture.roomId(), member, "leave"));
        fillDestroyedSegment();
        destroyedPosition += SEGMENT_LENGTH;
        simulation.awaitResult(member.joinRoom(fixture.roomId()));
        fillDestroyedSegment();
        return member;
    }

    private void fillDestroyedSegment() {
        fixture.sendMessages(
                0, destroyedPosition + SEGMENT_LENGTH - fixture.getRoom(0).getLength());
    }

    private void rebuildWithFinalGap() {
        rebuildWithFinalGap(() -> {});
    }

    private void rebuildWithFinalGap(Runnable startListener) {
        fixture.getServer(1).kill();
        getDisk().delete(Table.SEGMENTS.createKey(fixture.getRoom(0).getNumber(), destroyedPosition));
        simulation.awaitResult(fixture.getUser(0).createRoom("invite"));
        fixture.restartServer(0, SalvageTest::rebuildStore);
        startListener.run();
        simulation.runFor(5000);
        server.getProcess()
                .runTask(() -> server.getNode()
                        .addRevocation(Identities.AUTHORITY.revokeKey(
                                fixture.getServer(1).getIdentity().certificate().key())));
        simulation.runUntil(
                () -> DamageReport.countReports(getDisk(), DamageReport.Outcome.LOST) > 0,
                300_000,
                () -> "the gap is not final");
        simulation.runFor(5000);
    }

    private void restartServer() {
        fixture.restartServer(0, _ -> {});
        simulation.runFor(60_000);
    }

    private EventId sendText(SimulatedUser sender, String text) {
        return simulation.awaitResult(sender.sendEvents(
                fixture.roomId(), List.of(sender.createBody("org.example.text", null, "{\"body\":\"" + text + "\"}"))));
    }

    private List<String> listTexts() {
        return streamEvents()
                .filter(event -> event.getType().equals("org.example.text"))
                .map(event -> new String(event.getBody().content(), UTF_8).replaceAll(".*:\"|\"}", ""))
                .toList();
    }

    private Stream<StoredEvent> streamEvents() {
        Room room = fixture.getRoom(0);
        return IntStream.range(0, room.getLength()).mapToObj(room::getEvent);
    }

    private List<SalvagedEvent> listStoredEvents() {
        return getDisk().listKeys(Table.SALVAGED_EVENTS.createKey()).stream()
                .flatMap(key -> SalvagedEvents.readChunk(getDisk(), key).stream())
                .toList();
    }

    private KeyValueStore getDisk() {
        return server.getProcess().disk;
    }
}
