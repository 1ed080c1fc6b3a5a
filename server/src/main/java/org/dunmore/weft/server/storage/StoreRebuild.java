package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.recovery.SalvagedEvents;
import org.dunmore.weft.server.config.DurableFiles;

/**
 * Replaces a damaged database with a new one that holds its readable primary rows and its readable events. The server then
 * imports the events, which derives all other tables. The names of the subdirectories record each step, for a crash.
 */
final class StoreRebuild {
    private static final String SCRATCH_NAME = "rebuild.partial";
    private static final String COMPLETE_NAME = "rebuild.complete";
    private static final String INSTALLING_NAME = "rebuild.installing";
    private static final String REPLACED_NAME = "rebuild.replaced";

    private StoreRebuild() {}

    static void rebuildStore(Path directory, ServerIdentity identity, StorageException damage) throws IOException {
        Path scratch = directory.resolve(SCRATCH_NAME);
        try {
            RowSalvage.copyRows(directory, scratch.resolve("rows"));
            try (Database source = Database.openForSalvage(scratch.resolve("rows"));
                    Database target = Database.openForBuilding(scratch.resolve("database"))) {
                fillStore(new OverlayStore(source), new OverlayStore(target), identity, damage);
            }
            deleteReplacedFiles(directory);
            DataDirectories.renameDirectory(scratch.resolve("database"), directory.resolve(COMPLETE_NAME));
        } finally {
            DataDirectories.deleteDirectory(scratch);
        }
        finishRebuild(directory);
    }

    /** Returns whether a crash has interrupted a rebuild. */
    static boolean isUnfinished(Path directory) {
        return Stream.of(SCRATCH_NAME, COMPLETE_NAME, INSTALLING_NAME)
                .map(directory::resolve)
                .anyMatch(Files::exists);
    }

    /** Installs a complete new database, and discards an incomplete one. */
    static void finishRebuild(Path directory) throws IOException {
        DataDirectories.deleteDirectory(directory.resolve(SCRATCH_NAME));
        Path installing = directory.resolve(INSTALLING_NAME);
        if (Files.exists(directory.resolve(COMPLETE_NAME))) {
            DataDirectories.deleteDirectory(directory.resolve(Mirror.DIRECTORY_NAME));
            moveDatabase(directory, directory.resolve(REPLACED_NAME));
            DataDirectories.renameDirectory(directory.resolve(COMPLETE_NAME), installing);
        }
        if (Files.exists(installing)) {
            moveDatabase(installing, directory);
            DataDirectories.deleteDirectory(installing);
        }
    }

    /** Deletes the damaged files, which may hold text that was erased since. */
    static void deleteReplacedFiles(Path directory) throws IOException {
        DataDirectories.deleteDirectory(directory.resolve(REPLACED_NAME));
    }

    private static void fillStore(
            KeyValueStore source, OverlayStore target, ServerIdentity identity, StorageException damage) {
        for (Table table : Table.values()) {
            if (table.getKind() != Table.Kind.DERIVED) {
                source.scanPrefix(table.createKey(), (key, value) -> {
                    target.put(key, value);
                    target.commitWritesIfLarge();
                    return true;
                });
            }
        }
        long now = System.currentTimeMillis();
        long eventCount = SalvagedEvents.salvageEvents(source, target, identity, now, target::commitWritesIfLarge);
        new DataLoss(DataLoss.Cause.DAMAGED_STORE, now).writeTo(target);
        new DamageReport(
                        now,
                        DamageReport.Outcome.DAMAGED,
                        "the database",
                        "was rebuilt from its readable rows and " + eventCount
                                + " events, after damage that its mirror could not repair ("
                                + requireNonNull(damage.getCause()).getMessage() + ")")
                .writeTo(target);
        target.commitWrites();
    }

    private static void moveDatabase(Path source, Path target) throws IOException {
        DataDirectories.createPrivateDirectory(target);
        for (Path file : DataDirectories.listEntries(source)) {
            if (DataFile.belongsToDatabase(String.valueOf(file.getFileName()))) {
                Files.move(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
        DurableFiles.syncPath(target);
        DurableFiles.syncPath(source);
    }
}
