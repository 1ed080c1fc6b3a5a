package org.dunmore.weft.federation.reconcile;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.ForkFloods;
import org.dunmore.weft.federation.catchup.FetchScheduler;
import org.dunmore.weft.federation.catchup.SourceStatus;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.DirectPack;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.jspecify.annotations.Nullable;

/** Keeps one room in step with the other servers that are in it. */
public final class RoomReplica {
    private static final long EMPTY_ROOM_POLL_MILLIS = 30_000;

    /** The least time between two visits of a large room's passive links, which announce at most every 20 s. */
    private static final long PASSIVE_SWEEP_MILLIS = 5000;

    /** The decisions about a replica that its owner makes. */
    interface Owner {
        Dissemination createDissemination(RoomReplica replica);

        /** Returns whether this server may write a merge event in {@code room}. */
        boolean mayAuthor(Room room);

        void notifyJoinChanged(RoomReplica replica);

        /** Updates every room that has {@code peer} as a member. */
        void notifyPeerChanged(Peer peer);

        /** Removes {@code emptyReplica} unless a fetch may still fill it, and returns whether it is removed. */
        boolean discardIfUnused(RoomReplica emptyReplica);
    }

    private final Owner owner;
    private final PeerManager peers;
    private final SharedResources shared;
    private final NodeContext context;
    private final Scheduler scheduler;
    private final Room room;
    private final ReadRights rights;
    private final RoomImporter importer;
    private final SendLimit sendLimit;
    private final RoomFetcher fetcher;
    private final Dissemination dissemination;
    private final Map<Peer, RoomLink> links = new LinkedHashMap<>(0);

    /** The links that were not passive at their last update, or have had a message since. */
    private final Set<RoomLink> activeLinks = new LinkedHashSet<>(0);

    private final LocalRoom local;
    private final UpdateTimer timer;
    private final OutboundStreams outboundStreams;
    private final InboundStreams inboundStreams;
    private final FetchScheduler fetchScheduler;
    private final RefreshBudget refreshBudget = new RefreshBudget();
    private final PackStore packs;
    private final DirectSenders directSenders;
    private final Map<Peer, DirectReceiver> directReceivers = new LinkedHashMap<>();
    private List<Peer> members = List.of();
    private long nextSweepMillis = Scheduler.DISTANT_PAST;

    RoomReplica(
            Owner owner, NodeContext context, PeerManager peers, SharedResources shared, Room room, int durableLength) {
        this.owner = owner;
        this.peers = peers;
        this.shared = shared;
        fetchScheduler = new FetchScheduler(shared.storedBacklog);
        this.context = context;
        this.room = room;
        scheduler = context.scheduler();
        rights = new ReadRights(context.store(), room);
        sendLimit = new SendLimit(room, scheduler, durableLength, this::handleSynced);

        packs = new PackStore(
                context, room, shared.packCache, () -> peers.isStorageAvailable() ? sendLimit.getSendableLength() : 0);
        local = new LocalRoom(
                context,
                room,
                rights,
                sendLimit,
                packs,
                new ForkFloods(room, context.store(), scheduler),
                shared::isStorageAvailable);
        directSenders = new DirectSenders(local);
        timer = new UpdateTimer(scheduler, this::updateLinks);
        importer = new RoomImporter(local, refreshBudget, () -> owner.mayAuthor(room));
        inboundStreams = new InboundStreams(local, timer, importer, fetchScheduler, peers.getSites(), shared);
        outboundStreams = new OutboundStreams(
                local, timer, fetchScheduler, shared.packCompactor, shared.appendRate, this::isParent);
        dissemination = owner.createDissemination(this);
        fetcher = new RoomFetcher(fetchScheduler, dissemination, local, inboundStreams, links);
        refreshRights();
        timer.wakeNow();
    }

    public Room getRoom() {
        return room;
    }

    /** Returns the other servers with a joined user, by name. The list is replaced whenever they change. */
    public List<Peer> getMembers() {
        return members;
    }

    /** Returns the members, or the other last servers of a room without joined users. */
    public List<Peer> listAdmittingPeers() {
        return rights.getJoinedServers().isEmpty() ? listOtherPeers(rights.getAdmittingServers()) : members;
    }

