package org.dunmore.weft.federation.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The deadlines of a connection whose peer is 600 ms away and silent. */
class LivenessTest implements TimeSource, Liveness.Listener {
    private long now;
    private long sendIntervalMillis;

    @Test
    void pingIsOverdueWithoutTheAcknowledgementDelay() {
        assertThat(measureOverdueMillis(new Message.Ping(), 0)).isEqualTo(900);
        assertThat(measureOverdueMillis(new Message.Hello(List.of(), ""), 0)).isEqualTo(1600);
    }

    @Test
    void serverReadsItsSocketsAfterAStallBeforeAResponseIsOverdue() {
        assertThat(measureOverdueMillis(new Message.Ping(), 2000)).isBetween(2800L, 2900L);
    }

    @Test
    void overloadedServerWaitsLongerForAResponse() {
        sendIntervalMillis = 500;

        assertThat(measureOverdueMillis(new Message.Ping(), 0)).isEqualTo(900 + 3200);
    }

    @ParameterizedTest
    @CsvSource({"100, true", "400, true", "500, false", "1300, false"})
    void bytesAnswerARequestOnlyAfterAboutARoundTrip(int delayMillis, boolean expectsLate) {
        Scheduler scheduler = new Scheduler(this, new SplittableRandom(1));
        PathEstimator path = new PathEstimator();
        path.recordRoundTrip(600, false, now);
        path.recordPong(600, now);
        Liveness liveness = new Liveness(scheduler, path, new ResponseTimeout(path, 0, now), this);
        liveness.recordSent(new Message.Hello(List.of(), ""));
        scheduler.scheduleAction(delayMillis, () -> liveness.recordReceived(new Message.Pong(), 2));

        while (now < 1700) {
            now += 10;
            scheduler.runDueTimers();
        }

        assertThat(liveness.isLate()).isEqualTo(expectsLate);
        assertThat(liveness.getUnansweredSinceMillis()).isEqualTo(expectsLate ? 0 : Scheduler.NEVER);
        assertThat(liveness.isOverdue()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 45, true", "20, 45, false", "20, 60, true"})
    void pollDelayDoesNotCountAsAQueue(long pollDelayMillis, long pongMillis, boolean expectsQueue) {
        Scheduler scheduler = new Scheduler(this, new SplittableRandom(1));
        scheduler.setPollDelayMillis(pollDelayMillis);
        PathEstimator path = new PathEstimator();
        path.recordRoundTrip(6, false, now);
        Liveness liveness = new Liveness(scheduler, path, new ResponseTimeout(path, 0, now), this);

        liveness.recordSent(new Message.Ping());
        now += pongMillis;
        liveness.recordReceived(new Message.Pong(true), 2);

        assertThat(path.isSaturated(now)).isEqualTo(expectsQueue);
    }

    private long measureOverdueMillis(Message message, long stallMillis) {
        long startMillis = now;
        Scheduler scheduler = new Scheduler(this, new SplittableRandom(1));
        PathEstimator path = new PathEstimator();
        path.recordRoundTrip(600, false, now);
        Liveness liveness = new Liveness(scheduler, path, new ResponseTimeout(path, 0, now), this);
        scheduler.setSendIntervalMillis(sendIntervalMillis);
        liveness.recordSent(message);
        now += stallMillis;
        while (!liveness.isOverdue()) {
            now += 10;
            scheduler.runDueTimers();
        }
        return now - startMillis;
    }

    @Override
    public long getMonotonicMillis() {
        return now;
    }

    @Override
    public long getWallMillis() {
        return now;
    }

    @Override
    public void onAcknowledgementDue() {}

    @Override
    public void onOverdueChanged() {}

    @Override
    public void onTimeout(long silenceMillis) {
        throw new AssertionError("timeout after " + silenceMillis + " ms, before the response was overdue");
    }
}
