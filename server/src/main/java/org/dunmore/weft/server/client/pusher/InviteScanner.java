package org.dunmore.weft.server.client.pusher;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import tools.jackson.databind.node.ObjectNode;

/** Queues one notification for each invite, which may arrive from the inviter's server, in the room's log, or both. */
final class InviteScanner {
    private static final String EVENT_IDS = "event_ids";

    /** The number of remembered invites of a user besides those that the gateway lists. */
    private static final int MAX_EARLIER_INVITES = 256;

    private final ServerContext context;
    private final Pushers pushers;
    private final PushSender sender;
    private final JsonTable pushedInvites;

    InviteScanner(ServerContext context, Pushers pushers, PushSender sender) {
        this.context = context;
        this.pushers = pushers;
        this.sender = sender;
        pushedInvites = new JsonTable(context.store(), Table.PUSHED_INVITES);
    }

    void startScanning() {
        pushers.addChangeListener(this::scheduleScan);
        context.gateway().addInviteListener(this::scheduleScan);
        pushers.getUserIds().forEach(this::scheduleScan);
    }

    private void scheduleScan(String userId) {
        if (pushers.getUserIds().contains(userId)) {
            context.eventLoop().execute(() -> scanInvites(userId));
        }
    }

    private void scanInvites(String userId) {
        // A pusher can return from the server log before its device does.
        if (context.commitGate().isStorageAvailable()
                && !pushers.listPushers(userId).isEmpty()) {
            queueInvites(userId, Map.of());
        }
    }

    /** Queues each new one of the gateway's invites and of {@code loggedInvites}, which maps event IDs to rooms. */
    void queueInvites(String userId, Map<String, RoomId> loggedInvites) {
        Map<String, RoomId> invites = new LinkedHashMap<>(loggedInvites);
        context.gateway()
                .getInvites(userId)
                .forEach(invite -> invites.put(invite.eventId().toString(), invite.roomId()));
        ObjectNode row = Objects.requireNonNullElseGet(pushedInvites.find(userId), JsonFields::createObject);
        Set<String> pushedIds = new LinkedHashSet<>(new JsonFields(row).getStrings(EVENT_IDS));
        if (pushedIds.containsAll(invites.keySet())) {
            return;
        }
        invites.forEach((eventId, roomId) -> {
            if (!pushedIds.remove(eventId)) {
                sender.queueEvents(userId, _ -> true, roomId, List.of(), List.of(eventId));
            }
        });
        Stream.concat(invites.keySet().stream(), pushedIds.stream().limit(MAX_EARLIER_INVITES))
                .forEach(row.putArray(EVENT_IDS)::add);
        pushedInvites.put(row, userId);
    }
}
