package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RemoteFailureException.Reason;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins and last events that reach a server which has left the room, and rooms that everybody has left. */
class DepartedServerTest {
    /** An unused connection closes after 120 s. */
    private static final long IDLE_MILLIS = 140_000;

    @Test
    void inviteesOfADepartedCreatorMeet() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 1);
        fixture.setJoinRule("invite");
        fixture.setMembership(0, 1, "invite");
        fixture.setMembership(0, 2, "invite");
        leaveRoom(fixture, 0);

        // Both fetch the history before either has joined.
        List.of(startJoin(fixture, 1, 0), startJoin(fixture, 2, 0)).forEach(fixture.simulation()::awaitResult);

        fixture.awaitConvergence(1, 2);
    }

    @Test
    void inviteeIsReferredThroughFormerMembers() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 8), 1);
        fixture.setJoinRule("invite");
        IntStream.range(4, 8).forEach(index -> fixture.setMembership(0, index, "invite"));
        for (int[] handover : new int[][] {{0, 4}, {4, 5}, {5, 6}}) {
            joinRoom(fixture, handover[1], handover[0]);
            leaveRoom(fixture, handover[0]);
        }
        fixture.simulation().runFor(IDLE_MILLIS);

        joinRoom(fixture, 7, 0);

        fixture.awaitConvergence(6, 7);
    }

    /** The member is first asked only because it is connected, and is named after that attempt has failed. */
    @Test
    void referredMemberIsAskedAgainAfterItsConnectionBroke() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 8), 1);
        for (int[] handover : new int[][] {{0, 4}, {4, 5}, {5, 0}}) {
            joinRoom(fixture, handover[1], handover[0]);
            leaveRoom(fixture, handover[0]);
        }
        Simulation simulation = fixture.simulation();
        simulation.createRoom(simulation.selectServers(0, 7));
        simulation.runFor(IDLE_MILLIS);
        CompletableFuture<Void> firstRequest = new CompletableFuture<>();
        simulation.addFrameListener((_, target, frame) -> {
            if (target.getIndex() == 0
                    && MessageCodec.decode(frame) instanceof Message.Subscribe
                    && firstRequest.complete(null)) {
                simulation.scheduleAction(0, () -> fixture.restartServer(0, _ -> {}));
            }
        });

        joinRoom(fixture, 7, 4);

        assertThat(firstRequest).isDone();
        fixture.awaitConvergence(0, 7);
    }

    @Test
    void joinBetweenCrossingLeavesFailsAsUnreachable() {
        Simulation simulation = new Simulation(1, 2);
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 10_000_000, 600, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        // Keeps the leaves from being fetched, so that each server refers to the other.
        for (int index = 0; index < 2; index++) {
            Fixture.rewriteMessages(
                    fixture.getServer(index),
                    message -> message instanceof Message.Offer
                                    || message instanceof Message.Announce
                                    || message instanceof Message.RoomList
                            ? new Message.Pong()
                            : message);
        }
        fixture.splitNetwork(0);
        for (int index = 0; index < 2; index++) {
            leaveRoom(fixture, index);
            fixture.restartServer(index, _ -> {});
        }
        fixture.getNetwork().healNetwork();
        simulation.runFor(IDLE_MILLIS);

        assertFails(fixture, startJoin(fixture, 0, 1), Reason.UNREACHABLE);
    }

    @Test
    void bannedUserGetsNothingFromADepartedServer() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        leaveRoom(fixture, 1);
        fixture.setMembership(0, 2, "ban");

        assertFails(fixture, startJoin(fixture, 2, 1), Reason.FORBIDDEN);
        fixture.splitNetwork(0);
        assertFails(fixture, startJoin(fixture, 2, 1), Reason.UNREACHABLE);

        assertThat(fixture.getServer(2).findRoom(fixture.roomId())).isNull();
    }

    /** Servers before this version report "caught up" after they have left. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membersDecideAJoinThatADepartedServerServes(boolean unbans) {
        Simulation simulation = new Simulation(1, 3);
        Fixture.rewriteMessages(
                simulation.getServer(1),
                message -> message instanceof StreamStatus status
                                && !status.referrals().isEmpty()
                        ? new StreamStatus(status.streamId(), Status.CAUGHT_UP)
                        : message);
        Fixture fixture = Fixture.createFixture(simulation, 3);
        leaveRoom(fixture, 1);
        leaveRoom(fixture, 2);
        fixture.setMembership(0, 2, "ban");

        if (unbans) {
            EventId unban = fixture.setMembership(0, 2, "leave");
            EventId join = joinRoom(fixture, 2, 1);
            assertThat(fixture.listEventIds(2)).containsSubsequence(unban, join);
        } else {
            assertFails(fixture, startJoin(fixture, 2, 1), Reason.FORBIDDEN);
        }
    }

    @Test
    void rejoinersOfAnEmptyRoomMeetAfterACut() {
        Fixture fixture = Fixture.createFixture(2);
        leaveRoom(fixture, 0);
        leaveRoom(fixture, 1);
        fixture.simulation().runUntil(startJoin(fixture, 0, 1)::isDone, 1000, () -> "no response");
        fixture.splitNetwork(0);
        authorJoin(fixture, 1);

        fixture.getNetwork().healNetwork();

        fixture.awaitConvergence(0, 1);
        assertThat(fixture.getRoom(0).getServers().getJoinedServers()).hasSize(2);
    }

    /** The offers follow from the log, so they also repair what a version without them has split. */
    @Test
    void splitHistoriesMeetAfterARestart() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 1);
        leaveRoom(fixture, 0);
        for (int index = 1; index <= 2; index++) {
            fetchHistory(fixture, index, 0);
        }
        fixture.splitNetwork(0);
        for (int index = 1; index <= 2; index++) {
            authorJoin(fixture, index);
            fixture.sendMessages(index, 10);
            fixture.restartServer(index, _ -> {});
        }

        fixture.getNetwork().healNetwork();

        fixture.awaitConvergence(1, 2);
    }

    @Test
    void lastServerReadsOnlyThePastOfAReopeningJoin() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 2), 1);
        leaveRoom(fixture, 0);
        fetchHistory(fixture, 1, 0);
        fixture.splitNetwork(0);
        EventId join = authorJoin(fixture, 1);
        EventId message = fixture.sendMessage(1);

        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(0, join);
        fixture.simulation().runFor(IDLE_MILLIS);

        assertThat(fixture.hasEvent(0, message)).isFalse();
    }

    @Test
    void lateDeclineOnTheEmptyStateGivesTheLastServerNoLaterHistory() {
        Fixture fixture = Fixture.createFixture(Fixture.createCheckedSimulation(4), 1);
        fixture.setJoinRule("invite");
        fixture.setMembership(0, 1, "invite");
        fixture.setMembership(0, 3, "invite");
        leaveRoom(fixture, 0);
        fetchHistory(fixture, 3, 0);
        fixture.splitNetwork(3);
        EventId decline = fixture.setMembership(3, 3, "leave");
        fixture.awaitEvent(0, joinRoom(fixture, 1, 0));
        EventId message = fixture.sendMessage(1);
        fixture.setMembership(1, 2, "invite");
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(1, decline);
        assertThat(fixture.getRoom(1).getTipIds()).hasSize(2);

        joinRoom(fixture, 2, 1);
        fixture.simulation().runFor(IDLE_MILLIS);

        assertThat(fixture.hasEvent(0, message)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backdatedSecondLeaveMakesNoLastServer(boolean repeatsJoin) {
        Fixture fixture = Fixture.createFixture(Fixture.createCheckedSimulation(2), 2);
        fixture.setJoinRule("invite");
        fixture.awaitConvergence(0, 1);
        fixture.simulation().runFor(5000);
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        leaveRoom(fixture, 1);
        EventId message = fixture.sendMessage(0);
        leaveRoom(fixture, 0);
        fixture.splitNetwork(1);
        fixture.getServer(1).setClockSkewMillis(-120_000);
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        if (repeatsJoin) {
            authorJoin(fixture, 1);
        }
        EventId secondLeave = fixture.setMembership(1, 1, "leave");
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(0, secondLeave);

        assertFails(fixture, startJoin(fixture, 1, 0), Reason.FORBIDDEN);
        fixture.simulation().runFor(IDLE_MILLIS);

        assertThat(fixture.hasEvent(1, message)).isFalse();
        assertThat(fixture.getRoom(0).getServers().getAdmittingServers())
                .containsExactly(fixture.getServer(0).getName());
    }

    @Test
    void restoredLastServerLearnsOfTheReopeningJoinAgain() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 2), 1);
        leaveRoom(fixture, 0);
        SimulatedServer.Snapshot snapshot = fixture.getServer(0).takeSnapshot();
        EventId join = joinRoom(fixture, 1, 0);
        fixture.simulation().runFor(IDLE_MILLIS);

        fixture.restartServer(0, server -> server.restoreDisk(snapshot));

        fixture.awaitEvent(0, join);
    }

    @Test
    void declineReachesTheLastServer() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 2), 1);
        fixture.setMembership(0, 1, "invite");
        leaveRoom(fixture, 0);
        fetchHistory(fixture, 1, 0);

        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));

        assertThat(fixture.getRoom(1).getServers().getAdmittingServers())
                .containsExactly(fixture.getServer(0).getName());
    }

    @Test
    void departedServerPassesOnARemovedServersMessages() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 6), 1);
        joinRoom(fixture, 3, 0);
        joinRoom(fixture, 4, 0);
        fixture.awaitConvergence(0, 3, 4);
        fixture.splitNetwork(3);
        EventId message = fixture.sendMessage(3);
        fixture.setMembership(0, 3, "leave");
        leaveRoom(fixture, 0);
        joinRoom(fixture, 5, 4);
        leaveRoom(fixture, 4);
        // An open connection would announce the message.
        for (int index = 0; index < 3; index++) {
            fixture.simulation().createRoom(fixture.simulation().selectServers(index, 4));
            fixture.simulation().createRoom(fixture.simulation().selectServers(index, 5));
        }
        fixture.simulation().runFor(3 * IDLE_MILLIS);

        fixture.getNetwork().healNetwork();

        fixture.awaitEvent(5, message);
    }

    @Test
    void removedServerGetsThePastOfEachConcurrentBanAndNothingLater() {
        Fixture fixture = Fixture.createFixture(3);
        fixture.simulation()
                .awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 50)));
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(0);
        fixture.splitNetwork(1);
        // Connections that survive the cut would deliver what was written to them.
        fixture.simulation().runFor(IDLE_MILLIS);
        List<EventId> readableIds = new ArrayList<>();
        List<EventId> laterIds = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            readableIds.add(fixture.sendMessage(index));
            readableIds.add(fixture.setMembership(index, 2, "ban"));
            laterIds.add(fixture.sendMessage(index));
        }
        fixture.getNetwork()
                .healNetwork(
                        fixture.simulation().selectServers(0),
                        fixture.simulation().selectServers(1));
        fixture.awaitConvergence(0, 1);

        fixture.getNetwork().healNetwork();
        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.listEventIds(2)).containsAll(readableIds).doesNotContainAnyElementsOf(laterIds);
    }

    @Test
    void lastServerRejoinsWithANewKey() {
        Fixture fixture = Fixture.createFixture(1);
        leaveRoom(fixture, 0);
        fixture.restartServer(0, SimulatedServer::replaceKey);

        joinRoom(fixture, 0, 0);

        assertThat(fixture.getMembership(0, 0)).isEqualTo(Membership.JOIN);
    }

    @Test
    void unfederatedRoomIsServedToNoOtherServer() {
        Simulation simulation = Fixture.createCheckedSimulation(2);
        simulation.startServers();
        SimulatedUser creator = simulation.getUser(0);
        RoomRegistry rooms = creator.server().getNode().getRooms();
        CompletableFuture<Room> room = new CompletableFuture<>();
        creator.server()
                .getProcess()
                .runTask(() -> room.complete(rooms.createRoom(creator.id(), "{\"m.federate\":false}".getBytes(UTF_8))));
        Fixture fixture = new Fixture(simulation, simulation.awaitResult(room).getId());
        authorJoin(fixture, 0);
        fixture.setJoinRule("public");

        assertFails(fixture, startJoin(fixture, 1, 0), Reason.FORBIDDEN);

        assertThat(fixture.getServer(1).findRoom(fixture.roomId())).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedFailingJoinsCloseNoConnection(boolean roomExists) {
        Simulation simulation = new Simulation(1, 2);
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 10_000_000, 40, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        RoomId targetId = roomExists
                ? simulation.awaitResult(fixture.getUser(0).createRoom("invite"))
                : new RoomId(fixture.sendMessage(0));
        List<Message> greetings = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Hello hello) {
                greetings.add(hello);
            }
        });

        List<CompletableFuture<EventId>> joins = new ArrayList<>();
        for (int count = 0; count < 1000; count++) {
            joins.add(fixture.getUser(1).joinRoom(targetId, fixture.getServer(0)));
            simulation.runFor(60);
        }
        simulation.runFor(3000);

        assertThat(joins).allMatch(CompletableFuture::isDone);
        joins.forEach(join -> assertFails(fixture, join, roomExists ? Reason.FORBIDDEN : Reason.NOT_FOUND));
        assertThat(greetings).isEmpty();
        assertThat(fixture.awaitEvent(1, fixture.sendMessage(0))).isLessThan(1000);
    }

    private static CompletableFuture<EventId> startJoin(Fixture fixture, int index, int sourceIndex) {
        return fixture.getUser(index).joinRoom(fixture.roomId(), fixture.getServer(sourceIndex));
    }

    private static EventId joinRoom(Fixture fixture, int index, int sourceIndex) {
        return fixture.simulation().awaitResult(startJoin(fixture, index, sourceIndex));
    }

    private static void leaveRoom(Fixture fixture, int index) {
        fixture.simulation().runFor(5000);
        fixture.setMembership(index, index, "leave");
        fixture.simulation().runFor(5000);
    }

    private static void fetchHistory(Fixture fixture, int index, int sourceIndex) {
        fixture.simulation()
                .awaitResult(fixture.getServer(index)
                        .getNode()
                        .prepareJoin(
                                fixture.roomId(),
                                fixture.getUser(index).id(),
                                List.of(fixture.getServer(sourceIndex).getName())));
    }

    /** Writes a join on the server's own copy, without a fetch. */
    private static EventId authorJoin(Fixture fixture, int index) {
        return fixture.setMembership(index, index, "join");
    }

    private static void assertFails(Fixture fixture, CompletableFuture<EventId> join, Reason expectedReason) {
        assertThatThrownBy(() -> fixture.simulation().awaitResult(join))
                .cause()
                .isInstanceOfSatisfying(
                        RemoteFailureException.class,
                        e -> assertThat(e.getReason()).isEqualTo(expectedReason));
    }
}
