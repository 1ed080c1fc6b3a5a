package org.dunmore.weft.core.view;

import java.util.ArrayDeque;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;

/**
 * Collects the evidence that one server ignores one change on purpose (docs/spec/history.md#automatic-seals). Every verdict needs
 * arrivals of events that ignore the change. Intervals are counted in polls, so a pause adds nothing.
 *
 * <p>The server is <em>settled</em> when its heads show that it holds the change, and this server holds all those heads.
 */
final class EvasionEvidence {
    private static final int MIN_FINAL_CONTRADICTION_COUNT = 4;

    /** A steady attacker reaches this count in about a minute. */
    private static final int MAX_CONTRADICTION_COUNT = 20;

    private static final int CONTRADICTION_EXPIRY_POLLS = 300;
    private static final int MAX_UNEXPLAINED_ARRIVAL_COUNT = 60;

    /** The limit on unexplained arrivals while the server ignores the first request of an offer. */
    private static final int MAX_UNANSWERED_ARRIVAL_COUNT = 8;

    private static final int UNEXPLAINED_ARRIVAL_INTERVAL_POLLS = 10;

    /** The limit on the polls with an idle connection that precede unexplained arrivals. */
    private static final int MAX_IDLE_POLLS = 3600;

    /** One stall of any length, such as a full disk, adds at most this to {@link #idlePollCount}. */
    private static final int MAX_IDLE_POLLS_PER_ARRIVAL = 600;

    /** The limit on a backlog, which is five times the largest gap that Weft is designed for. */
    private static final int MAX_EVENT_COUNT = 1_000_000;

    private static final int QUIET_POLLS = 30;

    /** The quiet period before the second lift for one change. It doubles for each further lift. */
    private static final int REPEATED_QUIET_POLLS = 3600;

    private static final int MAX_QUIET_PERIOD_DOUBLINGS = 5;

    /** The events of the room that one poll examined. */
    enum Batch {
        SMALL,
        /** As many concurrent events as a part of a pack may have. */
        BULK,
        /** As many concurrent events as every pack of a backlog but the last has. */
        FULL_PACK,
        /** A part of what had arrived. Its size results from a limit on the poll, and is no evidence. */
        PARTIAL
    }

    enum Verdict {
        NONE,
        /** No backlog explains the server's events. An honest server settles and becomes quiet later. */
        PROVISIONAL,
        /** The server itself has delivered further events after more settlements than other servers can explain. */
        FINAL
    }

    private final Room room;
    private final StateEvent change;
    private final OriginProbe probe;
    private final ArrayDeque<EventId> missingHeadIds = new ArrayDeque<>();

    /** The length of the log at the first suspicion, which bounds what the server needs before it has the change. */
    private final int maxReceivedEventCount;

    private boolean isOffering;
    private boolean hasAnswer;
    private boolean holdsChange;
    private boolean hasRecoveredOwnEvents;
    private long answerConnectionId = -1;
    private long receivedEventCount;

    private long settledConnectionId = -1;

    /** The length of the log when the server last settled. */
    private int settledLength = Integer.MAX_VALUE;

    /** The position of the latest event that was recorded since the last poll, or -1. */
    private int arrivalPosition = -1;

    /** Whether the server itself delivered an event that was recorded since the last poll. */
    private boolean isDirectArrival;

    private boolean hasUnconfirmedContradiction;
    private boolean isContradictionDirect;
    private int contradictionCount;
    private int directContradictionCount;
    private long contradictionPoll;
    private int unexplainedArrivalCount;
    private int unansweredArrivalCount;
    private int idlePollCount;
    private int idlePollsSinceArrival;
    private long nextUnexplainedArrivalPoll;
    private long lastActivityPoll;
    private int eventCount;

    EvasionEvidence(Room room, StateEvent change, OriginProbe probe) {
        this.room = room;
        this.change = change;
        this.probe = probe;
        maxReceivedEventCount = room.getLength();
    }

    /** Records an event of the server that ignores the change. */
    void recordEvent(int position) {
        arrivalPosition = position;
        isDirectArrival = isDirectArrival || probe.hasDeliveredEvent(position);
        eventCount++;
    }

    void startOffer() {
        if (!isOffering) {
            isOffering = true;
            hasAnswer = false;
            unansweredArrivalCount = 0;
            holdsChange = false;
            probe.startOffer();
        }
    }

    boolean isOffering() {
        return isOffering;
    }

    /** Returns whether the server has settled, and no event has followed for the period that {@code liftCount} earlier lifts require. */
    boolean isQuiet(long pollIndex, int liftCount) {
        int quietPolls = liftCount == 0
                ? QUIET_POLLS
                : REPEATED_QUIET_POLLS << Math.min(liftCount - 1, MAX_QUIET_PERIOD_DOUBLINGS);
        return !isOffering && pollIndex - lastActivityPoll >= quietPolls;
    }

    void clearProvisionalEvidence() {
        unexplainedArrivalCount = 0;
        contradictionCount = 0;
        eventCount = 0;
    }

