package org.dunmore.weft.federation.serverlog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.serverlog.LogIndex;
import org.dunmore.weft.core.serverlog.LogRecord;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.core.serverlog.RecoveryKey;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.peer.SiteMap;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.salvage.SalvageImporter;
import org.dunmore.weft.federation.wire.LogMessage;
import org.jspecify.annotations.Nullable;

/** Keeps this server's log on a few peers, and merges what they hold after any start (docs/reference/server-log.md). */
public final class ServerLog implements ServerLogGate, SalvageImporter.Archive {
    /** Lets the writes of consecutive requests share a batch. */
    private static final long CHANGE_DELAY_MILLIS = 20;

    // Deferrable changes reach other sites after this time, or once there are this many.
    private static final long DEFERRAL_MILLIS = 600_000;
    private static final int MAX_DEFERRED_COUNT = 4096;

    private static final long BUSY_INTERVAL_MILLIS = 1000;
    private static final long IDLE_INTERVAL_MILLIS = 60_000;
    private static final long CHECK_INTERVAL_MILLIS = 86_400_000;
    private static final long HEAL_DIAL_INTERVAL_MILLIS = 15_000;
    private static final long MAX_DIAL_INTERVAL_MILLIS = 300_000;

    /** For this long, one replica's unanswered fetch keeps those at other sites from requesting the same records. */
    private static final long EXCLUSIVE_FETCH_MILLIS = 2000;

    /** Clients wait for a peer that has delivered nothing only if it reports a log within this time of the start. */
    private static final long START_PERIOD_MILLIS = 30_000;

    /** Clients wait this long for a replica's next delivery, and in all for {@link #MAX_WAIT_MILLIS} from the first one. */
    private static final long DELIVERY_TIMEOUT_MILLIS = 10_000;

    private static final long MAX_WAIT_MILLIS = 60_000;

    /** A full disk fetches rows until it has merged this much, because they name the rooms that must wait for chunks. */
    private static final long MAX_FULL_DISK_ROW_BYTES = 4L << 20;

    private final NodeContext context;
    private final Scheduler scheduler;
    private final ReplicatedStore store;
    private final PeerManager peers;
    private final RoomRecovery recovery;
    private final Map<Peer, Replica> replicas = new LinkedHashMap<>();
    private final Set<RecordId> deferredIds = new HashSet<>();

    /** The rooms of which this run has imported a chunk. */
    private final Set<RoomId> returnedRoomIds = new HashSet<>();

    private final Alarm deferralAlarm;
    private final ReplicaRoster roster;
    private final LogCompleteness completeness;
    private final RoomServerSet roomServers;
    private final List<Runnable> completionListeners = new ArrayList<>();
    private final ReplicaSelector selector;
    private final LockedLogs lockedLogs;
    private final RecoveryKeys recoveryKeys;
    private final RoomArchive archive;
    private BiPredicate<Room, Peer> takesBatches = (_, _) -> false;
    private final UploadBudget uploadBudget;
    private final Replica.Owner replicaOwner = new ReplicaOwner();
    private final Alarm alarm;
    private final long startMillis;
    private final boolean startedWithoutReplicas;
    private final boolean startedEmpty;

    /** The replicas that this disk named at its start, until one of them is in sync. */
    private final Set<String> uncomparedReplicaNames;

    private Peer lastSource;
    private boolean started;

    /** Whether a complete replica has returned all its rows in this run. */
    private boolean recovered;

    /** Whether the {@link #completionListeners} have run since {@link #mayLackRows} last held. */
    private boolean hasReportedCompletion;

    /** The same for {@link #mayRowsReturn}. */
    private boolean hasReportedAllAnswers;

    private boolean mergingInbox;

    /** Whether the inbox has only chunks of uploads left. It is null unless a full disk has paused the merge. */
    private @Nullable Boolean inboxHasOnlyUploads;

    private long firstDeliveryMillis = Scheduler.NEVER;
    private long lastFullMillis = Scheduler.DISTANT_PAST;
    private long nextSelectionMillis = Scheduler.DISTANT_PAST;
    private long lastConnectedMillis = Scheduler.DISTANT_PAST;
    private long nextCheckMillis;

