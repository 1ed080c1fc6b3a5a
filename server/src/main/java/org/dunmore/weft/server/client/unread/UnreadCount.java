package org.dunmore.weft.server.client.unread;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.ExpiredEvents;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.server.client.push.RoomRules;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.render.RoomReader;
import org.jspecify.annotations.Nullable;

/**
 * The number of unread messages of one user below a position of one room's log (docs/spec/history.md). A count advances in
 * slices, and starts from the user's previous count as far as that is still valid.
 */
public final class UnreadCount {
    /** A response lists the threads with the latest roots. The replies in the others count for the main timeline. */
    private static final int MAX_LISTED_THREADS = 100;

    private final List<ReadMarker> markers;
    private final RoomRules rules;
    private final List<Boolean> memberCountResults;
    private final int joinPosition;
    private final List<Integer> answeredPositions;
    private final ExpiredEvents expiredEvents;
    private final long sealHash;
    private final int invalidationCount;
    private final int restoredCount;
    private final int endPosition;
    private final Int2ObjectMap<Counts> countsByThreadRoot = new Int2ObjectOpenHashMap<>(1);

    /** The messages below this position have been counted. */
    private int position;

    /** No message below this position is unread. Further receipts and redactions do not change that. */
    private int readEndPosition;

    /** The user is known to see every unread message between these two positions. */
    private int lastHiddenPosition;

    private int visibleEndPosition;

    /** {@code messageCount} includes the notices and the highlights. */
    private record Counts(int messageCount, int noticeCount, int highlightCount) {
        static final Counts ZERO = new Counts(0, 0, 0);

        Counts addCounts(Counts other) {
            return new Counts(
                    messageCount + other.messageCount,
                    noticeCount + other.noticeCount,
                    highlightCount + other.highlightCount);
        }

        Counts subtractCounts(Counts other) {
            return addCounts(new Counts(-other.messageCount, -other.noticeCount, -other.highlightCount));
        }
    }

