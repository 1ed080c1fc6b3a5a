package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite.Cause;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delivery and withdrawal of invites, and what the inviter learns of them. */
class InviteTest {
    /** If {@code isConcurrent}, the withdrawing server believes that the invitee's server still follows the room. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withdrawalReachesAServerWhoseLastMemberHasLeft(boolean isConcurrent) {
        Fixture fixture = Fixture.createFixture(2);
        Simulation simulation = fixture.simulation();
        SimulatedUser invitee = fixture.getServer(1).getUser("invitee");
        fixture.awaitEvent(
                1, simulation.awaitResult(fixture.getUser(0).setMembership(fixture.roomId(), invitee, "invite")));
        if (isConcurrent) {
            fixture.splitNetwork(1);
        }
        fixture.setMembership(1, 1, "leave");
        simulation.runFor(10_000);
        assertThat(fixture.getServer(1).getNode().isInviteWithdrawn(invitee.id(), fixture.roomId()))
                .isFalse();

        simulation.awaitResult(fixture.getUser(0).setMembership(fixture.roomId(), invitee, "leave"));
        fixture.restartServer(0, _ -> {});
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        fixture.restartServer(1, _ -> {});

        assertThat(fixture.getServer(1).getNode().isInviteWithdrawn(invitee.id(), fixture.roomId()))
                .isTrue();
        assertThat(listInvites(invitee)).isEmpty();
    }

    /** Unless {@code isDeliveredFirst}, the invite arrives after its withdrawal. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moderatorWithdrawsTheInviteOfAServerThatHasLeft(boolean isDeliveredFirst) {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        Simulation simulation = fixture.simulation();
        if (!isDeliveredFirst) {
            fixture.getNetwork().cutGroups(simulation.selectServers(1), simulation.selectServers(2));
        }
        fixture.setMembership(1, 2, "invite");
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        simulation.runFor(10_000);
        assertThat(listInvites(fixture.getUser(2))).hasSize(isDeliveredFirst ? 1 : 0);

        fixture.setMembership(0, 2, "leave");
        simulation.runFor(10_000);
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(listInvites(fixture.getUser(2))).isEmpty();
    }

    @Test
    void secondInviteeOfAServerJoinsAsSoonAsTheInviteIsListed() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 2), 1);
        Simulation simulation = fixture.simulation();
        fixture.setJoinRule("invite");
        for (int index = 0; index < 4; index++) {
            SimulatedUser invitee = fixture.getServer(1).getUser("invitee" + index);
            var _ = fixture.getUser(0).setMembership(fixture.roomId(), invitee, "invite");
            simulation.runUntil(
                    () -> isInviteListed(invitee, fixture.roomId()), 10_000, () -> "no invite of " + invitee);

            simulation.awaitResult(invitee.joinRoom(fixture.roomId()));

            assertThat(fixture.getRoom(1).getCurrentState().getMembership(invitee.id()))
                    .isEqualTo(Membership.JOIN);
        }
    }

    @Test
    void inviterLearnsWhyAnInviteIsNotDelivered() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 2), 1);
        fixture.getServer(1).getNode().setAccountPredicate(_ -> false);
        fixture.splitNetwork(1);
        sendInvites(fixture, 1, _ -> "@u0:mistyped.test");
        fixture.setMembership(0, 1, "invite");
        awaitCauses(fixture, Cause.UNREACHABLE, Cause.UNKNOWN_SERVER);

        fixture.getNetwork().healNetwork();
        awaitCauses(fixture, Cause.UNKNOWN_USER, Cause.UNKNOWN_SERVER);
        fixture.simulation().runFor(1000);
        fixture.restartServer(0, _ -> {});
        awaitCauses(fixture, Cause.UNKNOWN_USER, Cause.UNKNOWN_SERVER);

        fixture.getServer(1).getNode().setAccountPredicate(_ -> true);
        awaitCauses(fixture, Cause.UNKNOWN_SERVER);
        assertThat(listInvites(fixture.getUser(1))).hasSize(1);
        assertThat(fixture.getServer(0).getNode().getPeerStatuses()).hasSize(1);
    }

    @Test
    void fullInboxCostsFewMessagesAndDelaysNoWithdrawal() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.setMembership(0, 1, "invite");
        sendInvites(
                fixture,
                5000,
                index -> fixture.getServer(1).getUser("invitee" + index).id());
        simulation.runFor(600_000);
        assertThat(listCauses(fixture)).hasSizeBetween(1000, 4000).containsOnly(Cause.INBOX_FULL);
        List<Message> sent = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> sent.add(MessageCodec.decode(frame)));

        simulation.runFor(600_000);
        assertThat(sent).filteredOn(Message.InviteReport.class::isInstance).hasSizeBetween(1, 100);

        assertThat(listInvites(fixture.getUser(1))).hasSize(1);
        fixture.setMembership(0, 1, "leave");
        simulation.runFor(2000);
        assertThat(listInvites(fixture.getUser(1))).isEmpty();
    }

    @Test
    void invitesOfUnknownUsersLeaveSpaceForOthers() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.getServer(1).getNode().setAccountPredicate(fixture.getUser(1).id()::equals);
        sendInvites(
                fixture,
                4000,
                index -> fixture.getServer(1).getUser("invitee" + index).id());
        fixture.setMembership(0, 1, "invite");

        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(listInvites(fixture.getUser(1))).hasSize(1);
        assertThat(listCauses(fixture)).hasSize(4000).containsOnly(Cause.UNKNOWN_USER, Cause.DROPPED);
    }

    /** Allocation stands for CPU time, because it does not depend on the machine's load. */
    @Test
    void idleWorkDoesNotGrowWithInvitesToAbsentServers() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.getServer(1).cutPower();
        IntFunction<String> userIdFactory = index -> "@invitee" + index + ":"
                + (index % 2 == 0 ? fixture.getServer(1).getName() : "absent" + index + ".test");
        sendInvites(fixture, 2, userIdFactory);
        long maxBytes = 2 * measureIdleAllocation(simulation) + (1 << 20);

