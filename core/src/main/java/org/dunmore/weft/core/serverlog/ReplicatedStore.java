package org.dunmore.weft.core.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * A store in which each write to a replicated {@link Table} also replaces that row's record in the server log. Records
 * return in any order, and any number of times: the later version of a row wins (docs/reference/server-log.md).
 */
public final class ReplicatedStore implements KeyValueStore {
    static final List<Table> TABLES = Stream.of(Table.values())
            .filter(table -> table.getKind() == Table.Kind.REPLICATED)
            .toList();

    /** Each write to these tables is a user's or an operator's decision, even if this disk already has its result. */
    private static final Set<Table> DECISION_TABLES = EnumSet.of(
            Table.DEVICES,
            Table.REGISTRATION_TOKENS,
            Table.ACCOUNT_DATA,
            Table.PROFILES,
            Table.PUBLISHED_ROOMS,
            Table.UPLOAD_HEADERS);

    /** The tables in which an earlier release deleted rows at a user's or an operator's request. */
    private static final Set<Table> DELETABLE_TABLES = EnumSet.of(
            Table.DEVICES,
            Table.ACCESS_TOKENS,
            Table.REGISTRATION_TOKENS,
            Table.ALIASES,
            Table.ROOM_ALIASES,
            Table.PUBLISHED_ROOMS);

    /** Exists if this disk has imported an intact store, and lost nothing since. Any other import then preceded its own. */
    private static final byte[] LATEST_IMPORT_KEY = Table.LOG_ID.createKey(0);

    private static final @Nullable Table[] TABLES_BY_PREFIX = new Table[256];

    static {
        TABLES.forEach(table -> TABLES_BY_PREFIX[Byte.toUnsignedInt(table.createKey()[0])] = table);
    }

    private final KeyValueStore store;
    private final ServerIdentity identity;
    private final LogCipher cipher;
    private final LogIndex index;
    private final WithheldRows withheldRows;
    private final ConsumedChunks consumedChunks;
    private final AccountRows accountRows = new AccountRows(this);
    private final LongSupplier random;
    private final Map<Table, Consumer<byte[]>> listeners = new EnumMap<>(Table.class);
    private final Map<Table, Conflict.Resolver> resolvers = new EnumMap<>(Table.class);
    private @Nullable ServerKey recoveryKey;
    private @Nullable Long replacedLogId;
    private @Nullable Long writerId;
    private long uniqueNumberCount;
    private boolean deferring;
    private BooleanSupplier mayLackRows = () -> false;

    /** Imports the rows of {@code store} that have no record. {@code lossKnown} says that they may be outdated. */
    public ReplicatedStore(KeyValueStore store, ServerIdentity identity, boolean lossKnown, LongSupplier random) {
        this.random = random;
        this.store = store;
        this.identity = identity;
        withheldRows = new WithheldRows(store, this);
        consumedChunks = new ConsumedChunks(store);
        cipher = LogCipher.fromServerKey(identity.signingKey());
        Long storedLogId = LogImport.findLogId(store);
        RowVersion versionAfterLoss = storedLogId == null ? RowVersion.RESTORED : RowVersion.SALVAGED;
        index = LogImport.openIndex(store, cipher, lossKnown ? versionAfterLoss : RowVersion.UPGRADED);
        PreviousLogs previousLogs = new PreviousLogs(this);
        if (lossKnown) {
            previousLogs.listReplacedLogIds().forEach(previousLogs::lockLog);
        } else if (storedLogId != null && storedLogId != cipher.getLogId() && !previousLogs.isReturning()) {
            previousLogs.markReplaced(storedLogId);
            replacedLogId = storedLogId;
        }
        if (lossKnown) {
            clearLatestImport();
        } else if (storedLogId == null && index.getRecordCount() > 0) {
            store.put(LATEST_IMPORT_KEY, new byte[0]);
        }
        new ImportedCredentials(this).addListeners();
    }

    /** Records that this disk may be an old one, so that another import may have followed its own. */
    public void clearLatestImport() {
        store.delete(LATEST_IMPORT_KEY);
    }

