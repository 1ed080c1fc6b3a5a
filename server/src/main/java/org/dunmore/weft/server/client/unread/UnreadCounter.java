package org.dunmore.weft.server.client.unread;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.push.RoomRules;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.dunmore.weft.server.storage.CommitGate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads, advances and stores {@link UnreadCount}s. A request counts a bounded number of events. One bulk job counts the
 * rest, block by block for all users who wait for the same block, so that they share its events and rules.
 */
public final class UnreadCounter {
    /** The events that one response counts under the predefined rules, in all its rooms together. */
    public static final int MAX_EVENTS_PER_RESPONSE = 4096;

    /** A room gets this share even from a response that has used its budget, so that live events are counted at once. */
    private static final int MIN_EVENTS_PER_ROOM = 64;

    /** An event costs this much more under custom rules, which parse it. */
    private static final int CUSTOM_RULES_FACTOR = 16;

    /** A count is stored after this many events, which a restart thus repeats at most. */
    private static final int CHECKPOINT_EVENT_COUNT = 4096;

    /** The job's account in the {@link WorkQueue}. No user has this ID. */
    private static final String CLIENT_ID = "unread counts";

    private static final Logger LOG = LoggerFactory.getLogger(UnreadCounter.class);

    private final KeyValueStore store;
    private final CommitGate commitGate;
    private final WorkQueue workQueue;
    private final UserDataSource userData;
    private final BlockCounter requestCounter;
    private final BlockCounter jobCounter;

    /** The counts that the job has yet to complete, with their listeners. */
    private final Map<UnreadCount, Runnable> listenersByCount = new HashMap<>();

    /** The rooms take turns. */
    private final SequencedMap<Room, RoomQueue> queuesByRoom = new LinkedHashMap<>();

    /** The counts of the current turn, which need the same block. */
    private final Queue<UnreadCount> turnCounts = new ArrayDeque<>();

    private boolean isJobRunning;

    /** What one response may still count. */
    public static final class Budget {
        private int eventCount = MAX_EVENTS_PER_RESPONSE;
    }

    /** The waiting counts of one room, grouped by the block that they need next. A count proceeds toward earlier blocks. */
    private static final class RoomQueue {
        final NavigableMap<Integer, List<UnreadCount>> countsByBlockIndex = new TreeMap<>();
        private int rotationIndex;
        private boolean takesLatest;

        /**
         * Every other turn goes to the latest block, so that groups merge. The others rotate upward, so that a user
         * whose count starts again and again starves nobody.
         */
        List<UnreadCount> removeNextGroup() {
            takesLatest = !takesLatest;
            if (takesLatest) {
                return countsByBlockIndex.pollLastEntry().getValue();
            }
            rotationIndex = Objects.requireNonNullElse(
                    countsByBlockIndex.higherKey(rotationIndex), countsByBlockIndex.firstKey());
            return requireNonNull(countsByBlockIndex.remove(rotationIndex));
        }
    }

    public UnreadCounter(KeyValueStore store, CommitGate commitGate, WorkQueue workQueue, UserDataSource userData) {
        this.store = store;
        this.commitGate = commitGate;
        this.workQueue = workQueue;
        this.userData = userData;
        requestCounter = new BlockCounter(userData);
        jobCounter = new BlockCounter(userData);
    }

    /** Returns the last stored count of a member of the room of {@code messages}, or an empty one. */
    public UnreadCount loadCount(MessageIndex messages, String userId) {
        Room room = messages.getView().getRoom();
        int userIndex = requireNonNull(room.getStateGraph().findUser(userId)).index();
        return new UnreadCount(messages, userId, userIndex, store.get(createKey(room, userIndex)));
    }

