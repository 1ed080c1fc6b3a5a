package org.dunmore.weft.federation.bundle;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.mailbox.MailboxGateway;

/**
 * One payload of a {@link HistoryMail}.
 *
 * @param startPosition orders the parts of one origin. A part at 0 replaces all earlier ones
 * @param memberNames servers at larger sites that can serve the history
 * @param expiry what has expired on the origin, as in a bundle
 * @param encodedPack empty if the history is too large
 */
record HistoryPart(RoomId roomId, int startPosition, List<String> memberNames, byte[] expiry, byte[] encodedPack) {
    static final int MAX_MEMBER_COUNT = 3;

    static HistoryPart read(ByteReader in) {
        return new HistoryPart(
                RoomId.read(in),
                in.readVarint(),
                readNames(in),
                in.readSizedBytes(MailboxGateway.MAX_BODY_BYTES, "expiry length"),
                in.readSizedBytes(MailboxGateway.MAX_BODY_BYTES, "pack length"));
    }

    static List<String> readNames(ByteReader in) {
        return in.readList(
                MAX_MEMBER_COUNT, "member count", names -> names.readString(Identifiers.MAX_BYTES, "name length"));
    }

    ByteWriter write(ByteWriter out) {
        roomId.write(out);
        return writeNames(out.writeVarint(startPosition))
                .writeSizedBytes(expiry)
                .writeSizedBytes(encodedPack);
    }

    ByteWriter writeNames(ByteWriter out) {
        return out.writeList(memberNames, (name, names) -> names.writeString(name));
    }
}
