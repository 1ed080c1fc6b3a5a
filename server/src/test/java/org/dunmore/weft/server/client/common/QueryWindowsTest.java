package org.dunmore.weft.server.client.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryWindowsTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<CompletableFuture<byte[]>> sentQueries = new ArrayList<>();
    private final QueryWindows windows = new QueryWindows(channel.eventLoop(), (_, _) -> {
        sentQueries.add(new CompletableFuture<>());
        return sentQueries.getLast();
    });

    @Test
    void largeResponsesNarrowTheWindowOfTheirTypeOnly() {
        sendQueries("directory", 30);
        assertThat(sentQueries).hasSize(4);

        List.copyOf(sentQueries).forEach(query -> query.complete(new byte[16_000]));
        assertThat(sentQueries).hasSize(4 + 2);

        sendQueries("profile", 1);
        assertThat(sentQueries).hasSize(4 + 2 + 1);
    }

    @Test
    void smallResponseWidensTheWindow() {
        List<CompletableFuture<byte[]>> responses = sendQueries("profile", 30);

        sentQueries.getFirst().complete(new byte[100]);

        assertThat(sentQueries).hasSize(30);
        assertThat(responses.getFirst().resultNow()).hasSize(100);
    }

    @Test
    void queryThatTimesOutWhileItWaitsIsNeverSent() {
        List<CompletableFuture<byte[]>> responses = sendQueries("directory", 5);

        channel.advanceTimeBy(11, TimeUnit.SECONDS);
        channel.runPendingTasks();
        sentQueries.getFirst().complete(new byte[0]);

        assertThat(responses.getLast()).isCompletedExceptionally();
        assertThat(sentQueries).hasSize(4);
    }

    @Test
    void usersTakeTurnsAndAFullWindowAdmitsOneMoreUser() {
        sendQueries("directory", 30);
        CompletableFuture<byte[]> second = windows.sendQuery("@bo:a.test", "b.test", "directory", new byte[0]);
        CompletableFuture<byte[]> third = windows.sendQuery("@cy:a.test", "b.test", "directory", new byte[0]);
        assertThat(sentQueries).hasSize(4 + 1);

        sentQueries.getLast().complete(new byte[8000]);
        sentQueries.getLast().complete(new byte[8000]);

        assertThat(List.of(second, third)).allMatch(CompletableFuture::isDone);
    }

    @Test
    void keyClaimsOfOneUserAreLimitedAndDelayNoOtherUser() {
        List<CompletableFuture<byte[]>> responses = sendQueries("claim_keys", 513);
        assertThat(sentQueries).hasSize(16);
        assertThat(responses).filteredOn(CompletableFuture::isDone).containsExactly(responses.getLast());

        var _ = windows.sendQuery("@bo:a.test", "b.test", "claim_keys", new byte[0]);
        assertThat(sentQueries).hasSize(16 + 1);
        sentQueries.getFirst().complete(new byte[0]);
        assertThat(sendQueries("profile", 1)).noneMatch(CompletableFuture::isDone);
    }

    private List<CompletableFuture<byte[]>> sendQueries(String type, int count) {
        return Stream.generate(() -> windows.sendQuery("@amal:a.test", "b.test", type, new byte[0]))
                .limit(count)
                .toList();
    }
}
