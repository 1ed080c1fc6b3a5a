package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.RequestLimit;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.catchup.ChainVector;
import org.dunmore.weft.federation.catchup.FetchReason;
import org.dunmore.weft.federation.catchup.FetchSource;
import org.dunmore.weft.federation.catchup.GapSize;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.RangeAction;
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.dunmore.weft.federation.wire.Message.ResumePoint;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.Unsubscribe;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving half of a {@link RoomLink}: when this server takes a room's events from the peer, and when it stops. */
public final class Subscription implements InboundStream.Listener {
    /** The links, subscriptions and announcements that a join and the next leave cause, which the peers' {@link RequestLimit} counts. */
    private static final int REQUESTS_AFTER_JOIN = 4;

    private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

    private static final int MAX_UNPRODUCTIVE_RESYNCHRONIZATIONS = 3;

    /** Fewer duplicates cost less than a new subscription. */
    private static final int MAX_WASTED_BYTES = 8000;

    /** A paused stream is closed if its pack needs longer. These periods exclude the queue, which can multiply them by ten. */
    private static final int MAX_PAUSED_PACK_PERIODS = 3;

    /** A first or reassigned range can overlap another by what was in flight. */
    private static final int MAX_RANGE_OVERLAP_BYTES = 512 << 10;

    /** Takes the outcomes of one subscription that concern the room's other subscriptions. */
    interface Listener {
        /** Handles a large pack from {@code peer}, with {@code eventCount} new events of {@code eventBytes} on average. */
        void handleGapPack(Peer peer, int eventCount, int eventBytes, long now);

        /** Handles a pack of {@code byteCount} with new events that belongs to a reported gap, or to the backlog of a new stream. */
        void handleBacklogPack(int byteCount, long now);

        /** Handles the first new events of a fetch from {@code peer}. */
        void handleFirstFetchedEvents(Peer peer);

        /** Returns whether the forks of {@code peer} have flooded the room, and if so keeps it on probation. */
        boolean checkForkFlood(Peer peer, long now);
    }

    final FetchSource source;

    private final LocalRoom local;
    private final UpdateTimer timer;
    private final InboundStreams streams;
    private final LinkAdvertiser advertiser;
    private final Listener listener;
    private final LinkState link;
    private final RoomId roomId;
    private final Peer peer;
    private final RoomBudget budget;
    private final Backoff restartBackoff = new Backoff(250, 16_000);

    /** Users cause any number of joins, and each end counts a refused one against the other's {@link RequestLimit}. */
    private final TokenBucket joinBudget = RequestLimit.createSenderBudget();

    private @Nullable InboundStream inbound;
    private @Nullable Consumer<@Nullable Status> joinCallback;
    private String joiningUser = "";
    /** Whether the peer's backlog is not taken, because other sources deliver the present gap. */
    private boolean overtaken;

    /** The bytes of the stream's recent duplicates, less half of those of its new events. */
    private long wastedBytes;

    /** Whether a storage outage has ended the last stream in mid-transfer. The next outage then wastes less than a window. */
    private boolean interrupted;

    private boolean needsHeads;
    private boolean awaitsHeads;
    private Set<ServerKey> suspectedForkOrigins = Set.of();
    private int unproductiveCount;

    /** Whether {@link #unproductiveCount} counts attempts at which this server had no right to the peer's events. */
    private boolean countedWhileRemoved;

    Subscription(
            LocalRoom local,
            UpdateTimer timer,
            InboundStreams streams,
            LinkAdvertiser advertiser,
            Listener listener,
            LinkState link) {
        this.local = local;
        this.timer = timer;
        this.streams = streams;
        this.advertiser = advertiser;
        this.listener = listener;
        this.link = link;
        roomId = local.room().getId();
        peer = link.getPeer();
        budget = link.getBudget();
        source = new FetchSource(peer, local.room());
    }

    /** Returns whether this server follows the peer outside the tree, because the tree did not deliver. */
    public boolean isFetching() {
        return source.isActive();
    }

