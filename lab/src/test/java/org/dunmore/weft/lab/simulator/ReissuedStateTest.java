package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rebuild of server 0 sends state events again that server 1 never got. A backup then returns the originals. */
class ReissuedStateTest {
    private static final int SEGMENT_LENGTH = 256;
    private static final String TOPIC = "m.room.topic";
    private static final String NAME = "m.room.name";

    private final Simulation simulation = new Simulation(1, 3);
    private final SimulatedServer server = simulation.getServer(0);
    private final Fixture fixture;
    private final SimulatedUser owner;
    private final SimulatedUser banned = server.getUser("banned");
    private final SimulatedUser kicked = server.getUser("kicked");
    private final SimulatedUser rejoined = server.getUser("rejoined");
    private final SimulatedUser moderator = server.getUser("moderator");
    private final SimulatedServer.Snapshot backup;

    ReissuedStateTest() {
        simulation.enableServerLogs();
        simulation.disableEventChecks();
        fixture = Fixture.createFixture(simulation, 2);
        owner = fixture.getUser(0);
        new LogOwner(simulation, server).putRows(0, 1, "account");
        simulation.awaitResult(banned.joinRoom(fixture.roomId()));
        simulation.awaitResult(kicked.joinRoom(fixture.roomId()));
        simulation.awaitResult(rejoined.joinRoom(fixture.roomId()));
        simulation.awaitResult(moderator.joinRoom(fixture.roomId()));
        simulation.awaitResult(owner.setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 50, moderator, 50)));
        fixture.sendMessages(0, SEGMENT_LENGTH - fixture.getRoom(0).getLength());
        fixture.awaitConvergence(0, 1);
        fixture.splitNetwork(0);
        // These make the originals deeper than all that follows their copies.
        IntStream.range(0, 16).forEach(number -> setState("org.example.counter", "number", "" + number));
        fixture.sendMessages(0, 2 * SEGMENT_LENGTH - fixture.getRoom(0).getLength());
        setState(TOPIC, "topic", "secret");
        simulation.awaitResult(owner.setMembership(fixture.roomId(), banned, "ban"));
        simulation.awaitResult(owner.setMembership(fixture.roomId(), kicked, "leave"));
        simulation.awaitResult(owner.setMembership(fixture.roomId(), rejoined, "leave"));
        simulation.awaitResult(rejoined.joinRoom(fixture.roomId()));
        simulation.awaitResult(
                moderator.sendEvents(fixture.roomId(), List.of(moderator.createBody(NAME, "", "{\"name\":\"ward\"}"))));
        simulation.awaitResult(owner.setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 10, moderator, 0)));
        fixture.setJoinRule("invite");
        fixture.listEventIds(0).forEach(simulation.checker.erasures::exemptEvent);
        simulation.runFor(1000);
        backup = server.takeSnapshot();

        rebuildWithoutSecondSegment(fixture);
        simulation.runFor(5000);
    }

    /** Heals the network, and returns once server 0 has sent the later events again. */
    static void rebuildWithoutSecondSegment(Fixture fixture) {
        Simulation simulation = fixture.simulation();
        SimulatedServer server = fixture.getServer(0);
        server.getProcess()
                .disk
                .delete(Table.SEGMENTS.createKey(fixture.getRoom(0).getNumber(), SEGMENT_LENGTH));
        simulation.awaitResult(fixture.getUser(0).createRoom("invite"));
        fixture.restartServer(0, SalvageTest::rebuildStore);
        fixture.getNetwork().healNetwork();
        simulation.runUntil(
                () -> DamageReport.countReports(server.getProcess().disk, DamageReport.Outcome.LOST) > 0,
                300_000,
                () -> "the gap is not final");
    }

    @Test
    void laterChangesOfLocalUsersStay() {
        fixture.redactEvent(
                0,
                requireNonNull(fixture.getRoom(0).getCurrentState().get(TOPIC, ""))
                        .getId());
        simulation.awaitResult(owner.setMembership(fixture.roomId(), banned, "leave"));
        fixture.setJoinRule("public");
        simulation.awaitResult(banned.joinRoom(fixture.roomId()));
        simulation.awaitResult(kicked.joinRoom(fixture.roomId()));

        restoreBackup();

        Room room = fixture.getRoom(1);
        assertThat(listTopics(room)).noneMatch(content -> content.contains("secret"));
        assertThat(room.getCurrentState().getJoinRule()).isEqualTo("public");
        assertThat(List.of(banned, kicked, rejoined))
                .allMatch(user -> room.getCurrentState().getMembership(user.id()) == Membership.JOIN);
    }

    @Test
    void laterTopicStaysAndARestartRepeatsNothing() {
        setState(TOPIC, "topic", "later");

        restoreBackup();
        int length = fixture.getRoom(0).getLength();
        fixture.restartServer(0, _ -> {});
        simulation.runFor(60_000);

        assertThat(readTopic()).contains("later");
        assertThat(fixture.getRoom(0).getLength()).isEqualTo(length);
    }

    @Test
    void unchangedStateKeepsItsValues() {
        restoreBackup();

        assertThat(readTopic()).contains("secret");
        assertThat(fixture.getRoom(1).getCurrentState().getMembership(banned.id()))
                .isEqualTo(Membership.BAN);
        assertThat(fixture.getRoom(1).getCurrentState().getJoinRule()).isEqualTo("invite");
    }

    @Test
    @ExpectedToFail(value = "no server can sign the join of another's user", withExceptions = AssertionError.class)
    void laterJoinOfARemoteUserStays() {
        fixture.setJoinRule("public");
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), server));

        restoreBackup();

        assertThat(fixture.getMembership(1, 2)).isEqualTo(Membership.JOIN);
    }

    @Test
    void laterPromotionStays() {
        simulation.awaitResult(owner.setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 50)));

        restoreBackup();

        assertThat(fixture.getRoom(1)
                        .getCurrentState()
                        .getPowerLevels()
                        .getUserLevel(fixture.getUser(1).id()))
                .isEqualTo(50);
    }

    @Test
    void noEventIsWrittenInAnotherNameForASetting() {
        restoreBackup();

        assertThat(fixture.getRoom(1).getStateGraph().listEventsOfKey(NAME, ""))
                .isNotEmpty()
                .allMatch(event -> event.getSender().equals(moderator.id()));
    }

    @Test
    void redactionOfALaterTopicReachesItsRepetition() {
        setState(TOPIC, "topic", "later");
        EventId sourceId = requireNonNull(fixture.getRoom(0).getCurrentState().get(TOPIC, ""))
                .getId();
        restoreBackup();
        // The checker does not know that a redaction applies to duplicates.
        simulation.checker.erasures.exemptEvent(
                requireNonNull(fixture.getRoom(0).getCurrentState().get(TOPIC, ""))
                        .getId());

        fixture.redactEvent(0, sourceId);
        simulation.runFor(60_000);

        assertThat(readTopic()).doesNotContain("later");
    }

    @Test
    @ExpectedToFail(value = "a replacement links only events of one sender", withExceptions = AssertionError.class)
    void redactionOfASettingReachesItsRepetitionByASubstitute() {
        SimulatedUser sender = fixture.getUser(1);
        simulation.awaitResult(owner.setPowerLevels(fixture.roomId(), Map.of(sender, 50)));
        fixture.awaitConvergence(0, 1);
        EventId sourceId = simulation.awaitResult(sender.sendEvents(
                fixture.roomId(),
                List.of(sender.createBody(EventTypes.JOIN_RULES, "", "{\"join_rule\":\"public\",\"note\":\"text\"}"))));
        restoreBackup();

        fixture.redactEvent(1, sourceId);
        simulation.runFor(60_000);

        Room room = fixture.getRoom(1);
        int position = requireNonNull(room.getCurrentState().get(EventTypes.JOIN_RULES, ""))
                .getPosition();
        assertThat(fixture.getServer(1).getProcess().getView(room).isShownInFull(position))
                .isFalse();
    }

    @Test
    @ExpectedToFail(value = "its sender is no longer authorized to repeat it", withExceptions = AssertionError.class)
    void actionOfAModeratorWhoWasDemotedAfterItStays() {
        requireNonNull(fixture.getRoom(0).getCurrentState().get(NAME, ""));

        restoreBackup();

        assertThat(fixture.getRoom(1).getCurrentState().get(NAME, "")).isNotNull();
    }

    private void restoreBackup() {
        simulation.runFor(5000);
        fixture.restartServer(0, stopped -> stopped.restoreBackup(backup));
        simulation.runFor(60_000);
        fixture.awaitConvergence(0, 1);
    }

    private void setState(String type, String name, String value) {
        simulation.awaitResult(owner.sendEvents(
                fixture.roomId(), List.of(owner.createBody(type, "", "{\"" + name + "\":\"" + value + "\"}"))));
    }

    private String readTopic() {
        Room room = fixture.getRoom(1);
        int position = requireNonNull(room.getCurrentState().get(TOPIC, "")).getPosition();
        return new String(room.getEvent(position).getBody().content(), UTF_8);
    }

    private static List<String> listTopics(Room room) {
        return room.getStateGraph().listEventsOfKey(TOPIC, "").stream()
                .map(event ->
                        new String(room.getEvent(event.getPosition()).getBody().content(), UTF_8))
                .toList();
    }
}
