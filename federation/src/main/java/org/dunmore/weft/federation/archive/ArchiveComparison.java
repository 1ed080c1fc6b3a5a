package org.dunmore.weft.federation.archive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.graph.ArchiveClock;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.ArchiveMessage;
import org.dunmore.weft.federation.wire.ArchiveMessage.Outcome;
import org.dunmore.weft.federation.wire.ArchiveMessage.Result;
import org.jspecify.annotations.Nullable;

/**
 * Asks one archive for all chunks of this server, in a <em>pass</em> after a start of either server and daily, and copies those that it
 * lacks from the other archives. A pass reads back each copy, and one claimed chunk of each request. After a false claim it
 * reads every chunk.
 */
final class ArchiveComparison {
    private static final long PASS_INTERVAL_MILLIS = 24 * 3_600_000;
    private static final long RETRY_MILLIS = 30_000;
    private static final long MAX_RETRY_MILLIS = 3_600_000;

    private final NodeContext context;
    private final ArchiveChannel archive;
    private final List<ArchiveChannel> sources;
    private final Alarm passAlarm;
    private final Alarm stepAlarm;

    // The unsettled chunks of the last request: those to read, and those to copy.
    private final ArrayDeque<ChunkReference> claimedChunks = new ArrayDeque<>();
    private final ArrayDeque<ChunkReference> lackingChunks = new ArrayDeque<>();

    /** Null between two passes. */
    private byte @Nullable [] nextKey;

    /** The last chunk that the archive has failed to deliver, whatever it claims to hold. */
    private byte @Nullable [] missedChunkKey;

    /** Null before the archive's first connection, which precedes every answer of the first pass. */
    private @Nullable Integer lastRunId;

    private boolean readsAllChunks;
    private boolean isVerified;
    private boolean needsAnotherPass;

    // The lacking chunks that no source has supplied, in the running pass and in the last finished one.
    private int unsuppliedCount;
    private int lastUnsuppliedCount;

    // Each delay doubles while the archive refuses or drops chunks, or while no source supplies them.
    private long copyDelayMillis = RETRY_MILLIS;
    private long passDelayMillis = RETRY_MILLIS;

    ArchiveComparison(NodeContext context, ArchiveChannel archive, List<ArchiveChannel> archives) {
        this.context = context;
        this.archive = archive;
        sources = archives.stream().filter(other -> !other.equals(archive)).toList();
        passAlarm = new Alarm(context.scheduler(), this::startPass);
        stepAlarm = new Alarm(context.scheduler(), this::runStep);
        passAlarm.wakeNow();
    }

    /** Returns false from the start, and from each sign of a loss, until a pass has finished. */
    boolean isVerified() {
        return isVerified;
    }

    int getMissingCount() {
        return Math.max(lastUnsuppliedCount, unsuppliedCount + lackingChunks.size());
    }

    /** An archive that is known to lack chunks already has its next pass scheduled. */
    void handleMiss(ChunkReference reference) {
        missedChunkKey = reference.key();
        if (lastUnsuppliedCount == 0) {
            requestPass();
        }
    }

    /** A wiped or restored archive has restarted. With the {@code runId} 0, any connection may follow a restart. */
    void handleRun(int runId) {
        if (lastRunId != null && (runId == 0 || runId != lastRunId)) {
            requestPass();
        }
        lastRunId = runId;
    }

    private void requestPass() {
        isVerified = false;
        needsAnotherPass = true;
        passAlarm.wakeNow();
    }

    private void startPass() {
        if (nextKey == null) {
            nextKey = Table.EVICTED_CHUNKS.createKey();
            needsAnotherPass = false;
            stepAlarm.wakeNow();
        }
    }

    private void finishPass() {
        nextKey = null;
        readsAllChunks = false;
        lastUnsuppliedCount = unsuppliedCount;
        unsuppliedCount = 0;
        if (lastUnsuppliedCount > 0) {
            isVerified = !needsAnotherPass;
            passAlarm.wakeAfter(needsAnotherPass ? 0 : passDelayMillis);
            passDelayMillis = Math.min(2 * passDelayMillis, PASS_INTERVAL_MILLIS);
        } else {
            isVerified = !needsAnotherPass;
            if (isVerified) {
                new ArchiveClock(context.store())
                        .confirmChunks(context.scheduler().getWallMillis());
                context.scheduler().runAfterSync(() -> {});
            }
            passAlarm.wakeAfter(needsAnotherPass ? 0 : PASS_INTERVAL_MILLIS);
            passDelayMillis = RETRY_MILLIS;
        }
    }

