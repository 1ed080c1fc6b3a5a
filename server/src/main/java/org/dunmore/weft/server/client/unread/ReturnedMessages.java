package org.dunmore.weft.server.client.unread;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.render.ReadMarker;

/**
 * The messages of local users that have returned to one room after a data loss. This log can have events before them that
 * their senders had not received, so they mark only their ancestors as read. A row holds the position of the latest one for
 * a user, a thread and a branch.
 */
final class ReturnedMessages {
    private final KeyValueStore store;
    private final RoomView view;
    private final int roomNumber;

    /** No message from this position on has returned. */
    private int endPosition;

    ReturnedMessages(KeyValueStore store, RoomView view) {
        this.store = store;
        this.view = view;
        roomNumber = view.getRoom().getNumber();
        byte[] value = store.get(Table.RETURNED_MESSAGES.createKey(roomNumber));
        endPosition = value == null ? 0 : ByteReader.getInt(value, 0);
    }

    void addMessage(StoredEvent message, int userIndex, int threadRoot) {
        endPosition = message.getPosition() + 1;
        store.put(
                Table.RETURNED_MESSAGES.createKey(roomNumber),
                new ByteWriter().writeInt(endPosition).toByteArray());
        store.put(
                Table.RETURNED_MESSAGES.createKey(roomNumber, userIndex, threadRoot, message.getBranchIndex()),
                new ByteWriter().writeInt(message.getPosition()).toByteArray());
    }

    /** Returns the past of the user's returned messages in the main timeline and in {@code threadRoots}, from {@code startPosition} on. */
    ReadRanges readRanges(int userIndex, IntStream threadRoots, int startPosition) {
        List<ReadMarker> markers = startPosition >= endPosition
                ? List.of()
                : IntStream.concat(IntStream.of(ReadMarker.MAIN_TIMELINE), threadRoots)
                        .distinct()
                        .mapToObj(threadRoot -> readMarker(userIndex, threadRoot))
                        .toList();
        return new ReadRanges(view, markers, startPosition, endPosition);
    }

    private ReadMarker readMarker(int userIndex, int threadRoot) {
        List<Integer> positions = new ArrayList<>();
        store.scanPrefix(
                Table.RETURNED_MESSAGES.createKey(roomNumber, userIndex, threadRoot),
                (_, value) -> positions.add(ByteReader.getInt(value, 0)));
        return ReadMarker.createEmpty(threadRoot).addHeads(positions);
    }
}