    /** Lets {@code serverName} read the event at {@code position} and its past, until this server stops. */
    public void grantPast(String serverName, int position) {
        rights.grantPast(serverName, position);
        outboundStreams.wakeStreams();
    }

    public boolean isMember(String serverName) {
        return local.isMember(serverName);
    }

    public boolean isJoined() {
        return local.isJoined();
    }

    public Collection<RoomLink> getLinks() {
        return links.values();
    }

    /** Returns the links that may have work. They include all lazy and eager ones. */
    public Collection<RoomLink> getActiveLinks() {
        return activeLinks;
    }

    /** Adds the link with {@code peer}, if there is one, to the active links. Call it before a change of its mode. */
    public void activateLink(Peer peer) {
        RoomLink link = links.get(peer);
        if (link != null) {
            activeLinks.add(link);
        }
    }

    public RoomLink getLink(Peer peer) {
        return links.computeIfAbsent(peer, this::createLink);
    }

    public boolean isSuspended(Peer peer) {
        return getSuspendedUntil(peer) > scheduler.getNow();
    }

    public long getSuspendedUntil(Peer peer) {
        RoomLink link = peer.wasSuspended() ? links.get(peer) : null;
        return link == null
                ? Scheduler.DISTANT_PAST
                : link.getState().getBudget().getSuspendedUntil();
    }

    /** Returns the latest demotion of {@code peer} that any room has shared. */
    public @Nullable Demotion findSharedDemotion(Peer peer) {
        return shared.latestDemotions.get(peer);
    }

    /** Shares {@code demotion} with the other rooms, and wakes them once it can apply to them. */
    public void shareDemotion(Peer peer, Demotion demotion) {
        shared.latestDemotions.put(peer, demotion);
        scheduler.scheduleAction(demotion.getAllRoomsStartMillis(), () -> owner.notifyPeerChanged(peer));
    }

    public DirectSenders getDirectSenders() {
        return directSenders;
    }

    public Dissemination getDissemination() {
        return dissemination;
    }

    public long getLastAppendMillis() {
        return timer.getLastAppendMillis();
    }

    /** Returns when part of a large gap last arrived. */
    public long getLastBulkMillis() {
        return fetchScheduler.getLastGapPackMillis();
    }

    /** Returns whether a large gap is arriving, also if the source passes each of its packs on at once. */
    public boolean isCatchingUp() {
        return (scheduler.getNow() - getLastBulkMillis() < UpdateTimer.BUSY_INTERVAL_MILLIS || hasQueuedPacks())
                && getPendingEventCount() >= PackSizes.MIN_TARGET_COUNT;
    }

    /** Returns how many events are on their way, as the sources and the tree claim. */
    public int getPendingEventCount() {
        return inboundStreams.getPendingEventCount(null);
    }

    /** Returns whether events are on their way, also from a server whose join has not arrived. */
    public boolean hasPendingEvents() {
        return getPendingEventCount() > 0
                || inboundStreams.listStreams().stream().anyMatch(InboundStream::isDeliveringBacklog);
    }

    /** Returns whether a stream whose last pack had new events has more, and has been active since {@code sinceMillis}. */
    public boolean hasReceivedBacklogSince(long sinceMillis) {
        return inboundStreams.listStreams().stream()
                .anyMatch(stream -> stream.isDeliveringBacklog() && stream.getIdleSinceMillis() >= sinceMillis);
    }

    public long getPendingBytes() {
        return (long) getPendingEventCount() * fetchScheduler.getEventBytes();
    }

    /** Returns the streams through which events are on their way. */
    public List<SourceStatus> getSourceStatuses() {
        return inboundStreams.listStreams().stream()
                .filter(stream -> stream.getReportedEventCount() > 0
                        || getLink(stream.link.getPeer()).getSubscription().isFetching())
                .map(stream -> new SourceStatus(
                        stream.link.getPeer().getName(),
                        getLink(stream.link.getPeer()).getSubscription().getReason(),
                        stream.getBytesPerSecond()))
                .toList();
    }

    /** Like {@link #prepareSend}, but already complete if a message can precede the pack. */
    public CompletableFuture<Void> prepareMessage() {
        return importer.canAuthorMessage() ? CompletableFuture.completedFuture(null) : prepareSend();
    }

