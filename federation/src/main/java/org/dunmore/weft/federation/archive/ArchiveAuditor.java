package org.dunmore.weft.federation.archive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.ArchiveMessage;
import org.dunmore.weft.federation.wire.ArchiveMessage.Outcome;
import org.dunmore.weft.federation.wire.ArchiveMessage.Result;

/** Notices an archive that has lost chunks, from reads and from samples, and copies them to it from the other archives. */
final class ArchiveAuditor {
    private static final long FIRST_SAMPLE_MILLIS = 30_000;
    private static final long SAMPLE_INTERVAL_MILLIS = 3_600_000;

    /** The least time between two comparisons with one archive. Each costs 32 bytes for every chunk. */
    private static final long COMPARISON_INTERVAL_MILLIS = 24 * SAMPLE_INTERVAL_MILLIS;

    private static final long RETRY_MILLIS = 30_000;

    private final NodeContext context;
    private final List<ArchiveChannel> archives;
    private final Alarm sampleAlarm;
    private final Map<ArchiveChannel, Comparison> comparisons = new LinkedHashMap<>();

    ArchiveAuditor(NodeContext context, List<ArchiveChannel> archives) {
        this.context = context;
        this.archives = archives;
        sampleAlarm = new Alarm(context.scheduler(), this::fetchSamples);
        if (!archives.isEmpty()) {
            sampleAlarm.wakeAfter(FIRST_SAMPLE_MILLIS);
        }
    }

    /** Like {@link ArchiveChannel#fetchChunk}, and repairs {@code archive} if it lacks the chunk. */
    CompletableFuture<Result> fetchChunk(ArchiveChannel archive, ChunkReference reference, boolean isUrgent) {
        return archive.fetchChunk(reference, isUrgent).thenApply(result -> {
            Comparison last = comparisons.get(archive);
            if (result.outcome() == Outcome.MISSING && (last == null || last.isOutdated())) {
                Comparison comparison = new Comparison(archive, reference);
                comparisons.put(archive, comparison);
                comparison.alarm.wakeNow();
            }
            return result;
        });
    }

    /** Returns, for each archive that has any, the number of lacking chunks that no other archive has supplied. It is at least 1 during a comparison. */
    Map<String, Integer> getMissingCounts() {
        Map<String, Integer> counts = new TreeMap<>();
        comparisons.forEach((archive, comparison) -> counts.put(
                archive.getServerName(),
                Math.max(comparison.missingCount, comparison.endMillis == Scheduler.NEVER ? 1 : 0)));
        counts.values().removeIf(count -> count == 0);
        return counts;
    }

    /** A wiped archive lacks any chunk, and a restored one the latest. */
    private void fetchSamples() {
        sampleAlarm.wakeAfter(SAMPLE_INTERVAL_MILLIS);
        List<byte[]> cursorKeys = context.store().listKeys(Table.EVICTION_CURSORS.createKey());
        Room room = cursorKeys.isEmpty()
                ? null
                : context.rooms()
                        .findRoom(Table.getKeyPart(
                                cursorKeys.get(context.scheduler().drawRandom(cursorKeys.size())), 0));
        if (room == null) {
            return;
        }
        int endPosition = room.getEvictedHistory().findEndPosition();
        for (int position : new int[] {endPosition, context.scheduler().drawRandom(endPosition + 1)}) {
            ChunkReference reference = context.store()
                    .findLast(
                            Table.EVICTED_CHUNKS.createKey(room.getNumber()),
                            Table.EVICTED_CHUNKS.createKey(room.getNumber(), position),
                            ChunkReference::decodeRow);
            for (ArchiveChannel archive : archives) {
                if (reference != null) {
                    var _ = fetchChunk(archive, reference, false);
                }
            }
        }
    }

    /** One pass over all chunks for one archive. */
    private final class Comparison {
        final Alarm alarm = new Alarm(context.scheduler(), this::runStep);
        int missingCount;

        private final ArchiveChannel archive;

        /** The archive has failed to deliver this chunk, whatever it claims to hold. */
        private final ChunkReference cause;

        private final ArrayDeque<ChunkReference> lackingChunks = new ArrayDeque<>();
        private byte[] nextKey = Table.EVICTED_CHUNKS.createKey();
        private long endMillis = Scheduler.NEVER;

        Comparison(ArchiveChannel archive, ChunkReference cause) {
            this.archive = archive;
            this.cause = cause;
        }

        boolean isOutdated() {
            return context.scheduler().getNow() - endMillis
                    > (missingCount == 0 ? SAMPLE_INTERVAL_MILLIS : COMPARISON_INTERVAL_MILLIS);
        }

        private void runStep() {
            if (!lackingChunks.isEmpty()) {
                copyChunk(
                        archives.stream()
                                .filter(other -> !other.equals(archive))
                                .iterator(),
                        false);
                return;
            }
            List<ChunkReference> page = new ArrayList<>();
            context.store()
                    .scan(
                            nextKey,
                            Table.EVICTED_CHUNKS.createKey(Integer.MAX_VALUE),
                            (key, value) -> page.add(ChunkReference.decodeRow(key, value))
                                    && page.size() < ArchiveMessage.MAX_LIST_LENGTH);
            if (page.isEmpty()) {
                endMillis = context.scheduler().getNow();
                return;
            }
            if (context.rooms().findRoom(page.getFirst().roomNumber()) == null) {
                nextKey = Table.EVICTED_CHUNKS.createKey(page.getFirst().roomNumber() + 1);
                alarm.wakeAfter(1);
                return;
            }
            page.removeIf(reference -> context.rooms().findRoom(reference.roomNumber()) == null);
            var _ = archive.sendRequest(
                            new ArchiveMessage.CheckChunks(page.stream()
                                    .map(ChunkReference::computeName)
                                    .toList()),
                            false)
                    .thenAccept(result -> handleFlags(page, result.payload()));
        }

        private void handleFlags(List<ChunkReference> page, byte[] flags) {
            if (flags.length != page.size()) {
                alarm.wakeAfter(RETRY_MILLIS);
                return;
            }
            IntStream.range(0, flags.length)
                    .filter(index ->
                            flags[index] == 0 || Arrays.equals(page.get(index).key(), cause.key()))
                    .forEach(index -> lackingChunks.add(page.get(index)));
            missingCount += lackingChunks.size();
            nextKey = Table.EVICTED_CHUNKS.createKey(
                    page.getLast().roomNumber(), page.getLast().endPosition());
            alarm.wakeAfter(1);
        }

        /** {@code needsRetry} tells whether an earlier source may hold the first of {@link #lackingChunks}. */
        private void copyChunk(Iterator<ArchiveChannel> sources, boolean needsRetry) {
            ChunkReference reference = lackingChunks.element();
            if (!sources.hasNext()) {
                finishChunk(!needsRetry);
                return;
            }
            var _ = sources.next().fetchChunk(reference, false).thenAccept(result -> {
                if (result.outcome() != Outcome.OK) {
                    copyChunk(sources, needsRetry || result.outcome() != Outcome.MISSING);
                    return;
                }
                var _ = archive.storeChunk(new HistoryChunk.Sealed(reference, result.payload()))
                        .thenAccept(outcome -> {
                            missingCount -= outcome == Outcome.OK ? 1 : 0;
                            finishChunk(outcome == Outcome.OK);
                        });
            });
        }

        private void finishChunk(boolean isSettled) {
            if (isSettled) {
                lackingChunks.remove();
            }
            alarm.wakeAfter(isSettled ? 1 : RETRY_MILLIS);
        }
    }
}
