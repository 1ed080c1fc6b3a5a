package org.dunmore.weft.server.client.appservice;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.HeldEdits;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.render.EventRenderer;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.sync.TimelineApi;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.feed.FeedCursors;
import org.jspecify.annotations.Nullable;

/**
 * Reads one service's transactions from the rooms. The log is the queue: nothing is copied while the service is down, and
 * each attempt renders the events anew, so it has no text that was redacted meanwhile.
 */
final class RoomTransactions {
    private static final int RENDERED_EVENT_BYTES = 512;
    private static final int REPLAY_ID_INPUT = -1;

    /** Bounds the search for the tips of a skipped history. */
    private static final int MAX_SCANNED_EVENT_COUNT = 1024;

    private final ServerContext context;
    private final TimelineApi timeline;
    private final EventSelector selector;
    private final InviteTransactions invites;
    private final AcknowledgedTips tips;
    private final GapWaits gapWaits;
    private final TransactionCursors logCursors;
    private final TransactionCursors retractionCursors;

    // The range of each log that was read while the server log could still return an alias of the room.
    private final TransactionCursors replayCursors;
    private final FeedCursors replayEndPositions;

    RoomTransactions(
            ServerContext context,
            ApplicationService service,
            TimelineApi timeline,
            EventSelector selector,
            InviteTransactions invites) {
        this.context = context;
        this.timeline = timeline;
        this.selector = selector;
        this.invites = invites;
        gapWaits = new GapWaits(context);
        tips = new AcknowledgedTips(context, service);
        // With tips, the service is not new: the cursors were lost.
        logCursors = new TransactionCursors(
                context,
                "events " + service.id(),
                room -> tips.listEventIds(room).isEmpty() ? room.getLength() : 0,
                Room::getLength);
        ToIntFunction<Room> retractionCounts = room -> Retractions.readCount(context.store(), room);
        retractionCursors =
                new TransactionCursors(context, "retractions " + service.id(), retractionCounts, retractionCounts);
        replayCursors = new TransactionCursors(context, "alias replay " + service.id(), _ -> 0, Room::getLength);
        replayEndPositions = new FeedCursors(
                context.store(), context.rooms(), "end of alias replay " + service.id(), _ -> 0, Room::getLength);
    }

    TransactionSource getSource(Room room) {
        return new RoomSource(this, room);
    }

    private record RoomSource(RoomTransactions transactions, Room room) implements TransactionSource {
        @Override
        public @Nullable Transaction readTransaction() {
            return room.isDeleted() ? null : transactions.readTransaction(room);
        }

        @Override
        public boolean isBlocked() {
            return !room.isDeleted()
                    && (transactions.isReturning(room)
                            || transactions.selector.awaitsMove(room)
                            || transactions.awaitsAliasConfirmation(room)
                            || (!hasOpenTransaction() && transactions.gapWaits.pollGap(room)));
        }

        @Override
        public boolean hasOpenTransaction() {
            return transactions.logCursors.hasOpenTransaction(room)
                    || transactions.retractionCursors.hasOpenTransaction(room)
                    || transactions.replayCursors.hasOpenTransaction(room);
        }
    }

    private boolean awaitsAliasConfirmation(Room room) {
        if (!selector.mayLackAliases()) {
            return false;
        }
        // After a wipe the cursor is 0, and the acknowledged events are skipped.
        int position = tips.listEventIds(room).stream()
                .mapToInt(id -> room.findPosition(id) + 1)
                .reduce(logCursors.getPosition(room), Math::max);
        return selector.awaitsAliasConfirmation(room, position);
    }

    /** Returns whether lost events of {@code room} are returning, of which the acknowledged ones cannot be recognized yet. */
    private boolean isReturning(Room room) {
        RecoveryGate recovery = context.gateway().getRecovery();
        if (!recovery.isServing(room.getId()) || room.awaitsOwnEvents()) {
            return true;
        }
        boolean areRecordsReturning = context.gateway().getServerLog().hasUnreturnedRecords();
        if (!areRecordsReturning && !recovery.isLossSuspected()) {
            return false;
        }
        List<EventId> tipIds = tips.listEventIds(room);
        return tipIds.isEmpty()
                ? areRecordsReturning && recovery.mayLackEvents(room.getId())
                : tipIds.stream().anyMatch(id -> room.findPosition(id) < 0)
                        && (areRecordsReturning
                                || recovery.isIncomplete(room.getId())
                                || (recovery.mayLackEvents(room.getId())
                                        && context.gateway().hasPendingEvents(room.getId())));
    }

