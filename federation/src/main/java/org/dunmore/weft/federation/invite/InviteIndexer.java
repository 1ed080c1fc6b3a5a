package org.dunmore.weft.federation.invite;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.federation.invite.OutboundInvite.Progress;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link OutboundTable} from the logs of the rooms, in slices, and queues a report when an invite changes. An
 * invite is reported by its own server, by the server that kicks or bans its user, and, once its own server has left, by
 * the room's first members.
 */
final class InviteIndexer {
    /** Limits how often the current state of a room is resolved for other servers' events. */
    private static final long DELAY_MILLIS = 500;

    private static final int MAX_INVITES_PER_SLICE = 256;
    private static final int MAX_EVENTS_PER_SLICE = 4096;
    private static final int SUBSTITUTE_COUNT = 3;

    /** The value is a {@link RoomIndexer}'s progress. Only rooms with an invite of a remote user keep the row. */
    private static final int CURSOR_ROW = 0;

    /** The key ends with the ID of a state event that was redacted or erased, and that reports may have carried. */
    private static final int REDACTION_ROW = 1;

    /** Absent if the rooms were stored without this index. */
    private static final int MARKER_ROW = 2;

    /** Absent if data format 7 or earlier stored the rooms, which cannot verify the declines of later releases. */
    private static final int DECLINE_MARKER_ROW = 3;

    private final NodeContext context;
    private final OutboundTable table;
    private final RecoveryGate recovery;
    private final DeclinePublisher publisher;
    private final Consumer<OutboundInvite> queueListener;
    private final Map<RoomId, RoomIndexer> indexers = new HashMap<>();
    private final SequencedSet<RoomIndexer> changedRooms = new LinkedHashSet<>();
    private final Alarm alarm;

    InviteIndexer(
            NodeContext context,
            OutboundTable table,
            RecoveryGate recovery,
            DeclinePublisher publisher,
            Consumer<OutboundInvite> queueListener) {
        this.context = context;
        this.table = table;
        this.recovery = recovery;
        this.publisher = publisher;
        this.queueListener = queueListener;
        alarm = new Alarm(context.scheduler(), this::runSlice);
    }

    void startIndexing() {
        context.store().scanPrefix(Table.INVITE_INDEX.createKey(CURSOR_ROW), (key, value) -> {
            RoomIndexer indexer = getIndexer(RoomId.read(new ByteReader(key, key.length - EventId.BYTES, key.length)));
            indexer.readCursor(new ByteReader(value));
            scheduleRoom(indexer, 0);
            return true;
        });
        boolean lacksIndex = addMarker(MARKER_ROW);
        if (addMarker(DECLINE_MARKER_ROW) || lacksIndex) {
            for (Room room : context.rooms().getRooms()) {
                if (lacksIndex || indexers.containsKey(room.getId())) {
                    RoomIndexer indexer = getIndexer(room.getId());
                    indexer.initialLength = room.getLength();
                    indexer.searchedLength = 0;
                    indexer.storeCursor();
                    scheduleRoom(indexer, 0);
                }
            }
        }
        context.rooms().addTypeListener(EventTypes.MEMBER, this::handleMemberEvent);
        context.rooms().addDeletionListener(room -> resetIndex(room.getId()));
        context.rooms().addTypeListener(EventTypes.REDACTION, (room, event) -> {
            EventId targetId = indexers.containsKey(room.getId()) ? Contents.findRedactedId(event.getBody()) : null;
            recordRedaction(room, targetId == null ? -1 : room.findPosition(targetId));
        });
        context.rooms().addTypeListener(EventTypes.ERASURE, this::recordReplacements);
        context.rooms().addErasureListener((room, position, _) -> recordRedaction(room, position));
        context.rooms().addAppendListener(room -> {
            RoomIndexer indexer = indexers.get(room.getId());
            if (indexer != null && indexer.indexedCount < room.getStateGraph().getCommittedEventCount()) {
                scheduleRoom(indexer, DELAY_MILLIS);
            }
        });
    }

    /** Returns whether the row was absent. */
    private boolean addMarker(int rowType) {
        byte[] key = Table.INVITE_INDEX.createKey(rowType);
        boolean isAbsent = context.store().get(key) == null;
        if (isAbsent) {
            context.store().put(key, new byte[0]);
        }
        return isAbsent;
    }

    void handleDecline(Room room, String userId) {
        RoomIndexer indexer = indexers.get(room.getId());
        if (indexer != null) {
            indexer.changedUserIds.add(userId);
            scheduleRoom(indexer, 0);
        }
    }

    /** Returns whether the table has a row for each invite that the rooms held at the start. */
    boolean hasIndexedStoredRooms() {
        return changedRooms.stream().allMatch(indexer -> indexer.hasFinishedOnce);
    }

