package org.dunmore.weft.server.admin;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.ServerContext;
import org.jspecify.annotations.Nullable;

/**
 * Estimates this server's clock error from the timestamps of arriving events. An event's timestamp minus its arrival time
 * is the origin's clock offset minus the event's delay, so the largest recent value of an origin is the best estimate.
 */
final class ClockMonitor {
    private static final long SAMPLE_LIFETIME_MILLIS = 600_000;

    private final TimeSource time;
    private final Map<String, Sample> samplesByServer = new HashMap<>();

    ClockMonitor(ServerContext server) {
        time = server.time();
        server.feed().addLiveListener(room -> {
            StoredEvent event = room.getEvent(room.getLength() - 1);
            String originName = room.getOrigin(event).getCertificate().name();
            if (!originName.equals(server.serverName())) {
                samplesByServer.merge(
                        originName,
                        new Sample(event.getTimestamp() - time.getMonotonicMillis(), time.getMonotonicMillis()),
                        (old, fresh) -> isRecent(old) && old.offsetMillis() > fresh.offsetMillis() ? old : fresh);
            }
        });
    }

    /** Returns how far the median origin's clock is ahead of this server's, or null without recent events. */
    @Nullable
    Long estimateOffsetMillis() {
        long[] offsets = samplesByServer.values().stream()
                .filter(this::isRecent)
                .mapToLong(Sample::offsetMillis)
                .sorted()
                .toArray();
        return offsets.length == 0
                ? null
                : offsets[offsets.length / 2] + time.getMonotonicMillis() - time.getWallMillis();
    }

    private boolean isRecent(Sample sample) {
        return time.getMonotonicMillis() - sample.monotonicMillis() < SAMPLE_LIFETIME_MILLIS;
    }

    /** {@code offsetMillis} is relative to the monotonic clock, so that it stays valid when the wall clock steps. */
    private record Sample(long offsetMillis, long monotonicMillis) {}
}
