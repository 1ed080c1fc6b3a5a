package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.federation.catchup.FetchPolicy;
import org.dunmore.weft.federation.catchup.FetchPolicy.Relation;
import org.dunmore.weft.federation.catchup.FetchReason;
import org.dunmore.weft.federation.catchup.FetchScheduler;
import org.dunmore.weft.federation.catchup.FetchScheduler.Candidate;
import org.dunmore.weft.federation.catchup.FetchSource;
import org.dunmore.weft.federation.catchup.GapSize;
import org.dunmore.weft.federation.catchup.RangeScheduler;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.jspecify.annotations.Nullable;

/** Gives the {@link FetchScheduler} the links whose announced events are missing, and applies the outcome of fetches. */
final class RoomFetcher implements Subscription.Listener {
    private static final int IDLE_STREAM_PERIODS = 5;

    /** Bounds the delay that hostile members cause by taking turns as the parent. */
    private static final long MAX_PARENT_DELAY_MILLIS = 10_000;

    /** A bridge may be the only path, and its server has already waited for the others of its site. */
    private static final int MAX_BRIDGE_RANK = 2;

    /** With more, the round trip is short or the queue long. */
    private static final long MAX_ROUND_TRIPS_PER_PERIOD = 10;

    /** With this {@link #remoteLeadBytes}, this server and no other supplies its site. */
    private static final int SUPPLIER_LEAD_BYTES = 8 * GapSize.LARGE_BYTES;

    /** A link with a shorter round trip is usually wider than one core imports, and reaches its rate at once. */
    private static final int SHORT_ROUND_TRIP_MILLIS = 20;

    private final RangePlan plan;
    private final FetchScheduler scheduler;
    private final Dissemination tree;
    private final LocalRoom local;
    private final ReadRights rights;

    private final InboundStreams streams;
    private final Map<Peer, RoomLink> linksByPeer;
    private @Nullable Peer lastGapSource;
    private @Nullable Peer lastParent;
    private long parentSinceMillis;

    /** How many more bytes of the present gap have come from other sites than from servers of this one. */
    private long remoteLeadBytes;

    /** Since when the import has waited for the packs of a gap at every update. */
    private long importIdleSinceMillis = Scheduler.NEVER;

