package org.dunmore.weft.core.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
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

    private record Key(String type, String stateKey) {}

    /** A local user's event that may be a revocation. Its content is read only once it has left the lineage of its key. */
    private static final class Candidate {
        final StateEvent event;
        final RevocationKind kind;
        final List<StateEvent> keyEvents;
        final int laterEventsIndex;

        @Nullable
        LocalRevocation revocation;

        int attemptCount;
        long nextAttemptMillis = Long.MIN_VALUE;
        boolean isReported;

        Candidate(StateEvent event, RevocationKind kind, List<StateEvent> keyEvents) {
            this.event = event;
            this.kind = kind;
            this.keyEvents = keyEvents;
            laterEventsIndex = keyEvents.size();
        }
    }

    private final Room room;
    private final ViewRegistry views;
    private final String serverName;
    private final int baselinePosition;
    private final BiConsumer<StateEvent, Obstacle> obstacleListener;
    private final Set<Candidate> candidates = new LinkedHashSet<>();

    /** For each key of a candidate, the events that follow the first one in the log. */
    private final Map<Key, List<StateEvent>> eventsByKey = new HashMap<>();

    private int scannedCount;
    private int scannedFrontier = StateGraph.EMPTY_FRONTIER;
    private boolean needsEvaluation;

    /** Whether a repair waits for its sender's rights, which also an event without a concurrent one can grant. */
    private boolean hasUnauthorizedRepair;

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
            return needsEvaluation;
        }
        boolean isLinear = true;
        for (; scannedCount < graph.getCommittedEventCount(); scannedCount++) {
            StateEvent event = graph.getEvent(scannedCount);
            Key key = new Key(event.getType(), event.getStateKey());
            List<StateEvent> keyEvents = eventsByKey.get(key);
            if (keyEvents != null) {
                keyEvents.add(event);
            }
            RevocationKind kind = RevocationKind.findKind(event);
            if (kind != null && Identifiers.isUserOfServer(event.getSender(), serverName)) {
                candidates.add(new Candidate(event, kind, eventsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1))));
            }
            isLinear &= event.getFrontierBefore() == scannedFrontier;
            scannedFrontier = event.getFrontierAfter();
        }
        // An event that follows all others changes only its own key, and its sender has seen that key's value.
        needsEvaluation |= !candidates.isEmpty()
                && (hasUnauthorizedRepair || !isLinear || room.getCurrentFrontier() != scannedFrontier);
        return needsEvaluation;
    }

    /** Returns the next event that the current state needs, or null. */
    @Nullable
    EventBody pollRepair(long nowMillis) {
        if (!scanEvents()) {
            return null;
        }
        boolean isDelayed = false;
        hasUnauthorizedRepair = false;
        for (Iterator<Candidate> iterator = candidates.iterator(); iterator.hasNext(); ) {
            Candidate candidate = iterator.next();
            StateEvent event = candidate.event;
            StateEvent current =
                    room.getStateGraph().getStateEvent(room.getCurrentFrontier(), event.getType(), event.getStateKey());
            if (current != null && current.hasInLineage(event)) {
                continue;
            }
            if (candidate.revocation == null) {
                candidate.revocation = new LocalRevocation(views.getView(room), event, candidate.kind);
            }
            if (!candidate.revocation.hasTargets()) {
                iterator.remove();
                continue;
            }
            EventBody repair = createRepair(candidate, candidate.revocation, current);
            if (repair != null && nowMillis >= candidate.nextAttemptMillis) {
                candidate.attemptCount++;
                candidate.nextAttemptMillis = nowMillis + computeDelayMillis(candidate);
                return repair;
            }
            isDelayed |= repair != null;
        }
        needsEvaluation = isDelayed;
        return null;
    }

    private @Nullable EventBody createRepair(
            Candidate candidate, LocalRevocation revocation, @Nullable StateEvent current) {
        revocation.addLaterEvents(candidate.keyEvents.subList(candidate.laterEventsIndex, candidate.keyEvents.size()));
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
        EventBody repair = revocation.createRepair(values);
        if (repair == null) {
            hasUnauthorizedRepair = true;
            reportObstacle(candidate, Obstacle.UNAUTHORIZED);
        }
        return repair;
    }

    private void reportObstacle(Candidate candidate, Obstacle obstacle) {
        if (!candidate.isReported) {
            candidate.isReported = true;
            obstacleListener.accept(candidate.event, obstacle);
        }
    }

    /** Concurrent repairs of the power levels overwrite each other, so the delay doubles and differs among revocations. */
    private static long computeDelayMillis(Candidate candidate) {
        int exponent = candidate.attemptCount - MAX_UNDELAYED_REPAIRS;
        if (exponent < 0) {
            return 0;
        }
        long halfDelayMillis = Math.min(MIN_DELAY_MILLIS << exponent, MAX_DELAY_MILLIS / 2);
        return halfDelayMillis + Math.floorMod(candidate.event.getId().hashCode(), halfDelayMillis);
    }
}
