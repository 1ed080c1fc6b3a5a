package org.dunmore.weft.server.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the intact data blocks of a RocksDB table file without its index, which RocksDB itself cannot. A block is a list of
 * prefix-compressed entries and their restart offsets, plain or in LZ4, followed by a compression type and a checksum.
 */
final class TableFileReader {
    private static final int UNCOMPRESSED = 0;
    private static final int LZ4 = 4;
    private static final int TRAILER_BYTES = 5;
    private static final int RESTART_INTERVAL = 16;
    private static final int MAX_BLOCK_BYTES = 1 << 20;
    private static final int TYPE_CHECKSUM_FACTOR = 0x6B9083D9;

    /** The distance of the file's salt from the end of its footer. */
    private static final int FOOTER_SALT_DISTANCE = 44;

    /**
     * Bytes that parse as a block.
     *
     * @param salt the random number of the file with which the checksum would be valid
     */
    private record Block(int startOffset, int endOffset, int salt) {}

    private final byte[] file;
    private final ByteBuffer numbers;

    private TableFileReader(byte[] file) {
        this.file = file;
        numbers = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    }

    /**
     * Visits the rows of the intact blocks, and returns the parts of {@code tableRange} that the other blocks held. A block is
     * intact if it agrees on the salt with the footer or with another block.
     */
    static List<WriteRange> readRows(byte[] file, WriteRange tableRange, Consumer<RowVersion> visitor) {
        TableFileReader reader = new TableFileReader(file);
        Integer footerSalt =
                file.length < FOOTER_SALT_DISTANCE ? null : reader.numbers.getInt(file.length - FOOTER_SALT_DISTANCE);
        List<Block> intactBlocks =
                reader.findBlocks().stream().collect(Collectors.groupingBy(Block::salt)).values().stream()
                        .filter(blocks -> blocks.size() > 1 || Objects.equals(footerSalt, blocks.getFirst().salt))
                        .max(Comparator.comparingInt(blocks -> blocks.stream()
                                .mapToInt(block -> block.endOffset - block.startOffset)
                                .sum()))
                        .orElse(List.of());
        List<WriteRange> lostRanges = new ArrayList<>();
        byte[] nextKey = tableRange.startKey();
        int nextOffset = 0;
        for (Block block : intactBlocks) {
            List<RowVersion> rows = new ArrayList<>();
            reader.parseBlock(block.startOffset, file[block.endOffset - TRAILER_BYTES], rows);
            rows.forEach(visitor);
            if (block.startOffset != nextOffset) {
                lostRanges.add(new WriteRange(nextKey, rows.getFirst().key(), tableRange.maxSequenceNumber()));
            }
            nextKey = WriteRange.getSuccessor(rows.getLast().key());
            nextOffset = block.endOffset;
        }
        if (Arrays.compareUnsigned(nextKey, tableRange.endKey()) < 0) {
            lostRanges.add(new WriteRange(nextKey, tableRange.endKey(), tableRange.maxSequenceNumber()));
        }
        return lostRanges;
    }

    /** A damaged block can parse with a wrong length, so the search skips only a block whose salt has occurred before. */
    private List<Block> findBlocks() {
        List<Block> blocks = new ArrayList<>();
        Set<Integer> salts = new HashSet<>();
        for (int offset = 0; offset < file.length; ) {
            // The first entry shares no prefix, and a compressed block starts with a positive length.
            Block block = parseBlock(offset, file[offset] == 0 ? UNCOMPRESSED : LZ4, new ArrayList<>());
            if (block != null) {
                blocks.add(block);
            }
            offset = block == null || salts.add(block.salt) ? offset + 1 : block.endOffset;
        }
        return blocks;
    }

    private @Nullable Block parseBlock(int offset, int type, List<RowVersion> rows) {
        try {
            int end = type == LZ4 ? parseCompressedEntries(offset, rows) : parseEntries(file, offset, rows);
            if (rows.isEmpty() || file[end] != type) {
                return null;
            }
            int checksum =
                    (int) Hashing.xxh3_64().hashBytesToLong(file, offset, end - offset) ^ (type * TYPE_CHECKSUM_FACTOR);
            return new Block(offset, end + TRAILER_BYTES, (numbers.getInt(end + 1) - checksum) ^ offset);
        } catch (IOException | MalformedDataException | IndexOutOfBoundsException | IllegalArgumentException _) {
            return null;
        }
    }

    /** Returns the end offset. */
    private int parseCompressedEntries(int offset, List<RowVersion> rows) throws IOException {
        // Tests that need no exception or decompressor: a short length, and a first literal of 0.
        int tokenOffset = offset + 1;
        while (file[tokenOffset - 1] < 0 && tokenOffset - offset < 3) {
            tokenOffset++;
        }
        int literalOffset = tokenOffset + 1;
        boolean hasLengthByte = (file[tokenOffset] & 0xF0) == 0xF0;
        while (hasLengthByte && file[tokenOffset - 1] >= 0) {
            hasLengthByte = file[literalOffset++] == (byte) 0xFF;
        }
        if (file[tokenOffset - 1] < 0 || (file[tokenOffset] & 0xF0) == 0 || file[literalOffset] != 0) {
            return offset;
        }
        int length = new ByteReader(file, offset, file.length).readVarint(MAX_BLOCK_BYTES, "block length");
        ByteArrayInputStream input = new ByteArrayInputStream(file, tokenOffset, file.length - tokenOffset);
        try (InputStream content = new BlockLZ4CompressorInputStream(input)) {
            if (parseEntries(content.readNBytes(length), 0, rows) != length) {
                rows.clear();
            }
            return file.length - input.available();
        }
    }

    /** Returns the end offset. The first restart offset is 0, which no entry starts with. */
    private static int parseEntries(byte[] bytes, int offset, List<RowVersion> rows) {
        ByteReader reader = new ByteReader(bytes, offset, bytes.length);
        byte[] key = {};
        while (ByteReader.getInt(bytes, reader.getOffset()) != 0) {
            int sharedLength = reader.readVarint(key.length, "shared key length");
            int suffixLength = reader.readVarint(MAX_BLOCK_BYTES, "key length");
            int valueLength = reader.readVarint(MAX_BLOCK_BYTES, "value length");
            key = Arrays.copyOf(key, sharedLength + suffixLength);
            System.arraycopy(bytes, reader.skip(suffixLength), key, sharedLength, suffixLength);
            long tag = ByteBuffer.wrap(key).order(ByteOrder.LITTLE_ENDIAN).getLong(key.length - Long.BYTES);
            int type = (int) tag & 0xFF;
            if (type != RowVersion.DELETION && type != RowVersion.VALUE && type != RowVersion.BLOB_INDEX) {
                throw new MalformedDataException("entry type is " + type);
            }
            rows.add(new RowVersion(
                    Arrays.copyOf(key, key.length - Long.BYTES),
                    tag >>> Byte.SIZE,
                    type,
                    reader.readBytes(valueLength)));
        }
        return reader.getOffset() + Integer.BYTES * (Math.ceilDiv(rows.size(), RESTART_INTERVAL) + 1);
    }
}
