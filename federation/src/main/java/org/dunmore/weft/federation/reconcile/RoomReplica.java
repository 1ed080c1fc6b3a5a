package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Chains;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** Keeps one room in step with the other servers that are in it. */
public final class RoomReplica {
    /** How often a room is examined while a transfer runs or events are overdue. */
    static final long BUSY_INTERVAL_MILLIS = 250;

    private static final long IDLE_INTERVAL_MILLIS = 30_000;
    private static final long ACTIVE_DISSEMINATION_INTERVAL_MILLIS = 2000;
    private static final long AUTHORIZATION_SLICE_WORK = 20_000;
    private static final long COALESCE_MILLIS = 20;
    private static final long APPEND_COALESCE_MILLIS = 250;

    /** How long a send after a start waits for this server's own chain, which an old disk may lack. */
    private static final long RECOVERY_TIMEOUT_MILLIS = 2000;

    /** The same while the room is being fetched from its start, which a hostile source can prolong. */
    private static final long RESTORE_TIMEOUT_MILLIS = 30_000;

    private final Replicator replicator;
    private final NodeContext context;
    private final Scheduler scheduler;
    private final Room room;
    private final ReadRights rights;
    private final GapRepair repair;
    private final Dissemination dissemination;
    private final Alarm alarm;
    private final Map<Peer, RoomLink> links = new LinkedHashMap<>();
    private final Set<RoomLink> sendingLinks = new LinkedHashSet<>();
    private final Set<InboundStream> inboundStreams = new LinkedHashSet<>();
    private final PackStore packs;
    private final CompletableFuture<Void> recovery = new CompletableFuture<>();
    private List<Peer> members = List.of();

    private @Nullable Connection lastDeliverer;
    private boolean importing;

    /** The stream whose pack is partly authorized, the forks of its peer in that pack, and the sends that wait for it. */
    private @Nullable InboundStream authorizingStream;

    private int ownForkCount;
    private final ArrayDeque<CompletableFuture<Void>> waitingSends = new ArrayDeque<>();

    /** New events and announcements do not change the tree, so their updates leave it alone until then. */
    private long disseminationDueMillis;

    private int observedLength;

    private long costSinceRefresh;
    private long lastRefreshCost;

    /** The first own event that no sync has been requested for, or -1; then the first of each requested sync. */
    private int unsyncedPosition = -1;

    private final ArrayDeque<Integer> syncingPositions = new ArrayDeque<>();

    RoomReplica(Replicator replicator, NodeContext context, Room room, int durableLength) {
        this.replicator = replicator;
        this.context = context;
        this.room = room;
        scheduler = context.scheduler();
        rights = new ReadRights(room);
        repair = new GapRepair(this, scheduler, replicator.getStreams().getTransfer());
        packs = new PackStore(
                context,
                room,
                replicator.getPackCache(),
                () -> replicator.getPeers().isStorageAvailable() ? getSendableLength() : 0);
        observedLength = durableLength;
        alarm = new Alarm(scheduler, this::updateLinks);
        dissemination = replicator.createDissemination(this);
        refreshRights();
        if (durableLength == 0 ? room.getLength() > 0 : members.isEmpty()) {
            finishRecovery();
        }
        scheduler.scheduleAction(getNow() + RECOVERY_TIMEOUT_MILLIS, this::expireRecovery);
        scheduler.scheduleAction(getNow() + RESTORE_TIMEOUT_MILLIS, this::finishRecovery);
        alarm.wakeNow();
    }

    public Room getRoom() {
        return room;
    }

    /** Returns the other servers with a joined user, by name. The list is replaced whenever they change. */
    public List<Peer> getMembers() {
        return members;
    }

    public boolean isMember(String serverName) {
        return rights.isJoined(serverName);
    }

    public boolean isJoined() {
        return rights.isJoined(context.getServerName());
    }

    public Collection<RoomLink> getLinks() {
        return links.values();
    }

