package org.dunmore.weft.federation.mailbox;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.slf4j.LoggerFactory;

/** The plaintext of a batch: a type byte, then a signed record or a compressed block for the handler. */
final class Payloads {
    private static final int RECORD = 0;
    private static final int MESSAGES = 1;
    private static final Compression COMPRESSION = new Compression(3, 256);

    private Payloads() {}

    static byte[] wrapRecord(DeviceRecord record) {
        return new ByteWriter()
                .writeByte(RECORD)
                .writeBytes(record.signedBytes())
                .toByteArray();
    }

    static byte[] wrapMessages(byte[] messages) {
        ByteWriter writer = new ByteWriter().writeByte(MESSAGES);
        COMPRESSION.writeBlock(messages, 0, messages.length, writer);
        return writer.toByteArray();
    }

    /** Skips a malformed payload, because neither a repetition nor the server that forwarded it could repair it. Returns the uncompressed size. */
    static int applyPayload(MailboxContext context, String origin, byte[] payload) {
        int byteCount = MailboxContext.countBytes(payload);
        try {
            ByteReader reader = new ByteReader(payload);
            switch (reader.readByte()) {
                case RECORD -> context.records().importRecord(reader.readBytes(reader.getRemaining()));
                case MESSAGES -> {
                    byte[] messages = Compression.readBlock(reader, MailboxGateway.MAX_BODY_BYTES);
                    byteCount = MailboxContext.countBytes(messages);
                    context.getHandler().deliverPayload(origin, messages);
                }
                default -> {
                    // A payload of a later version is skipped.
                }
            }
        } catch (MalformedDataException e) {
            LoggerFactory.getLogger(Payloads.class).debug("skipped a payload from {}: {}", origin, e.getMessage());
        }
        return byteCount;
    }
}