    /** Brings the table up to date in this task. */
    void indexChangedRooms() {
        while (!changedRooms.isEmpty()) {
            advanceRoom(changedRooms.getFirst());
        }
    }

    /** A new indexer deletes the rows of the deleted copy before it reads any later one. */
    private void resetIndex(RoomId roomId) {
        RoomIndexer former = indexers.remove(roomId);
        if (former != null) {
            changedRooms.remove(former);
            context.store()
                    .listKeys(former.startKey(REDACTION_ROW).toByteArray())
                    .forEach(context.store()::delete);
            table.markDeleted(roomId);
            getIndexer(roomId).storeCursor();
            scheduleRoom(getIndexer(roomId), 0);
        }
    }

    private void handleMemberEvent(Room room, StoredEvent event) {
        String userId = event.getPackedBody().stateKey();
        if (userId == null || userId.equals(event.getSender())) {
            return;
        }
        if (!indexers.containsKey(room.getId()) && !isLocal(userId) && StrippedState.isInvite(event.getBody())) {
            getIndexer(room.getId()).storeCursor();
        }
        RoomIndexer indexer = indexers.get(room.getId());
        if (indexer != null && isLocal(event.getSender())) {
            scheduleRoom(indexer, 0);
        }
    }

    /** A replacement extends a stored redaction to a duplicate, which reports may have carried. */
    private void recordReplacements(Room room, StoredEvent erasureEvent) {
        if (indexers.containsKey(room.getId())) {
            for (Replacement replacement : Replacement.parseBody(erasureEvent.getBody())) {
                recordRedaction(room, room.findPosition(replacement.copyId()));
            }
        }
    }

    private void recordRedaction(Room room, int position) {
        RoomIndexer indexer = indexers.get(room.getId());
        if (indexer != null && position >= 0 && room.getEvent(position).isState()) {
            EventId eventId = room.getEvent(position).getId();
            context.store().put(indexer.createRedactionKey(eventId), new byte[0]);
            indexer.needsPass = true;
            scheduleRoom(indexer, 0);
        }
    }

    private void scheduleRoom(RoomIndexer indexer, long delayMillis) {
        changedRooms.add(indexer);
        alarm.wakeAfter(delayMillis);
    }

    /** A part of a room's history can show an invite that has long ended, so a room waits for its recovery. */
    private void runSlice() {
        Optional<RoomIndexer> next = changedRooms.stream()
                .filter(indexer -> recovery.isReady(indexer.roomId))
                .findFirst();
        next.ifPresent(this::advanceRoom);
        if (!changedRooms.isEmpty()) {
            alarm.wakeAfter(next.isPresent() ? 1 : DELAY_MILLIS);
        }
    }

    private void advanceRoom(RoomIndexer indexer) {
        changedRooms.remove(indexer);
        Room room = context.rooms().findRoom(indexer.roomId);
        if (table.deletePage(indexer.roomId, MAX_INVITES_PER_SLICE) || (room != null && indexer.runSlice(room))) {
            changedRooms.add(indexer);
        } else if (table.listPage(indexer.roomId, null, 1).isEmpty()) {
            indexers.remove(indexer.roomId);
            context.store().delete(indexer.startKey(CURSOR_ROW).toByteArray());
        } else {
            indexer.hasFinishedOnce = true;
        }
    }

    private RoomIndexer getIndexer(RoomId roomId) {
        return indexers.computeIfAbsent(roomId, RoomIndexer::new);
    }

    private boolean isLocal(String userId) {
        return Identifiers.isUserOfServer(userId, context.getServerName());
    }

    /** An examination of all invites of a room, which applies the redactions of {@code redactedIds}. */
    private record Pass(List<EventId> redactedIds, @Nullable OutboundInvite previous) {}

    private final class RoomIndexer {
        final RoomId roomId;
        final SequencedSet<String> changedUserIds = new LinkedHashSet<>();

        /** The number of state events that have been read. */
        int indexedCount;

        /** The length of the log that an earlier release stored, and how much of it has been searched for declines. */
        int initialLength;

        int searchedLength;
        boolean needsPass = true;
        boolean hasFinishedOnce;
        private @Nullable Pass pass;
        private @Nullable RoomState examinedState;
        private boolean isSubstitute;

        RoomIndexer(RoomId roomId) {
            this.roomId = roomId;
        }

        /** Returns whether work remains. */
        boolean runSlice(Room room) {
            if (searchedLength < initialLength) {
                searchDeclines(room);
                return true;
            }
            compareState(room);
            if (indexedCount < room.getStateGraph().getCommittedEventCount()) {
                readStateEvents(room);
            }
            while (!changedUserIds.isEmpty()) {
                table.listInvitesOfUser(roomId, changedUserIds.removeFirst())
                        .forEach(invite -> examineInvite(room, invite, false));
            }
            advancePass(room);
            return needsPass
                    || pass != null
                    || indexedCount < room.getStateGraph().getCommittedEventCount();
        }

