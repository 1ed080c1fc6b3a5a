package org.dunmore.weft.federation.receipt;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.ReadReceipt;

/** The copies of local users' shared receipts in the server log. Peers return no receipt that a replaced key has signed. */
final class OwnReceipts {
    private final NodeContext context;
    private final BiConsumer<Room, ReadReceipt> restorer;
    private final Alarm alarm;
    private final SequencedSet<RoomId> queuedRoomIds = new LinkedHashSet<>();

    /** The rooms with copies that this server does not hold yet. */
    private final Set<RoomId> absentRoomIds = new HashSet<>();

    /** {@code restorer} gets each copy once its room is held: after a start, and after a replica has returned it. */
    OwnReceipts(NodeContext context, BiConsumer<Room, ReadReceipt> restorer) {
        this.context = context;
        this.restorer = restorer;
        alarm = new Alarm(context.scheduler(), this::restoreNextRoom);
        context.store().streamKeys(Table.OWN_RECEIPTS.createKey()).forEach(this::queueRoom);
        context.store().addListener(Table.OWN_RECEIPTS, this::queueRoom);
        context.rooms().addAppendListener(room -> {
            if (!absentRoomIds.isEmpty() && absentRoomIds.remove(room.getId())) {
                queuedRoomIds.add(room.getId());
                alarm.wakeAfter(1);
            }
        });
        context.rooms()
                .addDeletionListener(room -> context.store()
                        .listKeys(startKey(room.getId()).toByteArray())
                        .forEach(context.store()::delete));
    }

    void storeCopy(Room room, ReadReceipt receipt) {
        ByteWriter value = new ByteWriter();
        receipt.write(value);
        byte[] key = startKey(room.getId()).writeString(receipt.subject()).toByteArray();
        context.store().runDeferrableWrites(() -> context.store().put(key, value.toByteArray()));
    }

    private void queueRoom(byte[] key) {
        queuedRoomIds.add(RoomId.read(new ByteReader(key, 1, key.length)));
        alarm.wakeAfter(1);
    }

    private void restoreNextRoom() {
        RoomId roomId = queuedRoomIds.removeFirst();
        Room room = context.rooms().findRoom(roomId);
        if (room == null || room.getLength() == 0) {
            absentRoomIds.add(roomId);
        } else {
            List<ReadReceipt> receipts = new ArrayList<>();
            context.store()
                    .scanPrefix(
                            startKey(roomId).toByteArray(),
                            (_, value) -> receipts.add(ReadReceipt.read(new ByteReader(value))));
            receipts.forEach(receipt -> restorer.accept(room, receipt));
        }
        if (!queuedRoomIds.isEmpty()) {
            alarm.wakeAfter(1);
        }
    }

    private static ByteWriter startKey(RoomId roomId) {
        ByteWriter key = Table.OWN_RECEIPTS.startKey();
        roomId.write(key);
        return key;
    }
}
