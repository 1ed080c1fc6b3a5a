package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.HeldEdits;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.server.client.history.HistoryScan;
import org.dunmore.weft.server.client.history.HistoryToken;
import org.dunmore.weft.server.client.render.EventRenderer;
import org.dunmore.weft.server.client.render.RenderCache;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.dunmore.weft.server.client.unread.UnreadCounter;
import org.dunmore.weft.server.client.unread.UnreadSnapshot;
import org.jspecify.annotations.Nullable;

/** Reads the {@link RoomDelta} of one joined or left room, and the cursor that follows it. */
final class RoomUpdate {
    /** Bounds a page of events that the client is not shown. */
    static final int MAX_PAGE_LENGTH = 64 * RenderCache.CHUNK_LENGTH;

    /** A page with less space left does not try to take a whole chunk. */
    static final int TYPICAL_CHUNK_BYTES = 96 << 10;

    private static final int RETRACTION_BYTES = 320;

    private final SyncServices services;
    private final RoomReader reader;
    private final SyncOptions options;
    private final Room room;
    private final SyncRoom syncRoom;

    /** The client may hold the events and state below this position whatever its cursor says. Usually 0. */
    private final int heldEndPosition;

    private final StateUpdate state;
    private final List<RenderedEvent> timeline = new ArrayList<>();

    /** The rest of a page's timeline, in log order. */
    private final List<WholeChunk> chunks = new ArrayList<>();

    /** Events that follow the timeline's range of the log: synthetic redactions, and the user's removal. */
    private final List<RenderedEvent> trailingEvents = new ArrayList<>();

    /** The state events in the page's range. */
    private final List<StateRow> stateRows = new ArrayList<>();

    private List<byte[]> accountData = List.of();
    private byte @Nullable [] receiptEvent;
    private byte @Nullable [] typingEvent;
    private RoomSummaries.@Nullable Summary summary;
    private HistoryToken previousBatch = HistoryToken.UNBOUNDED;
    private RoomCursor cursor = RoomCursor.START;
    private @Nullable UnreadSnapshot unread;
    private boolean isWindow;
    private boolean limited;
    private boolean needsReload;

    /** Whether the cursor passes an event outside a former member's readable range. */
    private boolean omitsUnreadableEvent;

    /** Whether the unread count may have changed through a message, redaction or receipt that the filter omits. */
    private boolean unreadChanged;

    private int byteCount;

    /** The size of the events that were read for the page but are not in it. */
    private int omittedByteCount;

    RoomUpdate(SyncServices services, RoomReader reader, SyncOptions options, int heldEndPosition) {
        this.services = services;
        this.reader = reader;
        this.options = options;
        this.heldEndPosition = heldEndPosition;
        room = reader.getRoom();
        syncRoom = services.registry().getRoom(room.getNumber());
        state = new StateUpdate(services, reader, options, heldEndPosition > 0);
    }

    /** Reads the window below {@code endPosition} of a room that is new to the client. The order must be indexed, and no lift pending. */
    void readWindow(int endPosition) {
        int retractionCount = services.registry().searchRetractions(syncRoom).getCount();
        addWindow(new RoomCursor(0, retractionCount, RoomCursor.StateCursor.EMPTY), endPosition);
    }

    /**
     * Reads a window in place of the backlog from {@code since} to {@code endPosition}, after synthetic redactions of the events that
     * the client may hold. Returns false, having read nothing, if the backlog is not indexed by {@code deadlineNanos}.
     */
    boolean skipToWindow(RoomCursor since, int endPosition, int maxBytes, long deadlineNanos) {
        SkippedRange range = SkippedRange.findRange(
                syncRoom, since.position(), endPosition, getHeldEndPosition(since), deadlineNanos);
        if (range == null) {
            return false;
        }
        HeldEdits edits = new HeldEdits(reader.view(), getHeldEndPosition(since));
        cursor = new RoomCursor(
                since.position(),
                readRetractions(since, edits, maxBytes, false),
                since.state(),
                since.gapEndPosition());
        previousBatch = HistoryToken.fromLogPosition(since.position());
        Retractions retractions = reader.view().getRetractions();
        // After the window, the remaining retractions would be sent for the skipped events too.
        if (cursor.retractionIndex() == retractions.getCount() && !retractions.isSearchPending()) {
            addWindow(cursor, range.endPosition());
            IntSet windowPositions = IntOpenHashSet.toSet(timeline.stream().mapToInt(RenderedEvent::position));
            for (Retractions.Retraction redaction : range.redactions()) {
                if (isShown(redaction.causePosition())) {
                    if (options.resendsRoom() || !windowPositions.contains(redaction.causePosition())) {
                        addRetraction(redaction);
                    }
                    addEditRetractions(redaction, edits);
                }
            }
            // matrix-js-sdk takes what precedes a known event for history, and applies no redaction in it.
            if (!options.resendsRoom()) {
                timeline.addAll(0, trailingEvents);
                trailingEvents.clear();
            }
        }
        return true;
    }

