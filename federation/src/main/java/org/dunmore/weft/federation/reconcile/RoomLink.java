package org.dunmore.weft.federation.reconcile;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Backlog;
import org.dunmore.weft.federation.wire.Message.Heads;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Presence;
import org.dunmore.weft.federation.wire.Message.ResumePoint;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.UnknownRoom;
import org.dunmore.weft.federation.wire.Message.Unsubscribe;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One room's exchange with one peer: the link's mode and a stream in each direction. */
public final class RoomLink {
    private static final Logger LOG = LoggerFactory.getLogger(RoomLink.class);

    /** A stream restarts when its duplicates exceed twice its new events by this many: another source is ahead. */
    private static final int MAX_DUPLICATE_SCORE = 128;

    private static final int MESSAGE_COST = 20;
    private static final int MAX_UNPRODUCTIVE_RESYNCHRONIZATIONS = 3;
    /** How long a stream that another overtook stays closed while a large gap arrives. */
    private static final long MAX_YIELD_MILLIS = 30_000;

    private static final long GRAFT_IDLE_MILLIS = 10_000;

    /** How long a stream that repaired a gap may go on carrying new events. */
    private static final long MAX_GRAFT_MILLIS = 30_000;

    final AnnouncedTips announcedTips;
    final RemovalNotice removalNotice;

    long lastGraftMillis = Scheduler.DISTANT_PAST;

    private final RoomReplica replica;
    private final RoomId roomId;
    private final Peer peer;
    private final double jitter;
    private final LinkAdvertiser advertiser;
    private final RoomBudget budget = new RoomBudget();
    private final Backoff restartBackoff = new Backoff(250, 16_000);
    private LinkMode ownMode = LinkMode.NONE;

    // The rest belongs to one connection.
    private @Nullable Connection connection;
    private LinkMode peerMode = LinkMode.NONE;
    private @Nullable InboundStream inbound;
    private @Nullable OutboundStream outbound;
    private @Nullable Consumer<@Nullable Status> joinCallback;
    private String joiningUser = "";
    private boolean grafted;
    private long lastActiveMillis;
    private long lastOvertakenMillis = Scheduler.DISTANT_PAST;
    private boolean needsHeads;
    private boolean awaitsHeads;
    private Set<ServerKey> suspectedForkOrigins = Set.of();
    private int unproductiveCount;
    private int duplicateScore;
    private Set<Integer> receivedPresence = Set.of();
    private int reportedBacklogCount;

    RoomLink(RoomReplica replica, Peer peer, double jitter) {
        this.replica = replica;
        this.peer = peer;
        this.jitter = jitter;
        roomId = replica.getRoom().getId();
        announcedTips = new AnnouncedTips(replica.getRoom());
        removalNotice = new RemovalNotice(replica, peer.getName());
        advertiser = new LinkAdvertiser(replica, this);
        connection = peer.getConnection();
    }

    public Peer getPeer() {
        return peer;
    }

    /** Returns a random fraction, fixed for this link, that spreads the reactions of different servers to one gap. */
    public double getJitter() {
        return jitter;
    }

    public RoomBudget getBudget() {
        return budget;
    }

    public @Nullable Connection getConnection() {
        return connection;
    }

    public boolean isSuspended() {
        return budget.getSuspendedUntil() > replica.getNow();
    }

    public LinkMode getMode() {
        return ownMode.compareTo(peerMode) > 0 ? ownMode : peerMode;
    }

    public boolean isEager() {
        return connection != null && getMode() == LinkMode.EAGER;
    }

    /** Returns whether this server follows the peer outside the tree, because the tree did not deliver. */
    public boolean isGrafted() {
        return grafted;
    }

    public void setOwnMode(LinkMode mode) {
        ownMode = mode;
    }

    /** Returns the name hashes of the members that the peer claims to reach. */
    public Set<Integer> getPresence() {
        return receivedPresence;
    }

    /** Sets the name hashes of the members that this server reaches other than through the peer. */
    public void setPresenceToSend(Set<Integer> memberHashes) {
        advertiser.setPresence(memberHashes);
    }

