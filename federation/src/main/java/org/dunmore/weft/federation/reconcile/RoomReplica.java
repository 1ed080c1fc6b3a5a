package org.dunmore.weft.federation.reconcile;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.fetch.GapSize;
import org.dunmore.weft.federation.fetch.SourceStatus;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.SiteMap;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Keeps one room in step with the other servers that are in it. */
public final class RoomReplica {
    /** How often a room is examined while a transfer runs or events are overdue. */
    static final long BUSY_INTERVAL_MILLIS = 250;

    private static final long IDLE_INTERVAL_MILLIS = 30_000;
    private static final long ACTIVE_DISSEMINATION_INTERVAL_MILLIS = 2000;
    private static final long COALESCE_MILLIS = 20;
    private static final long APPEND_COALESCE_MILLIS = 250;

    private final Replicator replicator;
    private final NodeContext context;
    private final Scheduler scheduler;
    private final Room room;
    private final ReadRights rights;
    private final RoomImporter importer;
    private final SendLimit sendLimit;
    private final RoomFetcher fetcher;
    private final Dissemination dissemination;
    private final Alarm alarm;
    private final Map<Peer, RoomLink> links = new LinkedHashMap<>();
    private final Set<RoomLink> sendingLinks = new LinkedHashSet<>();
    private final Set<InboundStream> inboundStreams = new LinkedHashSet<>();
    private final PackStore packs;
    private List<Peer> members = List.of();

    private @Nullable Connection lastDeliverer;

    /** New events and announcements do not change the tree, so their updates leave it alone until then. */
    private long disseminationDueMillis;

    private long costSinceRefresh;
    private long lastRefreshCost;

    RoomReplica(Replicator replicator, NodeContext context, Room room, int durableLength) {
        this.replicator = replicator;
        this.context = context;
        this.room = room;
        scheduler = context.scheduler();
        rights = new ReadRights(room);
        importer = new RoomImporter(this, context, room);
        sendLimit = new SendLimit(room, scheduler, durableLength, this::handleSynced);

        packs = new PackStore(
                context,
                room,
                replicator.getPackCache(),
                () -> replicator.getPeers().isStorageAvailable() ? sendLimit.getSendableLength() : 0);
        alarm = new Alarm(scheduler, this::updateLinks);
        dissemination = replicator.createDissemination(this);
        fetcher = new RoomFetcher(dissemination, rights, replicator.getLoadBudgets());
        refreshRights();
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
        return getSuspendedUntil(peer) > getNow();
    }

    public long getSuspendedUntil(Peer peer) {
        RoomLink link = links.get(peer);
        return link == null ? Scheduler.DISTANT_PAST : link.getBudget().getSuspendedUntil();
    }

    public Dissemination getDissemination() {
        return dissemination;
    }

    /** Returns when part of a large gap last arrived. */
    public long getLastBulkMillis() {
        return fetcher.getScheduler().getLastGapPackMillis();
    }

    public long getLastBulkMillisOfAnyRoom() {
        return replicator.getLastBulkMillis();
    }

    /** Returns whether a large gap is arriving, also if the source passes each of its packs on at once. */
    public boolean isCatchingUp() {
        return (getNow() - getLastBulkMillis() < BUSY_INTERVAL_MILLIS || hasQueuedPacks())
                && getPendingEventCount() >= OutboundStream.MIN_TARGET_COUNT;
    }

    /** Returns how many events are on their way, as the sources and the tree claim. */
    public int getPendingEventCount() {
        return getPendingEventCount(null);
    }

    public boolean isLargeGapPending() {
        return (long) getPendingEventCount() * fetcher.getScheduler().getEventBytes() >= GapSize.LARGE_BYTES;
    }

    /** Returns the streams through which events are on their way. */
    public List<SourceStatus> getSourceStatuses() {
        return inboundStreams.stream()
                .filter(stream -> stream.link.getPendingEventCount() > 0
                        || stream.link.getSubscription().isFetching())
                .map(stream -> new SourceStatus(
                        stream.link.getPeer().getName(),
                        stream.link.getSubscription().getReason(),
                        stream.getBytesPerSecond()))
                .toList();
    }

    /** Completes when the pack that is being authorized is stored. */
    public CompletableFuture<Void> prepareSend() {
        return importer.awaitAuthorization();
    }

