package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * Repairs single pages of an append-only file that has no copy, with 3% of its size. Each <em>group</em> of the file has one
 * record: the covered length, a checksum of each page, a checksum of those, and the XOR of the group's <em>stripes</em>. That
 * restores any damaged pages with different offsets in their stripes. Thread-safe; no call holds the lock for longer than one group.
 */
final class ParityFile {
    private static final int PAGE_BYTES = 4096;
    private static final int STRIPE_BYTES = 16 * PAGE_BYTES;
    private static final int GROUP_PAGE_COUNT = 512;
    private static final int GROUP_BYTES = GROUP_PAGE_COUNT * PAGE_BYTES;
    private static final int HEADER_CHECKSUM_OFFSET = Integer.BYTES * (1 + GROUP_PAGE_COUNT);
    private static final int HEADER_BYTES = HEADER_CHECKSUM_OFFSET + Integer.BYTES;
    private static final int RECORD_BYTES = HEADER_BYTES + STRIPE_BYTES;

    private final Path original;
    private final Path parity;
    private final int nameHash;

    /** The bytes of the original that the records cover. */
    private volatile long coveredLength;

    private boolean deleted;

    ParityFile(Path original, Path parity) throws IOException {
        this.original = original;
        this.parity = parity;
        nameHash = String.valueOf(original.getFileName()).hashCode();
        long lastIndex = Math.max(0, parity.toFile().length() - 1) / RECORD_BYTES;
        coveredLength = lastIndex * GROUP_BYTES + getCoveredLength(lastIndex, readRecord(lastIndex));
    }

    /** Returns the size of the parity of a file with {@code originalBytes}, rounded up. */
    static long estimateBytes(long originalBytes) {
        return Math.ceilDiv(originalBytes, GROUP_BYTES) * RECORD_BYTES;
    }

    /** Returns a negative number if the original has been truncated. */
    long countUncoveredBytes() {
        return original.toFile().length() - coveredLength;
    }

    void coverNewBytes() throws IOException {
        long length = original.toFile().length();
        for (long index = coveredLength / GROUP_BYTES;
                coveredLength < length && index * GROUP_BYTES < length;
                index++) {
            checkGroup(index, false, true);
        }
    }

    /** Returns the number of pages that the parity can restore. With {@code repair}, rewrites them and each damaged record. */
    int checkPages(boolean repair, BooleanSupplier proceed) throws IOException {
        int pageCount = 0;
        for (long index = 0; index * GROUP_BYTES < coveredLength && proceed.getAsBoolean(); index++) {
            pageCount += checkGroup(index, repair, repair);
        }
        return pageCount;
    }

    synchronized void deleteFile() throws IOException {
        deleted = true;
        Files.deleteIfExists(parity);
    }

    /** Returns the number of restorable pages. A group with any other damage keeps its record. */
    private synchronized int checkGroup(long index, boolean writesPages, boolean writesRecord) throws IOException {
        if (deleted || Files.notExists(original)) {
            return 0;
        }
        byte[] record = readRecord(index);
        int length = getCoveredLength(index, record);
        long startOffset = index * GROUP_BYTES;
        byte[] content = new byte[Math.clamp(original.toFile().length() - startOffset, length, GROUP_BYTES)];
        boolean isIntact = readContent(startOffset, content) <= length;
        List<Integer> restoredOffsets = new ArrayList<>();
        byte[] current = encodeRecord(index, content, length);
        for (int offset = 0; offset < length; offset += PAGE_BYTES) {
            int checksum = ByteReader.getInt(record, getChecksumOffset(offset));
            int endOffset = Math.min(length, offset + PAGE_BYTES);
            // A truncated page that ended in zeros has the right checksum.
            if (checksum != ByteReader.getInt(current, getChecksumOffset(offset))
                    || startOffset + endOffset > original.toFile().length()) {
                for (int byteOffset = offset; byteOffset < endOffset; byteOffset++) {
                    int parityOffset = HEADER_BYTES + byteOffset % STRIPE_BYTES;
                    content[byteOffset] ^= (byte) (record[parityOffset] ^ current[parityOffset]);
                }
                if (checksum == computeChecksum(index, content, offset, endOffset)) {
                    restoredOffsets.add(offset);
                } else {
                    isIntact = false;
                }
            }
        }
        if (writesPages && !restoredOffsets.isEmpty()) {
            writePages(startOffset, content, length, restoredOffsets);
        }
        if (writesRecord && isIntact && content.length > 0) {
            byte[] updated = restoredOffsets.isEmpty() && content.length == length
                    ? current
                    : encodeRecord(index, content, content.length);
            if (!Arrays.equals(updated, record)) {
                MirroredFile.writeBytes(
                        parity,
                        index * RECORD_BYTES,
                        Arrays.copyOf(updated, HEADER_BYTES + Math.min(content.length, STRIPE_BYTES)));
            }
            coveredLength = Math.max(coveredLength, startOffset + content.length);
        }
        return restoredOffsets.size();
    }

