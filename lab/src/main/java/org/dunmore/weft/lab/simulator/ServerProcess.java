package org.dunmore.weft.lab.simulator;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.view.AutoSealPolicy;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.archive.Archives;
import org.dunmore.weft.federation.compression.BatchingProtocol;
import org.dunmore.weft.federation.erasure.Eraser;
import org.dunmore.weft.federation.relay.TlsSession;
import org.dunmore.weft.federation.report.ListedUser;
import org.dunmore.weft.federation.report.ServerHealth;
import org.dunmore.weft.server.ThreadCoroutine;

/** One run of a server, from a start to a crash: the production {@link Node}, and the driver of its effects. */
public final class ServerProcess implements TimeSource {
    static final long EPOCH_MILLIS = 1_800_000_000_000L;
    private static final int MAX_POLL_LATENCY_MICROS = 200;

    /** Twice what a worker needs for a usual pack, so that completions are often reordered. */
    private static final int MAX_COMPUTE_MICROS = 30_000;

    private static final long SEAL_POLL_MILLIS = 1000;

    private record SyncWaiter(long writeCount, Runnable action) {}

    final SimulatedDisk disk;
    final SimulatedCpu cpu;

    private final Simulation simulation;
    private final EventQueue queue;
    private final SimulatedServer server;
    private final ServerIdentity identity;
    private final SplittableRandom random;
    private final long startMillis;
    private final Node node;
    private final ViewRegistry views;
    final Eraser eraser;
    private final List<RoomId> initialRoomIds;
    private final Long2ObjectOpenHashMap<SimulatedConnection> connectionsById = new Long2ObjectOpenHashMap<>();
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<SyncWaiter> syncWaiters = new ArrayDeque<>();

    private Protocol protocol;
    private final Archives archives;
    private boolean stopped;
    private boolean paused;
    private int pauseCount;
    private boolean inTask;
    private boolean syncing;
    private boolean pollRequested;
    private long timerMicros = Long.MAX_VALUE;

    ServerProcess(Simulation simulation, SimulatedServer server, MemoryStore store, NodeSettings settings) {
        this.simulation = simulation;
        this.server = server;
        queue = simulation.queue;
        identity = server.getIdentity();
        random = simulation.getRandom().split();
        startMillis = queue.getNowMillis();
        cpu = new SimulatedCpu(queue, server.getCpuCostFactor());
        disk = new SimulatedDisk(store, cpu, server.pageCacheBytes);
        node = new Node(identity, Identities.AUTHORITY.getTrustRoot(), settings, disk, this, random.split());
        node.setPenaltyListener(
                penalty -> simulation.penaltyListeners.forEach(listener -> listener.accept(server, penalty)));
        node.getRelays().setTrunksEnabled(simulation.usesTrunks);
        node.setWorkerCount(server::getWorkerCount);
        node.setPacketRoundTrips(id -> {
            SimulatedConnection connection = connectionsById.get(id);
            return connection == null ? -1 : connection.socket.getRoundTripMillis();
        });
        node.getRooms().setCoroutineFactory(ThreadCoroutine::new);
        views = new ViewRegistry(disk, node.getRooms());
        eraser = node.startEraser(views::getView, simulation.getErasureQuarantine());
        archives =
                node.startArchives(server.archiveSettings, () -> simulation.scheduleAction(0, () -> runTask(() -> {})));
        if (simulation.serverLogsEnabled) {
            node.getServerLog().setRecoveryKey(Identities.RECOVERY_KEY.getPublicKey());
            node.getServerLog().startReplication();
        }
        if (simulation.reportsEnabled) {
            node.getReports()
                    .recordHealth(new ServerHealth(0, 30_000, ServerHealth.MAX_DISK_HOURS, ServerHealth.Damage.NONE));
            node.getUserDirectory().publishUsers(List.of(new ListedUser("user", "User of " + server)));
        }
        if (simulation.mailboxHandlerFactory != null) {
            node.getMailbox().startMailbox(simulation.mailboxHandlerFactory.apply(node));
        }
        initialRoomIds = node.getRooms().getRooms().stream().map(Room::getId).toList();
        protocol = node;
        node.getRooms().addAppendListener(_ -> cpu.chargeAppend());
    }

