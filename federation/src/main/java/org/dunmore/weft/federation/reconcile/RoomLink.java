package org.dunmore.weft.federation.reconcile;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.OfferLimit;
import org.dunmore.weft.federation.admission.RequestLimit;
import org.dunmore.weft.federation.admission.TokenBucket;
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
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.UnknownRoom;
import org.dunmore.weft.federation.wire.Message.Unsubscribe;
import org.jspecify.annotations.Nullable;

/** One room's exchange with one peer: passes the peer's messages to the link's state and its two halves. */
public final class RoomLink {
    private static final int MESSAGE_COST = 20;

    /** A member that has lost the room is told everything again with its next message about it, or after this time. */
    private static final long UNKNOWN_ROOM_PAUSE_MILLIS = 15_000;

    // The overhead of linking a room on a new connection, and how often the peer's budget is exempt from it.
    private static final int LINK_COST = 600;
    private static final int LINK_COST_PER_ORIGIN = 30;
    private static final double EXEMPT_LINKS_PER_SECOND = 1 / 20.0;
    private static final int EXEMPT_LINK_BURST = 4;

    private final LocalRoom local;
    private final UpdateTimer timer;
    private final Dissemination dissemination;
    private final LinkState state;
    private final LinkSender sender;
    private final RoomId roomId;
    private final Peer peer;
    private final LinkAdvertiser advertiser;
    private final Subscription subscription;
    private final RequestLimit requests = new RequestLimit();
    private final OfferLimit offers = new OfferLimit();
    private final Function<Connection, SilenceProbe> silenceProbes;

    private final TokenBucket exemptLinks = new TokenBucket(EXEMPT_LINKS_PER_SECOND, EXEMPT_LINK_BURST);

    private long pausedUntilMillis = Scheduler.DISTANT_PAST;
    private boolean allowanceDue = true;

    /** Heads are up to 1,000 times as large as their request, so over a WAN the requests of one period share an answer. */
    private long nextHeadsMillis = Scheduler.DISTANT_PAST;

    private boolean headsRequested;

    RoomLink(
            LocalRoom local,
            UpdateTimer timer,
            Dissemination dissemination,
            LinkState state,
            LinkAdvertiser advertiser,
            Subscription subscription,
            Function<Connection, SilenceProbe> silenceProbes) {
        this.silenceProbes = silenceProbes;
        this.local = local;
        this.timer = timer;
        this.dissemination = dissemination;
        this.state = state;
        this.advertiser = advertiser;
        this.subscription = subscription;
        sender = state.sender;
        peer = state.getPeer();
        roomId = local.room().getId();
    }

    public LinkState getState() {
        return state;
    }

    public Peer getPeer() {
        return peer;
    }

    /** See {@link LinkSender#findHeldEvents}. */
    public @Nullable EventSet findHeldEvents() {
        return sender.findHeldEvents();
    }

    public Subscription getSubscription() {
        return subscription;
    }

    /** Sets the name hashes of the members that this server reaches other than through the peer. */
    public void setPresenceToSend(Set<Integer> memberHashes) {
        advertiser.setPresence(memberHashes);
    }

    /** Sets the entries for members outside the tree, which a link of any mode reports. */
    public void setIndirectPresenceToSend(Set<Integer> entries) {
        advertiser.setIndirectPresence(entries);
    }

    /** See {@link LinkAdvertiser#tryAnnounceAllTips}. */
    public boolean tryAnnounceAllTips(Connection connection) {
        return advertiser.tryAnnounceAllTips(connection, local.getNow());
    }

    void repeatAnnouncement() {
        advertiser.repeatAnnouncement();
        timer.wakeSoon();
    }

    /** Ends the link of an empty room. A peer that counts this server as a member then repeats what it has announced. */
    void discardLink() {
        closeStreams();
        Connection connection = state.getConnection();
        if (connection != null) {
            connection.setRetained(roomId, false);
            connection.sendMessage(new UnknownRoom(roomId));
        }
    }

    private void closeStreams() {
        subscription.cancelInbound();
        sender.closeOutbound();
    }

    void resetConnection() {
        closeStreams();
        state.resetConnection();
        allowanceDue = true;
        headsRequested = false;
        pausedUntilMillis = Scheduler.DISTANT_PAST;
        sender.removalNotice.clear();
        advertiser.reset();
        subscription.resetConnection();
    }

    /** Returns whether the link has nothing to do but its rare announcements, like most links of a large room. */
    boolean isPassive() {
        return state.getMode() == LinkMode.NONE
                && !headsRequested
                && !sender.isOpen()
                && subscription.isIdle()
                && state.announcedTips.isEmpty()
                && state.isMember();
    }

