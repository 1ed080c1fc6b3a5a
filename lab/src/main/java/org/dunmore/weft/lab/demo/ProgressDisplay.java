package org.dunmore.weft.lab.demo;

import java.io.Console;
import java.util.List;

/** Shows how many events each server holds: bars that are redrawn on a terminal, and plain lines elsewhere. */
final class ProgressDisplay {
    private static final int BAR_WIDTH = 40;
    private static final long PLAIN_INTERVAL_NANOS = 1_000_000_000;

    private final List<String> labels;
    private final int totalCount;
    private final boolean isTerminal;
    private boolean hasDrawn;
    private long lastLineNanos = System.nanoTime();

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when the output is redirected.
    ProgressDisplay(List<String> labels, int totalCount) {
        this.labels = labels;
        this.totalCount = totalCount;
        Console console = System.console();
        isTerminal = console != null && console.isTerminal();
    }

    void showCounts(List<Integer> counts, boolean isFinal) {
        if (isTerminal || isFinal) {
            StringBuilder frame = new StringBuilder(hasDrawn ? "\033[" + labels.size() + "A" : "");
            for (int index = 0; index < labels.size(); index++) {
                int width = Math.min(BAR_WIDTH, counts.get(index) * BAR_WIDTH / totalCount);
                frame.append("  %-20s [%s%s] %5d / %d events%n"
                        .formatted(
                                labels.get(index),
                                "#".repeat(width),
                                ".".repeat(BAR_WIDTH - width),
                                counts.get(index),
                                totalCount));
            }
            System.out.print(frame);
            hasDrawn = true;
        } else if (System.nanoTime() - lastLineNanos >= PLAIN_INTERVAL_NANOS) {
            System.out.println("  events on each server: " + counts);
            lastLineNanos = System.nanoTime();
        }
    }
}
