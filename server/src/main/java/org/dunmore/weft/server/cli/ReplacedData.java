package org.dunmore.weft.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.serverlog.DeletedChunks;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.archive.HostedChunks;
import org.dunmore.weft.federation.bundle.StagedRooms;
import org.dunmore.weft.federation.invite.ReportTable;
import org.dunmore.weft.federation.mailbox.RecordStore;
import org.dunmore.weft.federation.media.ErasedFiles;
import org.dunmore.weft.federation.recovery.LostDirectory;
import org.dunmore.weft.federation.serverlog.HostedLogMerge;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.client.account.ProvisionalAccounts;
import org.dunmore.weft.server.client.account.UnverifiedAccounts;
import org.dunmore.weft.server.client.common.EditedFields;
import org.dunmore.weft.server.config.MediaConfig;
import org.dunmore.weft.server.media.MediaDirectory;
import org.dunmore.weft.server.storage.DataOwner;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.Lineage;
import org.dunmore.weft.server.storage.OverlayStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The data directory that a restore replaces, as the source of what followed the backup and no peer can return. */
record ReplacedData(Path directory, Database restored, MediaConfig mediaConfig, ServerIdentity identity) {
    private static final Logger LOG = LoggerFactory.getLogger(ReplacedData.class);

    /** Copies what each table's {@link Table.Restore} keeps, apart from salvaged rows. Returns a line for the operator. */
    String copyLaterChanges(Path databaseDirectory) {
        String result = copyFromDirectory(databaseDirectory);
        restored.applyWrites(HostedLogMerge::markRestored);
        return result;
    }

    private String copyFromDirectory(Path databaseDirectory) {
        restored.applyWrites(UnverifiedAccounts::deleteMarks);
        restored.applyWrites(ProvisionalAccounts::clearOtherAuthorship);
        restored.applyWrites(EditedFields::deleteEdits);
        if (!Database.hasDatabase(databaseDirectory)) {
            addUnlistedUploads();
            return formatWarning("there is no previous database");
        }
        try (Database replaced = Database.openForSalvage(databaseDirectory)) {
            return copyFrom(replaced);
        } catch (RuntimeException e) {
            // Damaged data can fail in any way, and must not prevent the restore.
            addUnlistedUploads();
            return formatWarning("the previous data cannot be read (" + e.getMessage() + ")");
        }
    }

    private String copyFrom(Database replaced) {
        KeyValueStore source = new OverlayStore(replaced);
        if (DataOwner.haveDifferentOwners(source, new OverlayStore(restored))) {
            addUnlistedUploads();
            return formatWarning("the previous data is not this server's");
        }
        boolean continues = replaced.getLineageId().equals(restored.getLineageId());
        Set<MediaId> backupUploadIds = Set.copyOf(MediaDirectory.listEntryIds(new OverlayStore(restored), mediaConfig));
        List<String> failures = new ArrayList<>();
        runStep(() -> LogInbox.copyRecords(source, identity.signingKey(), restored::applyWrites), failures);
        runStep(() -> restored.applyWrites(target -> EditedFields.copyEdits(source, target)), failures);
        if (!replaced.mayLackWrites()) {
            runStep(
                    () -> DeletedChunks.copyDeletions(source, new OverlayStore(restored), restored::applyWrites),
                    failures);
        }
        for (Table table : Table.values()) {
            switch (table.getRestore()) {
                case ADD -> runStep(() -> restored.applyWrites(target -> source.copyTable(table, target)), failures);
                case MERGE ->
                    runStep(
                            () -> restored.applyWrites(target -> mergeTable(table, replaced, target, continues)),
                            failures);
                // RestoreCommand salvages the events and what refers to them.
                case BACKUP, SERVER_LOG, SALVAGE -> {}
            }
        }
        addUnlistedUploads();
        removeErasedUploads(source, backupUploadIds);
        if (!failures.isEmpty()) {
            return formatWarning("a part of the previous data cannot be read (" + failures.getFirst() + ")");
        }
        restored.applyWrites(target -> LostDirectory.copyState(source, target));
        if (!continues || replaced.mayLackWrites()) {
            return formatWarning(
                    "accounts, logins, tokens, revocations and uploads are kept from the previous data, but that may lack changes, because it is damaged,"
                            + " of an earlier release, or does not continue the backup");
        }
        restored.applyWrites(new Lineage(replaced.getLineageId(), true)::writeTo);
        return "\nAccounts, logins, tokens, revocations and uploads are kept from the previous data";
    }