    /** Brings the mode, subscription and announcements up to date, and returns when to call again. */
    long updateLink(long now) {
        Connection connection = state.getConnection();
        if (connection == null) {
            return Scheduler.NEVER;
        }
        if (allowanceDue && state.isMember() && exemptLinks.tryAcquire(now)) {
            allowanceDue = false;
            connection.grantAllowance(LINK_COST
                    + (long) LINK_COST_PER_ORIGIN
                            * local.room().getChains().getOrigins().size());
        }
        if (headsRequested && now >= nextHeadsMillis) {
            connection.chargeOverhead(sendHeads(connection), "requests");
        }
        long headsDueMillis = headsRequested ? nextHeadsMillis : Scheduler.NEVER;
        if (now < pausedUntilMillis && subscription.isIdle()) {
            return Math.min(pausedUntilMillis, headsDueMillis);
        }
        advertiser.sendRequests(connection, state.getOwnMode());
        connection.setRetained(roomId, state.getMode() != LinkMode.NONE || subscription.getInbound() != null);
        sender.removalNotice.examineTips(connection);
        sender.wakeOutbound();
        long nextMillis = Math.min(subscription.updateStream(connection, now), advertiser.sendReports(connection, now));
        if (state.getOwnMode() == LinkMode.EAGER && !subscription.reportsGap()) {
            silenceProbes.apply(connection).startWatching();
        }
        return Math.min(Math.min(nextMillis, headsDueMillis), sender.getDelayedStartMillis(now));
    }

    /** Answers all requests for heads so far, and returns the cost. */
    private long sendHeads(Connection connection) {
        List<Head> heads = state.isMember() ? HeadsBuilder.buildHeads(local.room(), Set.of()) : List.of();
        connection.sendMessage(
                new Heads(roomId, heads, state.isMember() && local.room().hasRecoveredOwnEvents()));
        headsRequested = false;
        nextHeadsMillis = local.getNow() + (peer.isOverWan() ? peer.getPeriodMillis() : 0);
        return HeadsBuilder.estimateCost(local.room(), heads);
    }

    private void recordTips(Connection source, Announce announce) {
        long now = local.getNow();
        announce.tips().stream().findFirst().ifPresent(source.getIdShortener()::adoptSalt);
        // The first pack of a large gap may still be on its way.
        boolean mayBeOverdue = !state.hasAnnouncedSince(source.getOpenedMillis())
                && announce.chainLengths().isEmpty()
                && !state.isEager();
        state.announcedTips.recordTips(
                announce.tips(), mayBeOverdue ? dissemination.getOverdueSinceMillis(peer, now) : now, now);
    }

    /** Handles a message about this room, and returns the cost. */
    long handleMessage(Connection source, RoomMessage message) {
        Room room = local.room();
        boolean wasPaused = pausedUntilMillis != Scheduler.DISTANT_PAST;
        pausedUntilMillis = Scheduler.DISTANT_PAST;
        if (!requests.admitMessage(message, peer.isOverWan(), state.isOnProbation(), local.getNow())) {
            source.rejectPeer("sent too many requests about room " + roomId);
            return MESSAGE_COST;
        }
        switch (message) {
            case Link link -> {
                state.setPeerMode(link.mode());
                state.setChildAccepted(dissemination.acceptsChild(state));
                // Subscribes before the peer's own subscription fills the connection, which in slow start would cost
                // round trips.
                subscription.updateStream(source, local.getNow());
            }
            case Announce announce -> {
                recordTips(source, announce);
                sender.removalNotice.recordTips(announce.tips());
                if (!announce.chainLengths().isEmpty() && state.isCredible()) {
                    sender.recordChainLengths(announce);
                    subscription.source.setTarget(announce.chainLengths(), local.getNow());
                    timer.wakeSoon();
                    return (long) MESSAGE_COST + room.getChains().getOrigins().size();
                }
                if (local.isJoined() && state.isMember()) {
                    // These tips cannot be overdue for a period, and an update visits every link of the room.
                    if (!state.announcedTips.discardRecentTips() || wasPaused) {
                        timer.wakeLater();
                    }
                    return MESSAGE_COST;
                }
            }
            case Offer offer -> {
                if (peer.isOverWan()
                        && local.storageAvailable().getAsBoolean()
                        && !offers.admitOffer(room, offer.eventId(), local.getNow())) {
                    source.rejectPeer("offered too many events of room " + roomId + " that did not arrive");
                    return MESSAGE_COST;
                }
                state.announcedTips.addOffer(offer.eventId(), local.getNow());
            }
            case Presence presence -> {
                state.recordPresence(presence.memberHashes());
                timer.wakeSoon();
                return state.getPresence().size() / 8;
            }
            case Backlog backlog -> {
                state.recordBacklog(backlog.expectedLength(), backlog.slowLink());
                timer.wakeNow();
            }
            case Subscribe subscribe -> {
                subscribe.heads().stream().findFirst().map(Head::id).ifPresent(source.getIdShortener()::adoptSalt);
                return sender.openOutbound(source, subscribe);
            }
            case Credit credit -> {
                sender.addCredit(credit);
                return MESSAGE_COST;
            }
            case RangeRequest request -> {
                return MESSAGE_COST + sender.handleRangeRequest(request, state.isEager());
            }
            case Unsubscribe _ -> sender.closeOutbound();
            case HeadsRequest _ -> {
                if (local.getNow() >= nextHeadsMillis) {
                    return sendHeads(source);
                }
                headsRequested = true;
            }
            case Heads heads -> {
                timer.wakeSoon();
                return heads.heads().size() + subscription.acceptHeads(heads.heads());
            }
            case UnknownRoom _ -> {
                subscription.cancelHeadsRequest();
                if (state.isMember()) {
                    advertiser.reset();
                    pausedUntilMillis = local.getNow() + UNKNOWN_ROOM_PAUSE_MILLIS;
                }
            }
            default -> throw new IllegalArgumentException("not a link message: " + message);
        }
        timer.wakeSoon();
        return MESSAGE_COST;
    }
}
