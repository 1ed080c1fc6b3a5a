package org.dunmore.weft.server.media;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.config.MediaConfig;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;

/** Who uploaded each of this server's files, and the quotas that they take. Use it on the event loop. */
final class UploadLedger {
    /** The account of all users together. */
    private static final String SERVER_ACCOUNT = "";

    /** The uploader of a file that names none, and whose entry a crash or a backup has missed. */
    static final String UNKNOWN_UPLOADER = "?";

    /**
     * One upload.
     *
     * @param uncitedSweepCount how many sweeps of {@link UploadExpiry} have found no citation
     * @param isForward whether the user has forwarded the file instead of uploading it
     */
    record Entry(
            MediaId id,
            String userId,
            long chargedBytes,
            long uploadedMillis,
            int uncitedSweepCount,
            boolean isForward) {
        /** Creates the entry of a file that {@code userId} has uploaded. */
        Entry(MediaId id, String userId, long chargedBytes, long uploadedMillis, int uncitedSweepCount) {
            this(id, userId, chargedBytes, uploadedMillis, uncitedSweepCount, false);
        }

        /** Reads to the end of {@code reader}. */
        static Entry readEntry(MediaId id, ByteReader reader) {
            return new Entry(
                    id,
                    reader.readTrustedString(),
                    reader.readLong(),
                    reader.readLong(),
                    reader.getRemaining() == 0 ? 0 : reader.readVarint(),
                    reader.getRemaining() > 0 && reader.readBoolean());
        }

        byte[] encodeEntry() {
            return new ByteWriter()
                    .writeString(userId)
                    .writeLong(chargedBytes)
                    .writeLong(uploadedMillis)
                    .writeVarint(uncitedSweepCount)
                    .writeBoolean(isForward)
                    .toByteArray();
        }
    }

    private final KeyValueStore store;
    private final MediaConfig config;

    /** The bytes of unfinished uploads. */
    private final Map<String, Long> reservedBytesByAccount = new HashMap<>();

    private Consumer<MediaId> changeListener = _ -> {};

    UploadLedger(KeyValueStore store, MediaConfig config) {
        this.store = store;
        this.config = config;
    }

    /** Sets the callback for each entry that is added or removed. */
    void setChangeListener(Consumer<MediaId> listener) {
        changeListener = listener;
    }

    /** Throws {@link MatrixException} if {@code byteCount} more bytes would exceed a quota. */
    void reserveBytes(String userId, long byteCount) {
        requireQuota(
                userId, byteCount, config.userQuotaBytes(), "this user's uploads would exceed media.user_quota_mib");
        requireQuota(
                SERVER_ACCOUNT,
                byteCount,
                config.uploadQuotaBytes(),
                "this server's uploads would exceed media.upload_quota_mib");
        releaseBytes(userId, -byteCount);
    }

    boolean hasQuota(String userId, long byteCount) {
        return fitsQuota(userId, byteCount, config.userQuotaBytes())
                && fitsQuota(SERVER_ACCOUNT, byteCount, config.uploadQuotaBytes());
    }

    void releaseBytes(String userId, long byteCount) {
        for (String account : List.of(userId, SERVER_ACCOUNT)) {
            reservedBytesByAccount.merge(account, -byteCount, Long::sum);
            reservedBytesByAccount.remove(account, 0L);
        }
    }

    /** Replaces any entry with the same ID. */
    void addEntry(Entry entry) {
        Entry replaced = findEntry(entry.id);
        if (replaced != null) {
            addUsage(replaced.userId, -replaced.chargedBytes);
        }
        storeEntry(entry);
        addUsage(entry.userId, entry.chargedBytes);
        changeListener.accept(entry.id);
    }

    void countUncitedSweep(Entry entry) {
        storeEntry(new Entry(
                entry.id,
                entry.userId,
                entry.chargedBytes,
                entry.uploadedMillis,
                entry.uncitedSweepCount + 1,
                entry.isForward));
    }

    private void storeEntry(Entry entry) {
        store.put(createEntryKey(entry.id), entry.encodeEntry());
    }

    void removeEntry(MediaId id) {
        Entry entry = findEntry(id);
        if (entry != null) {
            store.delete(createEntryKey(id));
            addUsage(entry.userId, -entry.chargedBytes);
            changeListener.accept(id);
        }
    }

    @Nullable
    Entry findEntry(MediaId id) {
        byte[] value = store.get(createEntryKey(id));
        return value == null ? null : Entry.readEntry(id, new ByteReader(value));
    }

    /** Returns up to {@code maxCount} entries that follow {@code previousId}, or the first ones if it is null. */
    List<Entry> listEntries(@Nullable MediaId previousId, int maxCount) {
        byte[] previousKey = previousId == null ? Table.MEDIA_UPLOADS.createKey() : createEntryKey(previousId);
        byte[] endKey = {(byte) (previousKey[0] + 1)};
        return store.listKeys(Arrays.copyOf(previousKey, previousKey.length + 1), endKey, maxCount).stream()
                .map(key -> requireNonNull(findEntry(MediaId.read(new ByteReader(key, 1, key.length)))))
                .toList();
    }

    private void requireQuota(String account, long byteCount, long quotaBytes, String problem) {
        if (!fitsQuota(account, byteCount, quotaBytes)) {
            throw new MatrixException(
                    403,
                    "ORG.DUNMORE.WEFT_QUOTA_EXCEEDED",
                    problem + " = " + (quotaBytes >> 20)
                            + "; redacting a message frees its file, but only the operator can erase an app's encrypted attachments");
        }
    }

    private boolean fitsQuota(String account, long byteCount, long quotaBytes) {
        return getUsage(account) + reservedBytesByAccount.getOrDefault(account, 0L) + byteCount <= quotaBytes;
    }

    private long getUsage(String account) {
        byte[] value = store.get(createUsageKey(account));
        return value == null ? 0 : ByteReader.getLong(value, 0);
    }

    private void addUsage(String userId, long byteCount) {
        for (String account : List.of(userId, SERVER_ACCOUNT)) {
            store.put(
                    createUsageKey(account),
                    new ByteWriter().writeLong(getUsage(account) + byteCount).toByteArray());
        }
    }

    private static byte[] createEntryKey(MediaId id) {
        return Table.MEDIA_UPLOADS.startKey().writeBytes(id.toBytes()).toByteArray();
    }

    private static byte[] createUsageKey(String account) {
        return Table.MEDIA_USAGE.startKey().writeString(account).toByteArray();
    }
}
