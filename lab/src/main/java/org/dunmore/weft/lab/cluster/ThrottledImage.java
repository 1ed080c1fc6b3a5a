package org.dunmore.weft.lab.cluster;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.LockSupport;
import org.dunmore.weft.lab.network.Libc;
import org.jspecify.annotations.Nullable;

/**
 * Shows an image file through FUSE, with the write rate and the flush latency of a slow device. Like an SD card, it serves
 * one request at a time. Reads are not slowed. Its thread ends when the mount does.
 */
final class ThrottledImage {
    private static final int O_RDWR_CLOEXEC = 0x80002;
    private static final int ENOSYS = 38;
    private static final int MAX_TRANSFER_BYTES = 128 << 10;
    private static final int PAGE_BYTES = 4096;
    private static final int REGULAR_FILE_MODE = 0100600;

    // The protocol version, operations and offsets of linux/fuse.h.
    private static final int MAJOR_VERSION = 7;
    private static final int MINOR_VERSION = 26;
    private static final int BIG_WRITES = 1 << 5;
    private static final int FORGET = 2;
    private static final int GETATTR = 3;
    private static final int OPEN = 14;
    private static final int READ = 15;
    private static final int WRITE = 16;
    private static final int STATFS = 17;
    private static final int RELEASE = 18;
    private static final int FSYNC = 20;
    private static final int FLUSH = 25;
    private static final int INIT = 26;
    private static final int INTERRUPT = 36;
    private static final int BATCH_FORGET = 42;
    private static final int TRANSFER_OFFSET_INDEX = 48;
    private static final int TRANSFER_SIZE_INDEX = 56;
    private static final int WRITE_DATA_INDEX = 80;
    private static final int REPLY_HEADER_BYTES = 16;

    private final ByteBuffer request = allocateBuffer();
    private final ByteBuffer reply = allocateBuffer();
    private volatile @Nullable DiskSpeed speed;
    private long idleNanos = System.nanoTime();

    /** Mounts {@code imageFile} at the new file {@code mountFile}, at full speed. */
    ThrottledImage(Path imageFile, Path mountFile) throws IOException {
        Files.createFile(mountFile);
        int descriptor;
        int result;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom("/dev/fuse"), O_RDWR_CLOEXEC);
            MemorySegment type = arena.allocateFrom("fuse");
            MemorySegment options = arena.allocateFrom(
                    "fd=%d,rootmode=%o,user_id=0,group_id=0,allow_other".formatted(descriptor, REGULAR_FILE_MODE));
            result = (int) Libc.MOUNT.invokeExact(type, arena.allocateFrom(mountFile.toString()), type, 0L, options);
        } catch (Throwable throwable) {
            throw new IOException("cannot call mount for " + mountFile, throwable);
        }
        if (result != 0) {
            throw new IOException("cannot mount " + mountFile + ": the field 'disks' needs root and /dev/fuse");
        }
        Thread.ofPlatform().daemon().name("slow-disk").start(() -> serveRequests(descriptor, imageFile));
    }

    void setSpeed(@Nullable DiskSpeed speed) {
        this.speed = speed;
    }

    private void serveRequests(int descriptor, Path imageFile) {
        try (FileChannel image = FileChannel.open(imageFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            MemorySegment requestMemory = MemorySegment.ofBuffer(request);
            MemorySegment replyMemory = MemorySegment.ofBuffer(reply);
            try {
                while ((long) Libc.READ.invokeExact(descriptor, requestMemory, requestMemory.byteSize()) > 0) {
                    int operation = request.getInt(Integer.BYTES);
                    if (operation != FORGET && operation != BATCH_FORGET && operation != INTERRUPT) {
                        reply.clear().position(REPLY_HEADER_BYTES);
                        int error = executeOperation(operation, image);
                        reply.putInt(0, reply.position())
                                .putInt(Integer.BYTES, error)
                                .putLong(Long.BYTES, request.getLong(Long.BYTES));
                        var _ = (long) Libc.WRITE.invokeExact(descriptor, replyMemory, (long) reply.position());
                    }
                }
            } finally {
                var _ = (int) Libc.CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable throwable) {
            throw new IllegalStateException("cannot serve " + imageFile, throwable);
        }
    }

    /** Appends the result to {@link #reply}, and returns 0 or a negative error number. */
    private int executeOperation(int operation, FileChannel image) throws IOException {
        DiskSpeed currentSpeed = speed;
        long offset = request.getLong(TRANSFER_OFFSET_INDEX);
        int byteCount = request.getInt(TRANSFER_SIZE_INDEX);
        switch (operation) {
            case INIT -> {
                reply.putInt(MAJOR_VERSION)
                        .putInt(MINOR_VERSION)
                        .putInt(MAX_TRANSFER_BYTES)
                        .putInt(BIG_WRITES);
                reply.putInt(0).putInt(MAX_TRANSFER_BYTES).put(new byte[40]);
            }
            case GETATTR -> {
                // The validity in seconds, the inode and the size; no times; the mode and the link count.
                reply.putLong(3600).putLong(0).putLong(1).putLong(image.size()).put(new byte[44]);
                reply.putInt(REGULAR_FILE_MODE).putInt(1).put(new byte[20]);
            }
            // FOPEN_DIRECT_IO, so that no second page cache hides the delays.
            case OPEN -> reply.putLong(1).putInt(1).putInt(0);
            case STATFS ->
                reply.put(new byte[40])
                        .putInt(PAGE_BYTES)
                        .putInt(255)
                        .putInt(PAGE_BYTES)
                        .put(new byte[28]);
            case READ -> image.read(reply.limit(REPLY_HEADER_BYTES + byteCount), offset);
            case WRITE -> {
                reply.putInt(image.write(request.slice(WRITE_DATA_INDEX, byteCount), offset))
                        .putInt(0);
                occupyDevice(currentSpeed == null ? 0 : byteCount / currentSpeed.writeMegabytesPerSecond() / 1e3);
            }
            case FSYNC -> occupyDevice(currentSpeed == null ? 0 : currentSpeed.flushMillis());
            case RELEASE, FLUSH -> {}
            default -> {
                return -ENOSYS;
            }
        }
        return 0;
    }

    /** The excess of a sleep, up to a millisecond, shortens the next one. */
    private void occupyDevice(double durationMillis) {
        idleNanos = Math.max(idleNanos, System.nanoTime() - 1_000_000) + Math.round(durationMillis * 1e6);
        while (idleNanos > System.nanoTime()) {
            LockSupport.parkNanos(idleNanos - System.nanoTime());
        }
    }

    private static ByteBuffer allocateBuffer() {
        return ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES + PAGE_BYTES).order(ByteOrder.nativeOrder());
    }
}
