package org.dunmore.weft.server.client.timeline;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntIterator;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to answer a sync request: what the client lacks, up to the limits of one response. It reads the rooms
 * that changed, in slices. A room that it does not complete, or that changes meanwhile, is pending in the next token.
 */
final class SyncBatch {
    /** Further windows wait for the next response once it has this size. */
    private static final int WINDOW_BYTES = 2 << 20;

    /** Pages up to this length go ahead of new rooms and of longer backlogs. */
    private static final int MAX_SHORT_BACKLOG = RenderCache.CHUNK_LENGTH;

    private static final Comparator<PlannedRoom> BACKLOG_ORDER = Comparator.comparingInt(PlannedRoom::backlog);

    private final TimelineServices services;
    private final SyncRegistry registry;
    private final Viewer viewer;
    private final SyncUser user;
    private final SyncOptions options;
    private final SyncToken since;
    private final boolean skipsBacklogs;
    private final boolean resendsState;
    private final int maxPageBytes;
    private final long changeNumber;
    private final long streamPosition;
    private final IntIterator unplannedRoomNumbers;
    private final PriorityQueue<PlannedRoom> plannedRooms = new PriorityQueue<>(BACKLOG_ORDER);
    private final Map<Integer, RoomProgress> pendingRooms = new HashMap<>();

    /** The rooms that are or will be in the section {@code join} or {@code leave}. */
    private final Set<RoomId> timelineRoomIds = new HashSet<>();

    /** The rooms with an ended invite that the client may list, although its token does not. */
    private final Set<RoomId> endedInviteRoomIds = new HashSet<>();

    private final SyncResponse response;

    /** The last room that was read, until its unread count is complete. */
    private @Nullable RoomUpdate uncountedUpdate;

    private long deadlineNanos;
    private long latestJoinTimestamp;
    private int endedInviteNumber;
    private int waitingInviteCount;
    private boolean hasBacklog;

    private record PlannedRoom(SyncRoom room, RoomProgress progress, int backlog) {}

    /** With {@code skipsBacklogs}, no long backlog advances. */
    SyncBatch(
            TimelineServices services,
            Viewer viewer,
            SyncUser user,
            SyncOptions options,
            SyncToken since,
            boolean skipsBacklogs) {
        this.services = services;
        this.viewer = viewer;
        this.user = user;
        this.options = options;
        this.since = since;
        this.skipsBacklogs = skipsBacklogs;
        registry = services.registry();
        resendsState = options.fullState() || since.kind() == SyncToken.Kind.ROLLED_BACK;
        maxPageBytes = skipsBacklogs
                ? RoomUpdate.TYPICAL_CHUNK_BYTES
                : services.pageSizes().getMaxBytes(viewer);
        latestJoinTimestamp = since.latestJoinTimestamp();
        endedInviteNumber = since.endedInviteNumber();
        registry.updateMemberships(user);
        changeNumber = registry.getChangeLog().issueNumber();
        streamPosition = services.userData().getStreamPosition();
        unplannedRoomNumbers =
                registry.listChangedRooms(user, since, resendsState).iterator();
        response = new SyncResponse(new InviteUpdates(since.invites()));
        if (user.streamPosition > since.streamPosition()) {
            response.accountData = options.accountData()
                    .selectByType(services.userData().getAccountData(viewer.userId(), null, since.streamPosition()));
        }
    }

    /**
     * Works for a few milliseconds, and returns whether all rooms are read or deferred.
     *
     * @param endsEarly whether to defer the remaining rooms at the end of the slice, unless the response is empty
     */
    boolean readSlice(boolean endsEarly) {
        deadlineNanos = System.nanoTime() + WorkQueue.TURN_NANOS;
        boolean isFirstStep = true;
        while (uncountedUpdate != null || unplannedRoomNumbers.hasNext() || !plannedRooms.isEmpty()) {
            if (!isFirstStep && isLate() && !defersRemainingRooms(endsEarly)) {
                return false;
            }
            isFirstStep = false;
            if (unplannedRoomNumbers.hasNext()) {
                planRoom(registry.getRoom(unplannedRoomNumbers.nextInt()));
            } else if (defersRemainingRooms(endsEarly)) {
                plannedRooms.forEach(this::deferRoom);
                plannedRooms.clear();
            } else if (uncountedUpdate == null) {
                readRoom(plannedRooms.remove());
            }
            if (uncountedUpdate != null && uncountedUpdate.countUnreadSlice(user, deadlineNanos)) {
                uncountedUpdate = null;
            }
        }
        return true;
    }

    /** Adds the invites, and returns the response's token. Call it once, in the task of the last slice. */
    SyncToken finishBatch() {
        readInvites();
        return new SyncToken(
                SyncToken.Kind.EXACT,
                changeNumber,
                streamPosition,
                latestJoinTimestamp,
                since.replayTimestamp(),
                pendingRooms,
                response.invites.selectInvites(),
                endedInviteNumber,
                waitingInviteCount);
    }

