package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.store.MemoryStore;

/**
 * Measures the state work of a heal with 200,000 events a side. Arguments are cases of the form
 * {@code STATE_PERCENT,DELAY,BURST_LENGTH} (see {@link SplitHistory}).
 */
public final class StateBenchmark {
    private static final int SIDE_EVENT_COUNT = 200_000;
    private static final int PACK_EVENT_COUNT = 4000;
    private static final int RUN_COUNT = 3;
    private static final String[] DEFAULT_CASES = {
        "0.2,16,1", "5,16,1", "15,16,1", "0.2,1000,50", "5,1000,50", "15,1000,50", "0.2,200,1", "5,200,1", "15,200,1"
    };

    private final SplitHistory history;
    private final int[] frontiersAfter;
    private final MemoryStore store = new MemoryStore();
    private StateGraph graph = new StateGraph(store, 0);

    private StateBenchmark(SplitHistory history) {
        this.history = history;
        frontiersAfter = new int[history.events.size()];
    }

    public static void main(String[] arguments) {
        for (String benchmarkCase : arguments.length > 0 ? arguments : DEFAULT_CASES) {
            String[] fields = benchmarkCase.split(",", -1);
            SplitHistory history = new SplitHistory(
                    RoomVersion.valueOf(System.getProperty("weft.state.version", "WEFT_1")),
                    SIDE_EVENT_COUNT,
                    Double.parseDouble(fields[0]),
                    Integer.parseInt(fields[1]),
                    Integer.parseInt(fields[2]));
            for (int run = 0; run < RUN_COUNT; run++) {
                System.out.printf("%-12s %s%n", benchmarkCase, new StateBenchmark(history).measureHeal());
            }
        }
    }

    private String measureHeal() {
        ingestRange(0, history.sectionEnds[1]);
        long workBefore = graph.getWorkCount();
        double ingestMillis = measureMillis(() -> ingestRange(history.sectionEnds[1], history.sectionEnds[2]));
        long workMillis = (graph.getWorkCount() - workBefore) / 1000;
        int[] tips = {frontiersAfter[history.sectionEnds[1] - 1], frontiersAfter[history.sectionEnds[2] - 1]};
        int healed = graph.mergeFrontiers(tips, tips.length);
        double resolveMillis = measureMillis(() -> graph.getState(healed));
        graph.commit();
        byte[] digest = graph.getState(healed).computeDigest();
        long heapBytes = measureHeapBytes();
        graph = null;
        heapBytes -= measureHeapBytes();
        double loadMillis = measureMillis(() -> {
            graph = new StateGraph(store, 0);
            graph.getState(healed);
        });
        assertThat(graph.getState(healed).computeDigest()).isEqualTo(digest);
        return "ingest %6.0f ms (work count %5d ms), resolve sides %5.1f ms, reload %4.0f ms, heap %4.1f MiB, digest %s"
                .formatted(
                        ingestMillis,
                        workMillis,
                        resolveMillis,
                        loadMillis,
                        heapBytes / 1048576.0,
                        HexFormat.of().formatHex(digest, 0, 4));
    }

    private void ingestRange(int start, int end) {
        int[] scratch = new int[Event.MAX_PARENTS + 1];
        for (int index = start; index < end; index++) {
            frontiersAfter[index] = history.ingestEvent(graph, index, frontiersAfter, scratch);
            if (index % PACK_EVENT_COUNT == 0) {
                graph.commit();
            }
        }
    }

    private static double measureMillis(Runnable task) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        task.run();
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e6;
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