    private @Nullable Transaction readTransaction(Room room) {
        if (isReplayDue(room)) {
            BiPredicate<StoredEvent, EventBody> aliasFilter = selector.createAliasOnlyFilter(room);
            if (aliasFilter != null) {
                Reader reader = new Reader(timeline.getView(room), aliasFilter);
                return reader.indexEdits() ? reader.replayEvents() : new Transaction();
            }
            advanceReplay(room, replayEndPositions.getPosition(room));
        }
        BiPredicate<StoredEvent, EventBody> filter = selector.createFilter(room);
        if (filter == null && selector.mayLackAliases()) {
            return null;
        }
        if (filter == null) {
            logCursors.setPosition(room, room.getLength());
            int retractionCount = context.feed()
                    .getChangeLog()
                    .getLatestVersion(room.getNumber())
                    .retractionCount();
            retractionCursors.setPosition(room, Math.max(retractionCount, retractionCursors.getPosition(room)));
            return null;
        }
        recordSkippedHistory(room);
        Retractions retractions = timeline.searchRetractions(room);
        Reader reader = new Reader(timeline.getView(room), filter);
        if (!reader.indexEdits()) {
            return new Transaction();
        }
        if (logCursors.hasOpenTransaction(room)) {
            return reader.readEvents();
        }
        if (retractionCursors.getPosition(room) < retractions.getCount()) {
            return reader.readRetractions(retractions);
        }
        if (selector.awaitsLostAlias(room, logCursors.getPosition(room))) {
            return null;
        }
        // A cursor that passed a lifted event ahead of its retraction would send that event twice.
        if (logCursors.getPosition(room) < room.getLength() && !retractions.isLiftPending()) {
            return reader.readEvents();
        }
        return retractions.isSearchPending() ? new Transaction() : null;
    }

    private boolean hasReplayRange(Room room) {
        return replayCursors.getPosition(room) < replayEndPositions.getPosition(room);
    }

    private boolean isReplayDue(Room room) {
        return replayCursors.hasOpenTransaction(room)
                || (hasReplayRange(room)
                        && !selector.mayLackAliases()
                        && !logCursors.hasOpenTransaction(room)
                        && !retractionCursors.hasOpenTransaction(room));
    }

    private void extendReplayRange(Room room, int position) {
        if (!hasReplayRange(room)) {
            replayCursors.setPosition(room, position);
        }
        replayEndPositions.setPosition(room, Math.max(position + 1, replayEndPositions.getPosition(room)));
    }

    private void advanceReplay(Room room, int position) {
        replayCursors.setPosition(room, position);
        addTipsBeforeCursor(room);
    }

    /** Without tips, a data loss would send the history that precedes the service's registration. */
    private void recordSkippedHistory(Room room) {
        if (tips.listEventIds(room).isEmpty()) {
            addTipsBeforeCursor(room);
        }
    }

    private void addTipsBeforeCursor(Room room) {
        int position = logCursors.getPosition(room);
        addTips(room, Math.max(0, position - MAX_SCANNED_EVENT_COUNT), position);
    }

    /** A tip says that the service needs none of its ancestors, which is unknown while any awaits the replay. */
    private void addTips(Room room, int startPosition, int endPosition) {
        if (startPosition < endPosition && !hasReplayRange(room)) {
            tips.addEvents(room, startPosition, endPosition);
        }
    }

    /** Fills one transaction. */
    private final class Reader {
        private final RoomView view;
        private final Room room;
        private final BiPredicate<StoredEvent, EventBody> filter;

        private final Transaction transaction = new Transaction();

        Reader(RoomView view, BiPredicate<StoredEvent, EventBody> filter) {
            this.view = view;
            this.filter = filter;
            room = view.getRoom();
        }

        /** Works for a few milliseconds at most, and returns whether the transaction may be read. */
        boolean indexEdits() {
            return new HeldEdits(view, room.getLength()).indexSlice();
        }

        Transaction readEvents() {
            int startPosition = logCursors.getPosition(room);
            Predicate<StoredEvent> isAcknowledged = createAcknowledgedTest(startPosition);
            IntList rejectedPositions = new IntArrayList();
            int endPosition = logCursors.readEntries(room, room.getLength(), transaction, position -> {
                StoredEvent event = room.getEvent(position);
                transaction.addIdInput(event.getId());
                if (!isAcknowledged.test(event)) {
                    addEvent(event);
                    if (selector.mayLackAliases()
                            && event.isAccepted()
                            && !event.isMerge()
                            && !filter.test(event, event.getLocalBody())) {
                        rejectedPositions.add(position);
                    }
                } else {
                    retractIfVoid(event);
                }
            });
            return transaction.setAcknowledgement(() -> {
                if (!room.isDeleted()) {
                    logCursors.setPosition(room, endPosition);
                    rejectedPositions.forEach((int position) -> extendReplayRange(room, position));
                    if (!transaction.isEmpty()) {
                        addTips(room, startPosition, endPosition);
                    }
                }
            });
        }

        Transaction replayEvents() {
            // The service would discard a transaction with the ID of the first pass.
            transaction.addIdInput(REPLAY_ID_INPUT);
            Predicate<StoredEvent> isAcknowledged = createAcknowledgedTest(replayCursors.getPosition(room));
            int endPosition =
                    replayCursors.readEntries(room, replayEndPositions.getPosition(room), transaction, position -> {
                        StoredEvent event = room.getEvent(position);
                        transaction.addIdInput(event.getId());
                        if (isAcknowledged.test(event)) {
                            retractIfVoid(event);
                        } else {
                            addEvent(event);
                        }
                    });
            return transaction.setAcknowledgement(() -> {
                if (!room.isDeleted()) {
                    advanceReplay(room, endPosition);
                }
            });
        }

