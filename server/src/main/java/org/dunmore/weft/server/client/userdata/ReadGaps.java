package org.dunmore.weft.server.client.userdata;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;

/** The events that a user's public receipt covers although the user dismissed them unseen (docs/reference/receipts.md). */
final class ReadGaps {
    /** Beyond this many gaps of a user in a room, the two oldest are merged. */
    private static final int MAX_GAP_COUNT = 32;

    /**
     * The events at {@code headPositions} and their ancestors, as far as they follow {@code afterPosition} in the log.
     *
     * @param isOpen whether the gap also has the events that are concurrent with a head
     */
    record Gap(int afterPosition, List<Integer> headPositions, boolean isOpen) {
        ReadRange toEndRange(Room room) {
            return new ReadRange(
                    0,
                    !isOpen,
                    headPositions.stream()
                            .map(head -> room.getEvent(head).getId())
                            .toList());
        }

        boolean containsEvent(RoomView view, StoredEvent event) {
            return event.getPosition() > afterPosition
                    && headPositions.stream()
                            .anyMatch(head -> event.getPosition() == head
                                    || (isOpen
                                            ? !view.isInPast(view.getRoom().getEvent(head), event.getPosition())
                                            : event.getPosition() < head && view.isInPast(event, head)));
        }
    }

    private final KeyValueStore store;

    ReadGaps(KeyValueStore store) {
        this.store = store;
    }

    /** Does nothing if a gap with the heads of {@code endRange} is stored. The room must hold those events. */
    void addGap(Room room, String userId, int afterPosition, ReadRange endRange) {
        List<Gap> gaps = new ArrayList<>(loadUserGaps(room, userId));
        List<Integer> headPositions =
                endRange.heads().stream().map(room::findPosition).toList();
        if (gaps.stream().anyMatch(gap -> gap.headPositions.equals(headPositions))) {
            return;
        }
        gaps.add(new Gap(Math.max(0, afterPosition), headPositions, !endRange.coversThreads()));
        if (gaps.size() > MAX_GAP_COUNT) {
            Gap oldest = gaps.removeFirst();
            gaps.set(0, new Gap(oldest.afterPosition, gaps.getFirst().headPositions, gaps.getFirst().isOpen));
        }
        store.put(
                ReceiptImporter.createKey(Table.READ_GAPS, room, userId),
                new ByteWriter()
                        .writeList(
                                gaps,
                                (gap, out) -> out.writeVarint(gap.afterPosition)
                                        .writeList(gap.headPositions, (head, _) -> out.writeVarint(head))
                                        .writeBoolean(gap.isOpen))
                        .toByteArray());
    }

    /** Returns the gaps of {@code userId}, oldest first. */
    List<Gap> loadUserGaps(Room room, String userId) {
        byte[] value = store.get(ReceiptImporter.createKey(Table.READ_GAPS, room, userId));
        return value == null ? List.of() : decodeGaps(value);
    }

    /** Returns the gaps by user ID. */
    Map<String, List<Gap>> loadGaps(Room room) {
        Map<String, List<Gap>> gapsByUser = new HashMap<>();
        store.scanPrefix(Table.READ_GAPS.createKey(room.getNumber()), (key, value) -> {
            gapsByUser.put(ReceiptImporter.readSubject(key), decodeGaps(value));
            return true;
        });
        return gapsByUser;
    }

    private static List<Gap> decodeGaps(byte[] value) {
        return new ByteReader(value)
                .readList(
                        MAX_GAP_COUNT,
                        "gap count",
                        in -> new Gap(
                                in.readVarint(),
                                in.readList(ReadRange.MAX_HEADS, "head count", _ -> in.readVarint()),
                                in.readBoolean()));
    }
}
