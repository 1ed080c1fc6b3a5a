package org.dunmore.weft.federation.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.invite.StrippedState;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Offers a server the kick or ban of its last user, because a room's links reach only servers that are joined. Entries are
 * stored, so they outlast splits and restarts.
 */
public final class RemovalDelivery {
    /** Limits how often the current state of a room is resolved for this class. */
    private static final long EXAMINATION_DELAY_MILLIS = 500;

    private final NodeContext context;
    private final Outbox outbox;
    private final Map<RoomId, RoomEntries> entriesByRoom = new HashMap<>();

    public RemovalDelivery(NodeContext context, Outbox outbox) {
        this.context = context;
        this.outbox = outbox;
    }

    public void startDelivery() {
        context.store().scanPrefix(Table.OUTBOX.createKey(), (key, _) -> {
            Room room = context.rooms().findRoom(Table.getKeyPart(key, 0));
            if (room != null) {
                addEntry(room, Table.getKeyPart(key, 1));
            }
            return true;
        });
        context.rooms().addTypeListener(EventTypes.MEMBER, this::handleMemberEvent);
        context.rooms().addDeletionListener(room -> {
            RoomEntries entries = entriesByRoom.remove(room.getId());
            if (entries != null) {
                entries.newPositions.clear();
                List.copyOf(entries.offersByPosition.keySet()).forEach(entries::removeEntry);
            }
        });
        context.rooms().addAppendListener(room -> {
            RoomEntries entries = entriesByRoom.get(room.getId());
            if (entries != null) {
                entries.alarm.wakeAfter(EXAMINATION_DELAY_MILLIS);
            }
        });
    }

    private void handleMemberEvent(Room room, StoredEvent event) {
        String userId = event.getPackedBody().stateKey();
        if (userId != null
                && !Identifiers.isUserOfServer(userId, context.getServerName())
                && Identifiers.isUserOfServer(event.getSender(), context.getServerName())) {
            context.store().put(Table.OUTBOX.createKey(room.getNumber(), event.getPosition()), new byte[0]);
            addEntry(room, event.getPosition());
        }
    }

    private void addEntry(Room room, int position) {
        RoomEntries entries = entriesByRoom.computeIfAbsent(room.getId(), _ -> new RoomEntries(room));
        entries.newPositions.add(position);
        entries.alarm.wakeNow();
    }

    private final class RoomEntries {
        final Room room;
        final Alarm alarm = new Alarm(context.scheduler(), this::examineEntries);
        final List<Integer> newPositions = new ArrayList<>();
        final Map<Integer, Delivery> offersByPosition = new LinkedHashMap<>();
        int examinedVersion;

        RoomEntries(Room room) {
            this.room = room;
        }

        private void examineEntries() {
            RoomServers servers = room.getServers();
            List<Integer> positions = new ArrayList<>(newPositions);
            newPositions.clear();
            if (servers.getVersion() != examinedVersion) {
                examinedVersion = servers.getVersion();
                positions.addAll(offersByPosition.keySet());
            }
            Map<String, List<Integer>> removalPositions = new HashMap<>();
            for (int position : positions) {
                StoredEvent event = room.getEvent(position);
                String serverName = Identifiers.getServerName(
                        requireNonNull(event.getPackedBody().stateKey()));
                if (StrippedState.isInvite(event.getBody())
                        || servers.isJoined(serverName)
                        || !removalPositions
                                .computeIfAbsent(
                                        serverName,
                                        name -> servers.streamRemovalPositions(name)
                                                .boxed()
                                                .toList())
                                .contains(position)) {
                    removeEntry(position);
                } else if (!offersByPosition.containsKey(position)) {
                    Delivery offer =
                            new OfferDelivery(room.getId(), event.getId(), serverName, _ -> removeEntry(position));
                    offersByPosition.put(position, offer);
                    outbox.addDelivery(offer, Delivery.Priority.BACKGROUND);
                }
            }
            if (offersByPosition.isEmpty()) {
                entriesByRoom.remove(room.getId(), this);
            }
        }

        private void removeEntry(int position) {
            Delivery offer = offersByPosition.remove(position);
            if (offer != null) {
                outbox.cancelDelivery(offer);
            }
            context.store().delete(Table.OUTBOX.createKey(room.getNumber(), position));
        }
    }
}