    public RoomLink getLink(Peer peer) {
        return links.computeIfAbsent(peer, _ -> new RoomLink(this, peer, scheduler.drawFraction()));
    }

    public boolean isSuspended(Peer peer) {
        RoomLink link = links.get(peer);
        return link != null && link.isSuspended();
    }

    public Dissemination getDissemination() {
        return dissemination;
    }

    /** Returns when part of a large gap last arrived. */
    public long getLastBulkMillis() {
        return repair.getLastBulkMillis();
    }

    public long getLastBulkMillisOfAnyRoom() {
        return replicator.getLastBulkMillis();
    }

    public boolean isCatchingUp() {
        return (getNow() - getLastBulkMillis() < BUSY_INTERVAL_MILLIS || hasQueuedPacks())
                && getPendingEventCount() >= OutboundStream.MIN_TARGET_COUNT;
    }

    public int getPendingEventCount() {
        return inboundStreams.stream()
                .mapToInt(InboundStream::getBacklogCount)
                .max()
                .orElse(0);
    }

    /**
     * Completes when a peer has returned what it holds of this server's own chain, or after a timeout, and when the pack
     * that is being authorized is stored.
     */
    public CompletableFuture<Void> prepareSend() {
        if (authorizingStream == null) {
            return recovery.copy();
        }
        waitingSends.add(new CompletableFuture<>());
        return waitingSends.getLast().thenCompose(_ -> recovery);
    }

    /** Returns how many events of a large gap are on their way, other than through {@code excludedLink}. */
    public int getBacklogCount(@Nullable RoomLink excludedLink) {
        int count = 0;
        for (InboundStream stream : inboundStreams) {
            count = stream.link.equals(excludedLink) ? count : Math.max(count, stream.link.getBacklogCount());
        }
        return count;
    }

    public void wakeNow() {
        disseminationDueMillis = 0;
        alarm.wakeNow();
    }

    void wakeLater() {
        alarm.wakeAfter(2 * APPEND_COALESCE_MILLIS);
    }

    void wakeSoon() {
        disseminationDueMillis = 0;
        alarm.wakeAfter(COALESCE_MILLIS);
    }

    long getNow() {
        return scheduler.getNow();
    }

    LoadBudgets getLoadBudgets() {
        return replicator.getLoadBudgets();
    }

    ReadRights getRights() {
        return rights;
    }

    /** Returns how much of the log may leave this server: an origin sends an event only when it is durable. */
    int getSendableLength() {
        int length = syncingPositions.isEmpty() ? room.getLength() : syncingPositions.element();
        return unsyncedPosition < 0 ? length : Math.min(length, unsyncedPosition);
    }

    void finishRecovery() {
        recovery.complete(null);
    }

    void handlePeerChanged(Peer peer) {
        RoomLink link = links.get(peer);
        if (link != null && !Objects.equals(link.getConnection(), peer.getConnection())) {
            link.resetConnection();
        }
        if (link != null || rights.isJoined(peer.getName())) {
            disseminationDueMillis = 0;
            alarm.wakeAfter(peer.isUnreachable() ? COALESCE_MILLIS : 0);
        }
    }

    void handleAppended() {
        if (!importing && unsyncedPosition < 0) {
            unsyncedPosition = observedLength;
        }
        observedLength = room.getLength();
    }

    /** Passes on what was appended since the last call. Returns false if the rights await a refresh by a later call. */
    boolean publishAppended() {
        if (unsyncedPosition >= 0) {
            syncingPositions.add(unsyncedPosition);
            unsyncedPosition = -1;
            scheduler.runAfterSync(() -> {
                syncingPositions.remove();
                packs.scheduleBuild();
                sendingLinks.forEach(RoomLink::wakeOutbound);
            });
        }
        // In a catch-up, resolving the current state may take at most a fifth of the time.
        boolean refreshDue = costSinceRefresh >= 4 * lastRefreshCost
                || !hasQueuedPacks()
                || !replicator.getPeers().isStorageAvailable();
        if (refreshDue) {
            refreshRights();
        }
        sendingLinks.forEach(RoomLink::wakeOutbound);
        packs.scheduleBuild();
        alarm.wakeAfter(APPEND_COALESCE_MILLIS);
        return refreshDue;
    }

