package org.dunmore.weft.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TasksTest {
    private static final int MAX_CONCURRENCY = 4;
    private static final List<Integer> ITEMS = IntStream.range(0, 1000).boxed().toList();

    @Test
    void returnsResultsInTheOrderOfTheItems() {
        assertThat(Tasks.mapItems(ITEMS, MAX_CONCURRENCY, item -> item)).isEqualTo(ITEMS);
    }

    /** Each join of a scenario's set-up retries for 90 s, so hundreds of failing joins would take hours. */
    @Test
    void startsNoTaskAfterAFailure() {
        AtomicInteger startCount = new AtomicInteger();

        assertThatThrownBy(() -> Tasks.processItems(ITEMS, MAX_CONCURRENCY, _ -> {
                    startCount.incrementAndGet();
                    throw new IOException("join refused");
                }))
                .hasMessage("join refused")
                .hasRootCauseInstanceOf(IOException.class);
        assertThat(startCount).hasValueBetween(1, MAX_CONCURRENCY);
    }
}
