package org.dunmore.weft.server.client.unread;

import it.unimi.dsi.fastutil.ints.IntList;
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

    /** Clears the read ones of {@code offsets}, which are within the range and relative to {@code blockStart}. */
    void clearReadOffsets(MessageBlock block, int blockStart, BitSet offsets) {
        boolean hasThreadMarkers = false;
        for (Map.Entry<Integer, List<ReadMarker>> entry : markersByThreadRoot.entrySet()) {
            if (entry.getKey() >= 0) {
                hasThreadMarkers = true;
                continue;
            }
            for (ReadMarker marker : entry.getValue()) {
                BitSet read = findReadOffsets(marker, blockStart, offsets);
                if (marker.threadRoot() == ReadMarker.UNTHREADED) {
                    offsets.andNot(read);
                } else {
                    block.clearMainOffsets(offsets, read);
                }
            }
        }
        if (hasThreadMarkers) {
            block.clearThreadOffsets(offsets, offset -> isCovered(blockStart + offset, block.getThreadRoot(offset)));
        }
    }

    /** Returns a set that has those of {@code offsets} that {@code marker} covers if they are in its thread. */
    private BitSet findReadOffsets(ReadMarker marker, int blockStart, BitSet offsets) {
        BitSet read = new BitSet();
        int firstOffset = Math.clamp(marker.position() + 1L - blockStart, 0, MessageBlock.CAPACITY);
        read.set(0, firstOffset);
        if (offsets.length() > firstOffset && marker.orderLength() > startPosition) {
            listPrecedingPositions(marker).forEach((int position) -> read.set(position - blockStart));
        }
        if (!marker.headPositions().isEmpty()) {
            offsets.stream()
                    .filter(offset -> !read.get(offset) && isInPastOfHead(blockStart + offset, marker))
                    .forEach(read::set);
        }
        return read;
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
        listPrecedingPositions(marker).forEach((int position) -> offsets.set(position - startPosition));
        return offsets;
    }

    private IntList listPrecedingPositions(ReadMarker marker) {
        return view.getOrder()
                .readPositions(
                        marker.anchorPosition(),
                        true,
                        startPosition,
                        Math.min(endPosition, marker.orderLength()),
                        Integer.MAX_VALUE);
    }
}
