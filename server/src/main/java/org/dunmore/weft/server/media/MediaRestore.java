package org.dunmore.weft.server.media;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.config.DurableFiles;
import org.dunmore.weft.server.config.PartialOutput;
import org.dunmore.weft.server.storage.DataDirectories;

/**
 * The media of a restore. The directory stays in place, with its links to other disks and its cached and damaged files.
 * It only gains the backup's uploads, and loses the files that the backup has erased.
 */
public record MediaRestore(MediaDirectory media, MediaDirectory backup) {
    /** Copies those of the uploads {@code ids} that are missing or damaged here, and that the backup has. */
    public void copyUploads(Set<MediaId> ids) throws IOException {
        List<MediaId> absentIds = ids.stream()
                .filter(id -> Files.exists(backup.getUploads().resolve(id.text())) && !media.hasIntactUpload(id))
                .toList();
        if (absentIds.isEmpty()) {
            return;
        }
        DataDirectories.createPrivateDirectory(media.getUploads());
        try (PartialOutput staging = new PartialOutput(media.getUploads().resolve("restore"))) {
            for (MediaId id : absentIds) {
                DataDirectories.copyFile(backup.getUploads().resolve(id.text()), staging.getDirectory());
            }
            for (MediaId id : absentIds) {
                MediaDirectory.moveFile(
                        staging.getDirectory().resolve(id.text()),
                        media.getUploads().resolve(id.text()));
                Files.deleteIfExists(media.getDamaged().resolve(id.text()));
            }
        }
    }

    /** Returns the uploads that only the backup has. */
    public List<MediaId> listAbsentUploadIds() throws IOException {
        return backup.listUploadIds().stream()
                .filter(id -> Files.notExists(media.getUploads().resolve(id.text())))
                .toList();
    }

    /** Returns the files of which the cache or the directory of damaged files has anything. */
    public List<MediaId> listCachedAndDamagedIds() throws IOException {
        List<MediaId> ids = new ArrayList<>();
        for (Path directory : List.of(media.getCache(), media.getDamaged())) {
            ids.addAll(MediaDirectory.listMediaFiles(directory).values());
        }
        return ids.stream().distinct().toList();
    }

    /** Deletes every file of {@code erasedIds}, and moves the uploads other than {@code listedIds} to {@code previous}. */
    public void removeFiles(Set<MediaId> erasedIds, Set<MediaId> listedIds, MediaDirectory previous)
            throws IOException {
        for (Path directory : List.of(media.getCache(), media.getDamaged())) {
            for (Map.Entry<Path, MediaId> file :
                    MediaDirectory.listMediaFiles(directory).entrySet()) {
                if (erasedIds.contains(file.getValue())) {
                    Files.delete(file.getKey());
                    DurableFiles.syncPath(directory);
                }
            }
        }
        for (MediaId id : media.listUploadIds()) {
            if (!listedIds.contains(id)) {
                DataDirectories.createPrivateDirectory(previous.getUploads());
                MediaDirectory.moveFile(
                        media.getUploads().resolve(id.text()),
                        previous.getUploads().resolve(id.text()));
            }
        }
    }
}
