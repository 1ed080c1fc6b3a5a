package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** The evicted content of all rooms that was recently fetched again. It is only in the heap. */
public final class FetchedChunks {
    /** Holds the largest pack, and the chunks that are read ahead of it. */
    private static final int MAX_BYTES = 2 * Pack.MAX_WEIGHT;

    private static final int ENTRY_OVERHEAD_BYTES = 112;

    private final SizedCache<HistoryChunk> chunks = new SizedCache<>(
            MAX_BYTES,
            chunk -> chunk.entriesByPosition().values().stream()
                    .mapToInt(entry -> ENTRY_OVERHEAD_BYTES + entry.content().length + entry.signature().length)
                    .sum());
    private Fetcher fetcher = _ -> new CompletableFuture<>();

    private ArchiveReader archiveReader = _ -> CompletableFuture.completedFuture(Optional.empty());
    private final Map<RoomId, CompletableFuture<Boolean>> pendingImports = new HashMap<>();

    // Consecutive reads mostly hit one chunk.
    private @Nullable HistoryChunk lastChunk;
    private int lastRoomNumber;

    /** Obtains chunks from other servers, and passes them to {@link #addChunk}. */
    @FunctionalInterface
    public interface Fetcher {
        /** Returns {@link EvictedContentException#getFetch}. It must not write, and must complete in a later task. */
        CompletableFuture<Boolean> fetchChunk(ChunkReference reference);

        /** Like {@link #fetchChunk}, for a reader that has no use for contents without their signatures. */
        default CompletableFuture<Boolean> fetchSignedChunk(ChunkReference reference) {
            return fetchChunk(reference);
        }
    }

    /** Obtains chunks that no room of this store references, and bypasses the cache. */
    @FunctionalInterface
    public interface ArchiveReader {
        /**
         * Completes with the chunk, whose positions start at 0. It has no entries if every archive has lost it, and is absent
         * if an archive that may hold it is unreachable.
         */
        CompletableFuture<Optional<HistoryChunk>> readChunk(byte[] chunkKey);
    }

    public ArchiveReader getArchiveReader() {
        return archiveReader;
    }

    public void setArchiveReader(ArchiveReader value) {
        archiveReader = value;
    }

    /** Records whether salvaged events of the room still await an archive, and resumes or fails the waiting reads. */
    public void setImportPending(RoomId roomId, boolean isPending) {
        CompletableFuture<Boolean> previous =
                isPending ? pendingImports.put(roomId, new CompletableFuture<>()) : pendingImports.remove(roomId);
        if (previous != null) {
            previous.complete(!isPending);
        }
    }

    void requireNoPendingImport(Room room) {
        CompletableFuture<Boolean> pendingImport = pendingImports.get(room.getId());
        if (pendingImport != null) {
            throw new EvictedContentException(room.getNumber(), room.getLength(), pendingImport);
        }
    }

    public void setFetcher(Fetcher value) {
        fetcher = value;
    }

    /** Caches {@code chunk}, which the caller has verified. */
    public void addChunk(ChunkReference reference, HistoryChunk chunk) {
        chunks.put(reference.roomNumber(), reference.startPosition(), chunk);
        lastChunk = null;
    }

    public @Nullable HistoryChunk findChunk(ChunkReference reference) {
        return chunks.get(reference.roomNumber(), reference.startPosition());
    }

    void removeChunk(ChunkReference reference) {
        chunks.remove(reference.roomNumber(), reference.startPosition());
        lastChunk = null;
    }

    /** Returns the entry of an evicted row. Throws {@link EvictedContentException} unless it is cached. */
    HistoryChunk.Entry getEntry(KeyValueStore store, int roomNumber, int position, boolean needsSignature) {
        HistoryChunk.Entry entry = lastRoomNumber == roomNumber ? findLastEntry(position, needsSignature) : null;
        if (entry != null) {
            return entry;
        }
        ChunkReference reference = requireNonNull(ChunkReference.findReference(store, roomNumber, position));
        lastChunk = findChunk(reference);
        lastRoomNumber = roomNumber;
        entry = findLastEntry(position, needsSignature);
        if (entry == null) {
            throw new EvictedContentException(
                    roomNumber,
                    position,
                    needsSignature ? fetcher.fetchSignedChunk(reference) : fetcher.fetchChunk(reference));
        }
        return entry;
    }

    private HistoryChunk.@Nullable Entry findLastEntry(int position, boolean needsSignature) {
        HistoryChunk.Entry entry =
                lastChunk == null ? null : lastChunk.entriesByPosition().get(position);
        return entry == null || (needsSignature && entry.signature().length == 0) ? null : entry;
    }
}
