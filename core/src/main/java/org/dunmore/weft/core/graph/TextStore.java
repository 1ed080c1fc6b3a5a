package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * The texts of one room that are not in their rows: long ones, and those of a large received pack.
 *
 * <p>Such a pack's texts are stored as the compressed block in which they came, which saves compressing them again. A
 * read decompresses the block and caches only the page that it needs, so that a reader who alternates among many blocks,
 * as the history after a split does, still decompresses a block only once for each page.
 */
final class TextStore {
    /** A longer text is stored under its own key, which bounds a segment at about 800 KiB. */
    static final int MAX_SHORT_TEXT_BYTES = 2048;

    /** Bounds the time to read one text at about a millisecond, or 5 ms in a frame that was crafted to be slow. */
    static final int MAX_BLOCK_BYTES = 1 << 20;

    /** Exceeds the number of pages in a block, so that a block's position plus a page's index identifies the page. */
    static final int MIN_BLOCK_EVENT_COUNT = 256;

    private static final int PAGE_BYTES = 16 << 10;
    private static final Compression COMPRESSION = new Compression(3, 0);

    private final KeyValueStore store;
    private final int roomNumber;
    private final RoomCaches caches;

    TextStore(KeyValueStore store, int roomNumber, RoomCaches caches) {
        this.store = store;
        this.roomNumber = roomNumber;
        this.caches = caches;
    }

    /** Returns whether a pack of {@code eventCount} new events should keep its texts in {@code block}. */
    static boolean isWorthStoring(Pack.TextBlock block, int eventCount) {
        return eventCount >= MIN_BLOCK_EVENT_COUNT
                && block.textBytes() <= MAX_BLOCK_BYTES
                && block.getEncodedLength() < block.textBytes();
    }

    /** Returns the offset in {@link #getPage} of the text at {@code blockOffset}. */
    static int getPageOffset(int blockOffset) {
        return blockOffset % PAGE_BYTES;
    }

    void storeLongText(int position, PackedBody body) {
        ByteWriter text = new ByteWriter(body.textLength());
        body.writeText(text);
        store.put(Table.LONG_TEXTS.createKey(roomNumber, position), text.getBuffer());
    }

    void replaceLongText(int position, PackedBody body) {
        if (body.textLength() > MAX_SHORT_TEXT_BYTES) {
            storeLongText(position, body);
        } else {
            store.delete(Table.LONG_TEXTS.createKey(roomNumber, position));
        }
    }

    /** See {@link FetchedChunks#getEntry}. */
    HistoryChunk.Entry getEvictedEntry(int position, boolean needsSignature) {
        return caches.fetchedChunks().getEntry(store, roomNumber, position, needsSignature);
    }

    byte[] getLongText(int position) {
        return requireNonNull(store.get(Table.LONG_TEXTS.createKey(roomNumber, position)));
    }

    void storeBlock(int blockPosition, Pack.TextBlock block) {
        store.put(Table.TEXT_BLOCKS.createKey(roomNumber, blockPosition), block.copyEncoded());
    }

    /** Returns the position of the last block at or before {@code position}, or -1. It may end before that. */
    int findBlockBefore(int position) {
        Integer blockPosition = store.findLast(
                Table.TEXT_BLOCKS.createKey(roomNumber),
                Table.TEXT_BLOCKS.createKey(roomNumber, position + 1),
                (key, _) -> Table.getKeyPart(key, 1));
        return blockPosition == null ? -1 : blockPosition;
    }

    /** Returns the position of the first block after {@code position}, or {@link Integer#MAX_VALUE}. */
    int findBlockAfter(int position) {
        List<byte[]> keys = store.listKeys(
                Table.TEXT_BLOCKS.createKey(roomNumber, position + 1), Table.TEXT_BLOCKS.createKey(roomNumber + 1), 1);
        return keys.isEmpty() ? Integer.MAX_VALUE : Table.getKeyPart(keys.getFirst(), 1);
    }

    /**
     * Overwrites with zeros every byte of a block to which none of its {@code events} points. The other texts keep their
     * offsets. No stored pack may still share the block.
     */
    void scrubBlock(int blockPosition, List<StoredEvent> events) {
        byte[] block = getBlock(blockPosition);
        byte[] scrubbed = new byte[block.length];
        events.forEach(event -> event.copyBlockText(block, scrubbed));
        ByteWriter value = new ByteWriter();
        COMPRESSION.writeBlock(scrubbed, 0, scrubbed.length, value);
        store.put(Table.TEXT_BLOCKS.createKey(roomNumber, blockPosition), value.toByteArray());
    }

    byte[] getEncodedBlock(int blockPosition) {
        return requireNonNull(store.get(Table.TEXT_BLOCKS.createKey(roomNumber, blockPosition)));
    }

    /** Returns a part of a block that holds the whole of the short text at {@code blockOffset}. */
    byte[] getPage(int blockPosition, int blockOffset) {
        int pageIndex = blockOffset / PAGE_BYTES;
        byte[] page = caches.textPages().get(roomNumber, blockPosition + pageIndex);
        if (page == null) {
            byte[] block = getBlock(blockPosition);
            int start = pageIndex * PAGE_BYTES;
            page = Arrays.copyOfRange(block, start, Math.min(block.length, start + PAGE_BYTES + MAX_SHORT_TEXT_BYTES));
            caches.textPages().put(roomNumber, blockPosition + pageIndex, page);
        }
        return page;
    }

    private byte[] getBlock(int blockPosition) {
        byte[] block = caches.textBlocks().get(roomNumber, blockPosition);
        if (block == null) {
            block = Compression.readBlock(new ByteReader(getEncodedBlock(blockPosition)), MAX_BLOCK_BYTES);
            caches.textBlocks().put(roomNumber, blockPosition, block);
        }
        return block;
    }
}