    /**
     * Fetches the history on behalf of a user who is about to join. {@code callback} receives the final status, or null
     * if the stream breaks.
     */
    public void fetchForJoin(String userId, Consumer<@Nullable Status> callback) {
        cancelInbound();
        joiningUser = userId;
        joinCallback = callback;
        replica.wakeNow();
    }

    /** Ends {@link #fetchForJoin} with {@code status}. */
    public void endJoinFetch(@Nullable Status status) {
        Consumer<@Nullable Status> callback = joinCallback;
        if (callback != null) {
            cancelInbound();
            joinCallback = null;
            joiningUser = "";
            callback.accept(status);
        }
    }

    /** Returns the time from which the peer could have delivered an announced event. */
    public long getIdleSinceMillis() {
        return inbound == null ? Scheduler.DISTANT_PAST : inbound.getIdleSinceMillis();
    }

    /** Returns how many events of a large gap are on their way through this link, as the peer claims. */
    int getBacklogCount() {
        return inbound == null ? 0 : Math.max(inbound.getLargeBacklogCount(), isEager() ? reportedBacklogCount : 0);
    }

    @Nullable
    InboundStream getInbound() {
        return inbound;
    }

    /** Ends the link of an empty room. A peer that counts this server as a member then repeats what it has announced. */
    void discardLink() {
        closeStreams();
        if (connection != null) {
            connection.sendMessage(new UnknownRoom(roomId));
        }
    }

    private void closeStreams() {
        cancelInbound();
        closeOutbound();
    }

    void resetConnection() {
        closeStreams();
        connection = peer.getConnection();
        grafted = false;
        awaitsHeads = false;
        peerMode = LinkMode.NONE;
        receivedPresence = Set.of();
        reportedBacklogCount = 0;
        announcedTips.clear();
        removalNotice.clear();
        advertiser.reset();
        restartBackoff.reset();
        if (connection == null) {
            endJoinFetch(null);
        }
    }

    /** Brings the mode, subscription and announcements up to date, and returns when to call again. */
    long updateLink(long now) {
        if (connection == null) {
            return Scheduler.NEVER;
        }
        advertiser.sendRequests(connection, ownMode, now);
        if (getMode() != LinkMode.NONE || inbound != null) {
            connection.markUsed();
        }
        removalNotice.examineTips(connection);
        wakeOutbound();
        return Math.min(updateSubscription(connection, now), advertiser.sendReports(connection, now));
    }

    void wakeOutbound() {
        if (outbound != null) {
            outbound.scheduleWork();
        }
    }

    void startGraft(long now) {
        grafted = true;
        lastGraftMillis = now;
        lastActiveMillis = now;
    }

    /** Keeps a graft from ending as idle before its overdue tips have led to an exchange of heads. */
    void extendGraft(long now) {
        lastActiveMillis = now;
    }

    /** Drops the stream and whatever is in flight. A link that is still eager or grafted subscribes again after a delay. */
    void restartStream() {
        cancelInbound();
        grafted = false;
        restartBackoff.recordFailure(replica.getNow());
        replica.wakeNow();
    }

    /** Restarts the stream after an exchange of heads, which finds forks. A peer for which that never helps is at fault. */
    void resynchronizeStream(String cause) {
        LOG.debug("Resynchronizing {} with {}: {}", roomId, peer.getName(), cause);
        if (++unproductiveCount > MAX_UNPRODUCTIVE_RESYNCHRONIZATIONS) {
            if (replica.isJoined() || replica.getRoom().getLength() == 0 || !replica.isMember(peer.getName())) {
                recordFault(cause);
            } else {
                // A member rightly withholds what it announced before it learned of this server's removal.
                announcedTips.clear();
                unproductiveCount = 0;
                restartStream();
            }
            return;
        }
        cancelInbound();
        needsHeads = true;
        if (unproductiveCount > 1) {
            restartBackoff.recordFailure(replica.getNow());
        }
        replica.wakeNow();
    }

    void recordFault(String cause) {
        budget.recordFault(replica.getNow(), cause);
        suspendPeer();
    }

