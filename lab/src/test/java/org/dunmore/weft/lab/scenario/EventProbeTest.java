package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.lab.load.RunClock;
import org.junit.jupiter.api.Test;

class EventProbeTest {
    private final RunClock clock = new RunClock();
    private final List<Long> requests = new ArrayList<>();
    private final List<Long> responseMicros = new ArrayList<>();
    private final List<EventProbe.ExpectedEvent> events = IntStream.range(0, 4)
            .mapToObj(time -> new EventProbe.ExpectedEvent(0, "!r", new EventId(time, 0, 0, 0), time))
            .toList();

    private EventProbe.Result awaitEvents(Predicate<Long> isServed, long deadlineMicros) {
        return awaitEvents(_ -> false, isServed, deadlineMicros);
    }

    private EventProbe.Result awaitEvents(
            Predicate<EventProbe.ExpectedEvent> isAncestor, Predicate<Long> isServed, long deadlineMicros) {
        return EventProbe.awaitEvents(
                events,
                isAncestor,
                id -> id.getLeadingWord() == 1,
                event -> {
                    requests.add(event.confirmedMicros());
                    clock.sleepMillis(1);
                    responseMicros.add(clock.getMicros());
                    return isServed.test(event.confirmedMicros())
                            ? CompletableFuture.completedFuture("")
                            : CompletableFuture.failedFuture(new IllegalStateException("status 404"));
                },
                clock,
                deadlineMicros);
    }

    @Test
    void pollsTheNewestEventThenThoseThatSyncDidNotDeliver() {
        EventProbe.Result result = awaitEvents(_ -> requests.size() > 2, Long.MAX_VALUE);
        assertThat(requests).containsExactly(3L, 3L, 3L, 2L, 0L);
        assertThat(result.missingEvents()).isEmpty();
        assertThat(result.lastMissingRoom()).isZero();
    }

    @Test
    void endsAfterTheLastEventThatIsNoAncestorAndStillRequestsTheAncestors() {
        EventProbe.Result result = awaitEvents(event -> event.confirmedMicros() == 2, _ -> true, Long.MAX_VALUE);
        assertThat(requests).containsExactly(3L, 0L, 2L);
        assertThat(result.endMicros())
                .isGreaterThanOrEqualTo(responseMicros.get(1))
                .isLessThan(responseMicros.get(2));
        assertThat(result.auditEndMicros()).isGreaterThanOrEqualTo(responseMicros.get(2));
    }

    @Test
    void missingAncestorKeepsTheClockRunning() {
        EventProbe.Result result = awaitEvents(
                event -> event.confirmedMicros() == 2, time -> time != 2 || requests.size() > 3, Long.MAX_VALUE);
        assertThat(requests).containsExactly(3L, 0L, 2L, 2L);
        assertThat(result.endMicros()).isGreaterThanOrEqualTo(responseMicros.getLast());
    }

    @Test
    void reportsAnAncestorThatIsNeverServed() {
        assertThat(awaitEvents(event -> event.confirmedMicros() == 0, time -> time != 0, clock.getMicros() + 300_000)
                        .missingEvents())
                .contains(events.getFirst());
    }

    @Test
    void reportsAnOlderEventThatIsNeverServed() {
        assertThat(awaitEvents(time -> time != 0, clock.getMicros() + 300_000).missingEvents())
                .contains(events.getFirst());
    }
}