    /** Starts a count up to {@code endPosition} for a joined user. */
    public UnreadCount(RoomReader reader, MessageIndex messages, int endPosition, @Nullable UnreadCount previous) {
        this.endPosition = endPosition;
        markers = reader.services().userData().getReadMarkers(reader.viewer().userId(), reader.getRoom(), 0);
        rules = reader.services()
                .userData()
                .getPushRules(reader.viewer().userId())
                .selectForRoom(reader.getRoom().getId());
        memberCountResults = rules.testMemberCounts(reader.getRoom());
        StateEvent join = requireNonNull(reader.access().findLatestJoin());
        joinPosition = Memberships.findUnreadStartPosition(reader.view(), join);
        answeredPositions = reader.view().listAnsweredPositions(join);
        sealHash = messages.getSealHash();
        invalidationCount = messages.getInvalidationCount();
        restoredCount = messages.getRedactedMessages().getRestoredCount();
        expiredEvents = reader.access().getExpiredEvents();
        readEndPosition = Math.max(joinPosition + 1, expiredEvents.prefixLength());
        for (ReadMarker marker : markers) {
            if (marker.threadRoot() == ReadMarker.UNTHREADED) {
                readEndPosition = Math.max(readEndPosition, marker.position() + 1);
            }
        }
        if (previous != null
                && previous.joinPosition == joinPosition
                && previous.expiredEvents.equals(expiredEvents)
                && previous.rules.hasSameRules(rules)
                && previous.memberCountResults.equals(memberCountResults)
                && previous.sealHash == sealHash
                && previous.restoredCount == restoredCount) {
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
        position = Math.max(position, rules.getMode() == RoomRules.Mode.MUTED ? endPosition : readEndPosition);
    }

    /** Returns whether a message asks that the earlier ones stay unread for its sender. */
    static boolean keepsUnread(EventBody message) {
        return Contents.parseContent(message)
                .path("org.dunmore.weft.keeps_unread")
                .booleanValue(false);
    }

    /** Counts until {@code deadlineNanos} of {@link System#nanoTime}, and returns whether the count is complete. */
    public boolean countSlice(RoomReader reader, MessageIndex messages, long deadlineNanos) {
        while (position < endPosition) {
            MessageBlock block = messages.findBlock(position, endPosition);
            if (block != null) {
                countBlock(reader, messages, block, deadlineNanos);
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                break;
            }
        }
        return position >= endPosition;
    }

    public void write(Room room, boolean listsThreads, JsonOutput output) {
        List<Integer> listedRoots = !listsThreads
                ? List.of()
                : countsByThreadRoot
                        .keySet()
                        .intStream()
                        .filter(threadRoot -> threadRoot != ReadMarker.MAIN_TIMELINE)
                        .boxed()
                        .sorted(Comparator.reverseOrder())
                        .limit(MAX_LISTED_THREADS)
                        .toList();
        Counts mainCounts = Counts.ZERO;
        for (Counts counts : countsByThreadRoot.values()) {
            mainCounts = mainCounts.addCounts(counts);
        }
        if (!listedRoots.isEmpty()) {
            output.beginObject("unread_thread_notifications");
            for (int threadRoot : listedRoots) {
                Counts counts = requireNonNull(countsByThreadRoot.get(threadRoot));
                writeCounts(room.getEvent(threadRoot).getId().toString(), counts, output);
                mainCounts = mainCounts.subtractCounts(counts);
            }
            output.endObject();
        }
        writeCounts("unread_notifications", mainCounts, output);
    }

    /** Writes the counts of all threads together, as properties of the current object. */
    public void writeTotals(JsonOutput output) {
        writeProperties(countsByThreadRoot.values().stream().reduce(Counts.ZERO, Counts::addCounts), output);
    }

    private void countBlock(RoomReader reader, MessageIndex messages, MessageBlock block, long deadlineNanos) {
        int blockStart = position - position % MessageBlock.CAPACITY;
        int maxEndPosition = Math.min(endPosition, blockStart + MessageBlock.CAPACITY);
        int userIndex = requireNonNull(reader.getRoom()
                        .getStateGraph()
                        .findUser(reader.viewer().userId()))
                .index();
        int flaggedIndex = userIndex | MessageBlock.KEEPS_UNREAD_FLAG;
        UserBlock userBlock =
                UserBlock.applyRules(reader, rules, block, userIndex, position, maxEndPosition, deadlineNanos);
        int blockEnd = userBlock.endPosition();
        ReadRanges readRanges = new ReadRanges(reader.view(), listMarkers(reader, block), position, blockEnd);
        ReadRanges returnedRanges = messages.getReturnedMessages()
                .readRanges(userIndex, block.threadRoots.values().intStream(), position);
        BitSet highlights = userBlock.highlights();
        BitSet counted = userBlock.counted();
        BitSet notices = userBlock.notices();
        for (int answeredPosition : answeredPositions) {
            if (answeredPosition / MessageBlock.CAPACITY == blockStart / MessageBlock.CAPACITY) {
                List.of(highlights, counted, notices).forEach(bits -> bits.clear(answeredPosition - blockStart));
            }
        }
        boolean isVisible = reader.access().canSeeAllFrom(position)
                || (position > lastHiddenPosition && blockEnd <= visibleEndPosition);
        if (blockEnd - position == MessageBlock.CAPACITY
                && isVisible
                && readRanges.isEmpty()
                && returnedRanges.isEmpty()
                && block.threadRoots.isEmpty()
                && !block.localSenders.containsValue(userIndex)
                && !block.localSenders.containsValue(flaggedIndex)) {
            countsByThreadRoot.merge(
                    ReadMarker.MAIN_TIMELINE,
                    new Counts(counted.cardinality(), notices.cardinality(), highlights.cardinality()),
                    Counts::addCounts);
            position = blockEnd;
        } else if (isVisible && block.threadRoots.isEmpty() && returnedRanges.isEmpty()) {
            // Without threads, the user's last message marks all earlier ones of the block as read.
            position = blockStart + block.findLastOwnOffset(userIndex, position - blockStart, blockEnd - blockStart);
        }
        for (; position < blockEnd; position++) {
            int offset = position - blockStart;
            int threadRoot = block.threadRoots.getOrDefault(offset, ReadMarker.MAIN_TIMELINE);
            int senderIndex = block.localSenders.getOrDefault(offset, -1);
            boolean isInReturnedPast = !returnedRanges.isEmpty() && returnedRanges.isRead(position, threadRoot);
            if (senderIndex == userIndex && !isInReturnedPast) {
                countsByThreadRoot.remove(threadRoot);
            } else if (!isInReturnedPast
                    && senderIndex != flaggedIndex
                    && counted.get(offset)
                    && !readRanges.isRead(position, threadRoot)) {
                if (isVisible || reader.access().canSee(position)) {
                    countsByThreadRoot.merge(
                            threadRoot,
                            new Counts(1, notices.get(offset) ? 1 : 0, highlights.get(offset) ? 1 : 0),
                            Counts::addCounts);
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

    private static void writeCounts(String name, Counts counts, JsonOutput output) {
        writeProperties(counts, output.beginObject(name));
        output.endObject();
    }

    private static void writeProperties(Counts counts, JsonOutput output) {
        output.writeNumber("notification_count", counts.messageCount - counts.noticeCount)
                .writeNumber("highlight_count", counts.highlightCount);
        if (counts.noticeCount > 0) {
            output.writeNumber("org.dunmore.weft.notice_count", counts.noticeCount);
        }
    }
}