    private long lastParentReportMillis = Scheduler.DISTANT_PAST;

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
        plan = new RangePlan(local, streams);
    }

    /** Starts the fetches and requests the ranges that are due, and returns whether any announced event is still missing. */
    boolean updateFetches(Collection<RoomLink> links, long lastStallMillis, boolean gapReported, long now) {
        if (gapReported) {
            scheduler.recordGapReport(
                    local.room().getLength(),
                    streams.getPendingEventCount(null),
                    streams.isSlowLinkReported(null),
                    now);
        }
        if (remoteLeadBytes != 0 && streams.listRemoteGapStreams().isEmpty()) {
            remoteLeadBytes = 0;
        }
        importIdleSinceMillis =
                gapReported && !streams.hasQueuedPacks() ? Math.min(importIdleSinceMillis, now) : Scheduler.NEVER;
        updateParent(links, now);
        yieldToParentReport(now);
        List<Candidate> candidates = new ArrayList<>();
        boolean anyMissing = plan.updateRanges(lastStallMillis, now);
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
            InboundStream stream = subscription.getInbound();
            if (stream != null && link.getPeer().isShared() && stream.ranges.getMode() == InboundRanges.Mode.PAUSED) {
                // The source that overtook this one may become slow, so the peer is a candidate as if it had no stream.
                missingSinceMillis = Math.max(missingSinceMillis, stream.ranges.getRequestMillis());
                stream = null;
            }
            if (stream != null) {
                if (stream.ranges.getMode() == InboundRanges.Mode.FOLLOWING) {
                    checkOwnStream(link, missingSinceMillis, now);
                }
            } else if (!subscription.isFetching() && !plan.usesLinkBesideOthers(link.getPeer())) {
                if ((gapReported || subscription.source.hasTarget())
                        && link.getPeer().isShared()
                        && (getRelation(link).compareTo(Relation.CONNECTED) < 0
                                || now - Math.max(missingSinceMillis, scheduler.getLastGapPackMillis())
                                        > 2 * link.getPeer().getPeriodMillis())) {
                    requireNonNull(connection).measureQueueDelay();
                }
                candidates.add(createCandidate(link, Math.max(missingSinceMillis, lastStallMillis), gapReported, now));
            }
        }
        candidates.sort(Comparator.comparingInt(
                        (Candidate candidate) -> candidate.source().getFailureCount())
                .thenComparing(Candidate::relation)
                .thenComparingInt(
                        candidate -> tree.getRankInSite(candidate.source().getPeer()))
                .thenComparingInt(candidate -> candidate.source().getPeer().getDistanceClass()));
        long lastBusyMillis = gapReported && streams.hasQueuedPacks() ? now : lastStallMillis;
        scheduler.startFetch(candidates, lastBusyMillis, streams.getLastSpuriousFetchMillis(), now);
        return anyMissing;
    }

    private Candidate createCandidate(RoomLink link, long missingSinceMillis, boolean gapReported, long now) {
        Peer peer = link.getPeer();
        FetchSource source = link.getSubscription().source;
        Relation relation = getRelation(link);
        int rank = peer.isShared() ? tree.getSiteRank() : 0;
        boolean soleContact = peer.isSoleContact()
                && relation.compareTo(Relation.CONNECTED) < 0
                && (!gapReported || source.getFailureCount() == 0);
        boolean usable = relation != Relation.ON_PROBATION && !peer.isOverdue();
        return new Candidate(
                source,
                relation,
                streams.isAtRemoteCamp(peer),
                streams.isOnCampLink(peer),
                relation == Relation.BRIDGE && !gapReported ? Math.min(rank, MAX_BRIDGE_RANK) : rank,
                getWaitStartMillis(peer, missingSinceMillis),
                soleContact || (usable && source.hasTarget() && hasSlowStart(peer) && isGapSourceSilent(gapReported)),
                usable
                        && gapReported
                        && (source.hasTarget() || relation == Relation.NEIGHBOR)
                        && mayLinksLimitGap(peer, now)
                        && isLinkUnused(peer));
    }

    /**
     * Ranges cost both ends more CPU time than stored packs, so they delay a gap that the CPU limits. A link with a long
     * round trip is added before that is known, because its slow start takes seconds.
     */
    private boolean mayLinksLimitGap(Peer peer, long now) {
        return peer.getMinRoundTripMillis() >= SHORT_ROUND_TRIP_MILLIS
                || importIdleSinceMillis <= now - 2 * peer.getPeriodMillis();
    }

    /** Returns whether TCP's slow start keeps a fetch cheap until a silent source responds or times out. */
    private static boolean hasSlowStart(Peer peer) {
        return peer.getPeriodMillis() <= MAX_ROUND_TRIPS_PER_PERIOD * peer.getMinRoundTripMillis();
    }

    /** Whichever server brings a gap into its site also chooses the links. */
    private boolean isLinkUnused(Peer peer) {
        if (!peer.isShared()
                || !peer.isOverWan()
                || peer.isMetered()
                || !tree.mayAddLink(peer)
                || !requireNonNull(peer.getConnection()).hasFeature(RangeRequest.FEATURE)) {
            return false;
        }
        List<InboundStream> gapStreams = streams.listRemoteGapStreams();
        if (gapStreams.isEmpty()) {
            // Another site is receiving the gap, and would pass it on later.
            gapStreams = streams.listReportingStreams(true);
        }
        return !gapStreams.isEmpty()
                && suppliesSite()
                && !plan.isGapAssigned()
                && gapStreams.size() < RangeScheduler.MAX_SOURCES
                && gapStreams.stream()
                        .allMatch(stream -> stream.supportsRanges() && !mayShareLink(peer, stream.link.getPeer()))
                && streams.listStreams().stream()
                        .noneMatch(stream -> mayShareLink(peer, stream.link.getPeer())
                                && (getLink(stream.link.getPeer())
                                                .getSubscription()
                                                .isFetching()
                                        || (!stream.isCaughtUp()
                                                && stream.ranges.getMode() == InboundRanges.Mode.FOLLOWING
                                                && !stream.connection.isOverdue())));
    }

    /** Several servers of a site can each report a gap. The top one does not wait, or they would all wait for each other. */
    private boolean suppliesSite() {
        return tree.getSiteRank() == 0
                || remoteLeadBytes >= SUPPLIER_LEAD_BYTES
                || streams.listReportingStreams(false).isEmpty();
    }

    /** Records a large pack with new events, and ends the fetches that assumed that {@code peer} had stalled. */
    @Override
    public void handleGapPack(Peer peer, int eventCount, int eventBytes, long now) {
        scheduler.setEventBytes(eventBytes);
        compareSupply(peer, (long) eventCount * eventBytes, now);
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
                    && other.isUnconfirmed()
                    && other.getReason() == FetchReason.STALLED_SOURCE
                    && other.hasProgressed(now)
                    && stream.ranges.getMode() == InboundRanges.Mode.FOLLOWING
                    && stream.getBytesPerSecond() <= other.getGoodput(now) * eventBytes) {
                subscription.pauseBacklog();
            }
        }
    }

    @Override
    public void handleBacklogPack(int byteCount, long now) {
        scheduler.recordBacklogPack(byteCount, now);
    }

    /** Ends the fetches from other sites once the servers of this site have delivered more of their events. */
    private void compareSupply(Peer peer, long byteCount, long now) {
        if (peer.isShared()) {
            remoteLeadBytes += byteCount;
            return;
        }
        List<Subscription> fetches = streams.listRemoteGapStreams().stream()
                .map(stream -> getLink(stream.link.getPeer()).getSubscription())
                .filter(Subscription::isFetching)
                .toList();
        if (fetches.stream().anyMatch(fetch -> fetch.source.competesWithLastPack(now))) {
            remoteLeadBytes -= byteCount;
            if (remoteLeadBytes < -GapSize.LARGE_BYTES) {
                fetches.forEach(Subscription::pauseBacklog);
            }
        }
    }

    /** Reports the tree's failure. */
    @Override
    public void handleFirstFetchedEvents(Peer peer) {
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

    private RoomLink getLink(Peer peer) {
        return requireNonNull(linksByPeer.get(peer));
    }

    /** The source of a gap is pinged whenever it pauses. Only its successor acts on its silence. */
    private boolean isGapSourceSilent(boolean gapReported) {
        Connection connection = lastGapSource == null ? null : lastGapSource.getConnection();
        if (connection == null) {
            return false;
        }
        Peer source = connection.getPeer();
        boolean silent = source.isOverdue() || (gapReported && streams.isSilent(connection));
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

    /**
     * Ends the fetches from other sites that have stored nothing, when the parent in this site first reports a gap. They would not
     * have started after that report, so a false one gains nothing by coming late.
     */
    private void yieldToParentReport(long now) {
        if (streams.listReportingStreams(false).stream()
                .noneMatch(stream -> stream.link.getOwnMode() == LinkMode.EAGER)) {
            return;
        }
        if (now - lastParentReportMillis > FetchPolicy.MAX_WAIT_MILLIS && remoteLeadBytes <= 0) {
            for (InboundStream stream : streams.listStreams()) {
                FetchSource source = getLink(stream.link.getPeer()).getSubscription().source;
                if (stream.link.getPeer().isShared()
                        && source.isUnconfirmed()
                        && source.getReason() != FetchReason.OFFER) {
                    source.pauseFetch();
                }
            }
        }
        lastParentReportMillis = now;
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

    /** The servers of a large site without labels may give it several names. Then their round trips agree within 2%. */
    private static boolean mayShareLink(Peer peer, Peer other) {
        return peer.getSite().equals(other.getSite())
                || (peer.getSiteLabel().isEmpty()
                        && Math.abs(peer.getMinRoundTripMillis() - other.getMinRoundTripMillis())
                                < peer.getMinRoundTripMillis() / 50);
    }

    /** A stream that is idle although its own peer has announced more has been misled by a fork, or withholds. */
    private static void checkOwnStream(RoomLink link, long missingSinceMillis, long now) {
        Subscription subscription = link.getSubscription();
        // At least one period, because a tip counts as missing without a look-up for that long.
        int periodCount = subscription.hasEmptyFetch() ? 1 : IDLE_STREAM_PERIODS;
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