    /** The size of the records merged since the disk last had space. */
    private long fullDiskRowBytes;

    public ServerLog(
            NodeContext context, PeerManager peers, Replicator replicator, Outbox outbox, RoomRecovery recovery) {
        this.context = context;
        this.peers = peers;
        this.recovery = recovery;
        scheduler = context.scheduler();
        store = context.store();
        roster = new ReplicaRoster(store);
        selector = new ReplicaSelector(context, peers.getDirectory(), peers.getSites(), replicas);
        completeness = new LogCompleteness(context, peers.getDirectory(), recovery, roster);
        roomServers = new RoomServerSet(context, this::handlePeerChanged);
        recoveryKeys = new RecoveryKeys(store, () -> handleChange(RecordId.HEADER));
        lockedLogs = new LockedLogs(context, recovery::suspectLoss);
        archive = new RoomArchive(
                context,
                peers::isStorageAvailable,
                () -> streamSelected().anyMatch(replica -> replica.peer.isConnected()),
                this::mayLackRows,
                peers.getDirectory(),
                replicator,
                outbox,
                (room, peer) -> takesBatches.test(room, peer),
                this::detectReturnedEvents);
        uploadBudget = new UploadBudget(context, replicas.values(), () -> mergingInbox);
        lastSource = peers.getDirectory().getPeer(context.getServerName());
        alarm = new Alarm(scheduler, this::advanceLog);
        deferralAlarm = new Alarm(scheduler, this::releaseDeferredChanges);
        startMillis = scheduler.getNow();
        nextCheckMillis = startMillis + CHECK_INTERVAL_MILLIS;
        uncomparedReplicaNames = new HashSet<>(roster.listNames());
        startedWithoutReplicas = roster.listNames().isEmpty();
        startedEmpty = store.getIndex().getRecordCount() == 0;
    }

    /** Merges what a restore has left, and starts to replicate. Call it once, after all listeners and resolvers are registered. */
    public void startReplication() {
        started = true;
        store.getIndex().setChangeListener(this::handleChange);
        recovery.setServerLogPredicates(this::isReturning, this::mayRowsReturn);
        recovery.setHolderPredicate(peer -> roomServers.mayContainName(peer.getName()) || mayLackRows());
        recovery.setArchivedRoomPredicate(this::mayLackChunks);
        recovery.setTailImportPredicate(this::awaitsImport);
        recovery.setLossListener(alarm::wakeNow);
        store.setLossPredicate(() -> recovery.isLossSuspected() && !isVerified());
        archive.startArchiving();
        mergeInbox();
        alarm.wakeNow();
    }

    /** Sets the public key of the operator's {@link RecoveryKey}, or null if there is none. */
    public void setRecoveryKey(@Nullable ServerKey publicKey) {
        recoveryKeys.setConfiguredKey(publicKey);
    }

    public LockedLogs getLockedLogs() {
        return lockedLogs;
    }

    public UploadBudget getUploadBudget() {
        return uploadBudget;
    }

    public ServerLogStatus getStatus() {
        LogIndex index = store.getIndex();
        Map<Table, Integer> uncopiedCounts = index.getUncopiedCounts();
        return new ServerLogStatus(
                index.getRecordCount(),
                index.getByteCount(),
                uncopiedCounts,
                archive.getUnarchivedRoomCount(),
                streamSelected()
                        .map(replica -> new ServerLogStatus.ReplicaStatus(
                                replica.peer.getName(),
                                replica.peer.isShared(),
                                replica.isSynced() && archive.isIdle() && archive.getUnarchivedRoomCount() == 0,
                                replica.getStalledMillis()))
                        .toList(),
                store.hasRecoveryKey(),
                lockedLogs.listGenerations(),
                // The short search of a first start is no loss.
                !mayRowsReturn() || (recovery.findLossId() == null && !lockedLogs.hasLockedLog()),
                completeness.listUnansweredNames(),
                selector.listUnsupportedNames());
    }

    @Override
    public boolean areRowsReady() {
        return !isSearching() && !awaitsAnyReplica(false);
    }

    @Override
    public boolean areRoomsReady() {
        return !isSearching() && !awaitsAnyReplica(true) && !hasImportWork();
    }

