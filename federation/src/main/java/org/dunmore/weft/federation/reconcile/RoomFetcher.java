package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.federation.catchup.FetchReason;
import org.dunmore.weft.federation.catchup.FetchScheduler;
import org.dunmore.weft.federation.catchup.FetchScheduler.Candidate;
import org.dunmore.weft.federation.catchup.FetchScheduler.Relation;
import org.dunmore.weft.federation.catchup.FetchSource;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;

/** Gives the {@link FetchScheduler} the links whose announced events are missing, and applies the outcome of trials. */
final class RoomFetcher implements Subscription.Listener {
    private static final int IDLE_STREAM_PERIODS = 5;
    private static final long MAX_SOURCE_SILENCE_MILLIS = 3 * UpdateTimer.BUSY_INTERVAL_MILLIS;

    /** Bounds the delay that hostile members cause by taking turns as the parent. */
    private static final long MAX_PARENT_DELAY_MILLIS = 10_000;

    private final FetchScheduler scheduler;
    private final Dissemination tree;
    private final LocalRoom local;
    private final ReadRights rights;

    private final InboundStreams streams;
    private final Map<Peer, RoomLink> linksByPeer;
    private @Nullable Peer lastGapSource;
    private @Nullable Peer lastParent;
    private long parentSinceMillis;

    RoomFetcher(
            FetchScheduler scheduler,
            Dissemination tree,
            LocalRoom local,
            InboundStreams streams,
            Map<Peer, RoomLink> linksByPeer) {
        this.scheduler = scheduler;
        this.streams = streams;
        this.linksByPeer = linksByPeer;
        this.tree = tree;
        this.local = local;
        rights = local.rights();
    }

    /** Starts the trials that are due, and returns whether any announced event is still missing. */
    boolean updateFetches(
            Collection<RoomLink> links, long lastStallMillis, long lastBusyMillis, boolean gapReported, long now) {
        if (gapReported) {
            scheduler.recordGapReport(streams.isSlowLinkReported(null), now);
        }
        updateParent(links, now);
        List<Candidate> candidates = new ArrayList<>();
        boolean anyMissing = false;
        for (RoomLink link : links) {
            checkForkFlood(link.getPeer(), now);
            Connection connection = link.getState().getConnection();
            long missingSinceMillis =
                    connection == null ? Scheduler.NEVER : findMissingSinceMillis(link, connection, now);
            if (missingSinceMillis == Scheduler.NEVER || link.getState().isSuspended()) {
                continue;
            }
            anyMissing = true;
            Subscription subscription = link.getSubscription();
            if (subscription.getInbound() != null) {
                checkOwnStream(link, missingSinceMillis, now);
            } else if (!subscription.isFetching()) {
                if ((gapReported || subscription.source.hasTarget())
                        && link.getPeer().isShared()
                        && (getRelation(link).compareTo(Relation.CONNECTED) < 0
                                || now - Math.max(missingSinceMillis, scheduler.getLastGapPackMillis())
                                        > 2 * link.getPeer().getPeriodMillis())) {
                    requireNonNull(connection).measureQueueDelay();
                }
                candidates.add(new Candidate(
                        subscription.source,
                        getRelation(link),
                        tree.getRankInSite(link.getPeer()),
                        getWaitStartMillis(link.getPeer(), missingSinceMillis),
                        tree.getAbsenceStartMillis(link.getPeer())));
            }
        }
        if (!candidates.isEmpty()) {
            scheduler.startTrials(
                    candidates,
                    new FetchScheduler.RoomState(
                            lastStallMillis,
                            lastBusyMillis,
                            streams.getTrialBudget().isExhausted(now),
                            gapReported,
                            isGapSourceSilent(gapReported, now),
                            tree.getSiteRank(),
                            findUnusedSites(links, now)),
                    now);
        }
        return anyMissing;
    }