    private void runStep() {
        if (!claimedChunks.isEmpty()) {
            var _ = archive.fetchChunk(claimedChunks.element(), false).thenAccept(this::handleClaimedChunk);
        } else if (!lackingChunks.isEmpty()) {
            copyChunk(sources.stream()
                    .sorted(Comparator.comparingLong(ArchiveChannel::getFailureMillis))
                    .iterator());
        } else if (nextKey != null) {
            checkNextPage(nextKey);
        }
    }

    private void checkNextPage(byte[] startKey) {
        List<ChunkReference> page = new ArrayList<>();
        context.store()
                .scan(
                        startKey,
                        Table.EVICTED_CHUNKS.createKey(Integer.MAX_VALUE),
                        (key, value) -> page.add(ChunkReference.decodeRow(key, value))
                                && page.size() < ArchiveMessage.MAX_LIST_LENGTH);
        if (page.isEmpty()) {
            finishPass();
        } else if (context.rooms().findRoom(page.getFirst().roomNumber()) == null) {
            nextKey = Table.EVICTED_CHUNKS.createKey(page.getFirst().roomNumber() + 1);
            stepAlarm.wakeAfter(1);
        } else {
            page.removeIf(reference -> context.rooms().findRoom(reference.roomNumber()) == null);
            var _ = archive.checkChunks(page).thenAccept(flags -> handleFlags(page, flags));
        }
    }

    private void handleFlags(List<ChunkReference> page, byte[] flags) {
        if (flags.length != page.size()) {
            stepAlarm.wakeAfter(RETRY_MILLIS);
            return;
        }
        int sampleIndex = context.scheduler().drawRandom(page.size());
        for (int index = 0; index < flags.length; index++) {
            ChunkReference reference = page.get(index);
            if (flags[index] == 0) {
                lackingChunks.add(reference);
                isVerified = false;
            } else if (readsAllChunks || index == sampleIndex || Arrays.equals(reference.key(), missedChunkKey)) {
                claimedChunks.add(reference);
            }
        }
        nextKey = Table.EVICTED_CHUNKS.createKey(
                page.getLast().roomNumber(), page.getLast().endPosition());
        stepAlarm.wakeAfter(1);
    }

    private void handleClaimedChunk(Result result) {
        if (result.outcome() == Outcome.OK) {
            claimedChunks.remove();
        } else if (result.outcome() != Outcome.MISSING) {
            stepAlarm.wakeAfter(RETRY_MILLIS);
            return;
        } else if (readsAllChunks) {
            lackingChunks.add(claimedChunks.remove());
        } else {
            // The earlier claims of this pass may be false too.
            missedChunkKey = claimedChunks.element().key();
            readsAllChunks = true;
            isVerified = false;
            claimedChunks.clear();
            lackingChunks.clear();
            unsuppliedCount = 0;
            nextKey = Table.EVICTED_CHUNKS.createKey();
        }
        stepAlarm.wakeAfter(1);
    }

    /** A chunk that no source supplies waits for the next pass, so it delays no other. */
    private void copyChunk(Iterator<ArchiveChannel> remainingSources) {
        ChunkReference reference = lackingChunks.element();
        boolean isNeeded = reference.isStored(context.store());
        if (!isNeeded || !remainingSources.hasNext()) {
            unsuppliedCount += isNeeded ? 1 : 0;
            finishCopy(true);
            return;
        }
        var _ = remainingSources.next().fetchChunk(reference, false).thenAccept(result -> {
            if (result.outcome() == Outcome.OK) {
                var _ = storeAndReadChunk(new HistoryChunk.Sealed(reference, result.payload()))
                        .thenAccept(this::finishCopy);
            } else {
                copyChunk(remainingSources);
            }
        });
    }

    private CompletableFuture<Boolean> storeAndReadChunk(HistoryChunk.Sealed chunk) {
        return archive.storeChunk(chunk)
                .thenCompose(outcome -> outcome == Outcome.OK
                        ? archive.fetchChunk(chunk.reference(), false).thenApply(Result::outcome)
                        : CompletableFuture.completedFuture(outcome))
                .thenApply(outcome -> outcome == Outcome.OK);
    }

    private void finishCopy(boolean isSettled) {
        if (isSettled) {
            lackingChunks.remove();
        }
        stepAlarm.wakeAfter(isSettled ? 1 : copyDelayMillis);
        copyDelayMillis = isSettled ? RETRY_MILLIS : Math.min(2 * copyDelayMillis, MAX_RETRY_MILLIS);
    }
}
