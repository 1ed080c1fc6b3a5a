package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.transport.PollInterval;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResponseBatcherTest implements TimeSource {
    private static final long START_WALL_MILLIS = 1_000_000;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final PollInterval interval = new PollInterval();
    private final ResponseBatcher batcher = new ResponseBatcher(channel.eventLoop(), interval, this);
    private final List<Long> releaseTimes = new ArrayList<>();
    private long nowMillis;

    @BeforeEach
    void freezeClock() {
        channel.freezeTime();
    }

    @ParameterizedTest
    @CsvSource({
        "false, 1000000, 10",
        "true, 1000000, 100",
        "true, 999860, 40",
        "true, -9223372036854775808, 10",
        "true, 9223372036854775807, 100"
    })
    void releasesAllChecksWhenTheOldestEventIsDue(boolean isBatching, long originTimestamp, long expectedMillis) {
        interval.setBatching(isBatching);
        addCheck();
        advanceClock(5);
        batcher.recordEvent(originTimestamp);
        addCheck();
        advanceClock(120);
        assertThat(releaseTimes).containsExactly(expectedMillis, expectedMillis);
    }

    @Test
    void holdsOnlyPollsWithARecentResponseAndADistantDeadline() {
        interval.setBatching(true);
        assertThat(batcher.holdsPoll(-99, 1000)).isTrue();
        assertThat(batcher.holdsPoll(-100, 1000)).isFalse();
        assertThat(batcher.holdsPoll(Long.MIN_VALUE, 1000)).isFalse();
        assertThat(batcher.holdsPoll(0, 100)).isFalse();
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return START_WALL_MILLIS + nowMillis;
    }

    private void addCheck() {
        batcher.addCheck(() -> releaseTimes.add(nowMillis), 0);
    }

    private void advanceClock(int millis) {
        for (int step = 0; step < millis; step++) {
            nowMillis++;
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