    public SimulatedServer getServer() {
        return server;
    }

    Archives getArchives() {
        return archives;
    }

    public Node getNode() {
        return node;
    }

    public RoomView getView(Room room) {
        return views.getView(room);
    }

    public ServerIdentity getIdentity() {
        return identity;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public long getMonotonicMillis() {
        return queue.getNowMillis() - startMillis;
    }

    @Override
    public long getWallMillis() {
        return EPOCH_MILLIS + queue.getNowMillis() + server.getClockSkewMillis();
    }

    /** Runs {@code task} on the event loop, at once unless that is paused or busy, and then polls the protocol. */
    public void runTask(Runnable task) {
        executeTask(() -> {
            task.run();
            requestPoll(random.nextInt(MAX_POLL_LATENCY_MICROS));
        });
    }

    /** Resets both ends of the connections to {@code remoteServer}, as a NAT that has lost its table does. */
    public void resetConnections(SimulatedServer remoteServer) {
        for (SimulatedConnection connection : List.copyOf(connections)) {
            if (connection.remoteServer.equals(remoteServer)) {
                connection.socket.close(true);
                connection.onReset();
            }
        }
    }

    void start(Protocol wrappedProtocol) {
        BatchingProtocol batching = node.addBatching(wrappedProtocol);
        batching.setBatchListener(simulation.getNetwork()::recordBatch);
        protocol = node.getRelays().addTunnels(batching, this::createTlsSession);
        runTask(() -> {});
        pollSealPolicy(new AutoSealPolicy(node.getRooms(), views, node::createProbe));
    }

    void stop(boolean sendsResets) {
        stopped = true;
        tasks.clear();
        List.copyOf(connections).forEach(connection -> connection.close(sendsResets));
    }

    Protocol getProtocol() {
        return protocol;
    }

    boolean hasStartedWith(RoomId roomId) {
        return initialRoomIds.contains(roomId);
    }

    boolean isStopped() {
        return stopped;
    }

    boolean isPaused() {
        return paused;
    }

    int getPauseCount() {
        return pauseCount;
    }

    /** Reports a full disk to the protocol, or its end. */
    public void setStorageAvailable(boolean available) {
        runTask(() -> protocol.setStorageAvailable(available));
    }

    /** Stops or resumes the process. Its clocks run on, and its kernel still accepts connections and bytes. */
    public void setPaused(boolean value) {
        pauseCount += value ? 1 : 0;
        paused = value;
        connections.forEach(SimulatedConnection::updateReading);
        runTask(() -> {});
    }

    /** Runs {@code action} once all writes so far are durable. Concurrent calls share a sync. */
    void runAfterSync(Runnable action) {
        syncWaiters.add(new SyncWaiter(disk.getWriteCount(), action));
        executeTask(this::advanceSync);
    }

    TcpSocket acceptSocket(SimulatedServer remoteServer) {
        SimulatedConnection connection = new SimulatedConnection(simulation, this, remoteServer, false);
        connections.add(connection);
        return connection.socket;
    }

    void registerConnection(long id, SimulatedConnection connection) {
        if (connectionsById.put(id, connection) != null) {
            throw new AssertionError(server + " reused connection ID " + id);
        }
    }

    void removeConnection(long id, SimulatedConnection connection) {
        connectionsById.remove(id, connection);
        connections.remove(connection);
    }

    private TlsSession createTlsSession(boolean client, String peerName, TlsSession.Listener listener) {
        SimulatedServer peer = simulation.getServers().stream()
                .filter(other -> other.getName().equals(peerName))
                .findAny()
                .orElseThrow();
        return new SimulatedTlsSession(identity.certificate(), client, listener, frame -> {
            simulation.notifyFrameSent(server, peer, frame);
            if (node.getRelays().findGatewayName(peerName) != null) {
                simulation.getNetwork().recordCircuitFrame(server, peer, frame);
            }
        });
    }

    private void executeTask(Runnable task) {
        if (stopped) {
            return;
        }
        tasks.add(task);
        if (!inTask) {
            inTask = true;
            while (!paused && !tasks.isEmpty()) {
                tasks.remove().run();
                disk.finishTask();
            }
            inTask = false;
        }
    }

    private void pollSealPolicy(AutoSealPolicy policy) {
        simulation.scheduleAction(
                SEAL_POLL_MILLIS,
                () -> executeTask(() -> {
                    policy.startPoll();
                    while (policy.hasUnfinishedPoll()) {
                        for (AutoSealPolicy.Action action : policy.pollActions()) {
                            var _ = new SimulatedUser(
                                            simulation, server, action.body().sender())
                                    .sendEvents(action.room().getId(), List.of(action.body()));
                        }
                    }
                    pollSealPolicy(policy);
                }));
    }

    private void advanceSync() {
        while (!syncWaiters.isEmpty() && syncWaiters.element().writeCount <= disk.getDurableWriteCount()) {
            runTask(syncWaiters.remove().action);
        }
        if (!syncing && !syncWaiters.isEmpty()) {
            syncing = true;
            long writeCount = disk.getWriteCount();
            long latencyMicros = server.getSyncMillis() * 1000L;
            queue.scheduleAction(latencyMicros / 2 + random.nextLong(latencyMicros + 1), () -> {
                disk.markDurable(writeCount);
                syncing = false;
                executeTask(this::advanceSync);
            });
        }
    }

    private void requestPoll(long delayMicros) {
        if (!pollRequested) {
            pollRequested = true;
            queue.scheduleAction(Math.max(delayMicros, cpu.getBacklogMicros()), () -> executeTask(this::pollProtocol));
        }
    }

    private void pollProtocol() {
        pollRequested = false;
        cpu.chargePoll();
        long writeCount = disk.getWriteCount();
        long delayMillis = protocol.poll();
        List<Effect> effects = protocol.drainEffects();
        if (!effects.isEmpty()) {
            Set<SimulatedConnection> unflushedConnections = new LinkedHashSet<>();
            effects.forEach(effect -> performEffect(effect, unflushedConnections));
            unflushedConnections.forEach(SimulatedConnection::flush);
        }
        long dueMicros = queue.getNowMicros() + delayMillis * 1000;
        if (delayMillis == 0 || disk.getWriteCount() != writeCount) {
            requestPoll(server.getSliceMillis() * 1000L);
        } else if (dueMicros < timerMicros) {
            timerMicros = dueMicros;
            queue.scheduleAction(delayMillis * 1000, () -> {
                if (timerMicros == dueMicros) {
                    timerMicros = Long.MAX_VALUE;
                    requestPoll(0);
                }
            });
        }
    }

    private void performEffect(Effect effect, Set<SimulatedConnection> unflushedConnections) {
        switch (effect) {
            case Effect.Dial(long id, String address) -> dialAddress(id, address);
            case Effect.Secure(long id) -> applyToConnection(id, SimulatedConnection::startTls);
            case Effect.Send(long id, byte[] frame) ->
                applyToConnection(id, connection -> {
                    simulation.notifyFrameSent(server, connection.remoteServer, frame);
                    connection.writeFrame(frame);
                    unflushedConnections.add(connection);
                });
            case Effect.GrantBytes _ -> {}
            case Effect.SetReading(long id, boolean enabled) ->
                applyToConnection(id, connection -> connection.setReading(enabled));
            case Effect.RefuseInput(long id) -> applyToConnection(id, SimulatedConnection::refuseInput);
            case Effect.Close(long id) -> applyToConnection(id, connection -> connection.close(true));
            case Effect.Sync(long token) -> runAfterSync(() -> protocol.onSynced(token));
            case Effect.Compute(Runnable task, Runnable completion) ->
                queue.scheduleAction(random.nextInt(MAX_COMPUTE_MICROS), () -> {
                    task.run();
                    runTask(completion);
                });
        }
    }

    private void dialAddress(long id, String address) {
        SimulatedServer target = simulation.getNetwork().findServer(address);
        if (target == null) {
            runTask(() -> protocol.onClosed(id));
            return;
        }
        SimulatedConnection connection = new SimulatedConnection(simulation, this, target, true);
        connections.add(connection);
        registerConnection(id, connection);
        connection.dial(id);
    }

    private void applyToConnection(long id, Consumer<SimulatedConnection> action) {
        SimulatedConnection connection = connectionsById.get(id);
        if (connection != null) {
            action.accept(connection);
        }
    }
}
