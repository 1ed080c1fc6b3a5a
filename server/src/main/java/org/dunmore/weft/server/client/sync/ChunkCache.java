package org.dunmore.weft.server.client.sync;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.collection.CacheBudget;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.render.EventRenderer;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RenderCache;
import org.dunmore.weft.server.http.ContentCoding;
import org.jspecify.annotations.Nullable;

/** The chunks of a backlog, rendered in one pass and kept only in compressed form. See journal/sync.md. */
final class ChunkCache implements CacheBudget.Cache {
    /** Readers of one gap advance in turn, so this needs to hold only the distance between them. */
    private static final int CACHE_BYTES = 3 << 20;

    /** A longer prefetch would evict its own first chunks. */
    private static final int MAX_PREFETCHED_BYTES = CACHE_BYTES * 2 / 3;

    /** Bounds the time of one chunk. Larger ones are sent event by event. */
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private final SizedCache<Entry> entries =
            new SizedCache<>(CACHE_BYTES, entry -> entry.length + entry.chunk.estimateRetainedBytes());
    private ByteRing ring = new ByteRing(CACHE_BYTES);
    private final JsonOutput output = new JsonOutput(0);

    /** A chunk without its bytes, and where the ring has them. */
    private record Entry(WholeChunk chunk, long offset, int length) {}

    @Override
    public long getRetainedBytes() {
        return entries.getRetainedBytes() == 0 ? 0 : CACHE_BYTES;
    }

    @Override
    public boolean evictIdleEntries() {
        entries.evictIdleEntries();
        if (entries.getRetainedBytes() == 0) {
            ring = new ByteRing(CACHE_BYTES);
        }
        return true;
    }

    /** Returns the chunk at {@code startPosition}, or null if the log ends in it or it is too large. */
    @Nullable
    WholeChunk findChunk(RoomView view, ContentCoding coding, int startPosition) {
        Room room = view.getRoom();
        if (startPosition + RenderCache.CHUNK_LENGTH > room.getLength()) {
            return null;
        }
        Entry entry = entries.get(room.getNumber(), createKey(startPosition, coding));
        if (entry != null && view.isUnchanged(entry.chunk.dependencies())) {
            byte[] bytes = ring.findBytes(entry.offset, entry.length);
            if (bytes != null) {
                return entry.chunk.withBytes(bytes);
            }
        }
        WholeChunk chunk = renderChunk(view, coding, startPosition);
        if (chunk != null) {
            byte[] bytes = chunk.json().bytes();
            entries.put(
                    room.getNumber(),
                    createKey(startPosition, coding),
                    new Entry(chunk.withBytes(new byte[0]), ring.appendBytes(bytes), bytes.length));
        }
        return chunk;
    }

    /** Returns the state rows in a range of the log, and reads only the chunks that are not cached in {@code coding}. */
    List<StateRow> findStateRows(RoomView view, ContentCoding coding, int startPosition, int endPosition) {
        Room room = view.getRoom();
        List<StateRow> rows = new ArrayList<>();
        int length = RenderCache.CHUNK_LENGTH;
        for (int chunkStart = startPosition / length * length; chunkStart < endPosition; chunkStart += length) {
            Entry entry = entries.get(room.getNumber(), createKey(chunkStart, coding));
            if (entry == null) {
                StateRow.collectRows(view, chunkStart, Math.min(chunkStart + length, endPosition), rows);
            } else {
                rows.addAll(entry.chunk.stateRows());
            }
        }
        rows.removeIf(row -> row.position() < startPosition || row.position() >= endPosition);
        return rows;
    }

    /** Renders the chunks from {@code startPosition} on, one a bulk task, until they exceed {@code maxBytes}. */
    void prefetchChunks(WorkQueue workQueue, RoomView view, ContentCoding coding, int startPosition, int maxBytes) {
        if (startPosition % RenderCache.CHUNK_LENGTH != 0) {
            return;
        }
        workQueue.addBulkTask(new Runnable() {
            private int position = startPosition;
            private int inputBytes;
            private int retainedBytes;

            @Override
            public void run() {
                WholeChunk chunk;
                try {
                    chunk = findChunk(view, coding, position);
                } catch (EvictedContentException _) {
                    // The fetch has started, which is as good as a prefetch.
                    return;
                }
                if (chunk != null) {
                    position += RenderCache.CHUNK_LENGTH;
                    inputBytes += chunk.json().inputLength();
                    retainedBytes += chunk.estimateRetainedBytes();
                    if (chunk.json().inputLength() > 0
                            && inputBytes < maxBytes
                            && retainedBytes < MAX_PREFETCHED_BYTES) {
                        workQueue.addBulkTask(this);
                    }
                }
            }
        });
    }

    private @Nullable WholeChunk renderChunk(RoomView view, ContentCoding coding, int startPosition) {
        ViewDependencies dependencies = view.createDependencies();
        IntList shownStatePositions = new IntArrayList();
        List<StateRow> stateRows = new ArrayList<>(0);
        boolean hasRedaction = false;
        output.clear();
        for (int position = startPosition; position < startPosition + RenderCache.CHUNK_LENGTH; position++) {
            ShownEvent shown = view.showEvent(position, dependencies);
            if (shown == null || shown.body().isState()) {
                StateRow.collectRows(view, position, position + 1, stateRows);
            }
            if (shown == null) {
                continue;
            }
            EventRenderer.writeEvent(view, shown, dependencies, output);
            if (output.getBytes().size() > MAX_CHUNK_BYTES) {
                return null;
            }
            hasRedaction |= shown.body().type().equals(EventTypes.REDACTION);
            if (shown.body().isState()) {
                shownStatePositions.add(position);
            }
        }
        return new WholeChunk(
                startPosition,
                coding.encodePart(output.getBytes()),
                stateRows,
                shownStatePositions,
                hasRedaction,
                dependencies);
    }

    @SuppressWarnings("EnumOrdinal") // The key is not stored. A start position is a multiple of the chunk length.
    private static int createKey(int startPosition, ContentCoding coding) {
        return startPosition + coding.ordinal();
    }
}
