package org.dunmore.weft.core.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.RepairPolicy.Obstacle;
import org.jspecify.annotations.Nullable;

/** The part of the {@link RepairPolicy} for one room. It is derived from the state graph, and is not stored. */
final class RoomRepairs {
    private static final int MAX_UNDELAYED_REPAIRS = 8;
    private static final long MIN_DELAY_MILLIS = 1000;
    private static final long MAX_DELAY_MILLIS = 600_000;

    /** A step reads one event, or evaluates one candidate. */
    private static final int MAX_STEPS_PER_POLL = 64;

    /** Also counts the revocations that are not lost, which take no step. */
    private static final int MAX_CANDIDATES_PER_POLL = 4096;

    private record Key(String type, String stateKey) {}

    private record HistoryKey(Key key, RevocationKind kind) {}

    /** A local user's event that may be a revocation. Its content is read only once it has left the lineage of its key. */
    private static final class Candidate {
        final int eventIndex;
        final RevocationKind kind;

        @Nullable
        LocalRevocation revocation;

        int attemptCount;
        long nextAttemptMillis = Long.MIN_VALUE;
        boolean isReported;
        boolean isObsolete;

        Candidate(StateEvent event, RevocationKind kind) {
            eventIndex = event.getIndex();
            this.kind = kind;
        }
    }

    private final Room room;
    private final ViewRegistry views;
    private final String serverName;
    private final int baselinePosition;
    private final BiConsumer<StateEvent, Obstacle> obstacleListener;
    private final List<Candidate> candidates = new ArrayList<>();

    /** For each key of {@link #histories}, the events from any user's first possible revocation on, in the order of the log. */
    private final Map<Key, List<StateEvent>> eventsByKey = new HashMap<>();

    private final Map<HistoryKey, KeyHistory> histories = new HashMap<>();

    /** By server name, the last state event of its users since the first candidate. */
    private final Map<String, StateEvent> lastEventsByServer = new HashMap<>();

    private int scannedCount;
    private int scannedFrontier = StateGraph.EMPTY_FRONTIER;
    private int mergeCount;
    private int passMergeCount;
    private boolean needsPass;

    /** The candidates that the current pass has yet to evaluate. It starts at the newest, whose repair covers older ones. */
    private int remainingCount;

    /** Whether a repair waits for its sender's rights or a confirmation, which also an event without a concurrent one gives. */
    private boolean hasBlockedRepair;

    RoomRepairs(
            Room room,
            ViewRegistry views,
            String serverName,
            int baselinePosition,
            BiConsumer<StateEvent, Obstacle> obstacleListener) {
        this.room = room;
        this.views = views;
        this.serverName = serverName;
        this.baselinePosition = baselinePosition;
        this.obstacleListener = obstacleListener;
    }

    /** Examines the new state events, and returns whether {@link #pollRepair} may have a result. It resolves no state. */
    boolean scanEvents() {
        StateGraph graph = room.getStateGraph();
        if (scannedCount == graph.getCommittedEventCount()) {
            return needsPass || hasUnfinishedPass();
        }
        boolean isLinear = true;
        for (; scannedCount < graph.getCommittedEventCount(); scannedCount++) {
            StateEvent event = graph.getEvent(scannedCount);
            Key key = new Key(event.getType(), event.getStateKey());
            RevocationKind kind = RevocationKind.findKind(event);
            List<StateEvent> keyEvents = eventsByKey.get(key);
            if (keyEvents != null) {
                keyEvents.add(event);
            }
            if (kind != null && Identifiers.isUserOfServer(event.getSender(), serverName)) {
                candidates.add(new Candidate(event, kind));
            }
            if (!candidates.isEmpty()) {
                lastEventsByServer.put(Identifiers.getServerName(event.getSender()), event);
            }
            isLinear &= event.getFrontierBefore() == scannedFrontier;
            scannedFrontier = event.getFrontierAfter();
        }
        // An event that follows all others changes only its own key, and its sender has seen that key's value.
        boolean hasMerge = !isLinear || room.getCurrentFrontier() != scannedFrontier;
        if (hasMerge) {
            mergeCount++;
        }
        needsPass |= !candidates.isEmpty() && (hasMerge || hasBlockedRepair || hasUnfinishedPass());
        return needsPass || hasUnfinishedPass();
    }

    boolean hasUnfinishedPass() {
        return remainingCount > 0;
    }