    /** Adds the last events of the history order below {@code endPosition}, back to the last one that the client holds. */
    private void addWindow(RoomCursor since, int endPosition) {
        // The page that follows replaces the timeline, and older events would be appended to the client's.
        boolean precedesReplay = since.gapEndPosition() == RoomCursor.REPLAY
                && endPosition < reader.access().getEndPosition();
        HistoryToken end = HistoryToken.fromLogPosition(endPosition);
        HistoryScan scan = new HistoryScan(
                end, HistoryToken.UNBOUNDED, true, options.timeline().limit(), options.timeline());
        scan.readAtOnce(reader);
        // The timeline's filter may omit the departure, at which the window would otherwise end.
        int departurePosition = EarlierJoins.findLastDeparture(
                room, reader.viewer().userId(), since.position(), Math.min(heldEndPosition, endPosition));
        Predicate<RenderedEvent> mayBeHeld = event -> event.position() < since.position()
                || isHeldRemoval(event)
                || (departurePosition >= 0
                        && reader.view().isInPast(room.getEvent(event.position()), departurePosition));
        // matrix-js-sdk ignores "limited" if it knows one of the events, and would never request the skipped ones.
        timeline.addAll(scan.getEvents().stream()
                .takeWhile(event -> options.resendsRoom() || !mayBeHeld.test(event))
                .toList()
                .reversed());
        timeline.subList(0, precedesReplay ? timeline.size() : state.countMisleadingEvents(timeline, endPosition))
                .clear();
        boolean isShortened = timeline.size() < scan.getEvents().size();
        if (!isShortened) {
            previousBatch = scan.getCursor();
        } else if (timeline.isEmpty()) {
            previousBatch = end;
        } else {
            previousBatch = new HistoryToken(
                    room.getEvent(timeline.getFirst().position()).getId(), true, endPosition);
        }
        isWindow = true;
        limited |= isShortened || !scan.isExhausted();
        ReadAccess access = reader.access();
        omitsUnreadableEvent =
                !access.isJoined() && access.findFirstNonAncestor(access.getEndPosition() - 1) < endPosition;
        state.addSkippedState(since, endPosition);
        if (options.resendsRoom()) {
            state.addRequiredState(endPosition);
        }
        addLazyMembers(since.state(), endPosition);
        state.rewindWindow(timeline);
        cursor = new RoomCursor(endPosition, since.retractionIndex(), state.renderEvents(), updateGap(since));
        cursor = precedesReplay ? cursor.startReplay() : cursor;
        byteCount += RenderedEvent.countBytes(timeline);
    }

    /**
     * Reads the events that follow {@code since}, in log order and in slices. It ends at the next chunk boundary after
     * {@code maxBytes}, and at once after twice that size.
     */
    final class PageReader {
        private final RoomCursor since;
        private final int maxBytes;
        private final HeldEdits edits;
        private final int retractionIndex;
        private final int endPosition;
        private final int frontier = room.getCurrentFrontier();
        private int position;

        PageReader(RoomCursor since, int maxBytes) {
            this.since = since;
            this.maxBytes = maxBytes;
            position = since.position();
            edits = new HeldEdits(reader.view(), getHeldEndPosition(since));
            retractionIndex = readRetractions(since, edits, maxBytes, true);
            endPosition = hasPendingRetraction()
                    ? position
                    : Math.min(reader.access().getEndPosition(), position + MAX_PAGE_LENGTH);
        }