    /** Returns whether a request with the next token would find work without a new event. */
    boolean hasBacklog() {
        return hasBacklog;
    }

    int getByteCount() {
        return response.byteCount;
    }

    boolean isEmpty() {
        return response.isEmpty();
    }

    /** Prepares for the client's next request, if this response leaves a backlog. */
    void prefetchNextPages() {
        if (hasBacklog && !skipsBacklogs) {
            services.pageSizes().recordPage(viewer, response.byteCount);
            List<RoomUpdate> updates = response.joinedRooms.stream()
                    .filter(update -> update.hasChunks() && update.hasBacklog())
                    .toList();
            updates.forEach(update -> update.prefetchNextPage(maxPageBytes / updates.size()));
        }
    }

    Response toResponse(String tokenText, boolean isRolledBack) {
        response.isRolledBack = isRolledBack;
        return response.toResponse(options, tokenText, hasBacklog);
    }

    private boolean isLate() {
        return System.nanoTime() - deadlineNanos > 0;
    }

    /** Returns whether the response is full, or should not wait for the long backlogs that remain. */
    private boolean defersRemainingRooms(boolean endsEarly) {
        if (uncountedUpdate != null || unplannedRoomNumbers.hasNext()) {
            return false;
        }
        boolean isLongBacklog = plannedRooms.element().backlog > MAX_SHORT_BACKLOG;
        return response.byteCount >= (isLongBacklog ? maxPageBytes : WINDOW_BYTES)
                || (isLongBacklog && skipsBacklogs)
                || ((isLongBacklog || endsEarly) && isLate() && !isEmpty());
    }

    private void planRoom(SyncRoom syncRoom) {
        Room room = syncRoom.view().getRoom();
        if (!options.room().acceptsRoom(room.getId())) {
            return;
        }
        RoomProgress progress = registry.getProgress(since, viewer.userId(), room);
        RoomCursor cursor = progress.cursor();
        if (cursor != null && resendsState) {
            progress = progress.withCursor(cursor.forgetState());
        }
        plannedRooms.add(new PlannedRoom(
                syncRoom, progress, cursor == null ? MAX_SHORT_BACKLOG : room.getLength() - cursor.position()));
    }

    private void readRoom(PlannedRoom planned) {
        ReadAccess access = planned.room.view().getAccess(viewer.userId());
        RoomReader reader = new RoomReader(
                services,
                viewer,
                planned.room.view(),
                planned.progress.isInitial() ? access : access.extendToLogPrefix());
        RoomCursor cursor = planned.progress.cursor();
        StateEvent join = access.findLatestJoin();
        ChangeLog.RoomVersion version =
                registry.getChangeLog().getVersion(reader.getRoom().getNumber(), planned.progress.changeNumber());
        if (cursor == null
                && !planned.progress.isInitial()
                && !reader.isForgotten()
                && EarlierJoins.hasReturnedJoin(reader.getRoom(), viewer.userId(), version, since)) {
            cursor = RoomCursor.START;
        }
        if (since.hasUnknownInvites() && hasEndedInvite(access, version) && !reader.isForgotten()) {
            if (cursor == null && mayLackLaterJoin(reader)) {
                pendingRooms.put(reader.getRoom().getNumber(), planned.progress);
                return;
            }
            endedInviteRoomIds.add(reader.getRoom().getId());
        }
        if (join == null) {
            if (cursor != null) {
                timelineRoomIds.add(reader.getRoom().getId());
                closeRoom(reader.getRoom().getId());
            }
            completeRoom(reader.getRoom(), null);
            return;
        }
        latestJoinTimestamp = Math.max(latestJoinTimestamp, join.getTimestamp());
        if (cursor != null) {
            continueRoom(planned, reader, cursor);
        } else {
            startRoom(planned, reader, join, version);
        }
    }

    /** Returns whether the user's member event precedes this boot, and recovery may still return a join that follows it. */
    private boolean mayLackLaterJoin(RoomReader reader) {
        return requireNonNull(reader.access().getMemberEvent()).getPosition()
                        < services.tokens().getBoots().getStartLength(reader.getRoom())
                && registry.mayLackEvents(reader.getRoom().getId());
    }

    /** Returns whether the user's member event ends an invite or a knock, and reached this disk after {@code version}. */
    private static boolean hasEndedInvite(ReadAccess access, ChangeLog.RoomVersion version) {
        StateEvent member = access.getMemberEvent();
        if (member == null
                || member.getPosition() < version.length()
                || (member.getMembership() != Membership.LEAVE && member.getMembership() != Membership.BAN)) {
            return false;
        }
        // A ban and an unban may follow the invite in the same update.
        for (StateEvent earlier = member.getReplacedEvent(); earlier != null; earlier = earlier.getReplacedEvent()) {
            if (earlier.getMembership() == Membership.INVITE || earlier.getMembership() == Membership.KNOCK) {
                return true;
            }
            if (earlier.getMembership() == Membership.JOIN || earlier.getPosition() < version.length()) {
                break;
            }
        }
        return false;
    }

