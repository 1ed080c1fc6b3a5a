package org.dunmore.weft.lab.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.lab.simulator.RetainedSize;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;
import org.jspecify.annotations.Nullable;

/** A simulated federation with one public room, in which chosen servers attack from {@link #startAttacks} on. */
final class AttackFixture {
    private static final long CHAT_INTERVAL_MILLIS = 200;

    final Simulation simulation;
    final RoomId roomId;
    private final Set<String> throttledHonestPeers = new TreeSet<>();
    private @Nullable RoomId attackedRoomId;
    private int maxTipCount;
    private boolean chatting;

    /** A hostile server that signs as the server {@code signerIndex}. */
    record Attacker(int index, Function<AttackContext, Attack> attackFactory, int signerIndex) {
        Attacker(int index, Behavior behavior) {
            this(index, behavior::createAttack, index);
        }
    }

    /** Starts the servers in two sites, each a half of the indexes. Server 0 creates the room, and all join it. */
    AttackFixture(long seed, int serverCount, List<Attacker> attackers) {
        this(seed, serverCount, attackers, _ -> {});
    }

    /** {@code configuration} runs before the servers start. */
    AttackFixture(long seed, int serverCount, List<Attacker> attackers, Consumer<Simulation> configuration) {
        simulation = new Simulation(seed, serverCount);
        configuration.accept(simulation);
        simulation
                .getServers()
                .forEach(server -> server.setSite(server.getIndex() < serverCount / 2 ? "west" : "east"));
        for (Attacker attacker : attackers) {
            simulation
                    .getServer(attacker.index)
                    .setProtocolWrapper(process -> new HostileProtocol(
                            attacker.attackFactory,
                            process.getNode(),
                            simulation.getServer(attacker.signerIndex).getIdentity(),
                            process,
                            process.getRandom(),
                            () -> attackedRoomId));
        }
        simulation.startServers();
        roomId = simulation.createRoom(simulation.getServers());
        simulation.runFor(15_000);
        sampleServers();
    }

    void startAttacks() {
        attackedRoomId = roomId;
    }

    List<SimulatedServer> getHonestServers() {
        return simulation.getServers().stream()
                .filter(SimulatedServer::isHonest)
                .toList();
    }

    List<Room> getHonestRooms() {
        return getHonestServers().stream().map(server -> server.getRoom(roomId)).toList();
    }

    /** Returns the most tips that an honest server has had. */
    int getMaxTipCount() {
        return maxTipCount;
    }

    /** Returns the most heap that an honest server's node retains now. */
    long measureRetainedBytes() {
        return getHonestServers().stream()
                .mapToLong(RetainedSize::measureBytes)
                .max()
                .orElseThrow();
    }

    /** Returns each occasion on which an honest server throttled another honest one. */
    Set<String> getThrottledHonestPeers() {
        return throttledHonestPeers;
    }

    /** Calls {@code listener} with each message that an honest server sends, and its target. */
    void addHonestMessageListener(BiConsumer<SimulatedServer, Message> listener) {
        simulation.addFrameListener((source, target, frame) -> {
            if (source.isHonest()) {
                listener.accept(target, MessageCodec.decode(frame));
            }
        });
    }

    /** Lets the honest servers' users chat, and returns the longest time that a message took to reach all of them. */
    long measureDelivery(long durationMillis) {
        Map<EventId, Long> pendingMillis = new HashMap<>();
        long endMillis = simulation.getNowMillis() + durationMillis;
        long maxMillis = 0;
        for (int step = 0; simulation.getNowMillis() < endMillis || !pendingMillis.isEmpty(); step++) {
            long now = simulation.getNowMillis();
            if (now < endMillis) {
                pendingMillis.put(simulation.awaitResult(selectHonestUser(step).sendMessage(roomId)), now);
            }
            simulation.runFor(CHAT_INTERVAL_MILLIS);
            pendingMillis.keySet().removeIf(this::isHeldByHonestServers);
            for (long sentMillis : pendingMillis.values()) {
                maxMillis = Math.max(maxMillis, simulation.getNowMillis() - sentMillis);
            }
            assertThat(maxMillis).as("P4").isLessThan(Simulation.CONVERGENCE_MILLIS);
        }
        return Math.max(maxMillis, CHAT_INTERVAL_MILLIS);
    }

