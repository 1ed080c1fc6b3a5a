package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.config.ClientServices;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.storage.CommitGate;
import org.dunmore.weft.server.transport.PollInterval;
import tools.jackson.databind.JsonNode;

/**
 * A {@link ClientApi} on a memory store, with a manual clock. Request bodies may use single quotes.
 * The next request fails after a task has exceeded the budget of {@link BudgetedEventLoop}.
 */
final class ApiFixture implements TimeSource, CommitGate {
    private static final long FEED_DELAY_MILLIS = 150;
    private static final CertificateAuthority AUTHORITY = new CertificateAuthority(SigningKey.generate());
    private static final BudgetedEventLoop EVENT_LOOP = new BudgetedEventLoop();

    final String serverName;
    final MemoryStore store = new MemoryStore();
    final FakeGateway gateway = new FakeGateway();
    long nowMillis = 1_800_000_000_000L;
    /** Added to the timestamps of authored events. */
    long eventClockOffsetMillis;

    long wallClockOffsetMillis;

    InetAddress clientAddress = InetAddress.getLoopbackAddress();
    boolean storageAvailable = true;
    boolean hasCleanupReserve;
    List<String> pushGateways = List.of();
    List<ApplicationService> applicationServices = List.of();
    ClientServices clientServices = ClientServices.NONE;
    RoomRegistry rooms;
    ServerContext context;
    ClientApi api;

    final ServerIdentity identity;

    ApiFixture(String serverName) {
        this.serverName = serverName;
        SigningKey key = SigningKey.generate();
        identity = new ServerIdentity(AUTHORITY.issueCertificate(serverName, key.getPublicKey(), 1), key);
        restartServer(ServerConfig.Registration.OPEN, false);
    }

    /** Starts a server with the key and the clock of {@code original} on a copy of {@code data}. */
    ApiFixture(ApiFixture original, MemoryStore data) {
        serverName = original.serverName;
        identity = original.identity;
        nowMillis = original.nowMillis;

        gateway.recovery = original.gateway.recovery;
        original.gateway.invitesByUser.forEach(
                (userId, invites) -> gateway.invitesByUser.put(userId, new ArrayList<>(invites)));
        copyStore(data, store);
        restartServer();
    }

    static MemoryStore copyStore(MemoryStore source, MemoryStore target) {
        source.scan(new byte[0], new byte[] {-1}, (key, value) -> {
            target.put(key, value);
            return true;
        });
        return target;
    }

    /** Adds the server log of {@code replaced} to {@code backup}, as a restore does, and returns {@code backup}. */
    MemoryStore addReplacedLog(MemoryStore replaced, MemoryStore backup) {
        LogInbox.copyRecords(replaced, identity.signingKey(), writes -> writes.accept(backup));
        return backup;
    }

    /** Returns a copy of {@code data} without the server log, as data format 6 stored it. */
    static MemoryStore removeLog(MemoryStore data) {
        MemoryStore copy = data.copy();
        Stream.of(Table.values())
                .filter(table -> table.name().startsWith("LOG_"))
                .forEach(table -> copy.listKeys(table.createKey()).forEach(copy::delete));
        return copy;
    }

    /** Waits for the tasks that the event loop has scheduled for the next {@code delayMillis}. */
    static void awaitScheduledTasks(long delayMillis) {
        EVENT_LOOP.schedule(() -> {}, delayMillis, TimeUnit.MILLISECONDS).syncUninterruptibly();
    }

    /** Waits until no background task is queued. A slow machine delays them beyond their timers. */
    void awaitBackgroundTasks() {
        while (submitToLoop(() -> CompletableFuture.completedFuture(
                                context.backgroundTasks().getTaskCount()))
                        .join()
                > 0) {
            awaitScheduledTasks(5);
        }
    }

