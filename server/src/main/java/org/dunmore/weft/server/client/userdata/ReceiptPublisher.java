package org.dunmore.weft.server.client.userdata;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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
    private final Function<Room, RoomView> views;
    private final Set<RoomId> scheduledRoomIds = new HashSet<>();

    ReceiptPublisher(ServerContext context, Receipts receipts, Function<Room, RoomView> views) {
        this.context = context;
        this.receipts = receipts;
        this.views = views;
    }

    void publishReceipt(Room room, String userId) {
        // A server that joins later gets the stored receipt.
        if (!room.getServers().isFederated()) {
            return;
        }
        if (ReceiptGate.namesReaders(room)) {
            findLongestPrefix(room, userId)
                    .ifPresent(prefix -> context.gateway()
                            .getReceipts()
                            .publishReceipt(room, userId, List.of(prefix.toRange(views.apply(room)))));
        } else if (scheduledRoomIds.add(room.getId())) {
            var _ = context.eventLoop().schedule(() -> publishCounts(room), COUNT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void publishCounts(Room room) {
        scheduledRoomIds.remove(room.getId());
        if (room.isDeleted() || !context.commitGate().isStorageAvailable()) {
            return;
        }
        List<ReadPrefix> prefixes = receipts.listJoinedReaders(room).stream()
                .filter(userId -> Identifiers.isUserOfServer(userId, context.serverName()))
                .flatMap(userId -> findLongestPrefix(room, userId).stream())
                .toList();
        List<ReadRange> ranges = groupPrefixes(prefixes).stream()
                .map(group -> group.toRange(views.apply(room)))
                .toList();
        context.gateway().getReceipts().publishReceipt(room, context.serverName(), ranges);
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