    @Override
    public boolean isRoomReady(RoomId roomId) {
        return !awaitsUnfetchedChunks(roomId)
                && (areRoomsReady()
                        || (!isSearching() && !awaitsAnyReplica(true) && archive.isUnaffectedByPausedImport(roomId)));
    }

    @Override
    public Collection<String> listReplicaNames() {
        return roster.listNames();
    }

    @Override
    public boolean hasReturnedRooms() {
        return areRoomsReady()
                && replicas.values().stream().noneMatch(replica -> replica.isReturning(true) && !replica.hasFailed());
    }

    @Override
    public boolean mayLackRows() {
        if (completeness.isIncomplete()) {
            return !completeness.hasAllAnswers() || hasUnreturnedRecords() || !areRoomsReady();
        }
        return lockedLogs.hasLockedLog() || (!recovery.isLossSuspected() && isSearching());
    }

    @Override
    public boolean mayLackAccountRows() {
        return mayLackRows() && !hasReturnedRows();
    }

    /** Returns whether the first stage of {@link LogCompleteness} awaits only chunks. */
    private boolean hasReturnedRows() {
        Set<String> returnedNames = replicas.values().stream()
                .filter(replica -> replica.hasReturned(false))
                .map(replica -> replica.peer.getName())
                .collect(Collectors.toSet());
        return completeness.isIncomplete()
                && completeness.hasAllAnswersExcept(returnedNames)
                && !lockedLogs.hasLockedLog()
                && areRowsReady()
                && replicas.values().stream().noneMatch(replica -> replica.isReturning(false));
    }

    /** {@code predicate} accepts the members without a connection that are about to get a room's new events through homes. */
    public void setBatchPredicate(BiPredicate<Room, Peer> predicate) {
        takesBatches = predicate;
    }

    /** Records that {@code serverName} has said that it holds the own event at {@code position}. */
    public void recordConfirmation(Room room, String serverName, int position) {
        archive.getMemberCopies().recordConfirmation(room, serverName, position);
    }

    /** Records that {@code serverName} has requested events of {@code room}, so that its receipt proves nothing. */
    public void revokeReceipt(Room room, String serverName) {
        archive.getMemberCopies().revokeReceipt(room, serverName);
    }

    @Override
    public void recordUplinkBacklog() {
        replicas.values().forEach(Replica::postponeWrite);
    }

    @Override
    public boolean hasOutdatedLists() {
        return recovery.hasOldDisk() && mayLackRows();
    }

    @Override
    public boolean mayRowsReturn() {
        return mayLackRows() || completeness.awaitsAnyServer();
    }

    @Override
    public void addCompletionListener(Runnable listener) {
        completionListeners.add(listener);
    }

    @Override
    public boolean isVerified() {
        return recovered && !mayRowsReturn() && !recovery.mayLackEvents(null);
    }

    @Override
    public boolean mayBeRolledBack() {
        return !recovered
                && roster.listNames().stream()
                        .anyMatch(name -> uncomparedReplicaNames.contains(name) && !completeness.isAbandoned(name));
    }

    @Override
    public boolean isKeyReplaced() {
        return lockedLogs.hasReplacedLog();
    }

    @Override
    public boolean awaitsRecoveryKey() {
        return lockedLogs.hidesLostRows();
    }

    @Override
    public boolean hasUnreturnedRecords() {
        return lockedLogs.hasLockedLog()
                || (completeness.isIncomplete()
                        && replicas.values().stream()
                                .anyMatch(replica -> replica.isReturning(true)
                                        && scheduler.getNow() - getLastEvidenceMillis(replica)
                                                < CHECK_INTERVAL_MILLIS));
    }

    /** Returns when {@code replica} last delivered a record, or the operator unlocked a log, whose signed header proves that records exist. */
    private long getLastEvidenceMillis(Replica replica) {
        return Math.max(replica.getLastDeliveryMillis(), lockedLogs.getUnlockedMillis());
    }

    public void handleConnected() {
        lastConnectedMillis = scheduler.getNow();
        wakeAfter(CHANGE_DELAY_MILLIS);
    }

