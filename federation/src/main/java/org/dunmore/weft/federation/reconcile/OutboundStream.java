package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.dunmore.weft.core.codec.TextModel;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.admission.ServingGuard;
import org.dunmore.weft.federation.catchup.ChainVector;
import org.dunmore.weft.federation.catchup.FetchScheduler;
import org.dunmore.weft.federation.catchup.GapSize;
import org.dunmore.weft.federation.link.Priority;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.PackCompactor.Coding;
import org.dunmore.weft.federation.wire.AbbreviatedPacks;
import org.dunmore.weft.federation.wire.CiphertextCodec;
import org.dunmore.weft.federation.wire.LivePackCodec;
import org.dunmore.weft.federation.wire.Message.Credit;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.RangeAction;
import org.dunmore.weft.federation.wire.Message.RangeEnd;
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.dunmore.weft.federation.wire.Message.ResumePoint;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** Sends a peer the part of a room's log that it lacks, and then each new event. Live and bulk share this code. */
final class OutboundStream implements Connection.StreamWorker {

    /** While another room's pack is in chunks, a stream with more events than this waits and holds no pack in memory. */
    private static final int MAX_INTERLEAVED_EVENT_COUNT = 64;

    private static final int MAX_SKIPPED_ROWS = 512;
    private static final int BUILT_EVENT_COST = 2;
    private static final int CHUNK_COST = 30;

    private final LocalRoom local;
    private final FetchScheduler fetchScheduler;
    private final PackCompactor compactor;
    private final StreamModel model;
    private final RemovalNotice removalNotice;
    private final ServingGuard servingGuard;
    private final Room room;
    private final Connection connection;
    private final Subscribe request;
    private final PeerHoldings holdings;
    private final GapUrgency urgency;
    private final PackSizer sizer;
    private long startMillis;
    /** The log's length at the request. A client may have had these events confirmed before they became sendable. */
    private final int requestedLength;

    private @Nullable ResumePoint resumePoint;

    /** Set while the peer is removed from the room: it may read only the removal and that event's past. */
    private @Nullable EventSet removalPast;

    private int[] removalPositions = {};
    private int noticePosition = -1;
    private int rightsVersion = -1;
    private boolean mayRead;

    /** Whether the requested join is permitted, but this server could not store it and pass it on, or cannot read its history. */
    private boolean joinDeferred;

    private long creditBytes;
    private int cursor;

    private byte @Nullable [] pendingPack;
    /** Whether a worker is encoding the next {@link #pendingPack}. */
    private boolean compacting;

    /** Whether the next pack needs evicted history, which is being fetched. */
    private boolean awaitsArchive;

    /** The events of the pack that is being encoded, or whose first chunk waits for a grant. */
    private int unstartedCount;

    private int pendingOffset;
    private int pendingBacklogCount;
    private boolean acceptsModel;
    private int meanEventBytes;

    /** Set from the start of a gap until the stream has sent all that it holds. */
    private boolean sendsGap;

    /** Null until the first {@link RangeRequest}. */
    private @Nullable OutboundRanges ranges;

    /** Whether a backlog is sent only in requested ranges. */
    private boolean bounded;

    /** The backlog of the last {@link RangeEnd}. */
    private int reportedBacklogCount;

    /** Whether the last {@link RangeRequest} has left no backlog. */
    private boolean backlogAssigned;

    /** Whether the link was eager at the last {@link RangeRequest}. */
    private boolean eager;

    private boolean caughtUp;
    private boolean closed;

    OutboundStream(
            LocalRoom local,
            FetchScheduler fetchScheduler,
            PackCompactor compactor,
            RemovalNotice removalNotice,
            ServingGuard servingGuard,
            Connection connection,
            Subscribe request,
            PeerHoldings holdings,
            long startMillis) {
        this.startMillis = startMillis;
        this.local = local;
        this.fetchScheduler = fetchScheduler;
        this.compactor = compactor;
        model = compactor.createModel();
        this.removalNotice = removalNotice;
        this.servingGuard = servingGuard;
        this.room = local.room();
        this.connection = connection;
        this.request = request;
        this.holdings = holdings;
        urgency = new GapUrgency(room, !request.joiningUser().isEmpty());
        requestedLength = room.getLength();
        resumePoint = request.resumePoint();
        creditBytes = request.creditBytes();
        sizer = new PackSizer(room, connection);
    }