    /** Returns whether the peer, which answers a subscription at once, has not done so within a round trip and a tenth. */
    public boolean isUnanswered() {
        long roundTripMillis = peer.getMinRoundTripMillis();
        return inbound != null
                && !inbound.connection.wasHeardSince(inbound.openedMillis + roundTripMillis)
                && local.getNow() - inbound.openedMillis
                        > roundTripMillis + roundTripMillis / 10 + inbound.connection.getCongestionMillis();
    }

    /** Returns whether a fetch has caught up without a new event. */
    boolean hasEmptyFetch() {
        return source.isUnconfirmed() && inbound != null && !inbound.expectsMore();
    }

    FetchReason getReason() {
        if (joinCallback != null) {
            return FetchReason.JOIN;
        }
        return source.isActive() ? source.getReason() : FetchReason.TREE;
    }

    /**
     * Fetches the history on behalf of a user who is about to join. {@code callback} receives the final status, or null
     * if the stream breaks.
     */
    public void fetchForJoin(String userId, Consumer<@Nullable Status> callback) {
        cancelInbound();
        joiningUser = userId;
        joinCallback = callback;
        timer.wakeNow();
    }

    /** Ends {@link #fetchForJoin} with {@code status}. */
    public void endJoinFetch(@Nullable Status status) {
        Consumer<@Nullable Status> callback = joinCallback;
        if (callback != null) {
            cancelInbound();
            joinBudget.spendTokens(local.getNow(), status == Status.CAUGHT_UP ? REQUESTS_AFTER_JOIN : 0);
            joinCallback = null;
            joiningUser = "";
            callback.accept(status);
        }
    }

    /** Returns the time from which the peer could have delivered an announced event. */
    public long getIdleSinceMillis() {
        return inbound == null ? Scheduler.DISTANT_PAST : inbound.getIdleSinceMillis();
    }

    /** Returns the bytes of other rooms' large packs behind which the current stream may have waited. */
    public long getOtherPackByteCount() {
        return inbound == null ? 0 : inbound.getOtherPackByteCount();
    }

    long getDelayEndMillis() {
        return inbound == null ? Scheduler.DISTANT_PAST : inbound.getDelayEndMillis();
    }

    @Nullable
    InboundStream getInbound() {
        return inbound;
    }

    boolean reportsGap() {
        return inbound != null && inbound.reportsGap();
    }

    boolean isIdle() {
        return inbound == null && !source.isActive() && joinCallback == null;
    }

    /** Forgets what belonged to the link's former connection. */
    void resetConnection() {
        source.cancelFetch();
        overtaken = false;
        awaitsHeads = false;
        restartBackoff.reset();
        if (link.getConnection() == null) {
            endJoinFetch(null);
        }
    }

    /** Closes the stream, without a verdict on the peer, because this server cannot store events. */
    void pauseStream() {
        interrupted |= inbound != null && (inbound.expectsMore() || inbound.hasQueuedItems());
        cancelInbound();
        source.pauseFetch();
        endJoinFetch(null);
    }

    void cancelHeadsRequest() {
        awaitsHeads = false;
    }

    @Override
    public boolean admitChunk(PackChunk chunk) {
        if (chunk.packLength() > PackChunk.MAX_BYTES) {
            requireNonNull(inbound).recordPackBytes(chunk.bytes().length);
        }
        if (!peer.isShared() || joinCallback != null || chunk.packLength() <= PackChunk.MAX_BYTES) {
            return true;
        }
        InboundStream stream = requireNonNull(inbound);
        if (!link.isTreeEdge() && source.isUnconfirmed() && !source.admitsPack(chunk.packLength())) {
            restartStream();
            // An offer states no size, so its gap may be large.
            if (!source.hasTarget() && source.getReason() != FetchReason.OFFER) {
                streams.discardUnwantedInput(
                        stream.connection, "it announced no gap, but sends a pack of " + chunk.packLength() + " bytes");
            }
            return false;
        }
        long now = local.getNow();
        source.recordChunk(now);
        peer.recordPackChunk(chunk.bytes().length);
        if (stream.ranges.getMode() == InboundRanges.Mode.PAUSED
                && (now - stream.ranges.getRequestMillis() > peer.getPeriodMillis() || hasSlowPack(stream))) {
            // Only the end of the stream stops a pack that has begun.
            restartStream();
            return false;
        }
        return true;
    }