    /** Discards everything but the store. */
    void restartServer(ServerConfig.Registration registration, boolean rateLimit) {
        Path unusedPath = Path.of("unused");
        ServerConfig.Client client = new ServerConfig.Client(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                registration,
                rateLimit,
                Set.of(),
                "",
                RoomVersion.WEFT_3,
                ServerConfig.Client.DEFAULT_MAX_ENCRYPTED_MEMBERS,
                pushGateways,
                applicationServices,
                clientServices,
                null);
        ServerConfig config =
                new ServerConfig(unusedPath, unusedPath, unusedPath, unusedPath, null, client, null, null, null);
        awaitIdleLoop();
        KeyValueStore meteredStore = EVENT_LOOP.meterStore(store);
        rooms = new RoomRegistry(meteredStore, identity, () -> nowMillis + eventClockOffsetMillis);
        gateway.replicatedStore = new ReplicatedStore(
                meteredStore, identity, DataLoss.isStoredSinceUpgrade(store), new Random()::nextLong);
        gateway.identity = identity;
        gateway.trustRoot = AUTHORITY.getTrustRoot();
        gateway.observeRooms(rooms);
        context = new ServerContext(
                config,
                serverName,
                EVENT_LOOP,
                new PollInterval(),
                gateway.replicatedStore,
                rooms,
                gateway,
                this,
                createCommitGate(rooms));
        api = new ClientApi(context);
        LogInbox.mergeRecords(gateway.replicatedStore);
    }

    /** The background tasks of an instance outlast its restart, so its storage becomes unavailable then. */
    private CommitGate createCommitGate(RoomRegistry instanceRooms) {
        return new CommitGate() {
            @Override
            public CompletableFuture<Void> awaitDurable() {
                return ApiFixture.this.awaitDurable();
            }

            @Override
            public boolean isStorageAvailable() {
                return ApiFixture.this.isStorageAvailable() && rooms.equals(instanceRooms);
            }

            @Override
            public boolean permitsCleanup() {
                return hasCleanupReserve || isStorageAvailable();
            }
        };
    }

    void restartServer() {
        restartServer(ServerConfig.Registration.OPEN, false);
    }

    /** Restarts the server, and runs at once the tasks that it schedules with a delay of at least a minute. */
    void restartAndRunLongTimers() {
        EVENT_LOOP.recordLongTimers(this::restartServer).forEach(ApiFixture::runOnLoop);
    }

    User getAnonymousUser() {
        return new User(null, null);
    }

    User registerUser(String localpart) {
        return toUser(getAnonymousUser()
                .post("/register", "{'username':'" + localpart + "','auth':{'type':'m.login.dummy'}}"));
    }

    Reply logIn(String user, String password) {
        return getAnonymousUser()
                .post(
                        "/login",
                        "{'type':'m.login.password','identifier':{'type':'m.id.user','user':'%s'},'password':'%s'}"
                                .formatted(user, password));
    }

    User toUser(Reply login) {
        return new User(login.getString("user_id"), login.getString("access_token"));
    }

    /** Reading a room changes its caches, so the caller must not race with the tasks that a request has left. */
    Room getRoom(String roomId) {
        awaitIdleLoop();
        return rooms.findRoom(RoomId.parse(roomId));
    }

    /** Imports the events of {@code source} that this server lacks. */
    void pullFrom(ApiFixture source, String roomId) {
        Room room = source.getRoom(roomId);
        runOnLoop(() -> TestPacks.copyEvents(room, room.getLength(), rooms, AUTHORITY.getTrustRoot()));
        awaitIdleLoop();
    }

    String getStateContent(String roomId, String type, String stateKey) {
        return RoomAccess.getStateContent(getRoom(roomId), type, stateKey)
                .toString()
                .replace('"', '\'');
    }

    /** Returns all keys and values, with each byte as one character. Includes the writes of the change feed's listeners. */
    String dumpStore() {
        awaitScheduledTasks(FEED_DELAY_MILLIS);
        return CompletableFuture.supplyAsync(this::concatenateRows, EVENT_LOOP).join();
    }

    private String concatenateRows() {
        StringBuilder dump = new StringBuilder();
        store.scan(new byte[0], new byte[] {-1}, (key, value) -> {
            dump.append(new String(key, StandardCharsets.ISO_8859_1))
                    .append(new String(value, StandardCharsets.ISO_8859_1));
            return true;
        });
        return dump.toString();
    }

    static <T> CompletableFuture<T> submitToLoop(Supplier<CompletableFuture<T>> task) {
        return CompletableFuture.completedFuture(null)
                .thenComposeAsync(_ -> task.get(), EVENT_LOOP)
                .orTimeout(60, TimeUnit.SECONDS);
    }

    /** Copies the store between two tasks of the event loop, whose timers write to it. */
    MemoryStore copyStore() {
        return CompletableFuture.supplyAsync(store::copy, EVENT_LOOP.inEventLoop() ? Runnable::run : EVENT_LOOP)
                .join();
    }

