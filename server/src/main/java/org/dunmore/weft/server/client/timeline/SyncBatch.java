package org.dunmore.weft.server.client.timeline;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** One attempt to answer a sync request: what the client lacks, up to the limits of one response. */
final class SyncBatch {

    /** Rooms that are new to the client wait for the next response once this size or time is reached. */
    private static final int WINDOW_BYTES = 2 << 20;

    /** The usual size of the JSON around the events of a room, and around the rooms. */
    private static final int ENVELOPE_BYTES = 256;

    /** Most bytes of a backlog are in chunks, which do not pass through the buffer. */
    private static final int MAX_BACKLOG_BUFFER_BYTES = 16 << 10;

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final Comparator<Page> BACKLOG_ORDER = Comparator.comparingInt(Page::countBacklog);

    private final TimelineServices services;
    private final Viewer viewer;
    private final SyncUser user;
    private final SyncOptions options;
    private final SyncToken since;
    private final boolean isInitial;
    private final boolean skipsBacklogs;
    private final int maxPageBytes;
    private final long startNanos = System.nanoTime();
    private final InviteUpdates invites;
    private final List<RoomCursors.Change> cursorChanges = new ArrayList<>();
    private final List<Page> pages = new ArrayList<>();
    private final List<Window> windows = new ArrayList<>();
    private final List<RoomUpdate> joinedRooms = new ArrayList<>();
    private final List<RoomUpdate> leftRooms = new ArrayList<>();

    /** The rooms that end with the user's member event alone, because the user may read nothing else. */
    private final Map<RoomId, RenderedEvent> closedRooms = new LinkedHashMap<>();

    /** The rooms that get their first cursor in this or a later response. */
    private final Set<RoomId> newRoomIds = new HashSet<>();

    private final List<byte[]> accountData;
    private final SyncToken nextToken;
    private long latestJoinTimestamp;
    private int byteCount;
    private boolean hasBacklog;

    private record Page(RoomReader reader, RoomCursor cursor, long streamPosition) {
        int countBacklog() {
            return reader.access().getEndPosition() - cursor.position();
        }
    }

    private record Window(RoomReader reader, int endPosition) {}

    /** {@code sinceToken} is null in an initial sync. With {@code skipsBacklogs}, no long backlog advances. */
    SyncBatch(
            TimelineServices services,
            Viewer viewer,
            SyncUser user,
            SyncOptions options,
            @Nullable SyncToken sinceToken,
            boolean skipsBacklogs) {
        this.skipsBacklogs = skipsBacklogs;
        this.services = services;
        this.viewer = viewer;
        this.user = user;
        this.options = options;
        isInitial = sinceToken == null;
        maxPageBytes = skipsBacklogs
                ? RoomUpdate.TYPICAL_CHUNK_BYTES
                : services.pageSizes().getMaxBytes(viewer);
        since = Objects.requireNonNullElse(sinceToken, SyncToken.EMPTY);
        invites = new InviteUpdates(since.invites());
        latestJoinTimestamp = since.latestJoinTimestamp();
        planRooms();
        readPages();
        readWindows();
        readRemoteInvites();
        long streamPosition = services.userData().getStreamPosition();
        accountData = user.streamPosition <= since.streamPosition() && !isInitial
                ? List.of()
                : options.accountData()
                        .selectByType(
                                services.userData().getAccountData(viewer.userId(), null, since.streamPosition()));
        nextToken = new SyncToken(
                latestJoinTimestamp,
                since.replayTimestamp(),
                streamPosition,
                since.cursors().applyChanges(cursorChanges),
                invites.selectInvites());
    }

    SyncToken getNextToken() {
        return nextToken;
    }

    /** Returns whether a request with {@link #getNextToken} would find work without a new event. */
    boolean hasBacklog() {
        return hasBacklog;
    }

    boolean isEmpty() {
        return joinedRooms.isEmpty()
                && leftRooms.isEmpty()
                && closedRooms.isEmpty()
                && invites.isEmpty()
                && accountData.isEmpty();
    }