    public void handleDisconnected(Connection connection) {
        Replica replica = replicas.get(connection.getPeer());
        if (replica != null) {
            replica.handleDisconnected();
        }
    }

    /** Takes note of a peer that may have become a candidate, or a room's only reachable member. */
    public void handlePeerChanged() {
        if (started) {
            archive.handlePeerChanged();
        }
        wakeAfter(BUSY_INTERVAL_MILLIS);
    }

    public void handleResponse(Connection connection, LogMessage.Response response) {
        if (started) {
            openReplica(connection.getPeer()).handleResponse(connection, response);
            alarm.wakeNow();
        }
    }

    private boolean isReturning() {
        return hasUnreturnedRecords()
                || hasImportWork()
                || completeness.listAwaitedNames().stream()
                        .map(peers.getDirectory()::findPeer)
                        .anyMatch(peer -> peer != null && peer.isConnected());
    }

    /** A prefix of a room can have members that have left since, so a returned chunk also shows that the log holds the room. */
    private boolean mayLackChunks(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return room != null
                && mayLackRows()
                && (returnedRoomIds.contains(roomId)
                        || room.getServers().getJoinedServers().stream().allMatch(context.getServerName()::equals));
    }

    private void detectReturnedEvents(RoomId roomId) {
        returnedRoomIds.add(roomId);
        recovery.detectReturnedEvents(lastSource, roomId);
    }

    /**
     * A room waits for the log while that may have its only copy of a redaction or a ban, with or without another server.
     * After a loss, the rows that name those rooms may be returning too.
     */
    private boolean awaitsImport(RoomId roomId) {
        return archive.isImportingTail(roomId)
                || awaitsUnfetchedChunks(roomId)
                || (recovery.isLossSuspected() && awaitsAnyReplica(false))
                || ((hasImportWork() || (recovery.isLossSuspected() && awaitsAnyReplica(true)))
                        && archive.mayHaveOnlyCopy(roomId)
                        && !isRoomReady(roomId));
    }

    /**
     * Returns whether a full disk keeps a connected replica from returning what may be the room's only copy. Record IDs are
     * opaque, so this holds for every room until the replica's rows are merged.
     */
    private boolean awaitsUnfetchedChunks(RoomId roomId) {
        return !peers.isStorageAvailable()
                && recovery.isLossSuspected()
                && replicas.values().stream()
                        .anyMatch(replica -> replica.peer.isConnected()
                                && replica.hasUnfetchedRecords()
                                && replica.isReturning(archive.mayLackArchivedEvents(roomId)));
    }

    private boolean hasImportWork() {
        return archive.isImporting() || isMergingRooms();
    }

    /** Returns whether the inbox may hold chunks of rooms or of to-device messages. */
    private boolean isMergingRooms() {
        return mergingInbox && !Boolean.TRUE.equals(inboxHasOnlyUploads);
    }

    private void mergeInbox() {
        boolean hasStorage = peers.isStorageAvailable();
        mergingInbox = hasStorage ? LogInbox.mergeRecords(store) : LogInbox.mergeRows(store);
        if (mergingInbox) {
            if (!hasStorage && inboxHasOnlyUploads == null) {
                inboxHasOnlyUploads = LogInbox.streamChunkKeys(store).allMatch(Table.UPLOAD_CHUNKS::containsKey);
            }
            scheduler.scheduleAction(scheduler.getNow() + (hasStorage ? 1 : BUSY_INTERVAL_MILLIS), this::mergeInbox);
        }
    }

    private void handleChange(RecordId id) {
        if (store.isWriteDeferrable()) {
            deferredIds.add(id);
            deferralAlarm.wakeAfter(deferredIds.size() < MAX_DEFERRED_COUNT ? DEFERRAL_MILLIS : 0);
        }
        for (Replica replica : replicas.values()) {
            if (!store.isWriteDeferrable() || !replica.peer.isShared()) {
                replica.handleChange(id);
            }
        }
        wakeAfter(CHANGE_DELAY_MILLIS);
    }

    private void releaseDeferredChanges() {
        deferredIds.forEach(this::handleChange);
        deferredIds.clear();
    }

    private void wakeAfter(long delayMillis) {
        if (started) {
            alarm.wakeAfter(delayMillis);
        }
    }

