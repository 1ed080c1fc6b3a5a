package org.dunmore.weft.lab.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * How one server's joins of a set-up phase went.
 *
 * @param endMicros when its last join ended, on the run's clock
 * @param totalMicros the sum of the joins' durations
 */
record JoinTimes(int server, long endMicros, int joinCount, long totalMicros, int failureCount, Join slowest) {
    private static final int LISTED_SERVER_COUNT = 8;

    /** One join with its retries. {@code lastFailure} is empty if the first request succeeded. */
    record Join(int room, int via, long micros, int failureCount, String lastFailure) {}

    /** {@code joins} must not be empty. */
    static JoinTimes summarizeJoins(int server, long endMicros, List<Join> joins) {
        return new JoinTimes(
                server,
                endMicros,
                joins.size(),
                joins.stream().mapToLong(Join::micros).sum(),
                joins.stream().mapToInt(Join::failureCount).sum(),
                joins.stream().max(Comparator.comparingLong(Join::micros)).orElseThrow());
    }

    /** Returns when half, 90% and all of the servers had finished, and a line for each of the last ones. */
    static List<String> describePhase(String name, List<JoinTimes> servers) {
        if (servers.isEmpty()) {
            return List.of();
        }
        List<JoinTimes> sorted = servers.stream()
                .sorted(Comparator.comparingLong(JoinTimes::endMicros))
                .toList();
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT,
                "%s: half of the servers at %.1f s, 90%% at %.1f s, all at %.1f s; %d failed requests",
                name,
                sorted.get((sorted.size() - 1) / 2).endMicros / 1e6,
                sorted.get((sorted.size() - 1) * 9 / 10).endMicros / 1e6,
                sorted.getLast().endMicros / 1e6,
                sorted.stream().mapToInt(JoinTimes::failureCount).sum()));
        sorted.reversed().stream()
                .limit(Math.min(LISTED_SERVER_COUNT, sorted.size() / 10))
                .forEach(times -> lines.add(times.describeServer()));
        return lines;
    }

    private String describeServer() {
        return String.format(
                        Locale.ROOT,
                        "  server %d at %.1f s: %d joins of %.2f s on average, %d failed requests; the slowest took %.1f s, in room %d via server %d %s",
                        server,
                        endMicros / 1e6,
                        joinCount,
                        totalMicros / 1e6 / joinCount,
                        failureCount,
                        slowest.micros / 1e6,
                        slowest.room,
                        slowest.via,
                        slowest.lastFailure)
                .stripTrailing();
    }
}