    /** Returns the end offset in {@code content} of the last unreadable page, or 0. Such a page is left as zeros. */
    private int readContent(long startOffset, byte[] content) throws IOException {
        int endOffset = 0;
        if (MirroredFile.readBytes(original, startOffset, content) < content.length) {
            for (int offset = 0; offset < content.length; offset += PAGE_BYTES) {
                int length = Math.min(PAGE_BYTES, content.length - offset);
                if (!MirroredFile.readPage(original, startOffset + offset, content, offset, length)) {
                    endOffset = offset + length;
                }
            }
        }
        return endOffset;
    }

    /** Does not create the original again if RocksDB has just deleted it. */
    private void writePages(long startOffset, byte[] content, int length, List<Integer> offsets) throws IOException {
        try (FileChannel channel = FileChannel.open(original, StandardOpenOption.WRITE)) {
            for (int offset : offsets) {
                ByteBuffer page = ByteBuffer.wrap(content, offset, Math.min(PAGE_BYTES, length - offset));
                while (page.hasRemaining()) {
                    channel.write(page, startOffset + page.position());
                }
            }
            channel.force(true);
        } catch (NoSuchFileException _) {
            // An obsolete file needs no repair.
        }
    }

    private byte[] readRecord(long index) throws IOException {
        byte[] record = new byte[RECORD_BYTES];
        MirroredFile.readBytes(parity, index * RECORD_BYTES, record);
        return record;
    }

    /** Returns 0 for a missing or damaged header. */
    private int getCoveredLength(long index, byte[] record) {
        return computeChecksum(index, record, 0, HEADER_CHECKSUM_OFFSET)
                        == ByteReader.getInt(record, HEADER_CHECKSUM_OFFSET)
                ? ByteReader.getInt(record, 0)
                : 0;
    }

    private byte[] encodeRecord(long index, byte[] content, int length) {
        byte[] record = new byte[RECORD_BYTES];
        ByteWriter.putInt(record, 0, length);
        for (int offset = 0; offset < length; offset += PAGE_BYTES) {
            int endOffset = Math.min(length, offset + PAGE_BYTES);
            ByteWriter.putInt(record, getChecksumOffset(offset), computeChecksum(index, content, offset, endOffset));
            int parityOffset = HEADER_BYTES + offset % STRIPE_BYTES;
            for (int byteOffset = offset; byteOffset < endOffset; byteOffset++) {
                record[parityOffset++] ^= content[byteOffset];
            }
        }
        ByteWriter.putInt(record, HEADER_CHECKSUM_OFFSET, computeChecksum(index, record, 0, HEADER_CHECKSUM_OFFSET));
        return record;
    }

    private static int getChecksumOffset(int pageOffset) {
        return Integer.BYTES * (1 + pageOffset / PAGE_BYTES);
    }

    /** The checksum covers the group's location, so that a misdirected record repairs no other group. */
    private int computeChecksum(long index, byte[] bytes, int startOffset, int endOffset) {
        CRC32C checksum = MirroredFile.startChecksum(nameHash, index);
        checksum.update(bytes, startOffset, endOffset - startOffset);
        return (int) checksum.getValue();
    }
}
