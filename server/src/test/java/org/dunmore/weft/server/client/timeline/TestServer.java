package org.dunmore.weft.server.client.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.FakeOriginProbe;
import org.dunmore.weft.server.client.FinishedRecovery;
import org.dunmore.weft.server.client.TestPacks;
import org.dunmore.weft.server.http.Router;
import org.dunmore.weft.server.storage.CommitGate;
import org.dunmore.weft.server.transport.PollInterval;

/** The rooms and the {@link TimelineApi} of one server, on the calling thread and with a manual clock. */
final class TestServer implements TimeSource, CommitGate {
    static final CertificateAuthority AUTHORITY = new CertificateAuthority(createKey("root"));

    private static final int MAX_REPAIR_ROUNDS = 50;

    final String name;
    final ServerIdentity identity;
    final TestUserData userData = new TestUserData();
    final List<RoomGateway.RemoteInvite> remoteInvites = new ArrayList<>();
    RoomGateway.CatchUpState catchUpState = RoomGateway.CatchUpState.NONE;
    int pendingEventCount;
    String acceptEncoding = "gzip, zstd";
    long wallMillis = 1_800_000_000_000L;
    final List<FakeOriginProbe> probes = new ArrayList<>();
    final List<Consumer<String>> inviteListeners = new ArrayList<>();
    Runnable beforeNextTasks = () -> {};
    RecoveryGate recovery = new FinishedRecovery();
    KeyValueStore store;
    ReplicatedStore replicatedStore;
    RoomRegistry rooms;
    TimelineApi api;
    Router router;

    private EmbeddedChannel channel;

    /** Not 0, at which a difference from {@code Long.MIN_VALUE} does not overflow. */
    private long monotonicMillis = 86_400_000;

    LongSupplier monotonicClock = () -> monotonicMillis;

    TestServer(String name) {
        this.name = name;
        identity = createIdentity(name);
        restartServer(new MemoryStore());
    }

    static ServerIdentity createIdentity(String name) {
        SigningKey key = createKey(name);
        return new ServerIdentity(AUTHORITY.issueCertificate(name, key.getPublicKey(), 1), key);
    }

    static byte[] toJson(String singleQuoted) {
        return singleQuoted.replace('\'', '"').getBytes(UTF_8);
    }

    /** Discards everything in memory and starts on {@code newStore}. */
    void restartServer(KeyValueStore newStore) {
        channel = new EmbeddedChannel();
        channel.freezeTime();
        start(newStore, channel.eventLoop());
    }

    void start(KeyValueStore newStore, EventLoop eventLoop) {
        store = newStore;
        replicatedStore = new ReplicatedStore(store, identity, false, new Random()::nextLong);
        rooms = new RoomRegistry(store, identity, () -> wallMillis++);
        api = new TimelineApi(
                new ServerContext(
                        null, name, eventLoop, new PollInterval(), replicatedStore, rooms, createGateway(), this, this),
                userData);
        router = new Router();
        api.addRoutes(router);
    }

    /** Starts on {@code backup}, with the users' lists of rooms that the replaced data or a replica returns. */
    void restoreBackup(MemoryStore backup) {
        ReplicatedStore replaced = replicatedStore;
        restartServer(backup);
        mergeServerLog(replaced);
    }

    /** Merges the server log of {@code source} into the running server. */
    void mergeServerLog(ReplicatedStore source) {
        for (RecordId id : source.listDigests(RecordId.HEADER, RecordId.END, Integer.MAX_VALUE)
                .tailMap(RecordId.HEADER, false)
                .keySet()) {
            replicatedStore.mergeRecord(source.getCipher().openRecord(id, source.sealRecord(id)));
        }
    }

    MemoryStore copyStore() {
        return ((MemoryStore) store).copy();
    }

    /** Returns a second instance with the same key and events, which stands for a server that ignores later events. */
    TestServer forkServer() {
        TestServer fork = new TestServer(name);
        fork.wallMillis = wallMillis;
        fork.restartServer(copyStore());
        return fork;
    }

    TestUser getUser(String localpart) {
        return new TestUser(this, "@" + localpart + ":" + name);
    }

    Room getRoom(RoomId roomId) {
        return rooms.findRoom(roomId);
    }

    /** Imports the events of {@code source} that this server lacks. */
    void pullFrom(TestServer source, RoomId roomId) {
        pullPrefix(source, roomId, source.getRoom(roomId).getLength());
    }

    void pullPrefix(TestServer source, RoomId roomId, int endPosition) {
        TestPacks.copyEvents(source.getRoom(roomId), endPosition, rooms, AUTHORITY.getTrustRoot());
    }

    void importPack(RoomId roomId, Pack pack) {
        TestPacks.importPack(roomId, pack, rooms, AUTHORITY.getTrustRoot());
    }

    /** Gives every server the events of all. */
    static void healServers(RoomId roomId, TestServer... servers) {
        for (TestServer source : servers) {
            for (TestServer target : servers) {
                if (source.getRoom(roomId) != null) {
                    target.pullFrom(source, roomId);
                }
            }
        }
    }

    /** Heals until no server writes a repair within {@code quietSeconds}, or at once if that is 0. */
    static void settleServers(RoomId roomId, int quietSeconds, TestServer... servers) {
        for (int round = 0; round < MAX_REPAIR_ROUNDS; round++) {
            healServers(roomId, servers);
            int length = servers[0].getRoom(roomId).getLength();
            for (TestServer server : servers) {
                server.runTasks();
                server.advanceSeconds(quietSeconds);
            }
            if (Stream.of(servers).allMatch(server -> server.getRoom(roomId).getLength() == length)) {
                return;
            }
        }
        throw new AssertionError("the servers still write events after " + MAX_REPAIR_ROUNDS + " rounds");
    }

    void advanceSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            monotonicMillis += 1000;
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            runTasks();
        }
    }

    /** Runs the event loop until it has no task that is due. */
    void runTasks() {
        Runnable action = beforeNextTasks;
        beforeNextTasks = () -> {};
        action.run();
        long delayNanos;
        do {
            channel.advanceTimeBy(1, TimeUnit.MICROSECONDS);
            delayNanos = channel.runScheduledPendingTasks();
        } while (delayNanos >= 0 && delayNanos < 1000);
    }

    @Override
    public long getMonotonicMillis() {
        return monotonicClock.getAsLong();
    }

    @Override
    public long getWallMillis() {
        return wallMillis;
    }

    @Override
    public CompletableFuture<Void> awaitDurable() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isStorageAvailable() {
        return true;
    }

    private static SigningKey createKey(String name) {
        return SigningKey.fromSeed(Sha256.hash(name.getBytes(UTF_8)));
    }

    @SuppressWarnings("unchecked")
    private RoomGateway createGateway() {
        return (RoomGateway) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RoomGateway.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "addInviteListener" -> inviteListeners.add((Consumer<String>) arguments[0]);
                    case "getCatchUpState" -> catchUpState;
                    case "getInvites" -> remoteInvites;
                    case "getReplicatedStore" -> replicatedStore;
                    case "getRecovery" -> recovery;
                    case "getRoomStatus" -> new RoomGateway.RoomStatus(List.of(), Map.of(), pendingEventCount);
                    case "hasPendingEvents" -> pendingEventCount > 0;
                    case "prepareSend", "prepareMessage" -> awaitDurable();
                    case "createProbe" -> {
                        probes.add(new FakeOriginProbe());
                        yield probes.getLast();
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
