package org.dunmore.weft.server.client.sync;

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
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.render.EventRenderer;
import org.dunmore.weft.server.client.render.RenderCache;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.client.unread.UnreadCounter;
import org.dunmore.weft.server.feed.ChangeLog;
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

    /** Bounds the indexing for a room that {@link #skipsWithOthers}, whose earlier events may be unindexed too. */
    private static final long MAX_SHORT_SKIP_NANOS = 10 * WorkQueue.TURN_NANOS;

    /** A page takes no further slice after this time, for which it delays the events of the response's other rooms. */
    private static final long MAX_PAGE_MILLIS = 200;

    /** The number of {@link UserRooms} that one response checks. */
    private static final int MAX_CHECKED_ROOMS = 64;

    private static final Comparator<PlannedRoom> BACKLOG_ORDER = Comparator.comparingInt(PlannedRoom::backlog);

    private final SyncServices services;
    private final SyncExtension extension;
    private final SyncRegistry registry;
    private final Viewer viewer;
    private final SyncUser user;
    private final SyncScope scope;
    private final SyncToken since;
    private final boolean skipsBacklogs;
    private final boolean resendsState;
    private final int maxPageBytes;
    private final long pageDeadlineMillis;
    private final long changeNumber;
    private final long streamPosition;
    private final IntIterator unplannedRoomNumbers;
    private final PriorityQueue<PlannedRoom> plannedRooms = new PriorityQueue<>(BACKLOG_ORDER);
    private final Map<Integer, RoomProgress> pendingRooms = new HashMap<>();

    /** The rooms that are or will be in the section {@code join} or {@code leave}. */
    private final Set<RoomId> timelineRoomIds = new HashSet<>();

    private final SyncResponse response;

    private final UnreadCounter.Budget countBudget = new UnreadCounter.Budget();

    private @Nullable Page unfinishedPage;
    private long deadlineNanos;
    private long latestJoinTimestamp;
    private int checkedRoomCount;

    /** The sum of the backlogs of the rooms that pass {@link PlannedRoom#isSkippableWithOthers}. */
    private long skippableEventCount;

    private boolean hasBacklog;

    private record Page(PlannedRoom planned, RoomReader reader, RoomUpdate update, RoomUpdate.PageReader pageReader) {}

    private record PlannedRoom(SyncRoom room, SyncOptions options, RoomProgress progress, int backlog) {
        /** Returns whether a window would be shorter than the backlog, which alone is too short to be skipped. */
        boolean isSkippableWithOthers() {
            return options.isPartialView()
                    && progress.cursor() != null
                    && backlog > options.timeline().limit()
                    && backlog <= options.maxBacklog();
        }
    }

    /** With {@code skipsBacklogs}, no long backlog advances. */
    SyncBatch(
            SyncServices services,
            SyncExtension extension,
            Viewer viewer,
            SyncUser user,
            SyncScope scope,
            boolean skipsBacklogs) {
        this.services = services;
        this.extension = extension;
        this.viewer = viewer;
        this.user = user;
        this.scope = scope;
        since = scope.since();
        this.skipsBacklogs = skipsBacklogs;
        registry = services.registry();
        resendsState = scope.options().resendsState(since);
        maxPageBytes = skipsBacklogs
                ? RoomUpdate.TYPICAL_CHUNK_BYTES
                : services.pageSizes().getMaxBytes(viewer);
        pageDeadlineMillis = services.pageSizes().getNowMillis() + MAX_PAGE_MILLIS;
        latestJoinTimestamp = since.latestJoinTimestamp();
        checkedRoomCount = since.checkedRoomCount();
        changeNumber = registry.getChangeLog().issueNumber();
        streamPosition = services.timeline().userData().getStreamPosition();
        unplannedRoomNumbers = scope.roomNumbers().iterator();
        response = new SyncResponse(new InviteUpdates(
                since.invites(),
                services.timeline().userData().getPushRules(viewer.userId()).getIgnoredIds()));
        if (user.streamPosition > since.streamPosition()) {
            response.accountData = scope.options()
                    .accountData()
                    .selectByType(services.timeline()
                            .userData()
                            .getAccountData(viewer.userId(), null, since.streamPosition()));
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
        while (unfinishedPage != null || unplannedRoomNumbers.hasNext() || !plannedRooms.isEmpty()) {
            if (!isFirstStep && isLate() && (unfinishedPage != null || !defersRemainingRooms(endsEarly))) {
                return false;
            }
            isFirstStep = false;
            if (unfinishedPage != null) {
                resumePage(unfinishedPage, endsEarly);
            } else if (unplannedRoomNumbers.hasNext()) {
                int roomNumber = unplannedRoomNumbers.nextInt();
                if (registry.hasRoom(roomNumber)) {
                    planRoom(registry.getRoom(roomNumber));
                }
            } else if (defersRemainingRooms(endsEarly)) {
                plannedRooms.forEach(this::deferRoom);
                plannedRooms.clear();
            } else {
                readRoomOrAwaitFetch(plannedRooms.remove());
            }
        }
        return true;
    }

    /** Adds the invites, and returns the response's token. Call it once, in the task of the last slice. */
    SyncToken finishBatch() {
        readInvites();
        Map<RoomId, Integer> invites = response.invites.selectInvites();
        response.invites
                .getNewRoomIds()
                .forEach(roomId -> registry.getUserRooms().addRoom(viewer.userId(), roomId));
        return new SyncToken(
                SyncToken.Kind.EXACT,
                changeNumber,
                streamPosition,
                latestJoinTimestamp,
                since.replayTimestamp(),
                pendingRooms,
                invites,
                checkedRoomCount);
    }

    /** Returns whether a request with the next token would find work without a new event. */
    boolean hasBacklog() {
        return hasBacklog;
    }

    int getByteCount() {
        return response.byteCount + (unfinishedPage == null ? 0 : unfinishedPage.update.getByteCount());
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

    SyncResponse getSections() {
        return response;
    }

    private boolean isLate() {
        return System.nanoTime() - deadlineNanos > 0;
    }

    /** Returns whether the response is full, or should not wait for the long backlogs that remain. */
    private boolean defersRemainingRooms(boolean endsEarly) {
        if (unplannedRoomNumbers.hasNext()) {
            return false;
        }
        boolean isLongBacklog =
                plannedRooms.element().backlog > MAX_SHORT_BACKLOG && !skipsWithOthers(plannedRooms.element());
        return response.byteCount >= (isLongBacklog ? maxPageBytes : WINDOW_BYTES)
                || (isLongBacklog && skipsBacklogs)
                || ((isLongBacklog || endsEarly) && isLate() && !isEmpty());
    }

    /** Returns whether the room gets a window because the client's rooms together are too far behind. */
    private boolean skipsWithOthers(PlannedRoom planned) {
        return planned.isSkippableWithOthers() && skippableEventCount > planned.options.maxBacklog();
    }

    private void planRoom(SyncRoom syncRoom) {
        Room room = syncRoom.view().getRoom();
        if (!scope.roomFilter().test(room.getId())) {
            return;
        }
        RoomProgress progress = registry.getProgress(since, viewer.userId(), room);
        RoomCursor cursor = progress.cursor();
        if (cursor != null && resendsState) {
            progress = progress.withCursor(cursor.forgetState());
        }
        SyncOptions options = scope.roomOptions().apply(room);
        // A client that got a leave before the rollback may have discarded the events below the cursor.
        if (cursor != null
                && since.kind() == SyncToken.Kind.ROLLED_BACK
                && (scope.options().isPartialView()
                        || EarlierJoins.hasRejoinedSince(room, viewer.userId(), cursor.position()))) {
            progress = progress.withCursor(requireNonNull(progress.cursor()).startReplay());
        }
        PlannedRoom planned = new PlannedRoom(
                syncRoom,
                options == null ? scope.options() : options,
                progress,
                cursor == null ? MAX_SHORT_BACKLOG : room.getLength() - cursor.position());
        if (options == null) {
            keepRoomPending(planned);
        } else {
            plannedRooms.add(planned);
            skippableEventCount += planned.isSkippableWithOthers() ? planned.backlog : 0;
        }
    }

    private void readRoomOrAwaitFetch(PlannedRoom planned) {
        registry.recordRoom(user, planned.room.view().getRoom());
        runOrAwaitFetch(planned, () -> readRoom(planned));
    }

    /** A backlog that reaches into evicted history delays only its own room. */
    private void runOrAwaitFetch(PlannedRoom planned, Runnable read) {
        try {
            read.run();
        } catch (EvictedContentException e) {
            keepRoomPending(planned);
            e.runAfterFetch(user::scheduleWake);
        }
    }

    private void readRoom(PlannedRoom planned) {
        if (!planned.progress.isInitial()
                && extension.withholdsRoom(planned.room.view().getRoom())) {
            keepRoomPending(planned);
            return;
        }
        if (since.changeNumber() != SyncToken.INITIAL_NUMBER
                && registry.awaitsImport(planned.room.view().getRoom().getId())) {
            keepRoomPending(planned);
            user.scheduleWake();
            return;
        }
        ReadAccess access = planned.room.view().getAccess(viewer.userId());
        RoomReader reader = new RoomReader(
                services.timeline(),
                viewer,
                planned.room.view(),
                planned.progress.isInitial() ? access : access.extendToLogPrefix());
        RoomCursor cursor = planned.progress.cursor();
        StateEvent join = access.findLatestJoin();
        ChangeLog.RoomVersion version =
                registry.getChangeLog().getVersion(reader.getRoom().getNumber(), planned.progress.changeNumber());
        boolean hasReturnedJoin = cursor == null
                && !planned.progress.isInitial()
                && EarlierJoins.hasReturnedJoin(reader.getRoom(), viewer.userId(), version, since);
        if (hasReturnedJoin && !reader.isForgotten()) {
            cursor = planned.options.isPartialView() ? RoomCursor.START.startReplay() : RoomCursor.START;
        }
        // Only a timeline that has one of the client's events lets matrix-js-sdk put the others in order.
        if (cursor != null
                && cursor.gapEndPosition() == RoomCursor.REPLAY
                && !registry.isServing(reader.getRoom().getId())) {
            keepRoomPending(planned);
            timelineRoomIds.add(reader.getRoom().getId());
            user.scheduleWake();
            return;
        }
        if (join == null || (hasReturnedJoin && cursor == null)) {
            if (cursor != null || hasReturnedJoin || hasNewlyEndedInvite(planned, reader, version)) {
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

    /** Reads a room that the user has joined at some time, and that the client does not list as joined. */
    private void startRoom(PlannedRoom planned, RoomReader reader, StateEvent join, ChangeLog.RoomVersion version) {
        ReadAccess access = reader.access();
        boolean isInitial = planned.progress.isInitial();
        boolean isNewJoin = !isInitial && isNewJoin(join, version);
        boolean isListedAsLeft = isInitial
                && planned.options.includeLeave()
                && (access.getMembership() == Membership.LEAVE || access.getMembership() == Membership.BAN);
        if ((!isNewJoin && !access.isJoined() && !isListedAsLeft) || reader.isForgotten()) {
            if (hasNewlyEndedInvite(planned, reader, version)) {
                closeRoom(reader.getRoom().getId());
            }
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

    /** Returns whether an invite or a knock has ended after {@code version}. The client may know it only from a push. */
    private boolean hasNewlyEndedInvite(PlannedRoom planned, RoomReader reader, ChangeLog.RoomVersion version) {
        StateEvent member = reader.access().getMemberEvent();
        StateEvent replaced = member == null ? null : member.getReplacedEvent();
        return !planned.progress.isInitial()
                && member != null
                && replaced != null
                && member.getPosition() >= version.length()
                && (member.getMembership() == Membership.LEAVE || member.getMembership() == Membership.BAN)
                && (replaced.getMembership() == Membership.INVITE || replaced.getMembership() == Membership.KNOCK)
                && !reader.isForgotten()
                && !withholdsInviteTo(reader.getRoom().getId());
    }

    /** A client that followed the room before has kept its events and state, so it skips ahead from where it stopped. */
    private void startWindow(PlannedRoom planned, RoomReader reader, ChangeLog.RoomVersion version, int endPosition) {
        int resumePosition = EarlierJoins.findResumePosition(reader.getRoom(), viewer.userId(), version);
        RoomUpdate update = new RoomUpdate(
                services, reader, planned.options, resumePosition == 0 ? 0 : getHeldEndPosition(version.length()));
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
        RoomUpdate update = new RoomUpdate(services, reader, planned.options, getHeldEndPosition(0));
        boolean skipsWithOthers = skipsWithOthers(planned);
        boolean isPaged = reader.access().getEndPosition() - cursor.position()
                <= (skipsWithOthers ? planned.options.timeline().limit() : planned.options.maxBacklog());
        // So short a backlog is indexed at once. If it were deferred, the next response might send all of it.
        long skipDeadlineNanos = skipsWithOthers ? System.nanoTime() + MAX_SHORT_SKIP_NANOS : deadlineNanos;
        // A resent window ends at the cursor, so that the events after it still arrive without a gap.
        int endPosition = Math.min(
                isPaged ? cursor.position() : Integer.MAX_VALUE, reader.access().getEndPosition());
        if (freeBytes <= 0 && !skipsWithOthers) {
            deferRoom(planned);
        } else if (isPaged && !planned.options.resendsRoom()) {
            continuePage(new Page(planned, reader, update, update.new PageReader(cursor, maxBytes)));
        } else if (update.skipToWindow(cursor, endPosition, maxBytes, skipDeadlineNanos)) {
            addUpdate(planned, reader, update);
        } else {
            deferRoom(planned);
        }
    }

    private void continuePage(Page page) {
        if (page.pageReader.readSlice(deadlineNanos)) {
            finishPage(page);
        } else {
            unfinishedPage = page;
        }
    }

    /** A page spans slices, because the client would otherwise need a round trip for each slice of a slow server. */
    private void resumePage(Page page, boolean endsEarly) {
        unfinishedPage = null;
        if (page.reader.getRoom().isDeleted()) {
            return;
        }
        runOrAwaitFetch(page.planned, () -> {
            if (!endsEarly
                    && services.pageSizes().getNowMillis() < pageDeadlineMillis
                    && page.pageReader.canContinue()) {
                continuePage(page);
            } else {
                finishPage(page);
            }
        });
    }

    private void finishPage(Page page) {
        page.pageReader.finishPage();
        addUpdate(page.planned, page.reader, page.update);
    }

    private void addUpdate(PlannedRoom planned, RoomReader reader, RoomUpdate update) {
        Room room = reader.getRoom();
        long streamPosition = planned.progress.cursor() == null || planned.options.resendsRoom()
                ? 0
                : planned.progress.streamPosition();
        update.readUserData(streamPosition);
        response.byteCount += update.getByteCount();
        timelineRoomIds.add(room.getId());
        if (!reader.access().isJoined()
                && update.getCursor().position() >= reader.access().getEndPosition()) {
            update.addFinalMembership();
            response.leftRooms.add(update);
            completeRoom(room, null);
            return;
        }
        boolean hasPartialCounts = update.readUnreadCounts(user, planned.progress.hasPartialCounts(), countBudget);
        if (update.hasBacklog()) {
            hasBacklog = true;
            pendingRooms.put(
                    room.getNumber(),
                    new RoomProgress(
                            planned.progress.changeNumber(),
                            // A former member gets no receipts, which are still due after a rejoin.
                            reader.access().isJoined()
                                    ? services.timeline().userData().getStreamPosition()
                                    : streamPosition,
                            update.getCursor(),
                            hasPartialCounts));
        } else if (hasPartialCounts) {
            pendingRooms.put(room.getNumber(), createCurrentProgress(update.getCursor(), true));
        } else {
            completeRoom(room, update.getCursor());
        }
        if (!update.isEmpty()) {
            response.joinedRooms.add(update);
        }
    }

    /** Records that the client has all of {@code room} as it is now, which may be later than {@code changeNumber}. */
    private void completeRoom(Room room, @Nullable RoomCursor cursor) {
        if (registry.getChangeLog().getLatestVersion(room.getNumber()).lastNumber() > changeNumber) {
            pendingRooms.put(room.getNumber(), createCurrentProgress(cursor, false));
        }
    }

    private RoomProgress createCurrentProgress(@Nullable RoomCursor cursor, boolean hasPartialCounts) {
        return new RoomProgress(
                registry.getChangeLog().issueNumber(),
                services.timeline().userData().getStreamPosition(),
                cursor,
                hasPartialCounts);
    }

    private void deferRoom(PlannedRoom planned) {
        hasBacklog = true;
        keepRoomPending(planned);
    }

    private void keepRoomPending(PlannedRoom planned) {
        Room room = planned.room.view().getRoom();
        pendingRooms.put(room.getNumber(), planned.progress);
        if (planned.progress.cursor() != null) {
            timelineRoomIds.add(room.getId());
        }
    }

    private void readInvites() {
        registry.updateMemberships(user);
        // A client that knows of an invite to a deleted room has seen the end of its join.
        registry.getDeletedMemberships().listUnreadRoomIds(viewer.userId(), since).stream()
                .filter(roomId -> !since.invites().containsKey(roomId) && reportsInvitesOf(roomId))
                .forEach(this::closeRoom);
        for (RoomGateway.RemoteInvite knock : services.timeline().userData().listOwnKnocks(viewer.userId())) {
            if (reportsInvitesOf(knock.roomId())) {
                response.invites.addRemoteInvite(knock, Membership.KNOCK);
            }
        }
        for (Room room : user.invitedRooms) {
            if (showsInviteTo(room.getId())
                    && !room.isMemberHidden(viewer.userId())
                    && !services.timeline().userData().isInviteDeclined(viewer.userId(), room)) {
                response.invites.addLocalInvite(services.timeline().openReader(viewer, room));
            }
        }
        for (RoomGateway.RemoteInvite invite : registry.getRemoteInvites(user)) {
            if (showsInviteTo(invite.roomId())) {
                response.invites.addRemoteInvite(invite, Membership.INVITE);
            }
        }
        if (checkedRoomCount != SyncToken.ALL_ROOMS_KNOWN) {
            checkUserRooms();
        }
        response.invites.getEndedRoomIds().stream()
                .filter(this::reportsInvitesOf)
                .forEach(this::closeRoom);
    }

    /** After a loss of data, the client may list any room that the user ever had. Ends those without a join or an invite. */
    private void checkUserRooms() {
        List<RoomId> roomIds =
                registry.getUserRooms().listRoomIds(viewer.userId(), checkedRoomCount, MAX_CHECKED_ROOMS);
        for (RoomId roomId : roomIds) {
            if (registry.isRoomReturning(roomId) || registry.getLostJoins().isJoinMissing(viewer.userId(), roomId)) {
                user.scheduleWake();
                return;
            }
            reportInviteOrLeave(roomId);
            checkedRoomCount++;
        }
        hasBacklog |= roomIds.size() == MAX_CHECKED_ROOMS;
    }

    private void reportInviteOrLeave(RoomId roomId) {
        if (response.invites.hasInvite(roomId)) {
            response.invites.requireInvite(roomId);
        } else if (reportsInvitesOf(roomId)) {
            closeRoom(roomId);
        }
    }

    /** An invite that the client already lists is not withheld, because its omission would be reported as a leave. */
    private boolean withholdsInviteTo(RoomId roomId) {
        return !since.invites().containsKey(roomId)
                && services.timeline().userData().isInviteWithheld(viewer.userId(), roomId);
    }

    private boolean showsInviteTo(RoomId roomId) {
        if (withholdsInviteTo(roomId)) {
            user.scheduleWake();
            return false;
        }
        return reportsInvitesOf(roomId);
    }

    /** Returns false for a room that is filtered out, or that is or will be in another section. */
    private boolean reportsInvitesOf(RoomId roomId) {
        Room room = services.timeline().rooms().findRoom(roomId);
        return scope.roomFilter().test(roomId)
                && !timelineRoomIds.contains(roomId)
                && (room == null || room.getCurrentState().getMembership(viewer.userId()) != Membership.JOIN);
    }

    /** A pending invite to the room follows in the next response, because clients apply {@code leave} last. */
    private void closeRoom(RoomId roomId) {
        timelineRoomIds.add(roomId);
        Room room = services.timeline().rooms().findRoom(roomId);
        StateEvent member = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, viewer.userId());
        response.closedRooms.put(
                roomId,
                room != null
                                && member != null
                                && (member.getMembership() == Membership.LEAVE
                                        || member.getMembership() == Membership.BAN)
                        ? services.timeline().openReader(viewer, room).readStateEvent(member.getPosition())
                        : EventRenderer.renderLeave(
                                viewer.userId(),
                                roomId + viewer.userId() + since.invites().get(roomId),
                                since.latestJoinTimestamp()));
    }
}
