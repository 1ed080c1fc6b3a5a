package org.dunmore.weft.lab.simulator;

import java.util.PriorityQueue;

/** Simulated time, and the actions that are due in it. Actions with equal times run in the order of scheduling. */
final class EventQueue {
    private record Entry(long dueMicros, long order, Runnable action) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return dueMicros != other.dueMicros
                    ? Long.compare(dueMicros, other.dueMicros)
                    : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Entry> entries = new PriorityQueue<>();
    private long nowMicros;
    private long scheduledCount;

    long getNowMicros() {
        return nowMicros;
    }

    long getNowMillis() {
        return nowMicros / 1000;
    }

    long getStepCount() {
        return scheduledCount - entries.size();
    }

    void scheduleAction(long delayMicros, Runnable action) {
        entries.add(new Entry(nowMicros + delayMicros, scheduledCount++, action));
    }

    /** Runs the next action and returns true, or advances to {@code endMicros} if none is due by then. */
    boolean runNext(long endMicros) {
        if (entries.isEmpty() || entries.element().dueMicros > endMicros) {
            nowMicros = endMicros;
            return false;
        }
        Entry entry = entries.remove();
        nowMicros = entry.dueMicros;
        entry.action.run();
        return true;
    }
}