    /** A damaged table must cost only its own rows. */
    private static void runStep(Runnable step, List<String> failures) {
        try {
            step.run();
        } catch (RuntimeException e) {
            failures.add(e.toString());
        }
    }

    private void mergeTable(Table table, Database replaced, KeyValueStore target, boolean continues) {
        KeyValueStore source = new OverlayStore(replaced);
        switch (table) {
            case DESCRIPTORS -> copyDescriptors(source, target, continues);
            case INVITE_REPORTS -> ReportTable.mergeReports(source, target);
            case DEVICE_RECORDS -> RecordStore.mergeRecords(source, target);
            case BUNDLE_ROOMS -> StagedRooms.mergeRooms(source, target);
            case MEDIA_UPLOADS -> MediaDirectory.copyUploadEntries(source, target, mediaConfig);
            case HOSTED_CHUNKS -> new HostedChunks(source).copyMissingChunks(restored::applyWrites);
            case HOSTED_LOGS ->
                HostedLogMerge.mergeLogs(
                        source,
                        target,
                        !continues
                                ? HostedLogMerge.Source.OTHER_LINEAGE
                                : replaced.mayLackWrites()
                                        ? HostedLogMerge.Source.INCOMPLETE
                                        : HostedLogMerge.Source.COMPLETE);
            default -> throw new IllegalStateException(table + " declares Restore.MERGE, but has no merge function");
        }
    }

    /** An upload that the backup lacks has either followed the backup, or was erased before it. */
    private void removeErasedUploads(KeyValueStore source, Set<MediaId> backupUploadIds) {
        try {
            List<MediaId> addedIds = MediaDirectory.listEntryIds(new OverlayStore(restored), mediaConfig).stream()
                    .filter(id -> !backupUploadIds.contains(id))
                    .toList();
            List<MediaId> erasedIds = ErasedFiles.listErasedIds(
                    addedIds,
                    source,
                    () -> loadRooms(source),
                    new OverlayStore(restored),
                    () -> loadRooms(new OverlayStore(restored)));
            restored.applyWrites(target -> MediaDirectory.removeUploadEntries(erasedIds, target, mediaConfig));
        } catch (RuntimeException e) {
            LOG.warn(
                    "cannot read the rooms in {}; its uploads are kept even if the backup has erased them",
                    directory,
                    e);
        }
    }

    private RoomRegistry loadRooms(KeyValueStore store) {
        return new RoomRegistry(
                store,
                identity,
                System::currentTimeMillis,
                (roomId, failure) -> LOG.warn(
                        "cannot read room {} in {}, so its joins are not kept: {}",
                        roomId,
                        directory,
                        failure.toString()));
    }

    /** Damage can remove the entry of an upload whose file is intact. */
    private void addUnlistedUploads() {
        restored.applyWrites(target -> {
            try {
                new MediaDirectory(directory)
                        .addUnlistedUploads(
                                target, mediaConfig, identity.certificate().name());
            } catch (IOException e) {
                LOG.error("cannot list the uploads in {}", directory, e);
            }
        });
    }

    /** A later generation of a server's certificate replaces its key. */
    private static void copyDescriptors(KeyValueStore source, KeyValueStore target, boolean sourceIsNewer) {
        source.scanPrefix(Table.DESCRIPTORS.createKey(), (key, value) -> {
            byte[] known = target.get(key);
            if (known == null
                    || readGeneration(value) > readGeneration(known)
                    || (sourceIsNewer && readGeneration(value) == readGeneration(known))) {
                target.put(key, value);
            }
            return true;
        });
    }

    private static long readGeneration(byte[] descriptor) {
        return ServerCertificate.readTrusted(new ByteReader(descriptor)).generation();
    }

    private static String formatWarning(String reason) {
        return "\nWarning: " + reason
                + ".\nChanges of accounts return from other servers, unless none had a copy. In that case,"
                + " old passwords and logins are valid again. Repeat each \"weft user deactivate\", \"weft user suspend\","
                + " \"weft user reset-password\" and \"weft token delete\" that has not returned, and each"
                + " \"weft key announce-revocation\" that followed the backup";
    }
}
