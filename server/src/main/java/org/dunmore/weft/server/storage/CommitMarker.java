package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file that records, outside the write-ahead log, how far that log has been synced. It is overwritten after each sync
 * and is itself synced only at a start and a stop. So it never exceeds an intact log, and costs a commit no second sync.
 */
final class CommitMarker implements AutoCloseable {
    static final String FILE_NAME = "CONFIRMED";

    private static final int PAYLOAD_BYTES = 2 * Long.BYTES;

    /**
     * The stored values.
     *
     * @param sequenceNumber RocksDB's sequence number of the last synced write
     * @param directoryStamp the value of {@link #readDirectoryStamp} at that time
     */
    record Content(long sequenceNumber, long directoryStamp) {
        private ByteBuffer encode() {
            ByteBuffer buffer = ByteBuffer.allocate(PAYLOAD_BYTES + Integer.BYTES)
                    .putLong(sequenceNumber)
                    .putLong(directoryStamp);
            CRC32C checksum = new CRC32C();
            checksum.update(buffer.array(), 0, PAYLOAD_BYTES);
            return buffer.putInt((int) checksum.getValue()).flip();
        }
    }

    /** Under C1, the Java code of a {@code FileChannel} write costs more than twice its system call. */
    private final RandomAccessFile markerFile;

    private final long directoryStamp;

    CommitMarker(Path directory) throws IOException {
        directoryStamp = readDirectoryStamp(directory);
        markerFile = new RandomAccessFile(directory.resolve(FILE_NAME).toFile(), "rw");
    }

    /** Returns null if the file is missing or damaged. */
    static @Nullable Content readContent(Path directory) throws IOException {
        ByteBuffer stored = ByteBuffer.wrap(DataDirectories.readIfIntact(directory.resolve(FILE_NAME)));
        if (stored.limit() != PAYLOAD_BYTES + Integer.BYTES) {
            return null;
        }
        Content content = new Content(stored.getLong(0), stored.getLong(Long.BYTES));
        return content.encode().equals(stored) ? content : null;
    }

    /** Returns a value that no copy of {@code directory} has: the inode change time of a file that is never rewritten. */
    static long readDirectoryStamp(Path directory) throws IOException {
        return ((FileTime) Files.getAttribute(directory.resolve("IDENTITY"), "unix:ctime")).to(TimeUnit.NANOSECONDS);
    }

    /** Replaces a lost file. Without its stamp, the directory counts as a copy. */
    static void recreateFile(Path directory, long sequenceNumber) throws IOException {
        Files.deleteIfExists(directory.resolve(FILE_NAME));
        Files.write(
                directory.resolve(FILE_NAME),
                new Content(sequenceNumber, 0).encode().array());
    }

    /** Makes files that this program has moved into {@code directory} not count as a copy. */
    static void renewStamp(Path directory) throws IOException {
        Content content = readContent(directory);
        if (content != null) {
            try (CommitMarker marker = new CommitMarker(directory)) {
                marker.writeSequenceNumber(content.sequenceNumber);
            }
        }
    }

    void writeSequenceNumber(long sequenceNumber) throws IOException {
        markerFile.seek(0);
        markerFile.write(new Content(sequenceNumber, directoryStamp).encode().array());
    }

    void syncFile() throws IOException {
        markerFile.getChannel().truncate(PAYLOAD_BYTES + Integer.BYTES).force(true);
    }

    @Override
    public void close() throws IOException {
        try (markerFile) {
            syncFile();
        }
    }
}