        /** Returns a test of the events from {@code startPosition} on for being in the past of a tip. */
        private Predicate<StoredEvent> createAcknowledgedTest(int startPosition) {
            List<Integer> tipPositions = tips.listEventIds(room).stream()
                    .map(room::findPosition)
                    .filter(position -> position >= startPosition)
                    .toList();
            return event -> tipPositions.stream().anyMatch(tipPosition -> view.isInPast(event, tipPosition));
        }

        Transaction readRetractions(Retractions retractions) {
            int endIndex = retractionCursors.readEntries(room, retractions.getCount(), transaction, index -> {
                Retractions.Retraction retraction = retractions.getRetraction(index);
                StoredEvent target = room.getEvent(retraction.targetPosition());
                transaction.addIdInput(index);
                transaction.addIdInput(target.getId());
                if (retraction.kind().isExpiryChange()
                        || retraction.kind() == Retractions.Kind.RESTORATION
                        || target.getPosition() >= logCursors.getPosition(room)) {
                    return;
                }
                if (!retraction.kind().removesTarget()) {
                    addEvent(target);
                } else if (!view.isShownInFull(target.getPosition())) {
                    addRetraction(retraction);
                    retractEdits(retraction, logCursors.getPosition(room));
                }
            });
            return transaction.setAcknowledgement(() -> {
                if (!room.isDeleted()) {
                    retractionCursors.setPosition(room, endIndex);
                }
            });
        }

        /** The service may hold {@code event} from before a data loss, which also took the retractions that it was owed. */
        private void retractIfVoid(StoredEvent event) {
            if (event.isAccepted()
                    && !event.isMerge()
                    && !event.isState()
                    && !event.isEvicted()
                    && !event.getType().equals(EventTypes.REDACTION)
                    && view.showEvent(event.getPosition(), view.createDependencies()) == null
                    && filter.test(event, event.getLocalBody())) {
                transaction.addEvent(
                        room.getId(),
                        EventRenderer.renderRetraction(event, event).json());
            }
        }

        private void addRetraction(Retractions.Retraction retraction) {
            StoredEvent target = room.getEvent(retraction.targetPosition());
            if (filter.test(target, target.getLocalBody())) {
                transaction.addEvent(
                        room.getId(),
                        EventRenderer.renderRetraction(target, room.getEvent(retraction.causePosition()))
                                .json());
            }
        }

        /** Adds a synthetic redaction for each edit below {@code endPosition} that is removed with the target of {@code removal}. */
        private void retractEdits(Retractions.Retraction removal, int endPosition) {
            new HeldEdits(view, endPosition).listRetractions(removal).forEach(this::addRetraction);
        }

        /** Returns null unless {@code event} is a redaction that takes effect. */
        private Retractions.@Nullable Retraction findRemoval(StoredEvent event) {
            ShownEvent shown = event.isAccepted() && event.getType().equals(EventTypes.REDACTION)
                    ? view.showEvent(event.getPosition(), view.createDependencies())
                    : null;
            StoredEvent target = shown == null ? null : view.getRedactions().findTarget(event);
            return target == null ? null : new Retractions.Retraction(target.getPosition(), event.getPosition());
        }

        private boolean isAcknowledgedInvite(StoredEvent event) {
            String userId = event.isAccepted() && event.getType().equals(EventTypes.MEMBER)
                    ? event.getLocalBody().stateKey()
                    : null;
            return userId != null
                    && invites.isAcknowledged(room.getId(), userId, event.getId())
                    && room.getState(event.getFrontierAfter()).getMembership(userId) == Membership.INVITE;
        }

        private void addEvent(StoredEvent event) {
            Retractions.Retraction removal = findRemoval(event);
            if (!view.getExpiredEvents().containsEvent(event)) {
                addUnexpiredEvent(event);
            } else if (removal != null) {
                // The service may hold the target of an expired redaction.
                addRetraction(removal);
            }
            if (removal != null) {
                retractEdits(removal, event.getPosition());
            }
        }

        private void addUnexpiredEvent(StoredEvent event) {
            if (isAcknowledgedInvite(event)) {
                return;
            }
            ViewDependencies dependencies = view.createDependencies();
            ShownEvent shown = view.showEvent(event.getPosition(), dependencies);
            if (shown == null || !filter.test(event, shown.localBody())) {
                return;
            }
            JsonOutput output = new JsonOutput(RENDERED_EVENT_BYTES);
            EventRenderer.writeEvent(view, shown, dependencies, output);
            transaction.addEvent(room.getId(), output.getBytes().toByteArray());
            String stateKey = shown.localBody().stateKey();
            if (stateKey != null
                    && selector.ownsUser(stateKey)
                    && room.getCurrentState().getMembership(stateKey) == Membership.INVITE) {
                transaction.addInvitee(stateKey);
            }
        }
    }
}
