package org.dunmore.weft.federation.reconcile;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.RequestLimit;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.admission.ServingGuard;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Backlog;
import org.dunmore.weft.federation.wire.Message.Credit;
import org.dunmore.weft.federation.wire.Message.Heads;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Presence;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.UnknownRoom;
import org.dunmore.weft.federation.wire.Message.Unsubscribe;
import org.jspecify.annotations.Nullable;

/** One room's exchange with one peer: the link's mode, the peer's reports, and the two directions. */
public final class RoomLink {

    private static final int MESSAGE_COST = 20;

    /** A member that has lost the room is told everything again with its next message about it, or after this time. */
    private static final long UNKNOWN_ROOM_PAUSE_MILLIS = 15_000;

    final AnnouncedTips announcedTips;
    final RemovalNotice removalNotice;
    final ServingGuard servingGuard = new ServingGuard();

    private final RoomReplica replica;
    private final RoomId roomId;
    private final Peer peer;
    private final double jitter;
    private final LinkAdvertiser advertiser;
    private final Subscription subscription;
    private final RoomBudget budget = new RoomBudget();
    private final RequestLimit requests = new RequestLimit();
    private boolean childAccepted;
    private LinkMode ownMode = LinkMode.NONE;

    // The rest belongs to one connection.
    private @Nullable Connection connection;
    private LinkMode peerMode = LinkMode.NONE;
    private @Nullable OutboundStream outbound;
    private @Nullable PeerHoldings peerHoldings;
    private Set<Integer> receivedPresence = Set.of();
    private int reportedLength;
    private long pausedUntilMillis = Scheduler.DISTANT_PAST;

    RoomLink(RoomReplica replica, Peer peer, double jitter) {
        this.replica = replica;
        this.peer = peer;
        this.jitter = jitter;
        roomId = replica.getRoom().getId();
        announcedTips = new AnnouncedTips(replica.getRoom());
        removalNotice = new RemovalNotice(replica, peer.getName());

        advertiser = new LinkAdvertiser(replica, this);
        subscription = new Subscription(replica, this);
        connection = peer.getConnection();
    }

    public Peer getPeer() {
        return peer;
    }

    /** Returns a random fraction, fixed for this link, that spreads the reactions of different servers to one gap. */
    public double getJitter() {
        return jitter;
    }

