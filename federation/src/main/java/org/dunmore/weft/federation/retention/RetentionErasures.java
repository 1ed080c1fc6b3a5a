package org.dunmore.weft.federation.retention;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.erasure.BackgroundJobs;
import org.dunmore.weft.federation.erasure.ProofSigner;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Keeps in the server log, for each room, the ID of the last own message that retention has erased. Retention erases in the order of the
 * log, so that ID names all its erasures. Their proofs are published later, and a data loss before that would otherwise undo them.
 */
final class RetentionErasures {
    private static final int MAX_ROWS_PER_SLICE = 2048;

    private final NodeContext context;
    private final Function<Room, RoomView> views;
    private final BackgroundJobs jobs;
    private final ProofSigner signer;

    /** The rooms whose last erased message has yet to return. */
    private final Set<RoomId> waitingRoomIds = new HashSet<>();

    RetentionErasures(NodeContext context, Function<Room, RoomView> views, BackgroundJobs jobs, ProofSigner signer) {
        this.context = context;
        this.views = views;
        this.jobs = jobs;
        this.signer = signer;
    }

    /** Repeats the erasures that this disk lacks, now and whenever their row or their messages return. */
    void startRepeating() {
        Consumer<byte[]> rowReader = key -> {
            RoomId roomId = RoomId.read(new ByteReader(key, 1, key.length));
            if (Arrays.equals(key, createKey(roomId))) {
                repeatErasures(roomId);
            }
        };
        context.store().listKeys(Table.REPLICATED_EXPIRIES.createKey()).forEach(rowReader);
        context.store().addListener(Table.REPLICATED_EXPIRIES, rowReader);
        context.rooms().addAppendListener(room -> {
            if (waitingRoomIds.remove(room.getId())) {
                repeatErasures(room.getId());
            }
        });
    }

    /** Call it in the task that erases {@code lastMessage}. */
    void recordErasure(Room room, StoredEvent lastMessage) {
        context.store().put(createKey(room.getId()), lastMessage.getId().toBytes());
    }

    private void repeatErasures(RoomId roomId) {
        byte[] value = context.store().get(createKey(roomId));
        if (value == null) {
            return;
        }
        Room room = context.rooms().findRoom(roomId);
        int lastPosition = room == null ? -1 : room.findPosition(EventId.read(new ByteReader(value)));
        if (room == null || lastPosition < 0) {
            waitingRoomIds.add(roomId);
        } else if (room.getEvent(lastPosition).getErasureProof() == null) {
            jobs.addJob(new Repetition(room, lastPosition));
        }
    }

    /** {@link ReplicatedExpiries} has the other rows of the room, and deletes all with it. */
    private static byte[] createKey(RoomId roomId) {
        ByteWriter key = Table.REPLICATED_EXPIRIES.startKey();
        roomId.write(key);
        return key.writeByte(0).toByteArray();
    }

    /** The last message is erased last, so a restart repeats an interrupted pass. Positions differ after a loss, so only its ancestors count. */
    private final class Repetition implements BackgroundJobs.Job {
        private final Room room;
        private final int lastPosition;
        private int position;

        Repetition(Room room, int lastPosition) {
            this.room = room;
            this.lastPosition = lastPosition;
        }

        @Override
        public boolean runSlice() {
            int endPosition = room.isDeleted() ? 0 : Math.min(lastPosition + 1, position + MAX_ROWS_PER_SLICE);
            for (int count = 0; position < endPosition && count < ErasureEvents.MAX_PROOFS; position++) {
                StoredEvent event = room.getEvent(position);
                if (!event.isState()
                        && signer.maySign(room, event)
                        && event.getErasureProof() == null
                        && (position == lastPosition || views.apply(room).isInPast(event, lastPosition))) {
                    signer.eraseOwnEvent(room, event);
                    count++;
                }
            }
            return !room.isDeleted() && position <= lastPosition;
        }
    }
}
