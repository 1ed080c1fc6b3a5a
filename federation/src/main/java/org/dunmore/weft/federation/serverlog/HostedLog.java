package org.dunmore.weft.federation.serverlog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.LogMessage;
import org.jspecify.annotations.Nullable;

/** One log that this server stores for another. It is a map from record ID to ciphertext, which this server cannot read. */
final class HostedLog {
    // The sections of Table.HOSTED_LOGS.
    private static final int TOTALS = 0;
    private static final int DIGESTS = 1;
    private static final int RECORDS = 2;

    /** What the keys and the digest of a record count toward the quota. */
    private static final int RECORD_OVERHEAD_BYTES = 64;

    private static final int DROP_RECORD_COUNT = 1024;

    final int number;
    final String ownerName;
    final long logId;

    /** Not stored, so that the owner compares the log after each start of this server, which may be from an old disk. */
    long revision;

    private final KeyValueStore store;
    private long byteCount;

    /** The part of {@link #byteCount} that the chunks of uploads take. */
    private long uploadBytes;

    /** Orders two copies of the log on one lineage of this disk. Data format 7 stored none. */
    private long writeCount;

    /** Whether the log has had no write since a restore, so that it is no later than the restored backup. */
    private boolean isUnchangedSinceRestore;

    HostedLog(KeyValueStore store, int number, String ownerName, long logId) {
        this.store = store;
        this.number = number;
        this.ownerName = ownerName;
        this.logId = logId;
    }

