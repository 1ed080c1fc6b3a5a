package org.dunmore.weft.server.client.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The peer answers each query after one round trip, and the link has no rate limit. */
class SatelliteQueryTest {
    private static final int ROUND_TRIP_MILLIS = 700;

    /** The one-time keys of about 40 devices. */
    private static final int RESPONSE_BYTES = 12_000;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final QueryWindows windows = new QueryWindows(channel.eventLoop(), (_, _) -> {
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        var _ = channel.eventLoop()
                .schedule(() -> response.complete(new byte[RESPONSE_BYTES]), ROUND_TRIP_MILLIS, TimeUnit.MILLISECONDS);
        return response;
    });

    @Test
    void concurrentKeyClaimsOfManyUsersSucceed() {
        channel.freezeTime();
        List<CompletableFuture<byte[]>> responses = IntStream.range(0, 36)
                .mapToObj(index -> windows.sendQuery("@u" + index + ":a.test", "b.test", "claim_keys", new byte[0]))
                .toList();

        for (int count = 0; count < 36; count++) {
            channel.advanceTimeBy(ROUND_TRIP_MILLIS, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }

        assertThat(responses).allMatch(response -> response.state() == CompletableFuture.State.SUCCESS);
    }
}