    int getPendingEventCount(@Nullable RoomLink excludedLink) {
        long count = 0;
        for (InboundStream stream : inboundStreams) {
            count = stream.link.equals(excludedLink) ? count : Math.max(count, stream.link.getPendingEventCount());
        }
        return (int) Math.min(count, Integer.MAX_VALUE - room.getLength());
    }

    /** Returns whether a link other than {@code excludedLink} claims that a large gap is on its way. */
    public boolean isGapReported(@Nullable RoomLink excludedLink) {
        for (InboundStream stream : inboundStreams) {
            if (!stream.link.equals(excludedLink) && stream.link.reportsGap()) {
                return true;
            }
        }
        return false;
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

    String getServerName() {
        return context.getServerName();
    }

    long getNow() {
        return scheduler.getNow();
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    LoadBudgets getLoadBudgets() {
        return replicator.getLoadBudgets();
    }

    ReadRights getRights() {
        return rights;
    }

    RoomImporter getImporter() {
        return importer;
    }

    SendLimit getSendLimit() {
        return sendLimit;
    }

    RoomFetcher getFetcher() {
        return fetcher;
    }

    SiteMap getSites() {
        return replicator.getPeers().getSites();
    }

    /** Records a large pack with new events. */
    void recordGapPack(RoomLink source) {
        if (isGapReported(null) || hasQueuedPacks()) {
            fetcher.handleGapPack(source, inboundStreams, getNow());
            replicator.getStreams().lastGapPackMillis = getNow();
        }
    }

    boolean mayAuthor() {
        return replicator.mayAuthor(room);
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

    /** Passes on what was appended since the last call. Returns false if the rights await a refresh by a later call. */
    boolean publishAppended() {
        sendLimit.requestSync();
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

    /** Records the cost of a pack. The next refresh of the rights is charged to its {@code deliverer}. */
    void recordImportCost(Connection deliverer, long cost) {
        costSinceRefresh += cost;
        lastDeliverer = deliverer;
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

    /** Returns whether a stream has not yet caught up. */
    boolean isReceiving() {
        return inboundStreams.stream().anyMatch(stream -> !stream.isCaughtUp());
    }

    public boolean hasQueuedPacks() {
        for (InboundStream stream : inboundStreams) {
            if (stream.hasQueuedItems() && stream.isProgressing() && !stream.connection.isThrottled()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether more of a gap is to come, of which a pack was stored within {@code pauseMillis}. */
    boolean isStoringGap(long pauseMillis) {
        return hasQueuedPacks()
                || (getPendingEventCount() > 0
                        && (getNow() - getLastBulkMillis() < pauseMillis
                                || inboundStreams.stream().anyMatch(InboundStream::isReceivingGap)));
    }

    /** Returns whether a stream from {@code peer} would share its link with one that is delivering a gap. */
    boolean isFetchingGapFromSiteOf(Peer peer) {
        return peer.isShared()
                && getNow() - getLastBulkMillis() < peer.getPeriodMillis()
                && inboundStreams.stream()
                        .anyMatch(stream -> stream.isReceivingGap()
                                && stream.link.getPeer().getSite().equals(peer.getSite()));
    }

    void addSendingLink(RoomLink link) {
        sendingLinks.add(link);
    }

    void removeSendingLink(RoomLink link) {
        sendingLinks.remove(link);
    }

    private void handleSynced() {
        packs.scheduleBuild();
        sendingLinks.forEach(RoomLink::wakeOutbound);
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

    /** Rooms that catch up together share the CPU of this server and of its neighbors. */
    private long getLastBusyMillis(boolean gapReported) {
        if (gapReported && hasQueuedPacks()) {
            return getNow();
        }
        boolean otherRoomIsAhead = gapReported && replicator.getLastBulkMillis() > getLastBulkMillis();
        return Math.max(
                scheduler.getLastStallEndMillis(),
                otherRoomIsAhead ? replicator.getLastBulkMillis() : Scheduler.DISTANT_PAST);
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
        boolean gapReported = isGapReported(null);
        if (fetcher.updateFetches(
                currentLinks, scheduler.getLastStallEndMillis(), getLastBusyMillis(gapReported), gapReported, now)) {
            nextMillis = Math.min(nextMillis, now + BUSY_INTERVAL_MILLIS);
        }
        for (RoomLink link : currentLinks) {
            nextMillis = Math.min(nextMillis, link.updateLink(now));
        }
        alarm.wakeAt(Math.max(nextMillis, now + 1));
    }
}