    /** Prepares for the client's next request, if this response leaves a backlog. */
    void prefetchNextPages() {
        if (hasBacklog && !skipsBacklogs) {
            services.pageSizes().recordPage(viewer, byteCount);
            List<RoomUpdate> updates = joinedRooms.stream()
                    .filter(update -> update.hasChunks() && update.hasBacklog())
                    .toList();
            updates.forEach(update -> update.prefetchNextPage(maxPageBytes / updates.size()));
        }
    }

    /** {@code tokenText} is the text of {@link #getNextToken}. */
    Response toResponse(String tokenText) {
        SyncOutput syncOutput = new SyncOutput(
                options.coding(),
                tokenText.length()
                        + ENVELOPE_BYTES * (1 + joinedRooms.size())
                        + Math.min(
                                byteCount + byteCount / 64, hasBacklog ? MAX_BACKLOG_BUFFER_BYTES : Integer.MAX_VALUE));
        JsonOutput output = syncOutput.getJson().beginObject();
        output.writeString("next_batch", tokenText).writeEvents("account_data", accountData);
        output.beginObject("rooms").beginObject("join");
        joinedRooms.forEach(update -> update.write(syncOutput));
        output.endObject().beginObject("leave");
        leftRooms.forEach(update -> update.write(syncOutput));
        closedRooms.forEach((roomId, event) -> output.beginObject(roomId.toString())
                .writeEvents("timeline", List.of(event.json()))
                .writeEvents(
                        options.useStateAfter() ? "state_after" : "state",
                        options.useStateAfter() ? List.of(event.json()) : List.of())
                .endObject());
        invites.write(output.endObject());
        output.endObject().endObject();
        return syncOutput.toResponse();
    }

    private void planRooms() {
        RoomCursors cursors = since.cursors();
        for (int roomNumber : services.registry().getRoomNumbers(viewer.userId(), user)) {
            if (cursors.findCursor(roomNumber) == null) {
                planRoom(services.registry().getRoom(roomNumber).view, null);
            }
        }
        // A window may have been deferred with latestJoinTimestamp, which then needs the join of every room again.
        boolean keepsCursors =
                windows.isEmpty() && !options.fullState() && user.streamPosition <= since.streamPosition();
        for (int index = 0; index < cursors.getCount(); index++) {
            SyncRoom room = services.registry().getRoom(cursors.getRoomNumber(index));
            RoomCursor cursor = cursors.getCursor(index);
            if (!options.room().acceptsRoom(room.view.getRoom().getId())) {
                cursorChanges.add(new RoomCursors.Change(cursors.getRoomNumber(index), null));
            } else if (!keepsCursors || room.streamPosition > since.streamPosition() || !cursor.isCurrent(room.view)) {
                planRoom(room.view, cursor);
            }
        }
    }

    private void planRoom(RoomView view, @Nullable RoomCursor cursor) {
        Room room = view.getRoom();
        if (!options.room().acceptsRoom(room.getId())) {
            return;
        }
        ReadAccess access = isInitial
                ? view.getAccess(viewer.userId())
                : view.getAccess(viewer.userId()).extendToLogPrefix();
        RoomReader reader = new RoomReader(services, viewer, view, access);

        StateEvent join = access.findLatestJoin();
        if (join != null) {
            latestJoinTimestamp = Math.max(latestJoinTimestamp, join.getTimestamp());
        }
        boolean isPending = access.getMembership() == Membership.INVITE || access.getMembership() == Membership.KNOCK;
        if (cursor != null && join == null) {
            cursorChanges.add(new RoomCursors.Change(room.getNumber(), null));
            closeRoom(room.getId());
            hasBacklog |= isPending;
        } else if (cursor != null) {
            pages.add(new Page(reader, options.fullState() ? cursor.forgetState() : cursor, since.streamPosition()));
        } else if (join != null && !isInitial && join.getTimestamp() > since.latestJoinTimestamp()) {
            // The window ends with a new join, and everything after it follows in pages.
            windows.add(new Window(reader, join.getPosition() + 1));
        } else if (join != null && access.isJoined() && join.getTimestamp() <= since.replayTimestamp()) {
            pages.add(new Page(reader, RoomCursor.START, 0));
        } else if (access.isJoined()
                || (isInitial && options.includeLeave() && join != null && !isPending && !reader.isForgotten())) {
            windows.add(new Window(reader, access.getEndPosition()));
        } else {
            if (isPending && !services.userData().isInviteDeclined(viewer.userId(), room)) {
                invites.addLocalInvite(reader);
            }
            return;
        }
        if (cursor == null) {
            newRoomIds.add(room.getId());
        }
    }

