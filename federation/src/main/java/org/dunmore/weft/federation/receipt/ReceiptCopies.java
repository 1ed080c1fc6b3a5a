package org.dunmore.weft.federation.receipt;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.ReadReceipt;

/** A table of signed receipts that outlasts a data loss. Its keys have a room ID and a subject. */
public final class ReceiptCopies {
    private static final Comparator<ReadReceipt> RECEIPT_ORDER =
            Comparator.comparingInt(ReadReceipt::generation).thenComparingLong(ReadReceipt::version);

    private final Table table;
    private final NodeContext context;
    private final BiConsumer<Room, ReadReceipt> restorer;
    private final Alarm alarm;
    private final SequencedSet<RoomId> queuedRoomIds = new LinkedHashSet<>();

    /** The rooms with copies that this server does not hold yet. */
    private final Set<RoomId> absentRoomIds = new HashSet<>();

    /** {@code restorer} gets each copy once its room is held: after a start, and after a replica has returned it. */
    ReceiptCopies(NodeContext context, Table table, BiConsumer<Room, ReadReceipt> restorer) {
        this.context = context;
        this.table = table;
        this.restorer = restorer;
        alarm = new Alarm(context.scheduler(), this::restoreNextRoom);
        context.store().streamKeys(table.createKey()).forEach(this::queueRoom);
        context.store().addListener(table, this::queueRoom);
        context.rooms().addAppendListener(room -> {
            if (!absentRoomIds.isEmpty() && absentRoomIds.remove(room.getId())) {
                queuedRoomIds.add(room.getId());
                alarm.wakeAfter(1);
            }
        });
        context.rooms()
                .addDeletionListener(room -> context.store()
                        .listKeys(startKey(table, room.getId()).toByteArray())
                        .forEach(context.store()::delete));
    }

    void storeCopy(Room room, ReadReceipt receipt) {
        ByteWriter value = new ByteWriter();
        receipt.write(value);
        byte[] key = createKey(table, room.getId(), receipt);
        context.store().runDeferrableWrites(() -> context.store().put(key, value.toByteArray()));
    }

    /** Returns whether the table has any version for the subject of {@code receipt}. */
    boolean hasCopy(Room room, ReadReceipt receipt) {
        return context.store().get(createKey(table, room.getId(), receipt)) != null;
    }

    void deleteCopy(Room room, ReadReceipt receipt) {
        context.store().delete(createKey(table, room.getId(), receipt));
    }

    /** Copies the signed receipts of one room of a replaced store, which the next start imports. A later copy stays. */
    public static void salvageReceipts(KeyValueStore source, int roomNumber, RoomId roomId, KeyValueStore target) {
        source.scanPrefix(Table.SIGNED_RECEIPTS.createKey(roomNumber), (_, value) -> {
            try {
                ReadReceipt receipt = ReadReceipt.read(new ByteReader(value));
                byte[] key = createKey(Table.SALVAGED_SIGNED_RECEIPTS, roomId, receipt);
                byte[] kept = target.get(key);
                if (kept == null || RECEIPT_ORDER.compare(receipt, ReadReceipt.read(new ByteReader(kept))) > 0) {
                    target.put(key, value);
                }
            } catch (MalformedDataException _) {
                // The other servers deliver a damaged receipt again.
            }
            return true;
        });
        target.commitWritesIfLarge();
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
                            startKey(table, roomId).toByteArray(),
                            (_, value) -> receipts.add(ReadReceipt.read(new ByteReader(value))));
            receipts.forEach(receipt -> restorer.accept(room, receipt));
        }
        if (!queuedRoomIds.isEmpty()) {
            alarm.wakeAfter(1);
        }
    }

    private static byte[] createKey(Table table, RoomId roomId, ReadReceipt receipt) {
        return startKey(table, roomId).writeString(receipt.subject()).toByteArray();
    }

    private static ByteWriter startKey(Table table, RoomId roomId) {
        ByteWriter key = table.startKey();
        roomId.write(key);
        return key;
    }
}