    /** Records that the peer holds {@code range} and {@code otherPositions}. */
    void recordReceived(LogRange range, IntList otherPositions) {
        EventSet held = holdings.getEvents();
        otherPositions.forEach((int position) -> held.add(room.getEvent(position)));
        range.addTo(held);
        if (cursor == range.getStartPosition()) {
            cursor = range.getEndPosition();
        }
    }

    void addCredit(Credit credit) {
        if (credit.streamId() == request.streamId()) {
            creditBytes += credit.byteCount();
            acceptsModel |= credit.acceptsModel() && pendingBacklogCount > 0;
            scheduleWork();
        }
    }

    /** Answers {@code rangeRequest}, and returns the cost. A peer without the right to read gets an empty range. */
    long handleRangeRequest(RangeRequest rangeRequest, boolean isEagerLink) {
        if (closed || rangeRequest.streamId() != request.streamId()) {
            return 0;
        }
        long cost = hasStaleRights() && hasCurrentRights() ? checkRights() : 0;
        if (closed) {
            return cost;
        }
        bounded = mayRead && rangeRequest.action() != RangeAction.FOLLOW;
        eager = isEagerLink;
        RangeEnd response = new RangeEnd(request.streamId(), true, 0, 0, List.of());
        if (mayRead) {
            ranges = ranges == null ? new OutboundRanges(local, holdings) : ranges;
            cost += ranges.handleRequest(rangeRequest);
            cursor = Math.max(cursor, holdings.getEvents().findFirstGapBound());
            backlogAssigned = rangeRequest.action() != RangeAction.PAUSE
                    && holdings.getEvents().countMissing() <= OutboundRanges.MAX_REMAINDER_COUNT;
            response = new RangeEnd(
                    request.streamId(),
                    true,
                    ranges.getUnsentCount() + unstartedCount,
                    hasBacklog() ? holdings.getEvents().countMissing() : 0,
                    ranges.listEnd(ChainVector.fromList(rangeRequest.start())));
        }
        reportedBacklogCount = response.backlogCount();
        if (rangeRequest.action() == RangeAction.NEXT || rangeRequest.action() == RangeAction.REASSIGN) {
            connection.sendMessage(response);
        }
        scheduleWork();
        return cost;
    }

    /** Returns whether part of a gap is in no range. The events that follow an assigned gap are live, however many they are. */
    private boolean hasBacklog() {
        return bounded
                && holdings.getEvents().countMissing() > OutboundRanges.MAX_REMAINDER_COUNT
                && (!backlogAssigned || isRelayingGap());
    }

    /** Of the streams that share a gap, only the tree edge sends live events. */
    private boolean awaitsRangeRequest() {
        return hasBacklog() || (bounded && !eager);
    }

    private OutboundRanges.@Nullable Range getFirstRange() {
        return ranges == null ? null : ranges.getFirstRange();
    }

    private boolean hasUnsentEvents() {
        return cursor < getLimit() || getFirstRange() != null;
    }

    private boolean canStartPack() {
        return creditBytes > 0 && hasUnsentEvents() && (getFirstRange() != null || !awaitsRangeRequest());
    }

    private int countUnsentRows() {
        int rowCount = Math.max(0, (hasStaleRights() ? local.sendLimit().getSendableLength() : getLimit()) - cursor);
        return rowCount + countRangeEvents();
    }

    private int countRangeEvents() {
        return ranges == null ? 0 : ranges.getUnsentCount();
    }

    long getStartMillis() {
        return startMillis;
    }

    void scheduleWork() {
        if (!closed && mayRead && hasBacklog() && holdings.getEvents().countMissing() > 2 * reportedBacklogCount) {
            reportedBacklogCount = holdings.getEvents().countMissing();
            connection.sendMessage(
                    new RangeEnd(request.streamId(), false, countRangeEvents(), reportedBacklogCount, List.of()));
        }
        if (!hasWork()) {
            return;
        }
        if (pendingPack == null && isFollowing()) {
            connection.getBatch().addStream(this);
        } else {
            connection.scheduleOutbound(this);
        }
    }