        /** Returns false if it has stopped at the first chunk boundary after {@code deadlineNanos}, with space left. */
        boolean readSlice(long deadlineNanos) {
            int startPosition = position;
            while (position < endPosition) {
                if (position > since.position() && awaitsFetch()) {
                    break;
                } else if (position % RenderCache.CHUNK_LENGTH == 0
                        && addWholeChunk(position, edits, 2 * maxBytes - byteCount)) {
                    position += RenderCache.CHUNK_LENGTH;
                } else if (isRedaction(room.getEvent(position)) && !edits.indexSlice()) {
                    break;
                } else {
                    addEvent(position++, getHeldEndPosition(since), edits);
                }
                boolean isBoundary = position % RenderCache.CHUNK_LENGTH == 0;
                if (byteCount > 2 * maxBytes
                        || omittedByteCount >= HistoryScan.MAX_PAGE_BYTES
                        || (isBoundary && byteCount > maxBytes)) {
                    break;
                }
                if (isBoundary
                        && position - startPosition >= RenderCache.CHUNK_LENGTH
                        && System.nanoTime() - deadlineNanos > 0) {
                    return position >= endPosition;
                }
            }
            return true;
        }

        /** Returns whether the chunk that starts here has evicted content that is not cached, and starts its fetch. */
        private boolean awaitsFetch() {
            if (position % RenderCache.CHUNK_LENGTH != 0
                    || position >= room.getEvictedHistory().findEndPosition()) {
                return false;
            }
            try {
                IntStream.range(position, Math.min(endPosition, position + RenderCache.CHUNK_LENGTH))
                        .forEach(eventPosition -> room.getEvent(eventPosition).getPackedBody());
                return false;
            } catch (EvictedContentException _) {
                return true;
            }
        }

        /** Returns whether the room shows the next events by the same rules as the earlier ones. */
        boolean canContinue() {
            return frontier == room.getCurrentFrontier() && !hasPendingRetraction();
        }

        void finishPage() {
            previousBatch = HistoryToken.fromLogPosition(since.position());
            state.addMissingState(since.state(), since.position());
            IntSet shownPositions = StateUpdate.collectStatePositions(timeline);
            chunks.forEach(chunk -> shownPositions.addAll(chunk.shownStatePositions()));
            state.addPage(stateRows, position, shownPositions);
            addLazyMembers(since.state(), since.position());
            cursor = new RoomCursor(position, retractionIndex, state.renderEvents(), updateGap(since));
        }

        /** A cursor that passed a lifted event ahead of its retraction would get that event twice. */
        private boolean hasPendingRetraction() {
            Retractions retractions = reader.view().getRetractions();
            return retractionIndex < retractions.getCount() || retractions.isLiftPending();
        }
    }

    /** Limits the timeline if events that an earlier response omitted may now be readable. Returns the next gap's end. */
    private int updateGap(RoomCursor since) {
        int endPosition = reader.access().getEndPosition();
        boolean isGapUnreadable = since.gapEndPosition() == endPosition;
        limited |= since.gapEndPosition() != RoomCursor.NONE && !isGapUnreadable;
        return isGapUnreadable || omitsUnreadableEvent ? endPosition : RoomCursor.NONE;
    }

    /**
     * Adds the unread counts so far, unless the update stays empty. Returns whether the client has partial counts afterwards.
     *
     * @param hasPartialCounts whether it has those before, so that complete ones are an update
     */
    boolean readUnreadCounts(SyncUser user, boolean hasPartialCounts, UnreadCounter.Budget budget) {
        if (!reader.access().isJoined() || (isEmpty() && !hasPartialCounts)) {
            return hasPartialCounts;
        }
        UnreadSnapshot snapshot = services.registry().countUnread(user, reader, cursor.position(), budget);
        unread = snapshot;
        unreadChanged |= hasPartialCounts && !snapshot.isPartial();
        return snapshot.isPartial();
    }