    PackImport startImport(byte[] bytes) {
        return new PackImport(context.rooms(), room, PackCodec.decode(bytes), context.trustRoot());
    }

    /**
     * Verifies a pack whose references are resolved, and authorizes it for one slice. Returns whether it is ready for
     * {@link #finishImport}. Until then the room takes no other events, but the rest of the server runs.
     */
    boolean authorizeSlice(InboundStream stream, PackImport packImport) {
        if (authorizingStream == null) {
            packImport.verifyEvents();
            ownForkCount = packImport.countForks(stream.link.getPeer().getName());
            if (ownForkCount > RoomBudget.MAX_OWN_FORKS_PER_PACK) {
                throw new MalformedDataException("pack has " + ownForkCount + " forks of the sender's own chain");
            }
            authorizingStream = stream;
        }
        return packImport.authorizeEvents(AUTHORIZATION_SLICE_WORK);
    }

    @Nullable
    InboundStream getAuthorizingStream() {
        return authorizingStream;
    }

    void endAuthorization(InboundStream stream) {
        if (stream.equals(authorizingStream)) {
            authorizingStream = null;
            while (!waitingSends.isEmpty()) {
                CompletableFuture<Void> send = waitingSends.remove();
                scheduler.scheduleAction(0, () -> send.complete(null));
            }
        }
    }

    /** Stores an authorized pack, and returns the cost. */
    long finishImport(InboundStream stream, PackImport packImport, byte[] bytes) {
        RoomLink link = stream.link;
        Connection connection = stream.connection;
        endAuthorization(stream);
        int startPosition = room.getLength();
        importing = true;
        LogRange range;
        try {
            range = packImport.commitEvents();
        } finally {
            importing = false;
        }
        int eventCount = PackCodec.readEventCount(bytes);
        link.recordImport(range, eventCount, packImport);
        repair.recordImport(bytes.length, eventCount, packImport.getNewCount());

        if (needsMerge(packImport)) {
            context.rooms().mergeTips(room);
            // The pack waits for the merge event, so that no other server receives the fork tips uncited.
            unsyncedPosition = unsyncedPosition < 0 ? -1 : Math.min(unsyncedPosition, startPosition);
        } else if (packImport.getNewCount() == eventCount && bytes.length <= packImport.getWeight()) {
            packs.addReceivedPack(bytes, range, packImport.getStoredSuffixLength());
        }
        chargeForks(link, ownForkCount, packImport.getForkTipCount());
        long cost = packImport.takeCost();
        costSinceRefresh += cost;
        lastDeliverer = connection;
        if (packImport.getNewCount() < eventCount) {
            connection.chargeOverhead(cost * (eventCount - packImport.getNewCount()) / eventCount, "duplicate events");
        }
        return cost;
    }

    PackStore getPacks() {
        return packs;
    }

    InboundStream openStream(RoomLink link, Connection connection, byte @Nullable [] resumedPrefix) {
        InboundStream stream = replicator.getStreams().openStream(this, link, connection, resumedPrefix);
        inboundStreams.add(stream);
        return stream;
    }

    void closeStream(InboundStream stream) {
        inboundStreams.remove(stream);
        replicator.getStreams().removeStream(stream);
        byte[] prefix = stream.close();
        if (prefix != null) {
            replicator.getPartialPacks().put(room.getNumber(), 0, prefix);
        }
    }

    byte @Nullable [] takePartialPack() {
        return replicator.getPartialPacks().remove(room.getNumber(), 0);
    }

    void recordChunk(PackChunk chunk) {
        repair.recordChunk(chunk, getNow());
    }

    /** Returns whether a stream has not yet caught up. */
    boolean isReceiving() {
        return inboundStreams.stream().anyMatch(stream -> !stream.isCaughtUp());
    }

