package org.dunmore.weft.server.client.unread;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.render.ReadMarker;

/** Tests the messages of one range of the log against a user's {@link ReadMarker}s. */
final class ReadRanges {
    private final RoomView view;
    private final int startPosition;
    private final int endPosition;
    private final Map<Integer, List<ReadMarker>> markersByThreadRoot;

    /** For a marker, the offsets from {@code startPosition} of the events that precede its anchor. */
    private final Map<ReadMarker, BitSet> precedingOffsets = new HashMap<>();

    ReadRanges(RoomView view, List<ReadMarker> markers, int startPosition, int endPosition) {
        this.view = view;
        this.startPosition = startPosition;
        this.endPosition = endPosition;
        markersByThreadRoot = markers.isEmpty()
                ? Map.of()
                : markers.stream()
                        .filter(marker -> marker.getEndPosition() > startPosition)
                        .collect(Collectors.groupingBy(ReadMarker::threadRoot));
    }

    /** Returns true only if no message of the range is read. */
    boolean isEmpty() {
        return markersByThreadRoot.isEmpty();
    }

    boolean isRead(int position, int threadRoot) {
        return isCovered(position, threadRoot) || isCovered(position, ReadMarker.UNTHREADED);
    }

    private boolean isCovered(int position, int threadRoot) {
        for (ReadMarker marker : markersByThreadRoot.getOrDefault(threadRoot, List.of())) {
            if (position <= marker.position()
                    || isInPastOfHead(position, marker)
                    || (position < marker.orderLength()
                            && precedingOffsets
                                    .computeIfAbsent(marker, this::findPrecedingOffsets)
                                    .get(position - startPosition))) {
                return true;
            }
        }
        return false;
    }

    private boolean isInPastOfHead(int position, ReadMarker marker) {
        return !marker.headPositions().isEmpty()
                && marker.headPositions().stream()
                        .anyMatch(head ->
                                position <= head && view.isInPast(view.getRoom().getEvent(position), head));
    }

    private BitSet findPrecedingOffsets(ReadMarker marker) {
        BitSet offsets = new BitSet();
        view.getOrder()
                .readPositions(
                        marker.anchorPosition(),
                        true,
                        startPosition,
                        Math.min(endPosition, marker.orderLength()),
                        Integer.MAX_VALUE)
                .forEach((int position) -> offsets.set(position - startPosition));
        return offsets;
    }
}
