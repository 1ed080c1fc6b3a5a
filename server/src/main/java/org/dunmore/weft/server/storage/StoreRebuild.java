package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.mailbox.RecordStore;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.serverlog.HostedLogMerge;
import org.dunmore.weft.server.config.DurableFiles;
import org.dunmore.weft.server.config.PartialOutput;

/**
 * Replaces a damaged database with a new one that holds its readable primary rows and its readable events. The server then
 * imports the events, which derives all other tables. The names of the subdirectories record each step, for a crash.
 */
final class StoreRebuild {
    private static final String COMPLETE_NAME = "rebuild.complete";
    private static final String INSTALLING_NAME = "rebuild.installing";
    private static final String REPLACED_NAME = "rebuild.replaced";

    private StoreRebuild() {}

    static void rebuildStore(Path directory, ServerIdentity identity, StorageException damage) throws IOException {
        try (PartialOutput rows = new PartialOutput(directory.resolve("rows"));
                PartialOutput staging = stageDatabase(directory)) {
            RowSalvage.copyRows(directory, rows.getDirectory(), identity);
            try (Database source = Database.openForSalvage(rows.getDirectory());
                    Database target = Database.openForBuilding(staging.getDirectory())) {
                copyTables(new OverlayStore(source), new OverlayStore(target));
                copyEvents(new OverlayStore(source), new OverlayStore(target), identity, damage);
            }
            staging.publishDirectory();
        }
        finishRebuild(directory);
    }

    static PartialOutput stageDatabase(Path directory) throws IOException {
        // No installation is under way, so these are the files of an earlier one.
        deleteReplacedFiles(directory);
        return new PartialOutput(directory.resolve(COMPLETE_NAME));
    }

    static Path getReplacedDirectory(Path directory) {
        return directory.resolve(REPLACED_NAME);
    }

    /** Returns whether a crash has interrupted a rebuild. */
    static boolean isUnfinished(Path directory) {
        return Stream.of(COMPLETE_NAME, INSTALLING_NAME).map(directory::resolve).anyMatch(Files::exists);
    }

    /** Installs a complete new database, if there is one. */
    static void finishRebuild(Path directory) throws IOException {
        Path installing = directory.resolve(INSTALLING_NAME);
        if (Files.exists(directory.resolve(COMPLETE_NAME))) {
            moveDatabase(directory, directory.resolve(REPLACED_NAME));
            DurableFiles.renamePath(directory.resolve(COMPLETE_NAME), installing);
        }
        if (Files.exists(installing)) {
            moveDatabase(installing, directory);
            CommitMarker.renewStamp(directory);
            DataDirectories.deleteDirectory(installing);
        }
    }

    /** Deletes the damaged files, which may hold text that was erased since. */
    static void deleteReplacedFiles(Path directory) throws IOException {
        DataDirectories.deleteDirectory(directory.resolve(REPLACED_NAME));
    }

    private static void copyTables(KeyValueStore source, OverlayStore target) {
        for (Table table : Table.values()) {
            if (table.getKind().isCopiedByRebuild()) {
                source.copyTable(table, target);
            }
        }
        HostedLogMerge.mergeLogs(source, target, HostedLogMerge.Source.OTHER_LINEAGE);
        RecordStore.mergeRecords(source, target);
        target.commitWrites();
    }

    private static void copyEvents(
            KeyValueStore source, OverlayStore target, ServerIdentity identity, StorageException damage) {
        long now = System.currentTimeMillis();
        long eventCount = new StoreSalvage(source, target, identity).salvageRows(now);
        new DataLoss(DataLoss.Cause.DAMAGED_STORE, now).writeTo(target);
        new DamageReport(
                        now,
                        DamageReport.Outcome.DAMAGED,
                        "the database",
                        "was rebuilt from its readable rows and " + eventCount
                                + " events, after damage that its mirror could not repair ("
                                + requireNonNull(damage.getCause()).getMessage()
                                + ")" + DiskRepair.describeWithheldRows(target))
                .writeTo(target);
        target.commitWrites();
    }

    /** Fails between two file systems. */
    static void moveDatabase(Path source, Path target) throws IOException {
        List<Path> files = new ArrayList<>(DataDirectories.listDatabaseFiles(source));
        Stream.of(source.resolve(Mirror.DIRECTORY_NAME)).filter(Files::exists).forEach(files::add);
        if (files.isEmpty()) {
            return;
        }
        DataDirectories.createPrivateDirectory(target);
        for (Path file : files) {
            Files.move(file, target.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.syncPath(target);
        DurableFiles.syncPath(source);
    }
}
