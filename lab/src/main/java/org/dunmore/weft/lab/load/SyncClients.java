package org.dunmore.weft.lab.load;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.lab.matrix.HttpEndpoint;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.jspecify.annotations.Nullable;

/** Keeps a long-polling {@code /sync} open for some users of each honest server on this host. */
public final class SyncClients implements AutoCloseable {
    private static final int LONG_POLL_MILLIS = 30_000;
    private static final int RETRY_DELAY_MILLIS = 200;

    /** One honest server in this many also has a client with a partial view. */
    private static final int PARTIAL_VIEW_SERVER_INTERVAL = 8;

    static final String PARTIAL_VIEW_FILTER =
            "{\"room\":{\"timeline\":{\"limit\":20},\"state\":{\"lazy_load_members\":true}}}";

    /** The delay between two requests of such a client, during which it falls behind. */
    private static final int PARTIAL_VIEW_DELAY_MILLIS = 1000;

    private static final int FINAL_READ_TIMEOUT_SECONDS = 5;

    /** Bounds what reading a large gap takes from servers on the same host. */
    private static final int CORES_PER_THREAD = 2;

    private final EventLoopGroup eventLoops = HttpEndpoint.createEventLoops(
            "sync", Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD));
    private final Accounts accounts;
    private final EventTable table;
    private final LatencyRecorder latencies;
    private final RunClock clock;
    private final Map<Integer, Observer> observers = new TreeMap<>();
    private final Set<String> errors = ConcurrentHashMap.newKeySet();
    private final List<Client> partialViewClients = new ArrayList<>();
    private int clientCount;
    private volatile int pollDelayMillis;

    public SyncClients(Accounts accounts, EventTable table, LatencyRecorder latencies, RunClock clock) {
        this.accounts = accounts;
        this.table = table;
        this.latencies = latencies;
        this.clock = clock;
    }

    /** Starts the first {@code clientsPerServer} users of each server, and returns after their initial syncs. */
    public void startClients(int clientsPerServer) {
        List<CompletableFuture<Void>> initialSyncs = new ArrayList<>();
        for (int server : accounts.listHonestLocalServers()) {
            Observer observer = new Observer(server, table);
            observers.put(server, observer);
            List<Integer> users = accounts.getPopulation().listUsersOf(server);
            HttpEndpoint endpoint =
                    new HttpEndpoint(eventLoops, accounts.getServer(server).clientUrl(), users.size() + 1);
            if (observers.size() % PARTIAL_VIEW_SERVER_INTERVAL == 1 && clientsPerServer > 0) {
                partialViewClients.add(new Client(server, server, endpoint, observer.addPartialViewObserver(), true));
            }
            for (int user : users.subList(0, Math.min(clientsPerServer, users.size()))) {
                Client client = new Client(server, user, endpoint, user == server ? observer : null, false);
                initialSyncs.add(client.initialSync);
                client.requestEvents();
            }
        }
        initialSyncs.forEach(CompletableFuture::join);
        clientCount = initialSyncs.size();
        for (Client client : partialViewClients) {
            client.requestEvents();
            client.initialSync.join();
        }
    }

    /** Sets the delay between a response and the client's next request. It adds to delivery latency. */
    public void setPollDelayMillis(int pollDelayMillis) {
        this.pollDelayMillis = pollDelayMillis;
    }

    public int getClientCount() {
        return clientCount;
    }

    public Observer getObserver(int server) {
        return requireNonNull(observers.get(server));
    }

    public void handleDiskReplacement(Set<Integer> servers) {
        servers.stream().filter(observers::containsKey).map(this::getObserver).forEach(Observer::handleDiskReplacement);
    }

    /** Describes the responses that could not be read. Each ended its client. */
    public Set<String> getErrors() {
        return errors;
    }

    /** Waits until the clients with a partial view have read everything. */
    public void awaitFinalReads() {
        partialViewClients.forEach(client -> client.finalRead = new CompletableFuture<>());
        CompletableFuture.allOf(partialViewClients.stream()
                        .map(client -> client.finalRead)
                        .toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, FINAL_READ_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // readResponse catches every failure.
    private final class Client {
        final int server;
        final int user;
        final HttpEndpoint endpoint;
        final @Nullable Observer observer;
        final CompletableFuture<Void> initialSync = new CompletableFuture<>();
        final boolean hasPartialView;
        final Set<String> noticeRoomIds = new HashSet<>();

        /** Completes when a request that started after its creation has an empty response. */
        volatile CompletableFuture<Void> finalRead = CompletableFuture.completedFuture(null);

        boolean startedAfterRun;
        String accessToken = "";

        @Nullable
        String since;

        Client(int server, int user, HttpEndpoint endpoint, @Nullable Observer observer, boolean hasPartialView) {
            this.hasPartialView = hasPartialView;
            this.server = server;
            this.user = user;
            this.endpoint = endpoint;
            this.observer = observer;
        }

        void requestEvents() {
            MatrixClient client = accounts.getClient(user);
            if (!client.accessToken().equals(accessToken)) {
                accessToken = client.accessToken();
                since = null;
            }
            startedAfterRun = !finalRead.isDone();
            client.withEndpoint(endpoint)
                    .syncEvents(
                            since,
                            hasPartialView ? PARTIAL_VIEW_FILTER : "",
                            hasPartialView ? 0 : LONG_POLL_MILLIS,
                            this::readResponse)
                    .whenComplete((isReadable, failure) -> {
                        if (failure == null) {
                            if (isReadable) {
                                initialSync.complete(null);
                                scheduleRequest(
                                        hasPartialView && finalRead.isDone()
                                                ? PARTIAL_VIEW_DELAY_MILLIS
                                                : pollDelayMillis);
                            }
                        } else if (!initialSync.completeExceptionally(failure)) {
                            scheduleRequest(RETRY_DELAY_MILLIS);
                        }
                    });
        }

        void scheduleRequest(int delayMillis) {
            if (!eventLoops.isShuttingDown()) {
                endpoint.getEventLoop().schedule(this::requestEvents, delayMillis, TimeUnit.MILLISECONDS);
            }
        }

        /** Records a response, and returns false if it is unreadable. */
        boolean readResponse(byte[] json, int length) {
            long nowMicros = clock.getMicros();
            try {
                SyncResponse response =
                        SyncResponse.parseResponse(json, length, table, roomId -> isNoticeRoom(roomId, json, length));
                response.timelines().forEach(timeline -> recordTimeline(timeline, nowMicros));
                since = response.nextBatch();
                if (observer != null && startedAfterRun && response.timelines().isEmpty()) {
                    observer.markCaughtUp();
                    finalRead.complete(null);
                }
            } catch (RuntimeException exception) {
                errors.add("server " + server + " sent an unreadable /sync response: " + exception);
                initialSync.completeExceptionally(exception);
                return false;
            }
            return true;
        }

        /** A user whose change a heal cancels gets a room of server notices. Any other room outside the scenario is an error. */
        boolean isNoticeRoom(String roomId, byte[] json, int length) {
            if (!accounts.hasRoom(roomId)
                    && !noticeRoomIds.contains(roomId)
                    && Json.MAPPER
                            .readTree(json, 0, length)
                            .at("/rooms/join")
                            .path(roomId)
                            .findValuesAsString("sender")
                            .stream()
                            .anyMatch(sender -> sender.startsWith("@Weft:"))) {
                noticeRoomIds.add(roomId);
            }
            return noticeRoomIds.contains(roomId);
        }

        void recordTimeline(SyncResponse.Timeline timeline, long nowMicros) {
            if (observer != null) {
                observer.appendTimeline(
                        accounts.getRoomIndex(timeline.roomId()), timeline, since == null, nowMicros / 1000);
            }
            // An initial or limited timeline repeats history, for example after a rejoin.
            if (since == null || timeline.limited() || hasPartialView) {
                return;
            }
            for (EventTable.Entry event : timeline.events()) {
                if (event.scheduledMicros() > 0 && event.origin() >= 0) {
                    latencies.recordLatency(
                            LatencyRecorder.Metric.DELIVERY,
                            event.origin(),
                            server,
                            event.scheduledMicros(),
                            nowMicros);
                }
            }
        }
    }
}
