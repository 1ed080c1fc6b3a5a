package org.dunmore.weft.server.client.render;

import java.util.BitSet;
import java.util.function.Consumer;
import org.dunmore.weft.core.collection.CacheBudget;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;
import org.jspecify.annotations.Nullable;

/** Single rendered events, which all readers share. A backlog goes through {@code ChunkCache}. See journal/sync.md. */
public final class RenderCache {
    public static final int CHUNK_LENGTH = 256;

    /** For state and history, which several clients read over minutes. */
    public static final int HISTORY_BYTES = 2 << 20;

    /** For sync pages. Their events are read within milliseconds, and a larger cache would have them all promoted. */
    public static final int PAGE_BYTES = 768 << 10;

    /** The record, its strings and the array header. */
    private static final int EVENT_OVERHEAD_BYTES = 192;

    private final Consumer<RenderCache> firstEntryListener;
    private final SizedCache<Entry> entries;
    private boolean hasEntries;

    /** A chunk grows, and {@link SizedCache} needs the size at which it was added. */
    private record Entry(Chunk chunk, int byteCount) {}

    private static final class Chunk {
        final ViewDependencies dependencies;
        final @Nullable RenderedEvent[] events = new RenderedEvent[CHUNK_LENGTH];
        final BitSet renderedIndexes = new BitSet(CHUNK_LENGTH);

        int byteCount = CHUNK_LENGTH * Long.BYTES;

        Chunk(ViewDependencies dependencies) {
            this.dependencies = dependencies;
        }
    }

    /** {@code firstEntryListener} runs whenever a new or cleared cache gets an entry. */
    public RenderCache(CacheBudget budget, int maxBytes, Consumer<RenderCache> firstEntryListener) {
        this.firstEntryListener = firstEntryListener;
        entries = budget.addCache(new SizedCache<>(maxBytes, Entry::byteCount));
    }

    public void clear() {
        hasEntries = false;
        entries.clear();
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

    private Chunk openChunk(RoomView view, int position) {
        Entry entry = entries.get(view.getRoom().getNumber(), position / CHUNK_LENGTH);
        return entry != null && view.isUnchanged(entry.chunk.dependencies)
                ? entry.chunk
                : new Chunk(view.createDependencies());
    }

    private void storeChunk(RoomView view, int position, Chunk chunk) {
        entries.put(view.getRoom().getNumber(), position / CHUNK_LENGTH, new Entry(chunk, chunk.byteCount));
        if (!hasEntries) {
            hasEntries = true;
            firstEntryListener.accept(this);
        }
    }
}