    /** Stops taking events from the peer, until its budget allows. */
    void suspendPeer() {
        LOG.warn(
                "Throttling {} in room {} for {} ms: {}",
                peer.getName(),
                roomId,
                budget.getSuspendedUntil() - replica.getNow(),
                budget.getEvidence());
        cancelInbound();
        grafted = false;
        unproductiveCount = 0;
        endJoinFetch(null);
        replica.wakeNow();
    }

    /** Records an imported pack whose new events are {@code range}. */
    void recordImport(LogRange range, int eventCount, PackImport packImport) {
        if (outbound != null) {
            outbound.recordReceived(range, packImport.getDuplicatePositions());
        }
        int newCount = packImport.getNewCount();
        if (newCount > 0) {
            lastActiveMillis = replica.getNow();
            unproductiveCount = 0;
        }
        budget.recordPack(eventCount, newCount);
        if (inbound == null) {
            return;
        }
        // Duplicates from before the subscription would come again after a restart, since the heads did not show them.
        int openedLength = inbound.openedLength;
        boolean overtaken =
                packImport.getDuplicatePositions().intStream().anyMatch(position -> position >= openedLength);
        duplicateScore = Math.max(0, duplicateScore + (overtaken ? eventCount : 0) - 3 * newCount);
        if (duplicateScore >= MAX_DUPLICATE_SCORE) {
            LOG.debug("Restarting the stream of {} from {}: another source is ahead", roomId, peer.getName());
            lastOvertakenMillis = replica.getNow();
            restartStream();
        }
    }

    void handleStreamStatus(Status status) {
        if (status == Status.CAUGHT_UP) {
            suspectedForkOrigins = Set.of();
            replica.finishRecovery();
            replica.wakeNow();
        }
        if (status == Status.DIVERGED) {
            resynchronizeStream("refused heads with a locator");
        } else if (joinCallback != null) {
            endJoinFetch(status);
        } else if (status != Status.CAUGHT_UP) {
            restartStream();
        }
    }

    /** Handles a message about this room, and returns the cost. */
    long handleMessage(Connection source, RoomMessage message) {
        Room room = replica.getRoom();
        switch (message) {
            case Link link -> {
                peerMode = link.mode();
                // Subscribes before the peer's own subscription fills the connection, which in slow start would cost
                // round trips.
                updateSubscription(source, replica.getNow());
            }
            case Announce announce -> {
                announcedTips.recordTips(announce.tips(), replica.getNow());
                removalNotice.recordTips(announce.tips());
                if (replica.isJoined() && replica.isMember(peer.getName())) {
                    // These tips cannot be overdue for a second, and an update visits every link of the room.
                    replica.wakeLater();
                    return MESSAGE_COST;
                }
            }
            case Offer offer -> announcedTips.addOffer(offer.eventId(), replica.getNow());
            case Presence presence -> {
                receivedPresence = new HashSet<>(presence.memberHashes());
                replica.wakeSoon();
                return receivedPresence.size() / 8;
            }
            case Backlog backlog -> {
                reportedBacklogCount = backlog.eventCount();
                replica.wakeNow();
            }
            case Subscribe subscribe -> {
                return openOutbound(source, subscribe);
            }
            case Unsubscribe _ -> closeOutbound();
            case HeadsRequest _ -> {
                boolean permitted = replica.getRights().isJoined(peer.getName());
                List<Head> heads = permitted ? HeadsBuilder.buildHeads(room, Set.of()) : List.of();
                source.sendMessage(new Heads(roomId, heads));
                return HeadsBuilder.estimateCost(room, heads)
                        + source.getResponseCost((long) Head.TYPICAL_BYTES * heads.size());
            }
            case Heads heads -> {
                return acceptHeads(heads.heads());
            }
            case UnknownRoom _ -> {
                awaitsHeads = false;
                advertiser.requestRoomProof();
            }
            default -> throw new IllegalArgumentException("not a link message: " + message);
        }
        replica.wakeSoon();
        return MESSAGE_COST;
    }

