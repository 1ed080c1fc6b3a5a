package org.dunmore.weft.server.client.sync;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RelationIndex;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;

/** Finds the edits that one client may hold in full, although they are removed with their original. */
final class HeldEdits {
    /** The number of an original's edits, those that arrived last, that get a synthetic redaction. */
    static final int MAX_EDITS = 100;

    /** Other users' events with the same relation are no edits, but are indexed among them. */
    private static final int MAX_CHILDREN = 1000;

    private final RoomView view;
    private final int endPosition;
    private final IntSet listedOriginalPositions = new IntOpenHashSet(0);

    /** The client holds no event from {@code heldEndPosition} on. */
    HeldEdits(RoomView view, int heldEndPosition) {
        this.view = view;
        endPosition = Math.min(heldEndPosition, view.getRoom().getLength());
    }

    /** Returns true only if no event of the room is an edit. */
    boolean isEmpty() {
        return view.getOrder().getRelations().isPlainRoom();
    }

    /** Works for a few milliseconds at most, and returns whether {@link #listPositions} may be called. */
    boolean indexSlice() {
        return isEmpty() || view.getOrder().getRelations().indexSlice(endPosition);
    }

    /** Returns the positions of the edits that are removed only with {@code original}. A repeated call returns none. */
    List<Integer> listPositions(StoredEvent original) {
        if (isEmpty() || !listedOriginalPositions.add(original.getPosition())) {
            return List.of();
        }
        return view
                .getOrder()
                .getRelations()
                .openChildren(RelationIndex.hashParent(original.getId()), Relation.REPLACE)
                .readChildren(true, MAX_CHILDREN)
                .stream()
                .filter(child ->
                        child.position() < endPosition && child.sender().equals(original.getSender()))
                .map(RelationIndex.Child::position)
                .limit(MAX_EDITS)
                .filter(this::isRemovedWithOriginal)
                .toList();
    }

    private boolean isRemovedWithOriginal(int position) {
        ShownEvent shown = view.showEvent(position, view.createDependencies());
        StoredEvent redaction = shown == null || shown.localBody().erasure() != null ? null : shown.redaction();
        return redaction != null && redaction.getPosition() == position;
    }
}