    /** Serves the shortest backlogs first, and divides what they leave among the rest, in shares that fit a chunk. */
    private void readPages() {
        pages.sort(BACKLOG_ORDER);
        int remainingCount = pages.size();
        for (Page page : pages) {
            RoomUpdate update = new RoomUpdate(page.reader, options);
            int freeBytes = skipsBacklogs && page.countBacklog() > RenderCache.CHUNK_LENGTH
                    ? 0
                    : Math.max(0, maxPageBytes - byteCount);
            update.readPage(
                    page.cursor,
                    freeBytes == 0 ? 0 : Math.max(freeBytes / remainingCount--, RoomUpdate.TYPICAL_CHUNK_BYTES),
                    startNanos + WorkQueue.TURN_NANOS,
                    since.replayTimestamp() > 0);
            update.readUserData(page.streamPosition);
            addUpdate(page.reader, update);
        }
    }

    private void readWindows() {
        for (Window window : windows) {
            if (byteCount < WINDOW_BYTES
                    && System.nanoTime() - startNanos < WINDOW_NANOS
                    && window.reader.view().getOrder().indexSlice()) {
                RoomUpdate update = new RoomUpdate(window.reader, options);
                update.readWindow(window.endPosition);
                update.readUserData(0);
                addUpdate(window.reader, update);
            } else {
                hasBacklog = true;
                latestJoinTimestamp = isInitial ? latestJoinTimestamp : since.latestJoinTimestamp();
            }
        }
    }

    private void addUpdate(RoomReader reader, RoomUpdate update) {
        byteCount += update.getByteCount();
        hasBacklog |= update.hasBacklog();
        boolean reachedEnd = update.getCursor().position() >= reader.access().getEndPosition();
        if (!reader.access().isJoined() && reachedEnd) {
            update.addFinalMembership();
            leftRooms.add(update);
            cursorChanges.add(new RoomCursors.Change(reader.getRoom().getNumber(), null));
            return;
        }
        cursorChanges.add(new RoomCursors.Change(reader.getRoom().getNumber(), update.getCursor()));
        if (!update.isEmpty()) {
            joinedRooms.add(update);
        }
    }

    private void readRemoteInvites() {
        for (RoomGateway.RemoteInvite invite : services.registry().getRemoteInvites(viewer.userId(), user)) {
            if (reportsInvitesOf(invite.roomId())) {
                invites.addRemoteInvite(invite);
            }
        }
        for (RoomId roomId : invites.getEndedRoomIds()) {
            if (reportsInvitesOf(roomId)) {
                closeRoom(roomId);
            }
        }
    }

    /** Returns false for a room that is filtered out, or that is or will be in another section. */
    private boolean reportsInvitesOf(RoomId roomId) {
        Room room = services.rooms().findRoom(roomId);
        return options.room().acceptsRoom(roomId)
                && !newRoomIds.contains(roomId)
                && (room == null || since.cursors().findCursor(room.getNumber()) == null);
    }

    private void closeRoom(RoomId roomId) {
        Room room = services.rooms().findRoom(roomId);
        StateEvent member = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, viewer.userId());
        closedRooms.put(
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
