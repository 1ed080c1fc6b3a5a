package org.dunmore.weft.lab.simulator;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;

/** Running servers that share one public room. Server 0 created it, and each member's default user is joined. */
record Fixture(Simulation simulation, RoomId roomId) {
    static Fixture createFixture(int serverCount) {
        return createFixture(new Simulation(1, serverCount), serverCount);
    }

    /** Starts the servers, and joins the first {@code memberCount}. */
    static Fixture createFixture(Simulation simulation, int memberCount) {
        simulation.startServers();
        Fixture fixture = new Fixture(
                simulation, simulation.createRoom(simulation.getServers().subList(0, memberCount)));
        simulation.runFor(5000);
        return fixture;
    }

    /** Returns a simulation in which {@link ReadRightsChecker} checks every pack. */
    static Simulation createCheckedSimulation(int serverCount) {
        Simulation simulation = new Simulation(1, serverCount);
        simulation.addFrameListener(new PeerChecker(simulation));
        return simulation;
    }

    /** Passes each message that {@code server} sends through {@code rewriter}, from its next start. */
    static void rewriteMessages(SimulatedServer server, UnaryOperator<Message> rewriter) {
        server.setProtocolWrapper(process -> new ForwardingProtocol(process.getNode()) {
            @Override
            public long poll() {
                return delegate.poll();
            }

            @Override
            public List<Effect> drainEffects() {
                return delegate.drainEffects().stream()
                        .map(effect -> effect instanceof Effect.Send(long connectionId, byte[] frame)
                                ? new Effect.Send(
                                        connectionId, MessageCodec.encode(rewriter.apply(MessageCodec.decode(frame))))
                                : effect)
                        .toList();
            }
        });
    }

    SimulatedNetwork getNetwork() {
        return simulation.getNetwork();
    }

    SimulatedServer getServer(int index) {
        return simulation.getServer(index);
    }

    SimulatedUser getUser(int index) {
        return simulation.getUser(index);
    }

    Room getRoom(int index) {
        return getServer(index).getRoom(roomId);
    }

    EventId sendMessage(int index) {
        return simulation.awaitResult(getUser(index).sendMessage(roomId));
    }

    EventId sendMessages(int index, int count) {
        return simulation.awaitResult(getUser(index).sendMessages(roomId, count, 100));
    }

    EventId setMembership(int senderIndex, int targetIndex, String membership) {
        return simulation.awaitResult(getUser(senderIndex).setMembership(roomId, getUser(targetIndex), membership));
    }

    EventId redactEvent(int senderIndex, EventId target) {
        SimulatedUser sender = getUser(senderIndex);
        return simulation.awaitResult(sender.sendEvents(
                roomId, List.of(sender.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + target + "\"}"))));
    }

    boolean isErased(int serverIndex, EventId target) {
        Room room = getRoom(serverIndex);
        return room.getEvent(room.findPosition(target)).getErasure() != null;
    }

    EventId setJoinRule(String joinRule) {
        return simulation.awaitResult(getUser(0)
                .sendEvents(
                        roomId,
                        List.of(getUser(0)
                                .createBody(EventTypes.JOIN_RULES, "", "{\"join_rule\":\"" + joinRule + "\"}"))));
    }

    Membership getMembership(int serverIndex, int userIndex) {
        return getRoom(serverIndex)
                .getCurrentState()
                .getMembership(getUser(userIndex).id());
    }

    boolean hasEvent(int index, EventId eventId) {
        return getServer(index).hasEvent(roomId, eventId);
    }

    /** Returns the IDs in a server's log, in its order. */
    List<EventId> listEventIds(int index) {
        Room room = getRoom(index);
        return IntStream.range(0, room.getLength())
                .mapToObj(position -> room.getEvent(position).getId())
                .toList();
    }

    /** Cuts the servers {@code indexes} off from all others. */
    void splitNetwork(int... indexes) {
        List<SimulatedServer> side = simulation.selectServers(indexes);
        getNetwork()
                .cutGroups(
                        side,
                        simulation.getServers().stream()
                                .filter(server -> !side.contains(server))
                                .toList());
    }

    /** Kills a server, applies {@code change} and starts it. */
    void restartServer(int index, Consumer<SimulatedServer> change) {
        getServer(index).kill();
        change.accept(getServer(index));
        getServer(index).start();
    }

    /** Forks the chain of server 0 by a restore in a split. Servers 0 and 1 then hold both branches. */
    void forkByRestore() {
        SimulatedServer.Snapshot snapshot = getServer(0).takeSnapshot();
        awaitEvent(1, sendMessage(0));
        splitNetwork(0);
        restartServer(0, server -> server.restoreDisk(snapshot));
        sendMessage(0);
        getNetwork().healNetwork();
        awaitConvergence(0, 1);
    }

    /** Fails unless the server stores the event within P4's bound. Returns the elapsed milliseconds. */
    long awaitEvent(int index, EventId eventId) {
        return simulation.runUntil(
                () -> hasEvent(index, eventId),
                Simulation.CONVERGENCE_MILLIS,
                () -> "server " + index + " lacks " + eventId);
    }

    /** Fails unless the servers reach the same events, state and history within P4's bound. */
    void awaitConvergence(int... indexes) {
        simulation.awaitConvergence(roomId, simulation.selectServers(indexes));
    }

    /** Cuts the even servers from the odd ones, and returns the time until each side has a message of each of its servers. */
    long measureDeliveryMillisAfterCut(int sideSize) {
        splitNetwork(IntStream.range(0, sideSize).map(index -> 2 * index).toArray());
        long startMillis = simulation.getNowMillis();
        List<EventId> eventIds =
                IntStream.range(0, 2 * sideSize).mapToObj(this::sendMessage).toList();
        for (int sender = 0; sender < eventIds.size(); sender++) {
            for (int receiver = sender % 2; receiver < eventIds.size(); receiver += 2) {
                awaitEvent(receiver, eventIds.get(sender));
            }
        }
        return simulation.getNowMillis() - startMillis;
    }

    /** Returns whether server {@code index} holds the decline of the current invite of {@code invitee}. */
    boolean isDeclined(int index, SimulatedUser invitee) {
        return Declines.isDeclined(
                getServer(index).getProcess().disk,
                getRoom(index).getCurrentState().get(EventTypes.MEMBER, invitee.id()));
    }

    List<EventId> listInviteIds(int index) {
        return getServer(index).getNode().getInvites(getUser(index).id()).stream()
                .map(RoomGateway.RemoteInvite::eventId)
                .toList();
    }
}
