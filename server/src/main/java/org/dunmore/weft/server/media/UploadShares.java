package org.dunmore.weft.server.media;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** Divides the server log's space for uploads among the users (docs/reference/server-log.md#uploads). */
final class UploadShares {
    /** Files of rooms without another server have this much to themselves, or half of a smaller capacity. */
    private static final long RESERVED_BYTES = 128L << 20;

    /** A user may have this multiple of the space that stays free. */
    private static final int FREE_SPACE_FACTOR = 3;

    private final UploadArchive archive;

    /** Computed once space is scarce. */
    private @Nullable Map<String, Long> bytesByUser;

    UploadShares(UploadArchive archive) {
        this.archive = archive;
    }

    /** Returns whether the file of {@code entry} may enter a log that takes {@code unwrittenBytes} more, of which begun copies need {@code pendingBytes}. */
    boolean admitsUpload(
            UploadLedger.Entry entry, boolean isInSingleServerRoom, long unwrittenBytes, long pendingBytes) {
        long usedBytes = archive.store().getIndex().getUploadBytes() + pendingBytes;
        long freeBytes = unwrittenBytes - pendingBytes;
        long reservedBytes = isInSingleServerRoom ? 0 : Math.min(RESERVED_BYTES, (usedBytes + freeBytes) / 2);
        long remainingBytes = freeBytes - reservedBytes - entry.chargedBytes();
        long maxStoredBytes = FREE_SPACE_FACTOR * remainingBytes - entry.chargedBytes();
        return remainingBytes >= 0
                && (usedBytes <= maxStoredBytes || getStoredBytes(entry.userId()) <= Math.max(0, maxStoredBytes));
    }

    /** Counts a header that was added, with the {@code sign} 1, or deleted, with -1. */
    void recordChange(UploadArchive.Header header, long sign) {
        if (bytesByUser != null) {
            bytesByUser.merge(header.entry().userId(), sign * header.manifest().length(), Long::sum);
        }
    }

    /** Call it when the log has returned a header or its deletion. */
    void invalidateCounts() {
        bytesByUser = null;
    }

    private long getStoredBytes(String userId) {
        if (bytesByUser == null) {
            bytesByUser = new HashMap<>();
            archive.store()
                    .streamKeys(Table.UPLOAD_HEADERS.createKey())
                    .map(UploadArchive::readId)
                    .map(archive::findHeader)
                    .forEach(header -> recordChange(requireNonNull(header), 1));
        }
        return bytesByUser.getOrDefault(userId, 0L);
    }
}
