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
     * @param lastMissingRoom the room of the last event that a request found missing, or {@link #NO_ROOM}
     */
    record Result(long endMicros, int lastMissingRoom, List<ExpectedEvent> missingEvents) {}

    private EventProbe() {}

    /**
     * Requests the newest event until it is served, because its arrival nearly implies the others'.
     *
     * @param isReceived holds for events that the server has already delivered through {@code /sync}
     */
    static Result awaitEvents(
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
        return new Result(clock.getMicros(), lastMissingRoom, List.copyOf(remaining));
    }
}
