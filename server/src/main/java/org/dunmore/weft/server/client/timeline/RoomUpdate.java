package org.dunmore.weft.server.client.timeline;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Retractions;
import org.jspecify.annotations.Nullable;

/** The section of one joined or left room in a sync response, and the cursor that follows it. */
final class RoomUpdate {
    /** Bounds a page of events that the client is not shown. */
    private static final int MAX_PAGE_LENGTH = 64 * RenderCache.CHUNK_LENGTH;

    /** A page with less space left does not try to take a whole chunk. */
    static final int TYPICAL_CHUNK_BYTES = 96 << 10;

    private static final int RETRACTION_BYTES = 320;

    private final RoomReader reader;
    private final SyncOptions options;
    private final Room room;
    private final StateUpdate state;
    private final List<RenderedEvent> timeline = new ArrayList<>();

    /** The rest of a page's timeline, in log order. */
    private final List<WholeChunk> chunks = new ArrayList<>();

    /** Events that follow the timeline's range of the log: synthetic redactions, and the user's removal. */
    private final List<RenderedEvent> trailingEvents = new ArrayList<>();

    /** The state events in the page's range. */
    private final List<StateRow> stateRows = new ArrayList<>();

    private List<byte[]> accountData = List.of();
    private List<byte[]> ephemeralEvents = List.of();
    private RoomSummaries.@Nullable Summary summary;
    private HistoryToken previousBatch = HistoryToken.UNBOUNDED;
    private RoomCursor cursor = RoomCursor.START;
    private UnreadCount unread = UnreadCount.UNKNOWN;
    private boolean isWindow;
    private boolean limited;
    private boolean unreadChanged;
    private int byteCount;

    RoomUpdate(RoomReader reader, SyncOptions options) {
        this.reader = reader;
        this.options = options;
        room = reader.getRoom();
        state = new StateUpdate(reader, options);
    }

    /** Reads the latest events below {@code endPosition}, in the history order, which must be indexed. */
    void readWindow(int endPosition) {
        HistoryScan scan = new HistoryScan(
                HistoryToken.fromLogPosition(endPosition),
                HistoryToken.UNBOUNDED,
                true,
                options.timeline().limit(),
                options.timeline());
        boolean complete = false;
        while (!complete) {
            complete = scan.readSlice(reader);
        }
        timeline.addAll(scan.getEvents().reversed());
        int droppedCount = state.countMisleadingEvents(timeline, endPosition);
        previousBatch = droppedCount == 0
                ? scan.getCursor()
                : new HistoryToken(
                        room.getEvent(timeline.get(droppedCount - 1).position()).getId(), false, endPosition);
        timeline.subList(0, droppedCount).clear();
        isWindow = true;
        limited = droppedCount > 0 || !scan.isExhausted();
        state.addMissingState(RoomCursor.StateCursor.EMPTY, endPosition);
        addLazyMembers(RoomCursor.StateCursor.EMPTY, endPosition);
        state.rewindWindow(timeline);
        unread = UnreadCount.countFromLog(reader, readReceiptPosition(), endPosition);
        cursor = new RoomCursor(endPosition, reader.view().getRetractions().getCount(), state.renderEvents(), unread);
        byteCount = RenderedEvent.countBytes(timeline);
    }