    /** Cuts the sites apart, writes {@code eventCount} events of 1,000 letters on each side, and returns the heal time. */
    long measureHeal(int eventCount) {
        List<SimulatedServer> servers = simulation.getServers();
        int half = servers.size() / 2;
        simulation.getNetwork().cutGroups(servers.subList(0, half), servers.subList(half, servers.size()));
        List<EventId> lastIds = new ArrayList<>();
        for (List<SimulatedServer> side : List.of(servers.subList(0, half), servers.subList(half, servers.size()))) {
            List<SimulatedServer> writers =
                    side.stream().filter(SimulatedServer::isHonest).toList();
            for (SimulatedServer writer : writers) {
                lastIds.add(simulation.awaitResult(
                        simulation.getUser(writer.getIndex()).sendMessages(roomId, eventCount / writers.size(), 1000)));
            }
        }
        chatting = true;
        sendChatMessage(0);
        simulation.runFor(30_000);
        simulation.getNetwork().healNetwork();
        long healMillis = simulation.runUntil(
                () -> lastIds.stream().allMatch(this::isHeldByHonestServers),
                Simulation.CONVERGENCE_MILLIS,
                () -> "P4 during the attack");
        chatting = false;
        return healMillis;
    }

    /** Stops the attacks, and waits until the honest servers hold the same events and state. */
    void stopAttacksAndConverge() {
        attackedRoomId = null;
        simulation.runFor(1000);
        simulation.awaitConvergence(roomId, getHonestServers());
        assertThat(getHonestRooms().stream()
                        .map(room ->
                                HexFormat.of().formatHex(room.getCurrentState().computeDigest()))
                        .distinct())
                .hasSize(1);
    }

    /** Returns the positions of the events whose content has {@code text}. */
    static List<Integer> findPositions(Room room, String text) {
        return IntStream.range(0, room.getLength())
                .filter(position -> new String(room.getEvent(position).getBody().content(), UTF_8).contains(text))
                .boxed()
                .toList();
    }

    private SimulatedUser selectHonestUser(int step) {
        List<SimulatedServer> servers = getHonestServers();
        return simulation.getUser(servers.get(step % servers.size()).getIndex());
    }

    private void sendChatMessage(int step) {
        if (chatting) {
            var _ = selectHonestUser(step).sendMessage(roomId);
            simulation.scheduleAction(CHAT_INTERVAL_MILLIS, () -> sendChatMessage(step + 1));
        }
    }

    private boolean isHeldByHonestServers(EventId eventId) {
        return getHonestServers().stream().allMatch(server -> server.hasEvent(roomId, eventId));
    }

    private void sampleServers() {
        Set<String> honestNames =
                getHonestServers().stream().map(SimulatedServer::getName).collect(Collectors.toSet());
        for (SimulatedServer server :
                getHonestServers().stream().filter(SimulatedServer::isRunning).toList()) {
            Room room = server.findRoom(roomId);
            maxTipCount =
                    Math.max(maxTipCount, room == null ? 0 : room.getTipIds().size());
            server.getNode().getSuspensions().stream()
                    .filter(suspension -> honestNames.contains(suspension.serverName()))
                    .forEach(suspension -> throttledHonestPeers.add(
                            server + ": " + suspension.serverName() + " " + suspension.evidence()));
            server.getNode().getPeerStatuses().stream()
                    .filter(status -> honestNames.contains(status.name())
                            && !status.throttleEvidence().isEmpty())
                    .forEach(status ->
                            throttledHonestPeers.add(server + ": " + status.name() + " " + status.throttleEvidence()));
        }
        simulation.scheduleAction(100, this::sampleServers);
    }
}