    /** A replica reports itself on each new connection, before it answers the comparison of rooms. */
    private boolean isSearching() {
        if (!recovery.isLossSuspected()) {
            return startedEmpty && recovery.awaitsFirstList();
        }
        return recovery.isContactingPeers()
                && !(recovered
                        && replicas.values().stream()
                                .allMatch(replica -> replica.getFirstContactMillis() != Scheduler.NEVER
                                        || replica.peer.isUnreachable()));
    }

    private boolean awaitsAnyReplica(boolean includesChunks) {
        for (Replica replica : replicas.values()) {
            if (replica.isReturning(includesChunks)
                    && replica.peer.isConnected()
                    && scheduler.getNow() < getWaitDeadlineMillis(replica)) {
                return true;
            }
        }
        return false;
    }

    private long getWaitDeadlineMillis(Replica replica) {
        long contactMillis = Math.max(replica.getFirstContactMillis(), lockedLogs.getUnlockedMillis());
        boolean plausible = recovery.isLossSuspected()
                || startedWithoutReplicas
                || (roster.containsPeer(replica.peer) && replica.hasUnfetchedRecords());
        // A full disk fetches no chunks, so both timeouts restart once there is space.
        long resumeMillis = peers.isStorageAvailable() ? lastFullMillis : Scheduler.DISTANT_PAST;
        long deadlineMillis = Math.min(
                Math.max(replica.getLastDeliveryMillis(), resumeMillis) + DELIVERY_TIMEOUT_MILLIS,
                Math.max(firstDeliveryMillis, resumeMillis) + MAX_WAIT_MILLIS);
        return plausible && contactMillis < Math.max(startMillis, lockedLogs.getUnlockedMillis()) + START_PERIOD_MILLIS
                ? Math.max(
                        deadlineMillis,
                        contactMillis + EXCLUSIVE_FETCH_MILLIS + RoomRecovery.getContactTimeoutMillis(replica.peer))
                : deadlineMillis;
    }

    private void advanceLog() {
        long now = scheduler.getNow();
        if (!peers.isStorageAvailable()) {
            lastFullMillis = now;
        }
        if (now >= nextCheckMillis) {
            nextCheckMillis = now + CHECK_INTERVAL_MILLIS;
            streamSelected().forEach(Replica::requestCheck);
        }
        roster.listNames().stream()
                .map(peers.getDirectory()::findPeer)
                .filter(Objects::nonNull)
                .forEach(this::openReplica);
        contactAwaitedPeers();
        boolean selectionDue =
                now >= nextSelectionMillis || streamSelected().findAny().isEmpty();
        boolean selects = selectionDue && areRowsReady() && !(startedWithoutReplicas && selector.awaitsDirectory());
        if (selects && store.getIndex().getRecordCount() > 0) {
            nextSelectionMillis = now + BUSY_INTERVAL_MILLIS;
            selectReplicas();
        }
        boolean busy = !selects;
        for (Replica replica : replicas.values().stream()
                .sorted(Comparator.comparingLong(Replica::getLastRequestMillis))
                .toList()) {
            replica.advanceReplica();
            if (replica.getSyncedMillis() != Scheduler.DISTANT_PAST
                    && uncomparedReplicaNames.contains(replica.peer.getName())) {
                uncomparedReplicaNames.clear();
            }
            recovered |= roster.isComplete(replica.peer) && replica.hasReturned(false);
            if (replica.hasWork()
                    && (replica.peer.isConnected() || replica.isSelected() || roster.containsPeer(replica.peer))
                    && selector.isEligible(replica.peer)) {
                busy = true;
                requestConnection(replica.peer);
            }
        }
        updateCompleteness();
        if (store.getIndex().getRecordCount() > 0 && peers.isStorageAvailable()) {
            roomServers.storeChanges(recovery.findLossId() == null && !mayLackRows());
        }
        updateRoster();
        archive.reviewRooms(updateQuota());
        boolean hasAllRecords = hasAllRecords();
        lockedLogs.recordLossState(recovery.findLossId() != null, hasAllRecords);
        lockedLogs.reviewLogs(
                now - startMillis,
                recovery.isLossSuspected(),
                recovery.isLossSuspected()
                        && (startedEmpty || recovery.getStatus().dataLoss() != null),
                hasAllRecords);
        if (areReplicasSyncedSince(startMillis)) {
            lockedLogs.closeReplacedLogs();
        }
        alarm.wakeAfter(busy || !hasReportedAllAnswers ? BUSY_INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS);
    }