    /**
     * Reads the events that follow {@code since}, in log order.
     *
     * @param maxBytes the page ends at the next chunk boundary after this size, and at once after twice this size
     * @param deadlineNanos the page ends at the next chunk boundary after this value of {@link System#nanoTime}
     * @param resynchronized whether the client may hold events beyond its cursor
     */
    void readPage(RoomCursor since, int maxBytes, long deadlineNanos, boolean resynchronized) {
        int startPosition = since.position();
        int readPosition = readReceiptPosition();
        unread = readPosition == since.unread().readPosition()
                ? since.unread()
                : UnreadCount.countFromLog(reader, readPosition, startPosition);
        int endPosition = Math.min(reader.access().getEndPosition(), startPosition + MAX_PAGE_LENGTH);
        int position = startPosition;
        // Without any share of the response, a long backlog does not advance, and so stays at a chunk boundary.
        endPosition =
                maxBytes == 0 && endPosition - startPosition > RenderCache.CHUNK_LENGTH ? startPosition : endPosition;
        while (position < endPosition) {
            if (position % RenderCache.CHUNK_LENGTH == 0 && addWholeChunk(position, 2 * maxBytes - byteCount)) {
                position += RenderCache.CHUNK_LENGTH;
            } else {
                addEvent(position++);
            }
            boolean isBoundary = position % RenderCache.CHUNK_LENGTH == 0;
            boolean isLate = isBoundary
                    && position - startPosition >= RenderCache.CHUNK_LENGTH
                    && System.nanoTime() - deadlineNanos > 0;

            if (byteCount > 2 * maxBytes || isLate || (isBoundary && byteCount > maxBytes)) {
                break;
            }
        }
        int retractionIndex =
                readRetractions(since.retractionIndex(), resynchronized ? Integer.MAX_VALUE : startPosition, maxBytes);
        previousBatch = HistoryToken.fromLogPosition(startPosition);
        state.addMissingState(since.state(), startPosition);
        IntSet shownPositions = StateUpdate.collectStatePositions(timeline);
        chunks.forEach(chunk -> shownPositions.addAll(chunk.shownStatePositions()));
        state.addPage(stateRows, position, shownPositions);
        addLazyMembers(since.state(), startPosition);
        unreadChanged =
                unread.count() != since.unread().count() || since.unread().equals(UnreadCount.UNKNOWN);
        cursor = new RoomCursor(position, retractionIndex, state.renderEvents(), unread);
    }

    /** Adds the account data and receipts that were stamped after {@code streamPosition}. */
    void readUserData(long streamPosition) {
        UserDataSource userData = reader.services().userData();
        if (streamPosition == userData.getStreamPosition()) {
            return;
        }
        String userId = reader.viewer().userId();
        if (options.roomAccountData().acceptsRoom(room.getId())) {
            accountData = options.roomAccountData().selectByType(userData.getAccountData(userId, room, streamPosition));
        }
        byte[] receipt = reader.access().isJoined() && options.ephemeral().acceptsRoom(room.getId())
                ? userData.getReceiptEvent(userId, room, streamPosition)
                : null;
        ephemeralEvents = options.ephemeral().selectByType(receipt == null ? List.of() : List.of(receipt));
    }

    /** Ends the timeline with the user's present member event, which may lie outside the readable range. */
    void addFinalMembership() {
        StateEvent member = requireNonNull(reader.access().getMemberEvent());
        if (timeline.isEmpty() || timeline.getLast().position() != member.getPosition()) {
            trailingEvents.add(reader.readStateEvent(member.getPosition()));
        }
    }

    /** Renders up to {@code maxBytes} of the next page in the background, while the client reads this one. */
    void prefetchNextPage(int maxBytes) {
        TimelineServices services = reader.services();
        services.chunkCache()
                .prefetchChunks(services.workQueue(), reader.view(), options.coding(), cursor.position(), maxBytes);
    }

    boolean hasChunks() {
        return !chunks.isEmpty();
    }

    RoomCursor getCursor() {
        return cursor;
    }

    int getByteCount() {
        return byteCount + RenderedEvent.countBytes(state.getRenderedEvents());
    }

    /** Returns whether another response would have more for this room, even without a new event. */
    boolean hasBacklog() {
        return cursor.position() < reader.access().getEndPosition()
                || cursor.hasBacklog(reader.view().getRetractions());
    }

    boolean isEmpty() {
        return !isWindow
                && !unreadChanged
                && timeline.isEmpty()
                && chunks.isEmpty()
                && trailingEvents.isEmpty()
                && state.getRenderedEvents().isEmpty()
                && accountData.isEmpty()
                && ephemeralEvents.isEmpty();
    }

