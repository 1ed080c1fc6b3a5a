package org.dunmore.weft.server.client.userdata;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.receipt.ReceiptGate;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.unread.UnreadScanner;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;

/**
 * Makes a user a reader of single messages that their receipt does not cover. The signed
 * record is the only copy of that fact, on the user's server as on the others.
 */
final class SeenEndpoint {
    private static final int MAX_EVENT_COUNT = 100;
    private static final int MAX_SCANNED_EVENT_COUNT = 4096;

    private final ReceiptGate gate;
    private final Receipts receipts;
    private final Function<Room, RoomView> views;

    SeenEndpoint(ReceiptGate gate, Receipts receipts, Function<Room, RoomView> views) {
        this.gate = gate;
        this.receipts = receipts;
        this.views = views;
    }

    /** Ignores the events that the room lacks or hides from the user, and all events of a room without named readers. */
    Response postSeenEvents(Request request, Room room, String userId) {
        JsonFields body = JsonFields.parseBody(request);
        List<EventId> eventIds = parseEventIds(body);
        boolean advancesReceipt = body.getBoolean("advances_receipt", false);
        // Every release refuses a bundle or a frame with a longer subject.
        if (ReceiptGate.namesReaders(room) && ReadReceipt.getSeenSubject(userId).length() <= Identifiers.MAX_BYTES) {
            addEvents(room, userId, eventIds);
            if (advancesReceipt) {
                advanceReceipt(room, userId);
            }
        }
        return Response.EMPTY_OBJECT;
    }

    /** Moves the user's public receipt over the seen messages that arrived before the first unseen one. */
    private void advanceReceipt(Room room, String userId) {
        RoomView view = views.apply(room);
        UnreadScanner scanner = receipts.createUnreadScanner(userId, room);
        int readPosition = Math.max(scanner.findMarkerPosition(ReadMarker.UNTHREADED), scanner.findJoinPosition());
        List<SeenRun> runs = receipts.loadReaders(room).getRuns(userId);
        IntStream.range(readPosition + 1, room.getLength())
                .limit(MAX_SCANNED_EVENT_COUNT)
                .mapToObj(room::getEvent)
                .filter(event -> SeenRun.isMessageFor(userId, event) && view.isShownInFull(event.getPosition()))
                .takeWhile(event -> runs.stream().anyMatch(run -> run.containsEvent(view, event)))
                .reduce((_, later) -> later)
                .ifPresent(event -> receipts.movePublicReceipt(room, userId, event));
    }

    private void addEvents(Room room, String userId, List<EventId> eventIds) {
        RoomView view = views.apply(room);
        MessageReaders readers = receipts.loadReaders(room);
        IntPredicate needsRun = position -> position >= 0
                && SeenRun.isMessageFor(userId, room.getEvent(position))
                && readers.isAddressee(userId, room.getEvent(position))
                && !readers.hasReceipt(userId, room.getEvent(position));
        List<SeenRun> oldRuns = readers.getRuns(userId);
        Set<Integer> newPositions = eventIds.stream()
                .map(room::findPosition)
                .filter(position -> needsRun.test(position)
                        && oldRuns.stream().noneMatch(run -> run.containsEvent(view, room.getEvent(position))))
                .collect(Collectors.toSet());
        if (!newPositions.isEmpty()) {
            NavigableSet<Integer> positions = new TreeSet<>(newPositions);
            oldRuns.forEach(run ->
                    run.streamMessagePositions(view, userId).filter(needsRun).forEach(positions::add));
            gate.publishReceipt(
                    room, ReadReceipt.getSeenSubject(userId), selectRanges(view, userId, positions, newPositions));
        }
    }

    /** Beyond {@link SeenRun#MAX_COUNT}, it prefers the runs with {@code newPositions}, and then the latest. */
    private static List<ReadRange> selectRanges(
            RoomView view, String userId, NavigableSet<Integer> positions, Set<Integer> newPositions) {
        Comparator<SeenRun> preference = Comparator.comparing((SeenRun run) -> newPositions.stream()
                        .anyMatch(position -> position >= run.firstPosition() && position <= run.lastPosition()))
                .thenComparingInt(SeenRun::lastPosition);
        return SeenRun.encodeRuns(
                view.getRoom(),
                SeenRun.groupPositions(view, userId, positions).stream()
                        .sorted(preference.reversed())
                        .limit(SeenRun.MAX_COUNT)
                        .toList());
    }

    private static List<EventId> parseEventIds(JsonFields body) {
        List<String> texts = body.requireProperty("event_ids").getStrings("event_ids");
        if (texts.size() > MAX_EVENT_COUNT) {
            throw MatrixException.createTooLargeError(
                    "event_ids has " + texts.size() + " elements; the limit is " + MAX_EVENT_COUNT);
        }
        try {
            return texts.stream().map(EventId::parse).toList();
        } catch (MalformedDataException e) {
            throw MatrixException.createInvalidParameterError("event_ids has an invalid element: " + e.getMessage());
        }
    }
}