        sendInvites(fixture, 5000, userIdFactory);

        assertThat(measureIdleAllocation(simulation)).isLessThan(maxBytes);
        fixture.restartServer(0, _ -> {});
        assertThat(measureIdleAllocation(simulation)).isLessThan(maxBytes);
    }

    private static long measureIdleAllocation(Simulation simulation) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        simulation.runFor(60_000);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        simulation.runFor(600_000);
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private static void sendInvites(Fixture fixture, int count, IntFunction<String> userIdFactory) {
        SimulatedUser inviter = fixture.getUser(0);
        List<EventBody> invites = IntStream.range(0, count)
                .mapToObj(userIdFactory)
                .map(userId -> inviter.createBody(EventTypes.MEMBER, userId, "{\"membership\":\"invite\"}"))
                .toList();
        fixture.simulation().awaitResult(inviter.sendEvents(fixture.roomId(), invites));
    }

    private static List<RoomGateway.RemoteInvite> listInvites(SimulatedUser user) {
        return user.server().getNode().getInvites(user.id());
    }

    private static List<Cause> listCauses(Fixture fixture) {
        List<Cause> causes = new ArrayList<>();
        fixture.getServer(0)
                .getProcess()
                .runTask(() -> fixture.getServer(0).getNode().listUndeliveredInvites(fixture.roomId()).stream()
                        .map(UndeliveredInvite::cause)
                        .forEach(causes::add));
        return causes;
    }

    private static void awaitCauses(Fixture fixture, Cause... expected) {
        fixture.simulation()
                .runUntil(
                        () -> listCauses(fixture).equals(List.of(expected)),
                        Simulation.CONVERGENCE_MILLIS,
                        () -> "the causes are " + listCauses(fixture));
    }

    private static boolean isInviteListed(SimulatedUser user, RoomId roomId) {
        Room room = user.server().findRoom(roomId);
        return !listInvites(user).isEmpty()
                || (room != null && room.getCurrentState().getMembership(user.id()) == Membership.INVITE);
    }
}