    static @Nullable Table findReplicatedTable(byte[] key) {
        return TABLES_BY_PREFIX[Byte.toUnsignedInt(key[0])];
    }

    /** Registers a callback for the key of each row of {@code table} that a returned record has changed or deleted. */
    public void addListener(Table table, Consumer<byte[]> listener) {
        listeners.merge(table, listener, Consumer::andThen);
    }

    /** Replaces the default for {@code table}, which is {@link Conflict#preferred}. */
    public void setResolver(Table table, Conflict.Resolver resolver) {
        resolvers.put(table, resolver);
    }

    /** Uses {@code resolver} for the rows of {@code table} whose key passes {@code selectsKey}, and the earlier one for the others. */
    public void addResolver(Table table, Predicate<byte[]> selectsKey, Conflict.Resolver resolver) {
        Conflict.Resolver earlier = resolvers.getOrDefault(table, Conflict::preferred);
        setResolver(
                table, conflict -> (selectsKey.test(conflict.key()) ? resolver : earlier).resolveConflict(conflict));
    }

    /** Returns whether the log has any version of the row {@code key}, without reading its value. */
    public boolean hasRecord(byte[] key) {
        return index.findEntry(key) != null;
    }

    /** Returns whether the log records a deletion of the row {@code key}, as opposed to knowing nothing of it. */
    public boolean hasDeletion(byte[] key) {
        LogIndex.Entry entry = index.findEntry(key);
        return entry != null && entry.isDeletion();
    }

    /** Returns the identity of the next write of the row {@code key} in this run. */
    public RowWrite getNextWrite(byte[] key) {
        LogIndex.Entry entry = index.findEntry(key);
        return new RowWrite(getWriterId(), (entry == null ? 0 : entry.version().getDepth()) + 1);
    }

    /** Runs {@code writes}, which are frequent and cheap to lose, and so may reach a replica at another site late. */
    public void runDeferrableWrites(Runnable writes) {
        deferring = true;
        try {
            writes.run();
        } finally {
            deferring = false;
        }
    }

    /** Returns whether the current write is one of {@link #runDeferrableWrites}. */
    public boolean isWriteDeferrable() {
        return deferring;
    }

    /** Returns an unpredictable number that is not 0, and that no other run of this server has returned. */
    public long createUniqueNumber() {
        return cipher.computeDigest(new ByteWriter()
                        .writeLong(getWriterId())
                        .writeLong(uniqueNumberCount++)
                        .toByteArray())
                | 1;
    }

    private long getWriterId() {
        if (writerId == null) {
            writerId = random.getAsLong();
        }
        return writerId;
    }

    /** Returns the log that this start has replaced, because the server has a new key and no known loss. */
    public @Nullable Long findReplacedLogId() {
        return replacedLogId;
    }

    /** While {@code predicate} holds, a decision that changes no local row gets a record too, which outlasts the lost one. */
    public void setLossPredicate(BooleanSupplier predicate) {
        mayLackRows = predicate;
    }

    public LogIndex getIndex() {
        return index;
    }

    public WithheldRows getWithheldRows() {
        return withheldRows;
    }

    public AccountRows getAccountRows() {
        return accountRows;
    }

    public LogCipher getCipher() {
        return cipher;
    }

    public boolean hasRecoveryKey() {
        return recoveryKey != null;
    }

    /** Sets the public key of the {@link RecoveryKey} to which the header encrypts the log's secret. */
    public void setRecoveryKey(@Nullable ServerKey publicKey) {
        recoveryKey = publicKey;
    }

    /** Returns the digest of the current record {@code id}, or null if there is none. */
    public @Nullable Long findDigest(RecordId id) {
        if (id.equals(RecordId.HEADER)) {
            return cipher.computeDigest(recoveryKey == null ? new byte[0] : recoveryKey.toBytes());
        }
        LogIndex.Entry entry = index.findEntry(id);
        return entry == null ? null : entry.digest();
    }

