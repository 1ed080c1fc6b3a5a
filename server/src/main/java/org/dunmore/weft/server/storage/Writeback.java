package org.dunmore.weft.server.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Passes bulk data to the device in small slices. A commit's sync waits behind all writes that the device has queued, and
 * the kernel would queue a whole file at once. It makes nothing durable, and so costs no flush. See journal/slow-disks.md.
 */
public final class Writeback {
    /** An SD card that writes 3 MB/s takes 44 ms for a slice. */
    public static final int SLICE_BYTES = 128 << 10;

    /** O_RDONLY | O_CLOEXEC */
    private static final int OPEN_FLAGS = 0x80000;

    /** SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER */
    private static final int SYNC_FLAGS = 7;

    private static final MethodHandle OPEN = linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle SYNC_FILE_RANGE =
            linkFunction("sync_file_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    /** The longest wait for commits, so that a steady stream of them starves no upload or purge. */
    private static final long MAX_YIELD_MILLIS = 100;

    private static final AtomicInteger RUNNING_COMMIT_COUNT = new AtomicInteger();

    private Writeback() {}

    /** Runs {@code commit}, for which new slices wait. */
    static void runFirst(Runnable commit) {
        RUNNING_COMMIT_COUNT.incrementAndGet();
        try {
            commit.run();
        } finally {
            RUNNING_COMMIT_COUNT.decrementAndGet();
        }
    }

    /**
     * Blocks until the device has taken the slice of {@code path} with {@code sliceIndex}. If it throws, the data may be
     * lost, and a later sync may not report that again.
     */
    public static void writeSlice(Path path, long sliceIndex) throws IOException {
        yieldToCommits();
        writeRange(path, sliceIndex * SLICE_BYTES, SLICE_BYTES);
    }

    /** Like {@link #writeSlice}, but does not wait for commits, which may be waiting for the caller. A {@code byteCount} of 0 reaches the file's end. */
    static void writeRange(Path path, long offset, long byteCount) throws IOException {
        int result = -1;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), OPEN_FLAGS);
            if (descriptor >= 0) {
                result = (int) SYNC_FILE_RANGE.invokeExact(descriptor, offset, byteCount, SYNC_FLAGS);
                var _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IOException("sync_file_range could not be called for " + path, e);
        }
        if (result != 0) {
            throw new IOException("cannot write " + path + " from offset " + offset + " to its device");
        }
    }

    static void yieldToCommits() {
        for (int waitMillis = 0; waitMillis < MAX_YIELD_MILLIS && RUNNING_COMMIT_COUNT.get() > 0; waitMillis++) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
