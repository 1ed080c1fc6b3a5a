package org.dunmore.weft.federation.link;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The frames of one connection that wait for a grant which no gap needs. On a LAN they wait for nothing. */
public final class BackgroundQueue implements OutboundWork {
    /** The first frame then leaves without a grant, so that neither a long heal nor a peer can stop the queue. */
    static final long MAX_WAIT_MILLIS = 30_000;

    private static final int SEND_COST = 30;

    private record Entry(int byteCount, Runnable sender) {}

    private final Scheduler scheduler;
    private final Consumer<OutboundWork> changeListener;
    private final Alarm deadlineAlarm;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);
    private long deadlineMillis;

    /** {@code changeListener} receives this queue when it has work with a new priority. */
    BackgroundQueue(Scheduler scheduler, Consumer<OutboundWork> changeListener) {
        this.scheduler = scheduler;
        this.changeListener = changeListener;
        deadlineAlarm = new Alarm(scheduler, this::reportChange);
    }

    /**
     * Runs {@code sender}, which sends about {@code byteCount} bytes, in its turn, or never if the connection closes first.
     * A caller has at most one entry at a time, which bounds the queue.
     */
    public void addSender(int byteCount, Runnable sender) {
        if (entries.isEmpty()) {
            deadlineMillis = scheduler.getNow() + MAX_WAIT_MILLIS;
        }
        entries.add(new Entry(byteCount, sender));
        reportChange();
    }

    @Override
    public boolean hasWork() {
        return !entries.isEmpty();
    }

    @Override
    public Priority getPriority() {
        return scheduler.getNow() >= deadlineMillis
                ? Priority.LIVE
                : Priority.forBackground(
                        entries.stream().mapToInt(Entry::byteCount).sum());
    }

    @Override
    public long runSlice() {
        deadlineMillis = scheduler.getNow() + MAX_WAIT_MILLIS;
        entries.remove().sender.run();
        reportChange();
        return SEND_COST;
    }

    void clear() {
        entries.clear();
    }

    private void reportChange() {
        if (hasWork()) {
            if (scheduler.getNow() < deadlineMillis) {
                deadlineAlarm.wakeAt(deadlineMillis);
            }
            changeListener.accept(this);
        }
    }
}
