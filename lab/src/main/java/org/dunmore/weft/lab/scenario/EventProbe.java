package org.dunmore.weft.lab.scenario;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.lab.load.RunClock;

/** Polls one server through the client API until it serves a set of events, at a cost of one request an interval. */
final class EventProbe {
    static final int POLL_INTERVAL_MILLIS = 50;
    static final int NO_ROOM = -1;

    /** After a hit, the number of events requested at once grows by this factor, up to the maximum. */
    private static final int BATCH_GROWTH = 8;

    private static final int MAX_BATCH_SIZE = 64;

    record ExpectedEvent(int room, String roomId, EventId id, long confirmedMicros) {}

    /**
     * @param endMicros when the last event was served, or the deadline passed
     * @param auditEndMicros when the ancestors had been requested too
     * @param lastMissingRoom the room of the last event that a request found missing, or {@link #NO_ROOM}
     */
    record Result(long endMicros, long auditEndMicros, int lastMissingRoom, List<ExpectedEvent> missingEvents) {}

    private EventProbe() {}

    /**
     * Ends when the server serves all {@code events} but the ancestors, which P2 then implies. Those are requested afterwards,
     * and that time counts only if one of them is missing.
     *
     * @param isAncestor holds only for events on which another of {@code events} depends
     * @param isReceived holds for events that the server has already delivered through {@code /sync}
     */
    static Result awaitEvents(
            List<ExpectedEvent> events,
            Predicate<ExpectedEvent> isAncestor,
            Predicate<EventId> isReceived,
            Function<ExpectedEvent, CompletableFuture<?>> requestEvent,
            RunClock clock,
            long deadlineMicros) {
        Result tips = pollEvents(
                events.stream().filter(isAncestor.negate()).toList(), isReceived, requestEvent, clock, deadlineMicros);
        if (!tips.missingEvents.isEmpty()) {
            return tips;
        }
        Result ancestors = pollEvents(
                events.stream().filter(isAncestor).toList(), isReceived, requestEvent, clock, deadlineMicros);
        return ancestors.lastMissingRoom == NO_ROOM && ancestors.missingEvents.isEmpty()
                ? new Result(tips.endMicros, ancestors.endMicros, tips.lastMissingRoom, List.of())
                : ancestors;
    }

    /** Requests the newest event until it is served, because its arrival nearly implies the others'. */
    private static Result pollEvents(
            List<ExpectedEvent> events,
            Predicate<EventId> isReceived,
            Function<ExpectedEvent, CompletableFuture<?>> requestEvent,
            RunClock clock,
            long deadlineMicros) {
        Deque<ExpectedEvent> remaining = events.stream()
                .sorted(Comparator.comparingLong(ExpectedEvent::confirmedMicros).reversed())
                .collect(Collectors.toCollection(ArrayDeque::new));
        int batchSize = 1;
        int lastMissingRoom = NO_ROOM;
        while (!remaining.isEmpty() && clock.getMicros() < deadlineMicros) {
            long startMicros = clock.getMicros();
            Map<ExpectedEvent, CompletableFuture<Boolean>> batch = new LinkedHashMap<>();
            while (batch.size() < batchSize && !remaining.isEmpty()) {
                ExpectedEvent event = remaining.remove();
                if (!isReceived.test(event.id)) {
                    batch.put(event, requestEvent.apply(event).handle((_, failure) -> failure == null));
                }
            }
            batch.values().removeIf(CompletableFuture::join);
            List.copyOf(batch.keySet()).reversed().forEach(remaining::addFirst);
            if (batch.isEmpty()) {
                batchSize = Math.min(batchSize * BATCH_GROWTH, MAX_BATCH_SIZE);
            } else {
                lastMissingRoom = remaining.element().room;
                batchSize = 1;
                clock.sleepUntil(startMicros + POLL_INTERVAL_MILLIS * 1000);
            }
        }
        long endMicros = clock.getMicros();
        return new Result(endMicros, endMicros, lastMissingRoom, List.copyOf(remaining));
    }
}
