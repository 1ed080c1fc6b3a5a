package org.dunmore.weft.server.feed;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.Consumer;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.server.storage.CommitGate;

/**
 * Reports appended events in a later task than the one that wrote them, once for each room and batch. So a listener sees
 * no partial import, and its failure does not fail the append. Only an index that must change in the same commit as the
 * events listens to the {@link RoomRegistry} itself. See journal/change-feed.md.
 */
public final class ChangeFeed {
    /** The delay of the listeners and consumers for which no client waits. */
    static final long BATCH_MILLIS = 100;

    /** The delay of a consumer that failed or made no progress, and of all while the disk is nearly full. */
    static final long RETRY_MILLIS = 1000;

    private final KeyValueStore store;
    private final RoomRegistry rooms;
    private final EventLoop eventLoop;
    private final CommitGate commitGate;
    private final ChangeLog changeLog;
    private final RoomQueue liveQueue;
    private final RoomQueue stateQueue;
    private final RoomQueue batchQueue;
    private final Int2IntMap frontiersByRoomNumber = new Int2IntOpenHashMap();

    public ChangeFeed(KeyValueStore store, RoomRegistry rooms, EventLoop eventLoop, CommitGate commitGate) {
        this.store = store;
        this.rooms = rooms;
        this.eventLoop = eventLoop;
        this.commitGate = commitGate;
        changeLog = new ChangeLog(store, rooms);
        liveQueue = new RoomQueue(eventLoop, commitGate, 0);
        stateQueue = new RoomQueue(eventLoop, commitGate, 0);
        batchQueue = new RoomQueue(eventLoop, commitGate, BATCH_MILLIS);
        frontiersByRoomNumber.defaultReturnValue(StateGraph.EMPTY_FRONTIER);
        rooms.addAppendListener(this::recordAppend);
        rooms.addDeletionListener(room -> frontiersByRoomNumber.remove(room.getNumber()));
    }

    public ChangeLog getChangeLog() {
        return changeLog;
    }

    /** Calls {@code listener} without a delay for each room that has new events. */
    public void addLiveListener(Consumer<Room> listener) {
        liveQueue.addListener(listener);
    }

    /** Calls {@code listener} without a delay for each room whose state may have changed. */
    public void addStateListener(Consumer<Room> listener) {
        stateQueue.addListener(listener);
    }

    /** Calls {@code listener} at most once in {@link #BATCH_MILLIS} for each room that has new events. */
    public void addBatchListener(Consumer<Room> listener) {
        batchQueue.addListener(listener);
    }

    /**
     * Passes each room's log to {@code consumer}, from where the consumer with that {@code name} stopped in any earlier run.
     * A new name starts at the end of the existing rooms, and a new room at position 0.
     */
    public void addConsumer(String name, FeedConsumer consumer) {
        FeedCursors cursors = new FeedCursors(store, rooms, name, Room::getLength, Room::getLength);
        RoomQueue readyQueue = new RoomQueue(eventLoop, commitGate, 0);
        RoomQueue retryQueue = new RoomQueue(eventLoop, commitGate, RETRY_MILLIS);
        readyQueue.addListener(room -> {
            int startPosition = cursors.getPosition(room);
            int endPosition = room.getLength();
            try {
                if (startPosition < endPosition && commitGate.isStorageAvailable()) {
                    cursors.setPosition(room, consumer.consumeEvents(room, startPosition, endPosition));
                }
            } finally {
                int position = cursors.getPosition(room);
                if (position < endPosition) {
                    (position > startPosition ? readyQueue : retryQueue).addRoom(room);
                }
            }
        });
        retryQueue.addListener(readyQueue::addRoom);
        batchQueue.addListener(readyQueue::addRoom);
        rooms.getRooms().forEach(readyQueue::addRoom);
    }

    private void recordAppend(Room room) {
        changeLog.recordChange(
                room, changeLog.getLatestVersion(room.getNumber()).retractionCount());
        liveQueue.addRoom(room);
        batchQueue.addRoom(room);
        if (frontiersByRoomNumber.put(room.getNumber(), room.getCurrentFrontier()) != room.getCurrentFrontier()) {
            stateQueue.addRoom(room);
        }
    }
}
