package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The {@link ParityFile} of each data file for whose copy the {@link Mirror} has no space. Thread-safe. */
final class ParityFiles {
    private static final String SUFFIX = ".parity";

    private final Path directory;
    private final Path mirrorDirectory;
    private final Map<String, ParityFile> filesByName = new ConcurrentHashMap<>();

    ParityFiles(Path directory, Path mirrorDirectory) {
        this.directory = directory;
        this.mirrorDirectory = mirrorDirectory;
    }

    /** Registers the entry {@code entryName} of the mirror's directory, if it is a parity file. */
    void addEntry(String entryName) throws IOException {
        String name = entryName.replace(SUFFIX, "").replace('-', '.');
        if (entryName.endsWith(SUFFIX) && DataFile.findKind(name) != null) {
            getFile(name);
        }
    }

    /** Returns the names of the data files. */
    Set<String> listNames() {
        return Set.copyOf(filesByName.keySet());
    }

    void coverNewBytes(String name) throws IOException {
        getFile(name).coverNewBytes();
    }

    /** Returns a negative number if the data file has been truncated. */
    long countUncoveredBytes(String name) {
        ParityFile file = filesByName.get(name);
        return file == null ? directory.resolve(name).toFile().length() : file.countUncoveredBytes();
    }

    /** See {@link ParityFile#checkPages}. */
    int checkPages(String name, boolean repair, BooleanSupplier proceed) throws IOException {
        ParityFile file = filesByName.get(name);
        return file == null ? 0 : file.checkPages(repair, proceed);
    }

    void deleteFiles(Predicate<String> isSelected) throws IOException {
        for (Map.Entry<String, ParityFile> entry : Map.copyOf(filesByName).entrySet()) {
            if (isSelected.test(entry.getKey())) {
                entry.getValue().deleteFile();
                filesByName.remove(entry.getKey(), entry.getValue());
            }
        }
    }

    /** Parity cannot restore a missing file. It can hold erased text, and would corrupt a later file with the same name. */
    void deleteOrphanedFiles() throws IOException {
        deleteFiles(name -> Files.notExists(directory.resolve(name)));
    }

    private ParityFile getFile(String name) throws IOException {
        ParityFile file = filesByName.get(name);
        if (file != null) {
            return file;
        }
        file = new ParityFile(directory.resolve(name), mirrorDirectory.resolve(name.replace('.', '-') + SUFFIX));
        return requireNonNullElse(filesByName.putIfAbsent(name, file), file);
    }
}