    /** A tree edge stays open for live events, unless its peer cannot pause or has begun a slow pack. A fetch ends. */
    @Override
    public void pauseBacklog() {
        overtaken = true;
        InboundStream stream = inbound;
        if (stream == null || !link.isTreeEdge() || !stream.supportsRanges() || hasSlowPack(stream)) {
            restartStream();
        } else if (stream.ranges.getMode() != InboundRanges.Mode.PAUSED) {
            stream.requestRange(RangeAction.PAUSE, 0, ChainVector.listChainLengths(local.room()), List.of());
            if (source.isActive()) {
                source.recordFailure(local.getNow());
            }
            timer.wakeNow();
        }
    }

    private boolean hasSlowPack(InboundStream stream) {
        return peer.isShared()
                && stream.countMissingPackBytes()
                        > Math.max(
                                MAX_WASTED_BYTES,
                                stream.getBytesPerSecond()
                                        * MAX_PAUSED_PACK_PERIODS
                                        * peer.getHandshakePeriodMillis()
                                        / 1000);
    }

    @Override
    public void finishRanges() {
        if (source.isActive() && source.getReason() == FetchReason.UNUSED_LINK) {
            source.pauseFetch();
        }
        InboundStream stream = requireNonNull(inbound);
        if (isStreamNeeded() && stream.ranges.isClaimStored()) {
            stream.requestRange(RangeAction.FOLLOW, 0, ChainVector.listChainLengths(local.room()), List.of());
            stream.retryDeferredItems();
        } else {
            cancelInbound();
        }
        timer.wakeNow();
    }

    private boolean isStreamNeeded() {
        return link.isTreeEdge() || source.isActive() || joinCallback != null;
    }

    /** Drops the stream and whatever is in flight. A tree edge subscribes again after a delay. */
    @Override
    public void restartStream() {
        endFetch();
        restartBackoff.recordFailure(local.getNow());
        timer.wakeNow();
    }

    /** Restarts the stream after an exchange of heads, which finds forks. A peer for which that never helps is at fault. */
    @Override
    public void resynchronizeStream(String cause) {
        LOG.debug("Resynchronizing {} with {}: {}", roomId, peer.getName(), cause);
        boolean removed = !local.isJoined() && local.room().getLength() > 0 && mayBeMember();
        unproductiveCount = removed == countedWhileRemoved ? unproductiveCount + 1 : 1;
        countedWhileRemoved = removed;
        if (unproductiveCount > MAX_UNPRODUCTIVE_RESYNCHRONIZATIONS) {
            if (!removed) {
                recordUnprovenFault(cause);
            } else {
                // A member rightly withholds what it announced before it learned of this server's removal.
                link.announcedTips.clear();
                unproductiveCount = 0;
                restartStream();
            }
            return;
        }
        cancelInbound();
        needsHeads = true;
        if (unproductiveCount > 1) {
            restartBackoff.recordFailure(local.getNow());
        }
        timer.wakeNow();
    }

    /** A server that has left learns of no later join, so any peer may be a member. The source of a join must still deliver. */
    private boolean mayBeMember() {
        return local.isMember(peer.getName())
                || (joinCallback == null && local.room().getServers().findLatestBranch(local.getServerName()) != null);
    }

    @Override
    public void recordUnprovenFault(String cause) {
        budget.recordUnprovenFault(local.getNow(), cause);
        suspendPeer();
    }

    @Override
    public void recordUnprovenErasure(EventId eventId, String cause) {
        streams.getUnprovenErasures()
                .addRefusal(new UnprovenErasures.Refusal(roomId, peer, eventId, cause, local.getNow()));
        // Without a backoff, only the suspension delays the next fetch, and an accepted code lifts that.
        source.cancelFetch();
        recordUnprovenFault(cause);
    }

