package org.dunmore.weft.server.client.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.client.fixture.BenchmarkServer;

/** Measures indexing and paging of the history order. The argument is the number of events before the cases. */
public final class OrderBenchmark {
    private static final long START_MILLIS = 1_900_000_000_000L;
    private static final int ALL = BenchmarkServer.ORIGIN_COUNT;
    private static final int SIDE_LENGTH = 200_000;

    private final BenchmarkServer bench;
    private final SplittableRandom random = new SplittableRandom(2);
    private final Room room;
    private HistoryOrder order;

    private OrderBenchmark(BenchmarkServer bench) {
        this.bench = bench;
        // Outside a catch-up, the server would index the events before the benchmark does.
        bench.server.catchUpState = RoomGateway.CatchUpState.RECEIVING;
        room = bench.callOnLoop(() -> bench.server.getRoom(bench.roomId));
    }

    public static void main(String[] arguments) throws IOException {
        try (BenchmarkServer bench = new BenchmarkServer()) {
            new OrderBenchmark(bench).runCases(Integer.parseInt(arguments[0]));
        }
    }

    private void runCases(int historyLength) {
        bench.appendEvents(bench.getTipIds(), historyLength, 0, ALL, (index, _) -> START_MILLIS + index / 2, 0);
        measureIndexing("correct clocks");

        long splitMillis = START_MILLIS + historyLength;
        List<EventId> splitTips = bench.getTipIds();
        bench.appendEvents(splitTips, SIDE_LENGTH, 0, ALL / 2, (index, _) -> splitMillis + index / 2, 0);
        measureIndexing("own side of a split");
        bench.appendEvents(splitTips, SIDE_LENGTH, ALL / 2, ALL, (index, _) -> splitMillis + index / 2, 0);
        measureIndexing("other side, interleaved");

        bench.appendEvents(
                bench.getTipIds(),
                SIDE_LENGTH,
                0,
                ALL,
                (index, origin) -> splitMillis + SIDE_LENGTH + index / 2 + origin * 60_000L,
                0);
        measureIndexing("clocks up to 150 minutes apart");
        bench.appendEvents(bench.getTipIds(), 5000, 0, 1, (_, _) -> random.nextLong(1L << 52), 60);
        measureIndexing("random timestamps, 60 old parents");
    }

    private void measureIndexing(String label) {
        long openStartNanos = System.nanoTime();
        order = bench.callOnLoop(() -> new ViewRegistry(bench.server.store, bench.server.rooms)
                .getView(room)
                .getOrder());
        double openMillis = (System.nanoTime() - openStartNanos) / 1e6;
        int eventCount = order.getBacklog();
        long startCpuNanos = bench.getLoopCpuNanos();
        LongArrayList sliceNanos = new LongArrayList();
        while (order.getBacklog() > 0) {
            sliceNanos.add(measureOnLoop(order::indexSlice));
            bench.callOnLoop(bench.committer::awaitDurable).join();
        }
        double eventMicros = (bench.getLoopCpuNanos() - startCpuNanos) / 1e3 / eventCount;
        LongArrayList pageNanos = new LongArrayList();
        for (int page = 0; page < 500; page++) {
            pageNanos.add(measureOnLoop(() -> order.readPositions(
                            random.nextInt(room.getLength()), random.nextBoolean(), 0, Integer.MAX_VALUE, 100)
                    .forEach(position -> room.getEvent(position).getBody())));
        }
        System.out.printf(
                Locale.ROOT,
                "%s: %d events, %.2f us each; slice %s; page of 100 %s; open %.1f ms%n",
                label,
                eventCount,
                eventMicros,
                formatNanos(sliceNanos),
                formatNanos(pageNanos),
                openMillis);
    }

    private long measureOnLoop(Runnable task) {
        return bench.callOnLoop(() -> {
            long startNanos = System.nanoTime();
            task.run();
            return System.nanoTime() - startNanos;
        });
    }

    public static String formatNanos(LongArrayList samples) {
        long[] sorted = samples.longStream().sorted().toArray();
        return String.format(
                Locale.ROOT,
                "p50 %.2f, p99 %.2f, max %.2f ms",
                sorted[sorted.length / 2] / 1e6,
                sorted[(int) (sorted.length * 0.99)] / 1e6,
                sorted[sorted.length - 1] / 1e6);
    }
}