    Verdict pollVerdict(long pollIndex, Batch batch) {
        OriginProbe.Holdings holdings = probe.takeHoldings();
        if (holdings != null) {
            recordHoldings(holdings);
        }
        if (isOffering && probe.hasIdleConnection() && !probe.isBacklogPending()) {
            idlePollsSinceArrival = Math.min(idlePollsSinceArrival + 1, MAX_IDLE_POLLS_PER_ARRIVAL);
        }
        boolean isOverLimit = arrivalPosition >= 0 && judgeArrival(pollIndex, batch);
        arrivalPosition = -1;
        isDirectArrival = false;
        while (!missingHeadIds.isEmpty() && examineHead(missingHeadIds.element())) {
            missingHeadIds.remove();
        }
        if (isOffering && holdsChange && missingHeadIds.isEmpty() && recordSettlement(pollIndex)) {
            // If the server has lost events, each other origin of the room can return a longer part of them once.
            int finalCount = Math.max(
                    MIN_FINAL_CONTRADICTION_COUNT, room.getChains().getOrigins().size());
            if (directContradictionCount >= finalCount) {
                return Verdict.FINAL;
            }
            isOverLimit |= contradictionCount >= Math.min(finalCount, MAX_CONTRADICTION_COUNT);
        }
        return isOverLimit ? Verdict.PROVISIONAL : Verdict.NONE;
    }

    private void recordHoldings(OriginProbe.Holdings holdings) {
        hasAnswer = true;
        answerConnectionId = holdings.connectionId();
        hasRecoveredOwnEvents = holdings.hasRecoveredOwnEvents();
        holdsChange = false;
        missingHeadIds.clear();
        holdings.headIds().stream().filter(headId -> !examineHead(headId)).forEach(missingHeadIds::add);
        long reportedCount = Math.min(holdings.receivedEventCount(), maxReceivedEventCount);
        if (!holdsChange && reportedCount > receivedEventCount) {
            // The server is receiving the events that precede the change.
            unexplainedArrivalCount = 0;
            clearIdlePolls();
        }
        receivedEventCount = Math.max(receivedEventCount, reportedCount);
    }

    private void clearIdlePolls() {
        idlePollCount = 0;
        idlePollsSinceArrival = 0;
    }

    /** Returns whether this server holds {@code headId}, and records whether that event follows the change. */
    private boolean examineHead(EventId headId) {
        int position = room.findPosition(headId);
        holdsChange |= position >= change.getPosition()
                && !room.getStateGraph().ignoresEvent(room.getEvent(position).getFrontierAfter(), change);
        return position >= 0;
    }

    /** Returns whether the arrival at {@link #arrivalPosition} exceeds a limit for a provisional seal. */
    private boolean judgeArrival(long pollIndex, Batch batch) {
        if (!isOffering && arrivalPosition < settledLength && settledConnectionId >= 0) {
            return false;
        }
        lastActivityPoll = pollIndex;
        startOffer();
        boolean isBacklogPending = probe.isBacklogPending();
        if (arrivalPosition >= settledLength && batch == Batch.SMALL && !isBacklogPending) {
            hasUnconfirmedContradiction = true;
            isContradictionDirect |= isDirectArrival;
        }
        // A server that has no member announces no backlog, so its missing heads are the only report.
        if (batch == Batch.FULL_PACK && (isBacklogPending || !missingHeadIds.isEmpty())) {
            // Duplicates shorten some packs of an honest backlog.
            unexplainedArrivalCount = Math.max(0, unexplainedArrivalCount - 1);
            clearIdlePolls();
            return eventCount > MAX_EVENT_COUNT;
        }
        boolean isBacklog = batch == Batch.PARTIAL || (batch == Batch.BULK && isBacklogPending);
        // A closed connection reports no backlog, so a full pack is exempt.
        boolean hasContact =
                probe.isConnected() ? probe.hasIdleConnection() : isDirectArrival && batch != Batch.FULL_PACK;
        if (isBacklog || pollIndex < nextUnexplainedArrivalPoll || !hasContact) {
            return eventCount > MAX_EVENT_COUNT;
        }
        nextUnexplainedArrivalPoll = pollIndex + UNEXPLAINED_ARRIVAL_INTERVAL_POLLS;
        idlePollCount += idlePollsSinceArrival;
        idlePollsSinceArrival = 0;
        return ++unexplainedArrivalCount >= MAX_UNEXPLAINED_ARRIVAL_COUNT
                || (!hasAnswer
                        && batch != Batch.FULL_PACK
                        && ++unansweredArrivalCount >= MAX_UNANSWERED_ARRIVAL_COUNT
                        && probe.hasIgnoredRequest())
                || idlePollCount >= MAX_IDLE_POLLS;
    }

    /** Returns whether the settlement confirms a contradiction. */
    private boolean recordSettlement(long pollIndex) {
        // A restore ends the connection, so it cannot explain an event between two settlements on one connection.
        boolean isSameConnection = answerConnectionId == settledConnectionId;
        if (!isSameConnection) {
            contradictionCount = 0;
        }
        if (!isSameConnection || pollIndex - contradictionPoll > CONTRADICTION_EXPIRY_POLLS) {
            directContradictionCount = 0;
        }
        boolean isContradiction = isSameConnection && hasUnconfirmedContradiction;
        if (isContradiction) {
            contradictionCount++;
        }
        // Bundles and other servers can return lost events in any number of parts, also through their origin.
        if (isContradiction && isContradictionDirect && !hasRecoveredOwnEvents) {
            directContradictionCount++;
            contradictionPoll = pollIndex;
        }
        hasUnconfirmedContradiction = false;
        isContradictionDirect = false;
        settledConnectionId = answerConnectionId;
        settledLength = room.getLength();
        lastActivityPoll = pollIndex;
        clearIdlePolls();
        isOffering = false;
        probe.stopOffer();
        return isContradiction;
    }
}