    /** The peer can repeat the fault at each server that shares this one's link, so the suspension scales with them. */
    @Override
    public void recordProvenFault(String cause) {
        budget.recordFault(local.getNow(), streams.countServersOnLinkTo(peer), cause);
        peer.recordProvenFault(budget.getSuspendedUntil());
        suspendPeer();
    }

    /** Stops taking events from the peer, until its budget allows. */
    void suspendPeer() {
        LOG.warn(
                "Throttling {} in room {} for {} ms: {}",
                peer.getName(),
                roomId,
                budget.getSuspendedUntil() - local.getNow(),
                budget.getEvidence());
        endFetch();
        unproductiveCount = 0;
        endJoinFetch(null);
        timer.wakeNow();
    }

    @Override
    public void recordImport(int eventCount, int byteCount, PackImport packImport) {
        boolean useful = 2 * packImport.getNewCount() >= eventCount;
        Connection connection = link.getConnection();
        if (connection != null && peer.isShared() && byteCount >= PackSizes.MIN_GAP_PACK_BYTES && !useful) {
            advertiser.reportDuplicates(connection, local.getNow());
        }
        InboundStream stream = inbound;
        if (stream == null) {
            return;
        }
        long now = local.getNow();
        int newCount = packImport.getNewCount();
        peer.recordDeliveredEvents(newCount);
        unproductiveCount = newCount > 0 ? 0 : unproductiveCount;

        boolean gapPack = byteCount >= PackSizes.MIN_GAP_PACK_BYTES;
        stream.recordPack(useful, byteCount);
        if (useful && (!stream.isCaughtUp() || (gapPack && streams.isGapReported(null)))) {
            listener.handleBacklogPack(byteCount, now);
        }
        if (useful && gapPack) {
            peer.recordGapPack(now);
            listener.handleGapPack(peer, newCount, byteCount / eventCount, now);
        }
        if (source.recordPack(useful, now)) {
            listener.handleFirstFetchedEvents(peer);
        }

        if (stream.replays.checkReplay(packImport)
                && budget.recordReplay((long) byteCount * streams.countServersOnLinkTo(peer), now)) {
            recordProvenFault("replayed events that the subscription had excluded");
            return;
        }
        // Before CAUGHT_UP, duplicates that the heads did not show, as of old forks, would come again after a restart.
        // A tree edge keeps its live duplicates: the faster source may be hostile, and stop at any time.
        if ((stream.isCaughtUp() || stream.replays.hasOvertakenEvents(packImport) || newCount == eventCount)
                && (gapPack || !link.isTreeEdge())) {
            long newBytes = (long) byteCount * newCount / eventCount;
            wastedBytes = Math.max(
                    0, wastedBytes + (byteCount - newBytes) - (link.isTreeEdge() ? 2 * newBytes : newBytes / 2));
        }
        if (peer.isShared() && now - stream.openedMillis < peer.getPeriodMillis()) {
            // The first packs repeat what has arrived since the subscription left.
            wastedBytes = 0;
        }
        if (wastedBytes > getMaxWastedBytes(stream)) {
            wastedBytes = 0;
            if (source.isActive() && source.getFailureCount() == 0 && !link.isOnProbation() && !peer.isOverWan()) {
                streams.recordSpuriousFetch(now);
            }
            pauseBacklog();
        }
    }

    private int getMaxWastedBytes(InboundStream stream) {
        if (stream.ranges.getMode() == InboundRanges.Mode.BOUNDED) {
            return MAX_RANGE_OVERLAP_BYTES;
        }
        // In slow start, even a wide link stays behind a slow source.
        return getReason() == FetchReason.SLOW_SOURCE && peer.isShared() ? GapSize.LARGE_BYTES : MAX_WASTED_BYTES;
    }