    /** Returns the first {@code maxCount} digests, at least 2, from {@code startId} up to but excluding {@code endId}. */
    public NavigableMap<RecordId, Long> listDigests(RecordId startId, RecordId endId, int maxCount) {
        NavigableMap<RecordId, Long> digests = new TreeMap<>();
        if (startId.equals(RecordId.HEADER)) {
            digests.put(startId, requireNonNull(findDigest(startId)));
        }
        index.collectDigests(startId, endId, maxCount, digests);
        return digests;
    }

    /** Returns the existing record {@code id} in the form that a replica stores. */
    public byte[] sealRecord(RecordId id) {
        if (id.equals(RecordId.HEADER)) {
            return LogHeader.encodeHeader(identity, cipher, recoveryKey);
        }
        LogIndex.Entry entry = requireNonNull(index.findEntry(id));
        return cipher.sealRecord(
                new LogRecord(entry.key(), entry.version(), store.get(entry.key())), identity.signingKey());
    }

    /** Applies a record from another copy of the log, and returns whether that changed the row's value. */
    public boolean mergeRecord(LogRecord returned) {
        return mergeRecord(returned, false);
    }

    /** With {@code isWrittenAfterLoss}, {@code returned} counts as a write of this disk that follows the local version. */
    boolean mergeRecord(LogRecord returned, boolean isWrittenAfterLoss) {
        byte[] key = returned.key();
        Table table = findReplicatedTable(key);
        if (table == null || !withheldRows.admitRecord(returned)) {
            return false;
        }
        LogIndex.Entry entry = index.findEntry(key);
        if (entry == null && consumedChunks.isDeleted(returned)) {
            return false;
        }
        RowVersion version = entry == null ? RowVersion.UPGRADED : entry.version();
        boolean hasEarlierImport = version.hasOtherImport(returned.version()) && store.get(LATEST_IMPORT_KEY) != null;
        // A row that only an earlier import found has been deleted since, if its table has deletions.
        if (entry == null && !(hasEarlierImport && DELETABLE_TABLES.contains(table))) {
            return replaceRecord(returned, isWrittenAfterLoss);
        }
        if (entry != null && version.isAfter(returned.version())) {
            return false;
        }
        if (returned.version().isAfter(version) && !(hasEarlierImport && version.isImported())) {
            return replaceRecord(returned, isWrittenAfterLoss);
        }
        LogRecord local = new LogRecord(key, version, store.get(key));
        if (version.equals(returned.version()) && Arrays.equals(local.value(), returned.value())) {
            return false;
        }
        if (local.value() == null && accountRows.isReplacedDefaultRow(table, key)) {
            return accountRows.replaceUnselectedRow(key, returned.version(), returned.value());
        }
        boolean authored = hasEarlierImport || (entry != null && entry.authored() && !isWrittenAfterLoss);
        byte[] value;
        if (Arrays.equals(local.value(), returned.value())
                || (hasEarlierImport && returned.version().isImported())) {
            value = local.value();
        } else {
            value = isWrittenAfterLoss && !authored
                    ? resolveConflict(table, returned, true, local)
                    : resolveConflict(table, local, authored, returned);
        }
        return replaceRecord(
                createMergedRecord(key, version, returned.version(), value), authored || isWrittenAfterLoss);
    }

    private byte @Nullable [] resolveConflict(Table table, LogRecord local, boolean authored, LogRecord returned) {
        Conflict conflict = authored
                        || local.version().getDepth() > returned.version().getDepth()
                ? new Conflict(
                        local.key(), local.value(), returned.value(), authored, returned.version()::containsWrite)
                : new Conflict(local.key(), returned.value(), local.value(), false, local.version()::containsWrite);
        return resolvers.getOrDefault(table, Conflict::preferred).resolveConflict(conflict);
    }

    private LogRecord createMergedRecord(byte[] key, RowVersion local, RowVersion returned, byte @Nullable [] value) {
        return local.isImported() && returned.isImported()
                ? LogRecord.createImport(key, Math.max(local.importRank(), returned.importRank()) + 1, value)
                : new LogRecord(key, createMergedVersion(local, returned), value);
    }