        /** An earlier release stores decline events without reading them. */
        private void searchDeclines(Room room) {
            if (searchedLength == 0) {
                StateGraph graph = room.getStateGraph();
                searchedLength = IntStream.range(0, graph.getCommittedEventCount())
                        .mapToObj(graph::getEvent)
                        .filter(event -> event.getMembership() == Membership.INVITE)
                        .mapToInt(StateEvent::getPosition)
                        .findFirst()
                        .orElse(initialLength);
            }
            int endPosition = Math.min(initialLength, searchedLength + MAX_EVENTS_PER_SLICE);
            for (; searchedLength < endPosition; searchedLength++) {
                Declines.indexEvent(context.store(), context.trustRoot(), room, room.getEvent(searchedLength));
            }
            storeCursor();
        }

        private void compareState(Room room) {
            RoomState state = room.getCurrentState();
            RoomServers servers = room.getServers();
            boolean wasSubstitute = isSubstitute;
            isSubstitute = servers.getAdmittingServers().stream()
                    .limit(SUBSTITUTE_COUNT)
                    .anyMatch(context.getServerName()::equals);
            needsPass |= isSubstitute && !wasSubstitute;
            state.forEachDifference(Objects.requireNonNullElse(examinedState, state), (oldEvent, newEvent) -> {
                String userId =
                        requireNonNull(newEvent == null ? oldEvent : newEvent).getStateKey();
                if (hasMembership(oldEvent, Membership.INVITE) || hasMembership(newEvent, Membership.INVITE)) {
                    if (changedUserIds.size() < MAX_INVITES_PER_SLICE) {
                        changedUserIds.add(userId);
                    } else {
                        needsPass = true;
                    }
                }
                needsPass |= isSubstitute
                        && hasMembership(oldEvent, Membership.JOIN)
                        && !servers.isJoined(Identifiers.getServerName(userId));
            });
            examinedState = state;
        }

        private void readStateEvents(Room room) {
            StateGraph graph = room.getStateGraph();
            int endIndex = Math.min(graph.getCommittedEventCount(), indexedCount + MAX_INVITES_PER_SLICE);
            for (; indexedCount < endIndex; indexedCount++) {
                StateEvent event = graph.getEvent(indexedCount);
                if (event.getMembership() != Membership.NONE
                        && !isLocal(event.getStateKey())
                        && room.getServers().isFederated()) {
                    readMemberEvent(room, event);
                }
            }
            storeCursor();
        }

        private void readMemberEvent(Room room, StateEvent event) {
            boolean isNew = event.getPosition() >= initialLength;
            boolean isOwn = isLocal(event.getSender());
            if (event.getMembership() == Membership.INVITE) {
                if (table.findInvite(createInvite(event)) == null) {
                    table.putInvite(createInvite(event));
                    examineInvite(
                            room,
                            createInvite(event),
                            isOwn && (isNew || event.equals(findMember(room, event.getStateKey()))));
                }
                return;
            }
            for (StateEvent ended = event.getReplacedEvent();
                    isNew && ended != null && ended.getMembership() == Membership.INVITE;
                    ended = ended.getReplacedEvent()) {
                OutboundInvite invite = table.findInvite(createInvite(ended));
                if (invite != null) {
                    // The origin of the event has reported an end, even if the event never enters the state here.
                    examineInvite(
                            room, invite, isOwn || (invite.isPending() && invite.progress() != Progress.UNREPORTED));
                }
            }
        }

        private void advancePass(Room room) {
            if (pass == null && needsPass) {
                List<EventId> redactedIds = new ArrayList<>();
                context.store()
                        .scanPrefix(
                                startKey(REDACTION_ROW).toByteArray(),
                                (key, _) -> redactedIds.add(EventId.read(
                                                new ByteReader(key, key.length - EventId.BYTES, key.length)))
                                        && redactedIds.size() < MAX_INVITES_PER_SLICE);
                needsPass = redactedIds.size() == MAX_INVITES_PER_SLICE;
                pass = new Pass(redactedIds, null);
            }
            Pass current = pass;
            if (current == null) {
                return;
            }
            List<EventBody> redactedBodies = current.redactedIds.stream()
                    .map(room::findPosition)
                    .filter(position -> position >= 0 && isRedacted(room, position))
                    .map(position -> room.getEvent(position).getLocalBody())
                    .toList();
            List<OutboundInvite> page = table.listPage(roomId, current.previous, MAX_INVITES_PER_SLICE);
            for (OutboundInvite invite : page) {
                boolean isRedacted = invite.isPending()
                        && redactedBodies.stream()
                                .anyMatch(body -> StrippedState.mayInclude(body, invite.senderId(), invite.userId())
                                        && (invite.progress() != Progress.UNREPORTED || reportsRedaction(room, body)));
                examineInvite(
                        room,
                        isRedacted ? invite.withState(invite.currentId(), invite.redactionCount() + 1) : invite,
                        isRedacted);
            }
            pass = page.size() < MAX_INVITES_PER_SLICE ? null : new Pass(current.redactedIds, page.getLast());
            if (pass == null) {
                current.redactedIds.forEach(eventId -> context.store().delete(createRedactionKey(eventId)));
            }
        }