    /** Records a large pack with new events, and ends the trials that assumed that {@code peer} had stalled. */
    @Override
    public void handleGapPack(Peer peer, int eventBytes, long now) {
        scheduler.setEventBytes(eventBytes);
        if (!streams.isGapReported(null) && !streams.hasQueuedPacks()) {
            return;
        }
        streams.recordGapPack(now);
        lastGapSource = peer;
        for (InboundStream stream : streams.listStreams()) {
            Subscription subscription = getLink(stream.link.getPeer()).getSubscription();
            FetchSource other = subscription.source;
            if (!stream.link.getPeer().equals(peer)
                    && stream.link.getPeer().isShared()
                    && other.isOnTrial()
                    && other.getReason() == FetchReason.STALLED_SOURCE
                    && other.hasProgressed(now)
                    && stream.getBytesPerSecond() <= getRivalRate(stream, now)) {
                subscription.yieldStream();
            }
        }
    }

    /** Ends the streams that claim a gap and have let {@code peer} deliver it, and reports the tree's failure. */
    @Override
    public void handleWonTrial(Peer peer) {
        RoomLink winner = getLink(peer);
        FetchReason reason = winner.getSubscription().source.getReason();
        if (reason != FetchReason.STALLED_SOURCE && reason != FetchReason.SLOW_SOURCE) {
            return;
        }
        // A large gap may be late because of a thin link, for which the parent in this site is not to blame.
        if (!winner.getPeer().isShared()
                || tree.getSiteRank() == 0
                || !winner.getSubscription().source.hasTarget()) {
            tree.recordLateTree(winner.getPeer());
        }
        for (RoomLink link : linksByPeer.values()) {
            InboundStream stream = link.getSubscription().getInbound();
            if (stream != null
                    && stream.isReceivingGap()
                    && !link.equals(winner)
                    && winner.getSubscription().reportsGap()
                    && link.getPeer().isShared()
                    && link.getPeer().getSite().equals(winner.getPeer().getSite())) {
                link.getSubscription().yieldStream();
            }
        }
    }

    @Override
    public boolean checkForkFlood(Peer peer, long now) {
        // Another server may hold a former key of the peer.
        ServerKey key = peer.findCurrentKey();
        boolean flooded = key != null && local.forkFloods().isFlooding(key, local.isJoined(), now);
        if (flooded) {
            peer.recordProvenFault(now);
        }
        return flooded;
    }

    @Override
    public long getRivalRate(InboundStream stream, long now) {
        Peer peer = stream.link.getPeer();
        long rate = getLink(peer).getSubscription().source.getRivalGoodput(now) * scheduler.getEventBytes();
        for (InboundStream rival : scheduler.hasRecentGapPack(now) ? streams.listStreams() : List.<InboundStream>of()) {
            if (!getLink(rival.link.getPeer()).getSubscription().isAhead()) {
                continue;
            }
            if (rival.link.getPeer().getSite().equals(peer.getSite())) {
                // Streams on a full link get equal shares, so a second one there must be clearly faster.
                rate = Math.max(rate, 3 * rival.getBytesPerSecond() / 2);
            } else if (stream.judge.getStanding() == StreamJudge.Standing.BEHIND) {
                rate = Math.max(rate, rival.getBytesPerSecond());
            }
        }
        return rate;
    }

    private RoomLink getLink(Peer peer) {
        return requireNonNull(linksByPeer.get(peer));
    }

    /** The source of a gap is pinged whenever it pauses. Only its successor acts on its silence. */
    private boolean isGapSourceSilent(boolean gapReported, long now) {
        Connection connection = lastGapSource == null ? null : lastGapSource.getConnection();
        if (connection == null) {
            return false;
        }
        Peer source = connection.getPeer();
        long timeoutMillis =
                MAX_SOURCE_SILENCE_MILLIS + source.getMinRoundTripMillis() + connection.getCongestionMillis();
        boolean silent = source.isOverdue() || (gapReported && !connection.wasHeardSince(now - timeoutMillis));
        return silent && tree.getSiteRank() <= (source.isShared() || source.isOverdue() ? 0 : 1);
    }

    private long findMissingSinceMillis(RoomLink link, Connection connection, long now) {
        Relation relation = getRelation(link);
        boolean onlySource = relation == Relation.OFFER
                || (relation == Relation.BRIDGE && link.getPeer().isSoleContact());
        long lookupDelayMillis = onlySource ? 0 : link.getPeer().getPeriodMillis();
        return link.getState().announcedTips.getMissingSinceMillis(now, lookupDelayMillis, connection);
    }

