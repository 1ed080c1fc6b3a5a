package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.ReceiptMessage.Batch;
import org.dunmore.weft.federation.wire.ReceiptMessage.Digest;
import org.dunmore.weft.federation.wire.ReceiptMessage.Inventory;

/** The encodings of {@link Message.ReadReceipts}. */
final class ReceiptCodec {
    static final int DIGEST = 196;
    static final int INVENTORY = 197;
    static final int BATCH = 198;

    private ReceiptCodec() {}

    static void encode(Message.ReadReceipts message, ByteWriter out) {
        switch (message.body()) {
            case Digest digest -> writeHeader(DIGEST, message, out).writeLong(digest.hash());
            case Inventory inventory ->
                writeHeader(INVENTORY, message, out)
                        .writeInt(inventory.salt())
                        .writeList(
                                inventory.entries(),
                                (entry, _) -> out.writeInt(entry.subjectHash()).writeVarint(entry.version()));
            case Batch batch -> writeHeader(BATCH, message, out).writeList(batch.receipts(), ReadReceipt::write);
        }
    }

    static Message.ReadReceipts decode(int type, ByteReader in) {
        return new Message.ReadReceipts(RoomId.read(in), in.readVarint(), readBody(type, in));
    }

    private static ReceiptMessage readBody(int type, ByteReader in) {
        return switch (type) {
            case DIGEST -> new Digest(in.readLong());
            case INVENTORY ->
                new Inventory(
                        in.readInt(),
                        in.readList(
                                Inventory.MAX_ENTRIES,
                                "entry count",
                                _ -> new Inventory.Entry(in.readInt(), in.readVarlong())));
            default -> new Batch(in.readList(Batch.MAX_RECEIPTS, "receipt count", ReadReceipt::read));
        };
    }

    private static ByteWriter writeHeader(int type, Message.ReadReceipts message, ByteWriter out) {
        message.roomId().write(out.writeByte(type));
        return out.writeVarint(message.shareCount());
    }
}