    void write(SyncOutput syncOutput) {
        JsonOutput output = syncOutput.getJson().beginObject(room.getId().toString());
        output.beginObject(options.useStateAfter() ? "state_after" : "state").beginArray("events");
        state.getRenderedEvents().forEach(event -> reader.writeSyncEvent(event, output));
        output.endArray().endObject();
        output.beginObject("timeline")
                .writeBoolean("limited", limited)
                .writeString("prev_batch", previousBatch.toString())
                .beginArray("events");
        int index = 0;
        for (WholeChunk chunk : chunks) {
            while (index < timeline.size() && timeline.get(index).position() < chunk.startPosition()) {
                reader.writeSyncEvent(timeline.get(index++), output);
            }
            syncOutput.writeValues(chunk.json());
        }
        timeline.subList(index, timeline.size()).forEach(event -> reader.writeSyncEvent(event, output));
        trailingEvents.forEach(event -> reader.writeSyncEvent(event, output));
        output.endArray()
                .endObject()
                .writeEvents("account_data", accountData)
                .writeEvents("ephemeral", ephemeralEvents);
        output.beginObject("unread_notifications")
                .writeNumber("notification_count", cursor.unread().count())
                .endObject();
        if (summary != null) {
            summary.write(reader.viewer(), output);
        }
        output.endObject();
    }

    private void addEvent(int position) {
        StateRow.collectRows(room, position, position + 1, stateRows);
        RenderedEvent event = reader.access().canSee(position)
                ? reader.services().pageCache().getEvent(reader.view(), position)
                : null;
        if (event != null) {
            unread = unread.addEvent(position, event.sender(), event.type(), reader.viewer());
            if (options.timeline().acceptsRoom(room.getId())
                    && options.timeline().acceptsEvent(event)) {
                timeline.add(event);
                byteCount += event.json().length;
            }
        }
    }

    /** Has the effect of {@link #addEvent} for each event of a chunk, or returns false. */
    private boolean addWholeChunk(int position, int maxBytes) {
        WholeChunk chunk = maxBytes >= TYPICAL_CHUNK_BYTES && takesWholeChunks() && unread.readPosition() < position
                ? reader.services().chunkCache().findChunk(reader.view(), options.coding(), position)
                : null;
        // An event of the viewer may need a transaction ID.
        if (chunk == null
                || chunk.json().inputLength() > maxBytes
                || chunk.getSenders().contains(reader.viewer().userId())) {
            return false;
        }
        stateRows.addAll(chunk.stateRows());
        unread = new UnreadCount(unread.readPosition(), unread.count() + chunk.messageCount());
        if (chunk.json().inputLength() > 0) {
            chunks.add(chunk);
            byteCount += chunk.json().inputLength();
        }
        return true;
    }

    private boolean takesWholeChunks() {
        return reader.access().canSeeAll()
                && options.timeline().acceptsAllEvents()
                && options.timeline().acceptsRoom(room.getId());
    }

    private Set<String> collectSenders() {
        Set<String> senders = RenderedEvent.collectSenders(timeline);
        chunks.forEach(chunk -> senders.addAll(chunk.getSenders()));
        return senders;
    }

    /** Adds synthetic redactions for the events below {@code heldEndPosition}, and returns the next index. */
    private int readRetractions(int startIndex, int heldEndPosition, int maxBytes) {
        Retractions retractions = reader.view().getRetractions();
        if (retractions.isSearchPending()) {
            retractions.searchSlice();
        }
        int endIndex = Math.min(retractions.getCount(), startIndex + 1 + maxBytes / RETRACTION_BYTES);
        for (int index = startIndex; index < endIndex; index++) {
            Retractions.Retraction retraction = retractions.getRetraction(index);
            int position = retraction.targetPosition();
            if (position < heldEndPosition
                    && reader.access().canSee(position)
                    && !reader.view().isShownInFull(position)) {
                RenderedEvent event = EventRenderer.renderRetraction(
                        room.getEvent(position), room.getEvent(retraction.causePosition()));
                trailingEvents.add(event);
                byteCount += event.json().length;
            }
        }
        return endIndex;
    }

    private void addLazyMembers(RoomCursor.StateCursor since, int endPosition) {
        if (options.state().lazyLoadMembers()) {
            state.addMembers(this::collectSenders, endPosition);
            if (reader.access().isJoined() && since.frontier() != room.getCurrentFrontier()) {
                RoomSummaries.Summary newSummary = reader.services().summaries().getSummary(room);
                state.addMembers(() -> newSummary.getHeroes(reader.viewer()), endPosition);
                summary = newSummary;
            }
        }
    }

    private int readReceiptPosition() {
        return reader.services().userData().getReadPosition(reader.viewer().userId(), room);
    }
}