    private void updateParent(Collection<RoomLink> links, long now) {
        for (RoomLink link : links) {
            if (link.getState().getOwnMode() == LinkMode.EAGER
                    && !link.getPeer().equals(lastParent)) {
                lastParent = link.getPeer();
                parentSinceMillis = now;
            }
        }
    }

    /** A new parent at the site of {@code peer} is about to send the missing events over the same link, so the wait restarts. */
    private long getWaitStartMillis(Peer peer, long missingSinceMillis) {
        boolean sharesLink =
                lastParent != null && peer.isShared() && lastParent.getSite().equals(peer.getSite());
        return sharesLink
                ? Math.clamp(parentSinceMillis, missingSinceMillis, missingSinceMillis + MAX_PARENT_DELAY_MILLIS)
                : missingSinceMillis;
    }

    private Relation getRelation(RoomLink link) {
        if (link.getState().isOnProbation()) {
            return Relation.ON_PROBATION;
        }
        if (!rights.isJoined(link.getPeer().getName())) {
            return Relation.OFFER;
        }
        if (tree.isBridge(link.getPeer())) {
            return Relation.BRIDGE;
        }
        return link.getState().getMode() == LinkMode.NONE ? Relation.CONNECTED : Relation.NEIGHBOR;
    }

    private Set<String> findUnusedSites(Collection<RoomLink> links, long now) {
        Set<String> sites = new HashSet<>();
        if (!tree.comparesLinks()) {
            return sites;
        }
        List<RoomLink> farLinks =
                links.stream().filter(link -> link.getPeer().isShared()).toList();
        // Whichever server brings a gap into its site also chooses the link.
        if (tree.getSiteRank() == 0
                || farLinks.stream().anyMatch(link -> link.getSubscription().isAhead())) {
            farLinks.forEach(link -> sites.add(link.getPeer().getSite()));
            farLinks.stream()
                    .filter(link -> usesLink(link, now))
                    .forEach(used -> farLinks.stream()
                            .map(RoomLink::getPeer)
                            .filter(peer -> mayShareLink(peer, used.getPeer()))
                            .forEach(peer -> sites.remove(peer.getSite())));
        }
        return sites;
    }

    /** The servers of a large site without labels may give it several names. Then their round trips agree within 2%. */
    private static boolean mayShareLink(Peer peer, Peer other) {
        return peer.getSite().equals(other.getSite())
                || (peer.getSiteLabel().isEmpty()
                        && Math.abs(peer.getMinRoundTripMillis() - other.getMinRoundTripMillis())
                                < peer.getMinRoundTripMillis() / 50);
    }

    /** An idle stream does not count, since its peer may withhold. */
    private static boolean usesLink(RoomLink link, long now) {
        Subscription subscription = link.getSubscription();
        InboundStream stream = subscription.getInbound();
        if (stream == null) {
            return subscription.isFetching() || (link.getState().isTreeEdge() && !subscription.isOvertaken());
        }
        return stream.reportsGap()
                || now - stream.openedMillis < 2 * link.getPeer().getPeriodMillis();
    }

    /** A stream that is idle although its own peer has announced more has been misled by a fork, or withholds. */
    private static void checkOwnStream(RoomLink link, long missingSinceMillis, long now) {
        Subscription subscription = link.getSubscription();
        // At least one period, because a tip counts as missing without a look-up for that long.
        int periodCount = subscription.hasEmptyTrial() ? 1 : IDLE_STREAM_PERIODS;
        long idleSinceMillis = Math.max(subscription.getIdleSinceMillis(), subscription.getDelayEndMillis());
        if (now - Math.max(missingSinceMillis, idleSinceMillis)
                > periodCount * link.getPeer().getPeriodMillis()) {
            Connection connection = requireNonNull(link.getState().getConnection());
            if (link.getPeer().isOverWan()
                    && !connection.wasHeardSince(now - 2 * link.getPeer().getPeriodMillis())) {
                // A cut explains the idle stream as well, so the peer must first show that it is reachable.
                connection.checkAlive(0);
                return;
            }
            subscription.resynchronizeStream("announced events that it did not deliver");
            if (link.getState().isSuspended()) {
                link.getState().announcedTips.retainLastTips(now);
            }
        }
    }
}