    /** Returns the next event that the current state needs, or null at the end of a slice or a pass. */
    @Nullable
    EventBody pollRepair(long nowMillis) {
        if (!scanEvents()) {
            return null;
        }
        if (!hasUnfinishedPass()) {
            startPass();
        }
        int minRemainingCount = Math.max(0, remainingCount - MAX_CANDIDATES_PER_POLL);
        for (int stepCount = 0; stepCount < MAX_STEPS_PER_POLL && remainingCount > minRemainingCount; ) {
            Candidate candidate = candidates.get(remainingCount - 1);
            StateEvent event = getEvent(candidate);
            StateEvent current =
                    room.getStateGraph().getStateEvent(room.getCurrentFrontier(), event.getType(), event.getStateKey());
            if (current != null && current.hasInLineage(event)) {
                remainingCount--;
                continue;
            }
            stepCount++;
            KeyHistory history = getHistory(candidate);
            if (history.advanceIndex(mergeCount, passMergeCount)) {
                continue;
            }
            remainingCount--;
            EventBody repair = createRepair(candidate, history, current);
            needsPass |= repair != null;
            if (repair != null && nowMillis >= candidate.nextAttemptMillis) {
                candidate.attemptCount++;
                candidate.nextAttemptMillis = nowMillis + computeDelayMillis(candidate);
                return repair;
            }
        }
        return null;
    }

    private StateEvent getEvent(Candidate candidate) {
        return room.getStateGraph().getEvent(candidate.eventIndex);
    }

    private void startPass() {
        candidates.removeIf(candidate -> candidate.isObsolete);
        remainingCount = candidates.size();
        passMergeCount = mergeCount;
        needsPass = false;
        hasBlockedRepair = false;
    }

    private KeyHistory getHistory(Candidate candidate) {
        Key key = new Key(getEvent(candidate).getType(), getEvent(candidate).getStateKey());
        return histories.computeIfAbsent(
                new HistoryKey(key, candidate.kind),
                _ -> new KeyHistory(
                        views.getView(room),
                        candidate.kind,
                        serverName,
                        eventsByKey.computeIfAbsent(key, this::listEvents)));
    }

    /** All committed events must have been scanned. */
    private List<StateEvent> listEvents(Key key) {
        StateGraph graph = room.getStateGraph();
        return graph.listEventsOfKey(key.type, key.stateKey).stream()
                .dropWhile(event -> RevocationKind.findKind(event) == null)
                .collect(Collectors.toCollection(graph::createEventList));
    }

    private @Nullable EventBody createRepair(Candidate candidate, KeyHistory history, @Nullable StateEvent current) {
        if (candidate.revocation == null) {
            candidate.revocation =
                    new LocalRevocation(views.getView(room), history, getEvent(candidate), candidate.kind);
        }
        LocalRevocation revocation = candidate.revocation;
        if (!revocation.hasTargets()) {
            candidate.isObsolete = true;
            return null;
        }
        candidate.attemptCount = Math.max(candidate.attemptCount, revocation.getRepairCount());
        Map<String, Long> values = revocation.computeValues(current);
        if (values.isEmpty()) {
            return null;
        }
        if (!revocation.hasConflictSince(baselinePosition)) {
            reportObstacle(candidate, Obstacle.BEFORE_UPGRADE);
            return null;
        }
        if (candidate.attemptCount >= RepairPolicy.MAX_REPAIRS) {
            reportObstacle(candidate, Obstacle.TOO_MANY_REPAIRS);
            return null;
        }
        Map<String, Long> permittedValues = revocation.filterPermittedValues(values);
        Map<String, Long> confirmedValues =
                revocation.filterConfirmedValues(permittedValues, current, this::isConfirmed);
        if (confirmedValues.isEmpty()) {
            hasBlockedRepair = true;
            reportObstacle(
                    candidate, permittedValues.isEmpty() ? Obstacle.UNAUTHORIZED : Obstacle.UNCONFIRMED_PROMOTION);
            return null;
        }
        return revocation.createRepair(confirmedValues, current);
    }

    /**
     * Returns whether no revocation of the sender of {@code promotion} that is concurrent with it can still arrive: each
     * other server with a joined user above that sender has written a state event that has it in its past.
     */
    private boolean isConfirmed(StateEvent promotion) {
        StateGraph graph = room.getStateGraph();
        PowerLevels levels = graph.getPowerLevels(promotion.getReplacedEvent());
        return levels.listUsersAbove(levels.getUserLevel(promotion.getSender())).stream()
                .filter(userId -> room.getCurrentState().getMembership(userId) == Membership.JOIN)
                .map(Identifiers::getServerName)
                .filter(name -> !name.equals(serverName) && !Identifiers.isUserOfServer(promotion.getSender(), name))
                .map(lastEventsByServer::get)
                .allMatch(event -> event != null && graph.includesEvent(event.getFrontierAfter(), promotion));
    }

    private void reportObstacle(Candidate candidate, Obstacle obstacle) {
        if (!candidate.isReported) {
            candidate.isReported = true;
            obstacleListener.accept(getEvent(candidate), obstacle);
        }
    }

    /** Concurrent repairs of the power levels overwrite each other, so the delay doubles and differs among revocations. */
    private long computeDelayMillis(Candidate candidate) {
        int exponent = candidate.attemptCount - MAX_UNDELAYED_REPAIRS;
        if (exponent < 0) {
            return 0;
        }
        long halfDelayMillis = Math.min(MIN_DELAY_MILLIS << exponent, MAX_DELAY_MILLIS / 2);
        return halfDelayMillis + Math.floorMod(getEvent(candidate).getId().hashCode(), halfDelayMillis);
    }
}