    @Override
    public void chargeForks(int ownForkCount, int forkTipCount) {
        boolean floodsForks = listener.checkForkFlood(peer, local.getNow());
        if (ownForkCount + forkTipCount == 0) {
            return;
        }
        // Extensions of stored forks cost as much as new forks.
        int chargedCount = floodsForks ? Math.max(ownForkCount, forkTipCount) : ownForkCount;
        if (joinCallback != null && !floodsForks) {
            chargedCount = budget.excuseHistoricalForks(chargedCount);
        }
        if (chargedCount > 0) {
            local.forkFloods().recordOwnForks(peer.getName(), chargedCount, budget);
        }
        if (forkTipCount > 0) {
            budget.recordForkTips(local.getNow(), forkTipCount);
        }
        if (link.isSuspended()) {

            suspendPeer();
        }
    }

    private void endFetch() {
        cancelInbound();
        if (source.isActive()) {
            source.recordFailure(local.getNow());
        }
    }

    @Override
    public void handleStreamStatus(Status status) {
        if (status == Status.CAUGHT_UP) {
            suspectedForkOrigins = Set.of();
            timer.wakeNow();
        }
        if (status == Status.DIVERGED) {
            resynchronizeStream("refused heads with a locator");
        } else if (joinCallback != null) {
            endJoinFetch(status);
        } else if (status != Status.CAUGHT_UP) {
            restartStream();
        }
    }

    long acceptHeads(List<Head> heads) {
        if (!awaitsHeads) {
            return 0;
        }
        awaitsHeads = false;
        needsHeads = false;
        Room room = local.room();
        suspectedForkOrigins = HeadsBuilder.findSuspectedForkOrigins(room, heads);
        if (heads.isEmpty() || unproductiveCount > 1) {
            suspectedForkOrigins = room.getChains().getOrigins().stream()
                    .map(origin -> origin.getCertificate().key())
                    .collect(Collectors.toSet());
        }
        timer.wakeNow();
        return 100L * heads.size();
    }

    /** Opens or closes the stream as the link requires, and returns when to call again. */
    long updateStream(Connection current, long now) {
        if (!streams.isStorageAvailable()) {
            pauseStream();
            return Scheduler.NEVER;
        }
        if (inbound == null || !(inbound.hasQueuedItems() || inbound.ranges.getMode() == InboundRanges.Mode.BOUNDED)) {
            source.expireFetch(inbound != null && inbound.expectsMore(), getFetchDelayEndMillis(), now);
        }
        if (link.isSuspended()) {
            return budget.getSuspendedUntil();
        }
        if (!isStreamNeeded()) {
            cancelInbound();
            return Scheduler.NEVER;
        }
        overtaken = overtaken && streams.isStoringGap();
        if (inbound != null
                && inbound.ranges.getMode() == InboundRanges.Mode.PAUSED
                && source.isActive()
                && source.getStartMillis() >= inbound.ranges.getRequestMillis()) {
            // A fetch replaces the paused stream, whose peer assumes that other sources deliver their ranges.
            cancelInbound();
        }
        if (inbound != null && inbound.ranges.getMode() == InboundRanges.Mode.PAUSED) {
            if (!overtaken && now - inbound.ranges.getRequestMillis() >= UpdateTimer.BUSY_INTERVAL_MILLIS) {
                finishRanges();
            }
            return now + UpdateTimer.BUSY_INTERVAL_MILLIS;
        }
        if (inbound != null) {
            boolean inTransfer = inbound.getBacklogCount() > 0 || inbound.reportsGap();
            if (inTransfer) {
                current.checkAlive(UpdateTimer.BUSY_INTERVAL_MILLIS);
            }
            boolean opening = !inbound.isCaughtUp()
                    && peer.isOverWan()
                    && now - inbound.openedMillis < 4 * peer.getPeriodMillis();
            return source.isActive() || opening || inTransfer
                    ? now + UpdateTimer.BUSY_INTERVAL_MILLIS
                    : Scheduler.NEVER;
        }
        if (now < restartBackoff.getEndMillis()) {
            return restartBackoff.getEndMillis();
        }
        if (!source.isActive() && joinCallback == null && (overtaken || streams.isFetchingGapFromSiteOf(peer))) {
            // The neighbors of a lagging relay all hold what it lacks. A copy from each would make it lag further.
            return now + UpdateTimer.BUSY_INTERVAL_MILLIS;
        }
        if (joinCallback != null && !awaitsHeads && !joinBudget.tryAcquire(now)) {
            return joinBudget.getAvailableMillis(now);
        }
        if (!needsHeads) {
            openInbound(current);
        } else if (!awaitsHeads) {
            awaitsHeads = true;
            current.sendMessage(new HeadsRequest(roomId));
        }
        return Scheduler.NEVER;
    }

