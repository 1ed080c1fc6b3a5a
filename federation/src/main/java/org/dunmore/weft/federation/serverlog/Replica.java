package org.dunmore.weft.federation.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.serverlog.LogCipher;
import org.dunmore.weft.core.serverlog.LogIndex;
import org.dunmore.weft.core.serverlog.LogQuota;
import org.dunmore.weft.core.serverlog.LogRecord;
import org.dunmore.weft.core.serverlog.PreviousLogs;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.LogMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A peer that holds logs of this server or is selected to, and the next request to it. */
final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    // The least time between two batches of changes. Repeated changes of one row within it share a record.
    private static final long SITE_WRITE_INTERVAL_MILLIS = 200;
    private static final long REMOTE_WRITE_INTERVAL_MILLIS = 2000;
    private static final long METERED_WRITE_INTERVAL_MILLIS = 60_000;

    /** A replica starts each connection with its list. One that has not sent it in this time may have lost the log. */
    private static final long LIST_TIMEOUT_MILLIS = 5000;

    /** A replica without progress for this long no longer counts as the second copy of new chunks. */
    static final long STALL_TIMEOUT_MILLIS = 20_000;

    private static final long MAX_POSTPONEMENT_MILLIS = 30_000;

    /** Above the interval at which waiting batches repeat their report. */
    private static final long POSTPONEMENT_MILLIS = 3000;

    private static final long REFUSAL_PAUSE_MILLIS = 60_000;
    private static final long FAILURE_MILLIS = 3_600_000;

    /** A replica may cause this many transfers of the whole log, besides the changes, between two daily checks. */
    private static final int MAX_TRANSFER_FACTOR = 8;

    private static final int FREE_TRANSFER_COUNT = 4096;

    /** A release before 0.5.0 has one quota for all records. It gets uploads while the whole log has at most this size. */
    private static final long SHARED_QUOTA_UPLOAD_BYTES = 160L << 20;

    /** What a replica needs from the log. */
    interface Owner {
        /** Returns whether {@code record} changed a row. */
        boolean mergeRecord(Peer source, LogRecord record);

        /** Returns false while another replica is probably delivering the same records. */
        boolean mayFetch(Peer source);

        /** Returns the exclusive upper bound of the records for which the disk has space. */
        RecordId getStorableEndId();

        /** Returns whether every deleted record has its replacement in the log. */
        boolean mayDelete();

        /** Returns whether the selected replicas that work hold all that this server held at {@code millis}. */
        boolean isReplicatedSince(long millis);

        /** Returns whether gaps, in either direction, are using the link to {@code target}. */
        boolean hasGapOnLink(Peer target);

        /** Returns whether a replica at this server's site takes the chunks, and has not stalled for {@link Replica#STALL_TIMEOUT_MILLIS}. */
        boolean hasSiteCopy(boolean includesUploads);

        void wakeAt(long millis);
    }

    final Peer peer;

    private final NodeContext context;
    private final Scheduler scheduler;
    private final LockedLogs lockedLogs;
    private final PreviousLogs previousLogs;
    private final WrittenRevisions writtenRevisions;
    private final Owner owner;
    private final RequestChannel channel;
    private final ChunkPacer chunkPacer;
    private final long ownLogId;
    private final TokenBucket comparisonBudget = new TokenBucket(1.0 / 30, 8);
    private final Map<Long, LogReconciler> reconcilers = new TreeMap<>();
    private final Map<Long, Long> listedRevisions = new TreeMap<>();

    /** The connection on which {@link #listedRevisions} arrived. */
    private @Nullable Connection listedConnection;

    /** A write whose connection ended before the response. */
    private LogMessage.@Nullable Write unconfirmedWrite;

    /** Null until the first contact in this run, and for a release before 0.5.0. */
    private LogMessage.@Nullable Quota quota;

    private boolean selected;
    private boolean checkDue = true;
    private boolean wroteLast;

    /** Whether the last write has left nothing unsent. */
    private boolean wroteAll;

    /** Whether the last search for a request has found chunks that wait for the {@link #chunkPacer}. */
    private boolean defersChunks;

    private boolean heldLogAtFirstContact;
    private boolean rowsMerged;
    private boolean chunksMerged;
    private boolean uploadsMerged;
    private long transferBalance;
    private long nextWriteMillis = Scheduler.DISTANT_PAST;
    private long postponedMillis;
    private long pausedUntilMillis = Scheduler.DISTANT_PAST;
    private long failedUntilMillis = Scheduler.DISTANT_PAST;
    private long firstContactMillis = Scheduler.NEVER;
    private long lastDeliveryMillis = Scheduler.DISTANT_PAST;
    private long lastMergeMillis = Scheduler.DISTANT_PAST;
    private long syncedMillis = Scheduler.DISTANT_PAST;
    private long waitingSinceMillis = Scheduler.NEVER;

    Replica(NodeContext context, Peer peer, LockedLogs lockedLogs, Owner owner) {
        this.context = context;
        this.peer = peer;
        this.lockedLogs = lockedLogs;
        this.owner = owner;
        scheduler = context.scheduler();
        previousLogs = new PreviousLogs(context.store());
        writtenRevisions = new WrittenRevisions(context.store());
        channel = new RequestChannel(scheduler, peer);
        chunkPacer = new ChunkPacer(scheduler, peer);
        ownLogId = context.store().getCipher().getLogId();
    }

    boolean isSelected() {
        return selected;
    }

    void setSelected(boolean value) {
        if (selected && !value) {
            failedUntilMillis = scheduler.getNow() + FAILURE_MILLIS;
        }
        selected = value;
    }

    /** Returns whether the peer has lately refused a write, sent an invalid response, or been replaced. */
    boolean hasFailed() {
        return scheduler.getNow() < failedUntilMillis;
    }

    /** Returns for how long work has been waiting without a response that advances it. */
    long getStalledMillis() {
        return Math.max(0, scheduler.getNow() - Math.max(waitingSinceMillis, nextWriteMillis));
    }

    long getLastRequestMillis() {
        return channel.getSentMillis();
    }

    long getFirstContactMillis() {
        return firstContactMillis;
    }

    /** Returns when the peer last delivered a record that changed a row. */
    long getLastDeliveryMillis() {
        return lastDeliveryMillis;
    }

    /** Returns the latest time of which the peer holds this server's whole log. */
    long getSyncedMillis() {
        return syncedMillis;
    }

    /** Returns whether the peer held a log at its first contact in this run, and {@link #isReturning} has ended. */
    boolean hasReturned(boolean includesChunks) {
        return heldLogAtFirstContact && (includesChunks ? chunksMerged : rowsMerged);
    }

    boolean heldLogAtFirstContact() {
        return heldLogAtFirstContact;
    }

    /** Returns whether the peer stores no logs, or has listed them in this run and their rows and room chunks are merged. */
    boolean hasAnswered() {
        Connection connection = peer.getConnection();
        return firstContactMillis == Scheduler.NEVER
                ? connection != null && connection.lacksFeature(LogMessage.FEATURE)
                : isMergedUpTo(RecordId.FIRST_UPLOAD_CHUNK);
    }

    /** Returns whether the first merge in this run is incomplete: that of the rows, or with {@code includesChunks} of the rooms too. */
    boolean isReturning(boolean includesChunks) {
        return heldLogAtFirstContact && !hasReturned(includesChunks) && scheduler.getNow() >= pausedUntilMillis;
    }

    /** Returns whether this run has merged every record of the peer's copies, including the chunks of uploads. */
    boolean hasReturnedUploads() {
        return uploadsMerged;
    }

    boolean isReturningUploads() {
        return heldLogAtFirstContact && !uploadsMerged && peer.isConnected() && !hasFailed();
    }

    /** Returns the quota for the records other than the chunks of uploads. */
    long getRecordQuota() {
        return quota == null ? LogQuota.MIN_BYTES : quota.recordBytes();
    }

    /** Returns by how much the chunks of uploads may grow until the log has {@code percent} of the peer's limit for them. */
    long getFreeUploadBytes(int percent) {
        LogIndex index = context.store().getIndex();
        if (usesMeteredLink()) {
            return -1;
        }
        return quota == null
                ? SHARED_QUOTA_UPLOAD_BYTES / 100 * percent - index.getByteCount()
                : quota.uploadBytes() / 100 * percent - index.getUploadBytes();
    }

    /** Returns whether the peer is selected, and has space for all uploads in the log. */
    boolean acceptsUploads() {
        return selected && getFreeUploadBytes(100) >= 0;
    }

    /** A metered link carries rooms only if no replica at this site does, and never uploads. */
    private RecordId getSendableEndId() {
        if (usesMeteredLink() && owner.hasSiteCopy(/* includesUploads= */ false)) {
            return RecordId.FIRST_CHUNK;
        }
        return acceptsUploads() ? RecordId.END : RecordId.FIRST_UPLOAD_CHUNK;
    }

    private boolean usesMeteredLink() {
        return peer.isShared() && (context.settings().metered() || peer.isMetered());
    }

    boolean hasUnfetchedRecords() {
        return reconcilers.values().stream().anyMatch(LogReconciler::hasUnfetchedRecords);
    }

    boolean isFetchingSince(long millis) {
        return peer.isConnected()
                && lastDeliveryMillis != Scheduler.DISTANT_PAST
                && channel.findRequest() instanceof LogMessage.Fetch
                && channel.getSentMillis() >= millis;
    }

    boolean isSynced() {
        LogReconciler reconciler = reconcilers.get(ownLogId);
        return reconciler != null
                && hasSentAll(reconciler)
                && unconfirmedWrite == null
                && !(channel.findRequest() instanceof LogMessage.Write);
    }

    boolean hasWork() {
        return checkDue
                || (selected && !isSynced())
                || reconcilers.values().stream()
                        .anyMatch(reconciler -> !reconciler.isMerged() || reconciler.hasObsoleteRecords())
                || listedRevisions.keySet().stream()
                        .anyMatch(logId ->
                                !reconcilers.containsKey(logId) && (findCipher(logId) != null || needsHeader(logId)));
    }

    /** Asks the peer again which logs it holds, so that its loss is noticed although the log is idle. */
    void requestCheck() {
        checkDue = true;
        transferBalance = 0;
    }

    void handleChange(RecordId id) {
        transferBalance--;
        reconcilers.values().forEach(reconciler -> reconciler.handleChange(id));
    }

    /** Leaves the link to another site to other traffic, but for at most {@link #MAX_POSTPONEMENT_MILLIS} of contact after a write. */
    void postponeWrite() {
        long now = scheduler.getNow();
        long startMillis = Math.max(nextWriteMillis, now);
        long delayMillis = now + POSTPONEMENT_MILLIS - startMillis;
        if (peer.isShared() && delayMillis > 0 && postponedMillis < MAX_POSTPONEMENT_MILLIS) {
            postponedMillis += peer.isConnected() ? delayMillis : 0;
            nextWriteMillis = startMillis + delayMillis;
        }
    }

    void handleDisconnected() {
        if (channel.findRequest() instanceof LogMessage.Write write) {
            unconfirmedWrite = write;
        }
        channel.clearRequest();
    }

    /** Sends the next request, if one is due. */
    void advanceReplica() {
        long now = scheduler.getNow();
        Connection connection = peer.getConnection();
        defersChunks = false;
        if (connection != null
                && channel.findRequest() == null
                && now >= pausedUntilMillis
                && !connection.lacksFeature(LogMessage.FEATURE)) {
            if (now < channel.getAvailableMillis()) {
                owner.wakeAt(channel.getAvailableMillis());
            } else {
                LogMessage.Request request = createRequest(connection);
                if (request != null) {
                    wroteLast = request instanceof LogMessage.Write;
                    if (request instanceof LogMessage.Write write
                            && getReconciler(write.logId()).isMerged()) {
                        writtenRevisions.recordWrite(peer, write);
                    }
                    channel.sendRequest(connection, request);
                }
            }
        }
        if (firstContactMillis != Scheduler.NEVER) {
            rowsMerged |= isMergedUpTo(RecordId.FIRST_CHUNK);
            chunksMerged |= isMergedUpTo(RecordId.FIRST_UPLOAD_CHUNK);
            uploadsMerged |= isMergedUpTo(RecordId.END);
        }
        syncedMillis = isSynced() ? now : syncedMillis;
        boolean awaitsPeer = hasWork() && !(defersChunks && channel.findRequest() == null);
        waitingSinceMillis = awaitsPeer ? Math.min(waitingSinceMillis, now) : Scheduler.NEVER;
    }

    void handleResponse(Connection connection, LogMessage.Response response) {
        if (scheduler.getNow() < pausedUntilMillis) {
            return;
        }
        try {
            if (response instanceof LogMessage.LogList list) {
                handleLogList(connection, list);
            } else {
                finishRequest(response);
            }
        } catch (MalformedDataException e) {
            LOG.warn("Replica {} of the server log sent an invalid response: {}", peer.getName(), e.getMessage());
            channel.clearRequest();
            reconcilers.clear();
            unconfirmedWrite = null;
            listedConnection = null;
            recordFailure(FAILURE_MILLIS);
        }
    }

    private void handleLogList(Connection connection, LogMessage.LogList list) {
        LogMessage.Request request = channel.findRequest();
        if (!(request == null || request instanceof LogMessage.ListLogs || request instanceof LogMessage.Drop)) {
            // The list with which the connection began has already served as the answer to ListLogs.
            return;
        }
        channel.clearRequest();
        chargeTransfer(request instanceof LogMessage.Drop ? 1 : 0);
        listedConnection = connection;
        quota = list.quota();
        checkDue = false;
        listedRevisions.clear();
        listedRevisions.putAll(list.revisions());
        if (firstContactMillis == Scheduler.NEVER) {
            firstContactMillis = scheduler.getNow();
            heldLogAtFirstContact = !listedRevisions.isEmpty();
        }
        if (unconfirmedWrite != null) {
            getReconciler(ownLogId).finishWrite(unconfirmedWrite, getListedRevision(ownLogId));
            unconfirmedWrite = null;
        }
        reconcilers.forEach((logId, reconciler) -> reconciler.checkRevision(getListedRevision(logId)));
        if (selected
                && listedRevisions.isEmpty()
                && !hasFailed()
                && getRecordQuota() < context.store().getIndex().getBytesWithoutUploads()) {
            // It would refuse the log after it had received most of it.
            recordRefusal(/* onlyChunks= */ false);
        }
    }

    private void finishRequest(LogMessage.Response response) {
        switch (channel.findRequest()) {
            case LogMessage.Compare compare
            when response instanceof LogMessage.Differences differences -> {
                channel.finishRequest(0);
                if (acceptRevision(compare.logId(), differences.revision())) {
                    getReconciler(compare.logId()).handleDifferences(compare, differences);
                    lastMergeMillis = scheduler.getNow();
                }
            }
            case LogMessage.Fetch fetch
            when response instanceof LogMessage.Records records -> {
                channel.finishRequest(records.records().stream()
                        .mapToInt(bytes -> bytes.length)
                        .sum());
                if (!reconcilers.containsKey(fetch.logId())) {
                    lockedLogs.addHeader(
                            peer,
                            fetch.logId(),
                            records.records().isEmpty()
                                    ? new byte[0]
                                    : records.records().getFirst());
                } else if (acceptRevision(fetch.logId(), records.revision())) {
                    getReconciler(fetch.logId()).handleRecords(fetch, records, this::mergeRecord);
                    recordProgress(records.records().size());
                }
            }
            case LogMessage.Write write
            when response instanceof LogMessage.Written written -> {
                quota = written.quota();
                finishWrite(write, written.revision());
            }
            case null, default ->
                throw new MalformedDataException(response.getClass().getSimpleName() + " answers no request");
        }
    }

    private void mergeRecord(LogRecord record) {
        lastMergeMillis = scheduler.getNow();
        if (owner.mergeRecord(peer, record)) {
            lastDeliveryMillis = lastMergeMillis;
        }
    }

    private void finishWrite(LogMessage.Write write, long revision) {
        if (write.hasChunks()) {
            chunkPacer.recordWrite(channel.getSentMillis());
        }
        channel.finishRequest(RequestChannel.countBytes(write));
        getReconciler(ownLogId).finishWrite(write, revision);
        listedRevisions.put(ownLogId, revision);
        if (revision == write.newRevision()) {
            syncedMillis = wroteAll ? channel.getSentMillis() : syncedMillis;
            recordProgress(write.updates().size());
        } else if (revision == write.expectedRevision()) {
            recordRefusal(write.hasChunks());
        }
    }

    /** A replica that has no space for chunks still gets the rows, until a substitute is found. */
    private void recordRefusal(boolean onlyChunks) {
        LOG.warn("Replica {} has no space for the server log", peer.getName());
        chunkPacer.recordRefusal(REFUSAL_PAUSE_MILLIS);
        recordFailure(onlyChunks ? 0 : REFUSAL_PAUSE_MILLIS);
    }

    private boolean acceptRevision(long logId, long revision) {
        listedRevisions.put(logId, revision);
        getReconciler(logId).checkRevision(revision);
        return !getReconciler(logId).isInvalid();
    }

    private void recordProgress(int recordCount) {
        waitingSinceMillis = Scheduler.NEVER;
        chargeTransfer(recordCount);
    }

    private void chargeTransfer(int recordCount) {
        transferBalance += recordCount;
        if (transferBalance
                > FREE_TRANSFER_COUNT
                        + MAX_TRANSFER_FACTOR * context.store().getIndex().getRecordCount()) {
            LOG.warn("Replica {} has lost or changed the server log repeatedly", peer.getName());
            recordFailure(FAILURE_MILLIS);
        }
    }

    private void recordFailure(long pauseMillis) {
        pausedUntilMillis = scheduler.getNow() + pauseMillis;
        failedUntilMillis = scheduler.getNow() + FAILURE_MILLIS;
    }

    private LogMessage.@Nullable Request createRequest(Connection connection) {
        if (checkDue || !connection.equals(listedConnection)) {
            long listDueMillis = connection.getOpenedMillis() + LIST_TIMEOUT_MILLIS;
            if (!hasWork() && scheduler.getNow() < listDueMillis) {
                owner.wakeAt(listDueMillis);
                return null;
            }
            return checkDue || selected || !listedRevisions.isEmpty() ? new LogMessage.ListLogs() : null;
        }
        Set<Long> logIds = new TreeSet<>(listedRevisions.keySet());
        if (selected) {
            logIds.add(ownLogId);
        }
        reconcilers
                .values()
                .removeIf(reconciler -> reconciler.isInvalid()
                        || !logIds.contains(reconciler.getLogId())
                        || findCipher(reconciler.getLogId()) == null
                        || reconciler.isWritable() != isWritable(reconciler.getLogId()));
        return logIds.stream()
                .sorted(Comparator.comparing(logId -> logId == ownLogId))
                .map(this::createLogRequest)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private LogMessage.@Nullable Request createLogRequest(long logId) {
        LogCipher cipher = findCipher(logId);
        if (cipher == null) {
            if (needsHeader(logId)) {
                return new LogMessage.Fetch(logId, List.of(RecordId.HEADER), channel.getBatchBytes());
            }
            return lockedLogs.awaitsRecoveryKey(logId) ? null : createDrop(logId);
        }
        if (!reconcilers.containsKey(logId)) {
            if (!comparisonBudget.tryAcquire(scheduler.getNow())) {
                return null;
            }
            reconcilers.put(
                    logId,
                    new LogReconciler(
                            context.store(),
                            cipher,
                            getListedRevision(logId),
                            isWritable(logId),
                            this::getSendableEndId));
        }
        LogReconciler reconciler = getReconciler(logId);
        // The return of uploads can take hours, so it delays no write.
        LogMessage.Request request =
                !wroteLast && reconciler.getMergedEndId().isUploadChunk() ? createWrite(reconciler) : null;
        if (request == null && owner.mayFetch(peer)) {
            request = reconciler.createFetch(channel.getBatchBytes(), owner.getStorableEndId());
        }
        // Writes and comparisons alternate, so that neither starves the other.
        if (request == null && !wroteLast) {
            request = createWrite(reconciler);
        }
        request = request != null ? request : reconciler.createCompare(channel.getBatchBytes());
        request = request != null ? request : createWrite(reconciler);
        return request == null && !reconciler.isWritable() && reconciler.isMerged() ? createDrop(logId) : request;
    }

    private LogMessage.@Nullable Write createWrite(LogReconciler reconciler) {
        if (scheduler.getNow() < nextWriteMillis) {
            owner.wakeAt(nextWriteMillis);
            return null;
        }
        defersChunks = reconciler.hasUnsentChunks() && !maySendChunks();
        LogMessage.Write write = reconciler.createWrite(
                channel.getBatchBytes(), defersChunks ? RecordId.FIRST_CHUNK : RecordId.END, owner.mayDelete());
        if (write != null) {
            postponedMillis = 0;
            boolean isFull = write.updates().size() == LogMessage.MAX_RECORD_COUNT;
            wroteAll = !isFull && hasSentAll(reconciler);
            if (wroteAll || (!isFull && defersChunks && !reconciler.hasUnsentRows())) {
                nextWriteMillis = scheduler.getNow() + getWriteIntervalMillis();
            }
        }
        return write;
    }

    private boolean maySendChunks() {
        if (peer.isShared() && owner.hasGapOnLink(peer)) {
            chunkPacer.recordGap();
        }
        // Unsent chunks stop the comparison, which the return of lost records needs.
        long availableMillis = chunkPacer.computeAvailableMillis(
                !isReturning(/* includesChunks= */ true) && owner.hasSiteCopy(/* includesUploads= */ true));
        if (availableMillis > scheduler.getNow()) {
            owner.wakeAt(availableMillis);
        }
        return availableMillis <= scheduler.getNow();
    }

    private LogMessage.@Nullable Drop createDrop(long logId) {
        // A log that can no longer be opened may be the cause of a refusal.
        boolean freesQuota = hasFailed() && findCipher(logId) == null && !lockedLogs.mayReopenLog();
        return (freesQuota || owner.isReplicatedSince(lastMergeMillis))
                ? new LogMessage.Drop(logId, getListedRevision(logId))
                : null;
    }

    private long getWriteIntervalMillis() {
        if (!peer.isShared()) {
            return SITE_WRITE_INTERVAL_MILLIS;
        }
        return usesMeteredLink() ? METERED_WRITE_INTERVAL_MILLIS : REMOTE_WRITE_INTERVAL_MILLIS;
    }

    private boolean isMergedUpTo(RecordId endId) {
        return listedRevisions.keySet().stream().allMatch(logId -> {
            LogReconciler reconciler = reconcilers.get(logId);
            return findCipher(logId) == null
                    ? !needsHeader(logId) && !lockedLogs.awaitsRecoveryKey(logId)
                    : reconciler != null && !reconciler.getMergedEndId().isBefore(endId);
        });
    }

    private static boolean hasSentAll(LogReconciler reconciler) {
        return reconciler.isWritable() && reconciler.isMerged() && !reconciler.hasUnsentRecords();
    }

    /** A previous key's log awaits the recovery key only if it may hold something that this disk lacks. */
    private boolean needsHeader(long logId) {
        return lockedLogs.needsHeader(peer, logId)
                && !writtenRevisions.isCovered(peer, logId, getListedRevision(logId));
    }

    private boolean isWritable(long logId) {
        return selected && logId == ownLogId;
    }

    private @Nullable LogCipher findCipher(long logId) {
        return logId == ownLogId ? context.store().getCipher() : previousLogs.findCipher(logId);
    }

    private long getListedRevision(long logId) {
        return listedRevisions.getOrDefault(logId, LogMessage.NO_REVISION);
    }

    private LogReconciler getReconciler(long logId) {
        return requireNonNull(reconcilers.get(logId));
    }
}
