package org.dunmore.weft.lab.load;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.dunmore.weft.lab.matrix.HttpEndpoint;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Clients that long-poll {@code /sync} as Element does, and record when each shows the newest message of all its rooms. */
public final class PartialViewClients implements AutoCloseable {
    private static final int LONG_POLL_MILLIS = 30_000;
    private static final int RETRY_DELAY_MILLIS = 200;
    private static final int CHECK_INTERVAL_MILLIS = 50;
    private static final String TIMESTAMP = "origin_server_ts";

    /** The first {@code count} users of each of {@code servers}. With {@code hasKeywords}, each has a keyword of its own. */
    public record Group(Set<Integer> servers, int count, boolean hasKeywords) {}

    /** {@code shownMicros} is null if the client has not shown every newest message. */
    public record Result(int server, int user, @Nullable Long shownMicros) {}

    private record ServerRoom(int server, int room) {}

    private final EventLoopGroup eventLoops = HttpEndpoint.createEventLoops("partial-view", 2);
    private final Accounts accounts;
    private final RunClock clock;
    private final List<Client> clients = new ArrayList<>();
    private final Map<ServerRoom, CompletableFuture<Long>> newestTimestamps = new HashMap<>();

    public PartialViewClients(Accounts accounts, RunClock clock) {
        this.accounts = accounts;
        this.clock = clock;
    }

    /** Returns after the initial syncs. */
    public void startClients(List<Group> groups) {
        for (Group group : groups) {
            accounts.listHonestLocalServers().stream()
                    .filter(group.servers::contains)
                    .forEach(server -> {
                        HttpEndpoint endpoint = new HttpEndpoint(
                                eventLoops, accounts.getServer(server).clientUrl(), group.count);
                        accounts.getPopulation().listUsersOf(server).stream()
                                .limit(group.count)
                                .forEach(user -> {
                                    if (group.hasKeywords) {
                                        accounts.getClient(user)
                                                .addKeyword("keyword" + user)
                                                .join();
                                    }
                                    clients.add(new Client(server, user, endpoint));
                                });
                    });
        }
        clients.forEach(Client::requestEvents);
        clients.forEach(client -> client.initialSync.join());
    }

    /** Asks the servers that {@code isRunning} accepts for the newest message of each room, which {@link #awaitResults} then awaits. */
    public void requestNewestMessages(IntPredicate isRunning) {
        newestTimestamps.clear();
        clients.stream()
                .filter(client -> isRunning.test(client.server))
                .flatMap(client -> client.rooms.stream())
                .forEach(room -> newestTimestamps.computeIfAbsent(room, this::fetchNewestTimestamp));
    }

    private CompletableFuture<Long> fetchNewestTimestamp(ServerRoom room) {
        return accounts.getReader(room.server)
                .getEarlierMessages(accounts.getRoomId(room.room), null, 1)
                .thenApply(page -> JsonMapper.shared()
                        .readTree(page)
                        .requiredAt("/chunk/0/" + TIMESTAMP)
                        .longValue());
    }

    public List<Result> awaitResults(long deadlineMicros) {
        List<Result> results = new ArrayList<>();
        for (Client client : clients) {
            if (!client.rooms.isEmpty() && newestTimestamps.containsKey(client.rooms.getFirst())) {
                while (client.findShownMicros() == null && clock.getMicros() < deadlineMicros) {
                    clock.sleepMillis(CHECK_INTERVAL_MILLIS);
                }
                results.add(new Result(client.server, client.user, client.findShownMicros()));
            }
        }
        return results;
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed request is repeated.
    private final class Client {
        final int server;
        final int user;
        final HttpEndpoint endpoint;
        final CompletableFuture<Void> initialSync = new CompletableFuture<>();

        /** The user's rooms, except those from which moderation can remove it. */
        final List<ServerRoom> rooms;

        /** For each room, the time at which each new greatest timestamp arrived. */
        final Map<String, NavigableMap<Long, Long>> arrivalsByRoomId = new HashMap<>();

        @Nullable
        String since;

        Client(int server, int user, HttpEndpoint endpoint) {
            this.server = server;
            this.user = user;
            this.endpoint = endpoint;
            rooms = accounts.getPopulation().rooms().stream()
                    .filter(room ->
                            room.users().contains(user) && !room.targets().contains(user))
                    .map(room -> new ServerRoom(server, room.index()))
                    .toList();
        }

        void requestEvents() {
            accounts.getClient(user)
                    .withEndpoint(endpoint)
                    .syncEvents(since, SyncClients.PARTIAL_VIEW_FILTER, LONG_POLL_MILLIS, this::readResponse)
                    .whenComplete((token, failure) -> {
                        if (failure == null) {
                            since = token;
                            initialSync.complete(null);
                        } else if (initialSync.completeExceptionally(failure)) {
                            return;
                        }
                        if (!eventLoops.isShuttingDown()) {
                            endpoint.getEventLoop()
                                    .schedule(
                                            this::requestEvents,
                                            failure == null ? 0 : RETRY_DELAY_MILLIS,
                                            TimeUnit.MILLISECONDS);
                        }
                    });
        }

        /** Returns the next token. */
        synchronized String readResponse(byte[] json, int length) {
            long nowMicros = clock.getMicros();
            JsonNode response = JsonMapper.shared().readTree(json, 0, length);
            response.at("/rooms/join").forEachEntry((roomId, room) -> {
                NavigableMap<Long, Long> arrivals = arrivalsByRoomId.computeIfAbsent(roomId, _ -> new TreeMap<>());
                room
                        .at("/timeline/events")
                        .valueStream()
                        .mapToLong(event -> event.required(TIMESTAMP).longValue())
                        .max()
                        .stream()
                        .filter(timestamp -> arrivals.ceilingKey(timestamp) == null)
                        .forEach(timestamp -> arrivals.put(timestamp, nowMicros));
            });
            return response.required("next_batch").stringValue();
        }

        /** Returns the time by which each room had shown its newest message or a later one, or null. */
        synchronized @Nullable Long findShownMicros() {
            long shownMicros = 0;
            for (ServerRoom room : rooms) {
                CompletableFuture<Long> newest = requireNonNull(newestTimestamps.get(room));
                Map.Entry<Long, Long> arrival = newest.isDone()
                        ? arrivalsByRoomId
                                .getOrDefault(accounts.getRoomId(room.room), new TreeMap<>())
                                .ceilingEntry(newest.join())
                        : null;
                if (arrival == null) {
                    return null;
                }
                shownMicros = Math.max(shownMicros, arrival.getValue());
            }
            return shownMicros;
        }
    }
}
