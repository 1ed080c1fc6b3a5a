package org.dunmore.weft.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoopDiskTest {
    @Test
    void shutdownDiscardsOnlyUnsyncedWrites(@TempDir Path directory) throws IOException {
        assumeTrue(Files.isWritable(Path.of("/dev/loop-control")), "needs root and loop devices");
        LoopDisk disk = new LoopDisk(directory.resolve("disk.img"), directory.resolve("disk"));
        try {
            disk.createFileSystem();
            Path file = Files.writeString(disk.mountDirectory().resolve("log"), "synced");
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.force(true);
            }
            Files.writeString(file, " unsynced", StandardOpenOption.APPEND);

            // The second mount namespace keeps the shut-down file system alive.
            Process process = new ProcessBuilder("unshare", "--mount", "sh", "-c", "echo; exec cat").start();
            try {
                assertThat(process.getInputStream().read()).isEqualTo('\n');
                disk.shutDownFileSystem();
                disk.recoverFileSystem();
            } finally {
                process.destroy();
            }

            assertThat(file).hasContent("synced");
        } finally {
            disk.unmountFileSystem();
        }
    }
}
