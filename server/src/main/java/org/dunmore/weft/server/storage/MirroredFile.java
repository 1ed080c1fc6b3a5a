package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.server.config.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file and its copy. The copy consists of pages that each end in a checksum, so it shows which of the two
 * is damaged where they differ. Thread-safe; no call holds the lock for longer than one chunk.
 */
final class MirroredFile {
    private static final int PAGE_BYTES = 4096;
    private static final int PAYLOAD_BYTES = PAGE_BYTES - Integer.BYTES;
    private static final int CHUNK_PAGE_COUNT = 16;
    private static final int CHUNK_BYTES = CHUNK_PAGE_COUNT * PAYLOAD_BYTES;
    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

    private final Path original;
    private final Path copy;
    private final int nameHash;

    /** Covers the bytes of the last page. They are not read again, because the original may be damaged by then. */
    private CRC32C tailChecksum = new CRC32C();

    /** The bytes of the original that the copy should hold. */
    private long copiedLength;

    /** The {@link Writeback} slices of the copy that the device has. Two threads may write one twice. */
    private volatile long writtenSliceCount;

    private @Nullable RandomAccessFile input;
    private @Nullable RandomAccessFile output;
    private boolean deleted;

    MirroredFile(Path original, Path copy) {
        this.original = original;
        this.copy = copy;
        nameHash = String.valueOf(original.getFileName()).hashCode();
        copiedLength = readCopiedLength();
        writtenSliceCount = copiedLength / Writeback.SLICE_BYTES;
    }

    /** Passes the next complete slice of the copy to the device, and returns false if there is none. */
    boolean writeBackSlice() throws IOException {
        long sliceIndex = writtenSliceCount;
        synchronized (this) {
            if (deleted || sliceIndex >= copiedLength / Writeback.SLICE_BYTES) {
                return false;
            }
        }
        writtenSliceCount = sliceIndex + 1;
        Writeback.writeSlice(copy, sliceIndex);
        return true;
    }

    /** Returns the length that the original has according to the size of the copy. */
    long readCopiedLength() {
        long size = copy.toFile().length();
        return size / PAGE_BYTES * PAYLOAD_BYTES + Math.max(0, size % PAGE_BYTES - Integer.BYTES);
    }

    /** Returns a negative number if the original is shorter than its copy. */
    long countUncopiedBytes() {
        return original.toFile().length() - readCopiedLength();
    }

    /** Copies the new bytes of the original, and returns whether there were any. The files stay open. */
    boolean copyNewBytes() throws IOException {
        int byteCount = copyChunk();
        boolean hasCopied = byteCount > 0;
        while (byteCount == CHUNK_BYTES) {
            byteCount = copyChunk();
        }
        return hasCopied;
    }

    /** Compares the two files. With {@code repair}, rewrites each damaged page from the other. Stops when {@code proceed} is false. */
    Comparison comparePages(boolean repair, BooleanSupplier proceed) throws IOException {
        Comparison result = new Comparison();
        long pageIndex = 0;
        while (compareChunk(pageIndex, repair, result) && proceed.getAsBoolean()) {
            pageIndex += CHUNK_PAGE_COUNT;
        }
        if (repair && result.damagedPageCount > 0) {
            DurableFiles.syncPath(original);
            DurableFiles.syncPath(requireNonNull(original.toAbsolutePath().getParent()));
        }
        return result;
    }

    /** Returns up to {@code maxLength} bytes: from each intact page of the copy if {@code usesCopy}, and else from the original. */
    byte[] readRange(long offset, int maxLength, boolean usesCopy) throws IOException {
        long fileLength = Math.max(original.toFile().length(), usesCopy ? readCopiedLength() : 0);
        byte[] result = new byte[Math.clamp(fileLength - offset, 0, maxLength)];
        byte[] page = new byte[PAGE_BYTES];
        for (int size = 0; size < result.length; ) {
            long pageIndex = (offset + size) / PAYLOAD_BYTES;
            int length = usesCopy ? readBytes(copy, pageIndex * PAGE_BYTES, page) - Integer.BYTES : 0;
            byte[] content = new byte[PAYLOAD_BYTES];
            boolean isValid = isValidPage(pageIndex, page, 0, length);
            if (!isValid || length < PAYLOAD_BYTES) {
                readBytes(original, pageIndex * PAYLOAD_BYTES, content);
            }
            System.arraycopy(page, 0, content, 0, isValid ? length : 0);
            int pageOffset = (int) ((offset + size) % PAYLOAD_BYTES);
            int byteCount = Math.min(result.length - size, PAYLOAD_BYTES - pageOffset);
            System.arraycopy(content, pageOffset, result, size, byteCount);
            size += byteCount;
        }
        return result;
    }

