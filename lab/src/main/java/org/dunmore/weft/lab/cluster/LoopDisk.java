package org.dunmore.weft.lab.cluster;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.dunmore.weft.lab.network.Commands;
import org.dunmore.weft.lab.network.Libc;

/** An ext4 file system in a sparse image file. Its own page cache lets a power loss discard unsynced writes. */
record LoopDisk(Path imageFile, Path mountDirectory) {
    private static final String SIZE = "8G";
    private static final int O_RDONLY = 0;
    private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
    private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;

    void createFileSystem() throws IOException {
        Files.createDirectories(mountDirectory);
        Commands.runCommand("mkfs.ext4", "-q", imageFile.toString(), SIZE);
        mountFileSystem();
    }

    /** Like {@link #createFileSystem}, on a device whose speed the result sets. This process must outlive the mount. */
    ThrottledImage createThrottledFileSystem() throws IOException {
        Files.createDirectories(mountDirectory);
        // The kernel would otherwise initialize these parts during the run.
        Commands.runCommand(
                "mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", imageFile.toString(), SIZE);
        ThrottledImage image = new ThrottledImage(imageFile, getThrottledFile());
        new LoopDisk(getThrottledFile(), mountDirectory).mountFileSystem();
        return image;
    }

    private Path getThrottledFile() {
        return imageFile.resolveSibling(imageFile.getFileName() + ".throttled");
    }

    /** Fails all further I/O, without writing dirty pages or committing the journal. */
    void shutDownFileSystem() throws IOException {
        int result;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(mountDirectory.toString()), O_RDONLY);
            result = (int) Libc.IOCTL.invokeExact(
                    descriptor, EXT4_IOC_SHUTDOWN, arena.allocateFrom(JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH));
            result |= (int) Libc.CLOSE.invokeExact(descriptor);
        } catch (Throwable throwable) {
            throw new IOException("cannot call EXT4_IOC_SHUTDOWN on " + mountDirectory, throwable);
        }
        if (result != 0) {
            throw new IOException("EXT4_IOC_SHUTDOWN failed on " + mountDirectory);
        }
    }

    /**
     * Replays the journal after a shutdown. Mounts a copy of the image, because a mount namespace that another program
     * created in the meantime keeps the shut-down file system alive, and the kernel would reuse it.
     */
    void recoverFileSystem() throws IOException {
        unmountFileSystem();
        Path copy = imageFile.resolveSibling(imageFile.getFileName() + ".new");
        Commands.runCommand("cp", "--sparse=always", imageFile.toString(), copy.toString());
        Files.move(copy, imageFile, StandardCopyOption.ATOMIC_MOVE);
        mountFileSystem();
    }

    private void mountFileSystem() throws IOException {
        Commands.runCommand("mount", "-o", "loop", imageFile.toString(), mountDirectory.toString());
    }

    /** Does nothing unless the file system is mounted. */
    void unmountFileSystem() throws IOException {
        Commands.runCommand("sh", "-c", "! mountpoint -q \"$0\" || umount \"$0\"", mountDirectory.toString());
        // Its server may have ended, and then a test of the mount point fails.
        Commands.runCommand(
                "sh",
                "-c",
                "! grep -qF \" $0 \" /proc/mounts || umount --lazy \"$0\"",
                getThrottledFile().toString());
    }
}
