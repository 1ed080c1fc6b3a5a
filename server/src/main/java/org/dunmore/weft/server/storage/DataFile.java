package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The kinds of files that hold the content of a database. Each is only appended to. */
enum DataFile {
    TABLE("[0-9]+\\.sst"),
    BLOB("[0-9]+\\.blob"),
    VALUES("[0-9]+\\." + ValueLog.FILE_EXTENSION),
    LOG("[0-9]+\\.log"),
    MANIFEST("MANIFEST-[0-9]+");

    /** Sorts the names of one kind by their numbers. */
    static final Comparator<String> NAME_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    private final Pattern namePattern;

    DataFile(String namePattern) {
        this.namePattern = Pattern.compile(namePattern);
    }

    /** Returns null for the name of any other file. */
    static @Nullable DataFile findKind(String name) {
        for (DataFile kind : values()) {
            if (kind.matchesName(name)) {
                return kind;
            }
        }
        return null;
    }

    /** Returns whether {@code name} is that of a data file, or of a small file that describes them. */
    static boolean belongsToDatabase(String name) {
        return findKind(name) != null
                || name.matches(
                        "CURRENT|IDENTITY|OPTIONS-[0-9]+|" + CommitMarker.FILE_NAME + "|" + DamageMarker.FILE_NAME);
    }

    /** Returns the names of the data files in {@code directory}, in {@link #NAME_ORDER}. */
    static List<String> listAllNames(Path directory) throws IOException {
        return DataDirectories.listEntries(directory).stream()
                .map(path -> String.valueOf(path.getFileName()))
                .filter(name -> findKind(name) != null)
                .sorted(NAME_ORDER)
                .toList();
    }

    boolean matchesName(String name) {
        return namePattern.matcher(name).matches();
    }

    /** Returns the files of this kind in {@code directory}, oldest first. */
    List<Path> listFiles(Path directory) throws IOException {
        return listAllNames(directory).stream()
                .filter(this::matchesName)
                .map(directory::resolve)
                .toList();
    }
}
