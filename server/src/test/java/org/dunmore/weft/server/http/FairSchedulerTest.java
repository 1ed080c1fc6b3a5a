package org.dunmore.weft.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FairSchedulerTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final FairScheduler scheduler = new FairScheduler(channel.eventLoop(), FairScheduler.SLICE_NANOS, _ -> 0);
    private final List<String> completedTasks = new ArrayList<>();

    @BeforeEach
    void freezeTime() {
        channel.freezeTime();
    }

    @Test
    void newClientRunsInTheNextTurnDespiteBacklogs() {
        for (int clientIndex = 0; clientIndex < 30; clientIndex++) {
            appendTasks("@busy" + clientIndex, 100, 3000 + clientIndex);
        }
        runTurns(45);
        appendTasks("@new", 1, 100);
        runTurns(1);
        assertThat(completedTasks).contains("@new").hasSizeLessThan(50);
    }

    @Test
    void singleRequestPrecedesFloodsThatBeginWithIt() {
        for (int clientIndex = 0; clientIndex < 30; clientIndex++) {
            appendTasks("@busy" + clientIndex, 100, 5000);
        }
        appendTasks("@single", 1, 100);
        runTurns(1);
        assertThat(completedTasks).startsWith("@single");
    }

    @Test
    void clientsGetEqualTimeAndNotEqualTaskCounts() {
        appendTasks("@slow", 1000, 5000);
        appendTasks("@fast", 1000, 500);
        runTurns(50);
        int slowCount = Collections.frequency(completedTasks, "@slow");
        assertThat(slowCount).isGreaterThan(10);
        assertThat(Collections.frequency(completedTasks, "@fast")).isBetween(10 * slowCount - 10, 10 * slowCount + 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 1000})
    void clientsWithOneTaskAtATimeDoNotStarveABacklog(int backlogTaskCount) {
        appendTasks("@backlog", backlogTaskCount, 1000);
        for (int turn = 0; turn < 100; turn++) {
            for (int clientIndex = 0; clientIndex < 10; clientIndex++) {
                appendTasks("@serial" + clientIndex, scheduler.hasTasks("@serial" + clientIndex) ? 0 : 1, 1000);
            }
            runTurns(1);
        }
        assertThat(Collections.frequency(completedTasks, "@backlog")).isGreaterThanOrEqualTo(10);
    }

    @Test
    void pauseOfTheProcessSuspendsAClientForTwoSecondsAtMost() {
        appendTasks("@paused", 1, 70_000_000);
        appendTasks("@paused", 1, 100);
        runTurns(2);
        channel.advanceTimeBy(2, TimeUnit.SECONDS);
        runTurns(2);
        assertThat(completedTasks).containsExactly("@paused", "@paused");
    }

    @Test
    void longTaskSuspendsOnlyItsClient() {
        appendTasks("@slow", 2, 200_000);
        runTurns(5);
        appendTasks("@other", 1, 100);
        runTurns(5);
        assertThat(completedTasks).containsExactly("@slow", "@other");
        channel.advanceTimeBy(400, MILLISECONDS);
        runTurns(2);
        assertThat(completedTasks).containsExactly("@slow", "@other", "@slow");
    }

    @Test
    void failedAndRemovedTasksLeaveTheOthersInOrder() {
        Runnable removedTask = () -> completedTasks.add("removed");
        scheduler.appendTask("@a", () -> {
            throw new IllegalStateException("injected failure");
        });
        scheduler.appendTask("@a", removedTask);
        scheduler.appendTask("@a", () -> completedTasks.add("last"));
        scheduler.prependTask("@a", () -> completedTasks.add("first"));
        scheduler.removeTask("@a", removedTask);
        runTurns(1);
        assertThat(completedTasks).containsExactly("first", "last");
        assertThat(scheduler.getTaskCount()).isZero();
    }

    private void appendTasks(String clientId, int taskCount, long durationMicros) {
        for (int index = 0; index < taskCount; index++) {
            scheduler.appendTask(clientId, () -> {
                channel.advanceTimeBy(1000 * durationMicros, NANOSECONDS);
                completedTasks.add(clientId);
            });
        }
    }

    private void runTurns(int turnCount) {
        for (int index = 0; index < turnCount; index++) {
            channel.advanceTimeBy(1, NANOSECONDS);
            channel.runScheduledPendingTasks();
        }
    }
}
