package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Read rights, and changes of membership across a split. */
class MembershipTest {
    @Test
    void removedServerIsServedOnlyItsRemovalsPast() {
        Fixture fixture = Fixture.createFixture(3);
        fixture.splitNetwork(2);
        fixture.sendMessages(1, 20);
        fixture.awaitConvergence(0, 1);
        EventId ban = fixture.setMembership(0, 2, "ban");
        List<EventId> past = fixture.listEventIds(0);
        fixture.sendMessages(0, 20);
        fixture.sendMessages(1, 20);

        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(2, ban);
        fixture.sendMessage(0);
        fixture.simulation().runFor(120_000);

        assertThat(fixture.listEventIds(2)).containsExactlyInAnyOrderElementsOf(past);
        assertRefused(fixture, 2);
        assertThat(fixture.listEventIds(2)).hasSameSizeAs(past);
    }

    @Test
    void relayTellsRemovedServerWhileRemoverIsDown() {
        Fixture fixture = Fixture.createFixture(3);
        fixture.splitNetwork(2);
        EventId kick = fixture.setMembership(0, 2, "leave");
        fixture.awaitEvent(1, kick);
        EventId later = fixture.sendMessage(1);
        fixture.getServer(0).cutPower();

        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(2, kick);
        fixture.simulation().runFor(60_000);

        assertThat(fixture.hasEvent(2, later)).isFalse();
    }

