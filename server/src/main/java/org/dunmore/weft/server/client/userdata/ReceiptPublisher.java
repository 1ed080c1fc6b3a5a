package org.dunmore.weft.server.client.userdata;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.receipt.ReceiptGate;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.dunmore.weft.server.ServerContext;

/** Passes the public receipts of local users to the other servers: by name, or in a large room as counts. */
final class ReceiptPublisher {
    private static final long COUNT_DELAY_MILLIS = 10_000;

    private final ServerContext context;
    private final Receipts receipts;
    private final ReadGaps gaps;
    private final Function<Room, RoomView> views;
    private final Set<RoomId> scheduledRoomIds = new HashSet<>();

    /** The scheduled rooms in which a user has sent a receipt. */
    private final Set<RoomId> readRoomIds = new HashSet<>();

    ReceiptPublisher(ServerContext context, Receipts receipts, ReadGaps gaps, Function<Room, RoomView> views) {
        this.context = context;
        this.receipts = receipts;
        this.gaps = gaps;
        this.views = views;
        context.feed().addStateListener(this::handleStateChange);
        // A stop may have ended the timer of any count.
        context.rooms().getRooms().forEach(this::handleStateChange);
    }

    /** A change of the members can change a count, or whether the room has counts or names. */
    private void handleStateChange(Room room) {
        if (room.getStateGraph().getCommittedEventCount() > ReceiptGate.MAX_NAMED_READERS) {
            scheduleReview(room, /* awaitsRows= */ true);
        }
    }

    /** {@code newGap} is empty, or has the end and the start of a gap that this receipt is the first to cover. */
    void publishReceipt(Room room, String userId, List<ReadRange> newGap) {
        // A server that joins later gets the stored receipt.
        if (!room.getServers().isFederated()) {
            return;
        }
        if (ReceiptGate.namesReaders(room)) {
            publishName(room, userId, newGap);
        } else {
            scheduleReview(room, /* awaitsRows= */ false);
        }
    }

    private void publishName(Room room, String userId, List<ReadRange> newGap) {
        findLongestPrefix(room, userId)
                .map(prefix -> Stream.concat(
                        Stream.of(prefix.toRange(views.apply(room))), streamGapRanges(room, userId, newGap)))
                .ifPresent(ranges -> publishRanges(room, userId, ranges.toList()));
    }

    /** Returns the end and the start of the user's last gap, and the end of the one before, as far as they exist. */
    private Stream<ReadRange> streamGapRanges(Room room, String userId, List<ReadRange> newGap) {
        ReadReceipt previous = context.gateway().getReceipts().findReceipt(room, userId);
        List<ReadRange> signedRanges = previous == null
                ? List.of()
                : previous.ranges().stream().skip(1).toList();
        // After a data loss, the signed receipt can name a gap that is not stored yet, and events that the room lacks.
        int signedEndPosition = signedRanges.stream()
                .limit(1)
                .flatMap(range -> range.heads().stream())
                .mapToInt(room::findPosition)
                .map(position -> position < 0 ? Integer.MAX_VALUE : position)
                .max()
                .orElse(-1);
        List<ReadGaps.Gap> storedGaps = gaps.loadUserGaps(room, userId);
        long unsignedCount = storedGaps.stream()
                .filter(gap -> gap.headPositions().stream().anyMatch(head -> head > signedEndPosition))
                .count();
        if (unsignedCount <= (newGap.isEmpty() ? 0 : 1)) {
            return newGap.isEmpty()
                    ? signedRanges.stream()
                    : Stream.concat(newGap.stream(), signedRanges.stream().limit(1));
        }
        // These gaps were stored while the room was too large for names.
        ReadGaps.Gap last = storedGaps.getLast();
        return Stream.concat(
                Stream.of(
                        last.toEndRange(room),
                        new ReadPrefix(0, true, last.afterPosition()).toRange(views.apply(room))),
                storedGaps.reversed().stream().skip(1).limit(1).map(gap -> gap.toEndRange(room)));
    }

    private void publishRanges(Room room, String subject, List<ReadRange> ranges) {
        ReceiptGate gate = context.gateway().getReceipts();
        ReadReceipt published = gate.findReceipt(room, subject);
        if (!ranges.equals(published == null ? List.of() : published.ranges())) {
            gate.publishReceipt(room, subject, ranges);
        }
    }

    /** With {@code awaitsRows}, the review waits while receipts may be returning after a data loss. */
    private void scheduleReview(Room room, boolean awaitsRows) {
        if (!awaitsRows) {
            readRoomIds.add(room.getId());
        }
        if (scheduledRoomIds.add(room.getId())) {
            var _ = context.eventLoop().schedule(() -> reviewRoom(room), COUNT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Publishes what differs from the present receipts of the joined local users. */
    private void reviewRoom(Room room) {
        scheduledRoomIds.remove(room.getId());
        boolean isRead = readRoomIds.remove(room.getId());
        if (room.isDeleted()
                || !room.getServers().isFederated()
                || !room.getServers().isJoined(context.serverName())) {
            return;
        }
        if (!context.commitGate().isStorageAvailable()
                || (!isRead && context.gateway().getServerLog().mayLackRows())) {
            scheduleReview(room, !isRead);
        } else if (ReceiptGate.namesReaders(room)) {
            streamLocalReaders(room).forEach(userId -> publishName(room, userId, List.of()));
        } else {
            publishCounts(room);
        }
    }

    private Stream<String> streamLocalReaders(Room room) {
        return receipts.listJoinedReaders(room).stream()
                .filter(userId -> Identifiers.isUserOfServer(userId, context.serverName()));
    }

    private void publishCounts(Room room) {
        List<ReadPrefix> prefixes = streamLocalReaders(room)
                .flatMap(userId -> findLongestPrefix(room, userId).stream())
                .toList();
        List<ReadRange> ranges = groupPrefixes(prefixes).stream()
                .map(group -> group.toRange(views.apply(room)))
                .toList();
        publishRanges(room, context.serverName(), ranges);
    }

    /** Divides users into at most {@link ReadReceipt#MAX_RANGES} groups, each with what all of its users have read. */
    static List<ReadPrefix> groupPrefixes(List<ReadPrefix> userPrefixes) {
        List<ReadPrefix> prefixes = userPrefixes.stream()
                .sorted(Comparator.comparingInt(ReadPrefix::position).reversed())
                .toList();
        List<ReadPrefix> groups = new ArrayList<>();
        int startIndex = 0;
        while (startIndex < prefixes.size()) {
            // The first group has only those who have read the most, so that the count of the newest message is exact.
            int endIndex = startIndex
                    + (groups.isEmpty()
                            ? 1
                            : Math.ceilDiv(prefixes.size() - startIndex, ReadReceipt.MAX_RANGES - groups.size()));
            int position = prefixes.get(endIndex - 1).position();
            while (endIndex < prefixes.size() && prefixes.get(endIndex).position() == position) {
                endIndex++;
            }
            boolean coversThreads =
                    prefixes.subList(startIndex, endIndex).stream().allMatch(ReadPrefix::coversThreads);
            groups.add(new ReadPrefix(endIndex - startIndex, coversThreads, position));
            startIndex = endIndex;
        }
        return groups;
    }

    private Optional<ReadPrefix> findLongestPrefix(Room room, String userId) {
        return receipts.streamPublicPrefixes(room, userId)
                .max(Comparator.comparingInt(ReadPrefix::position).thenComparing(ReadPrefix::coversThreads));
    }
}
