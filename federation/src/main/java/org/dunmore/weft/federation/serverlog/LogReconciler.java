package org.dunmore.weft.federation.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.serverlog.LogCipher;
import org.dunmore.weft.core.serverlog.LogRecord;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.federation.wire.LogMessage;
import org.jspecify.annotations.Nullable;

/**
 * Reconciles one log on one replica with this server's rows. It compares the records in the order of their IDs, merges each
 * that differs, and only then overwrites it. Afterwards it sends changes, for as long as the replica's revision is the expected one.
 */
final class LogReconciler {
    /** Beyond this many unsent changes, a new comparison finds them. */
    private static final int MAX_PENDING_COUNT = 8192;

    private final ReplicatedStore store;
    private final LogCipher cipher;
    private final boolean writable;
    private final Supplier<RecordId> sendableEndId;

    /** The replica's digests of the compared records that have yet to be merged. */
    private final NavigableMap<RecordId, Long> unfetchedDigests = new TreeMap<>();

    private final NavigableSet<RecordId> unsentIds = new TreeSet<>();

    /** The records that only the replica has. They are deleted once it has everything that replaces them. */
    private final NavigableSet<RecordId> obsoleteIds = new TreeSet<>();

    private long revision;
    private RecordId comparedEndId = RecordId.HEADER;
    private RecordId requestedEndId = RecordId.HEADER;
    private boolean invalid;
    private boolean omittedObsoleteIds;

    /** The least ID that was not sent because of {@link #sendableEndId}. */
    private RecordId firstOmittedId = RecordId.END;

    /** The {@link RecordId#high} of the last upload whose chunk the merge has discarded. Its other chunks need no fetch. */
    private long discardedUploadPrefix;

    /**
     * Unless {@code writable}, it only merges. {@code cipher} may then be that of a previous key. From {@code sendableEndId}
     * on, it deletes records, but adds none.
     */
    LogReconciler(
            ReplicatedStore store,
            LogCipher cipher,
            long revision,
            boolean writable,
            Supplier<RecordId> sendableEndId) {
        this.sendableEndId = sendableEndId;
        this.store = store;
        this.cipher = cipher;
        this.revision = revision;
        this.writable = writable;
    }

    long getLogId() {
        return cipher.getLogId();
    }

    long getRevision() {
        return revision;
    }

    boolean isWritable() {
        return writable;
    }

    /** Returns whether a new instance must compare the log again. */
    boolean isInvalid() {
        return invalid
                || (omittedObsoleteIds && obsoleteIds.isEmpty())
                || (firstOmittedId.isBefore(RecordId.END) && firstOmittedId.isBefore(sendableEndId.get()));
    }

    /** Returns the ID below which every record of the replica has been merged. */
    RecordId getMergedEndId() {
        return unfetchedDigests.isEmpty() ? comparedEndId : unfetchedDigests.firstKey();
    }

    boolean isMerged() {
        return !isInvalid() && getMergedEndId().equals(RecordId.END);
    }

    boolean hasUnsentRecords() {
        return !unsentIds.isEmpty();
    }

    boolean hasUnsentChunks() {
        return unsentIds.ceiling(RecordId.FIRST_CHUNK) != null;
    }

    boolean hasUnsentRows() {
        return unsentIds.lower(RecordId.FIRST_CHUNK) != null;
    }

    boolean hasUnfetchedRecords() {
        return !unfetchedDigests.isEmpty();
    }

    boolean hasObsoleteRecords() {
        return !obsoleteIds.isEmpty();
    }

    /** Takes the revision that the replica has reported. */
    void checkRevision(long reportedRevision) {
        invalid |= reportedRevision != revision;
        revision = reportedRevision;
    }