    /** See {@link RoomImporter#awaitAuthorization}. */
    public CompletableFuture<Void> prepareSend() {
        return importer.awaitAuthorization();
    }

    /** Returns whether a link claims that a large gap is on its way. */
    public boolean isGapReported() {
        return inboundStreams.isGapReported(null);
    }

    /** Resumes the streams that {@link Room#isWithheldFrom} has paused. */
    public void wakeOutboundStreams() {
        outboundStreams.wakeStreams();
    }

    /** Recomputes the tree at once. */
    public void wakeNow() {
        timer.treeSchedule.endPause();
        timer.wakeNow();
    }

    LocalRoom getLocalRoom() {
        return local;
    }

    RoomImporter getImporter() {
        return importer;
    }

    void handlePeerChanged(Peer peer) {
        RoomLink link = links.get(peer);
        if (link != null && link.getState().isEager()) {
            timer.treeSchedule.endPause();
        }
        if (link != null && !Objects.equals(link.getState().getConnection(), peer.getConnection())) {
            link.resetConnection();
            Optional.ofNullable(directReceivers.remove(peer)).ifPresent(DirectReceiver::discardPacks);
        }
        if (link != null || rights.isJoined(peer.getName())) {
            linkIfConnected(peer);
            dissemination.handleMemberChanged();
            activateLink(peer);
            if ((link == null || link.isPassive()) && !dissemination.awaitsConnection(peer)) {
                boolean mayJoinSides = !peer.isUnreachable()
                        && (dissemination.isAbsent(peer) || peer.getRecoveredMillis() == scheduler.getNow());
                timer.wakeForMinorChange(!mayJoinSides, peer.isUnreachable());
            } else if (peer.isUnreachable()) {
                timer.wakeSoon();
            } else {
                timer.wakeNow();
            }
        }
    }

    /** Without storage the room has no inbound streams, whose queued packs would stop their connections from being read. */
    void handleStorageChanged() {
        if (!shared.isStorageAvailable()) {
            List.copyOf(links.values()).forEach(link -> link.getSubscription().pauseStream());
        }
        timer.wakeNow();
    }

    /** Handles a message about this room, and returns the cost. */
    long handleMessage(Connection connection, RoomMessage message) {
        RoomLink link = getLink(connection.getPeer());
        if (message instanceof DirectPack direct) {
            directReceivers
                    .computeIfAbsent(
                            link.getPeer(),
                            _ -> new DirectReceiver(
                                    local, importer, directSenders, link, dissemination::recordDirectEvents))
                    .enqueuePack(direct.pack());
            return 0;
        }
        activeLinks.add(link);
        return link.handleMessage(connection, message);
    }

    /** Passes on what was appended since the last call. Returns false if the rights await a refresh by a later call. */
    boolean publishAppended() {
        sendLimit.requestSync();
        boolean refreshDue = refreshBudget.isRefreshDue() || !hasQueuedPacks();
        if (refreshDue) {
            refreshRights();
        }
        shared.appendRate.recordAppend(scheduler.getNow());
        outboundStreams.publishEvents();
        packs.scheduleBuild();
        directSenders.handleLogGrowth();
        timer.wakeAfterAppend(fetchScheduler.hasRecentGapPack(scheduler.getNow()));
        return refreshDue;
    }

    public boolean hasQueuedPacks() {
        return inboundStreams.hasQueuedPacks();
    }

    /** Returns whether a stream has not yet caught up. */
    public boolean isReceiving() {
        return inboundStreams.isReceiving();
    }

    void discardLinks() {
        directReceivers.values().forEach(DirectReceiver::discardPacks);
        // Withdraws the dial requests of a deleted room.
        dissemination.updateLinks(scheduler.getNow());
        List.copyOf(links.values()).forEach(RoomLink::discardLink);
        setMembers(List.of());
    }

    private void setMembers(List<Peer> newMembers) {
        shared.totalMemberCount += newMembers.size() - members.size();
        members = newMembers;
    }

    private RoomLink createLink(Peer peer) {
        LinkSender sender = new LinkSender(
                local, outboundStreams, peers.getSites(), new RemovalNotice(local, importer, peer.getName()));
        LinkState state = new LinkState(local, peer, scheduler.drawFraction(), sender);
        LinkAdvertiser advertiser = new LinkAdvertiser(local, timer, inboundStreams, dissemination, state);
        Subscription subscription = new Subscription(local, timer, inboundStreams, advertiser, fetcher, state);
        return new RoomLink(local, timer, dissemination, state, advertiser, subscription, shared::getSilenceProbe);
    }