    /** Returns the logs in {@code store} in ascending order of their numbers. */
    static List<HostedLog> loadLogs(KeyValueStore store) {
        List<HostedLog> logs = new ArrayList<>();
        store.scanPrefix(Table.HOSTED_LOGS.createKey(TOTALS), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            HostedLog log =
                    new HostedLog(store, Table.getKeyPart(key, 1), reader.readTrustedString(), reader.readLong());
            log.byteCount = reader.readVarlong();
            log.writeCount = reader.getRemaining() > 0 ? reader.readVarlong() : 0;
            log.isUnchangedSinceRestore = reader.getRemaining() > 0 && reader.readBoolean();
            log.uploadBytes = reader.getRemaining() > 0 ? reader.readVarlong() : -1;
            return logs.add(log);
        });
        // Data format 7 stored no subtotal.
        logs.stream().filter(log -> log.uploadBytes < 0).forEach(HostedLog::countUploadBytes);
        return logs;
    }

    /** Returns an empty log, which {@code logs} does not contain, if that list lacks it. */
    static HostedLog openLog(KeyValueStore store, List<HostedLog> logs, String ownerName, long logId) {
        return logs.stream()
                .filter(log -> log.ownerName.equals(ownerName) && log.logId == logId)
                .findAny()
                .orElseGet(
                        () -> new HostedLog(store, logs.isEmpty() ? 0 : logs.getLast().number + 1, ownerName, logId));
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the size of the upload chunks if {@code isUpload}, and else that of the other records. */
    long getByteCount(boolean isUpload) {
        return isUpload ? uploadBytes : byteCount - uploadBytes;
    }

    private void countUploadBytes() {
        uploadBytes = 0;
        store.scan(createKey(DIGESTS, RecordId.FIRST_UPLOAD_CHUNK), createKey(DIGESTS, RecordId.END), (_, value) -> {
            uploadBytes += ByteReader.getInt(value, Long.BYTES);
            return true;
        });
    }

    long getWriteCount() {
        return writeCount;
    }

    boolean isUnchangedSinceRestore() {
        return isUnchangedSinceRestore;
    }

    void markRestored() {
        isUnchangedSinceRestore = true;
        storeTotals();
    }

    Stream<RecordId> streamIds() {
        return store.streamKeys(Table.HOSTED_LOGS.createKey(DIGESTS, number)).map(HostedLog::readId);
    }

    /** Returns null if the log lacks the record, or if damage has removed one of its two rows. */
    LogMessage.@Nullable Update findRecord(RecordId id) {
        byte[] digest = store.get(createKey(DIGESTS, id));
        byte[] sealed = store.get(createKey(RECORDS, id));
        return digest == null || sealed == null
                ? null
                : new LogMessage.Update(id, ByteReader.getLong(digest, 0), sealed);
    }

    /** Makes the next call of {@link #applyUpdates} store {@code count + 1}. */
    void setWriteCount(long count) {
        writeCount = count;
    }

    LogMessage.Differences compareRanges(LogMessage.Compare request) {
        int maxCount = Math.clamp(
                request.maxBytes() / (RecordId.BYTES + Long.BYTES),
                2 * LogMessage.MAX_RECORD_COUNT,
                LogMessage.Differences.MAX_DIGEST_COUNT);
        NavigableMap<RecordId, Long> listed = new TreeMap<>();
        RecordId startId = request.startId();
        int rangeMask = 0;
        for (int index = 0; index < request.ranges().size(); index++) {
            LogMessage.Range range = request.ranges().get(index);
            if (!startId.isBefore(range.endId())) {
                throw new MalformedDataException("range " + index + " does not end after its start");
            }
            NavigableMap<RecordId, Long> digests = listDigests(startId, range.endId(), maxCount + 1);
            if (digests.size() > maxCount || LogMessage.Range.combineDigests(digests.values()) != range.digest()) {
                rangeMask |= 1 << index;
                for (Map.Entry<RecordId, Long> entry : digests.entrySet()) {
                    if (listed.size() == maxCount) {
                        return new LogMessage.Differences(revision, entry.getKey(), rangeMask, listed);
                    }
                    listed.put(entry.getKey(), entry.getValue());
                }
            }
            startId = range.endId();
        }
        return new LogMessage.Differences(revision, startId, rangeMask, listed);
    }

    LogMessage.Records readRecords(LogMessage.Fetch request) {
        List<byte[]> records = new ArrayList<>();
        int batchBytes = 0;
        while (records.size() < request.ids().size() && batchBytes < request.maxBytes()) {
            records.add(Objects.requireNonNullElse(
                    store.get(createKey(RECORDS, request.ids().get(records.size()))), new byte[0]));
            batchBytes += records.getLast().length;
        }
        return new LogMessage.Records(revision, records);
    }

    /** Returns by how many bytes {@code updates} would enlarge the log. Throws {@link MalformedDataException}. */
    long computeGrowth(List<LogMessage.Update> updates) {
        Set<RecordId> ids = new HashSet<>();
        long growth = 0;
        for (LogMessage.Update update : updates) {
            if (!ids.add(update.id()) || update.id().equals(RecordId.END)) {
                throw new MalformedDataException("record ID " + update.id() + " is repeated or out of range");
            }
            byte[] replaced = store.get(createKey(DIGESTS, update.id()));
            growth += getQuotaBytes(update) - (replaced == null ? 0 : ByteReader.getInt(replaced, Long.BYTES));
        }
        return growth;
    }

    /** Returns the part of {@link #computeGrowth} that is due to the chunks of uploads. */
    long computeUploadGrowth(List<LogMessage.Update> updates) {
        return computeGrowth(
                updates.stream().filter(update -> update.id().isUploadChunk()).toList());
    }

    /** {@code growth} is the result of {@link #computeGrowth}. */
    void applyUpdates(List<LogMessage.Update> updates, long growth) {
        uploadBytes += computeUploadGrowth(updates);
        for (LogMessage.Update update : updates) {
            if (update.sealed().length == 0) {
                store.delete(createKey(DIGESTS, update.id()));
                store.delete(createKey(RECORDS, update.id()));
            } else {
                store.put(
                        createKey(DIGESTS, update.id()),
                        new ByteWriter()
                                .writeLong(update.digest())
                                .writeInt(getQuotaBytes(update))
                                .toByteArray());
                store.put(createKey(RECORDS, update.id()), update.sealed());
            }
        }
        byteCount += growth;
        writeCount++;
        isUnchangedSinceRestore = false;
        storeTotals();
    }

    private void storeTotals() {
        byte[] totalsKey = Table.HOSTED_LOGS.createKey(TOTALS, number);
        if (byteCount == 0) {
            store.delete(totalsKey);
        } else {
            store.put(
                    totalsKey,
                    new ByteWriter()
                            .writeString(ownerName)
                            .writeLong(logId)
                            .writeVarint(byteCount)
                            .writeVarint(writeCount)
                            .writeBoolean(isUnchangedSinceRestore)
                            .writeVarint(uploadBytes)
                            .toByteArray());
        }
    }

    /** Deletes the last records, so that the header stays until the end. */
    void dropRecords() {
        List<LogMessage.Update> deletions = new ArrayList<>();
        store.scanBackward(
                createKey(DIGESTS, RecordId.HEADER),
                createKey(DIGESTS, RecordId.END),
                (key, _) -> deletions.add(new LogMessage.Update(readId(key), 0, new byte[0]))
                        && deletions.size() < DROP_RECORD_COUNT);
        applyUpdates(deletions, computeGrowth(deletions));
    }

    private NavigableMap<RecordId, Long> listDigests(RecordId startId, RecordId endId, int maxCount) {
        NavigableMap<RecordId, Long> digests = new TreeMap<>();
        store.scan(createKey(DIGESTS, startId), createKey(DIGESTS, endId), (key, value) -> {
            digests.put(readId(key), ByteReader.getLong(value, 0));
            return digests.size() < maxCount;
        });
        return digests;
    }

    private static int getQuotaBytes(LogMessage.Update update) {
        return update.sealed().length == 0 ? 0 : update.sealed().length + RECORD_OVERHEAD_BYTES;
    }

    private static RecordId readId(byte[] key) {
        return RecordId.read(new ByteReader(key, key.length - RecordId.BYTES, key.length));
    }

    private byte[] createKey(int section, RecordId id) {
        return id.write(Table.HOSTED_LOGS.startKey().writeInt(section).writeInt(number))
                .toByteArray();
    }
}