    /** Waits until the event loop has no queued task. Returns at once on the event loop. */
    private static void awaitIdleLoop() {
        boolean isIdle = EVENT_LOOP.inEventLoop();
        while (!isIdle) {
            isIdle = CompletableFuture.supplyAsync(() -> EVENT_LOOP.pendingTasks() == 0, EVENT_LOOP)
                    .join();
        }
    }

    static void runOnLoop(Runnable task) {
        Runnable exemptTask = () -> {
            EVENT_LOOP.exemptTask();
            task.run();
        };
        CompletableFuture.runAsync(exemptTask, EVENT_LOOP.inEventLoop() ? Runnable::run : EVENT_LOOP)
                .join();
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return nowMillis + wallClockOffsetMillis;
    }

    @Override
    public CompletableFuture<Void> awaitDurable() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isStorageAvailable() {
        return storageAvailable;
    }

    final class User {
        final String id;
        final String accessToken;
        private int transactionCount;

        User(String id, String accessToken) {
            this.id = id;
            this.accessToken = accessToken;
        }

        /** A path that does not start with {@code /_} or {@code /.} is relative to the v3 prefix. */
        CompletableFuture<Reply> startRequest(String method, String path, byte[] body) {
            String uri = path.startsWith("/_") || path.startsWith("/.") ? path : SessionRouter.PREFIX + path;
            HttpRequest head =
                    new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), uri.replace("#", "%23"));
            head.headers().add("host", serverName);
            if (accessToken != null) {
                head.headers().add("authorization", "Bearer " + accessToken);
            }
            return submitToLoop(() -> {
                CompletableFuture<Response> response = new CompletableFuture<>();
                Request request = new Request(head, body, clientAddress);
                request.setExecutor(EVENT_LOOP);
                api.getRouter().routeRequest(request, response::complete);
                return response.thenApply(Reply::read);
            });
        }

        CompletableFuture<Reply> startRequest(String method, String path, String body) {
            return startRequest(method, path, body.replace('\'', '"').getBytes(UTF_8));
        }

        Reply get(String path) {
            return startRequest("GET", path, "").join();
        }

        Reply post(String path, String body) {
            return startRequest("POST", path, body).join();
        }

        Reply put(String path, String body) {
            return startRequest("PUT", path, body).join();
        }

        Reply delete(String path, String body) {
            return startRequest("DELETE", path, body).join();
        }

        String createRoom(String body) {
            return post("/createRoom", body).getString("room_id");
        }

        Reply joinRoom(String room) {
            return post("/join/" + room, "{}");
        }

        Reply sendText(String roomId, String text) {
            return put(
                    "/rooms/" + roomId + "/send/m.room.message/auto" + transactionCount++,
                    "{'msgtype':'m.text','body':'" + text + "'}");
        }

        Reply changeMembership(String roomId, String action, String userId) {
            return post("/rooms/" + roomId + "/" + action, "{'user_id':'" + userId + "'}");
        }
    }

    record Reply(int status, JsonNode body) {
        static Reply read(Response response) {
            ByteWriter bytes = new ByteWriter().writeBytes(response.body());
            if (response.chunks() != null) {
                Stream.generate(() -> {
                            // A real connection reads each chunk in a task of its own.
                            EVENT_LOOP.resetBudget();
                            return response.chunks().readChunk();
                        })
                        .takeWhile(Objects::nonNull)
                        .forEach(bytes::writeBytes);
            }
            EVENT_LOOP.assertWithinBudget();
            return new Reply(response.status(), Json.MAPPER.readTree(bytes.toByteArray()));
        }

        JsonNode assertOk() {
            assertThat(status).as("status of %s", body).isEqualTo(200);
            return body;
        }

        String getString(String name) {
            return assertOk().get(name).stringValue();
        }

        void assertBody(String expectedJson) {
            assertThat(assertOk()).isEqualTo(Json.MAPPER.readTree(expectedJson.replace('\'', '"')));
        }

        void assertError(int expectedStatus, String expectedCode) {
            assertThat(status + " " + body.path("errcode").stringValue(""))
                    .as("%s", body)
                    .isEqualTo(expectedStatus + " " + expectedCode);
        }
    }
}
