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

/** Server 1 is rebuilt without a segment that it wrote in a split. Its later events conflict with those of the other side. */
class AbandonedEventTest {
    private static final int SEGMENT_LENGTH = 256;

    private final Simulation simulation = createSimulation();
    private final Fixture fixture = Fixture.createFixture(simulation, 3);
    private final SimulatedServer server = fixture.getServer(1);
    private final SimulatedUser moderator = fixture.getUser(1);
    private final SimulatedUser member = server.getUser("member");
    private final EventId earlyId;

    AbandonedEventTest() {

        simulation.awaitResult(member.joinRoom(fixture.roomId()));
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(moderator, 50)));
        earlyId = sendText("early");
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(1);
        fixture.sendMessages(1, 2 * SEGMENT_LENGTH - fixture.getRoom(1).getLength());
    }

    @Test
    void messageWithACanceledRedactionIsSentAgain() {
        fixture.redactEvent(1, sendText("late"));
        fixture.setMembership(0, 1, "ban");

        rebuildWithFinalGap();

        assertThat(listContents()).contains("{\"body\":\"late\"}");
    }

    @Test
    void canceledRedactionHidesNoEarlierMessage() {
        fixture.redactEvent(1, earlyId);
        fixture.setMembership(0, 1, "ban");

        rebuildWithFinalGap();

        Room room = fixture.getRoom(1);
        assertThat(room.getRestrictions().hidesEvent(room.getEvent(room.findPosition(earlyId))))
                .isFalse();
    }

    @Test
    void serverOfAnUnbannedMemberGetsEvents() {
        fixture.setMembership(1, 2, "ban");
        fixture.setMembership(1, 2, "leave");
        changeDisplayName();

        rebuildWithFinalGap();

        Room room = fixture.getRoom(1);
        assertThat(fixture.getMembership(1, 2) == Membership.JOIN
                        && room.getRestrictions()
                                .excludesServer(room, fixture.getServer(2).getName()))
                .as("the server of a joined user is excluded")
                .isFalse();
    }

    @Test
    void demotionCancelsRedactionsAndBansButNoRedactionOfAnOwnMessage() {
        fixture.redactEvent(1, sendText("late"));
        fixture.redactEvent(1, earlyId);
        fixture.redactEvent(
                1,
                simulation.awaitResult(moderator.sendEvents(
                        fixture.roomId(),
                        List.of(moderator.createBody("org.example.text", null, "{\"body\":\"own\"}")))));
        simulation.awaitResult(moderator.setMembership(fixture.roomId(), member, "ban"));
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(moderator, 0)));

        rebuildWithFinalGap();
        fixture.restartServer(1, _ -> {});
        simulation.runFor(60_000);

        Room room = fixture.getRoom(1);
        assertThat(listContents()).containsExactly("{\"body\":\"early\"}", "{\"body\":\"late\"}");
        assertThat(server.getProcess().getView(room).isShownInFull(room.findPosition(earlyId)))
                .isTrue();
        assertThat(room.getCurrentState().getMembership(member.id())).isEqualTo(Membership.JOIN);
        assertThat(room.isMemberHidden(member.id())).isFalse();
    }

    @Test
    void banIsSentAgainOverAConcurrentChangeOfTheProfile() {
        fixture.setMembership(1, 2, "ban");
        changeDisplayName();

        rebuildWithFinalGap();

        assertThat(fixture.getMembership(0, 2)).isEqualTo(Membership.BAN);
    }

    private static Simulation createSimulation() {
        Simulation simulation = new Simulation(1, 3);
        simulation.disableEventChecks();
        return simulation;
    }

    private void changeDisplayName() {
        SimulatedUser target = fixture.getUser(2);
        simulation.awaitResult(target.sendEvents(
                fixture.roomId(),
                List.of(target.createBody(
                        EventTypes.MEMBER, target.id(), "{\"membership\":\"join\",\"displayname\":\"Nurse\"}"))));
    }

    private List<String> listContents() {
        Room room = fixture.getRoom(1);
        return IntStream.range(0, room.getLength())
                .mapToObj(room::getEvent)
                .filter(event -> event.getType().equals("org.example.text"))
                .map(event -> new String(event.getBody().content(), UTF_8))
                .toList();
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
