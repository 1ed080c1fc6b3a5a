package org.dunmore.weft.server.config;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import org.jspecify.annotations.Nullable;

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
        } catch (IOException e) {
            throw addPath(e, path);
        }
    }

    /** Renames {@code source} durably. Fails if {@code target} exists. */
    public static void renamePath(Path source, Path target) throws IOException {
        Files.move(source, target);
        syncPath(requireNonNull(target.toAbsolutePath().getParent()));
    }

    /** Writes {@code input} to the new file {@code target}, and syncs that. A failure names it and {@code sourceName}. */
    public static long copyStream(InputStream input, String sourceName, Path target) throws IOException {
        try {
            long byteCount = Files.copy(input, target);
            syncPath(target);
            return byteCount;
        } catch (IOException e) {
            throw addNames(e, sourceName, target.toString());
        }
    }

    /** Returns {@code failure} with the name of its file, which the errors of reads and writes lack. */
    public static IOException addPath(IOException failure, Path path) {
        return addNames(failure, path.toString(), null);
    }

    private static IOException addNames(IOException failure, String name, @Nullable String otherName) {
        if (failure instanceof FileSystemException) {
            return failure;
        }
        IOException named = new FileSystemException(
                name, otherName, failure instanceof ClosedByInterruptException ? "interrupted" : failure.getMessage());
        named.initCause(failure);
        return named;
    }
}
