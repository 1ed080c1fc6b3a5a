package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.dunmore.weft.core.collection.SwapFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A swap file that is created at its first write and unlinked at once. No backup or restart sees it, and its space is freed
 * when it is closed or collected. It grows only while {@link GroupCommitter#RESUME_BYTES} stay free, so it never takes the
 * database's reserve.
 */
final class TemporarySwapFile implements SwapFile, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TemporarySwapFile.class);

    private final Path directory;
    private final LongSupplier freeBytes;
    private final Consumer<StorageException> readFailureListener;

    /** By slot. The file is never synced, so only a checksum reveals a write that the kernel has lost. */
    private final Int2IntMap checksums = new Int2IntOpenHashMap(0);

    private @Nullable RandomAccessFile file;
    private boolean hasLoggedFailure;

    TemporarySwapFile(Path directory, Consumer<StorageException> readFailureListener) {
        this(directory, directory.toFile()::getUsableSpace, readFailureListener);
    }

    TemporarySwapFile(Path directory, LongSupplier freeBytes, Consumer<StorageException> readFailureListener) {
        this.directory = directory;
        this.freeBytes = freeBytes;
        this.readFailureListener = readFailureListener;
    }

    @Override
    public boolean writePage(int slot, int[] values) {
        if (!checksums.containsKey(slot)
                && freeBytes.getAsLong() - (long) Integer.BYTES * values.length < GroupCommitter.RESUME_BYTES) {
            logWriteFailure("less than " + (GroupCommitter.RESUME_BYTES >> 20) + " MiB would stay free");
            return false;
        }
        byte[] bytes = new byte[Integer.BYTES * values.length];
        wrapBytes(bytes).put(values);
        try {
            if (file == null) {
                file = openUnlinkedFile();
            }
            file.seek(getOffset(slot));
            file.write(bytes);
        } catch (IOException e) {
            logWriteFailure(e.toString());
            return false;
        }
        checksums.put(slot, computeChecksum(bytes));
        return true;
    }

    @Override
    public void readPage(int slot, int[] values) {
        byte[] bytes = new byte[Integer.BYTES * values.length];
        try {
            requireNonNull(file).seek(getOffset(slot));
            file.readFully(bytes);
            if (computeChecksum(bytes) != checksums.get(slot)) {
                throw new IOException("page " + slot + " has a wrong checksum");
            }
        } catch (IOException e) {
            StorageException failure = new StorageException("cannot read the swap file in " + directory, e);
            readFailureListener.accept(failure);
            throw failure;
        }
        wrapBytes(bytes).get(values);
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            LOG.warn("cannot close the swap file in {}: {}", directory, e.toString());
        }
    }

    private void logWriteFailure(String cause) {
        if (!hasLoggedFailure) {
            hasLoggedFailure = true;
            LOG.warn("cannot write a swap file in {}, so state events stay in the heap: {}", directory, cause);
        }
    }

    private RandomAccessFile openUnlinkedFile() throws IOException {
        Path path = Files.createTempFile(directory, "weft-", ".swap");
        try {
            return new RandomAccessFile(path.toFile(), "rw");
        } finally {
            Files.delete(path);
        }
    }

    private static long getOffset(int slot) {
        return (long) slot * SLOT_LENGTH * Integer.BYTES;
    }

    private static IntBuffer wrapBytes(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asIntBuffer();
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
