package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.Retractions.Retraction;

/** Finds the edits that one client or service may hold in full, although they are removed with their original. */
public final class HeldEdits {
    /** Other users' events with the same relation are no edits, but count among them. */
    private static final int MAX_CHILDREN = 100;

    private final RoomView view;
    private final int endPosition;
    private final IntSet listedOriginalPositions = new IntOpenHashSet(0);

    /** The client holds no event from {@code heldEndPosition} on. */
    public HeldEdits(RoomView view, int heldEndPosition) {
        this.view = view;
        endPosition = Math.min(heldEndPosition, view.getRoom().getLength());
    }

    /** Returns true only if no event of the room is an edit. */
    public boolean isEmpty() {
        return view.getOrder().getRelations().isPlainRoom();
    }

    /** Works for a few milliseconds at most, and returns whether {@link #listRetractions} may be called. */
    public boolean indexSlice() {
        return isEmpty() || view.getOrder().getRelations().indexSlice(endPosition);
    }

    /**
     * Returns the retractions of the edits that are removed only with the target of {@code removal}. A repeated call returns none.
     * So does one for more than {@link #MAX_CHILDREN} edits, which the room's {@link Retractions} will list instead.
     */
    public List<Retraction> listRetractions(Retraction removal) {
        if (isEmpty() || !listedOriginalPositions.add(removal.targetPosition())) {
            return List.of();
        }
        StoredEvent original = view.getRoom().getEvent(removal.targetPosition());
        List<RelationIndex.Child> children = openEdits(view, original).readChildren(true, MAX_CHILDREN + 1);
        if (children.size() > MAX_CHILDREN) {
            view.getRetractions().addEditSweep(removal);
            return List.of();
        }
        return selectRetractions(
                view,
                removal,
                children.stream()
                        .filter(child -> child.position() < endPosition)
                        .toList());
    }

    static RelationIndex.Cursor openEdits(RoomView view, StoredEvent original) {
        return view.getOrder()
                .getRelations()
                .openChildren(RelationIndex.hashParent(original.getId()), Relation.REPLACE);
    }

    /** Returns a retraction for each of {@code children} that is removed only with the target of {@code removal}. */
    static List<Retraction> selectRetractions(RoomView view, Retraction removal, List<RelationIndex.Child> children) {
        StoredEvent original = view.getRoom().getEvent(removal.targetPosition());
        return children.stream()
                .filter(child ->
                        child.sender().equals(original.getSender()) && isRemovedWithOriginal(view, child.position()))
                .map(child -> new Retraction(child.position(), child.position(), removal.kind()))
                .toList();
    }

    private static boolean isRemovedWithOriginal(RoomView view, int position) {
        ShownEvent shown = view.showEvent(position, view.createDependencies());
        StoredEvent redaction = shown == null || shown.localBody().erasure() != null ? null : shown.redaction();
        return redaction != null && redaction.getPosition() == position;
    }
}
