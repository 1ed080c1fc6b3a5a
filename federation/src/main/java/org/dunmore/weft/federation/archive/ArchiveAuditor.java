package org.dunmore.weft.federation.archive;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.ArchiveMessage.Outcome;
import org.dunmore.weft.federation.wire.ArchiveMessage.Result;

/** Runs an {@link ArchiveComparison} for each archive, and repeats it early after a restart or a missed chunk. */
final class ArchiveAuditor {
    private static final long SAMPLE_INTERVAL_MILLIS = 3_600_000;

    private final NodeContext context;
    private final Alarm sampleAlarm;
    private final Map<ArchiveChannel, ArchiveComparison> comparisons = new LinkedHashMap<>();

    ArchiveAuditor(NodeContext context, List<ArchiveChannel> archives) {
        this.context = context;
        archives.forEach(archive -> comparisons.put(archive, new ArchiveComparison(context, archive, archives)));
        sampleAlarm = new Alarm(context.scheduler(), this::fetchSamples);
        if (!archives.isEmpty()) {
            sampleAlarm.wakeAfter(SAMPLE_INTERVAL_MILLIS);
        }
    }

    /** Like {@link ArchiveChannel#fetchChunk}, and repairs {@code archive} if it lacks the chunk. */
    CompletableFuture<Result> fetchChunk(ArchiveChannel archive, ChunkReference reference, boolean isUrgent) {
        return archive.fetchChunk(reference, isUrgent).thenApply(result -> {
            if (result.outcome() == Outcome.MISSING) {
                requireNonNull(comparisons.get(archive)).handleMiss(reference);
            }
            return result;
        });
    }

    Map<String, Integer> getMissingCounts() {
        Map<String, Integer> counts = new TreeMap<>();
        comparisons.forEach((archive, comparison) -> counts.put(archive.getServerName(), comparison.getMissingCount()));
        counts.values().removeIf(count -> count == 0);
        return counts;
    }

    List<String> listUnverifiedNames() {
        return comparisons.entrySet().stream()
                .filter(entry -> !entry.getValue().isVerified())
                .map(entry -> entry.getKey().getServerName())
                .toList();
    }

    void handleHello(ArchiveChannel archive, int runId) {
        requireNonNull(comparisons.get(archive)).handleRun(runId);
    }

    private void fetchSamples() {
        sampleAlarm.wakeAfter(SAMPLE_INTERVAL_MILLIS);
        for (ChunkReference reference : selectSamples()) {
            for (ArchiveChannel archive : comparisons.keySet()) {
                var _ = fetchChunk(archive, reference, false);
            }
        }
    }

    /** A wiped archive lacks any chunk, and a restored one the latest. */
    private List<ChunkReference> selectSamples() {
        List<Room> rooms = context.rooms().getRooms().stream()
                .filter(room -> room.getEvictedHistory().findEndPosition() > 0)
                .toList();
        if (rooms.isEmpty()) {
            return List.of();
        }
        Room room = rooms.get(context.scheduler().drawRandom(rooms.size()));
        int endPosition = room.getEvictedHistory().findEndPosition();
        return Stream.of(endPosition, context.scheduler().drawRandom(endPosition + 1))
                .flatMap(position -> Stream.ofNullable(context.store()
                        .findLast(
                                Table.EVICTED_CHUNKS.createKey(room.getNumber()),
                                Table.EVICTED_CHUNKS.createKey(room.getNumber(), position),
                                ChunkReference::decodeRow)))
                .toList();
    }
}
