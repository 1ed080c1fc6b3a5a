package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The kinds of files that hold the content of a database. Each is only appended to. */
enum DataFile {
    TABLE("", ".sst"),
    BLOB("", ".blob"),
    VALUES("", "." + ValueLog.FILE_EXTENSION),
    LOG("", ".log"),
    MANIFEST("MANIFEST-", "");

    /** Sorts the names of one kind by their numbers. */
    static final Comparator<String> NAME_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    private final String prefix;
    private final String suffix;

    /** A name has a number between {@code prefix} and {@code suffix}. */
    DataFile(String prefix, String suffix) {
        this.prefix = prefix;
        this.suffix = suffix;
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
                || name.matches("CURRENT|IDENTITY|OPTIONS-[0-9]+|" + CommitMarker.FILE_NAME + "|"
                        + DamageMarker.FILE_NAME + "|" + SyncRing.FILE_NAME);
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
        int endIndex = name.length() - suffix.length();
        int index = prefix.length();
        while (index < endIndex && name.charAt(index) >= '0' && name.charAt(index) <= '9') {
            index++;
        }
        return index == endIndex && index > prefix.length() && name.startsWith(prefix) && name.endsWith(suffix);
    }

    /** Returns the files of this kind in {@code directory}, oldest first. */
    List<Path> listFiles(Path directory) throws IOException {
        return listAllNames(directory).stream()
                .filter(this::matchesName)
                .map(directory::resolve)
                .toList();
    }
}