    /** Uploads return after the recovery has finished, also across a restart or a cut. */
    private boolean hasAllRecords() {
        return isVerified()
                && !uploadBudget.areUploadsReturning()
                && replicas.values().stream()
                        .filter(replica -> roster.containsPeer(replica.peer))
                        .noneMatch(this::mayHoldFurtherUploads);
    }

    private boolean mayHoldFurtherUploads(Replica replica) {
        return !replica.hasReturnedUploads() && !completeness.isAbandoned(replica.peer.getName());
    }

    private boolean areReplicasSyncedSince(long millis) {
        long requiredMillis = Math.max(millis, archive.getLastRewriteMillis());
        return !archive.isRewriting()
                && streamSelected().anyMatch(replica -> replica.getSyncedMillis() > requiredMillis)
                && streamSelected()
                        .allMatch(replica -> replica.getSyncedMillis() > requiredMillis || replica.hasFailed());
    }

    /** The comparison of rooms dials the servers that it awaits, but it accepts a bundle, which carries no log. */
    private void contactAwaitedPeers() {
        if (completeness.isIncomplete() && roster.listNames().isEmpty()) {
            // If the whole site has lost its disks, the dials of all servers fill its links. These go first.
            selector.listLikelyRemotePeers()
                    .forEach(peer -> peers.getPlanner().requestConnection(peer, DialPriority.GAP));
        }
        for (String name : completeness.listUnansweredNames()) {
            Peer peer = peers.getDirectory().findPeer(name);
            if (peer != null && peer.isConnected()) {
                openReplica(peer);
            } else if (peer != null && !recovery.isUncompared(peer)) {
                requestConnection(peer);
            }
        }
    }

    private void updateCompleteness() {
        if (completeness.isIncomplete() || completeness.awaitsAnyServer()) {
            completeness.recordAnswers(replicas.values());
            if (!mayLackRows()) {
                completeness.setComplete(true);
            }
        }
        boolean isReportDue =
                (!hasReportedCompletion && !mayLackRows()) || (!hasReportedAllAnswers && !mayRowsReturn());
        hasReportedCompletion = !mayLackRows();
        hasReportedAllAnswers = !mayRowsReturn();
        if (isReportDue) {
            completionListeners.forEach(Runnable::run);
        }
    }

    private void selectReplicas() {
        Set<Peer> incumbents = replicas.values().stream()
                .filter(replica -> replica.isSelected() || (roster.containsPeer(replica.peer) && !replica.hasFailed()))
                .map(replica -> replica.peer)
                .collect(Collectors.toSet());
        Set<Peer> selection = selector.selectPeers(incumbents);
        selection.forEach(this::openReplica);
        replicas.forEach((peer, replica) -> replica.setSelected(selection.contains(peer)));
        recovery.setReplicas(selection);
    }

    /** Returns whether the quota has grown. The least one counts, so that no replica can make the log outgrow the others. */
    private boolean updateQuota() {
        OptionalLong quotaBytes = streamSelected()
                .filter(replica -> !replica.hasFailed() && replica.getFirstContactMillis() != Scheduler.NEVER)
                .mapToLong(Replica::getRecordQuota)
                .min();
        return quotaBytes.isPresent() && store.getIndex().getQuota().updateQuota(quotaBytes.getAsLong());
    }

    private void updateRoster() {
        streamSelected()
                .filter(replica -> replica.getSyncedMillis() >= startMillis)
                .forEach(replica -> roster.addPeer(replica.peer, !mayLackRows()));
        if (replicaOwner.isReplicatedSince(startMillis) && !mayLackRows()) {
            replicas.values().stream()
                    .filter(replica -> !replica.isSelected()
                            && roster.containsPeer(replica.peer)
                            && !(lockedLogs.isReturning() && mayHoldFurtherUploads(replica))
                            && (!replica.hasWork() || replica.peer.isUnreachable() || replica.hasFailed()))
                    .forEach(replica -> roster.removeName(replica.peer.getName()));
        }
    }

