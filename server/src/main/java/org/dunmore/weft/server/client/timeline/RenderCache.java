package org.dunmore.weft.server.client.timeline;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.dunmore.weft.core.graph.SizedCache;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;
import org.jspecify.annotations.Nullable;

/** Rendered events, in aligned chunks of the log that all readers share. See journal/sync.md. */
final class RenderCache {
    static final int CHUNK_LENGTH = 256;

    /** Readers of one gap advance in turn, so this needs to hold only the distance between them. */
    private static final int CACHE_BYTES = 6 << 20;

    /** The record, its strings and the array header. */
    private static final int EVENT_OVERHEAD_BYTES = 192;

    private final SizedCache<Entry> entries = new SizedCache<>(CACHE_BYTES, Entry::byteCount);

    /** A chunk grows, and {@link SizedCache} needs the size at which it was added. */
    private record Entry(Chunk chunk, int byteCount) {}

    private static final class Chunk {
        final ViewDependencies dependencies;
        final @Nullable RenderedEvent[] events = new RenderedEvent[CHUNK_LENGTH];
        final BitSet renderedIndexes = new BitSet(CHUNK_LENGTH);

        int byteCount = CHUNK_LENGTH * Long.BYTES;

        @Nullable
        WholeChunk whole;

        Chunk(ViewDependencies dependencies) {
            this.dependencies = dependencies;
        }
    }

    /** Returns the event at {@code position}, or null if timelines do not show it. */
    @Nullable
    RenderedEvent getEvent(RoomView view, int position) {
        Chunk chunk = openChunk(view, position);
        int index = position % CHUNK_LENGTH;
        if (!chunk.renderedIndexes.get(index)) {
            ShownEvent shown = view.showEvent(position, chunk.dependencies);
            if (shown != null) {
                RenderedEvent event = EventRenderer.renderEvent(view, shown, chunk.dependencies);
                chunk.events[index] = event;

                chunk.byteCount += event.json().length + EVENT_OVERHEAD_BYTES;
            }
            chunk.renderedIndexes.set(index);
            storeChunk(view, position, chunk);
        }
        return chunk.events[index];
    }

    /** Returns the chunk if it shows an event and all its events are rendered. Their size could be too great to do so here. */
    @Nullable
    WholeChunk findWholeChunk(RoomView view, int chunkNumber) {
        int position = chunkNumber * CHUNK_LENGTH;
        if (position + CHUNK_LENGTH > view.getRoom().getLength()) {
            return null;
        }
        Chunk chunk = openChunk(view, position);
        if (chunk.whole == null && chunk.renderedIndexes.cardinality() == CHUNK_LENGTH) {
            List<RenderedEvent> events =
                    Arrays.stream(chunk.events).filter(Objects::nonNull).toList();
            if (!events.isEmpty()) {
                chunk.whole = new WholeChunk(
                        events, WholeChunk.findStatePositions(view.getRoom(), position, position + CHUNK_LENGTH));
                // The deflated form takes about a third.
                chunk.byteCount += chunk.whole.json.length * 4 / 3;
                storeChunk(view, position, chunk);
            }
        }
        return chunk.whole;
    }

    private Chunk openChunk(RoomView view, int position) {
        Entry entry = entries.get(view.getRoom().getNumber(), position / CHUNK_LENGTH);
        return entry != null && view.isUnchanged(entry.chunk.dependencies)
                ? entry.chunk
                : new Chunk(view.createDependencies());
    }

    private void storeChunk(RoomView view, int position, Chunk chunk) {
        entries.put(view.getRoom().getNumber(), position / CHUNK_LENGTH, new Entry(chunk, chunk.byteCount));
    }
}