    public boolean hasQueuedPacks() {
        for (InboundStream stream : inboundStreams) {
            if (stream.hasWork() && stream.isProgressing() && !stream.connection.isThrottled()) {
                return true;
            }
        }
        return false;
    }

    boolean isReceivingLargeGap() {
        return hasQueuedPacks() || inboundStreams.stream().anyMatch(stream -> stream.getLargeBacklogCount() > 0);
    }

    void addSendingLink(RoomLink link) {
        sendingLinks.add(link);
    }

    void removeSendingLink(RoomLink link) {
        sendingLinks.remove(link);
    }

    private boolean needsMerge(PackImport packImport) {
        Chains chains = room.getChains();
        if (packImport.getNewCount() == 0
                || chains.getBranchCount() == chains.getOrigins().size()
                || !recovery.isDone()
                || !isJoined()) {
            return false;
        }
        return packImport.getForkTipCount() > 0
                || chains.getTips().stream().map(Branch::getOrigin).distinct().count()
                        < chains.getTips().size();
    }

    private void chargeForks(RoomLink link, int ownForkCount, int forkTipCount) {
        if (ownForkCount > 0) {
            link.getBudget().recordOwnForks(getNow(), ownForkCount);
        }
        if (forkTipCount > 0) {
            link.getBudget().recordForkTips(getNow(), forkTipCount);
        }
        if (ownForkCount + forkTipCount > 0 && link.isSuspended()) {
            link.getSubscription().suspendPeer();
        }
    }

    private void refreshRights() {
        long startWorkCount = room.getWorkCount();
        boolean firstRefresh = rights.getVersion() < 0;
        boolean wasJoined = isJoined();
        if (rights.refreshState()) {
            members = rights.getJoinedServers().stream()
                    .filter(name -> !name.equals(context.getServerName()))
                    .map(replicator.getPeers().getDirectory()::getPeer)
                    .toList();
            wakeSoon();
        }
        if (wasJoined != isJoined() && !firstRefresh) {
            replicator.notifyJoinChanged(this);
        }

        costSinceRefresh = 0;
        lastRefreshCost = room.getWorkCount() - startWorkCount;
        if (lastDeliverer != null) {
            lastDeliverer.chargeInbound(lastRefreshCost);
            lastDeliverer = null;
        }
    }

    /** Ends the wait for this server's own chain, unless the room is still being fetched from its start. */
    private void expireRecovery() {
        if (replicator.isRestoring(this) && (room.getLength() == 0 || isReceiving())) {
            scheduler.scheduleAction(getNow() + RECOVERY_TIMEOUT_MILLIS, this::expireRecovery);
        } else {
            finishRecovery();
        }
    }

    private long updateDissemination(long now) {
        for (Peer member : members) {
            if (member.isConnected()) {
                getLink(member);
            }
        }
        long nextMillis = Math.min(now + IDLE_INTERVAL_MILLIS, dissemination.updateLinks(now));
        disseminationDueMillis = Math.min(nextMillis, now + ACTIVE_DISSEMINATION_INTERVAL_MILLIS);
        return nextMillis;
    }

    private void updateLinks() {
        long now = getNow();
        if (room.getLength() == 0 && replicator.discardIfUnused(this)) {
            List.copyOf(links.values()).forEach(RoomLink::discardLink);
            return;
        }
        boolean fullUpdate = now >= disseminationDueMillis;
        long nextMillis = fullUpdate ? updateDissemination(now) : disseminationDueMillis;
        List<RoomLink> currentLinks = new ArrayList<>(links.values());
        if (!fullUpdate) {
            currentLinks.removeIf(RoomLink::isPassive);
        }
        nextMillis = Math.min(nextMillis, repair.repairGaps(currentLinks, now));
        for (RoomLink link : currentLinks) {
            nextMillis = Math.min(nextMillis, link.updateLink(now));
        }
        alarm.wakeAt(Math.max(nextMillis, now + 1));
    }
}
