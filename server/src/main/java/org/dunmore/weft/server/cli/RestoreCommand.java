package org.dunmore.weft.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.media.ErasedFiles;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.MediaConfig;
import org.dunmore.weft.server.config.PartialOutput;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.media.MediaDirectory;
import org.dunmore.weft.server.media.MediaRestore;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.DataOwner;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.DiskRepair;
import org.dunmore.weft.server.storage.OverlayStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Replaces a stopped server's database with a backup, and keeps its later events and files.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class RestoreCommand extends DataCommand {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreCommand.class);

    @Parameters(paramLabel = "DIRECTORY")
    Path source;

    private final Set<MediaId> erasedFileIds = new HashSet<>();
    private final Set<MediaId> uploadIds = new HashSet<>();

    @Override
    String executeCommand(ServerConfig config) throws IOException {
        requireAccess(source);
        if (!Database.hasDatabase(source)) {
            throw new ConfigException(source + " is not a directory from \"weft backup\"");
        }
        Path dataDirectory = resolveLinks(config.dataDirectory());
        FileOwnership.rejectRootUnlessOwner(dataDirectory);
        Database.requireUnlocked(dataDirectory);
        DataDirectories.createPrivateDirectory(dataDirectory);
        DiskRepair.finishInstallation(dataDirectory);
        Path previous = Path.of(dataDirectory + ".before-restore-" + System.currentTimeMillis());
        MediaRestore media = new MediaRestore(new MediaDirectory(dataDirectory), new MediaDirectory(source));
        String content;
        String notes;
        try (PartialOutput staging = DiskRepair.stageDatabase(dataDirectory)) {
            DataDirectories.copyFiles(source, staging.getDirectory());
            content = verifyDirectory(staging.getDirectory(), media.backup(), config);
            notes = mergeReplacedData(dataDirectory, staging.getDirectory(), media, config);
            Database.requireUnlocked(dataDirectory);
            media.copyUploads(uploadIds);
            media.removeFiles(erasedFileIds, uploadIds, new MediaDirectory(previous));
            Database.requireUnlocked(dataDirectory);
            staging.publishDirectory();
        }
        DiskRepair.finishInstallation(dataDirectory);
        Path previousDatabase = DiskRepair.moveReplacedFiles(dataDirectory, previous);
        return "Restored " + content + (previousDatabase == null ? "" : "; the previous data is in " + previousDatabase)
                + notes + describeMissingUploads(listMissingUploads(dataDirectory, config));
    }

    /** Returns the lines for the operator. */
    private String mergeReplacedData(Path dataDirectory, Path staging, MediaRestore media, ServerConfig config)
            throws IOException {
        ServerIdentity identity = PemFiles.readIdentity(config, PemFiles.readTrustRoot(config));
        try (PartialOutput scratch = new PartialOutput(dataDirectory.resolve("rows"));
                Database restored = new Database(staging)) {
            restored.recordDataLoss(DataLoss.Cause.RESTORED_BACKUP);
            Path rows = DiskRepair.locateReadableRows(dataDirectory, scratch.getDirectory(), identity);
            String notes = new ReplacedData(dataDirectory, restored, config.media(), identity).copyLaterChanges(rows);
            uploadIds.addAll(media.backup().listUploadIds());
            String eventNote =
                    Database.hasDatabase(rows) ? keepEvents(rows, restored, media, config.media(), identity) : "";
            List<MediaId> erasedUploadIds = media.listAbsentUploadIds().stream()
                    .filter(erasedFileIds::contains)
                    .toList();
            restored.applyWrites(store -> MediaDirectory.removeUploadEntries(erasedUploadIds, store, config.media()));
            erasedUploadIds.forEach(uploadIds::remove);
            uploadIds.addAll(MediaDirectory.listEntryIds(new OverlayStore(restored), config.media()));
            restored.flushWriteAheadLog();
            return eventNote + notes + DiskRepair.describeWithheldRows(new OverlayStore(restored));
        }
    }

    /** Also collects the files that one side has and the other has erased. */
    private String keepEvents(
            Path rows, Database restored, MediaRestore media, MediaConfig mediaConfig, ServerIdentity identity)
            throws IOException {
        try (Database replaced = Database.openForSalvage(rows)) {
            KeyValueStore replacedStore = new OverlayStore(replaced);
            KeyValueStore restoredStore = new OverlayStore(restored);
            if (DataOwner.haveDifferentOwners(replacedStore, restoredStore)) {
                return "";
            }
            long eventCount = DiskRepair.salvageEvents(replaced, restored, identity);
            findErasedFiles(media.listCachedAndDamagedIds(), replacedStore, restoredStore, identity);
            Set<MediaId> listedIds = Set.copyOf(MediaDirectory.listEntryIds(replacedStore, mediaConfig));
            List<MediaId> deletedIds = media.listAbsentUploadIds().stream()
                    .filter(id -> !listedIds.contains(id))
                    .toList();
            findErasedFiles(deletedIds, restoredStore, replacedStore, identity);
            return "\nKept " + eventCount + " events of the previous data that the backup lacks";
        } catch (ConfigException e) {
            return "\nWarning: the events of the previous data are not kept: " + e.getMessage();
        }
    }

    private void findErasedFiles(
            List<MediaId> ids, KeyValueStore citingStore, KeyValueStore erasingStore, ServerIdentity identity) {
        try {
            erasedFileIds.addAll(ErasedFiles.listErasedIds(
                    ids,
                    citingStore,
                    () -> new RoomRegistry(citingStore, identity, System::currentTimeMillis, (_, _) -> {}),
                    erasingStore,
                    () -> new RoomRegistry(erasingStore, identity, System::currentTimeMillis, (_, _) -> {})));
        } catch (RuntimeException e) {
            // Damaged data can fail in any way, and must not prevent the restore.
            LOG.warn("cannot tell which files are erased: {}", e.toString());
        }
    }
}
