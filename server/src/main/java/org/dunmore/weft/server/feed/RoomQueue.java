package org.dunmore.weft.server.feed;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.http.FairScheduler;
import org.dunmore.weft.server.storage.CommitGate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rooms that await a call of some listeners, each at most once. Its size is at most the number of rooms. */
final class RoomQueue {
    private static final Logger LOG = LoggerFactory.getLogger(RoomQueue.class);

    private final EventLoop eventLoop;
    private final CommitGate commitGate;
    private final long delayMillis;
    private final List<Consumer<Room>> listeners = new ArrayList<>();
    private final Deque<Room> rooms = new ArrayDeque<>();
    private final BitSet queuedNumbers = new BitSet();
    private final Runnable drainTask = this::drainRooms;
    private boolean isScheduled;

    RoomQueue(EventLoop eventLoop, CommitGate commitGate, long delayMillis) {
        this.eventLoop = eventLoop;
        this.commitGate = commitGate;
        this.delayMillis = delayMillis;
    }

    void addListener(Consumer<Room> listener) {
        listeners.add(listener);
    }

    void addRoom(Room room) {
        if (listeners.isEmpty() || queuedNumbers.get(room.getNumber())) {
            return;
        }
        queuedNumbers.set(room.getNumber());
        rooms.add(room);
        if (isScheduled) {
            return;
        }
        isScheduled = true;
        if (delayMillis == 0) {
            eventLoop.execute(drainTask);
        } else {
            scheduleDrain(delayMillis);
        }
    }

    /** A room that a listener adds again waits for the next task. */
    private void drainRooms() {
        long deadlineNanos = System.nanoTime() + FairScheduler.SLICE_NANOS;
        int remainingCount = rooms.size();
        do {
            Room room = rooms.removeFirst();
            queuedNumbers.clear(room.getNumber());
            notifyListeners(room);
        } while (--remainingCount > 0 && System.nanoTime() - deadlineNanos < 0);
        isScheduled = !rooms.isEmpty();
        if (isScheduled) {
            scheduleDrain(remainingCount > 0 ? 0 : delayMillis);
        }
    }

    private void scheduleDrain(long millis) {
        var _ = eventLoop.schedule(drainTask, millis, TimeUnit.MILLISECONDS);
    }

    private void notifyListeners(Room room) {
        for (int index = 0; index < listeners.size() && !room.isDeleted(); index++) {
            Consumer<Throwable> failureHandler = commitGate.startTask();
            try {
                listeners.get(index).accept(room);
            } catch (RuntimeException | LinkageError | StackOverflowError e) {
                LOG.error("a listener of the change feed failed for {}", room.getId(), e);
                failureHandler.accept(e);
            }
        }
    }
}
