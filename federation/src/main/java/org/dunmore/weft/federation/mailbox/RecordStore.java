package org.dunmore.weft.federation.mailbox;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage.RecordVersion;
import org.jspecify.annotations.Nullable;

/** The newest known {@link DeviceRecord} of each subject in the federation, and the digests of ranges of their IDs. */
public final class RecordStore {
    static final int MAX_BYTES_PER_ORIGIN = 16 << 20;

    /** The rate of an origin's changes, after a burst of its quota. Every server repeats each of them. */
    static final int BYTES_PER_SECOND = 1024;

    /** A shorter record counts as this long, which limits the heap of the index. */
    private static final int MIN_RECORD_BYTES = 1024;

    private static final int INDEX_ROW = 0;
    private static final int RECORD_ROW = 1;
    private static final int FRESHNESS_ROW = 2;
    private static final List<MailboxGateway.Freshness> FRESHNESS_VALUES = List.of(MailboxGateway.Freshness.values());
    private static final int BUCKET_DEPTH = 2;
    private static final int BUCKET_SHIFT = IdRange.ID_BITS - BUCKET_DEPTH * IdRange.DIGIT_BITS;

    private final KeyValueStore store;
    private final Signatures signatures;
    private final Scheduler scheduler;
    private final Map<String, TokenBucket> budgetsByOrigin = new HashMap<>();
    private final Long2LongSortedMap versionsById = new Long2LongAVLTreeMap();

    /** The records that are not {@linkplain DeviceRecord#isListed listed}. No digest or summary has them. */
    private final Long2LongSortedMap unlistedVersionsById = new Long2LongAVLTreeMap();

    private final long[] bucketDigests = new long[1 << (BUCKET_DEPTH * IdRange.DIGIT_BITS)];
    private final Map<String, Integer> byteCountsByOrigin = new HashMap<>();
    private Consumer<DeviceRecord> listener = _ -> {};