    /** Adds the account data and receipts that were stamped after {@code streamPosition}. */
    void readUserData(long streamPosition) {
        UserDataSource userData = reader.services().userData();
        // The client may show typing of which a rolled-back disk has no stamp, so it gets even an empty list.
        boolean resetsTyping = streamPosition == 0 && heldEndPosition == Integer.MAX_VALUE;
        if (streamPosition == userData.getStreamPosition() && !resetsTyping) {
            return;
        }
        String userId = reader.viewer().userId();
        unreadChanged |= !userData.getReadMarkers(userId, room, streamPosition).isEmpty()
                || userData.getPushRules(userId).getStreamPosition() > streamPosition;
        if (options.roomAccountData().acceptsRoom(room.getId())) {
            accountData = options.roomAccountData().selectByType(userData.getAccountData(userId, room, streamPosition));
        }
        if (reader.access().isJoined() && options.ephemeral().acceptsRoom(room.getId())) {
            receiptEvent = options.acceptsEphemeral("m.receipt", RoomConfig.Extension.RECEIPTS)
                    ? userData.getReceiptEvent(userId, room, streamPosition)
                    : null;
            typingEvent = options.acceptsEphemeral("m.typing", RoomConfig.Extension.TYPING)
                    ? userData.getTypingEvent(room, resetsTyping ? -1 : streamPosition)
                    : null;
        }
    }

    /**
     * Ends the timeline with the user's present member event, which may lie outside the readable range. If the timeline's
     * filter omits that event, it ends the state. The departure stands for a pending invite or knock: the next response
     * reports that in its own section, so that the token records it and its end is reported too.
     */
    void addFinalMembership() {
        StateEvent current = requireNonNull(reader.access().getMemberEvent());
        boolean isPending = current.getMembership() == Membership.INVITE || current.getMembership() == Membership.KNOCK;
        int position = (isPending ? requireNonNull(Memberships.findDeparture(current)) : current).getPosition();
        RenderedEvent member = reader.readStateEvent(position);
        if (!timeline.isEmpty() && timeline.getLast().position() == position) {
            timeline.removeLast();
        }
        if (options.showsInTimeline(room.getId(), member)) {
            trailingEvents.add(member);
        }
        // No response follows in which the state could repeat an event that matrix-js-sdk holds and ignores.
        if (heldEndPosition > 0 || options.isSliding() || !options.showsInTimeline(room.getId(), member)) {
            state.appendEvent(member);
        }
    }

    /** Renders up to {@code maxBytes} of the next page in the background, while the client reads this one. */
    void prefetchNextPage(int maxBytes) {

        services.chunkCache()
                .prefetchChunks(
                        services.timeline().workQueue(), reader.view(), options.coding(), cursor.position(), maxBytes);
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
                || cursor.hasBacklog(reader.view().getRetractions())
                || syncRoom.messages().getRedactedMessages().isReviewPending();
    }

    boolean isEmpty() {
        return !isWindow
                && !limited
                && !needsReload
                && !unreadChanged
                && timeline.isEmpty()
                && chunks.isEmpty()
                && trailingEvents.isEmpty()
                && state.getRenderedEvents().isEmpty()
                && accountData.isEmpty()
                && receiptEvent == null
                && typingEvent == null;
    }

    RoomDelta toDelta() {
        return new RoomDelta(
                reader,
                state.getRenderedEvents(),
                timeline,
                chunks,
                trailingEvents,
                isWindow,
                limited,
                needsReload,
                previousBatch,
                cursor.position(),
                accountData,
                toList(receiptEvent),
                toList(typingEvent),
                unread,
                summary);
    }

    private static List<byte[]> toList(byte @Nullable [] event) {
        return event == null ? List.of() : List.of(event);
    }

