package org.dunmore.weft.server.storage;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;
import org.dunmore.weft.server.config.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * Makes the end of the write-ahead log durable in a file that is overwritten in place. A sync of the log itself also
 * commits its length in the file system's journal, which takes a second flush and 13 kB. See journal/slow-disks.md.
 *
 * <p>A record holds bytes of a log with their offset, and starts on a page of its own, so a torn write damages no earlier
 * one. Records are overwritten only after a sync of the log. An outdated record still equals its part of the log. The file
 * exists only while the database is open, and after a crash. The caller serializes all calls.
 */
final class SyncRing implements AutoCloseable {
    static final String FILE_NAME = "RECENT";

    private static final int PAGE_BYTES = 4096;
    private static final int FILE_BYTES = 64 * PAGE_BYTES;

    /** Writing more twice would cost as much as a sync of the log. */
    private static final int MAX_RECORD_BYTES = 4 * PAGE_BYTES;

    /** A checksum of the rest, the length of the bytes, the number of their log, and their offset in it. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

    private final Path directory;
    private final RandomAccessFile ringFile;

    /** The log that took the last write, or null if that is not known. */
    private @Nullable RandomAccessFile logFile;

    private long logNumber;
    private long logLength;

    /** The bytes of {@link #logFile} that are durable in it or in the ring, or -1 before its first sync. */
    private long durableLength = -1;

    private int ringOffset;
    private int usedBytes = FILE_BYTES;

    /** Call {@link #deleteFile} first. A new file avoids a defective sector. */
    SyncRing(Path directory) throws IOException {
        this.directory = directory;
        ringFile = new RandomAccessFile(directory.resolve(FILE_NAME).toFile(), "rwd");
        try {
            eraseRecords();
            DurableFiles.syncPath(directory);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Writes the bytes that a power loss has taken from the logs of a closed database. Changes no file if there are none. */
    static void restoreLogs(Path directory) throws IOException {
        if (Files.notExists(directory.resolve(FILE_NAME))) {
            return;
        }
        byte[] ring = new byte[FILE_BYTES];
        for (int offset = 0; offset < FILE_BYTES; offset += PAGE_BYTES) {
            // An unreadable sector fails only the checksum of its own record.
            var _ = MirroredFile.readPage(directory.resolve(FILE_NAME), offset, ring, offset, PAGE_BYTES);
        }
        for (int offset = 0; offset < FILE_BYTES; offset += PAGE_BYTES) {
            ByteBuffer header = ByteBuffer.wrap(ring, offset, HEADER_BYTES);
            int checksum = header.getInt();
            int length = header.getInt();
            int startIndex = offset + HEADER_BYTES;
            if (length > 0
                    && length <= FILE_BYTES - startIndex
                    && checksum == computeChecksum(ring, offset, HEADER_BYTES + length)) {
                Path log = directory.resolve(String.format(Locale.ROOT, "%06d.log", header.getLong()));
                restoreRange(log, header.getLong(), Arrays.copyOfRange(ring, startIndex, startIndex + length));
            }
        }
    }

    private static void restoreRange(Path log, long offset, byte[] bytes) throws IOException {
        byte[] stored = new byte[bytes.length];
        if (Files.exists(log)
                && Files.size(log) >= offset
                && !(MirroredFile.readPage(log, offset, stored, 0, stored.length) && Arrays.equals(stored, bytes))) {
            MirroredFile.writeBytes(log, offset, bytes);
            DurableFiles.syncPath(log);
        }
    }

    /** Call it before each write to the log. */
    void prepareWrite() throws IOException {
        List<Path> logs = logFile == null ? DataFile.LOG.listFiles(directory) : List.of();
        if (!logs.isEmpty()) {
            String name = String.valueOf(logs.getLast().getFileName());
            logNumber = Long.parseLong(name, 0, name.indexOf('.'), 10);
            try {
                logFile = new RandomAccessFile(logs.getLast().toFile(), "r");
                logLength = logFile.length();
            } catch (FileNotFoundException _) {
                // A flush has just deleted the log, so the next commit syncs its successor.
            }
        }
    }

    /** Call it after each write of a batch of {@code batchBytes}. A log that has not grown by those was replaced. */
    void recordWrite(long batchBytes) throws IOException {
        long formerLength = logLength;
        logLength = logFile == null ? 0 : logFile.length();
        if (logLength - formerLength < batchBytes) {
            closeLog();
        }
    }

    /** Returns whether all writes are durable now. If not, the caller must sync all logs, and then call {@link #recordLogSync}. */
    boolean syncWrites() {
        long length = logLength - durableLength;
        if (logFile == null
                || durableLength < 0
                || HEADER_BYTES + length > Math.min(MAX_RECORD_BYTES, FILE_BYTES - ringOffset)) {
            return false;
        }
        int recordBytes = HEADER_BYTES + (int) length;
        ByteBuffer record = ByteBuffer.allocate(Math.ceilDiv(recordBytes, PAGE_BYTES) * PAGE_BYTES);
        record.putInt(0).putInt((int) length).putLong(logNumber).putLong(durableLength);
        try {
            logFile.seek(durableLength);
            logFile.readFully(record.array(), HEADER_BYTES, (int) length);
            record.putInt(0, computeChecksum(record.array(), 0, recordBytes));
            usedBytes = Math.max(usedBytes, ringOffset + record.capacity());
            ringFile.seek(ringOffset);
            ringFile.write(record.array());
        } catch (IOException _) {
            // The sync of the log reports a fault of the disk.
            return false;
        }
        ringOffset += record.capacity();
        durableLength = logLength;
        return true;
    }

    void recordLogSync() {
        durableLength = logFile == null ? -1 : logLength;
        ringOffset = 0;
    }

    /** Overwrites all records, which may hold erased content. Call it only after {@link #recordLogSync}. */
    void eraseRecords() throws IOException {
        // The page cache writes a large folio as a whole, and a large write would create one.
        byte[] page = new byte[PAGE_BYTES];
        try (RandomAccessFile file =
                new RandomAccessFile(directory.resolve(FILE_NAME).toFile(), "rw")) {
            for (int offset = 0; offset < usedBytes; offset += PAGE_BYTES) {
                file.write(page);
            }
            file.getFD().sync();
        }
        usedBytes = 0;
    }

    /** The logs must be synced or flushed. */
    static void deleteFile(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(FILE_NAME));
    }

    @Override
    public void close() throws IOException {
        try (ringFile) {
            closeLog();
        }
    }

    private void closeLog() throws IOException {
        try (var _ = logFile) {
            logFile = null;
            durableLength = -1;
        }
    }

    private static int computeChecksum(byte[] bytes, int recordOffset, int recordBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, recordOffset + Integer.BYTES, recordBytes - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
