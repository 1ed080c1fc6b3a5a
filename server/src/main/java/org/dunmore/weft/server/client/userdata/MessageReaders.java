package org.dunmore.weft.server.client.userdata;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import tools.jackson.databind.node.ObjectNode;

/** Tells who has read the messages of one room, by the public receipts at the time of its creation. */
public final class MessageReaders {
    /** {@code count} includes the users whom the other servers of a large room do not name. Neither has the sender. */
    public record Readers(List<String> userIds, long count) {}

    private final RoomView view;
    private final Room room;
    private final Map<String, ReadAccess> accessByUser = new HashMap<>();
    private final Map<String, List<ReadPrefix>> prefixesByUser = new TreeMap<>();
    private final Map<String, List<ReadPrefix>> prefixesByServer;
    private final Map<String, List<ReadGaps.Gap>> gapsByUser;

    MessageReaders(
            RoomView view,
            Receipts receipts,
            Map<String, List<ReadPrefix>> prefixesByServer,
            Map<String, List<ReadGaps.Gap>> gapsByUser) {
        this.gapsByUser = gapsByUser;
        this.view = view;
        room = view.getRoom();
        this.prefixesByServer = prefixesByServer;
        receipts.listJoinedReaders(room)
                .forEach(userId -> prefixesByUser.put(
                        userId, receipts.streamPublicPrefixes(room, userId).toList()));
    }

    public Readers findReaders(StoredEvent event) {
        // A receipt does not tell whether it has passed the event while a seal hid it.
        if (view.wasVoid(event)) {
            return new Readers(List.of(), 0);
        }
        ObjectNode content = Json.parseObject(event.getLocalBody().content());
        boolean isInThread = content != null
                && content.path("m.relates_to").path("rel_type").stringValue("").equals("m.thread");
        Predicate<ReadPrefix> coversEvent = prefix -> prefix.coversEvent(event.getPosition(), isInThread);
        String sender = event.getSender();
        List<String> userIds = prefixesByUser.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(sender)
                        && entry.getValue().stream().anyMatch(coversEvent)
                        && isAddressee(entry.getKey(), event)
                        && gapsByUser.getOrDefault(entry.getKey(), List.of()).stream()
                                .noneMatch(gap -> gap.containsEvent(view, event)))
                .map(Map.Entry::getKey)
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

    /**
     * A receipt covers all earlier events, also those that are hidden from its user or were never unread for them. An event
     * that is concurrent with the join was unread, wherever it is in this server's log.
     */
    private boolean isAddressee(String userId, StoredEvent event) {
        ReadAccess access = accessByUser.computeIfAbsent(userId, view::getAccess);
        StateEvent join = access.findLatestJoin();
        return join != null
                && access.canSee(event.getPosition())
                && !view.isInPast(event, Memberships.findUnreadStartPosition(view, join));
    }
}
