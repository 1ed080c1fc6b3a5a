package org.dunmore.weft.server.config;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/** A new file or directory survives a power loss only after its parent directory is synced. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Creates {@code directory} and its missing parents, and syncs the parent of each. */
    public static void createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = requireNonNull(directory.toAbsolutePath().getParent());
            createDirectories(parent, attributes);
            Files.createDirectories(directory, attributes);
            syncPath(parent);
        }
    }

    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