    void handleChange(RecordId id) {
        if (writable && !invalid && id.isBefore(requestedEndId)) {
            if (!id.isChunk() || id.isBefore(sendableEndId.get()) || store.findDigest(id) == null) {
                unsentIds.add(id);
            } else {
                unsentIds.remove(id);
                firstOmittedId = Collections.min(List.of(firstOmittedId, id));
            }
            obsoleteIds.remove(id);
            invalid = unsentIds.size() > MAX_PENDING_COUNT;
        }
    }

    /** Returns null if the comparison is complete, or must wait for the transfer of what it has found. */
    LogMessage.@Nullable Compare createCompare(int maxBytes) {
        if (comparedEndId.equals(RecordId.END)
                || hasUnfetchedRecords()
                || unsentIds.headSet(comparedEndId).size() >= LogMessage.MAX_RECORD_COUNT) {
            return null;
        }
        List<LogMessage.Range> ranges = new ArrayList<>();
        requestedEndId = comparedEndId;
        while (ranges.size() < LogMessage.Compare.MAX_RANGE_COUNT && !requestedEndId.equals(RecordId.END)) {
            NavigableMap<RecordId, Long> digests =
                    listDigests(requestedEndId, RecordId.END, LogMessage.MAX_RECORD_COUNT + 1);
            requestedEndId = digests.size() > LogMessage.MAX_RECORD_COUNT
                    ? digests.pollLastEntry().getKey()
                    : RecordId.END;
            ranges.add(new LogMessage.Range(requestedEndId, LogMessage.Range.combineDigests(digests.values())));
        }
        return new LogMessage.Compare(getLogId(), comparedEndId, ranges, maxBytes);
    }

    /** Throws {@link MalformedDataException}. */
    void handleDifferences(LogMessage.Compare request, LogMessage.Differences response) {
        if (!comparedEndId.isBefore(response.endId())
                || requestedEndId.isBefore(response.endId())
                || (response.endId().isBefore(requestedEndId)
                        && response.digests()
                                        .subMap(comparedEndId, response.endId())
                                        .size()
                                < LogMessage.MAX_RECORD_COUNT)) {
            throw new MalformedDataException(
                    "the differences end at " + response.endId() + ", expected " + requestedEndId);
        }
        for (int index = 0; comparedEndId.isBefore(response.endId()); index++) {
            RecordId endId = Collections.min(List.of(request.ranges().get(index).endId(), response.endId()));
            Map<RecordId, Long> localDigests = listDigests(comparedEndId, endId, Integer.MAX_VALUE);
            if ((response.rangeMask() & (1 << index)) != 0) {
                Map<RecordId, Long> remoteDigests = response.digests().subMap(comparedEndId, endId);
                localDigests.keySet().forEach(this::handleChange);
                remoteDigests.forEach((id, digest) -> {
                    if (digest.equals(localDigests.get(id))) {
                        recordHeld(id);
                    } else {
                        unfetchedDigests.put(id, digest);
                    }
                });
            } else if (writable) {
                localDigests.keySet().stream()
                        .filter(id -> !unsentIds.contains(id))
                        .forEach(this::recordHeld);
            }
            comparedEndId = endId;
        }
    }

    /** Returns null if nothing below {@code endId} remains to be fetched, also because other replicas have delivered the same versions. */
    LogMessage.@Nullable Fetch createFetch(int maxBytes, RecordId endId) {
        List<RecordId> ids = new ArrayList<>();
        Iterator<Map.Entry<RecordId, Long>> entries =
                unfetchedDigests.headMap(endId).entrySet().iterator();
        while (entries.hasNext() && ids.size() < Math.min(LogMessage.MAX_RECORD_COUNT, maxBytes / 256)) {
            Map.Entry<RecordId, Long> entry = entries.next();
            if (isCurrent(entry.getKey(), entry.getValue())) {
                recordHeld(entry.getKey());
                entries.remove();
            } else if (entry.getKey().isUploadChunk() && entry.getKey().high() == discardedUploadPrefix) {
                handleChange(entry.getKey());
                entries.remove();
            } else {
                ids.add(entry.getKey());
            }
        }
        return ids.isEmpty() ? null : new LogMessage.Fetch(getLogId(), ids, maxBytes);
    }

