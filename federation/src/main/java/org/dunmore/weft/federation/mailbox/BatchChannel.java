package org.dunmore.weft.federation.mailbox;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;

/** What all queues on one connection share. Between a camp and its home there can be hundreds, so they have one window. */
final class BatchChannel {
    private static final int MIN_WINDOW_BYTES = 16 << 10;
    private static final int MAX_WINDOW_BYTES = 256 << 10;

    private final Connection connection;
    private final Scheduler scheduler;

    /** The size of each offer and batch without a status. */
    private final ArrayDeque<Integer> unansweredSizes = new ArrayDeque<>(0);

    private final SequencedSet<BatchQueue> waitingQueues = new LinkedHashSet<>();
    private int unansweredBytes;
    private long lastStatusMillis = Scheduler.DISTANT_PAST;

    BatchChannel(Connection connection, Scheduler scheduler) {
        this.connection = connection;
        this.scheduler = scheduler;
    }

    /** Returns whether the window has space. If not, a later status wakes {@code queue}. */
    boolean tryUseWindow(BatchQueue queue) {
        if (!hasSpace()) {
            waitingQueues.add(queue);
            if (queue.isOwn()) {
                queue.context.serverLog().recordUplinkBacklog();
            }
        }
        return hasSpace();
    }

    void recordSent(int byteCount) {
        unansweredSizes.add(byteCount);
        unansweredBytes += byteCount;
    }

    void recordStatus() {
        if (!unansweredSizes.isEmpty()) {
            unansweredBytes -= unansweredSizes.remove();
            lastStatusMillis = scheduler.getNow();
            wakeNextQueue();
        }
    }

    long getLastStatusMillis() {
        return lastStatusMillis;
    }

    /** The woken queue may have nothing left to send, so the next one follows while there is space. */
    private void wakeNextQueue() {
        if (hasSpace() && !waitingQueues.isEmpty()) {
            waitingQueues.removeFirst().wakeQueue();
            scheduler.scheduleAction(scheduler.getNow() + 1, this::wakeNextQueue);
        }
    }

    private boolean hasSpace() {
        return unansweredBytes < Math.clamp(connection.getWriteRate(), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}
