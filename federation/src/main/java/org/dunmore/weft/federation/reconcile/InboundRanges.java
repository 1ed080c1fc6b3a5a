package org.dunmore.weft.federation.reconcile;

import java.util.List;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.admission.RateMeter;
import org.dunmore.weft.federation.catchup.ChainVector;
import org.dunmore.weft.federation.catchup.RangeScheduler;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.ChainLength;
import org.dunmore.weft.federation.wire.Message.RangeAction;
import org.dunmore.weft.federation.wire.Message.RangeEnd;
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.jspecify.annotations.Nullable;

/** The subscriber's end of one stream's ranges: what it has requested, what the source owes, and how fast that arrives. */
final class InboundRanges {
    /** The rate is measured in thousandths of an event, because a chunk may hold less than one. */
    private static final double RATE_SCALE = 1000;

    /** What the source sends of its backlog. Live events pass in every mode. */
    enum Mode {
        /** All of it. */
        FOLLOWING,
        /** The requested ranges. */
        BOUNDED,
        /** Nothing. */
        PAUSED
    }

    private final LocalRoom local;
    private final Connection connection;
    private final int streamId;

    /** The events that the source takes this server to hold. */
    private final ChainVector claimed = new ChainVector();

    /** Runs on {@link #owingMillis}, so that the wait for a request does not lower the rate. */
    private RateMeter rate = new RateMeter(0);

    private Mode mode = Mode.FOLLOWING;
    private long owingMillis;
    private long clockMillis;
    private double owedCount;
    private double deliveredCount;
    private int backlogCount;
    private long requestMillis = Scheduler.DISTANT_PAST;
    private int unansweredCount;
    private @Nullable RangeEnd response;

    InboundRanges(LocalRoom local, Connection connection, int streamId) {
        this.local = local;
        this.connection = connection;
        this.streamId = streamId;
    }

    Mode getMode() {
        return mode;
    }

    /** Marks a stream that has no credit until its first request. */
    void awaitFirstRequest() {
        mode = Mode.BOUNDED;
    }

    void setBacklogCount(int eventCount) {
        advanceClock();
        backlogCount = eventCount;
    }

    void sendRequest(RangeAction action, int eventCount, List<ChainLength> start, List<ChainLength> end) {
        advanceClock();
        mode = switch (action) {
            case NEXT, REASSIGN -> Mode.BOUNDED;
            case PAUSE -> Mode.PAUSED;
            case FOLLOW -> Mode.FOLLOWING;
        };
        unansweredCount += mode == Mode.BOUNDED ? 1 : 0;
        requestMillis = local.getNow();
        response = null;
        claimed.addChains(start);
        connection.sendMessage(new RangeRequest(local.room().getId(), streamId, action, eventCount, start, end));
    }

    void recordEnd(RangeEnd end) {
        setBacklogCount(end.backlogCount());
        if (!end.isResponse()) {
            return;
        }
        if (unansweredCount == 0) {
            throw new MalformedDataException("stream " + streamId + " has no unanswered range request");
        }
        response = --unansweredCount == 0 ? end : null;
        claimed.addChains(end.end());
    }

    /** Records {@code eventCount} events of a chunk, behind which the source has {@code pendingCount}. */
    void recordChunk(double eventCount, int pendingCount) {
        advanceClock();
        if (mode == Mode.FOLLOWING && backlogCount == 0) {
            // Live events and earlier gaps say nothing about the present rate.
            rate = new RateMeter(0);
            owingMillis = 0;
            deliveredCount = 0;
        }
        // The first burst has taken a round trip.
        owingMillis = Math.max(owingMillis, connection.getPeer().getMinRoundTripMillis());
        deliveredCount += eventCount;
        rate.addCount(Math.round(RATE_SCALE * eventCount), connection.getPeer().getPeriodMillis() / 2, owingMillis);
        owedCount = Math.max(0, owedCount - eventCount);
        backlogCount = mode == Mode.FOLLOWING ? pendingCount : backlogCount;
    }

    void setOwedCount(double eventCount) {
        owedCount = eventCount;
    }

    /** Returns the response to the last request, once. */
    @Nullable
    RangeEnd pollResponse() {
        RangeEnd end = response;
        response = null;
        return end;
    }

    boolean awaitsResponse() {
        return unansweredCount > 0;
    }

    long getRequestMillis() {
        return requestMillis;
    }

    /** Returns whether the room holds every event that the source has skipped or dropped. */
    boolean isClaimStored() {
        return ChainVector.fromRoom(local.room()).countMissing(claimed.toList()) == 0;
    }

    /** Other sources have been assigned {@code assignedCount} events since the last response, probably of this backlog. */
    RangeScheduler.Source describeSource(long assignedCount) {
        advanceClock();
        return new RangeScheduler.Source(
                rate.getRatePerSecond(owingMillis) / RATE_SCALE,
                connection.getPeer().getMinRoundTripMillis(),
                Math.round(deliveredCount),
                Math.round(owedCount),
                backlogCount == 0 ? 0 : Math.max(1, backlogCount - assignedCount));
    }

    private void advanceClock() {
        boolean owesEvents = mode == Mode.FOLLOWING ? backlogCount > 0 : Math.round(owedCount) > 0;
        owingMillis += owesEvents || unansweredCount > 0 ? local.getNow() - clockMillis : 0;
        clockMillis = local.getNow();
    }
}
