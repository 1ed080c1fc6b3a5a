package org.dunmore.weft.federation.erasure;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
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

    /** The value is the position below which the room's log, which an earlier release stored, is not yet indexed. */
    private static final int UNINDEXED_ROW = 4;

    private static final int MAX_ROWS_PER_SLICE = 4096;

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
    private final Map<Recipient, NoticeSender> senders = new HashMap<>();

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
        byte[] markerKey = Table.PROOF_NOTICES.createKey();
        if (context.store().get(markerKey) == null) {
            context.rooms().getRooms().forEach(room -> storeUnindexedLength(room, room.getLength()));
            context.store().put(markerKey, new byte[0]);
        }
        for (Room room : context.rooms().getRooms()) {
            if (readUnindexedLength(room) > 0) {
                jobs.addJob(() -> indexSlice(room));
            } else {
                startRoom(room);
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

    /** Starts the notices for {@code serverName} again from the first, because it has lost data. */
    void repeatNotices(Room room, String serverName) {
        Recipient recipient = new Recipient(room, serverName);
        if (updatedFrontiers.containsKey(room) && isDeparted(recipient)) {
            Stream.of(CURSOR_ROW, OWN_CURSOR_ROW)
                    .map(rowType -> createCursorKey(recipient, rowType))
                    .filter(key -> context.store().get(key) != null)
                    .forEach(context.store()::delete);
            NoticeSender sender = senders.get(recipient);
            if (sender != null) {
                sender.cursorKey = new byte[0];
            }
            scheduleUpdate(room);
        }
    }

    /**
     * Passes {@code consumer} the notices for {@code serverName} of a few erasure events from {@code startPosition} on,
     * answered or not. Returns the position at which to continue, or 0 at the end.
     */
    int readNotices(Room room, String serverName, int startPosition, Consumer<ErasureReceipt> consumer) {
        List<Integer> positions = listEventPositions(room, startPosition, MAX_EVENTS_PER_SLICE);
        int removalPosition = positions.isEmpty() ? -1 : findRemovalPosition(new Recipient(room, serverName));
        if (removalPosition < 0) {
            return 0;
        }
        positions.forEach(position ->
                listNotices(room, room.getEvent(position), removalPosition).forEach(consumer));
        return positions.getLast() + 1;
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

    private void startRoom(Room room) {
        if (!listEventPositions(room, 0, 1).isEmpty()) {
            updatedFrontiers.put(room, -1);
            scheduleUpdate(room);
        }
    }

    /** Indexes the last unindexed rows of {@code room}, and returns whether more remain. */
    private boolean indexSlice(Room room) {
        int endPosition = readUnindexedLength(room);
        int startPosition = Math.max(0, endPosition - MAX_ROWS_PER_SLICE);
        for (int position = startPosition; position < endPosition; position++) {
            StoredEvent event = room.getEvent(position);
            if (event.isMerge() && event.getType().equals(EventTypes.ERASURE)) {
                context.store().put(createKey(room, EVENT_ROW, position), new byte[0]);
            }
        }
        storeUnindexedLength(room, startPosition);
        if (startPosition == 0) {
            startRoom(room);
        }
        return startPosition > 0;
    }

    private int readUnindexedLength(Room room) {
        return readPosition(createKey(room, UNINDEXED_ROW, 0));
    }

    private void storeUnindexedLength(Room room, int length) {
        storePosition(createKey(room, UNINDEXED_ROW, 0), length);
    }

    private int readPosition(byte[] key) {
        byte[] value = context.store().get(key);
        return value == null ? 0 : ByteReader.getInt(value, 0);
    }

    private void storePosition(byte[] key, int position) {
        context.store().put(key, new ByteWriter().writeInt(position).toByteArray());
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
                    .filter(recipient -> isDeparted(recipient) && !senders.containsKey(recipient))
                    .forEach(recipient -> jobs.addJob(senders.computeIfAbsent(recipient, NoticeSender::new)));
        }
        changedRooms.clear();
    }

    /** This server may have left too. It is then not at the top level, and sends only its own erasure events' notices. */
    private boolean isDeparted(Recipient recipient) {
        return !recipient.serverName.equals(context.getServerName())
                && !recipient.room.getServers().isJoined(recipient.serverName);
    }

    /** Returns the position of the recipient's last removal, or of its last event after a dropped join, or -1. */
    private int findRemovalPosition(Recipient recipient) {
        RoomServers servers = recipient.room.getServers();
        return isDeparted(recipient)
                ? servers.streamRemovalPositions(recipient.serverName)
                        .max()
                        .orElseGet(() -> servers.findLastPositionOfDroppedServer(recipient.serverName))
                : -1;
    }

    /** The recipient may read the past of {@code removalPosition}, and may not learn the ID of an event that follows it. */
    private List<ErasureReceipt> listNotices(Room room, StoredEvent erasureEvent, int removalPosition) {
        RoomView view = views.apply(room);
        if (view.isInPast(erasureEvent, removalPosition)) {
            return List.of();
        }
        StoredEvent removal = room.getEvent(removalPosition);
        return ErasureEvents.readProofs(erasureEvent.getBody()).stream()
                .filter(entry -> {
                    int position = room.findPosition(entry.targetId());
                    return position >= 0 && (position == removalPosition || !view.isInPast(removal, position));
                })
                .map(entry -> new ErasureReceipt(room.getId(), entry.targetId(), false, entry.proof()))
                .toList();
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

    private static byte[] createCursorKey(Recipient recipient, int rowType) {
        return Table.PROOF_NOTICES
                .startKey()
                .writeInt(recipient.room.getNumber())
                .writeInt(rowType)
                .writeString(recipient.serverName)
                .toByteArray();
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
                storePosition(cursorKey, nextCursor);
            }
            boolean isTopLevel = topLevelServers.includesServer(room, context.getServerName());
            cursorKey = createCursorKey(recipient, isTopLevel ? CURSOR_ROW : OWN_CURSOR_ROW);
            List<Integer> positions = listEventPositions(room, readPosition(cursorKey), MAX_EVENTS_PER_SLICE);
            // A cursor would pass the erasure events that are not yet indexed.
            int removalPosition =
                    positions.isEmpty() || readUnindexedLength(room) > 0 ? -1 : findRemovalPosition(recipient);
            if (removalPosition < 0) {
                senders.remove(recipient);
                return false;
            }
            for (int position : positions) {
                nextCursor = position + 1;
                StoredEvent event = room.getEvent(position);
                if (isTopLevel || isWrittenBy(event, context.getServerName())) {
                    for (ErasureReceipt notice : listNotices(room, event, removalPosition)) {
                        unansweredCount++;
                        outbox.addDelivery(new NoticeDelivery(notice), Delivery.Priority.BACKGROUND);
                    }
                }
                if (unansweredCount > 0) {
                    break;
                }
            }
            return unansweredCount == 0;
        }

        private boolean isWrittenBy(StoredEvent event, String serverName) {
            return room.getOrigin(event).getCertificate().name().equals(serverName);
        }

        private final class NoticeDelivery extends Delivery {
            private final ErasureReceipt notice;

            NoticeDelivery(ErasureReceipt notice) {
                super(Kind.ERASURE_NOTICE, recipient.serverName, notice.eventId());
                this.notice = notice;
            }

            /** For a recipient of an earlier release, the delivery stays pending until its upgrade. */
            @Override
            protected void sendMessage(Connection connection) {
                if (!isUnsupported(connection, Protocol.PROOF_NOTICES_FEATURE)) {
                    connection.sendMessage(notice);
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
