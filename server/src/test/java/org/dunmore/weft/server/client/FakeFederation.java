package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.server.client.ApiFixture.User;

/** Servers that exchange the events of their shared rooms while a test waits, unless a split separates them. */
final class FakeFederation {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final List<ApiFixture> servers = new ArrayList<>();
    private volatile BiPredicate<ApiFixture, ApiFixture> isConnected = (_, _) -> true;

    ApiFixture addServer(String name) {
        ApiFixture server = new ApiFixture(name);
        server.gateway.historyFetcher = roomId -> isJoined(server, roomId) || pullRoom(server, roomId)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new RemoteFailureException(
                        RemoteFailureException.Reason.UNREACHABLE, "no server of " + roomId + " is reachable"));
        servers.add(server);
        return server;
    }

    /** Separates {@code side} from the other servers. */
    void splitOff(ApiFixture... side) {
        exchangeEvents();
        Set<ApiFixture> isolatedServers = Set.of(side);
        isConnected = (first, second) -> isolatedServers.contains(first) == isolatedServers.contains(second);
    }

    /** Separates each server from all others. */
    void isolateServers() {
        exchangeEvents();
        isConnected = (_, _) -> false;
    }

    void healSplit() {
        isConnected = (_, _) -> true;
        exchangeEvents();
    }

    void exchangeEvents() {
        ApiFixture.runOnLoop(() -> servers.forEach(server -> server.rooms.getRooms().stream()
                .filter(room -> isJoined(server, room.getId()))
                .forEach(room -> pullRoom(server, room.getId()))));
    }

    /** Creates a room with {@code request}, and invites and joins {@code members}. */
    String createRoom(User creator, String request, User... members) {
        String roomId = creator.createRoom(request);
        for (User member : members) {
            creator.changeMembership(roomId, "invite", member.id).assertOk();
            exchangeEvents();
            member.joinRoom(roomId).assertOk();
            exchangeEvents();
        }
        return roomId;
    }

    /** Exchanges events until {@code assertions} pass. */
    void awaitAssertions(Runnable assertions) {
        long startNanos = System.nanoTime();
        while (true) {
            exchangeEvents();
            try {
                assertions.run();
                return;
            } catch (AssertionError e) {
                if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
                    throw e;
                }
                ApiFixture.awaitScheduledTasks(20);
            }
        }
    }

    /** Lets the background work that the servers' present events cause run, and exchanges its events. */
    void runBackgroundWork() {
        exchangeEvents();
        ApiFixture.awaitScheduledTasks(600);
        servers.forEach(ApiFixture::awaitBackgroundTasks);
        exchangeEvents();
    }

    /** Runs the background work until it writes no further event. */
    void awaitQuiescence() {
        awaitAssertions(() -> {
            int eventCount = countEvents();
            // Each wait starts after the previous one, so a pause of the process cannot skip a migration's next
            // interval.
            for (int round = 0; round < 3; round++) {
                ApiFixture.awaitScheduledTasks(260);
                servers.forEach(ApiFixture::awaitBackgroundTasks);
                exchangeEvents();
            }
            assertThat(countEvents()).as("the number of stored events").isEqualTo(eventCount);
        });
    }

    private int countEvents() {
        return ApiFixture.submitToLoop(() -> CompletableFuture.completedFuture(servers.stream()
                        .flatMap(server -> server.rooms.getRooms().stream())
                        .mapToInt(Room::getLength)
                        .sum()))
                .join();
    }

    private boolean pullRoom(ApiFixture server, RoomId roomId) {
        List<ApiFixture> sources = servers.stream()
                .filter(source ->
                        !source.equals(server) && isConnected.test(source, server) && isJoined(source, roomId))
                .toList();
        sources.forEach(source -> server.pullFrom(source, roomId.toString()));
        return !sources.isEmpty();
    }

    private static boolean isJoined(ApiFixture server, RoomId roomId) {
        Room room = server.rooms.findRoom(roomId);
        return room != null && room.getServers().isJoined(server.serverName);
    }
}
