package org.dunmore.weft.server.client.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.IntStream;
import org.dunmore.weft.core.event.ContentForm;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** One stored {@link GramFilter} for each full block of a room's log, which lets a search skip that block. */
public record BlockFilters(KeyValueStore store) {
    public static final int BLOCK_EVENT_COUNT = 512;

    /** Bounds the time to build a filter at about 10 ms. Every search reads a block with more content. */
    private static final int MAX_BLOCK_CONTENT_BYTES = 512 << 10;

    /** The filter of texts such as links or codes would otherwise be as large as their stubs. */
    private static final int MAX_EVICTED_FILTER_BYTES = 4 << 10;

    public boolean hasFilter(Room room, int blockIndex) {
        return store.get(createKey(room, blockIndex)) != null;
    }

    /** Does nothing for a block with an evicted event, which each search then reads. */
    public void storeMissingFilter(Room room, int blockIndex) {
        int startPosition = blockIndex * BLOCK_EVENT_COUNT;
        if (!hasFilter(room, blockIndex)
                && IntStream.range(startPosition, startPosition + BLOCK_EVENT_COUNT)
                        .noneMatch(position -> room.getEvent(position).isEvicted())) {
            storeFilter(room, blockIndex);
        }
    }

    public void storeFilter(Room room, int blockIndex) {
        store.put(createKey(room, blockIndex), buildFilter(room, blockIndex));
    }

    /** Builds the filter of a block that is about to be evicted, and limits its size. */
    public void prepareEviction(Room room, int blockIndex) {
        storeMissingFilter(room, blockIndex);
        byte[] filter = store.get(createKey(room, blockIndex));
        if (filter != null && filter.length > MAX_EVICTED_FILTER_BYTES) {
            store.put(createKey(room, blockIndex), GramFilter.foldFilter(filter, MAX_EVICTED_FILTER_BYTES));
        }
    }

    public void deleteFilter(Room room, int blockIndex) {
        store.delete(createKey(room, blockIndex));
    }

    /** Returns false only if no event of the block matches {@code terms}. */
    boolean mayMatchBlock(Room room, int blockIndex, SearchTerms terms) {
        int[] hashes = terms.getGramHashes();
        byte[] filter = hashes.length == 0 ? null : store.get(createKey(room, blockIndex));
        return filter == null || GramFilter.mayContainAll(filter, hashes);
    }

    private static byte[] buildFilter(Room room, int blockIndex) {
        GramFilter filter = new GramFilter();
        int contentBytes = 0;
        for (int offset = 0; offset < BLOCK_EVENT_COUNT; offset++) {
            StoredEvent event = room.getEvent(blockIndex * BLOCK_EVENT_COUNT + offset);
            String property = MessageScan.PROPERTIES_BY_TYPE.get(event.getType());
            if (property != null) {
                PackedBody body = event.getPackedBody();
                contentBytes += body.getContentLength();
                if (contentBytes > MAX_BLOCK_CONTENT_BYTES) {
                    return GramFilter.encodeFullFilter();
                }
                filter.addText(TextFolding.foldText(readText(body, property)));
            }
        }
        return filter.encode();
    }

    /** Avoids parsing a plain message without escapes. Invalid content may then yield a text, which only adds n-grams. */
    private static String readText(PackedBody body, String property) {
        if (body.form() != ContentForm.VERBATIM) {
            String text = new String(body.buffer(), body.textOffset(), body.textLength(), UTF_8);
            if (text.indexOf('\\') < 0) {
                return text;
            }
        }
        return MessageScan.readText(body.toBody(), property);
    }

    private static byte[] createKey(Room room, int blockIndex) {
        return Table.SEARCH_FILTERS.createKey(room.getNumber(), blockIndex);
    }
}
