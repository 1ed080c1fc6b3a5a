package org.dunmore.weft.core.view;

import java.util.ArrayDeque;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;

/**
 * Collects the evidence that one server ignores one change on purpose (docs/history.md#automatic-seals). Only arrivals of
 * events that ignore the change are evidence, never elapsed time. Intervals are counted in polls, so a pause adds nothing.
 *
 * <p>The server is <em>settled</em> when its heads show that it holds the change, and this server holds all those heads.
 */
final class EvasionEvidence {
    /** An honest server that was restored causes one contradiction for each peer that returns a further part of its loss. */
    private static final int MAX_CONTRADICTION_COUNT = 4;

    private static final int CONTRADICTION_EXPIRY_POLLS = 300;
    private static final int MAX_UNEXPLAINED_ARRIVAL_COUNT = 60;
    private static final int UNEXPLAINED_ARRIVAL_INTERVAL_POLLS = 10;

    /** The limit on a backlog, which is five times the largest gap that Weft is designed for. */
    private static final int MAX_EVENT_COUNT = 1_000_000;

    private static final int QUIET_POLLS = 30;

    enum Verdict {
        NONE,
        /** The server has not settled, and nothing explains its events. An honest server settles later. */
        PROVISIONAL,
        /** The server has repeatedly settled on one connection, and further events have followed each time. */
        FINAL
    }

    private final Room room;
    private final StateEvent change;
    private final OriginProbe probe;
    private final ArrayDeque<EventId> missingHeadIds = new ArrayDeque<>();

    private boolean isOffering;
    private boolean holdsChange;
    private long answerConnectionId = -1;
    private long foreignEventCount;

    private long settledConnectionId = -1;

    /** The length of the log when the server last settled. */
    private int settledLength = Integer.MAX_VALUE;

    /** The position of the latest event that was recorded since the last poll, or -1. */
    private int arrivalPosition = -1;

    private boolean hasUnconfirmedContradiction;
    private int contradictionCount;
    private long contradictionPoll;
    private int unexplainedArrivalCount;
    private long nextUnexplainedArrivalPoll;
    private long lastActivityPoll;
    private int eventCount;

    EvasionEvidence(Room room, StateEvent change, OriginProbe probe) {
        this.room = room;
        this.change = change;
        this.probe = probe;
    }

    /** Records an event of the server that ignores the change. */
    void recordEvent(int position) {
        arrivalPosition = position;
        eventCount++;
    }

    void startOffer() {
        if (!isOffering) {
            isOffering = true;
            holdsChange = false;
            probe.startOffer();
        }
    }

    boolean isOffering() {
        return isOffering;
    }

    /** Returns whether the server has settled, and no event has followed for {@link #QUIET_POLLS}. */
    boolean isQuiet(long pollIndex) {
        return !isOffering && pollIndex - lastActivityPoll >= QUIET_POLLS;
    }

    void clearProvisionalEvidence() {
        unexplainedArrivalCount = 0;
        eventCount = 0;
    }

    /** @param isBulk whether this poll found as many concurrent events in the room as a pack of a backlog has */
    Verdict pollVerdict(long pollIndex, boolean isBulk) {
        OriginProbe.Holdings holdings = probe.takeHoldings();
        if (holdings != null) {
            recordHoldings(holdings);
        }
        boolean isOverLimit = arrivalPosition >= 0 && judgeArrival(pollIndex, isBulk);
        arrivalPosition = -1;
        while (!missingHeadIds.isEmpty() && examineHead(missingHeadIds.element())) {
            missingHeadIds.remove();
        }
        if (isOffering && holdsChange && missingHeadIds.isEmpty() && recordSettlement(pollIndex)) {
            return Verdict.FINAL;
        }
        return isOverLimit ? Verdict.PROVISIONAL : Verdict.NONE;
    }

    private void recordHoldings(OriginProbe.Holdings holdings) {
        answerConnectionId = holdings.connectionId();
        holdsChange = false;
        missingHeadIds.clear();
        holdings.headIds().stream().filter(headId -> !examineHead(headId)).forEach(missingHeadIds::add);
        if (!holdsChange && holdings.foreignEventCount() > foreignEventCount) {
            // The server is receiving the events that precede the change.
            unexplainedArrivalCount = 0;
        }
        foreignEventCount = Math.max(foreignEventCount, holdings.foreignEventCount());
    }

    /** Returns whether this server holds {@code headId}, and records whether that event follows the change. */
    private boolean examineHead(EventId headId) {
        int position = room.findPosition(headId);
        holdsChange |= position >= change.getPosition()
                && !room.getStateGraph().ignoresEvent(room.getEvent(position).getFrontierAfter(), change);
        return position >= 0;
    }

    /** Returns whether the arrival at {@link #arrivalPosition} exceeds a limit for a provisional seal. */
    private boolean judgeArrival(long pollIndex, boolean isBulk) {
        if (!isOffering && arrivalPosition < settledLength && settledConnectionId >= 0) {
            return false;
        }
        lastActivityPoll = pollIndex;
        startOffer();
        boolean isBacklogPending = probe.isBacklogPending();
        hasUnconfirmedContradiction |= arrivalPosition >= settledLength && !isBulk && !isBacklogPending;
        boolean isBacklog = isBulk && (isBacklogPending || !missingHeadIds.isEmpty());
        if (isBacklog || pollIndex < nextUnexplainedArrivalPoll || !probe.hasIdleConnection()) {
            return eventCount > MAX_EVENT_COUNT;
        }
        nextUnexplainedArrivalPoll = pollIndex + UNEXPLAINED_ARRIVAL_INTERVAL_POLLS;
        return ++unexplainedArrivalCount >= MAX_UNEXPLAINED_ARRIVAL_COUNT;
    }

    /** Returns whether the settlement confirms the last contradiction that a final seal needs. */
    private boolean recordSettlement(long pollIndex) {
        // A restore ends the connection, so it cannot explain an event between two settlements on one connection.
        boolean isSameConnection = answerConnectionId == settledConnectionId;
        if (!isSameConnection || pollIndex - contradictionPoll > CONTRADICTION_EXPIRY_POLLS) {
            contradictionCount = 0;
        }
        boolean isContradiction = isSameConnection && hasUnconfirmedContradiction;
        if (isContradiction) {
            contradictionCount++;
            contradictionPoll = pollIndex;
        }
        hasUnconfirmedContradiction = false;
        settledConnectionId = answerConnectionId;
        settledLength = room.getLength();
        lastActivityPoll = pollIndex;
        isOffering = false;
        probe.stopOffer();
        return isContradiction && contradictionCount >= MAX_CONTRADICTION_COUNT;
    }
}
