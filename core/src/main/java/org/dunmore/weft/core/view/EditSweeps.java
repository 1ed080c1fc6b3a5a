package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Retractions.Kind;
import org.dunmore.weft.core.view.Retractions.Retraction;
import org.jspecify.annotations.Nullable;

/** The stored queue of the removed originals of one room that have too many edits for one response. */
final class EditSweeps {
    private static final int SLICE_EDIT_COUNT = 128;

    // The second key part. The positions of the original and of the cause of its removal follow.
    private static final int QUEUED = 0;
    private static final int STARTED = 1;

    private final KeyValueStore store;
    private final RoomView view;
    private final Room room;
    private boolean isPending;

    /** The queued row to which {@link #cursor} belongs. A restart repeats its edits. */
    private byte[] currentKey = {};

    private RelationIndex.@Nullable Cursor cursor;

    EditSweeps(KeyValueStore store, RoomView view) {
        this.store = store;
        this.view = view;
        room = view.getRoom();
        isPending = !listFirstKey().isEmpty();
    }

    boolean isPending() {
        return isPending;
    }

    /** Queues the target of {@code removal}, once for each cause. */
    void addSweep(Retraction removal) {
        if (store.get(createKey(STARTED, removal)) == null) {
            byte[] key = createKey(QUEUED, removal);
            store.put(createKey(STARTED, removal), new byte[0]);
            store.put(key, new byte[] {(byte) (removal.kind() == Kind.ERASURE_AFTER_EXPIRY ? 1 : 0)});
            if (Arrays.equals(key, currentKey)) {
                cursor = null;
            }
            isPending = true;
        }
    }

    /** Permits another sweep for {@code removal}, whose redaction takes effect again. */
    void resetSweep(Retraction removal) {
        store.delete(createKey(STARTED, removal));
    }

    /** Returns the retractions of the next edits, which may be none. Call it only while {@link #isPending}. */
    List<Retraction> readSlice() {
        if (cursor == null) {
            if (!view.getOrder().getRelations().indexSlice(room.getLength())) {
                return List.of();
            }
            currentKey = listFirstKey().getFirst();
            cursor = HeldEdits.openEdits(view, room.getEvent(Table.getKeyPart(currentKey, 2)));
        }
        Retraction removal = new Retraction(
                Table.getKeyPart(currentKey, 2),
                Table.getKeyPart(currentKey, 3),
                requireNonNull(store.get(currentKey))[0] == 1 ? Kind.ERASURE_AFTER_EXPIRY : Kind.REDACTION);
        List<RelationIndex.Child> children = cursor.readChildren(false, SLICE_EDIT_COUNT);
        if (children.size() < SLICE_EDIT_COUNT) {
            store.delete(currentKey);
            cursor = null;
            isPending = !listFirstKey().isEmpty();
        }
        return HeldEdits.selectRetractions(view, removal, children);
    }

    private List<byte[]> listFirstKey() {
        return store.listKeys(
                Table.EDIT_SWEEPS.createKey(room.getNumber(), QUEUED),
                Table.EDIT_SWEEPS.createKey(room.getNumber(), STARTED),
                1);
    }

    private byte[] createKey(int rowKind, Retraction removal) {
        return Table.EDIT_SWEEPS.createKey(
                room.getNumber(), rowKind, removal.targetPosition(), removal.causePosition());
    }
}
