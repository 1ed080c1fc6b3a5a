package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PollIntervalTest implements IoHandlerContext {
    private final PollInterval interval = new PollInterval();
    private boolean hasTasks;
    private int pollCount;

    @Test
    void growsWithUtilizationAndInCatchUp() {
        assertThat(sampleMillis(0.6, 0, false)).isZero();
        assertThat(sampleMillis(0.7, 0.1, false)).isEqualTo(2);
        assertThat(sampleMillis(0.8, 0.2, false)).isEqualTo(4);
        assertThat(sampleMillis(0.5, 0, true)).isEqualTo(10);
        assertThat(sampleMillis(1, 0, true)).isEqualTo(20);
        assertThat(sampleMillis(0, 0, true)).isZero();
    }

    @Test
    void batchingDelaysPeersButNoClient() {
        interval.setBatching(true);
        assertThat(sampleMillis(0.1, 0, false)).isEqualTo(20);
        assertThat(interval.getClientNanos()).isZero();
        interval.setBatching(false);
        assertThat(sampleMillis(0.1, 0, false)).isZero();
    }

    @Test
    void growsOnlyWithSustainedStarvation() {
        assertThat(sampleMillis(0.1, 0.9, false)).isEqualTo(4);
        for (int index = 0; index < 40; index++) {
            interval.recordSample(0.1, 0.9, false);
        }
        assertThat(sampleMillis(0.1, 0.9, false)).isEqualTo(55);
        for (int index = 0; index < 3; index++) {
            interval.recordSample(0.1, 0, false);
        }
        assertThat(sampleMillis(0.1, 0, false)).isZero();
    }

    @Test
    void sendsAndResponsesAreBatchedMostOnHalfACore() {
        interval.recordSample(0.3, 0, false);
        assertThat(interval.getSendIntervalMillis()).isZero();
        assertThat(interval.getMinResponseIntervalMillis()).isEqualTo(10);
        interval.recordSample(1, 0, true);
        assertThat(interval.getSendIntervalMillis()).isEqualTo(100);
        assertThat(interval.getMinResponseIntervalMillis()).isEqualTo(170);
        for (int index = 0; index < 40; index++) {
            interval.recordSample(0.44, 0.56, false);
        }
        assertThat(interval.getSendIntervalMillis()).isEqualTo(100);
        assertThat(interval.getMinResponseIntervalMillis()).isBetween(550L, 600L);
    }

    @Test
    void batchesOfLiveEventsDoNotDelayAResponseWithOldEvents() {
        interval.setBatching(true);
        interval.recordSample(0.15, 0, false);

        assertThat(interval.getMinResponseIntervalMillis()).isEqualTo(10);
        assertThat(interval.getMaxResponseIntervalMillis()).isEqualTo(100);
    }

    @Test
    void sendIntervalGrowsWithTheProcessesOnACore() {
        for (int index = 0; index < 40; index++) {
            interval.recordSample(0.125, 0.875, false);
        }
        assertThat(interval.getSendIntervalMillis()).isBetween(279L, 280L);
        for (int index = 0; index < 40; index++) {
            interval.recordSample(0.01, 0.99, false);
        }
        assertThat(interval.getSendIntervalMillis()).isEqualTo(500);
    }

    @Test
    void starvedLoopKeepsItsSlackForTwentySecondsAfterACatchUp() {
        interval.recordSample(0.05, 0.6, true);
        for (int index = 0; index < 79; index++) {
            interval.recordSample(0.05, 0.6, false);
        }
        assertThat(interval.getSendIntervalMillis()).isBetween(479L, 480L);
        interval.recordSample(0.05, 0.6, false);
        assertThat(interval.getSendIntervalMillis()).isZero();
    }

    @Test
    void loopThatWaitsForACoreButKeepsUpHasNoSlack() {
        for (int index = 0; index < 40; index++) {
            interval.recordSample(0.15, 0.5, false);
        }
        assertThat(interval.getSendIntervalMillis()).isZero();
    }

    @Test
    @Timeout(60)
    void samplerMeasuresWorkOfTheEventLoop() throws Exception {
        Path statisticsFile = LoadSampler.STATISTICS_FILE;
        assumeTrue(Files.exists(statisticsFile)
                && !Files.readString(statisticsFile).startsWith("0 0 0"));
        EventLoop eventLoop = Sockets.createEventLoop(interval);
        try {
            eventLoop.execute(new LoadSampler(eventLoop, interval, () -> true, () -> false, () -> {})::startSampling);
            long nanos = 0;
            while (nanos == 0) {
                nanos = eventLoop.submit(interval::getNanos).get();
            }
            assertThat(nanos).isBetween(1L, TimeUnit.MILLISECONDS.toNanos(80));
        } finally {
            Sockets.stopEventLoop(eventLoop);
        }
    }

    @Test
    @Timeout(60)
    void clientIsReadBetweenThePollsOfACatchUp() throws Exception {
        interval.recordSample(1, 0, true);
        AtomicBoolean readByClientPoller = new AtomicBoolean();
        ChannelInboundHandlerAdapter echoHandler = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                readByClientPoller.set(StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getClassName().equals(ClientPoller.class.getName()))));
                var _ = context.writeAndFlush(message);
            }
        };
        EventLoop eventLoop = Sockets.createEventLoop(interval);
        try (Socket socket = new Socket()) {
            socket.connect(Sockets.openListener(
                            eventLoop,
                            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                            new ChannelInboundHandlerAdapter(),
                            channel -> channel.pipeline().addLast(echoHandler))
                    .get());
            while (!readByClientPoller.get() && !Thread.interrupted()) {
                socket.getOutputStream().write(1);
                assertThat(socket.getInputStream().read()).isOne();
            }
            assertThat(readByClientPoller).isTrue();
        } finally {
            Sockets.stopEventLoop(eventLoop);
        }
    }

    @Test
    void idleLoopPollsAtOnce() {
        createHandler().run(this);
        assertThat(pollCount).isOne();
    }

    @Test
    void busyLoopPollsOnlyAfterTheInterval() {
        interval.recordSample(1, 0, true);
        for (boolean pendingTasks : new boolean[] {false, true}) {
            hasTasks = pendingTasks;
            pollCount = 0;
            long startNanos = System.nanoTime();
            IoHandler handler = createHandler();
            while (pollCount == 0) {
                handler.run(this);
            }
            assertThat(System.nanoTime() - startNanos)
                    .isGreaterThanOrEqualTo(interval.getNanos() / (pendingTasks ? 1 : 2));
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

    private long sampleMillis(double runShare, double waitShare, boolean catchingUp) {
        interval.recordSample(runShare, waitShare, catchingUp);
        return Math.round(interval.getNanos() / 1e6);
    }

    private IoHandler createHandler() {
        Object pollCounter = Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {IoHandler.class}, (_, _, _) -> ++pollCount);
        Object idleHandler =
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {IoHandler.class}, (_, _, _) -> 0);
        return new PacedIoHandler((IoHandler) pollCounter, new ClientPoller((IoHandler) idleHandler), interval);
    }
}