    /** Returns whether the unsent events are new ones, as opposed to a gap that this server holds or passes on. */
    private boolean isFollowing() {
        return caughtUp
                && !connection.hasUnansweredBacklog()
                && getFirstRange() == null
                && !GapSize.isLarge(room, cursor)
                && !isRelayingGap();
    }

    private boolean isRelayingGap() {
        return local.getNow() - fetchScheduler.getLastGapPackMillis()
                <= connection.getPeer().getPeriodMillis();
    }

    @Override
    public Priority getPriority() {
        int unsentCount = countUnsentRows();
        boolean awaitsOtherPack =
                pendingPack == null && unsentCount > MAX_INTERLEAVED_EVENT_COUNT && connection.isChunking();
        sendsGap |= pendingPack != null || awaitsOtherPack || !isFollowing();
        if (!sendsGap) {
            return Priority.LIVE;
        }
        int missingCount = Math.min(unsentCount, holdings.getEvents().countMissing() + countRangeEvents());
        if (meanEventBytes == 0 && missingCount > 0) {
            meanEventBytes = GapSize.TYPICAL_EVENT_BYTES + GapSize.estimateEventBytes(room, missingCount);
        }
        long remainingBytes =
                (long) missingCount * meanEventBytes + (pendingPack == null ? 0 : pendingPack.length - pendingOffset);
        boolean hasUnsentSelection = pendingPack != null || compacting || getFirstRange() != null;
        return Priority.forGap(
                urgency.updateUrgency(holdings.getEvents(), hasUnsentSelection, isRelayingGap()),
                Math.max(remainingBytes, awaitsOtherPack ? PackChunk.MAX_BYTES : 0));
    }

    /** Returns whether the peer holds the events that a small pack cites, on a link where bytes are scarce. */
    private boolean usesLivePacks() {
        return (caughtUp || request.acceptsLiveGap())
                && mayRead
                && !bounded
                && connection.getPeer().isShared();
    }

    /** Workers cannot hash an abbreviated pack ahead of its import, which a fast link needs. */
    private boolean usesAbbreviatedPacks() {
        return request.acceptsLiveGap()
                && mayRead
                && connection.hasFeature(AbbreviatedPacks.FEATURE)
                && connection.getWriteRate() < PackCompactor.MAX_DENSE_RATE
                && connection.mayLinkLimitRate();
    }

    void close() {
        if (pendingPack != null && !closed) {
            servingGuard.recordUnsentBytes(pendingPack.length - pendingOffset);
        }
        closed = true;
        model.discardModel();
        connection.finishChunking(this);
    }

    @Override
    public boolean hasWork() {
        return !closed
                && !compacting
                && !awaitsArchive
                && local.getNow() >= startMillis
                && (pendingPack != null || hasStaleRights() || (hasUnsentEvents() ? canStartPack() : isStatusDue()))
                && hasCurrentRights();
    }

    private boolean hasCurrentRights() {
        return local.rights().isCurrentFor(connection.getPeer().getName())
                && !room.isWithheldFrom(connection.getPeer().getName());
    }

    /** Updates the rights, closes the stream if it has lost them in mid-transfer, and returns the cost. */
    private long checkRights() {
        boolean couldRead = mayRead;
        long cost = updateRights();
        if (couldRead && !mayRead && (pendingPack != null || bounded || getFirstRange() != null)) {
            // The holdings already include unsent events, so the peer must subscribe again for its removal.
            close();
            connection.sendMessage(createRefusal());
        }
        return cost;
    }

    @Override
    public long runSlice() {
        long cost = 1 + (hasStaleRights() ? checkRights() : 0);
        if (closed) {
            return cost;
        }
        if (pendingPack == null && holdings.hasDiverged()) {
            // The next pack could hold events that the peer's heads exclude, which it would take for a replay.
            close();
            connection.sendMessage(new StreamStatus(request.streamId(), Status.DIVERGED));
            return cost;
        }
        if (pendingPack == null
                && canStartPack()
                && (countUnsentRows() <= MAX_INTERLEAVED_EVENT_COUNT || !connection.isChunking())) {
            try {
                cost += preparePack();
            } catch (EvictedContentException e) {
                awaitsArchive = true;
                var _ = e.getFetch().thenAccept(this::resumeAfterFetch);
                return cost + (long) BUILT_EVENT_COST * sizer.getTargetCount();
            }
        }
        if (pendingPack != null) {
            cost += sendChunk(pendingPack);
        }
        if (pendingPack == null && !compacting && !hasUnsentEvents()) {
            sendsGap = false;
            urgency.endGap();
            meanEventBytes = 0;
        }
        if (pendingPack == null && !compacting && !hasUnsentEvents() && isStatusDue()) {
            caughtUp = true;
            acceptsModel = false;
            model.discardModel();
            closed = !request.follow();
            deferJoinWithoutStorage();
            connection.sendMessage(
                    canServe() ? new StreamStatus(request.streamId(), Status.CAUGHT_UP) : createRefusal());
        }
        return cost;
    }