    RecordStore(KeyValueStore store, Signatures signatures, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.store = store;
        this.signatures = signatures;
        store.scanPrefix(Table.DEVICE_RECORDS.createKey(INDEX_ROW), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            updateIndex(
                    ByteReader.getLong(key, key.length - Long.BYTES),
                    reader.readVarlong(),
                    reader.readTrustedString(),
                    reader.readVarint(),
                    reader.getRemaining() == 0 || reader.readBoolean());
            return true;
        });
    }

    /** Copies to {@code target} each record of {@code source} with a higher version, and the freshness that belongs to it. */
    public static void mergeRecords(KeyValueStore source, KeyValueStore target) {
        // The index of a damaged source may name other versions than its records have.
        source.scanPrefix(Table.DEVICE_RECORDS.createKey(RECORD_ROW), (_, value) -> {
            DeviceRecord record = DeviceRecord.parseRecord(value);
            long recordId = DeviceRecord.computeId(record.subject());
            byte[] indexRow = target.get(createKey(INDEX_ROW, recordId));
            if (indexRow == null || new ByteReader(indexRow).readVarlong() < record.version()) {
                writeRows(target, recordId, record);
                target.delete(createKey(FRESHNESS_ROW, recordId));
            }
            return true;
        });
        source.scanPrefix(Table.DEVICE_RECORDS.createKey(FRESHNESS_ROW), (key, value) -> {
            if (target.get(key) == null) {
                target.put(key, value);
            }
            return true;
        });
    }

    /** Registers a callback for each stored record. */
    void addListener(Consumer<DeviceRecord> added) {
        listener = listener.andThen(added);
    }

    boolean isEmpty() {
        return versionsById.isEmpty();
    }

    boolean hasOrigin(String serverName) {
        return byteCountsByOrigin.containsKey(serverName);
    }

    /** Returns 0 if there is no such record. */
    long getVersion(long recordId) {
        return Math.max(versionsById.get(recordId), unlistedVersionsById.get(recordId));
    }

    boolean isListed(long recordId) {
        return versionsById.containsKey(recordId);
    }

    @Nullable
    DeviceRecord findRecord(long recordId) {
        byte[] bytes = store.get(createKey(RECORD_ROW, recordId));
        return bytes == null ? null : DeviceRecord.parseRecord(bytes);
    }

    @Nullable
    DeviceRecord findRecord(String subject) {
        DeviceRecord record = findRecord(DeviceRecord.computeId(subject));
        return record != null && record.subject().equals(subject) ? record : null;
    }

    /** Returns the patch of {@code userId} unless the user's record has a higher version. */
    @Nullable
    DeviceRecord findPatch(String userId) {
        String subject = DeviceRecord.PATCH_PREFIX + userId;
        return getVersion(DeviceRecord.computeId(subject)) > getVersion(DeviceRecord.computeId(userId))
                ? findRecord(subject)
                : null;
    }

    /** Returns the higher version of the record and the patch of {@code owner}, or 0. */
    long getLastVersion(String owner) {
        return DeviceRecord.streamIds(owner).mapToLong(this::getVersion).max().orElseThrow();
    }

    MailboxGateway.Freshness getFreshness(String userId) {
        byte[] value = store.get(createKey(FRESHNESS_ROW, DeviceRecord.computeId(userId)));
        return value == null ? MailboxGateway.Freshness.UNCONFIRMED : FRESHNESS_VALUES.get(value[0]);
    }

    void setFreshness(String userId, MailboxGateway.Freshness freshness) {
        if (getFreshness(userId) != freshness) {
            store.put(
                    createKey(FRESHNESS_ROW, DeviceRecord.computeId(userId)),
                    new byte[] {(byte) FRESHNESS_VALUES.indexOf(freshness)});
        }
    }

    /** Returns the users of {@code origin} who have a record or a patch. */
    List<String> listUserIds(String origin) {
        List<Long> recordIds = new ArrayList<>();
        store.scanPrefix(Table.DEVICE_RECORDS.createKey(INDEX_ROW), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            reader.readVarlong();
            if (reader.readTrustedString().equals(origin)) {
                recordIds.add(ByteReader.getLong(key, key.length - Long.BYTES));
            }
            return true;
        });
        return recordIds.stream()
                .flatMap(recordId -> Stream.ofNullable(findRecord(recordId)))
                .filter(DeviceRecord::isOfUser)
                .map(DeviceRecord::getOwner)
                .toList();
    }

    /** Stores a record if it is newer, signed by its origin's current key, and within that server's quota. */
    void importRecord(byte[] signedBytes) {
        DeviceRecord record = DeviceRecord.parseRecord(signedBytes);
        DeviceRecord stored = findRecord(DeviceRecord.computeId(record.subject()));
        String origin = record.getOrigin();
        if ((stored == null || (stored.subject().equals(record.subject()) && stored.version() < record.version()))
                && byteCountsByOrigin.getOrDefault(origin, 0) + countBytes(record) - countBytes(stored)
                        <= MAX_BYTES_PER_ORIGIN
                && record.hasGeneration(signatures.findCertificate(origin))
                && signatures.isSignedBy(origin, Signatures.Domain.RECORD, signedBytes)
                && tryChargeOrigin(record)) {
            putRecord(record);
        }
    }

    void putRecord(DeviceRecord record) {
        long recordId = DeviceRecord.computeId(record.subject());
        updateIndex(
                recordId,
                record.version(),
                record.getOrigin(),
                countBytes(record) - countBytes(findRecord(recordId)),
                record.isListed());
        writeRows(store, recordId, record);
        listener.accept(record);
    }

    private static void writeRows(KeyValueStore store, long recordId, DeviceRecord record) {
        store.put(createKey(RECORD_ROW, recordId), record.signedBytes());
        store.put(
                createKey(INDEX_ROW, recordId),
                new ByteWriter()
                        .writeVarint(record.version())
                        .writeString(record.getOrigin())
                        .writeVarint(countBytes(record))
                        .writeBoolean(record.isListed())
                        .toByteArray());
    }

    /** Returns 0 for a range without records. */
    long computeDigest(IdRange range) {
        LongStream digests = range.depth() <= BUCKET_DEPTH
                ? Arrays.stream(bucketDigests, (int) (range.getStartId() >>> BUCKET_SHIFT), (int)
                        (range.getEndId() >>> BUCKET_SHIFT))
                : listVersions(range.getStartId(), range.getEndId(), Integer.MAX_VALUE).stream()
                        .mapToLong(entry -> hashVersion(entry.recordId(), entry.version()));
        return digests.reduce(0, (left, right) -> left ^ right);
    }

    /** Returns the first {@code maxCount} listed records from {@code startId} up to but excluding {@code endId}. */
    List<RecordVersion> listVersions(long startId, long endId, int maxCount) {
        return listVersions(versionsById.subMap(startId, endId), maxCount);
    }

    /** Like {@link #listVersions}, but includes the unlisted records. */
    List<RecordVersion> listAllVersions(long startId, long endId, int maxCount) {
        return Stream.of(versionsById, unlistedVersionsById)
                .flatMap(versions -> listVersions(versions.subMap(startId, endId), maxCount).stream())
                .sorted(Comparator.comparingLong(RecordVersion::recordId))
                .limit(maxCount)
                .toList();
    }

    private static List<RecordVersion> listVersions(Long2LongSortedMap range, int maxCount) {
        List<RecordVersion> versions = new ArrayList<>();
        Iterator<Long2LongMap.Entry> entries = range.long2LongEntrySet().iterator();
        while (versions.size() < maxCount && entries.hasNext()) {
            Long2LongMap.Entry entry = entries.next();
            versions.add(new RecordVersion(entry.getLongKey(), entry.getLongValue()));
        }
        return versions;
    }

    private boolean tryChargeOrigin(DeviceRecord record) {
        TokenBucket budget = budgetsByOrigin.computeIfAbsent(
                record.getOrigin(), _ -> new TokenBucket(BYTES_PER_SECOND, MAX_BYTES_PER_ORIGIN));
        boolean isAvailable = budget.tryAcquire(scheduler.getNow());
        budget.spendTokens(scheduler.getNow(), isAvailable ? countBytes(record) : 0);
        return isAvailable;
    }

    private void updateIndex(long recordId, long version, String origin, int addedBytes, boolean isListed) {
        long oldVersion = versionsById.remove(recordId);
        unlistedVersionsById.remove(recordId);
        (isListed ? versionsById : unlistedVersionsById).put(recordId, version);
        bucketDigests[(int) (recordId >>> BUCKET_SHIFT)] ^=
                hashVersion(recordId, oldVersion) ^ hashVersion(recordId, isListed ? version : 0);
        byteCountsByOrigin.merge(origin, addedBytes, Integer::sum);
    }

    private static long hashVersion(long recordId, long version) {
        return version == 0 ? 0 : HashCommon.murmurHash3(recordId + HashCommon.murmurHash3(version));
    }

    private static int countBytes(@Nullable DeviceRecord record) {
        return record == null ? 0 : Math.max(MIN_RECORD_BYTES, record.signedBytes().length);
    }

    private static byte[] createKey(int rowType, long recordId) {
        return Table.DEVICE_RECORDS
                .startKey()
                .writeInt(rowType)
                .writeLong(recordId)
                .toByteArray();
    }
}