    private void addEvent(int position, int heldEndPosition, HeldEdits edits) {
        StateRow.collectRows(reader.view(), position, position + 1, stateRows);
        if (!reader.access().canSee(position)) {
            omitsUnreadableEvent |= !reader.access().isInRange(room.getEvent(position));
            replaceUnreadableRedaction(position, heldEndPosition, edits);
            return;
        }
        RenderedEvent event = reader.readEvent(services.pageCache(), position);
        if (event != null) {
            if (options.showsInTimeline(room.getId(), event)) {
                timeline.add(event);
                byteCount += event.json().length;
                if (event.type().equals(EventTypes.REDACTION)) {
                    StoredEvent target =
                            requireNonNull(reader.view().getRedactions().findTarget(room.getEvent(position)));
                    addEditRetractions(new Retractions.Retraction(target.getPosition(), position), edits);
                }
                return;
            }
            unreadChanged = unreadChanged
                    || syncRoom.messages()
                            .mayChangeCounts(
                                    room.getEvent(position),
                                    reader.viewer().userId(),
                                    reader.services()
                                            .userData()
                                            .getPushRules(reader.viewer().userId()));
        }
        omittedByteCount += reader.countReadBytes(position, event);
    }

    /** Expiry or history visibility, such as that between a leave and a join, can hide a redaction from a holder of its target. */
    private void replaceUnreadableRedaction(int position, int heldEndPosition, HeldEdits edits) {
        StoredEvent event = room.getEvent(position);
        if (isRedaction(event)) {
            omittedByteCount += event.getPackedBody().textLength();
            StoredEvent target = reader.view().getRedactions().findTarget(event);
            if (target != null && target.getPosition() < heldEndPosition && isShown(position)) {
                Retractions.Retraction retraction = new Retractions.Retraction(target.getPosition(), position);
                addRetraction(retraction);
                addEditRetractions(retraction, edits);
            }
        }
    }

    private static boolean isRedaction(StoredEvent event) {
        return event.isAccepted() && event.getType().equals(EventTypes.REDACTION);
    }

    /** Returns whether the client may have got {@code event} in a leave section, such as the end of an invite. */
    private boolean isHeldRemoval(RenderedEvent event) {
        return event.position() < heldEndPosition
                && event.type().equals(EventTypes.MEMBER)
                && reader.viewer().userId().equals(event.stateKey())
                && room.getState(room.getEvent(event.position()).getFrontierAfter())
                                .getMembership(reader.viewer().userId())
                        != Membership.JOIN;
    }

    private boolean isShown(int position) {
        return reader.view().showEvent(position, reader.view().createDependencies()) != null;
    }

    /** Has the effect of {@link #addEvent} for each event of a chunk, or returns false. */
    private boolean addWholeChunk(int position, HeldEdits edits, int maxBytes) {
        WholeChunk chunk = maxBytes >= TYPICAL_CHUNK_BYTES && takesWholeChunks(position)
                ? services.chunkCache().findChunk(reader.view(), options.coding(), position)
                : null;
        // An event of the viewer may need a transaction ID.
        if (chunk == null
                || chunk.json().inputLength() > maxBytes
                || (chunk.hasRedaction() && !edits.isEmpty())
                || chunk.getSenders().contains(reader.viewer().userId())) {
            return false;
        }
        stateRows.addAll(chunk.stateRows());
        if (chunk.json().inputLength() > 0) {
            chunks.add(chunk);
            byteCount += chunk.json().inputLength();
        }
        return true;
    }

    private boolean takesWholeChunks(int startPosition) {
        return !options.isSliding()
                && reader.access().canSeeAllFrom(startPosition)
                && options.timeline().acceptsAllEvents()
                && options.timeline().acceptsRoom(room.getId());
    }

    private Set<String> collectSenders() {
        Set<String> senders = RenderedEvent.collectSenders(timeline);
        chunks.forEach(chunk -> senders.addAll(chunk.getSenders()));
        return senders;
    }