    /** A joiner knows no other member yet, and one of those may hold what no archive delivers. */
    private void resumeAfterFetch(boolean isFetched) {
        awaitsArchive = false;
        if (!isFetched
                && !closed
                && !room.isDeleted()
                && mayRead
                && !hasStaleRights()
                && hasCurrentRights()
                && !request.joiningUser().isEmpty()
                && local.rights().getAdmittingServers().size() > 1) {
            joinDeferred = true;
            close();
            connection.sendMessage(createRefusal());
        }
        scheduleWork();
    }

    /** A joiner that knows no other member would stay alone, and a server without storage does not learn of a ban. */
    private void deferJoinWithoutStorage() {
        joinDeferred |= mayRead
                && !request.joiningUser().isEmpty()
                && !local.storageAvailable().getAsBoolean();
        mayRead &= !joinDeferred;
    }

    /** A server that has left or has no storage cannot decide a join, so it names the admitting servers of its copy. */
    private StreamStatus createRefusal() {
        if (request.joiningUser().isEmpty() || (local.isAdmitting() && !joinDeferred)) {
            return new StreamStatus(request.streamId(), Status.FORBIDDEN);
        }
        List<String> referrals = new ArrayList<>();
        String serverName = connection.getPeer().getName();
        if (joinDeferred || local.isMember(serverName) || local.rights().mayJoin(serverName, request.joiningUser())) {
            referrals.addAll(local.rights().getAdmittingServers());
            if (!joinDeferred) {
                // A referral to itself reports a full disk.
                referrals.remove(local.getServerName());
            }
            // A retry gets other names, in case all of these are down.
            Collections.rotate(referrals, local.context().scheduler().drawRandom(referrals.size() + 1));
        }
        return new StreamStatus(
                request.streamId(),
                Status.UNKNOWN_ROOM,
                referrals.stream().limit(StreamStatus.MAX_REFERRALS).toList());
    }

    private boolean hasStaleRights() {
        return rightsVersion != local.rights().getVersion() || noticePosition != removalNotice.getPosition();
    }

    private boolean canServe() {
        return mayRead || removalPast != null;
    }

    /** A following stream without rights stays silent: the join that grants them may be on its way. */
    private boolean isStatusDue() {
        return !caughtUp && (request.follow() ? canServe() : local.sendLimit().getSendableLength() >= requestedLength);
    }

    private int getLimit() {
        return mayRead || (removalPast != null && cursor <= removalPositions[removalPositions.length - 1])
                ? local.sendLimit().getSendableLength()
                : 0;
    }

    private long updateRights() {
        ReadRights rights = local.rights();
        boolean firstCheck = rightsVersion < 0;
        boolean couldRead = mayRead;
        rightsVersion = rights.getVersion();
        String serverName = connection.getPeer().getName();
        // A joining server takes "caught up" to mean that it holds the current state.
        mayRead = (rights.getAdmittingServers().contains(serverName)
                        && (request.joiningUser().isEmpty() || local.isAdmitting()))
                || local.admitsJoin(serverName, request.joiningUser());
        // That peer would refuse the first pack as malformed, and suspend this server.
        boolean lacksVersion = connection.getPeer().lacksRoomVersion(room);
        if (mayRead && lacksVersion) {
            mayRead = false;
            rights.reportUnsupportedVersion(connection.getPeer().getStatus(local.getNow()));
        }
        deferJoinWithoutStorage();
        noticePosition = removalNotice.getPosition();
        int[] formerPositions = removalPositions;
        removalPositions = mayRead || lacksVersion || !request.joiningUser().isEmpty()
                ? new int[0]
                : rights.listRemovalPositions(serverName, noticePosition);
        boolean removalChanged = !Arrays.equals(removalPositions, formerPositions);
        long cost = mayRead ? 0 : 1000;
        if (removalChanged) {
            removalPast = rights.computeProvablePast(removalPositions, holdings.getEvents());
            cost += (long) removalPositions.length * room.getLength() / 5;
            connection.chargeOverhead(cost, "history after its removal");
        }
        if (firstCheck || mayRead != couldRead || removalChanged) {
            cursor = holdings.getEvents().findFirstGapBound();
            cost += room.getChains().getBranchCount();
        }
        return cost;
    }

