package org.dunmore.weft.federation.erasure;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.MembershipChanges;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.admission.Backoff;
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

    /**
     * The key ends with a recipient's name. The value is the position below which it needs no further notice, and the
     * position of its newest membership change at that time. A newer change invalidates the row.
     */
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

    private static final long MIN_RETRY_MILLIS = 2000;
    private static final long MAX_RETRY_MILLIS = 300_000;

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
    private final Map<Room, MembershipChanges> membershipChanges = new HashMap<>();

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
        Recipient recipient = new Recipient(room, serverName);
        if (positions.isEmpty() || !isDeparted(recipient)) {
            return 0;
        }
        MembershipChanges.Summary changes = summarizeChanges(room, serverName);
        if (changes.lastEvents().isEmpty()) {
            return 0;
        }
        positions.forEach(
                position -> listNotices(room, room.getEvent(position), changes).forEach(consumer));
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
        byte[] value = context.store().get(createKey(room, UNINDEXED_ROW, 0));
        return value == null ? 0 : ByteReader.getInt(value, 0);
    }

    private void storeUnindexedLength(Room room, int length) {
        context.store()
                .put(
                        createKey(room, UNINDEXED_ROW, 0),
                        new ByteWriter().writeInt(length).toByteArray());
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
                    .filter(this::isDeparted)
                    .forEach(recipient -> jobs.addJob(senders.computeIfAbsent(recipient, NoticeSender::new)));
        }
        changedRooms.clear();
    }

    /** This server may have left too. It is then not at the top level, and sends only its own erasure events' notices. */
    private boolean isDeparted(Recipient recipient) {
        return !recipient.serverName.equals(context.getServerName())
                && !recipient.room.getServers().isJoined(recipient.serverName);
    }

    private MembershipChanges.Summary summarizeChanges(Room room, String serverName) {
        return membershipChanges.computeIfAbsent(room, MembershipChanges::new).summarizeChanges(serverName);
    }

    /** The recipient may read the past of its last change, so it needs no notice of an erasure event in there. */
    private List<ErasureReceipt> listNotices(Room room, StoredEvent erasureEvent, MembershipChanges.Summary changes) {
        RoomView view = views.apply(room);
        if (changes.lastEvents().stream().allMatch(change -> view.isInPast(erasureEvent, change.getPosition()))) {
            return List.of();
        }
        return ErasureEvents.readProofs(erasureEvent.getBody()).stream()
                .filter(entry -> {
                    int position = room.findPosition(entry.targetId());
                    return position >= 0 && mayHoldEvent(room, room.getEvent(position), changes);
                })
                .map(entry -> new ErasureReceipt(room.getId(), entry.targetId(), false, entry.proof()))
                .toList();
    }

    /** The recipient may not learn the ID of any other event. */
    private boolean mayHoldEvent(Room room, StoredEvent target, MembershipChanges.Summary changes) {
        RoomView view = views.apply(room);
        return changes.lastEvents().stream()
                        .mapToInt(StateEvent::getPosition)
                        .anyMatch(position -> position == target.getPosition()
                                || !view.isInPast(room.getEvent(position), target.getPosition()))
                || changes.joinedUserIds().stream()
                        .anyMatch(userId ->
                                room.getState(target.getFrontierBefore()).getMembership(userId) == Membership.JOIN);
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

    /** Sends one recipient the proofs of one erasure event at a time. An unsettled answer delays no other event's. */
    private final class NoticeSender implements BackgroundJobs.Job {
        private final Recipient recipient;
        private final Room room;
        private final Alarm retryAlarm = new Alarm(context.scheduler(), this::resumeSending);
        private final Backoff retryBackoff = new Backoff(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);

        /** The erasure events below {@link #nextPosition} for which a notice got an unsettled answer. */
        private final NavigableSet<Integer> unsettledPositions = new TreeSet<>();

        private int unansweredCount;

        /** The key of the cursor to which the positions belong. It is empty if the cursor must be read again. */
        private byte[] cursorKey = {};

        private int changePosition;
        private int storedPosition;
        private int nextPosition;
        private int repeatedPosition = -1;

        NoticeSender(Recipient recipient) {
            this.recipient = recipient;
            room = recipient.room;
        }

        @Override
        public boolean runSlice() {
            if (unansweredCount > 0) {
                return false;
            }
            MembershipChanges.Summary changes = summarizeChanges(room, recipient.serverName);
            // A cursor would pass the erasure events that are not yet indexed.
            if (!isDeparted(recipient) || changes.lastEvents().isEmpty() || readUnindexedLength(room) > 0) {
                senders.remove(recipient);
                return false;
            }
            boolean isTopLevel = topLevelServers.includesServer(room, context.getServerName());
            updateCursor(
                    createCursorKey(recipient, isTopLevel ? CURSOR_ROW : OWN_CURSOR_ROW),
                    changes.lastEvents().getFirst().getPosition());
            List<Integer> positions = listEventPositions(room, nextPosition, MAX_EVENTS_PER_SLICE);
            if (positions.isEmpty()) {
                return repeatUnsettledNotices(changes);
            }
            for (int position : positions) {
                nextPosition = position + 1;
                if (isTopLevel || isWrittenBy(room.getEvent(position), context.getServerName())) {
                    sendNotices(position, changes);
                }
                if (unansweredCount > 0) {
                    return false;
                }
            }
            return true;
        }

        /** Stores the progress, or reads the cursor again if {@code key} or {@code newChangePosition} differs. */
        private void updateCursor(byte[] key, int newChangePosition) {
            if (!Arrays.equals(key, cursorKey) || newChangePosition != changePosition) {
                cursorKey = key;
                changePosition = newChangePosition;
                byte[] value = context.store().get(key);
                storedPosition = value != null && ByteReader.getInt(value, Integer.BYTES) == changePosition
                        ? ByteReader.getInt(value, 0)
                        : 0;
                nextPosition = storedPosition;
                unsettledPositions.clear();
            }
            int settledPosition = unsettledPositions.isEmpty() ? nextPosition : unsettledPositions.getFirst();
            if (settledPosition != storedPosition) {
                storedPosition = settledPosition;
                context.store()
                        .put(
                                key,
                                new ByteWriter()
                                        .writeInt(storedPosition)
                                        .writeInt(changePosition)
                                        .toByteArray());
            }
        }

        /** Repeats the unsettled erasure events in turn, and returns whether the next slice is due at once. */
        private boolean repeatUnsettledNotices(MembershipChanges.Summary changes) {
            if (unsettledPositions.isEmpty()) {
                senders.remove(recipient);
                return false;
            }
            if (context.scheduler().getNow() < retryBackoff.getEndMillis()) {
                retryAlarm.wakeAt(retryBackoff.getEndMillis());
                return false;
            }
            repeatedPosition = Objects.requireNonNullElse(
                    unsettledPositions.higher(repeatedPosition), unsettledPositions.getFirst());
            unsettledPositions.remove(repeatedPosition);
            sendNotices(repeatedPosition, changes);
            return unansweredCount == 0;
        }

        private void sendNotices(int position, MembershipChanges.Summary changes) {
            for (ErasureReceipt notice : listNotices(room, room.getEvent(position), changes)) {
                unansweredCount++;
                outbox.addDelivery(new NoticeDelivery(position, notice), Delivery.Priority.BACKGROUND);
            }
        }

        private void resumeSending() {
            if (equals(senders.get(recipient))) {
                jobs.addJob(this);
            }
        }

        private boolean isWrittenBy(StoredEvent event, String serverName) {
            return room.getOrigin(event).getCertificate().name().equals(serverName);
        }

        private final class NoticeDelivery extends Delivery {
            private final int erasurePosition;
            private final ErasureReceipt notice;

            NoticeDelivery(int erasurePosition, ErasureReceipt notice) {
                super(Kind.ERASURE_NOTICE, recipient.serverName, notice.eventId());
                this.erasurePosition = erasurePosition;
                this.notice = notice;
            }

            /** For a recipient of an earlier release, the delivery stays pending until its upgrade. */
            @Override
            protected void sendMessage(Connection connection) {
                if (!isUnsupported(connection, Protocol.PROOF_NOTICES_FEATURE)) {
                    connection.sendMessage(notice);
                }
            }

            /** An unsettled answer ends the delivery too, because all rooms share the recipient's window. */
            @Override
            protected boolean handleAnswer(Answer answer) {
                if (!(answer instanceof ErasureReceipt receipt)) {
                    return false;
                }
                long now = context.scheduler().getNow();
                if (!receipt.settled()
                        && unsettledPositions.add(erasurePosition)
                        && now >= retryBackoff.getEndMillis()) {
                    retryBackoff.recordFailure(now);
                }
                if (--unansweredCount == 0) {
                    resumeSending();
                }
                return true;
            }
        }
    }
}
