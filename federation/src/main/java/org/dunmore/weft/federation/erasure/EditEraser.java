package org.dunmore.weft.federation.erasure;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.core.view.RedactionScan;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RelationIndex;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.salvage.EventReissuer;
import org.dunmore.weft.federation.salvage.ReissueReview;
import org.jspecify.annotations.Nullable;

/** Erases the edits of each erased message of this server, because they repeat its text. */
final class EditEraser implements BackgroundJobs.Job {
    private static final int EDITS_PER_SLICE = 16;

    private final NodeContext context;
    private final Function<Room, RoomView> views;
    private final ProofSigner signer;
    private final ReissueReview review;

    /** The row of {@link Table#UNERASED_EDITS} to which {@link #cursor} belongs. */
    private byte[] currentKey = {};

    private RelationIndex.@Nullable Cursor cursor;

    EditEraser(NodeContext context, Function<Room, RoomView> views, ProofSigner signer, ReissueReview review) {
        this.context = context;
        this.views = views;
        this.signer = signer;
        this.review = review;
    }

    void startErasing(BackgroundJobs jobs) {
        context.rooms().addErasureListener((room, position, _) -> queueIfErased(room, room.getEvent(position), jobs));
        context.rooms().addAppendListener(room -> {
            StoredEvent original = context.rooms().isAppendingOwnEvent()
                    ? Relation.findEditedEvent(room, room.getEvent(room.getLength() - 1))
                    : null;
            if (original != null && original.getErasureProof() != null) {
                queueOriginal(room, original.getPosition(), jobs);
            }
        });
        jobs.addJob(this);
        queueEarlierOriginals(jobs);
    }

    /** Queues the redacted messages that an earlier release erased without their edits. A crash repeats the scan. */
    private void queueEarlierOriginals(BackgroundJobs jobs) {
        byte[] markerKey = Table.UNERASED_EDITS.createKey();
        if (context.store().get(markerKey) == null) {
            RedactionScan scan = new RedactionScan(context.store(), context.rooms());
            jobs.addJob(() -> scan.scanSliceAndMarkEnd(markerKey, (room, position) -> {
                StoredEvent target = views.apply(room).getRedactions().findTarget(room.getEvent(position));
                if (target != null) {
                    queueIfErased(room, target, jobs);
                }
            }));
        }
    }

    private void queueIfErased(Room room, StoredEvent event, BackgroundJobs jobs) {
        if (event.getPosition() < room.getStructuredEndPosition()
                && !event.isState()
                && event.getErasureProof() != null
                && signer.maySign(room, event)) {
            queueOriginal(room, event.getPosition(), jobs);
        }
    }

    private void queueOriginal(Room room, int position, BackgroundJobs jobs) {
        byte[] key = Table.UNERASED_EDITS.createKey(room.getNumber(), position);
        context.store().put(key, new byte[0]);
        if (Arrays.equals(key, currentKey)) {
            cursor = null;
        }
        jobs.addJob(this);
    }

    @Override
    public boolean runSlice() {
        if (cursor == null) {
            currentKey = context
                    .store()
                    .listKeys(Table.UNERASED_EDITS.createKey(0), Table.UNERASED_EDITS.createKey(Integer.MAX_VALUE), 1)
                    .stream()
                    .findFirst()
                    .orElse(new byte[0]);
        }
        if (currentKey.length == 0) {
            return false;
        }
        Room room = context.rooms().findRoom(Table.getKeyPart(currentKey, 0));
        if (room == null || !eraseNextEdits(room, room.getEvent(Table.getKeyPart(currentKey, 1)))) {
            context.store().delete(currentKey);
            cursor = null;
        }
        return true;
    }

    /** Returns whether edits of {@code original} may remain. */
    private boolean eraseNextEdits(Room room, StoredEvent original) {
        if (EventReissuer.readCopyId(context.store(), room.getId(), original.getId()) != null) {
            // The review first sends the last edit again, for the copy.
            review.requestReview(room);
            return false;
        }
        if (cursor == null) {
            if (!views.apply(room)
                    .getRedactions()
                    .getReplacements()
                    .listOriginalIds(original)
                    .isEmpty()) {
                review.requestReview(room);
            }
            HistoryOrder order = views.apply(room).getOrder();
            if (!order.indexSlice()) {
                return true;
            }
            cursor = order.getRelations().openChildren(RelationIndex.hashParent(original.getId()), Relation.REPLACE);
        }
        List<RelationIndex.Child> children = cursor.readChildren(false, EDITS_PER_SLICE);
        for (RelationIndex.Child child : children) {
            StoredEvent edit = room.getEvent(child.position());
            if (child.sender().equals(original.getSender())
                    && !edit.isState()
                    && edit.getErasureProof() == null
                    && signer.maySign(room, edit)) {
                signer.eraseOwnEvent(room, edit);
            }
        }
        return children.size() == EDITS_PER_SLICE;
    }
}
