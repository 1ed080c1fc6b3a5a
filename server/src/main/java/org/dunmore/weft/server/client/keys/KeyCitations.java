package org.dunmore.weft.server.client.keys;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.federation.mailbox.MailboxGateway;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import tools.jackson.databind.node.ObjectNode;

/**
 * Lets room keys reach clients before the events that need them, although the two take different paths. An encrypted event
 * cites its sender's unacknowledged payloads, and a server that lacks one withholds the room from /sync for a limited time.
 */
public final class KeyCitations {
    private static final String PROPERTY = "org.dunmore.weft.pending_keys";
    public static final String ENCRYPTED_TYPE = EventTypes.ENCRYPTED;
    private static final int MAX_CACHED_SENDERS = 16_384;
    private static final long MAX_WAIT_MILLIS = 5000;

    /** After a timeout the room is served for this long, so that no member can withhold it forever. */
    private static final long PAUSE_MILLIS = 5000;

    private static final long POLL_MILLIS = 20;

    private final ServerContext context;
    private final MailboxGateway mailbox;
    private final Consumer<Room> roomWaker;
    private final Map<RoomSender, Long> lastCitedIds = new LruMap<>(MAX_CACHED_SENDERS);
    private final Map<Room, Wait> waits = new HashMap<>();

    private record RoomSender(int roomNumber, String senderId) {}

    /** {@code payloadIds} has the last cited payload of each origin. */
    private record Wait(long deadlineMillis, Map<String, Long> payloadIds) {}

    KeyCitations(ServerContext context, Consumer<Room> roomWaker) {
        this.context = context;
        this.roomWaker = roomWaker;
        mailbox = context.gateway().getMailbox();
        context.rooms().addTypeListener(ENCRYPTED_TYPE, this::handleEvent);
    }

    /** Adds to the {@code content} of an encrypted event those payloads that no earlier event of the sender in the room cites. */
    public void addCitations(Room room, String senderId, String type, ObjectNode content) {
        if (!type.equals(ENCRYPTED_TYPE)) {
            return;
        }
        RoomSender sender = new RoomSender(room.getNumber(), senderId);
        long lastCitedId = lastCitedIds.getOrDefault(sender, 0L);
        ObjectNode citations = content.putObject(PROPERTY);
        for (String serverName : room.getServers().getJoinedServers()) {
            long payloadId = mailbox.findLastPendingPayload(senderId, serverName);
            if (payloadId > lastCitedId) {
                citations.put(serverName, Long.toString(payloadId));
                lastCitedIds.merge(sender, payloadId, Math::max);
            }
        }
        if (citations.isEmpty() || JsonFields.serializeValue(content).length > EventBody.MAX_CONTENT_BYTES) {
            content.remove(PROPERTY);
        }
    }

    boolean withholdsRoom(Room room) {
        Wait wait = waits.get(room);
        return wait != null && context.time().getMonotonicMillis() < wait.deadlineMillis;
    }

    private void handleEvent(Room room, StoredEvent event) {
        if (!new String(event.getBody().content(), StandardCharsets.ISO_8859_1).contains(PROPERTY)) {
            return;
        }
        long payloadId = Contents.parseContent(event.getBody())
                .path(PROPERTY)
                .path(context.serverName())
                .asLong(0);
        String origin = Identifiers.getServerName(event.getSender());
        if (payloadId <= 0 || mailbox.hasAppliedPayload(origin, payloadId)) {
            return;
        }
        if (waits.isEmpty()) {
            scheduleCheck();
        }
        waits.computeIfAbsent(
                        room, _ -> new Wait(context.time().getMonotonicMillis() + MAX_WAIT_MILLIS, new HashMap<>()))
                .payloadIds
                .put(origin, payloadId);
    }

    private void scheduleCheck() {
        var _ = context.eventLoop().schedule(this::checkWaits, POLL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void checkWaits() {
        long now = context.time().getMonotonicMillis();
        Map.copyOf(waits).forEach((room, wait) -> {
            boolean hasTimedOut = now >= wait.deadlineMillis;
            if (wait.payloadIds
                            .entrySet()
                            .removeIf(
                                    cited -> hasTimedOut || mailbox.hasAppliedPayload(cited.getKey(), cited.getValue()))
                    && wait.payloadIds.isEmpty()
                    && !room.isDeleted()) {
                roomWaker.accept(room);
            }
            if (hasTimedOut ? now >= wait.deadlineMillis + PAUSE_MILLIS : wait.payloadIds.isEmpty()) {
                waits.remove(room);
            }
        });
        if (!waits.isEmpty()) {
            scheduleCheck();
        }
    }
}
