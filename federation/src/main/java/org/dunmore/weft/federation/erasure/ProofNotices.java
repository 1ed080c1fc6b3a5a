package org.dunmore.weft.federation.erasure;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Answer;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;

/**
 * Sends the proofs of erasure events to the servers that have left the room, which may not read those events. Each member
 * does so for its own erasure events, and the {@link TopLevelServers} for all.
 */
final class ProofNotices {
    /** The key ends with the position of an erasure event. */
    private static final int EVENT_ROW = 0;

    /** The key ends with a recipient's name. The value is the position below which it needs no further notice. */
    private static final int CURSOR_ROW = 1;

    /** As {@link #CURSOR_ROW}, for this server's own erasure events only. */
    private static final int OWN_CURSOR_ROW = 2;

    /** The key ends with the position of an event that a received notice has erased. */
    private static final int RECEIVED_ROW = 3;

    /** Bounds the rate at which a room's servers are listed. */
    private static final long UPDATE_DELAY_MILLIS = 5000;

    private static final int MAX_EVENTS_PER_SLICE = 32;

    private record Recipient(Room room, String serverName) {}

    private final NodeContext context;
    private final Outbox outbox;
    private final BackgroundJobs jobs;
    private final Function<Room, RoomView> views;
    private final TopLevelServers topLevelServers;
    private final Alarm alarm;

    /** For each room with an erasure event, the frontier at its last update, or -1 after a new erasure event. */
    private final Map<Room, Integer> updatedFrontiers = new HashMap<>();

    private final Set<Room> changedRooms = new LinkedHashSet<>();
    private final Set<Recipient> activeRecipients = new HashSet<>();

    ProofNotices(
            NodeContext context,
            Outbox outbox,
            BackgroundJobs jobs,
            Function<Room, RoomView> views,
            TopLevelServers topLevelServers) {
        this.context = context;
        this.outbox = outbox;
        this.jobs = jobs;
        this.views = views;
        this.topLevelServers = topLevelServers;
        alarm = new Alarm(context.scheduler(), this::updateRooms);
    }

    void startSending() {
        for (Room room : context.rooms().getRooms()) {
            if (!listEventPositions(room, 0, 1).isEmpty()) {
                updatedFrontiers.put(room, -1);
                scheduleUpdate(room);
            }
        }
        context.rooms().addTypeListener(EventTypes.ERASURE, (room, event) -> {
            if (event.isMerge()) {
                context.store().put(createKey(room, EVENT_ROW, event.getPosition()), new byte[0]);
                updatedFrontiers.put(room, -1);
            }
        });
        context.rooms().addAppendListener(room -> {
            Integer frontier = updatedFrontiers.get(room);
            if (frontier != null && frontier != room.getCurrentFrontier()) {
                scheduleUpdate(room);
            }
        });
    }

    void recordReceived(Room room, int position) {
        context.store().put(createKey(room, RECEIVED_ROW, position), new byte[0]);
    }

    void removeReceived(Room room, int position) {
        context.store().delete(createKey(room, RECEIVED_ROW, position));
    }

    /** An honest sender has the proof from an erasure event, so a server that has left writes none until it rejoins. */
    boolean postponesPublication(Room room, int position) {
        return !room.getServers().isJoined(context.getServerName())
                && context.store().get(createKey(room, RECEIVED_ROW, position)) != null;
    }

    private void scheduleUpdate(Room room) {
        changedRooms.add(room);
        alarm.wakeAfter(UPDATE_DELAY_MILLIS);
    }

    private void updateRooms() {
        for (Room room : changedRooms) {
            updatedFrontiers.put(room, room.getCurrentFrontier());
            room.getChains().getOrigins().stream()
                    .map(origin -> new Recipient(room, origin.getCertificate().name()))
                    .filter(recipient -> isDeparted(recipient) && activeRecipients.add(recipient))
                    .forEach(recipient -> jobs.addJob(new NoticeSender(recipient)));
        }
        changedRooms.clear();
    }

    /** This server may have left too. It is then not at the top level, and sends only its own erasure events' notices. */
    private boolean isDeparted(Recipient recipient) {
        return !recipient.serverName.equals(context.getServerName())
                && !recipient.room.getServers().isJoined(recipient.serverName);
    }