        private boolean isRedacted(Room room, int position) {
            EventBody body = room.getEvent(position).getLocalBody();
            return body.erasure() != null
                    || !Arrays.equals(
                            body.content(),
                            Contents.redactIfTargeted(context.store(), room, position)
                                    .content());
        }

        /** An inviter's server may be dead, so one member acts for it: the origin of {@code redacted}, or the first. */
        private boolean reportsRedaction(Room room, EventBody redacted) {
            String originName = Identifiers.getServerName(redacted.sender());
            Set<String> joinedServers = room.getServers().getJoinedServers();
            return context.getServerName()
                    .equals(
                            joinedServers.contains(originName)
                                    ? originName
                                    : joinedServers.stream().findFirst().orElse(""));
        }

        /** Stores what the room says of {@code invite}, and queues it if {@code needsReport} or if a reported invite has changed. */
        private void examineInvite(Room room, OutboundInvite invite, boolean needsReport) {
            OutboundInvite updated = invite.withState(findCurrentId(room, invite), invite.redactionCount());
            boolean isChanged = !updated.equals(invite);
            if (!updated.isPending() && invite.isWrittenBy(context.getServerName())) {
                publisher.repeatIfDisplaced(room, invite.userId(), invite.inviteId());
            }
            if (needsReport
                    || (invite.progress() == Progress.UNREPORTED ? needsSubstitute(room, updated) : isChanged)) {
                table.putInvite(updated.markQueued());
                queueListener.accept(updated.markQueued());
            } else if (isChanged) {
                table.putInvite(updated);
            }
        }

        private boolean needsSubstitute(Room room, OutboundInvite invite) {
            return isSubstitute
                    && !room.getServers().isJoined(Identifiers.getServerName(invite.senderId()))
                    && !InviteLineage.isAnswered(room, invite.userId(), invite.inviteId());
        }

        /** An invite stays pending when one of another server replaces it, because that one may never be delivered. */
        private @Nullable EventId findCurrentId(Room room, OutboundInvite invite) {
            StateEvent member = findMember(room, invite.userId());
            if (member == null
                    || member.getMembership() != Membership.INVITE
                    || Declines.isDeclined(context.store(), member)) {
                return null;
            }
            return member.getId().equals(invite.inviteId())
                            || (invite.isPending()
                                    && InviteLineage.findEnd(room, invite.userId(), invite.inviteId()) == null
                                    && !invite.isWrittenBy(Identifiers.getServerName(member.getSender())))
                    ? member.getId()
                    : null;
        }

        private OutboundInvite createInvite(StateEvent event) {
            return new OutboundInvite(
                    roomId,
                    event.getStateKey(),
                    event.getId(),
                    event.getSender(),
                    event.getId(),
                    0,
                    Progress.UNREPORTED);
        }

        void readCursor(ByteReader value) {
            indexedCount = value.readVarint();
            initialLength = value.readVarint();
            searchedLength = value.readVarint();
        }

        void storeCursor() {
            context.store()
                    .put(
                            startKey(CURSOR_ROW).toByteArray(),
                            new ByteWriter()
                                    .writeVarint(indexedCount)
                                    .writeVarint(initialLength)
                                    .writeVarint(searchedLength)
                                    .toByteArray());
        }

        byte[] createRedactionKey(EventId eventId) {
            return startKey(REDACTION_ROW).writeBytes(eventId.toBytes()).toByteArray();
        }

        ByteWriter startKey(int rowType) {
            return Table.INVITE_INDEX
                    .startKey()
                    .writeInt(rowType)
                    .writeBytes(roomId.createEventId().toBytes());
        }

        private static @Nullable StateEvent findMember(Room room, String userId) {
            return room.getCurrentState().get(EventTypes.MEMBER, userId);
        }

        private static boolean hasMembership(@Nullable StateEvent event, Membership membership) {
            return event != null && event.getMembership() == membership;
        }
    }
}