    synchronized void deleteCopy() throws IOException {
        deleted = true;
        closeFiles();
        Files.deleteIfExists(copy);
    }

    synchronized void closeFiles() throws IOException {
        try (var _ = input;
                var _ = output) {
            input = null;
            output = null;
        }
    }

    /** Returns whether another program has deleted or truncated the copy since this instance last saw it. */
    synchronized boolean detectShortenedCopy() throws IOException {
        boolean isShortened = !deleted && readCopiedLength() < copiedLength;
        if (isShortened) {
            closeCopy();
        }
        return isShortened;
    }

    /** The original stays open, because RocksDB may be appending to it although it was deleted. */
    private void closeCopy() throws IOException {
        try (var _ = output) {
            output = null;
            copiedLength = readCopiedLength();
        }
    }

    private synchronized int copyChunk() throws IOException {
        if (deleted) {
            return 0;
        }
        try {
            input = input != null ? input : new RandomAccessFile(original.toFile(), "r");
            if (output == null) {
                output = new RandomAccessFile(copy.toFile(), "rw");
                readTail(output);
            }
            return appendChunk(input, output);
        } catch (IOException e) {
            closeCopy();
            throw e;
        }
    }

    private int appendChunk(RandomAccessFile source, RandomAccessFile target) throws IOException {
        Buffers buffers = BUFFERS.get();
        source.seek(copiedLength);
        int byteCount = source.read(buffers.content);
        if (byteCount <= 0) {
            return 0;
        }
        target.seek(copiedLength / PAYLOAD_BYTES * PAGE_BYTES + copiedLength % PAYLOAD_BYTES);
        int size = 0;
        for (int offset = 0; offset < byteCount; ) {
            int pageOffset = (int) (copiedLength % PAYLOAD_BYTES);
            if (pageOffset == 0) {
                tailChecksum = startChecksum(nameHash, copiedLength / PAYLOAD_BYTES);
            }
            int length = Math.min(byteCount - offset, PAYLOAD_BYTES - pageOffset);
            tailChecksum.update(buffers.content, offset, length);
            System.arraycopy(buffers.content, offset, buffers.pages, size, length);
            ByteWriter.putInt(buffers.pages, size + length, (int) tailChecksum.getValue());
            size += length + Integer.BYTES;
            offset += length;
            copiedLength += length;
        }
        target.write(buffers.pages, 0, size);
        return byteCount;
    }

    /** Continues after the last page of the copy, or replaces that page if it is damaged. */
    private void readTail(RandomAccessFile file) throws IOException {
        long pageIndex = file.length() / PAGE_BYTES;
        byte[] page = BUFFERS.get().pages;
        int length = readBytes(copy, pageIndex * PAGE_BYTES, page) - Integer.BYTES;
        copiedLength = pageIndex * PAYLOAD_BYTES;
        if (isValidPage(pageIndex, page, 0, length)) {
            tailChecksum = startChecksum(nameHash, pageIndex);
            tailChecksum.update(page, 0, length);
            copiedLength += length;
        } else if (file.length() > pageIndex * PAGE_BYTES) {
            file.setLength(pageIndex * PAGE_BYTES);
        }
    }

