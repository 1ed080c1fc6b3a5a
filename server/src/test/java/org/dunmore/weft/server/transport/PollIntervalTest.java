package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PollIntervalTest implements IoHandlerContext {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final PollInterval interval = new PollInterval();
    private boolean hasTasks;
    private int pollCount;

    @Test
    void followsUtilizationAndCatchUpState() {
        assertThat(interval.getNanos()).isZero();
        recordUtilization(0.75);
        assertThat(interval.getNanos()).isCloseTo(PollInterval.MAX_NANOS / 2, within(10L));
        recordUtilization(0.5);
        assertThat(interval.getNanos()).isCloseTo(0, within(10L));
        interval.setCatchingUp(true);
        assertThat(interval.getNanos()).isCloseTo(PollInterval.MAX_CATCH_UP_NANOS / 2, within(10L));
        recordUtilization(1);
        assertThat(interval.getNanos()).isCloseTo(PollInterval.MAX_CATCH_UP_NANOS, within(10L));
        recordUtilization(0);
        assertThat(interval.getNanos()).isZero();
    }

    @Test
    void idleLoopPollsAtOnce() {
        createHandler().run(this);
        assertThat(pollCount).isOne();
    }

    @Test
    void busyLoopPollsOnlyAfterTheInterval() {
        interval.setCatchingUp(true);
        for (boolean pendingTasks : new boolean[] {false, true}) {
            recordUtilization(1);
            hasTasks = pendingTasks;
            pollCount = 0;
            long intervalNanos = interval.getNanos();
            long startNanos = System.nanoTime();
            IoHandler handler = createHandler();
            while (pollCount == 0) {
                handler.run(this);
            }
            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(intervalNanos);
        }
    }

    @Override
    public boolean canBlock() {
        return !hasTasks;
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
        return Long.MAX_VALUE;
    }

    @Override
    public long deadlineNanos() {
        return -1;
    }

    private void recordUtilization(double utilization) {
        for (int index = 0; index < 1000; index++) {
            interval.recordPeriod(PERIOD_NANOS, (long) ((1 - utilization) * PERIOD_NANOS));
        }
    }

    private IoHandler createHandler() {
        Object pollCounter = Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {IoHandler.class}, (_, _, _) -> ++pollCount);
        return new PacedIoHandler((IoHandler) pollCounter, interval);
    }
}
