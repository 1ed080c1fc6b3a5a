package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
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

/** Server 1 is rebuilt without a segment that it wrote in a split. Its later events conflict with those of the other side. */
class AbandonedEventTest {
    private static final int SEGMENT_LENGTH = 256;

    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture = Fixture.createFixture(simulation, 3);
    private final SimulatedServer server = fixture.getServer(1);
    private final SimulatedUser moderator = fixture.getUser(1);
    private final SimulatedUser member = server.getUser("member");
    private final EventId earlyId;

    AbandonedEventTest() {
        simulation.disableEventChecks();
        simulation.awaitResult(member.joinRoom(fixture.roomId()));
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(moderator, 50)));
        earlyId = sendText("early");
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(1);
        fixture.sendMessages(1, 2 * SEGMENT_LENGTH - fixture.getRoom(1).getLength());
    }

    @Test
    @ExpectedToFail(
            value = "the server drops the target of every waiting redaction",
            withExceptions = AssertionError.class)
    void messageWithACanceledRedactionIsSentAgain() {
        fixture.redactEvent(1, sendText("late"));
        fixture.setMembership(0, 1, "ban");

        rebuildWithFinalGap();

        Room room = fixture.getRoom(1);
        assertThat(IntStream.range(0, room.getLength())
                        .mapToObj(room::getEvent)
                        .filter(event -> event.getType().equals("org.example.text"))
                        .map(event -> new String(event.getBody().content(), UTF_8)))
                .contains("{\"body\":\"late\"}");
    }

    @Test
    @ExpectedToFail(value = "every abandoned redaction hides its target", withExceptions = AssertionError.class)
    void canceledRedactionHidesNoEarlierMessage() {
        fixture.redactEvent(1, earlyId);
        fixture.setMembership(0, 1, "ban");

        rebuildWithFinalGap();

        Room room = fixture.getRoom(1);
        assertThat(room.getRestrictions().hidesEvent(room.getEvent(room.findPosition(earlyId))))
                .isFalse();
    }

    @Test
    @ExpectedToFail(value = "an abandoned unban counts as a removal", withExceptions = AssertionError.class)
    void serverOfAnUnbannedMemberGetsEvents() {
        fixture.setMembership(1, 2, "ban");
        fixture.setMembership(1, 2, "leave");
        SimulatedUser target = fixture.getUser(2);
        simulation.awaitResult(target.sendEvents(
                fixture.roomId(),
                List.of(target.createBody(
                        EventTypes.MEMBER, target.id(), "{\"membership\":\"join\",\"displayname\":\"Nurse\"}"))));

        rebuildWithFinalGap();

        Room room = fixture.getRoom(1);
        assertThat(fixture.getMembership(1, 2) == Membership.JOIN
                        && room.getRestrictions()
                                .excludesServer(room, fixture.getServer(2).getName()))
                .as("the server of a joined user is excluded")
                .isFalse();
    }

    private void rebuildWithFinalGap() {
        server.getProcess()
                .disk
                .delete(Table.SEGMENTS.createKey(fixture.getRoom(1).getNumber(), SEGMENT_LENGTH));
        simulation.awaitResult(moderator.createRoom("invite"));
        fixture.restartServer(1, SalvageTest::rebuildStore);
        simulation.runFor(5000);
        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);
        if (DamageReport.countReports(server.getProcess().disk, DamageReport.Outcome.LOST) == 0) {
            throw new IllegalStateException("the gap is not final");
        }
    }

    private EventId sendText(String text) {
        return simulation.awaitResult(member.sendEvents(
                fixture.roomId(), List.of(member.createBody("org.example.text", null, "{\"body\":\"" + text + "\"}"))));
    }
}
