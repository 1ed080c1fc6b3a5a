package org.dunmore.weft.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackgroundQueueTest {
    private final ManualClock clock = new ManualClock();
    private final List<Priority> priorities = new ArrayList<>();
    private final List<String> sentNames = new ArrayList<>();
    private final BackgroundQueue queue =
            new BackgroundQueue(clock.scheduler, work -> priorities.add(work.getPriority()));

    @Test
    void oneFrameAtATimeStopsWaitingForAGrant() {
        queue.addSender(500, () -> sentNames.add("first"));
        queue.addSender(2000, () -> sentNames.add("second"));
        clock.runUntil(BackgroundQueue.MAX_WAIT_MILLIS - 1);
        assertThat(priorities).containsExactly(Priority.forBackground(500), Priority.forBackground(2500));
        clock.runUntil(BackgroundQueue.MAX_WAIT_MILLIS);
        assertThat(priorities).endsWith(Priority.LIVE);
        queue.runSlice();
        assertThat(sentNames).containsExactly("first");
        assertThat(priorities).endsWith(Priority.forBackground(2000));
        clock.runUntil(2 * BackgroundQueue.MAX_WAIT_MILLIS);
        assertThat(priorities).endsWith(Priority.LIVE);
    }
}
