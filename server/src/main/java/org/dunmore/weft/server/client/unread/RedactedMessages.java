package org.dunmore.weft.server.client.unread;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RedactionCancellations;
import org.dunmore.weft.core.view.Redactions;
import org.dunmore.weft.core.view.RoomView;

/**
 * The messages of one room that unread counts omit because of another user's redaction. A concurrent state event can
 * cancel such a redaction until its target is erased, so new state events start a review, which runs in slices.
 */
public final class RedactedMessages {
    private static final int REVIEW_SLICE_COUNT = 128;

    /** After more new state events, a review of all messages replaces the searches for their ancestors. */
    private static final int MAX_SEARCH_COUNT = 16;

    private static final int NO_REVIEW = -1;

    private final KeyValueStore store;
    private final RoomView view;
    private final Room room;
    private boolean hasMessages;

    /** The number of the room's state events at the start of the last review. */
    private int stateEventCount;

    private int reviewPosition = NO_REVIEW;
    private int restoredCount;

    RedactedMessages(KeyValueStore store, RoomView view) {
        this.store = store;
        this.view = view;
        room = view.getRoom();
        hasMessages = !listPositions(0, 1).isEmpty();
    }

    void addMessage(StoredEvent message, StoredEvent redaction) {
        if (message.getErasure() == null && !Redactions.isByAuthor(redaction, message)) {
            store.put(
                    createKey(redaction.getPosition()),
                    new ByteWriter().writeInt(message.getPosition()).toByteArray());
            hasMessages = true;
        }
    }

    /** Returns a number that changes whenever a message counts again. */
    int getRestoredCount() {
        return restoredCount;
    }

    public boolean isReviewPending() {
        return reviewPosition != NO_REVIEW
                || (hasMessages && stateEventCount < room.getStateGraph().getCommittedEventCount());
    }

    /** Continues a pending review for a few milliseconds, and adds the messages that count again to the room's retractions. */
    public void reviewSlice() {
        if (!isReviewPending()) {
            return;
        }
        IntList positions =
                listPositions(reviewPosition == NO_REVIEW ? startReview() : reviewPosition, REVIEW_SLICE_COUNT);
        for (int redactionPosition : positions) {
            int position = ByteReader.getInt(requireNonNull(store.get(createKey(redactionPosition))), 0);
            boolean isRestored =
                    view.showContent(position, view.createDependencies()).redaction() == null;
            if (isRestored) {
                restoredCount++;
                view.getRetractions().addRestoredEvent(position);
            }
            if (isRestored || room.getEvent(position).getErasure() != null) {
                store.delete(createKey(redactionPosition));
            }
        }
        reviewPosition = positions.size() < REVIEW_SLICE_COUNT ? NO_REVIEW : positions.getInt(positions.size() - 1) + 1;
    }

    /** Returns a position below which each redaction is an ancestor of all new state events, which thus cannot cancel it. */
    private int startReview() {
        StateGraph graph = room.getStateGraph();
        int startIndex = stateEventCount;
        stateEventCount = graph.getCommittedEventCount();
        return stateEventCount - startIndex > MAX_SEARCH_COUNT
                ? 0
                : IntStream.range(startIndex, stateEventCount)
                        .mapToObj(graph::getEvent)
                        .mapToInt(event -> event.getType().equals(RedactionCancellations.EVENT_TYPE)
                                ? 0
                                : view.findFirstGapBound(event.getPosition()))
                        .min()
                        .orElseThrow();
    }

    private IntList listPositions(int startPosition, int maxCount) {
        IntList positions = new IntArrayList();
        store.scan(
                createKey(startPosition),
                createKey(Integer.MAX_VALUE),
                (key, _) -> positions.add(Table.getKeyPart(key, 1)) && positions.size() < maxCount);
        return positions;
    }

    private byte[] createKey(int redactionPosition) {
        return Table.REDACTED_MESSAGES.createKey(room.getNumber(), redactionPosition);
    }
}