    private long preparePack() {
        OutboundRanges.Range range = getFirstRange();
        long cost;
        if (range == null) {
            cost = selectPack(holdings.getEvents(), getLimit());
        } else {
            int followPosition = cursor;
            cursor = range.position;
            try {
                cost = selectPack(range.held, range.endPosition);
                requireNonNull(ranges)
                        .advanceFirstRange(cursor, pendingPack == null ? 0 : PackCodec.readEventCount(pendingPack));
            } finally {
                cursor = followPosition;
            }
        }
        unstartedCount = pendingPack == null ? 0 : PackCodec.readEventCount(pendingPack);
        if (pendingPack != null && usesLivePacks()) {
            pendingPack = LivePackCodec.shortenPack(pendingPack, room, connection.hasFeature(CiphertextCodec.FEATURE));
        }
        return pendingPack == null ? cost : cost + encodeForLink(pendingPack, getLimit());
    }

    /** Moves the cursor toward {@code limit}, past events of {@code held} or the new {@link #pendingPack}. Returns the cost. */
    private long selectPack(EventSet held, int limit) {
        PackStore packs = local.packs();
        EncodedPack stored = packs.findStoredPack(cursor);
        if (stored != null && stored.range().isSubsetOf(held)) {
            cursor = stored.range().getEndPosition();
            return MAX_SKIPPED_ROWS / 16;
        }
        int skipStart = cursor;
        int skipEnd = Math.min(limit, cursor + MAX_SKIPPED_ROWS);
        while (cursor < skipEnd && held.contains(room.getEvent(cursor))) {
            cursor++;
        }
        if (cursor == skipEnd) {
            if (cursor < limit) {
                cursor = Math.max(cursor, held.findFirstGapBound());
            }
            return MAX_SKIPPED_ROWS / 16;
        }
        int startPosition = cursor;
        if (cursor > skipStart) {
            stored = packs.findStoredPack(cursor);
        }
        int count = resumePoint != null ? resumePoint.eventCount() : sizer.selectCount(limit - cursor);
        EncodedPack cached = stored != null && canReuse(stored, held, limit) ? stored : packs.findCachedPack(cursor);
        long cost;
        int eventCount;
        // A resumed pack must have its former bytes, and a built one lists the parents in the order of this log.
        if (cached != null
                && (resumePoint == null || cached.range().getEventCount() == count)
                && canReuse(cached, held, limit)) {
            cursor = cached.range().getEndPosition();
            cached.range().addTo(held);
            eventCount = cursor - startPosition;
            pendingPack = cached.bytes().get();
            cost = eventCount / 16;
        } else {
            eventCount = buildPack(held, resumePoint == null ? packs.findNextPackStart(cursor, limit) : limit, count);
            cost = (long) BUILT_EVENT_COST * eventCount + (cursor - startPosition) / 16;
        }
        return cost;
    }

    /** Starts to send {@code pack}, after a worker has shortened it if the link is slow. Returns the cost. */
    private long encodeForLink(byte[] pack, int limit) {
        Coding coding = connection.mayLinkLimitRate()
                ? compactor.selectCoding(
                        pack,
                        connection.getWriteRate(),
                        creditBytes > request.creditBytes() / 2,
                        acceptsModel ? model : null,
                        local.getNow())
                : Coding.STORED;
        boolean abbreviates = usesAbbreviatedPacks();
        if (coding == Coding.STORED) {
            startPack(coding.encodePack(pack, resumePoint, null, false, abbreviates), limit);
            return 0;
        }
        pendingPack = null;
        compacting = true;
        // Keeps the connection's other streams from loading large packs meanwhile.
        connection.tryStartChunking(this);
        ResumePoint point = resumePoint;
        TextModel textModel = coding == Coding.MODELED ? model.getModel() : null;
        boolean acceptsBinary = connection.hasFeature(CiphertextCodec.FEATURE);
        AtomicReference<byte[]> result = new AtomicReference<>(pack);
        local.context()
                .scheduler()
                .emitEffect(new Effect.Compute(
                        () -> result.set(coding.encodePack(pack, point, textModel, acceptsBinary, abbreviates)), () -> {
                            compacting = false;
                            if (!closed) {
                                startPack(requireNonNull(result.get()), limit);
                                scheduleWork();
                            }
                        }));
        return coding.getCost(pack);
    }