    private long acceptHeads(List<Head> heads) {
        if (!awaitsHeads) {
            return 0;
        }
        awaitsHeads = false;
        needsHeads = false;
        Room room = replica.getRoom();
        suspectedForkOrigins = HeadsBuilder.findSuspectedForkOrigins(room, heads);
        if (heads.isEmpty() || unproductiveCount > 1) {
            suspectedForkOrigins = room.getChains().getOrigins().stream()
                    .map(origin -> origin.getCertificate().key())
                    .collect(Collectors.toSet());
        }
        replica.wakeNow();
        return 100L * heads.size();
    }

    private long openOutbound(Connection source, Subscribe subscribe) {
        closeOutbound();
        Room room = replica.getRoom();
        PeerHoldings holdings = new PeerHoldings(room, subscribe.heads());
        if (room.getLength() == 0 || holdings.hasDiverged()) {
            source.sendMessage(new StreamStatus(
                    subscribe.streamId(), holdings.hasDiverged() ? Status.DIVERGED : Status.UNKNOWN_ROOM));
        } else {
            outbound = new OutboundStream(replica, this, source, subscribe, holdings);
            replica.addSendingLink(this);
            outbound.scheduleWork();
        }
        return 200 + holdings.getCost();
    }

    private void closeOutbound() {
        if (outbound != null) {
            outbound.close();
            outbound = null;
            replica.removeSendingLink(this);
        }
    }

    private long updateSubscription(Connection current, long now) {
        if (grafted && inbound != null && !inbound.expectsMore() && !inbound.hasWork()) {
            grafted = now - lastActiveMillis < GRAFT_IDLE_MILLIS && now - lastGraftMillis < MAX_GRAFT_MILLIS;
        }
        if (isSuspended()) {
            return budget.getSuspendedUntil();
        }
        if (!isEager() && !grafted && joinCallback == null) {
            cancelInbound();
            return Scheduler.NEVER;
        }
        if (inbound != null) {
            if (inbound.getBacklogCount() > 0) {
                current.checkAlive(RoomReplica.BUSY_INTERVAL_MILLIS);
            }
            boolean opening =
                    !inbound.isCaughtUp() && !peer.hasShortRoundTrip() && now - inbound.openedMillis < MAX_GRAFT_MILLIS;
            return grafted || opening || inbound.getBacklogCount() > 0
                    ? now + RoomReplica.BUSY_INTERVAL_MILLIS
                    : Scheduler.NEVER;
        }
        if (now < restartBackoff.getEndMillis()) {
            return restartBackoff.getEndMillis();
        }
        if (now - lastOvertakenMillis < MAX_YIELD_MILLIS
                && !grafted
                && joinCallback == null
                && replica.isReceivingLargeGap()) {
            // The neighbors of a lagging relay all hold what it lacks. A copy from each would make it lag further.
            return now + RoomReplica.BUSY_INTERVAL_MILLIS;
        }
        if (!needsHeads) {
            openInbound(current);
        } else if (!awaitsHeads) {
            awaitsHeads = true;
            current.sendMessage(new HeadsRequest(roomId));
        }
        return Scheduler.NEVER;
    }

    private void openInbound(Connection current) {
        byte[] prefix = replica.takePartialPack();
        inbound = replica.openStream(this, current, prefix);
        duplicateScore = 0;
        ResumePoint resumePoint = null;
        if (prefix != null) {
            resumePoint = new ResumePoint(PackCodec.readEventCount(prefix), prefix.length, Sha256.hash(prefix));
        }
        List<Head> heads = HeadsBuilder.buildHeads(replica.getRoom(), suspectedForkOrigins);
        current.sendMessage(new Subscribe(roomId, inbound.id, joinCallback == null, joiningUser, heads, resumePoint));
        current.chargeOverhead(HeadsBuilder.estimateCost(replica.getRoom(), heads), "subscriptions");
    }

    private void cancelInbound() {
        if (inbound != null && connection != null) {
            connection.sendMessage(new Unsubscribe(roomId));
        }
        closeInbound();
    }

    private void closeInbound() {
        if (inbound != null) {
            replica.closeStream(inbound);
            inbound = null;
        }
    }
}