    /**
     * Extends {@code count} to at least {@code endPosition}, and returns the counts so far.
     *
     * @param access that of the joined user
     * @param listener runs in a later task if the result is partial, once another call is worthwhile
     */
    public UnreadSnapshot advanceCount(
            UnreadCount count, ReadAccess access, int endPosition, Budget budget, Runnable listener) {
        count.updateInputs(userData, access);
        int newEventCount = count.extendTo(endPosition);
        int factor = count.rules.getMode() == RoomRules.Mode.CUSTOM ? CUSTOM_RULES_FACTOR : 1;
        // The job yields to a heal, and requests must not do its work.
        int maxEventCount = listenersByCount.containsKey(count)
                ? Math.min(newEventCount, MIN_EVENTS_PER_ROOM)
                : Math.max(budget.eventCount / factor, MIN_EVENTS_PER_ROOM);
        Segment stale = count.getSegments().findLastStale();
        while (stale != null && maxEventCount > 0) {
            int eventCount = requestCounter.countSuffix(count, access, stale, maxEventCount);
            budget.eventCount -= eventCount * factor;
            Segment next = count.getSegments().findLastStale();
            // A count that ends within a block has met long contents or costly rules.
            boolean isCutShort = next != null
                    && next.startPosition() == stale.startPosition()
                    && (eventCount == 0 || next.endPosition() % MessageBlock.CAPACITY != 0);
            maxEventCount = isCutShort ? 0 : maxEventCount - eventCount;
            stale = next;
        }
        if (stale == null) {
            storeCheckpoint(count);
        } else if (listenersByCount.put(count, listener) == null) {
            queueCount(count, stale);
            startJob();
        }
        return new UnreadSnapshot(count.getSegments().copySegments(), stale != null);
    }

    private void queueCount(UnreadCount count, Segment stale) {
        queuesByRoom
                .computeIfAbsent(count.getRoom(), _ -> new RoomQueue())
                .countsByBlockIndex
                .computeIfAbsent((stale.endPosition() - 1) / MessageBlock.CAPACITY, _ -> new ArrayList<>())
                .add(count);
    }

    private void startJob() {
        if (!isJobRunning) {
            isJobRunning = true;
            // The first slice of runSlices can run at once, which must not be in the request.
            workQueue.addBulkTask(CLIENT_ID, () -> {
                var _ = workQueue
                        .runSlices(CLIENT_ID, () -> countSlice() ? this : null)
                        .whenComplete((_, failure) -> endJob(failure));
            });
        }
    }

    /** After a failure, the listeners make the waiting requests queue their counts again. */
    private void endJob(@Nullable Throwable failure) {
        if (failure != null) {
            LOG.error("the unread counts of {} members failed, and are repeated", listenersByCount.size(), failure);
        }
        List<Runnable> listeners = List.copyOf(listenersByCount.values());
        listenersByCount.clear();
        queuesByRoom.clear();
        turnCounts.clear();
        jobCounter.releaseBatch();
        isJobRunning = false;
        listeners.forEach(Runnable::run);
    }

    /** Returns whether no count is waiting. */
    private boolean countSlice() {
        long deadlineNanos = System.nanoTime() + WorkQueue.TURN_NANOS;
        do {
            if (turnCounts.isEmpty()) {
                Map.Entry<Room, RoomQueue> entry = queuesByRoom.pollFirstEntry();
                if (entry == null) {
                    return true;
                }
                turnCounts.addAll(entry.getValue().removeNextGroup());
                if (!entry.getValue().countsByBlockIndex.isEmpty()) {
                    queuesByRoom.putLast(entry.getKey(), entry.getValue());
                }
            }
            countNextBlock(turnCounts.remove());
        } while (System.nanoTime() - deadlineNanos < 0);
        return false;
    }

    private void countNextBlock(UnreadCount count) {
        ReadAccess access =
                count.getRoom().isDeleted() ? null : count.messages.getView().getAccess(count.userId);
        if (access != null && access.isJoined()) {
            if (count.mayHaveNewInputs(userData, access)) {
                count.updateInputs(userData, access);
            }
            Segment stale = count.getSegments().findLastStale();
            if (stale != null) {
                var _ = jobCounter.countSuffix(count, access, stale, MessageBlock.CAPACITY);
                stale = count.getSegments().findLastStale();
            }
            if (stale != null) {
                queueCount(count, stale);
                return;
            }
            storeCheckpoint(count);
        }
        requireNonNull(listenersByCount.remove(count)).run();
    }

    private void storeCheckpoint(UnreadCount count) {
        if (count.unsavedEventCount >= CHECKPOINT_EVENT_COUNT && commitGate.isStorageAvailable()) {
            store.put(createKey(count.getRoom(), count.userIndex), count.encode());
        }
    }

    private static byte[] createKey(Room room, int userIndex) {
        return Table.UNREAD_COUNTS.createKey(room.getNumber(), userIndex);
    }
}
