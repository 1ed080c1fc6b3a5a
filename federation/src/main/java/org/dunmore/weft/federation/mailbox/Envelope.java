package org.dunmore.weft.federation.mailbox;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.federation.wire.MailboxMessage;

/**
 * The fields of a room batch that a home can read.
 *
 * @param isUrgent whether the batch has an urgent message
 * @param bodies ciphertexts that are equal in the batches of all members of a room. The payload has their keys
 */
public record Envelope(boolean isUrgent, List<byte[]> bodies) {
    public static final int MAX_BODY_COUNT = 256;
    public static final Envelope NONE = new Envelope(false, List.of());

    static Envelope read(ByteReader reader) {
        return new Envelope(
                reader.readBoolean(),
                reader.readList(
                        MAX_BODY_COUNT,
                        "body count",
                        _ -> reader.readSizedBytes(MailboxMessage.MAX_SIGNED_BYTES, "body length")));
    }

    ByteWriter write(ByteWriter writer) {
        return writer.writeBoolean(isUrgent).writeList(bodies, (body, _) -> writer.writeSizedBytes(body));
    }
}
