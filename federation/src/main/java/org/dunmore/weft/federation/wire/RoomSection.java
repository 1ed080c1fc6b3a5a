package org.dunmore.weft.federation.wire;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;

/**
 * What a room batch says about one room (docs/spec/room-batches.md#payload).
 *
 * @param pack an encoded pack, the key of the batch's next body if {@code hasBody}, or no bytes
 * @param tips events that the sender holds and the recipient should then hold too. Empty if a further pack follows
 * @param isFirst whether these are the sender's first tips since its start, so that it may have lost events
 * @param requestHeads unless empty, the sender's heads, beyond which it requests all events
 * @param lacksRoom whether the sender has skipped a section because it does not hold the room
 */
public record RoomSection(
        RoomId roomId,
        byte[] pack,
        boolean hasBody,
        List<EventId> tips,
        boolean isFirst,
        List<Head> requestHeads,
        List<ReadReceipt> receipts,
        boolean lacksRoom) {
    public static final int MAX_SECTIONS = 256;
    public static final int MAX_TIPS = 64;
    public static final int MAX_HEADS = 1024;
    public static final int MAX_RECEIPTS = 64;

    public static RoomSection createForUnknownRoom(RoomId roomId) {
        return new RoomSection(roomId, new byte[0], false, List.of(), false, List.of(), List.of(), true);
    }

    /** Returns no sections for an empty {@code payload}. Skips the bytes after a section's known fields. */
    public static List<RoomSection> decodeSections(byte[] payload) {
        return payload.length == 0
                ? List.of()
                : new ByteReader(payload).readList(MAX_SECTIONS, "section count", reader -> read(reader.readSection()));
    }

    public static byte[] encodeSections(List<RoomSection> sections) {
        return new ByteWriter()
                .writeList(sections, (section, writer) -> writer.writeSizedBytes(section.encodeSection()))
                .toByteArray();
    }

    public RoomSection replacePack(byte[] bytes, boolean isBodyKey) {
        return new RoomSection(roomId, bytes, isBodyKey, tips, isFirst, requestHeads, receipts, lacksRoom);
    }

    public byte[] encodeSection() {
        ByteWriter writer = new ByteWriter();
        roomId.write(writer);
        return writer.writeSizedBytes(pack)
                .writeBoolean(hasBody)
                .writeList(tips, EventId::write)
                .writeBoolean(isFirst)
                .writeList(requestHeads, Head::write)
                .writeList(receipts, ReadReceipt::write)
                .writeBoolean(lacksRoom)
                .toByteArray();
    }

    private static RoomSection read(ByteReader reader) {
        return new RoomSection(
                RoomId.read(reader),
                reader.readSizedBytes(MailboxMessage.MAX_SIGNED_BYTES, "pack length"),
                reader.readBoolean(),
                reader.readList(MAX_TIPS, "tip count", EventId::read),
                reader.readBoolean(),
                reader.readList(MAX_HEADS, "head count", Head::read),
                reader.readList(MAX_RECEIPTS, "receipt count", ReadReceipt::read),
                reader.readBoolean());
    }
}
