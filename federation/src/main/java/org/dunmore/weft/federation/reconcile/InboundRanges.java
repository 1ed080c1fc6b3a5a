package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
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

/** The subscriber's end of one stream's ranges: what it has requested, what the source owes, and how fast that arrives. */
final class InboundRanges {
    /** A response can wait this long on a full trunk. A further source that did not await it would repeat its range. */
    private static final long TRUNK_QUEUE_MILLIS = 6000;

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

    /** The response to a request with {@code action}. Its events have arrived once {@code finalDeliveredCount} have. */
    record Response(RangeAction action, RangeEnd message, long finalDeliveredCount) {}

    private final LocalRoom local;
    private final Connection connection;
    private final int streamId;

    /** The events that the source takes this server to hold. */
    private final ChainVector claimed = new ChainVector();

    /** Runs on {@link #owingMillis}, so that the wait for a request does not lower the rate. */
    private RateMeter rate = new RateMeter(0);

    /** The same over four times as long, which a retransmission timeout hardly lowers. */
    private RateMeter sustainedRate = new RateMeter(0);

    private Mode mode = Mode.FOLLOWING;
    private long owingMillis;
    private long clockMillis;
    private double owedCount;
    private double deliveredCount;
    private int backlogCount;
    private long requestMillis = Scheduler.DISTANT_PAST;
    private final ArrayDeque<RangeAction> unansweredActions = new ArrayDeque<>(0);

    /** The smoothed time from a request to its response. */
    private long responseMillis;

    private final ArrayDeque<Response> responses = new ArrayDeque<>(0);

    InboundRanges(LocalRoom local, Connection connection, int streamId) {
        this.local = local;
        this.connection = connection;
        this.streamId = streamId;
        responseMillis = 3L * connection.getPeer().getMinRoundTripMillis() / 2;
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
        if (mode == Mode.BOUNDED) {
            unansweredActions.add(action);
        } else {
            responses.clear();
        }
        requestMillis = local.getNow();
        claimed.addChains(start);
        connection.sendMessage(new RangeRequest(local.room().getId(), streamId, action, eventCount, start, end));
    }

    /** The source has yet to send {@code partialCount} events of a pack that it has begun. */
    void recordEnd(RangeEnd end, double partialCount, int minRangeCount) {
        // Requests for less than a range would follow the room's live events without end.
        setBacklogCount(end.isResponse() || end.backlogCount() >= minRangeCount ? end.backlogCount() : 0);
        if (!end.isResponse()) {
            return;
        }
        RangeAction action = unansweredActions.poll();
        if (action == null) {
            throw new MalformedDataException("stream " + streamId + " has no unanswered range request");
        }
        owedCount = end.unsentCount() + partialCount;
        if (mode == Mode.BOUNDED) {
            responses.add(new Response(action, end, Math.round(deliveredCount + owedCount)));
        }
        responseMillis = awaitsResponse() ? responseMillis : (responseMillis + getWaitMillis()) / 2;
        claimed.addChains(end.end());
    }

    /** Records {@code eventCount} events of a chunk, behind which the source has {@code pendingCount}. */
    void recordChunk(double eventCount, int pendingCount) {
        advanceClock();
        if (mode == Mode.FOLLOWING && backlogCount == 0) {
            // Live events and earlier gaps say nothing about the present rate.
            rate = new RateMeter(0);
            sustainedRate = new RateMeter(0);
            owingMillis = 0;
            deliveredCount = 0;
        }
        // The first burst has taken a round trip.
        owingMillis = Math.max(owingMillis, connection.getPeer().getMinRoundTripMillis());
        deliveredCount += eventCount;
        rate.addCount(Math.round(RATE_SCALE * eventCount), connection.getPeer().getPeriodMillis() / 2, owingMillis);
        sustainedRate.addCount(
                Math.round(RATE_SCALE * eventCount), 2 * connection.getPeer().getPeriodMillis(), owingMillis);
        owedCount = Math.max(0, owedCount - eventCount);
        backlogCount = mode == Mode.FOLLOWING ? pendingCount : backlogCount;
    }

    /** Returns events a second. */
    double getSustainedRate() {
        return sustainedRate.getRatePerSecond(owingMillis) / RATE_SCALE;
    }

    int getBacklogCount() {
        return backlogCount;
    }

    long getOwedCount() {
        return Math.round(owedCount);
    }

    /** Returns the responses since the last call. */
    List<Response> takeResponses() {
        List<Response> taken = List.copyOf(responses);
        responses.clear();
        return taken;
    }

    boolean awaitsResponse() {
        return !unansweredActions.isEmpty();
    }

    /** Returns whether a request has been unanswered for two periods of the path without its congestion. */
    boolean isResponseLate() {
        long queueMillis = connection.isCircuit() ? TRUNK_QUEUE_MILLIS : 0;
        return awaitsResponse()
                && local.getNow() - requestMillis > 2 * connection.getPeer().getHandshakePeriodMillis() + queueMillis;
    }

    boolean awaitsReassignment() {
        return unansweredActions.contains(RangeAction.REASSIGN);
    }

    long getRequestMillis() {
        return requestMillis;
    }

    /** Returns whether the room holds every event that the source has skipped or dropped. */
    boolean isClaimStored() {
        return ChainVector.fromRoom(local.room()).countMissing(claimed.toList()) == 0;
    }

    /** Other sources have been assigned {@code assignedCount} events since the last response, probably of this backlog, and send {@code relievedCount} of the owed ones. */
    RangeScheduler.Source describeSource(long assignedCount, int requestedCount, long relievedCount, int creditCount) {
        advanceClock();
        long unassignedCount = backlogCount == 0 || relievedCount > 0 ? 0 : Math.max(1, backlogCount - assignedCount);
        return new RangeScheduler.Source(
                rate.getRatePerSecond(owingMillis) / RATE_SCALE,
                Math.max(responseMillis, awaitsResponse() ? getWaitMillis() : 0),
                Math.round(deliveredCount),
                Math.max(0, getOwedCount() - relievedCount),
                Math.min(requestedCount, Math.max(1, unassignedCount)),
                unassignedCount,
                creditCount);
    }

    /** Returns the age of the last request. One above a period shows an outage, which says nothing about the next. */
    private long getWaitMillis() {
        return Math.min(local.getNow() - requestMillis, connection.getPeer().getHandshakePeriodMillis());
    }

    private void advanceClock() {
        boolean owesEvents = mode == Mode.FOLLOWING ? backlogCount > 0 : Math.round(owedCount) > 0;
        owingMillis += owesEvents || awaitsResponse() ? local.getNow() - clockMillis : 0;
        clockMillis = local.getNow();
    }
}