    /** Reads a room that the user has joined at some time, and that the client does not list as joined. */
    private void startRoom(PlannedRoom planned, RoomReader reader, StateEvent join, ChangeLog.RoomVersion version) {
        ReadAccess access = reader.access();
        boolean isInitial = planned.progress.isInitial();
        boolean isNewJoin = !isInitial && isNewJoin(join, version);
        boolean isListedAsLeft = isInitial
                && options.includeLeave()
                && (access.getMembership() == Membership.LEAVE || access.getMembership() == Membership.BAN);
        if ((!isNewJoin && !access.isJoined() && !isListedAsLeft) || reader.isForgotten()) {
            completeRoom(reader.getRoom(), null);
        } else if (reader.view().getOrder().indexSlice()
                && !registry.searchRetractions(planned.room).isLiftPending()) {
            // After a new join, everything that follows it arrives in pages.
            startWindow(planned, reader, version, isNewJoin ? join.getPosition() + 1 : access.getEndPosition());
        } else if (since.changeNumber() == SyncToken.INITIAL_NUMBER) {
            plannedRooms.add(planned);
        } else {
            deferRoom(planned);
        }
    }

    /** A client that followed the room before has kept its events and state, so it skips ahead from where it stopped. */
    private void startWindow(PlannedRoom planned, RoomReader reader, ChangeLog.RoomVersion version, int endPosition) {
        int resumePosition = EarlierJoins.findResumePosition(reader.getRoom(), viewer.userId(), version);
        RoomUpdate update =
                new RoomUpdate(reader, options, resumePosition == 0 ? 0 : getHeldEndPosition(version.length()));
        RoomCursor cursor = new RoomCursor(Math.min(resumePosition, endPosition), 0, RoomCursor.StateCursor.EMPTY);
        if (resumePosition == 0) {
            update.readWindow(endPosition);
        } else if (!update.skipToWindow(cursor, endPosition, RoomUpdate.TYPICAL_CHUNK_BYTES, deadlineNanos)) {
            deferRoom(planned);
            return;
        }
        addUpdate(planned, reader, update);
    }

    /** After a loss of data, the client may hold any event that arrives. */
    private int getHeldEndPosition(int positionWithoutLoss) {
        return since.replayTimestamp() > 0 ? Integer.MAX_VALUE : positionWithoutLoss;
    }

    /** Returns whether {@code join} reached this disk after {@code version}, at which the client last had all of the room. */
    private boolean isNewJoin(StateEvent join, ChangeLog.RoomVersion version) {
        if (since.kind() == SyncToken.Kind.CURSOR_LIST && join.getTimestamp() > since.replayTimestamp()) {
            return join.getTimestamp() > since.latestJoinTimestamp();
        }
        return join.getPosition() >= version.length();
    }

    /** Divides the free bytes among the remaining rooms, in shares that fit a chunk. */
    private void continueRoom(PlannedRoom planned, RoomReader reader, RoomCursor cursor) {
        int freeBytes = maxPageBytes - response.byteCount;
        int maxBytes = Math.max(freeBytes / (1 + plannedRooms.size()), RoomUpdate.TYPICAL_CHUNK_BYTES);
        RoomUpdate update = new RoomUpdate(reader, options, getHeldEndPosition(0));
        if (freeBytes <= 0) {
            deferRoom(planned);
        } else if (reader.access().getEndPosition() - cursor.position() <= options.maxBacklog()) {
            update.readPage(cursor, maxBytes, deadlineNanos);
            addUpdate(planned, reader, update);
        } else if (update.skipToWindow(cursor, reader.access().getEndPosition(), maxBytes, deadlineNanos)) {
            addUpdate(planned, reader, update);
        } else {
            deferRoom(planned);
        }
    }

    private void addUpdate(PlannedRoom planned, RoomReader reader, RoomUpdate update) {
        Room room = reader.getRoom();
        update.readUserData(planned.progress.cursor() == null ? 0 : planned.progress.streamPosition());
        response.byteCount += update.getByteCount();
        timelineRoomIds.add(room.getId());
        if (!reader.access().isJoined()
                && update.getCursor().position() >= reader.access().getEndPosition()) {
            update.addFinalMembership();
            response.leftRooms.add(update);
            completeRoom(room, null);
            return;
        }
        if (update.hasBacklog()) {
            hasBacklog = true;
            pendingRooms.put(
                    room.getNumber(),
                    new RoomProgress(
                            planned.progress.changeNumber(),
                            services.userData().getStreamPosition(),
                            update.getCursor()));
        } else {
            completeRoom(room, update.getCursor());
        }
        if (!update.isEmpty()) {
            response.joinedRooms.add(update);
            uncountedUpdate = update;
        }
    }

