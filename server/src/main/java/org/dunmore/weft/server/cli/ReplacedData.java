package org.dunmore.weft.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.media.ErasedFiles;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.client.account.RestoredAccounts;
import org.dunmore.weft.server.client.room.Memberships;
import org.dunmore.weft.server.config.MediaConfig;
import org.dunmore.weft.server.media.MediaDirectory;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.OverlayStore;
import org.dunmore.weft.server.storage.RunHistory.Relation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The data directory that a restore replaces, as the source of what followed the backup and no peer can return. */
record ReplacedData(Path directory, Database restored, MediaConfig mediaConfig, ServerIdentity identity) {
    private static final Logger LOG = LoggerFactory.getLogger(ReplacedData.class);

    /** Copies the changes of access and the entries of uploads. Returns a line for the operator. */
    String copyLaterChanges() {
        restored.applyWrites(RestoredAccounts::clearEventMarking);
        if (!Database.hasDatabase(directory)) {
            addUnlistedUploads();
            return formatWarning("there is no previous database");
        }
        try (Database replaced = Database.openForSalvage(directory)) {
            return copyFrom(replaced);
        } catch (RuntimeException e) {
            // Damaged data can fail in any way, and must not prevent the restore.
            addUnlistedUploads();
            return formatWarning("the previous data cannot be read (" + e.getMessage() + ")");
        }
    }

    /** Copies the uploads that the restored data in {@code target} lists but lacks, where this directory has them. */
    void copyMissingUploads(Path target) throws IOException {
        MediaDirectory media = new MediaDirectory(target);
        media.copyIntactUploads(
                new MediaDirectory(directory), media.listMissingUploads(new OverlayStore(restored), mediaConfig));
    }

    private String copyFrom(Database replaced) {
        KeyValueStore source = new OverlayStore(replaced);
        byte[] ownerKey = Table.DATA_OWNER.createKey();
        if (!Arrays.equals(source.get(ownerKey), new OverlayStore(restored).get(ownerKey))) {
            addUnlistedUploads();
            return formatWarning("the previous data is not this server's");
        }
        Relation relation = compareWithBackup(replaced);
        boolean continues = relation == Relation.CONTINUATION || relation == Relation.PARTIAL_CONTINUATION;
        // Separate batches, so that a damaged table costs only its own part.
        restored.applyWrites(target -> {
            source.copyPrefix(Table.REVOCATIONS.createKey(), target);
            source.copyPrefix(Table.ERASURE_CODES.createKey(), target);
            copyDescriptors(source, target, continues);
        });
        List<String> suspendedUserIds = new ArrayList<>();
        restored.applyWrites(target -> {
            if (continues) {
                RestoredAccounts.copyCredentials(source, target);
                Memberships.copyLeaveCancellations(source, target);
                // The clients of the kept logins go on using their filter IDs.
                source.copyPrefix(Table.FILTERS.createKey(), target);
                replaced.getHistory().replaceHistory(target, replaced.mayLackWrites());
            } else if (relation == Relation.DIVERGED) {
                suspendedUserIds.addAll(RestoredAccounts.copyRestrictions(source, target));
            }
        });
        if (relation == Relation.PREDECESSOR) {
            return formatWarning("the previous data is older than the backup");
        }
        Set<MediaId> backupUploadIds = Set.copyOf(MediaDirectory.listEntryIds(new OverlayStore(restored), mediaConfig));
        restored.applyWrites(target -> MediaDirectory.copyUploadEntries(source, target, mediaConfig));
        restored.applyWrites(target -> source.copyPrefix(Table.MEDIA_DELETIONS.createKey(), target));
        addUnlistedUploads();
        removeErasedUploads(source, backupUploadIds);
        restored.applyWrites(target -> source.copyPrefix(Table.USER_ROOMS.createKey(), target));
        if (!continues) {
            return formatWarning(
                            "the previous data does not continue the backup, so only its deactivations, suspensions,"
                                    + " revocations, erasure codes and uploads are kept")
                    + formatSuspendedUsers(suspendedUserIds);
        }
        return relation == Relation.CONTINUATION && !replaced.mayLackWrites()
                ? "\nAccounts, logins, tokens, revocations and uploads are kept from the previous data"
                : formatWarning("accounts, logins, tokens, revocations and uploads are kept from the previous data, but"
                        + " that may itself have lost changes");
    }

    /** An upload that the backup lacks has either followed the backup, or was erased before it. */
    private void removeErasedUploads(KeyValueStore source, Set<MediaId> backupUploadIds) {
        try {
            List<MediaId> addedIds = MediaDirectory.listEntryIds(new OverlayStore(restored), mediaConfig).stream()
                    .filter(id -> !backupUploadIds.contains(id))
                    .toList();
            List<MediaId> erasedIds = ErasedFiles.listErasedIds(
                    addedIds, source, () -> loadRooms(source), () -> loadRooms(new OverlayStore(restored)));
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

    /** Where the sequence numbers of a format 5 backup leave the order open, the accounts must show it. */
    private Relation compareWithBackup(Database replaced) {
        Relation relation = replaced.getHistory().compareWith(restored.getHistory());
        boolean isOrderKnown = relation == replaced.getHistory().compareWith(restored.getMaxHistory());
        if (relation != Relation.PARTIAL_CONTINUATION) {
            return isOrderKnown ? relation : Relation.DIVERGED;
        }
        KeyValueStore source = new OverlayStore(replaced);
        KeyValueStore target = new OverlayStore(restored);
        try {
            // After a restore by a format 5 release, the data has the same run, and other writes raise its sequence
            // number.
            boolean continues = isOrderKnown
                    ? RestoredAccounts.includesAccountsAndLogins(source, target)
                    : RestoredAccounts.hasCurrentCredentials(source, target);
            return continues && !RestoredAccounts.hasDeletedDevice(source, target) ? relation : Relation.DIVERGED;
        } catch (RuntimeException e) {
            // A damaged table must not prevent the copy of the revocations.
            LOG.warn("cannot compare the accounts in {} with the backup", directory, e);
            return Relation.DIVERGED;
        }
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

    private static String formatSuspendedUsers(List<String> userIds) {
        return userIds.isEmpty()
                ? ""
                : "\nWarning: these users are suspended, as they were in the previous data: "
                        + String.join(", ", userIds) + ". \"weft user reactivate\" undoes that";
    }

    private static String formatWarning(String reason) {
        return "\nWarning: " + reason
                + ". Repeat each \"weft user deactivate\", \"weft user suspend\", \"weft user reset-password\","
                + " \"weft token delete\" and \"weft key announce-revocation\" that followed the backup. Later password"
                + " changes, logouts and reactivations may be undone too";
    }
}