    public Subscription getSubscription() {
        return subscription;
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

    /** Returns the higher of the two sides' modes. That of a peer that is not a member counts for nothing. */
    public LinkMode getMode() {
        return peerMode.compareTo(ownMode) > 0 && replica.isMember(peer.getName()) ? peerMode : ownMode;
    }

    /** Returns whether the peer is this server's parent, or a child that it has accepted. */
    public boolean isTreeEdge() {
        return isEager() && (childAccepted || ownMode == LinkMode.EAGER);
    }

    public void setChildAccepted(boolean accepted) {
        childAccepted = accepted;
    }

    /** Returns whether the peer takes this server's events. */
    public boolean isSending() {
        return outbound != null;
    }

    public boolean isEager() {
        return connection != null && getMode() == LinkMode.EAGER;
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

    /** Returns whether the peer claims that a large gap is on its way through this link. */
    boolean reportsGap() {
        InboundStream inbound = subscription.getInbound();
        return inbound != null && isCredible() && (inbound.isReceivingGap() || (reportedLength > 0 && isTreeEdge()));
    }

    /** Returns how many events are on their way through this link, as the peer claims. */
    long getPendingEventCount() {
        InboundStream inbound = subscription.getInbound();
        return inbound == null || !isCredible()
                ? 0
                : Math.max(
                        inbound.isProgressing() ? inbound.getPendingEventCount() : 0,
                        isTreeEdge() ? reportedLength - replica.getRoom().getLength() : 0);
    }

    /** A server that is joined knows the members, and believes no other peer. */
    private boolean isCredible() {
        return replica.isMember(peer.getName()) || !replica.isJoined();
    }

    /** Ends the link of an empty room. A peer that counts this server as a member then repeats what it has announced. */
    void discardLink() {
        closeStreams();
        if (connection != null) {
            connection.sendMessage(new UnknownRoom(roomId));
        }
    }

    private void closeStreams() {
        subscription.cancelInbound();
        closeOutbound();
    }

    void resetConnection() {
        closeStreams();
        connection = peer.getConnection();
        peerMode = LinkMode.NONE;
        receivedPresence = Set.of();
        reportedLength = 0;
        pausedUntilMillis = Scheduler.DISTANT_PAST;
        announcedTips.clear();
        removalNotice.clear();
        advertiser.reset();
        subscription.resetConnection();
    }

    /** Returns whether the link has nothing to do but its rare announcements, like most links of a large room. */
    boolean isPassive() {
        return getMode() == LinkMode.NONE
                && outbound == null
                && subscription.isIdle()
                && announcedTips.isEmpty()
                && replica.isMember(peer.getName());
    }

    /** Brings the mode, subscription and announcements up to date, and returns when to call again. */
    long updateLink(long now) {
        if (connection == null) {
            return Scheduler.NEVER;
        }
        if (now < pausedUntilMillis && subscription.isIdle()) {
            return pausedUntilMillis;
        }
        advertiser.sendRequests(connection, ownMode);
        if (getMode() != LinkMode.NONE || subscription.getInbound() != null) {
            connection.markUsed();
        }
        removalNotice.examineTips(connection);
        wakeOutbound();
        long nextMillis = Math.min(subscription.updateStream(connection, now), advertiser.sendReports(connection, now));
        return outbound == null || outbound.getStartMillis() <= now
                ? nextMillis
                : Math.min(nextMillis, outbound.getStartMillis());
    }

    void wakeOutbound() {
        if (outbound != null) {
            outbound.scheduleWork();
        }
    }

    /** Records an imported pack whose new events are {@code range}. */
    void recordImport(LogRange range, int eventCount, int byteCount, PackImport packImport) {
        if (outbound != null) {
            outbound.recordReceived(range, packImport.getDuplicatePositions());
        }
        if (connection != null
                && peer.isShared()
                && byteCount >= InboundStream.MIN_GAP_PACK_BYTES
                && 2 * packImport.getNewCount() < eventCount) {
            advertiser.reportDuplicates(connection, replica.getNow());
        }
        subscription.recordImport(eventCount, byteCount, packImport);
    }

    /** Handles a message about this room, and returns the cost. */
    long handleMessage(Connection source, RoomMessage message) {
        Room room = replica.getRoom();
        pausedUntilMillis = Scheduler.DISTANT_PAST;
        if (!requests.admitMessage(message, peer.isOverWan(), replica.getNow())) {
            source.rejectPeer("sent too many requests about room " + roomId);
            return MESSAGE_COST;
        }
        switch (message) {
            case Link link -> {
                peerMode = link.mode();
                childAccepted = replica.getDissemination().acceptsChild(this);
                // Subscribes before the peer's own subscription fills the connection, which in slow start would cost
                // round trips.
                subscription.updateStream(source, replica.getNow());
            }
            case Announce announce -> {
                announcedTips.recordTips(announce.tips(), replica.getNow());
                removalNotice.recordTips(announce.tips());
                if (!announce.chainLengths().isEmpty() && isCredible()) {
                    if (peerHoldings != null) {
                        peerHoldings.addChainLengths(announce.chainLengths());
                    }
                    subscription.source.setTarget(announce.chainLengths(), replica.getNow());
                    replica.wakeSoon();
                    return (long) MESSAGE_COST + room.getChains().getOrigins().size();
                }
                if (replica.isJoined() && replica.isMember(peer.getName())) {
                    // These tips cannot be overdue for a period, and an update visits every link of the room.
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
                reportedLength = backlog.expectedLength();
                replica.wakeNow();
            }
            case Subscribe subscribe -> {
                return openOutbound(source, subscribe);
            }
            case Credit credit -> {
                if (outbound != null) {
                    outbound.addCredit(credit);
                }
                return MESSAGE_COST;
            }
            case Unsubscribe _ -> closeOutbound();
            case HeadsRequest _ -> {
                boolean permitted = replica.isMember(peer.getName());
                List<Head> heads = permitted ? HeadsBuilder.buildHeads(room, Set.of()) : List.of();
                source.sendMessage(new Heads(roomId, heads));
                return HeadsBuilder.estimateCost(room, heads);
            }
            case Heads heads -> {
                replica.wakeSoon();
                return heads.heads().size() + subscription.acceptHeads(heads.heads());
            }
            case UnknownRoom _ -> {
                subscription.cancelHeadsRequest();
                if (replica.isMember(peer.getName())) {
                    advertiser.reset();
                    pausedUntilMillis = replica.getNow() + UNKNOWN_ROOM_PAUSE_MILLIS;
                }
            }
            default -> throw new IllegalArgumentException("not a link message: " + message);
        }
        replica.wakeSoon();
        return MESSAGE_COST;
    }

    private long openOutbound(Connection source, Subscribe subscribe) {
        closeOutbound();
        Room room = replica.getRoom();
        PeerHoldings holdings = new PeerHoldings(room, subscribe.heads());
        if (room.getLength() == 0 || holdings.hasDiverged()) {
            source.sendMessage(new StreamStatus(
                    subscribe.streamId(), holdings.hasDiverged() ? Status.DIVERGED : Status.UNKNOWN_ROOM));
        } else {
            long startMillis = servingGuard.recordSubscription(
                    room.getLength() - holdings.getEvents().countMissing(),
                    peer.isShared() ? replica.getSites().getOwnSiteSize() : 1,
                    replica.getNow());
            outbound = new OutboundStream(replica, this, source, subscribe, holdings, startMillis);
            if (startMillis > replica.getNow()) {
                replica.wakeSoon();
            }
            peerHoldings = holdings;
            replica.addSendingLink(this);
            outbound.scheduleWork();
        }
        return 200 + holdings.getCost();
    }

    private void closeOutbound() {
        if (outbound != null) {
            outbound.close();
            outbound = null;
            peerHoldings = null;
            replica.removeSendingLink(this);
        }
    }
}
