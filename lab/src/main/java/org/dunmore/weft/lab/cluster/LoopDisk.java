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
    }
}
