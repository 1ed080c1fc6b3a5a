package org.dunmore.weft.federation.erasure;

import java.util.List;
import java.util.function.Function;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Erases the targets of the valid proofs in new erasure events. Its queue is stored with the events, so a crash loses
 * none. Each origin has its own turn, so a flood of erasure events delays only that origin's.
 */
final class ProofApplier {
    private final NodeContext context;
    private final Function<Room, RoomView> views;
    private final ProofPublisher republisher;

    ProofApplier(NodeContext context, Function<Room, RoomView> views, ProofPublisher republisher) {
        this.context = context;
        this.views = views;
        this.republisher = republisher;
    }

    /** The queue of one origin in one room. */
    private record OriginQueue(ProofApplier applier, Room room, int originIndex) implements BackgroundJobs.Job {
        @Override
        public boolean runSlice() {
            return !room.isDeleted() && applier.applyNextEvent(room, originIndex);
        }
    }

    void startApplying(BackgroundJobs jobs) {
        RoomRegistry rooms = context.rooms();
        context.store().scanPrefix(Table.UNAPPLIED_ERASURES.createKey(), (key, _) -> {
            Room room = rooms.findRoom(Table.getKeyPart(key, 0));
            if (room != null) {
                jobs.addJob(new OriginQueue(this, room, Table.getKeyPart(key, 1)));
            }
            return true;
        });
        rooms.addTypeListener(EventTypes.ERASURE, (room, event) -> {
            if (event.isMerge()) {
                int originIndex = event.getOriginIndex();
                byte[] key = Table.UNAPPLIED_ERASURES.createKey(room.getNumber(), originIndex, event.getPosition());
                context.store().put(key, new byte[0]);
                jobs.addJob(new OriginQueue(this, room, originIndex));
            }
        });
    }

    private boolean applyNextEvent(Room room, int originIndex) {
        List<byte[]> keys = context.store()
                .listKeys(
                        Table.UNAPPLIED_ERASURES.createKey(room.getNumber(), originIndex),
                        Table.UNAPPLIED_ERASURES.createKey(room.getNumber(), originIndex + 1),
                        1);
        for (byte[] key : keys) {
            int position = Table.getKeyPart(key, 2);
            ErasureEvents.readProofs(room.getEvent(position).getBody())
                    .forEach(entry -> applyProof(room, position, entry.targetId(), entry.proof()));
            context.store().delete(key);
        }
        return !keys.isEmpty();
    }

    /** Only an ancestor counts as a target, because every server that holds the erasure event holds it too. */
    private void applyProof(Room room, int erasurePosition, EventId targetId, ErasureProof proof) {
        int position = room.findPosition(targetId);
        if (position < 0) {
            return;
        }
        StoredEvent target = room.getEvent(position);
        boolean proven = target.getErasureProof() != null;
        if ((!proven || republisher.isQueued(room, position))
                && ReceivedProofs.isValidProof(context, room, target, proof)
                && views.apply(room).isInPast(target, erasurePosition)) {
            if (proven) {
                republisher.removeEntry(room, position);
            } else {
                room.eraseContent(position, proof);
            }
        }
    }
}