    private void handleSynced() {
        packs.scheduleBuild();
        directSenders.handleLogGrowth();
        outboundStreams.publishEvents();
    }

    private boolean isParent(Peer peer) {
        return getLink(peer).getState().getOwnMode() == LinkMode.EAGER;
    }

    private void refreshRights() {
        long startWorkCount = room.getWorkCount();
        boolean firstRefresh = rights.getVersion() < 0;
        boolean wasJoined = isJoined();
        if (rights.refreshState()) {
            setMembers(listOtherPeers(rights.getJoinedServers()));
            members.forEach(this::linkIfConnected);
            // A link with a server that has left is no longer passive.
            links.values().stream().filter(link -> !link.isPassive()).forEach(activeLinks::add);
            timer.wakeSoon();
        }
        if (wasJoined != isJoined() && !firstRefresh) {
            owner.notifyJoinChanged(this);
        }

        refreshBudget.recordRefreshCost(room.getWorkCount() - startWorkCount);
    }

    private List<Peer> listOtherPeers(Set<String> serverNames) {
        return serverNames.stream()
                .filter(name -> !name.equals(context.getServerName()))
                .map(peers.getDirectory()::getPeer)
                .toList();
    }

    private void linkIfConnected(Peer peer) {
        if (peer.isConnected()) {
            getLink(peer);
        }
    }

    private long updateDissemination(long now) {
        TreeSchedule schedule = timer.treeSchedule;
        schedule.recordLength(room.getLength(), room.getUrgentPosition(), now);
        if (now >= schedule.getDueMillis()) {
            long deadlineMillis = dissemination.updateLinks(now);
            boolean mayPause = dissemination.isAttached();
            schedule.startPause(mayPause ? members.size() : 0, mayPause ? shared.totalMemberCount : 0, now);
            schedule.recordUpdate(deadlineMillis, dissemination.isStable(), room.getLength(), now);
        }
        timer.recordFullUpdate(now);
        return room.getLength() == 0 ? now + EMPTY_ROOM_POLL_MILLIS : schedule.getDueMillis();
    }

    /** Returns when this server last resumed after a pause or a full disk, which delay events through no fault of a source. */
    private long getLastStallMillis() {
        return Math.max(scheduler.getLastStallEndMillis(), shared.storageOutageEndMillis);
    }

    private void updateLinks() {
        long now = scheduler.getNow();
        if (room.isDeleted()) {
            return;
        }
        if (room.getLength() == 0 && owner.discardIfUnused(this)) {
            discardLinks();
            return;
        }
        boolean fullUpdate = now >= timer.getFullUpdateMillis();
        long nextMillis = fullUpdate ? updateDissemination(now) : timer.getFullUpdateMillis();
        boolean sweeps = fullUpdate && (now >= nextSweepMillis || !isJoined());
        if (sweeps) {
            nextSweepMillis = now + (members.size() < Dissemination.LARGE_ROOM_SIZE ? 0 : PASSIVE_SWEEP_MILLIS);
        } else if (fullUpdate) {
            nextMillis = Math.min(
                    nextMillis, Math.max(Scheduler.roundUpToTick(nextSweepMillis), timer.getFullUpdateMillis()));
        }
        List<RoomLink> currentLinks = new ArrayList<>(sweeps ? links.values() : activeLinks);
        boolean gapReported = isGapReported();
        if (shared.isStorageAvailable()
                && fetcher.updateFetches(currentLinks, getLastStallMillis(), gapReported, now)) {
            nextMillis = Math.min(
                    nextMillis, gapReported ? now + UpdateTimer.BUSY_INTERVAL_MILLIS : scheduler.getNextTickMillis());
        }
        for (RoomLink link : currentLinks) {
            nextMillis = Math.min(nextMillis, link.updateLink(now));
            if (link.isPassive()) {
                activeLinks.remove(link);
            } else {
                activeLinks.add(link);
            }
        }
        timer.wakeAt(Math.max(nextMillis, now + 1));
    }
}