    /** Passes each record to {@code merger}. Throws {@link MalformedDataException} for one that is missing or forged. */
    void handleRecords(LogMessage.Fetch request, LogMessage.Records response, Consumer<LogRecord> merger) {
        if (response.records().isEmpty()
                || response.records().size() > request.ids().size()) {
            throw new MalformedDataException(response.records().size() + " records answer a request for "
                    + request.ids().size());
        }
        for (int index = 0; index < response.records().size(); index++) {
            RecordId id = request.ids().get(index);
            LogRecord record = id.equals(RecordId.HEADER)
                    ? null
                    : cipher.openRecord(id, response.records().get(index));
            if (record != null) {
                merger.accept(record);
                if (id.isUploadChunk() && !store.hasRecord(record.key())) {
                    discardedUploadPrefix = id.high();
                }
            }
            if (isCurrent(id, requireNonNull(unfetchedDigests.remove(id)))) {
                recordHeld(id);
            } else if (record == null || record.hasKnownTable()) {
                handleChange(id);
            }
        }
    }

    /**
     * Returns null if there is nothing to send below {@code endId}. {@code mayDelete} says that no deleted record still awaits
     * its replacement.
     */
    LogMessage.@Nullable Write createWrite(int maxBytes, RecordId endId, boolean mayDelete) {
        List<LogMessage.Update> updates = new ArrayList<>();
        NavigableSet<RecordId> sendableIds =
                unsentIds.headSet(Collections.min(List.of(getMergedEndId(), endId)), false);
        int batchBytes = 0;
        while (!sendableIds.isEmpty() && updates.size() < LogMessage.MAX_RECORD_COUNT && batchBytes < maxBytes) {
            RecordId id = sendableIds.removeFirst();
            Long digest = store.findDigest(id);
            if (digest != null) {
                updates.add(new LogMessage.Update(id, digest, store.sealRecord(id)));
                batchBytes += updates.getLast().sealed().length;
            } else if (obsoleteIds.size() < MAX_PENDING_COUNT) {
                obsoleteIds.add(id);
            } else {
                omittedObsoleteIds = true;
            }
        }
        // No chunk of an upload replaces a record, so an erasure does not wait for those.
        while (mayDelete
                && !isInvalid()
                && getMergedEndId().isUploadChunk()
                && unsentIds.lower(RecordId.FIRST_UPLOAD_CHUNK) == null
                && hasObsoleteRecords()
                && updates.size() < LogMessage.MAX_RECORD_COUNT) {
            updates.add(new LogMessage.Update(obsoleteIds.removeFirst(), 0, new byte[0]));
        }
        return updates.isEmpty()
                ? null
                : new LogMessage.Write(getLogId(), revision, store.createUniqueNumber(), updates);
    }

    /** Takes the revision that the replica has reported after {@code write}, which it may not have received or applied. */
    void finishWrite(LogMessage.Write write, long reportedRevision) {
        if (reportedRevision == write.newRevision()) {
            revision = reportedRevision;
            write.updates().stream()
                    .filter(update -> isCurrent(update.id(), update.digest()))
                    .forEach(update -> recordHeld(update.id()));
        } else {
            checkRevision(reportedRevision);
            write.updates().forEach(update -> handleChange(update.id()));
        }
    }

    private void recordHeld(RecordId id) {
        if (writable) {
            unsentIds.remove(id);
            store.getIndex().markCopied(id);
        }
    }

    private boolean isCurrent(RecordId id, long digest) {
        return Objects.equals(store.findDigest(id), digest);
    }

    private NavigableMap<RecordId, Long> listDigests(RecordId startId, RecordId endId, int maxCount) {
        return getLogId() == store.getCipher().getLogId()
                ? store.listDigests(startId, endId, maxCount)
                : new TreeMap<>();
    }
}
