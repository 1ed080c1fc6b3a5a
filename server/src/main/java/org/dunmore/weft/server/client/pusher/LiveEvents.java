package org.dunmore.weft.server.client.pusher;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;

/** Tracks the events that arrived in small appends and that the cursor has not passed, so that their highlights overtake a gap. */
final class LiveEvents {
    /** Later ones wait for the cursor. */
    private static final int MAX_RANGES_PER_ROOM = 1024;

    private static final int MAX_NOTIFIED_EVENTS_PER_ROOM = 4096;

    private final Map<Room, RoomLog> logsByRoom = new HashMap<>();

    private record Range(int startPosition, int endPosition) {}

    private static final class RoomLog {
        final Deque<Range> unscannedRanges = new ArrayDeque<>(1);
        final IntSortedSet notifiedPositions = new IntAVLTreeSet();
        int length;
    }

    LiveEvents(RoomRegistry rooms) {
        rooms.getRooms().forEach(room -> getLog(room).length = room.getLength());
        // The feed would merge a live event with the pack that follows it.
        rooms.addAppendListener(this::recordAppend);
        rooms.addDeletionListener(logsByRoom::remove);
    }

    /** Forgets the events of {@code room} below the cursor at {@code position}. */
    void advanceCursor(Room room, int position) {
        RoomLog log = getLog(room);
        while (!log.unscannedRanges.isEmpty() && log.unscannedRanges.getFirst().startPosition < position) {
            Range range = log.unscannedRanges.removeFirst();
            if (range.endPosition > position) {
                log.unscannedRanges.addFirst(new Range(position, range.endPosition));
            }
        }
        while (!log.notifiedPositions.isEmpty() && log.notifiedPositions.firstInt() < position) {
            log.notifiedPositions.remove(log.notifiedPositions.firstInt());
        }
    }

    /** Removes and returns the positions of the newest live events that have not been returned before. */
    IntList takePositions(Room room, int maxCount) {
        RoomLog log = getLog(room);
        IntList positions = new IntArrayList();
        while (!log.unscannedRanges.isEmpty()
                && positions.size() < maxCount
                && log.notifiedPositions.size() < MAX_NOTIFIED_EVENTS_PER_ROOM) {
            Range range = log.unscannedRanges.removeLast();
            int startPosition = Math.max(range.startPosition, range.endPosition - (maxCount - positions.size()));
            IntStream.range(startPosition, range.endPosition).forEach(positions::add);
            if (startPosition > range.startPosition) {
                log.unscannedRanges.add(new Range(range.startPosition, startPosition));
            }
        }
        positions.sort(null);
        return positions;
    }

    /** Undoes {@link #takePositions} for the last {@code positions} of its result. */
    void returnPositions(Room room, IntList positions) {
        RoomLog log = getLog(room);
        positions.forEach((int position) -> addRange(log, position, position + 1));
    }

    /** Returns the modifiable set of the positions whose highlights were queued ahead of the cursor. */
    IntSet getNotifiedPositions(Room room) {
        return getLog(room).notifiedPositions;
    }

    private RoomLog getLog(Room room) {
        return logsByRoom.computeIfAbsent(room, _ -> new RoomLog());
    }

    private void recordAppend(Room room) {
        RoomLog log = getLog(room);
        int startPosition = log.length;
        log.length = room.getLength();
        if (log.length - startPosition <= RoomGaps.MAX_LIVE_EVENT_COUNT) {
            addRange(log, startPosition, log.length);
        }
    }

    private static void addRange(RoomLog log, int startPosition, int endPosition) {
        boolean extendsLast =
                !log.unscannedRanges.isEmpty() && log.unscannedRanges.getLast().endPosition == startPosition;
        Range range =
                new Range(extendsLast ? log.unscannedRanges.removeLast().startPosition : startPosition, endPosition);
        if (log.unscannedRanges.size() < MAX_RANGES_PER_ROOM) {
            log.unscannedRanges.add(range);
        }
    }
}
