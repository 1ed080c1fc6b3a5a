package org.dunmore.weft.server.client;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.http.FairScheduler;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The requests of a user with so much data that a task which reads all of it exceeds {@link BudgetedEventLoop}'s budget. */
@Tag("slow")
class TaskBudgetTest {
    private static final int KEYS_PER_REQUEST = 1000;
    private static final int EVENTS_PER_ROOM = 100;

    private final ApiFixture fixture = new ApiFixture("a.test");
    private final User user = fixture.registerUser("user");

    @Test
    void firstSummaryOfALargeBackupIsReadInSlices() {
        String version = user.post("/room_keys/version", "{'algorithm':'test','auth_data':{}}")
                .getString("version");
        int requestCount = BudgetedEventLoop.MAX_ROWS_PER_TASK / KEYS_PER_REQUEST + 2;
        for (int index = 0; index < requestCount; index++) {
            user.put("/room_keys/keys/!room" + index + "?version=" + version, createSessions())
                    .assertOk();
        }
        ApiFixture.runOnLoop(fixture::restartServer);

        // The deletions concern keys that the scan has passed, and keys that it has not.
        List<CompletableFuture<Reply>> replies = List.of(
                user.startRequest("GET", "/room_keys/version", ""),
                user.startRequest("DELETE", "/room_keys/keys/!room0?version=" + version, ""),
                user.startRequest("DELETE", "/room_keys/keys/!room20?version=" + version, ""));
        replies.forEach(reply -> reply.join().assertOk());

        JsonNode summary = user.get("/room_keys/version").assertOk();
        assertThat(summary.get("count").intValue()).isEqualTo((requestCount - 2) * KEYS_PER_REQUEST);
        ApiFixture.runOnLoop(fixture::restartServer);
        assertThat(user.get("/room_keys/version").assertOk()).isEqualTo(summary);
    }

    @Test
    void profileChangeOfAUserInManyRoomsRunsInSlices() {
        String body = IntStream.range(0, EVENTS_PER_ROOM)
                .mapToObj("{'type':'test.state','state_key':'%d','content':{}}"::formatted)
                .collect(joining(",", "{'initial_state':[", "]}"));
        List<String> roomIds = IntStream.rangeClosed(0, BudgetedEventLoop.MAX_ROWS_PER_TASK / EVENTS_PER_ROOM)
                .mapToObj(_ -> user.createRoom(body))
                .toList();

        // The second request changes nothing.
        for (int count = 0; count < 2; count++) {
            ApiFixture.runOnLoop(fixture::restartServer);
            user.put("/profile/" + user.id + "/displayname", "{'displayname':'Name'}")
                    .assertOk();
        }

        ApiFixture.runOnLoop(() -> assertThat(roomIds)
                .allMatch(roomId -> fixture.getStateContent(roomId, "m.room.member", user.id)
                        .contains("Name")));
    }

    @Test
    void manyLoopsDelayATimerByOneSlice() {
        int loopCount = 50;
        AtomicInteger stepCount = new AtomicInteger();
        List<CompletableFuture<Void>> loops = new ArrayList<>();
        ApiFixture.runOnLoop(() -> IntStream.range(0, loopCount)
                .forEach(_ -> loops.add(SlicedLoop.runActions(fixture.context, List.of(1, 2, 3), _ -> {
                    stepCount.incrementAndGet();
                    LockSupport.parkNanos(2 * FairScheduler.SLICE_NANOS);
                }))));
        EventLoop eventLoop = fixture.context.eventLoop();
        CompletableFuture<Integer> delayingStepCount = new CompletableFuture<>();

        var _ = eventLoop.schedule(
                () -> {
                    int startCount = stepCount.get();
                    var _ = eventLoop.schedule(
                            () -> delayingStepCount.complete(stepCount.get() - startCount), 2, TimeUnit.MILLISECONDS);
                },
                2,
                TimeUnit.MILLISECONDS);

        assertThat(delayingStepCount.join()).isLessThan(loopCount / 5);
        loops.forEach(CompletableFuture::join);
        assertThat(stepCount).hasValue(3 * loopCount);
    }

    static String createSessions() {
        return IntStream.range(0, KEYS_PER_REQUEST)
                .mapToObj("'s%d':{'first_message_index':0,'forwarded_count':0,'session_data':{}}"::formatted)
                .collect(joining(",", "{'sessions':{", "}}"));
    }
}
