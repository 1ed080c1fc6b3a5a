package org.dunmore.weft.server.storage;

import static org.dunmore.weft.server.config.DurableFiles.syncPath;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.server.config.DurableFiles;

/** File operations on databases that are not open: checkpoints, backups and stopped servers' data directories. */
public final class DataDirectories {
    private DataDirectories() {}

    /** Creates {@code directory} and its missing parents with mode 0700. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        DurableFiles.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Copies and syncs the files of the database in {@code source}, without its mirror. */
    public static void copyFiles(Path source, Path target) throws IOException {
        createPrivateDirectory(target);
        for (Path file : listDatabaseFiles(source)) {
            copyFile(file, target);
        }
        syncPath(target);
    }

    /** Copies and syncs {@code file}. The copy has the default mode, so that of a write-protected backup is writable. */
    public static void copyFile(Path file, Path targetDirectory) throws IOException {
        Path copy = targetDirectory.resolve(file.getFileName());
        try (InputStream input = Files.newInputStream(file)) {
            DurableFiles.copyStream(input, file.toString(), copy);
        }
    }

    /**
     * Like {@link #copyFiles}, but opens the files and deletes {@code source} before it copies. So nothing can remove a file
     * during the copy, and an interrupted copy leaves no {@code source} behind.
     */
    public static void moveFiles(Path source, Path target) throws IOException {
        Map<Path, InputStream> inputs = new LinkedHashMap<>();
        try {
            try {
                for (Path file : listDatabaseFiles(source)) {
                    inputs.put(target.resolve(file.getFileName()), Files.newInputStream(file));
                }
            } finally {
                deleteDirectory(source);
            }
            for (Map.Entry<Path, InputStream> input : inputs.entrySet()) {
                DurableFiles.copyStream(input.getValue(), source.toString(), input.getKey());
            }
            syncPath(target);
        } finally {
            for (InputStream input : inputs.values()) {
                input.close();
            }
        }
    }

    /** Returns no bytes for a file that is missing or has an unreadable sector. */
    static byte[] readIfIntact(Path file) throws IOException {
        try {
            return Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
        } catch (IOException e) {
            if (new StorageException("cannot read " + file, e).isDamage()) {
                return new byte[0];
            }
            throw e;
        }
    }

    static List<Path> listDatabaseFiles(Path directory) throws IOException {
        return listEntries(directory).stream()
                .filter(file -> DataFile.belongsToDatabase(String.valueOf(file.getFileName())))
                .toList();
    }

    /** Deletes {@code directory}, if it exists, with its content. Symbolic links in it are not followed. */
    public static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            for (Path file : listEntries(directory)) {
                if (Files.isDirectory(file, LinkOption.NOFOLLOW_LINKS)) {
                    deleteDirectory(file);
                } else {
                    Files.delete(file);
                }
            }
            Files.delete(directory);
        }
    }

    public static List<Path> listEntries(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        }
    }
}
