package org.dunmore.weft.server.client;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The requests of a user with so much data that a task which reads all of it exceeds {@link BudgetedEventLoop}'s budget. */
@Tag("slow")
class TaskBudgetTest {
    private static final int KEYS_PER_REQUEST = 1000;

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
        fixture.restartServer();

        // The deletions concern keys that the scan has passed, and keys that it has not.
        List<CompletableFuture<Reply>> replies = List.of(
                user.startRequest("GET", "/room_keys/version", ""),
                user.startRequest("DELETE", "/room_keys/keys/!room0?version=" + version, ""),
                user.startRequest("DELETE", "/room_keys/keys/!room20?version=" + version, ""));
        replies.forEach(reply -> reply.join().assertOk());

        JsonNode summary = user.get("/room_keys/version").assertOk();
        assertThat(summary.get("count").intValue()).isEqualTo((requestCount - 2) * KEYS_PER_REQUEST);
        fixture.restartServer();
        assertThat(user.get("/room_keys/version").assertOk()).isEqualTo(summary);
    }

    private static String createSessions() {
        return IntStream.range(0, KEYS_PER_REQUEST)
                .mapToObj("'s%d':{'first_message_index':0,'forwarded_count':0,'session_data':{}}"::formatted)
                .collect(joining(",", "{'sessions':{", "}}"));
    }
}