    /** The interval between two dials of an unreachable peer is a quarter of the outage so far, and less after a sign of a heal. */
    private void requestConnection(Peer peer) {
        long now = scheduler.getNow();
        long intervalMillis = Math.min(
                (now - peer.getUnreachableSinceMillis()) / 4,
                lastConnectedMillis > peer.getLastFailedAttemptMillis()
                        ? HEAL_DIAL_INTERVAL_MILLIS
                        : MAX_DIAL_INTERVAL_MILLIS);
        if (!peer.isUnreachable()) {
            peers.getPlanner()
                    .requestConnection(
                            peer,
                            recovery.isLossSuspected() || !peer.isShared()
                                    ? DialPriority.REQUIRED
                                    : DialPriority.FIRST_LAZY);
        } else if (now >= peer.getLastFailedAttemptMillis() + intervalMillis) {
            peers.getPlanner().requestConnection(peer, DialPriority.LAZY);
        }
    }

    private Replica openReplica(Peer peer) {
        return replicas.computeIfAbsent(peer, _ -> new Replica(context, peer, lockedLogs, replicaOwner));
    }

    private Stream<Replica> streamSelected() {
        return replicas.values().stream().filter(Replica::isSelected);
    }

    private final class ReplicaOwner implements Replica.Owner {
        @Override
        public boolean mergeRecord(Peer source, LogRecord record) {
            lastSource = source;
            byte[] value = record.value();
            int byteCount = record.key().length + (value == null ? 0 : value.length);
            fullDiskRowBytes = peers.isStorageAvailable() ? 0 : fullDiskRowBytes + byteCount;

            if (!store.mergeRecord(record)) {
                return false;
            }
            firstDeliveryMillis = Math.min(firstDeliveryMillis, scheduler.getNow());
            // A chunk may be one that this server has deleted. Its import shows whether events were lost.
            if (!LogRecord.isChunk(record.key()) && !completeness.isIncomplete()) {
                if (recovery.isAcceptedLoss(source)) {
                    completeness.setComplete(false);
                } else {
                    recovery.suspectLoss();
                }
            }
            return true;
        }

        @Override
        public boolean mayFetch(Peer source) {
            return !source.isShared()
                    || replicas.values().stream()
                            .noneMatch(replica -> replica.isFetchingSince(scheduler.getNow() - EXCLUSIVE_FETCH_MILLIS));
        }

        @Override
        public RecordId getStorableEndId() {
            if (peers.isStorageAvailable()) {
                return RecordId.END;
            }
            return fullDiskRowBytes < MAX_FULL_DISK_ROW_BYTES ? RecordId.FIRST_CHUNK : RecordId.HEADER;
        }

        @Override
        public boolean mayDelete() {
            return !archive.isRewriting();
        }

        @Override
        public boolean isReplicatedSince(long millis) {
            return !lockedLogs.mayReopenLog() && areReplicasSyncedSince(millis);
        }

        @Override
        public boolean hasGapOnLink(Peer target) {
            // A camp has one uplink for all sites.
            boolean isAtCamp = peers.getSites().getOwnSiteSize() <= SiteMap.MAX_CAMP_SIZE;
            return peers.getConnections().stream()
                    .filter(connection -> connection.getPeer().isShared()
                            && (isAtCamp || connection.getPeer().getSite().equals(target.getSite())))
                    .anyMatch(connection -> connection.hasWaitingGap()
                            || connection.hasWaitingPacks()
                            || connection.getBatchIntervalMillis() > 0);
        }

        @Override
        public boolean hasSiteCopy(boolean includesUploads) {
            return streamSelected()
                    .anyMatch(replica -> !replica.peer.isShared()
                            && (!includesUploads || replica.acceptsUploads())
                            && !replica.hasFailed()
                            && replica.getStalledMillis() < Replica.STALL_TIMEOUT_MILLIS);
        }

        @Override
        public void wakeAt(long millis) {
            alarm.wakeAt(millis);
        }
    }
}
