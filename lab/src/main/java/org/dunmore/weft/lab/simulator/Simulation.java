package org.dunmore.weft.lab.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.admission.Penalty;
import org.dunmore.weft.federation.mailbox.MailboxHandler;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/**
 * A federation of production nodes on a simulated network, clock and disk. The seed and the calls determine every
 * step. A broken promise throws {@link AssertionError} out of the method that advances time.
 */
public final class Simulation {
    /** P4's bound. */
    public static final long CONVERGENCE_MILLIS = 60_000;

    private static final long REQUEST_TIMEOUT_MILLIS = 600_000;
    private static final long CONDITION_INTERVAL_MILLIS = 10;

    private static final int MAX_CACHED_SIGNATURES = 300_000;

    static {
        Ed25519.cacheResults(MAX_CACHED_SIGNATURES);
    }

    /** Sees each frame when its sender's protocol emits it. */
    @FunctionalInterface
    public interface FrameListener {
        void onFrame(SimulatedServer source, SimulatedServer target, byte[] frame);
    }

    final EventQueue queue = new EventQueue();
    final PromiseChecker checker = new PromiseChecker();
    final List<BiConsumer<SimulatedServer, Penalty>> penaltyListeners = new ArrayList<>();

    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final List<SimulatedServer> servers = new ArrayList<>();
    private final List<FrameListener> frameListeners = new ArrayList<>();

    /** Short enough to end within a random run, and within many of its splits. */
    private Duration erasureQuarantine = Duration.ofSeconds(5);

    private @Nullable Consumer<String> traceOutput;
    private RoomVersion roomVersion = RoomVersion.valueOf(System.getProperty("weft.room.version", "WEFT_2"));
    boolean serverLogsEnabled;
    boolean usesTrunks;
    boolean reportsEnabled;

    @Nullable
    Function<Node, MailboxHandler> mailboxHandlerFactory;