    /** Records that the client has all of {@code room} as it is now, which may be later than {@code changeNumber}. */
    private void completeRoom(Room room, @Nullable RoomCursor cursor) {
        ChangeLog changeLog = registry.getChangeLog();
        if (changeLog.getLatestVersion(room.getNumber()).lastNumber() > changeNumber) {
            pendingRooms.put(
                    room.getNumber(),
                    new RoomProgress(
                            changeLog.issueNumber(), services.userData().getStreamPosition(), cursor));
        }
    }

    private void deferRoom(PlannedRoom planned) {
        Room room = planned.room.view().getRoom();
        hasBacklog = true;
        pendingRooms.put(room.getNumber(), planned.progress);
        if (planned.progress.cursor() != null) {
            timelineRoomIds.add(room.getId());
        }
    }

    private void readInvites() {
        registry.updateMemberships(user);
        for (Room room : user.invitedRooms) {
            if (reportsInvitesOf(room.getId()) && !services.userData().isInviteDeclined(viewer.userId(), room)) {
                response.invites.addLocalInvite(services.openReader(viewer, room));
            }
        }
        for (RoomGateway.RemoteInvite invite : registry.getRemoteInvites(user)) {
            if (reportsInvitesOf(invite.roomId())) {
                response.invites.addRemoteInvite(invite);
            }
        }
        if (since.hasUnknownInvites()) {
            readEndedRemoteInvites();
        }
        if (since.kind() == SyncToken.Kind.ROLLED_BACK) {
            registry.listLostJoins(viewer.userId(), since).stream()
                    .filter(roomId -> reportsInvitesOf(roomId) && !response.invites.hasInvite(roomId))
                    .filter(roomId -> !isForgottenAfterReturn(roomId))
                    .forEach(this::closeRoom);
        }
        endedInviteRoomIds.addAll(response.invites.getEndedRoomIds());
        for (RoomId roomId : endedInviteRoomIds) {
            if (reportsInvitesOf(roomId) && !response.invites.hasInvite(roomId)) {
                closeRoom(roomId);
            }
        }
    }

    /** A forgotten room still ends if a later join is lost, because the client may list that join. */
    private boolean isForgottenAfterReturn(RoomId roomId) {
        Room room = services.rooms().findRoom(roomId);
        return room != null
                && services.openReader(viewer, room).isForgotten()
                && registry.hasLostJoinReturned(viewer.userId(), room);
    }

    /**
     * A lost join may follow an invite that ended before this boot, so that end waits for the room's recovery, and the later
     * ends from before this boot wait with it. An end of this boot does not wait.
     */
    private void readEndedRemoteInvites() {
        int startNumber = Math.max(0, since.endedInviteNumber() - since.waitingInviteCount());
        for (RoomGateway.EndedInvite invite : registry.listEndedInvites(user, startNumber)) {
            boolean isWaiting =
                    !invite.isSinceStart() && (waitingInviteCount > 0 || registry.mayLackEvents(invite.roomId()));
            boolean isReported = invite.isSinceStart() && invite.number() < since.endedInviteNumber();
            if (isWaiting || waitingInviteCount > 0) {
                waitingInviteCount++;
            }
            Room room = services.rooms().findRoom(invite.roomId());
            if (!isWaiting
                    && !isReported
                    && (room == null || !services.openReader(viewer, room).isForgotten())) {
                endedInviteRoomIds.add(invite.roomId());
            }
            endedInviteNumber = invite.number() + 1;
        }
    }

    /** Returns false for a room that is filtered out, or that is or will be in another section. */
    private boolean reportsInvitesOf(RoomId roomId) {
        Room room = services.rooms().findRoom(roomId);
        return options.room().acceptsRoom(roomId)
                && !timelineRoomIds.contains(roomId)
                && (room == null || room.getCurrentState().getMembership(viewer.userId()) != Membership.JOIN);
    }

    private void closeRoom(RoomId roomId) {
        Room room = services.rooms().findRoom(roomId);
        StateEvent member = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, viewer.userId());
        response.closedRooms.put(
                roomId,
                room != null
                                && member != null
                                && (member.getMembership() == Membership.LEAVE
                                        || member.getMembership() == Membership.BAN)
                        ? services.openReader(viewer, room).readStateEvent(member.getPosition())
                        : EventRenderer.renderLeave(
                                viewer.userId(),
                                roomId + viewer.userId() + since.invites().get(roomId),
                                since.latestJoinTimestamp()));
    }
}
