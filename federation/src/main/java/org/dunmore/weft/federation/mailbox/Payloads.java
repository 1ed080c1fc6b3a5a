package org.dunmore.weft.federation.mailbox;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.slf4j.LoggerFactory;

/** The plaintext of a batch: a type byte, then a signed record, or a compressed block for the handler or one of the {@link PayloadTopics}. */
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
        return wrapBlock(MESSAGES, messages);
    }

    /** Returns what the queue stores for a payload of {@code kind}. */
    static byte[] wrapReference(PayloadTopics.Kind kind, byte[] reference) {
        return new ByteWriter()
                .writeByte(kind.payloadType)
                .writeBytes(reference)
                .toByteArray();
    }

    /** Returns the payload that leaves for {@code storedPayload}, which may be a reference. */
    static byte[] expandPayload(MailboxContext context, String destination, byte[] storedPayload) {
        PayloadTopics.Topic topic = context.getTopics().findTopic(storedPayload[0]);
        return topic == null
                ? storedPayload
                : wrapBlock(
                        storedPayload[0],
                        topic.buildContent(destination, Arrays.copyOfRange(storedPayload, 1, storedPayload.length)));
    }

    private static byte[] wrapBlock(int type, byte[] content) {
        ByteWriter writer = new ByteWriter().writeByte(type);
        COMPRESSION.writeBlock(content, 0, content.length, writer);
        return writer.toByteArray();
    }

    /** Skips a malformed payload, because neither a repetition nor the server that forwarded it could repair it. Returns the uncompressed size. */
    static int applyPayload(MailboxContext context, String origin, byte[] payload) {
        int byteCount = MailboxContext.countBytes(payload);
        try {
            ByteReader reader = new ByteReader(payload);
            int type = reader.readByte();
            switch (type) {
                case RECORD -> context.records().importRecord(reader.readBytes(reader.getRemaining()));
                case MESSAGES -> {
                    byte[] messages = Compression.readBlock(reader, MailboxGateway.MAX_BODY_BYTES);
                    byteCount = MailboxContext.countBytes(messages);
                    context.getHandler().deliverPayload(origin, messages);
                }
                default -> {
                    // A payload of a later version is skipped.
                    PayloadTopics.Topic topic = context.getTopics().findTopic(type);
                    byte[] content =
                            topic == null ? new byte[0] : Compression.readBlock(reader, MailboxGateway.MAX_BODY_BYTES);
                    if (topic != null && content.length > 0) {
                        byteCount = MailboxContext.countBytes(content);
                        topic.applyContent(origin, content);
                    }
                }
            }
        } catch (MalformedDataException e) {
            LoggerFactory.getLogger(Payloads.class).debug("skipped a payload from {}: {}", origin, e.getMessage());
        }
        return byteCount;
    }
}