    /** Creates servers that are not yet started, on one local network. */
    public Simulation(long seed, int serverCount) {
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(queue, random.split());
        for (int index = 0; index < serverCount; index++) {
            servers.add(new SimulatedServer(this, index));
            network.addServer(servers.getLast());
        }
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public RoomVersion getRoomVersion() {
        return roomVersion;
    }

    /** Sets the version of the rooms that users create later. */
    public Simulation setRoomVersion(RoomVersion version) {
        roomVersion = version;
        return this;
    }

    Duration getErasureQuarantine() {
        return erasureQuarantine;
    }

    /** Sets the erasure quarantine of the servers that start later. */
    public Simulation setErasureQuarantine(Duration quarantine) {
        erasureQuarantine = quarantine;
        return this;
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public long getNowMillis() {
        return queue.getNowMillis();
    }

    public SimulatedServer getServer(int index) {
        return servers.get(index);
    }

    public List<SimulatedServer> getServers() {
        return Collections.unmodifiableList(servers);
    }

    public List<SimulatedServer> selectServers(int... indexes) {
        return IntStream.of(indexes).mapToObj(servers::get).toList();
    }

    /** Returns the servers in ascending order of their indexes. */
    public List<SimulatedServer> selectServers(Collection<Integer> indexes) {
        return indexes.stream().sorted().map(servers::get).toList();
    }

    /** Returns the default user of a server. */
    public SimulatedUser getUser(int serverIndex) {
        return getServer(serverIndex).getUser("u0");
    }

    /** Omits the checks of each stored event on servers that start later. They cost more than a bulk import. */
    public void disableEventChecks() {
        checker.checksEvents = false;
    }

    /** Makes the servers that start later take part in trunks. */
    public void enableTrunks() {
        usesTrunks = true;
    }

    /** Makes the servers that start later replicate their server logs, with {@link Identities#RECOVERY_KEY}. */
    public void enableServerLogs() {
        serverLogsEnabled = true;
    }

    /** Makes the servers that start later exchange reports, each with a healthy status and its default user. */
    public void enableReports() {
        reportsEnabled = true;
    }

    /** Makes the servers that start later run their mailboxes. */
    public void setMailboxHandlerFactory(Function<Node, MailboxHandler> factory) {
        mailboxHandlerFactory = factory;
    }

    public void addFrameListener(FrameListener listener) {
        frameListeners.add(listener);
    }

    /** {@code listener} receives the throttles and refusals, with the server that imposes them. */
    public void addPenaltyListener(BiConsumer<SimulatedServer, Penalty> listener) {
        penaltyListeners.add(listener);
    }

    /** Starts every server that is not running, and lets the directory spread. */
    public void startServers() {
        servers.stream().filter(server -> !server.isRunning()).forEach(SimulatedServer::start);
        runFor(2000);
    }

    /** Creates a public room on the first of {@code members}, joins the others' default users, and converges. */
    public RoomId createRoom(List<SimulatedServer> members) {
        SimulatedServer creator = members.getFirst();
        RoomId roomId = awaitResult(getUser(creator.getIndex()).createRoom("public"));
        members.stream()
                .skip(1)
                .map(server -> getUser(server.getIndex()).joinRoom(roomId, creator))
                .toList()
                .forEach(this::awaitResult);
        awaitConvergence(roomId, members);
        return roomId;
    }

    public void scheduleAction(long delayMillis, Runnable action) {
        queue.scheduleAction(delayMillis * 1000, action);
    }

    /** Runs {@code action} now, and then every {@code intervalMillis}. */
    public void repeatAction(long intervalMillis, Runnable action) {
        action.run();
        scheduleAction(intervalMillis, () -> repeatAction(intervalMillis, action));
    }

    public void runFor(long millis) {
        long endMicros = queue.getNowMicros() + millis * 1000;
        while (queue.runNext(endMicros)) {
            // Each call runs one step.
        }
    }

    /** Runs until {@code condition} holds, and returns the elapsed milliseconds. Fails after {@code timeoutMillis}. */
    public long runUntil(BooleanSupplier condition, long timeoutMillis, Supplier<String> description) {
        long startMillis = getNowMillis();
        while (!condition.getAsBoolean()) {
            if (getNowMillis() - startMillis >= timeoutMillis) {
                throw new AssertionError("timeout after " + timeoutMillis + " ms: " + description.get());
            }
            runFor(CONDITION_INTERVAL_MILLIS);
        }
        return getNowMillis() - startMillis;
    }

    /** Runs until a request ends, and returns its result or throws its cause in a {@code CompletionException}. */
    public <T> T awaitResult(CompletableFuture<T> request) {
        runUntil(request::isDone, REQUEST_TIMEOUT_MILLIS, () -> "the request has no response");
        return request.join();
    }

    /** Runs until {@code members} hold the same events, for at most 60 s, and returns the elapsed milliseconds. */
    public long awaitConvergence(RoomId roomId, List<SimulatedServer> members) {
        long elapsedMillis = runUntil(
                () -> hasConverged(roomId, members),
                CONVERGENCE_MILLIS,
                () -> "P4: "
                        + members.stream()
                                .map(server -> describeRoom(server, roomId))
                                .toList());
        members.forEach(server -> checker.checkConsistency(server.getProcess(), server.getRoom(roomId)));
        return elapsedMillis;
    }

    public boolean hasConverged(RoomId roomId, List<SimulatedServer> members) {
        return members.stream().allMatch(server -> server.findRoom(roomId) != null)
                && members.stream()
                                .map(server -> server.getRoom(roomId).getTipIds())
                                .distinct()
                                .count()
                        <= 1;
    }

    public void setTraceOutput(Consumer<String> output) {
        traceOutput = output;
    }

    /** Adds every frame to the trace. */
    public void traceFrames() {
        addFrameListener(
                (source, target, frame) -> writeTrace(() -> source + " > " + target + " " + describeFrame(frame)));
    }

    /** Selects the debug log of all servers, or only their errors. Call it before the first server starts. */
    public static void setDebugLog(boolean enabled) {
        System.setProperty("org.slf4j.simpleLogger.log.org.dunmore.weft.federation", enabled ? "debug" : "error");
    }

    private static String describeFrame(byte[] frame) {
        try {
            return MessageCodec.decode(frame).toString();
        } catch (MalformedDataException e) {
            return "malformed frame: " + e.getMessage();
        }
    }

    public void writeTrace(Supplier<String> line) {
        if (traceOutput != null) {
            traceOutput.accept(String.format(
                    Locale.ROOT, "%8d %s", getNowMillis(), line.get().replace(".weft.test", "")));
        }
    }

    void notifyFrameSent(SimulatedServer source, SimulatedServer target, byte[] frame) {
        for (byte[] message : getNetwork().splitBatch(frame)) {
            for (FrameListener listener : frameListeners) {
                listener.onFrame(source, target, message);
            }
        }
    }

    static String describeRoom(SimulatedServer server, RoomId roomId) {
        Room room = server.findRoom(roomId);
        return server
                + (room == null
                        ? ": no events"
                        : ": " + room.getLength() + " events, "
                                + room.getTipIds().size() + " tips, members "
                                + room.getServers().getJoinedServers());
    }
}