    private List<Integer> listEventPositions(Room room, int startPosition, int maxCount) {
        return context
                .store()
                .listKeys(
                        createKey(room, EVENT_ROW, startPosition),
                        Table.PROOF_NOTICES.createKey(room.getNumber(), EVENT_ROW + 1),
                        maxCount)
                .stream()
                .map(key -> Table.getKeyPart(key, 2))
                .toList();
    }

    private static byte[] createKey(Room room, int rowType, int position) {
        return Table.PROOF_NOTICES.createKey(room.getNumber(), rowType, position);
    }

    /** Sends one recipient the proofs of one erasure event at a time. */
    private final class NoticeSender implements BackgroundJobs.Job {
        private final Recipient recipient;
        private final Room room;
        private int unansweredCount;

        /** The cursor that is stored once all notices are answered. Its key is empty if there is none. */
        private byte[] cursorKey = {};

        private int nextCursor;

        NoticeSender(Recipient recipient) {
            this.recipient = recipient;
            room = recipient.room;
        }

        @Override
        public boolean runSlice() {
            if (cursorKey.length > 0) {
                context.store()
                        .put(cursorKey, new ByteWriter().writeInt(nextCursor).toByteArray());
            }
            boolean isTopLevel = topLevelServers.includesServer(room, context.getServerName());
            cursorKey = Table.PROOF_NOTICES
                    .startKey()
                    .writeInt(room.getNumber())
                    .writeInt(isTopLevel ? CURSOR_ROW : OWN_CURSOR_ROW)
                    .writeString(recipient.serverName)
                    .toByteArray();
            byte[] value = context.store().get(cursorKey);
            List<Integer> positions =
                    listEventPositions(room, value == null ? 0 : ByteReader.getInt(value, 0), MAX_EVENTS_PER_SLICE);
            int removalPosition = positions.isEmpty() || !isDeparted(recipient)
                    ? -1
                    : room.getServers()
                            .streamRemovalPositions(recipient.serverName)
                            .max()
                            .orElseGet(() -> room.getServers().findLastPositionOfDroppedServer(recipient.serverName));
            if (removalPosition < 0) {
                activeRecipients.remove(recipient);
                return false;
            }
            for (int position : positions) {
                nextCursor = position + 1;
                StoredEvent event = room.getEvent(position);
                if ((isTopLevel || isWrittenBy(event, context.getServerName()))
                        && !views.apply(room).isInPast(event, removalPosition)) {
                    sendNotices(event, room.getEvent(removalPosition));
                    break;
                }
            }
            return unansweredCount == 0;
        }

        /** The recipient may not learn the ID of an event that follows its removal, or its last event after a dropped join. */
        private void sendNotices(StoredEvent erasureEvent, StoredEvent removal) {
            for (ErasureEvents.ProofEntry entry : ErasureEvents.readProofs(erasureEvent.getBody())) {
                int position = room.findPosition(entry.targetId());
                if (position >= 0
                        && (position == removal.getPosition()
                                || !views.apply(room).isInPast(removal, position))) {
                    unansweredCount++;
                    outbox.addDelivery(new NoticeDelivery(entry), Delivery.Priority.BACKGROUND);
                }
            }
        }

        private boolean isWrittenBy(StoredEvent event, String serverName) {
            return room.getOrigin(event).getCertificate().name().equals(serverName);
        }

        private final class NoticeDelivery extends Delivery {
            private final ErasureProof proof;

            NoticeDelivery(ErasureEvents.ProofEntry entry) {
                super(Kind.ERASURE_NOTICE, recipient.serverName, entry.targetId());
                proof = entry.proof();
            }

            /** A recipient of an earlier release is sent the notice again after the next start. */
            @Override
            protected void sendMessage(Connection connection) {
                if (isUnsupported(connection, Protocol.PROOF_NOTICES_FEATURE)) {
                    outbox.cancelDelivery(this);
                } else {
                    connection.sendMessage(new ErasureReceipt(room.getId(), eventId, false, proof));
                }
            }

            @Override
            protected boolean handleAnswer(Answer answer) {
                boolean isSettled = answer instanceof ErasureReceipt receipt && receipt.settled();
                if (isSettled && --unansweredCount == 0) {
                    jobs.addJob(NoticeSender.this);
                }
                return isSettled;
            }
        }
    }
}
