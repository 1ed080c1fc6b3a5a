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
        "0.0, 1000000, 10",
        "0.5, 1000000, 25",
        "0.5, 999990, 15",
        "0.5, -9223372036854775808, 10",
        "0.5, 9223372036854775807, 30"
    })
    void releasesAllChecksWhenTheOldestEventIsDue(double utilization, long originTimestamp, long expectedMillis) {
        interval.recordSample(utilization, 0, false);
        addCheck();
        advanceClock(5);
        batcher.recordEvent(originTimestamp);
        addCheck();
        advanceClock(50);
        assertThat(releaseTimes).containsExactly(expectedMillis, expectedMillis);
    }

    @Test
    void holdsOnlyPollsWithARecentResponseAndADistantDeadline() {
        interval.recordSample(0.5, 0, false);
        assertThat(batcher.holdsPoll(-29, 1000)).isTrue();
        assertThat(batcher.holdsPoll(-30, 1000)).isFalse();
        assertThat(batcher.holdsPoll(Long.MIN_VALUE, 1000)).isFalse();
        assertThat(batcher.holdsPoll(0, 30)).isFalse();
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
