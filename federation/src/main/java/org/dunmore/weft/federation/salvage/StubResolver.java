package org.dunmore.weft.federation.salvage;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.graph.FetchedChunks;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.jspecify.annotations.Nullable;

/** Fetches the evicted contents of salvaged events for one {@link SalvagePass}. It holds the chunks of one row at a time. */
final class StubResolver {
    private final FetchedChunks.ArchiveReader reader;
    private final Runnable fetchListener;
    private Map<ByteBuffer, CompletableFuture<Optional<HistoryChunk>>> fetchesByKey = Map.of();
    private boolean hasFailed;

    StubResolver(FetchedChunks.ArchiveReader reader, Runnable fetchListener) {
        this.reader = reader;
        this.fetchListener = fetchListener;
    }

    /** Fetches the chunks of the stubs in {@code events}. After a failure it does nothing, so a pass waits for one timeout. */
    void startFetches(List<SalvagedEvent> events) {
        Map<ByteBuffer, CompletableFuture<Optional<HistoryChunk>>> previous = fetchesByKey;
        fetchesByKey = new HashMap<>();
        for (SalvagedEvent event : events) {
            SalvagedEvent.Stub stub = event.stub();
            if (stub != null && !hasFailed) {
                var _ = fetchesByKey.computeIfAbsent(
                        ByteBuffer.wrap(stub.chunkKey()),
                        key -> previous.containsKey(key) ? previous.get(key) : fetchChunk(stub.chunkKey()));
            }
        }
    }

    boolean isFetching() {
        return !fetchesByKey.values().stream().allMatch(CompletableFuture::isDone);
    }

    /** Returns {@code event} itself unless it is a stub whose content has been fetched. */
    SalvagedEvent resolveStub(SalvagedEvent event) {
        SalvagedEvent.Stub stub = event.stub();
        HistoryChunk chunk = stub == null ? null : findChunk(stub);
        HistoryChunk.Entry entry =
                stub == null || chunk == null ? null : chunk.entriesByPosition().get(stub.offset());
        return entry == null ? event : event.resolveStub(entry);
    }

    /** Returns whether {@code event} is a stub whose chunk is neither fetched nor lost by every archive. */
    boolean awaitsArchive(SalvagedEvent event) {
        SalvagedEvent.Stub stub = event.stub();
        return stub != null && findChunk(stub) == null;
    }

    private CompletableFuture<Optional<HistoryChunk>> fetchChunk(byte[] chunkKey) {
        return reader.readChunk(chunkKey).thenApply(chunk -> {
            hasFailed |= chunk.isEmpty();
            fetchListener.run();
            return chunk;
        });
    }

    private @Nullable HistoryChunk findChunk(SalvagedEvent.Stub stub) {
        CompletableFuture<Optional<HistoryChunk>> fetch = fetchesByKey.get(ByteBuffer.wrap(stub.chunkKey()));
        return fetch == null ? null : fetch.getNow(Optional.empty()).orElse(null);
    }
}
