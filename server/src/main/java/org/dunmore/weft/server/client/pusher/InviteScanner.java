package org.dunmore.weft.server.client.pusher;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import tools.jackson.databind.node.ObjectNode;

/** Queues one notification for each invite to a room whose log this server does not follow. */
final class InviteScanner {
    private static final String EVENT_IDS = "event_ids";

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
        if (!context.commitGate().isStorageAvailable()) {
            return;
        }
        ObjectNode stored = Objects.requireNonNullElseGet(pushedInvites.find(userId), JsonFields::createObject);
        Set<String> pushedIds = Set.copyOf(new JsonFields(stored).getStrings(EVENT_IDS));
        ObjectNode row = JsonFields.createObject();
        for (RoomGateway.RemoteInvite invite : context.gateway().getInvites(userId)) {
            String eventId = invite.eventId().toString();
            row.withArrayProperty(EVENT_IDS).add(eventId);
            if (!pushedIds.contains(eventId)) {
                sender.queueEvents(userId, invite.roomId(), List.of(), eventId);
            }
        }
        if (!row.equals(stored)) {
            pushedInvites.put(row, userId);
        }
    }
}
