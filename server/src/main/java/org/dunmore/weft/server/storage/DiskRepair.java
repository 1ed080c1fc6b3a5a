package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.PartialOutput;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a server's database, whatever damage it has. docs/reference/recovery.md describes the steps. */
public final class DiskRepair {
    private static final Logger LOG = LoggerFactory.getLogger(DiskRepair.class);

    private DiskRepair() {}

    /** After a sign of damage, compares all files with the mirror first, and rebuilds the store if damage remains. */
    public static Database openDatabase(Path directory, ServerIdentity identity) {
        try {
            PartialOutput.deleteAbandoned(directory);
            finishInstallation(directory);
            boolean thorough = DamageMarker.isPresent(directory);
            try {
                return thorough ? verifyOrClose(Database.openForStart(directory)) : Database.openForStart(directory);
            } catch (StorageException e) {
                if (!e.isDamage() || !DamageMarker.createFile(directory, e)) {
                    throw e;
                }
                return thorough ? rebuildAndOpen(directory, identity, e) : openDatabase(directory, identity);
            }
        } catch (IOException e) {
            throw new StorageException("cannot rebuild the damaged data_directory " + directory, e);
        }
    }

    /**
     * Returns a directory whose database has all readable rows of that in {@code directory}: that directory if it is intact
     * or has no data, and otherwise {@code scratchDirectory}. Changes no file in {@code directory}.
     */
    public static Path locateReadableRows(Path directory, Path scratchDirectory, ServerIdentity identity)
            throws IOException {
        if (!Files.isDirectory(directory)
                || (DataFile.listAllNames(directory).isEmpty()
                        && Files.notExists(directory.resolve(Mirror.DIRECTORY_NAME)))) {
            return directory;
        }
        try {
            verifyOrClose(Database.openForVerification(directory)).close();
            return directory;
        } catch (ConfigException | StorageException e) {
            LOG.warn("reading the intact parts of {}: {}", directory, e.getMessage());
            RowSalvage.copyRows(directory, scratchDirectory, identity);
            return scratchDirectory;
        }
    }

    /** Returns whether the server has found damage that it repairs by a reload. */
    public static boolean isRepairPending(Path directory) {
        return DamageMarker.isPresent(directory);
    }

    /** Returns a sentence for the operator, with a leading separator, or "" if {@code store} withholds no row. */
    public static String describeWithheldRows(KeyValueStore store) {
        int rowCount = store.listKeys(Table.WITHHELD_ROWS.createKey()).size();
        return rowCount == 0
                ? ""
                : ". " + rowCount
                        + " rows of accounts, logins, tokens, aliases and the room directory may be outdated, and are"
                        + " withheld until a replica returns them. Without one, run \"weft user reset-password\" for each locked"
                        + " account, or \"weft accept-withheld-rows\"";
    }

    /** Returns the directory for a database that, once published, replaces the one in {@code directory}. */
    public static PartialOutput stageDatabase(Path directory) throws IOException {
        return StoreRebuild.stageDatabase(directory);
    }

    /** Moves a published database into {@code directory}, if there is one. */
    public static void finishInstallation(Path directory) throws IOException {
        if (StoreRebuild.isUnfinished(directory)) {
            try (var _ = lockDirectory(directory)) {
                StoreRebuild.finishRebuild(directory);
            }
        }
    }

    /** Moves the database that an installation has replaced to {@code target}. Returns where it is, or null if there was none. */
    public static @Nullable Path moveReplacedFiles(Path directory, Path target) {
        Path replaced = StoreRebuild.getReplacedDirectory(directory);
        if (Files.notExists(replaced)) {
            return null;
        }
        try {
            StoreRebuild.moveDatabase(replaced, target);
            StoreRebuild.deleteReplacedFiles(directory);
            return target;
        } catch (IOException e) {
            LOG.warn("the previous data stays in {} until the next purge: {}", replaced, e.toString());
            var _ = target.toFile().delete();
            return replaced;
        }
    }

    /** Applies {@link StoreSalvage} to two databases, and returns the number of events that {@code target} lacked. */
    public static long salvageEvents(Database source, Database target, ServerIdentity identity) {
        OverlayStore store = new OverlayStore(target);
        long eventCount =
                new StoreSalvage(new OverlayStore(source), store, identity).salvageRows(System.currentTimeMillis());
        store.commitWrites();
        return eventCount;
    }

    private static Database verifyOrClose(Database database) {
        try {
            database.verifyChecksums();
            return database;
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    private static Database rebuildAndOpen(Path directory, ServerIdentity identity, StorageException damage)
            throws IOException {
        LOG.error("{}. Rebuilding the database from its readable parts", damage.getMessage());
        try (var _ = lockDirectory(directory)) {
            StoreRebuild.rebuildStore(directory, identity, damage);
        }
        return Database.openForStart(directory);
    }

    /** Takes RocksDB's lock until the result is closed. */
    private static FileChannel lockDirectory(Path directory) throws IOException {
        Database.requireUnlocked(directory);
        FileChannel channel =
                FileChannel.open(directory.resolve("LOCK"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    /** Throws {@link ConfigException} if a file of a stopped server differs from its intact copy. Changes no file. */
    public static void requireMatchWithMirror(Path directory) throws IOException {
        Database.requireUnlocked(directory);
        SyncRing.restoreLogs(directory);
        List<String> names = new Mirror(directory, _ -> {}).listDamagedFiles();
        if (!names.isEmpty()) {
            throw new ConfigException("these files in " + directory + " are damaged: " + String.join(", ", names)
                    + "; the server repairs them from its mirror after its next start");
        }
    }
}