    /** Returns whether the copy has the page {@code firstPageIndex}. */
    private synchronized boolean compareChunk(long firstPageIndex, boolean repair, Comparison result)
            throws IOException {
        long size = Math.min(CHUNK_PAGE_COUNT * PAGE_BYTES, copy.toFile().length() - firstPageIndex * PAGE_BYTES);
        if (deleted || size <= 0) {
            return false;
        }
        byte[] pages = BUFFERS.get().pages;
        byte[] content = BUFFERS.get().content;
        int pagesLength = readBytes(copy, firstPageIndex * PAGE_BYTES, pages);
        int contentLength = readBytes(original, firstPageIndex * PAYLOAD_BYTES, content);
        for (int start = 0; start + Integer.BYTES < size; start += PAGE_BYTES) {
            long pageIndex = firstPageIndex + start / PAGE_BYTES;
            int length = (int) Math.min(PAGE_BYTES, size - start) - Integer.BYTES;
            int offset = start / PAGE_BYTES * PAYLOAD_BYTES;
            // One unreadable sector fails the read of its whole chunk.
            boolean hasContent = offset + length <= contentLength
                    || readPage(original, pageIndex * PAYLOAD_BYTES, content, offset, length);
            boolean hasPage =
                    start < pagesLength || readPage(copy, pageIndex * PAGE_BYTES, pages, start, length + Integer.BYTES);
            if (!hasPage || !isValidPage(pageIndex, pages, start, length)) {
                result.damagedCopyPageCount++;
                if (repair && hasContent) {
                    byte[] page = Arrays.copyOfRange(content, offset, offset + length + Integer.BYTES);
                    ByteWriter.putInt(page, length, computeChecksum(pageIndex, page, 0, length));
                    writeBytes(copy, pageIndex * PAGE_BYTES, page);
                }
            } else if (!hasContent || !Arrays.equals(pages, start, start + length, content, offset, offset + length)) {
                result.damagedPageCount++;
                if (repair) {
                    writeBytes(original, pageIndex * PAYLOAD_BYTES, Arrays.copyOfRange(pages, start, start + length));
                    if (!readPage(original, pageIndex * PAYLOAD_BYTES, content, offset, length)) {
                        throw new DamagedFileException(
                                "page " + pageIndex + " of " + original + " is unreadable after its repair");
                    }
                }
            }
        }
        return true;
    }

    private boolean isValidPage(long pageIndex, byte[] pages, int offset, int length) {
        return length > 0
                && computeChecksum(pageIndex, pages, offset, length) == ByteReader.getInt(pages, offset + length);
    }

    private int computeChecksum(long pageIndex, byte[] bytes, int offset, int length) {
        CRC32C checksum = startChecksum(nameHash, pageIndex);
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** The checksum covers the page's location, to detect a write that the device has misdirected. */
    static CRC32C startChecksum(int nameHash, long pageIndex) {
        CRC32C checksum = new CRC32C();
        checksum.update(
                new ByteWriter(12).writeInt(nameHash).writeLong(pageIndex).toByteArray());
        return checksum;
    }

    /** Returns whether {@code length} bytes were readable. */
    static boolean readPage(Path path, long fileOffset, byte[] buffer, int bufferOffset, int length)
            throws IOException {
        byte[] page = new byte[length];
        int byteCount = readBytes(path, fileOffset, page);
        System.arraycopy(page, 0, buffer, bufferOffset, byteCount);
        return byteCount == length;
    }

    /** Returns the number of bytes read, which is 0 for a missing file or an unreadable sector. */
    static int readBytes(Path path, long offset, byte[] buffer) throws IOException {
        if (Files.notExists(path)) {
            return 0;
        }
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            int length = Math.clamp(file.length() - offset, 0, buffer.length);
            try {
                file.seek(offset);
                file.readFully(buffer, 0, length);
                return length;
            } catch (IOException _) {
                return 0;
            }
        }
    }

    static void writeBytes(Path path, long offset, byte[] bytes) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            file.write(bytes);
        }
    }

    /** The numbers of damaged or missing pages in the original and in the copy. */
    static final class Comparison {
        int damagedPageCount;
        int damagedCopyPageCount;
    }

    private static final class Buffers {
        final byte[] content = new byte[CHUNK_BYTES];

        /** A chunk that starts within a page has one more checksum. */
        final byte[] pages = new byte[CHUNK_PAGE_COUNT * PAGE_BYTES + Integer.BYTES];
    }
}
