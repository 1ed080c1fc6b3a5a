package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.serverlog.ServerLog;
import org.dunmore.weft.federation.serverlog.ServerLogStatus;

/** A simulated server as the owner of a server log, whose rows are numbered. */
record LogOwner(Simulation simulation, SimulatedServer server) {
    private static final Table TABLE = Table.ACCOUNT_DATA;

    ServerLog getLog() {
        return server.getNode().getServerLog();
    }

    void putRows(int startNumber, int endNumber, String value) {
        byte[] bytes = value.getBytes(UTF_8);
        runWrites(store ->
                IntStream.range(startNumber, endNumber).forEach(number -> store.put(TABLE.createKey(number), bytes)));
    }

    void deleteRow(int number) {
        runWrites(store -> store.delete(TABLE.createKey(number)));
    }

    Map<Integer, String> readRows() {
        Map<Integer, String> rows = new TreeMap<>();
        server.getNode()
                .getReplicatedStore()
                .scanPrefix(
                        TABLE.createKey(),
                        (key, value) -> rows.put(Table.getKeyPart(key, 0), new String(value, UTF_8)) == null);
        return rows;
    }

    Map<RoomId, List<EventId>> readRoomTips() {
        return server.getNode().getRooms().getRooms().stream().collect(Collectors.toMap(Room::getId, Room::getTipIds));
    }

    /** Returns the running servers that store a log of this one. */
    List<SimulatedServer> listHolders() {
        return simulation.getServers().stream()
                .filter(other -> other.isRunning() && getHostedBytes(other) > 0)
                .toList();
    }

    long getHostedBytes(SimulatedServer holder) {
        return holder.getNode().getLogHost().getBytesByOwner().getOrDefault(server.getName(), 0L);
    }

    void unlockLog() {
        ServerLog log = getLog();
        server.getProcess().runTask(() -> log.getLockedLogs().unlockLog(Identities.RECOVERY_KEY));
    }

    /** Runs until every selected replica is current, and returns the elapsed milliseconds. */
    long awaitReplication(long timeoutMillis) {
        return simulation.runUntil(
                () -> {
                    ServerLogStatus status = getLog().getStatus();
                    return status.getUncopiedCount() == 0
                            && !status.replicas().isEmpty()
                            && status.replicas().stream().allMatch(ServerLogStatus.ReplicaStatus::current);
                },
                timeoutMillis,
                () -> server + " has the status " + getLog().getStatus());
    }

    /** Restarts after {@code change}, and runs until clients would be answered. Returns the elapsed milliseconds. */
    long restartServer(Consumer<SimulatedServer> change) {
        server.kill();
        change.accept(server);
        server.start();
        return simulation.runUntil(
                () -> getLog().areRoomsReady(), 70_000, () -> "clients of " + server + " still wait");
    }

    private void runWrites(Consumer<KeyValueStore> writes) {
        KeyValueStore store = server.getNode().getReplicatedStore();
        server.getProcess().runTask(() -> writes.accept(store));
    }
}