    /** Returns until when the silence of a fetch is excused. An unconfirmed fetch continues only if no other source delivers. */
    private long getFetchDelayEndMillis() {
        if (inbound == null || (source.isUnconfirmed() && streams.hasRival(inbound))) {
            return Scheduler.DISTANT_PAST;
        }
        // On a WAN between sites, chunks follow the link's rate and count as progress, and the period includes its
        // queue.
        return peer.isShared() && peer.isOverWan() ? inbound.getThrottleEndMillis() : inbound.getDelayEndMillis();
    }

    private void openInbound(Connection current) {
        LOG.debug("{}: subscribing to {} at {}: {}", local.getServerName(), roomId, peer.getName(), getReason());

        int missingCount = source.isActive() && !source.hasTarget()
                ? streams.listRemoteGapStreams().stream()
                        .mapToInt(InboundStream::getBacklogCount)
                        .max()
                        .orElse(0)
                : source.countMissingEvents(local.getNow());
        boolean sharesGap = source.isActive()
                && missingCount > 0
                && peer.isShared()
                && peer.isOverWan()
                && current.hasFeature(RangeRequest.FEATURE)
                && streams.listRemoteGapStreams().stream().anyMatch(InboundStream::supportsRanges);
        wastedBytes = 0;
        byte[] prefix = sharesGap ? null : streams.findPartialPack(peer);
        inbound = streams.openStream(link, this, current, prefix);

        if (peer.isShared()) {
            inbound.expectGap(sharesGap || source.hasTarget() ? missingCount : 0);
        }
        ResumePoint resumePoint = null;
        if (prefix != null) {
            resumePoint = new ResumePoint(PackCodec.readEventCount(prefix), prefix.length, Sha256.hash(prefix));
        }
        List<Head> heads = current.getIdShortener()
                .shortenHeads(HeadsBuilder.buildHeads(local.room(), suspectedForkOrigins), local.context());
        inbound.replays.setHeadsComplete(suspectedForkOrigins.isEmpty() && heads.size() < Head.MAX_COUNT);
        int creditBytes = sharesGap ? inbound.awaitFirstRange() : selectInitialCredit(inbound);
        interrupted = false;
        // A live pack that caused a resynchronization would fail again, so the next stream repeats it in columns.
        boolean acceptsLiveGap = peer.isShared() && joinCallback == null && unproductiveCount == 0;
        current.sendMessage(new Subscribe(
                roomId,
                inbound.id,
                joinCallback == null,
                joiningUser,
                heads,
                resumePoint,
                creditBytes,
                acceptsLiveGap));
        current.chargeOverhead(HeadsBuilder.estimateCost(local.room(), heads), "subscriptions");
    }

    private int selectInitialCredit(InboundStream stream) {
        if (interrupted) {
            return stream.rampCredit();
        }
        // On a LAN a whole window arrives before the first pack shows that the fetch is spurious.
        return source.isUnconfirmed() && !peer.isOverWan() ? stream.withholdCredit() : stream.getWindowBytes();
    }

    void cancelInbound() {
        Connection connection = link.getConnection();
        if (inbound != null && connection != null) {
            connection.sendMessage(new Unsubscribe(roomId));
        }
        closeInbound();
    }

    private void closeInbound() {
        if (inbound != null) {
            LOG.debug(
                    "{}: closing the stream of {} from {} after {} ms at {} bytes a second, overtaken={}",
                    local.getServerName(),
                    roomId,
                    peer.getName(),
                    local.getNow() - inbound.openedMillis,
                    inbound.getBytesPerSecond(),
                    overtaken);
            streams.closeStream(inbound);
            inbound = null;
        }
    }
}
