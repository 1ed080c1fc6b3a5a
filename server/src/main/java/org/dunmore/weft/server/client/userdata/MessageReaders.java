package org.dunmore.weft.server.client.userdata;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.wire.ReadReceipt;
import tools.jackson.databind.node.ObjectNode;

/** Tells who has read the messages of one room, by the public receipts and seen records at the time of its creation. */
public final class MessageReaders {
    /** {@code count} includes the users whom the other servers of a large room do not name. Neither has the sender. */
    public record Readers(List<String> userIds, long count) {}

    private final RoomView view;
    private final Room room;
    private final Map<String, ReadAccess> accessByUser = new HashMap<>();
    private final Map<String, List<ReadPrefix>> prefixesByUser = new TreeMap<>();
    private final Map<String, List<ReadPrefix>> prefixesByServer;
    private final Map<String, List<ReadGaps.Gap>> gapsByUser;
    private final Map<String, List<SeenRun>> runsByUser = new HashMap<>();

    MessageReaders(
            RoomView view,
            Receipts receipts,
            Map<String, List<ReadPrefix>> prefixesByServer,
            Map<String, List<ReadGaps.Gap>> gapsByUser,
            List<ReadReceipt> seenRecords) {
        this.gapsByUser = gapsByUser;
        this.view = view;
        room = view.getRoom();
        this.prefixesByServer = prefixesByServer;
        receipts.listJoinedReaders(room)
                .forEach(userId -> prefixesByUser.put(
                        userId, receipts.streamPublicPrefixes(room, userId).toList()));
        for (ReadReceipt record : seenRecords) {
            String userId = record.getReaderName();
            if (room.getCurrentState().getMembership(userId) == Membership.JOIN) {
                prefixesByUser.putIfAbsent(userId, List.of());
                runsByUser.put(userId, SeenRun.decodeRuns(room, record));
            }
        }
    }

    public Readers findReaders(StoredEvent event) {
        // A receipt does not tell whether it has passed the event while a seal hid it.
        if (view.wasVoid(event)) {
            return new Readers(List.of(), 0);
        }
        Predicate<ReadPrefix> coversEvent = createCoverageTest(event);
        String sender = event.getSender();
        List<String> userIds = prefixesByUser.keySet().stream()
                .filter(userId -> !userId.equals(sender)
                        && (hasReceipt(userId, event, coversEvent)
                                || getRuns(userId).stream().anyMatch(run -> run.containsEvent(view, event)))
                        && isAddressee(userId, event))
                .toList();
        Map<String, Long> countsByServer = new HashMap<>();
        userIds.forEach(userId -> countsByServer.merge(Identifiers.getServerName(userId), 1L, Long::sum));
        prefixesByServer.forEach((serverName, prefixes) -> {
            long claimedCount = prefixes.stream()
                    .filter(coversEvent)
                    .mapToLong(ReadPrefix::readerCount)
                    .sum();
            // A count does not tell whether it includes the sender, so it is taken to.
            long count = Math.min(claimedCount, room.getServers().countJoinedUsers(serverName))
                    - (Identifiers.isUserOfServer(sender, serverName) ? 1 : 0);
            countsByServer.merge(serverName, Math.max(0, count), Math::max);
        });
        return new Readers(
                userIds,
                countsByServer.values().stream().mapToLong(Long::longValue).sum());
    }

    List<SeenRun> getRuns(String userId) {
        return runsByUser.getOrDefault(userId, List.of());
    }

    /** Returns whether a public receipt of the user covers {@code event} outside its gaps. */
    boolean hasReceipt(String userId, StoredEvent event) {
        // The first test avoids reading the content of an event that follows the receipt.
        return hasReceipt(userId, event, prefix -> prefix.coversEvent(event.getPosition(), false))
                && hasReceipt(userId, event, createCoverageTest(event));
    }

    private boolean hasReceipt(String userId, StoredEvent event, Predicate<ReadPrefix> coversEvent) {
        return prefixesByUser.getOrDefault(userId, List.of()).stream().anyMatch(coversEvent)
                && gapsByUser.getOrDefault(userId, List.of()).stream().noneMatch(gap -> gap.containsEvent(view, event));
    }

    private static Predicate<ReadPrefix> createCoverageTest(StoredEvent event) {
        ObjectNode content = Json.parseObject(event.getLocalBody().content());
        boolean isInThread = content != null
                && content.path("m.relates_to").path("rel_type").stringValue("").equals("m.thread");
        return prefix -> prefix.coversEvent(event.getPosition(), isInThread);
    }

    /**
     * A receipt covers all earlier events, also those that are hidden from its user or were never unread for them. An event
     * that is concurrent with the join was unread, wherever it is in this server's log.
     */
    boolean isAddressee(String userId, StoredEvent event) {
        ReadAccess access = accessByUser.computeIfAbsent(userId, view::getAccess);
        StateEvent join = access.findLatestJoin();
        return join != null
                && access.canSee(event.getPosition())
                && !view.isInPast(event, Memberships.findUnreadStartPosition(view, join));
    }
}