    /** Stores {@code record} as a returned one, whatever the row's version. Returns whether that changed the value. */
    boolean replaceRecord(LogRecord record) {
        return replaceRecord(record, false);
    }

    private boolean replaceRecord(LogRecord record, boolean authored) {
        boolean changed = !Arrays.equals(store.get(record.key()), record.value());
        applyRecord(record, authored);
        if (changed) {
            notifyListeners(record.key());
        }
        return changed;
    }

    /** Returns the row {@code key} with its version, which is {@link RowVersion#SALVAGED} if it has no record. */
    LogRecord readRecord(byte[] key) {
        LogIndex.Entry entry = index.findEntry(key);
        return new LogRecord(key, entry == null ? RowVersion.SALVAGED : entry.version(), store.get(key));
    }

    /** Returns the version of a write of this run that replaces {@code local} and {@code returned}. */
    RowVersion createMergedVersion(RowVersion local, RowVersion returned) {
        return local.createSuccessor(returned, getWriterId());
    }

    void notifyListeners(byte[] key) {
        listeners.getOrDefault(findReplicatedTable(key), _ -> {}).accept(key);
    }

    private void applyRecord(LogRecord record, boolean authored) {
        byte[] value = record.value();
        if (value == null) {
            store.delete(record.key());
        } else {
            store.put(record.key(), value);
        }
        index.putEntry(record, authored);
    }

    private void writeRow(byte[] key, byte @Nullable [] value) {
        RowVersion withheldVersion = withheldRows.removeRow(key);
        if (value == null && LogRecord.isChunk(key)) {
            deleteChunk(key);
            return;
        }
        if (withheldVersion == null
                && Arrays.equals(store.get(key), value)
                && !(DECISION_TABLES.contains(findReplicatedTable(key)) && mayLackRows.getAsBoolean())) {
            return;
        }
        LogIndex.Entry entry = index.findEntry(key);
        RowVersion replaced = entry == null ? RowVersion.SALVAGED : entry.version();
        if (withheldVersion != null && withheldVersion.isAfter(replaced)) {
            replaced = withheldVersion;
        }
        LogRecord record = new LogRecord(key, createVersion(key, replaced), value);
        if (record.getRowBytes() > LogRecord.MAX_ROW_BYTES) {
            throw new IllegalArgumentException("row of " + findReplicatedTable(key) + " has " + record.getRowBytes()
                    + " bytes; the limit is " + LogRecord.MAX_ROW_BYTES);
        }

        applyRecord(record, true);
    }

    private RowVersion createVersion(byte[] key, RowVersion replaced) {
        if (ConsumedChunks.isQueuedMessage(key)) {
            return consumedChunks.createVersion(getWriterId());
        }
        return LogRecord.isChunk(key) ? replaced : replaced.createSuccessor(replaced, getWriterId());
    }

    private void deleteChunk(byte[] key) {
        store.delete(key);
        LogIndex.Entry entry = index.findEntry(key);
        if (entry != null) {
            index.removeEntry(key);
            if (ConsumedChunks.isQueuedMessage(key)) {
                consumedChunks.recordDeletion(key, entry.version());
            }
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        if (findReplicatedTable(key) == null) {
            store.put(key, value);
        } else {
            writeRow(key, value);
        }
    }

    @Override
    public void delete(byte[] key) {
        if (findReplicatedTable(key) == null) {
            store.delete(key);
        } else {
            writeRow(key, null);
        }
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
        store.scan(startKey, endKey, visitor);
    }

    @Override
    public void scanBackward(byte[] startKey, byte[] endKey, Visitor visitor) {
        store.scanBackward(startKey, endKey, visitor);
    }

    @Override
    public void abortWrites(Throwable cause) {
        store.abortWrites(cause);
    }

    @Override
    public void commitWritesIfLarge() {
        store.commitWritesIfLarge();
    }

    @Override
    public PageCache createPageCache() {
        return store.createPageCache();
    }
}