    @Test
    void serverLearnsThatResolutionDroppedItsJoin() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        fixture.splitNetwork(0);
        EventId joinRule = fixture.setJoinRule("invite");
        EventId later = fixture.sendMessage(0);
        fixture.simulation().awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(1)));
        fixture.awaitConvergence(1, 2);
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(2);
        fixture.awaitConvergence(0, 1);

        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(2, joinRule);
        fixture.simulation().runFor(60_000);

        assertThat(fixture.getMembership(2, 2)).isEqualTo(Membership.NONE);
        assertThat(fixture.hasEvent(2, later)).isFalse();
    }

    @Test
    void serverWithoutRightCannotRead() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        fixture.setJoinRule("invite");
        fixture.awaitConvergence(0, 1);
        List<Message> received = new ArrayList<>();
        fixture.simulation().addFrameListener((_, target, frame) -> {
            if (target.getIndex() == 2) {
                received.add(MessageCodec.decode(frame));
            }
        });

        assertRefused(fixture, 2);
        fixture.sendMessages(0, 10);
        fixture.simulation().runFor(60_000);

        assertThat(fixture.getServer(2).findRoom(fixture.roomId())).isNull();
        assertThat(received)
                .isNotEmpty()
                .doesNotHaveAnyElementsOfTypes(
                        Message.PackChunk.class, Message.Announce.class, Message.Heads.class, Message.Presence.class);
    }

    @Test
    void lastUsersLeaveDuringSplitSurvivesRestartAndArrives() {
        Fixture fixture = Fixture.createFixture(3);
        fixture.splitNetwork(2);
        EventId message = fixture.sendMessage(2);
        EventId leave = fixture.simulation().awaitResult(fixture.getUser(2).leaveRoom(fixture.roomId()));
        fixture.restartServer(2, _ -> {});
        fixture.simulation().runFor(300_000);

        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(0, leave);
        fixture.awaitConvergence(0, 1);

        assertThat(fixture.hasEvent(1, message)).isTrue();
        assertThat(fixture.getMembership(1, 2)).isEqualTo(Membership.LEAVE);
    }

    @Test
    void inviteAcrossSplitIsDelayedAndThenAdmits() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        fixture.setJoinRule("invite");
        fixture.splitNetwork(2);
        EventId invite = fixture.setMembership(0, 2, "invite");
        fixture.restartServer(0, _ -> {});
        fixture.simulation().runFor(300_000);
        Supplier<List<RoomGateway.RemoteInvite>> invites = () ->
                fixture.getServer(2).getNode().getInvites(fixture.getUser(2).id());
        assertThat(invites.get()).isEmpty();

        fixture.getNetwork().healNetwork();
        fixture.simulation().runUntil(() -> !invites.get().isEmpty(), Simulation.CONVERGENCE_MILLIS, () -> "no invite");
        assertThat(invites.get()).extracting(RoomGateway.RemoteInvite::eventId).containsExactly(invite);
        assertThat(fixture.getServer(2).findRoom(fixture.roomId())).isNull();

        fixture.simulation().awaitResult(fixture.getUser(2).joinRoom(fixture.roomId()));
        fixture.awaitConvergence(0, 1, 2);
        assertThat(fixture.getMembership(1, 2)).isEqualTo(Membership.JOIN);
    }

    @Test
    void inviteIsWithdrawnAfterAnUndeliveredSecondInvite() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        Supplier<List<RoomGateway.RemoteInvite>> invites = () ->
                fixture.getServer(2).getNode().getInvites(fixture.getUser(2).id());
        fixture.setMembership(0, 2, "invite");
        fixture.simulation().runUntil(() -> !invites.get().isEmpty(), 10_000, () -> "no invite");
        fixture.splitNetwork(2);
        fixture.awaitConvergence(0, 1);
        fixture.setMembership(1, 2, "invite");
        fixture.simulation().runFor(30_000);
        fixture.setMembership(0, 2, "leave");
        fixture.simulation().runFor(30_000);

        fixture.getNetwork().healNetwork();
        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(invites.get()).isEmpty();
    }

    @Test
    void inviteCarriesNoRedactedState() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 2), 1);
        SimulatedUser creator = fixture.getUser(0);
        Function<EventBody, EventId> sender =
                body -> fixture.simulation().awaitResult(creator.sendEvents(fixture.roomId(), List.of(body)));
        var _ = sender.apply(creator.createBody("m.room.name", "", "{\"name\":\"kept name\"}"));
        EventId topic = sender.apply(creator.createBody("m.room.topic", "", "{\"topic\":\"redacted topic\"}"));
        var _ = sender.apply(creator.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + topic + "\"}"));
        fixture.setMembership(0, 1, "invite");
        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);

        RoomGateway.RemoteInvite invite = fixture.getServer(1)
                .getNode()
                .getInvites(fixture.getUser(1).id())
                .getFirst();
        assertThat(invite.strippedState())
                .extracting(body -> new String(body.content(), UTF_8))
                .contains("{\"name\":\"kept name\"}")
                .noneMatch(content -> content.contains("redacted topic"));
    }

    /** Each server regards the other as removed, so only the direct offers of the kicks connect them. */
    @Test
    void mutualKicksEndInOneState() {
        Fixture fixture = Fixture.createFixture(3);
        SimulatedUser firstModerator = fixture.getUser(1);
        SimulatedUser secondModerator = fixture.getUser(2);
        fixture.simulation()
                .awaitResult(fixture.getUser(0)
                        .setPowerLevels(fixture.roomId(), Map.of(firstModerator, 60, secondModerator, 50)));
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(1);
        fixture.awaitEvent(
                2,
                fixture.simulation()
                        .awaitResult(fixture.getUser(0)
                                .setPowerLevels(fixture.roomId(), Map.of(firstModerator, 50, secondModerator, 60))));
        fixture.getServer(0).cutPower();
        EventId firstKick = fixture.setMembership(1, 2, "leave");
        EventId secondKick = fixture.setMembership(2, 1, "leave");

        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(1, 2);

        assertThat(fixture.listEventIds(1)).contains(firstKick, secondKick);
        assertThat(fixture.getMembership(1, 1)).isEqualTo(Membership.LEAVE);
        assertThat(fixture.getMembership(1, 2)).isEqualTo(Membership.JOIN);
    }

    /** The demotion outranks the demoted moderator's concurrent ban, whichever two servers meet first. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 2"})
    void concurrentBansAndDemotionsEndInOneStateAndHistory(int firstIndex, int secondIndex) {
        Fixture fixture = Fixture.createFixture(3);
        Simulation simulation = fixture.simulation();
        RoomId roomId = fixture.roomId();
        SimulatedUser firstTarget = fixture.getServer(0).getUser("target");
        SimulatedUser secondTarget = fixture.getServer(1).getUser("target");
        simulation.awaitResult(firstTarget.joinRoom(roomId));
        simulation.awaitResult(secondTarget.joinRoom(roomId));
        simulation.awaitResult(
                fixture.getUser(0).setPowerLevels(roomId, Map.of(fixture.getUser(1), 50, fixture.getUser(2), 50)));
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(0);
        fixture.splitNetwork(1);
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(roomId, Map.of(fixture.getUser(2), 50)));
        simulation.awaitResult(fixture.getUser(1).setMembership(roomId, firstTarget, "ban"));
        simulation.awaitResult(fixture.getUser(2).setMembership(roomId, secondTarget, "ban"));
        List<EventId> messages = List.of(
                simulation.awaitResult(firstTarget.sendMessage(roomId)),
                simulation.awaitResult(secondTarget.sendMessage(roomId)));
        fixture.getNetwork().healNetwork(simulation.selectServers(firstIndex), simulation.selectServers(secondIndex));
        fixture.awaitConvergence(firstIndex, secondIndex);
        fixture.sendMessage(secondIndex);
        fixture.getNetwork().healNetwork();

        // This also compares the servers' states, and their shown events in order.
        fixture.awaitConvergence(0, 1, 2);
        Room room = fixture.getRoom(1);
        assertThat(room.getCurrentState().getMembership(firstTarget.id())).isEqualTo(Membership.JOIN);
        assertThat(room.getCurrentState().getMembership(secondTarget.id())).isEqualTo(Membership.BAN);
        assertThat(messages)
                .allMatch(id -> fixture.getServer(1).getProcess().getView(room).isShownInFull(room.findPosition(id)));
    }

    /** Row 14 of the Matrix bug table: whatever the arrival order, a user who left stays out and a rank stays. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 2"})
    void stateIsIndependentOfArrivalOrder(int firstIndex, int secondIndex) {
        Fixture fixture = Fixture.createFixture(3);
        Simulation simulation = fixture.simulation();
        SimulatedUser departing = fixture.getServer(1).getUser("departing");
        simulation.awaitResult(departing.joinRoom(fixture.roomId()));
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(0);
        fixture.splitNetwork(1);
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(2), 100)));
        simulation.awaitResult(departing.leaveRoom(fixture.roomId()));
        fixture.sendMessages(2, 5);

        fixture.getNetwork().healNetwork(simulation.selectServers(firstIndex), simulation.selectServers(secondIndex));
        fixture.awaitConvergence(firstIndex, secondIndex);
        fixture.sendMessage(secondIndex);
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2);

        assertThat(fixture.getRoom(2).getCurrentState().getMembership(departing.id()))
                .isEqualTo(Membership.LEAVE);
        fixture.awaitEvent(0, fixture.setMembership(2, 1, "ban"));
        assertThat(fixture.getMembership(0, 1)).isEqualTo(Membership.BAN);
    }

    private static void assertRefused(Fixture fixture, int index) {
        assertThatThrownBy(() -> fixture.simulation()
                        .awaitResult(fixture.getUser(index).joinRoom(fixture.roomId(), fixture.getServer(0))))
                .cause()
                .isInstanceOfSatisfying(
                        RemoteFailureException.class,
                        e -> assertThat(e.getReason()).isEqualTo(RemoteFailureException.Reason.FORBIDDEN));
    }
}