    /**
     * Applies the retractions that follow {@code since}, and returns the next index.
     *
     * @param addsLiftedEvents whether the timeline gets the events that a lift made visible, or is only limited
     */
    private int readRetractions(RoomCursor since, HeldEdits edits, int maxBytes, boolean addsLiftedEvents) {
        Retractions retractions = services.registry().searchRetractions(syncRoom);
        int endIndex = Math.min(retractions.getCount(), since.retractionIndex() + MAX_PAGE_LENGTH);
        int index = since.retractionIndex();
        for (int usedBytes = 0; index < endIndex && usedBytes <= maxBytes; index++) {
            Retractions.Retraction retraction = retractions.getRetraction(index);
            int position = retraction.targetPosition();
            if (retraction.kind().isExpiryChange()) {
                unreadChanged |= since.position() > 0;
                limited |= since.hasPassedLiftedEvent(retraction);
            } else if (retraction.kind() == Retractions.Kind.RESTORATION) {
                usedBytes += RETRACTION_BYTES;
                if (position < getHeldEndPosition(since) && reader.view().isShownInFull(position)) {
                    restoreEvent(position);
                }
            } else if (retraction.kind().removesTarget()) {
                usedBytes += RETRACTION_BYTES;
                if (position < getHeldEndPosition(since)) {
                    if (!edits.indexSlice()) {
                        break;
                    }
                    unreadChanged |= reader.access().canSee(position);
                    addRetraction(retraction);
                    usedBytes += RETRACTION_BYTES * addEditRetractions(retraction, edits);
                }
            } else if (since.hasPassedLiftedEvent(retraction) && reader.access().canSee(position)) {
                if (retraction.kind() == Retractions.Kind.DELIVERY
                        && addsLiftedEvents
                        && !room.getEvent(position).isEvicted()) {
                    usedBytes += addLiftedEvent(position);
                } else {
                    // A client ignores an event whose ID it knows, so only a new timeline undoes a redaction.
                    limited = true;
                }
            }
        }
        return index;
    }

    /** Matrix has no event that undoes a redaction, so the client must load the event at {@code position} again. */
    private void restoreEvent(int position) {
        state.repeatEvent(position);
        if (reader.access().canSee(position)) {
            unreadChanged = true;
            needsReload = !options.hasGaplessFlag();
        }
    }

    /** Adds an event that the cursor passed while it was void, and returns the number of bytes that were read. */
    private int addLiftedEvent(int position) {
        RenderedEvent event = reader.readEvent(services.pageCache(), position);
        if (event != null) {
            unreadChanged = true;
            if (options.showsInTimeline(room.getId(), event)) {
                timeline.add(event);
                byteCount += event.json().length;
            }
        }
        return reader.countReadBytes(position, event);
    }

    private void addRetraction(Retractions.Retraction retraction) {
        int position = retraction.targetPosition();
        boolean mayBeHeld = retraction.kind() == Retractions.Kind.ERASURE_AFTER_EXPIRY
                ? reader.access().canSee(position)
                : reader.access().canSeeIgnoringExpiry(position);
        if ((mayBeHeld || state.containsEvent(position)) && !reader.view().isShownInFull(position)) {
            unreadChanged = true;
            // The synthetic redaction has the sender and the timestamp of its cause.
            int causePosition =
                    reader.access().canSee(retraction.causePosition()) ? retraction.causePosition() : position;
            RenderedEvent event = EventRenderer.renderRetraction(room.getEvent(position), room.getEvent(causePosition));
            trailingEvents.add(event);
            byteCount += event.json().length;
        }
    }

    /** Adds the synthetic redactions of the edits of the target of {@code retraction}, and returns their number. */
    private int addEditRetractions(Retractions.Retraction retraction, HeldEdits edits) {
        List<Retractions.Retraction> editRetractions = edits.listRetractions(retraction);
        editRetractions.forEach(this::addRetraction);
        return editRetractions.size();
    }

    /** Returns the position from which on a client with the cursor {@code since} holds no event. */
    private int getHeldEndPosition(RoomCursor since) {
        return Math.max(heldEndPosition, since.position());
    }

    private void addLazyMembers(RoomCursor.StateCursor since, int endPosition) {
        if (options.state().lazyLoadMembers()) {
            state.addMembers(this::collectSenders, endPosition);
            // A decline changes the counts, but not the frontier.
            if (!options.isSliding()
                    && reader.access().isJoined()
                    && (since.frontier() != room.getCurrentFrontier()
                            || (reader.view().getDeclineCount() > 0 && (isWindow || !stateRows.isEmpty())))) {
                RoomSummaries.Summary newSummary = services.summaries().getSummary(reader.view());
                state.addMembers(() -> newSummary.getHeroes(reader.viewer()), endPosition);
                summary = newSummary;
            }
        }
    }
}
