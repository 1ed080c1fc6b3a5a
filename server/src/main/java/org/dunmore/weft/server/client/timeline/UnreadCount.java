package org.dunmore.weft.server.client.timeline;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.Contents;
import org.jspecify.annotations.Nullable;

/**
 * The number of unread messages of one user below a position of one room's log (docs/history.md). A count advances in
 * slices, and starts from the user's previous count as far as that is still valid.
 */
final class UnreadCount {
    /** A response lists the threads with the latest roots. The replies in the others count for the main timeline. */
    private static final int MAX_LISTED_THREADS = 100;

    private final List<ReadMarker> markers;
    private final int joinPosition;
    private final long sealHash;
    private final int invalidationCount;
    private final int endPosition;
    private final Int2IntMap countsByThreadRoot = new Int2IntOpenHashMap(1);

    /** The messages below this position have been counted. */
    private int position;

    /** No message below this position is unread. Further receipts and redactions do not change that. */
    private int readEndPosition;

    /** The user is known to see every unread message between these two positions. */
    private int lastHiddenPosition;

    private int visibleEndPosition;

    /** Starts a count up to {@code endPosition} for a joined user. */
    UnreadCount(RoomReader reader, MessageIndex messages, int endPosition, @Nullable UnreadCount previous) {
        this.endPosition = endPosition;
        markers = reader.services().userData().getReadMarkers(reader.viewer().userId(), reader.getRoom(), 0);
        joinPosition = requireNonNull(reader.access().findLatestJoin()).getPosition();
        sealHash = messages.getSealHash();
        invalidationCount = messages.getInvalidationCount();
        readEndPosition = joinPosition + 1;
        for (ReadMarker marker : markers) {
            if (marker.threadRoot() == ReadMarker.UNTHREADED) {
                readEndPosition = Math.max(readEndPosition, marker.position() + 1);
            }
        }
        if (previous != null && previous.joinPosition == joinPosition && previous.sealHash == sealHash) {
            readEndPosition = Math.max(readEndPosition, previous.readEndPosition);
            lastHiddenPosition = previous.lastHiddenPosition;
            visibleEndPosition = Math.max(previous.visibleEndPosition, previous.position);
            if (previous.position <= endPosition
                    && previous.invalidationCount == invalidationCount
                    && previous.markers.equals(markers)) {
                position = previous.position;
                countsByThreadRoot.putAll(previous.countsByThreadRoot);
            }
        }
        position = Math.max(position, readEndPosition);
    }

    /** Returns whether a message asks that the earlier ones stay unread for its sender. */
    static boolean keepsUnread(EventBody message) {
        return Contents.parseContent(message)
                .path("org.dunmore.weft.keeps_unread")
                .booleanValue(false);
    }

    /** Counts until {@code deadlineNanos} of {@link System#nanoTime}, and returns whether the count is complete. */
    boolean countSlice(RoomReader reader, MessageIndex messages, long deadlineNanos) {
        while (position < endPosition) {
            MessageBlock block = messages.findBlock(position, endPosition);
            if (block != null) {
                countBlock(reader, block);
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                break;
            }
        }
        return position >= endPosition;
    }

    void write(Room room, boolean listsThreads, JsonOutput output) {
        int mainCount = 0;
        for (int count : countsByThreadRoot.values()) {
            mainCount += count;
        }
        if (listsThreads && mainCount > countsByThreadRoot.get(ReadMarker.MAIN_TIMELINE)) {
            output.beginObject("unread_thread_notifications");
            for (int threadRoot : countsByThreadRoot
                    .keySet()
                    .intStream()
                    .filter(threadRoot -> threadRoot != ReadMarker.MAIN_TIMELINE)
                    .boxed()
                    .sorted(Comparator.reverseOrder())
                    .limit(MAX_LISTED_THREADS)
                    .toList()) {
                writeCount(room.getEvent(threadRoot).getId().toString(), countsByThreadRoot.get(threadRoot), output);
                mainCount -= countsByThreadRoot.get(threadRoot);
            }
            output.endObject();
        }
        writeCount("unread_notifications", mainCount, output);
    }

    private void countBlock(RoomReader reader, MessageBlock block) {
        int blockStart = position - position % MessageBlock.CAPACITY;
        int blockEnd = Math.min(endPosition, blockStart + MessageBlock.CAPACITY);
        int userIndex = requireNonNull(reader.getRoom()
                        .getStateGraph()
                        .findUser(reader.viewer().userId()))
                .index();
        int flaggedIndex = userIndex | MessageBlock.KEEPS_UNREAD_FLAG;
        ReadRanges readRanges = new ReadRanges(reader.view(), listMarkers(reader, block), position, blockEnd);
        boolean isVisible =
                reader.access().canSeeAll() || (position > lastHiddenPosition && blockEnd <= visibleEndPosition);
        if (blockEnd - position == MessageBlock.CAPACITY
                && isVisible
                && readRanges.isEmpty()
                && block.threadRoots.isEmpty()
                && !block.localSenders.containsValue(userIndex)
                && !block.localSenders.containsValue(flaggedIndex)) {
            countsByThreadRoot.mergeInt(ReadMarker.MAIN_TIMELINE, block.messages.cardinality(), Integer::sum);
            position = blockEnd;
        }
        for (; position < blockEnd; position++) {
            int offset = position - blockStart;
            int threadRoot = block.threadRoots.getOrDefault(offset, ReadMarker.MAIN_TIMELINE);
            int senderIndex = block.localSenders.getOrDefault(offset, -1);
            if (senderIndex == userIndex) {
                countsByThreadRoot.remove(threadRoot);
            } else if (senderIndex != flaggedIndex
                    && block.messages.get(offset)
                    && !readRanges.isRead(position, threadRoot)) {
                if (isVisible || reader.access().canSee(position)) {
                    countsByThreadRoot.mergeInt(threadRoot, 1, Integer::sum);
                } else {
                    lastHiddenPosition = Math.max(lastHiddenPosition, position);
                }
            }
            if (countsByThreadRoot.isEmpty()) {
                readEndPosition = position + 1;
            }
        }
    }

    private List<ReadMarker> listMarkers(RoomReader reader, MessageBlock block) {
        List<ReadMarker> archivedMarkers = reader.services()
                .userData()
                .getArchivedMarkers(
                        reader.viewer().userId(),
                        reader.getRoom(),
                        block.threadRoots.values().intStream());
        return archivedMarkers.isEmpty()
                ? markers
                : Stream.concat(markers.stream(), archivedMarkers.stream()).toList();
    }

    private static void writeCount(String name, int count, JsonOutput output) {
        output.beginObject(name).writeNumber("notification_count", count).endObject();
    }
}