    private boolean canReuse(EncodedPack pack, EventSet held, int limit) {
        LogRange range = pack.range();
        return mayRead
                && range.getEndPosition() <= limit
                && sizer.acceptsPack(pack, range.getEndPosition() == limit, resumePoint != null)
                && !range.intersects(held);
    }

    private int buildPack(EventSet held, int limit, int count) {
        EventSet permitted = removalPast;
        PackBuilder.Result result = PackBuilder.buildPack(
                room,
                cursor,
                limit,
                count,
                resumePoint == null ? count * PackSizes.MAX_MEAN_CONTENT_BYTES : Integer.MAX_VALUE,
                event -> held.contains(event) || (permitted != null && !permitted.contains(event)));
        Pack pack = result.pack();
        if (pack != null && permitted != null && !pack.hasCoveringSignatures()) {
            // A fork can put the signature that covers an event into a later pack.
            removalPast = null;
            return 0;
        }
        if (pack != null) {
            result.events().forEach(held::add);
            pendingPack = PackCodec.encode(pack);
            if (pack.entries().size() == result.endPosition() - cursor) {
                LogRange range = LogRange.scanRows(room, cursor, result.endPosition());
                local.packs().cachePack(new EncodedPack(range, true, pendingPack));
            }
        }
        cursor = result.endPosition();
        return result.events().size();
    }

    /** Returns the number of events that the peer lacks and may read. */
    private int countReadableEvents() {
        if (mayRead) {
            return holdings.getEvents().countMissing();
        }
        return removalPast == null ? 0 : holdings.getEvents().countMissing(removalPast);
    }

    private void startPack(byte[] bytes, int limit) {
        int eventCount = PackCodec.readEventCount(bytes);
        creditBytes -= bytes.length;
        meanEventBytes = Math.ceilDiv(bytes.length, eventCount);
        pendingPack = bytes;
        pendingOffset = resumePoint != null && resumePoint.isPrefixOf(bytes) ? resumePoint.length() : 0;
        if (resumePoint != null) {
            servingGuard.recordResumption(pendingOffset);
        }
        resumePoint = null;
        pendingBacklogCount = countRangeEvents() + (cursor < limit ? countReadableEvents() : 0);
        if (pendingBacklogCount == 0) {
            acceptsModel = false;
            model.discardModel();
        }
        servingGuard.recordPack(eventCount, bytes.length - pendingOffset, local.getNow());
        sizer.recordPack(eventCount, bytes.length);
    }

    private long sendChunk(byte[] bytes) {
        int chunkBytes = connection.getChunkBytes(bytes.length, pendingOffset);
        if (chunkBytes < bytes.length && !connection.tryStartChunking(this)) {
            return 1;
        }
        int end = pendingOffset + chunkBytes;
        connection.sendMessage(new PackChunk(
                request.streamId(),
                pendingBacklogCount,
                bytes.length,
                pendingOffset,
                Arrays.copyOfRange(bytes, pendingOffset, end)));
        pendingOffset = end;
        unstartedCount = 0;
        if (end == bytes.length) {
            pendingPack = null;
            connection.finishChunking(this);
            if (bytes.length >= PackSizes.MIN_GAP_PACK_BYTES && isRedundantCopy()) {
                startMillis = local.getNow()
                        + ServingGuard.getLongestDelayMillis(bytes.length) * connection.countCompetingServers();
                local.context().scheduler().scheduleAction(startMillis, this::scheduleWork);
            }
        }
        return CHUNK_COST;
    }

    /** The other servers of its site do not rely on a peer on probation, so they take a copy that it can have too. */
    private boolean isRedundantCopy() {
        Peer peer = connection.getPeer();
        return peer.isShared() && peer.isOnProbation(local.getNow());
    }
}
