package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** What a bad disk does to one file. */
public enum FileFault {
    BIT_FLIP,
    ZEROED_SECTOR,
    TRUNCATION,
    DELETION;

    private static final int SECTOR_BYTES = 4096;

    /** Returns the regular files in {@code directory} that are not empty, in the order of their names. */
    public static List<Path> listFiles(Path directory) throws IOException {
        return DataDirectories.listEntries(directory).stream()
                .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                .toList();
    }

    static List<Path> listFilesAndCopies(Path directory) throws IOException {
        List<Path> files = new ArrayList<>(listFiles(directory));
        files.addAll(listFiles(directory.resolve(Mirror.DIRECTORY_NAME)));
        return files;
    }

    /** Copies a database with its mirror, as a crash leaves them. */
    public static Path copyDatabase(Path source, Path target) throws IOException {
        DataDirectories.copyFiles(source, target);
        Path mirror = Files.createDirectory(target.resolve(Mirror.DIRECTORY_NAME));
        for (Path file : listFiles(source.resolve(Mirror.DIRECTORY_NAME))) {
            DataDirectories.copyFile(file, mirror);
        }
        return target;
    }

    /** Leaves a stopped server's database without its second copy. */
    public static void deleteMirror(Path directory) throws IOException {
        DataDirectories.deleteDirectory(directory.resolve(Mirror.DIRECTORY_NAME));
    }

    /** Damages {@code path} in place, at a random offset. */
    public void damageFile(Path path, Random random) throws IOException {
        damageFile(path, random.nextLong(Files.size(path)));
    }

    public void damageFile(Path path, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            switch (this) {
                case BIT_FLIP -> {
                    file.seek(offset);
                    int value = file.read();
                    file.seek(offset);
                    file.write(value ^ (1 << (int) (offset % Byte.SIZE)));
                }
                case ZEROED_SECTOR -> {
                    file.seek(offset - offset % SECTOR_BYTES);
                    file.write(new byte[(int) Math.min(SECTOR_BYTES, file.length() - file.getFilePointer())]);
                }
                case TRUNCATION -> file.setLength(offset);
                case DELETION -> Files.delete(path);
            }
        }
    }
}
