package org.dunmore.weft.federation.mailbox;

import java.util.function.UnaryOperator;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Hpke;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/**
 * One payload, signed by its origin and encrypted to its destination.
 *
 * @param position increases within the queue. A payload gets a new one whenever the origin rebuilds its queue
 * @param previousPosition that of the batch which the destination must apply first, or 0 if all earlier ones are acknowledged
 * @param payloadId never changes, so that the destination applies a payload once
 * @param acknowledgedPosition that of the origin's last receipt, or 0. A destination that lacks it has lost data
 * @param generationSum the sum of the generations of both ends' keys. The batch is unusable once that sum is higher
 */
record Batch(
        QueueId queueId,
        long position,
        long previousPosition,
        long payloadId,
        long acknowledgedPosition,
        long generationSum) {
    /** Leaves space above any position that a peer names. */
    static final long MAX_POSITION = Long.MAX_VALUE - (Long.MAX_VALUE >> 4);

    static Batch parseHeader(byte[] signedBytes) {
        return readHeader(Signatures.openFields(signedBytes));
    }

    Series getSeries() {
        return Series.fromPosition(queueId, position);
    }

    byte[] sealPayload(MailboxContext context, ServerKey recipientKey, byte[] payload) {
        return sealPayload(context, recipientKey, payload, Envelope.NONE);
    }

    /** Only a room batch has an {@code envelope}. */
    byte[] sealPayload(MailboxContext context, ServerKey recipientKey, byte[] payload, Envelope envelope) {
        ByteWriter fields = writeHeader();
        byte[] header = fields.toByteArray();
        if (queueId.isForRooms()) {
            envelope.write(fields);
        }
        byte[] seed = Sha256.hash(new ByteWriter()
                .writeBytes(context.node().identity().signingKey().extractSeed())
                .writeAscii("weft mailbox v1 ephemeral key\0")
                .writeBytes(recipientKey.toBytes())
                .writeBytes(header)
                .writeBytes(payload)
                .toByteArray());
        HPKEContextWithEncapsulation cipher = Hpke.createSender(recipientKey, header, seed);
        try {
            fields.writeBytes(cipher.getEncapsulation()).writeBytes(cipher.seal(new byte[0], payload));
        } catch (InvalidCipherTextException e) {
            throw new IllegalStateException("cannot encrypt to the key " + recipientKey, e);
        }
        return context.signatures().appendSignature(Signatures.Domain.BATCH, fields);
    }

    /** Returns null unless the batch is encrypted to {@code ownKey}. */
    static byte @Nullable [] openPayload(SigningKey ownKey, byte[] signedBytes) {
        ByteReader reader = Signatures.openFields(signedBytes);
        Batch batch = readHeader(reader);
        byte[] header = batch.writeHeader().toByteArray();
        try {
            if (batch.queueId.isForRooms()) {
                var _ = Envelope.read(reader);
            }
            return Hpke.createReceiver(ownKey, reader.readBytes(Hpke.ENCAPSULATION_BYTES), header)
                    .open(new byte[0], reader.readBytes(reader.getRemaining()));
        } catch (InvalidCipherTextException | IllegalStateException | MalformedDataException _) {
            return null;
        }
    }

    static Envelope parseEnvelope(byte[] signedBytes) {
        ByteReader reader = Signatures.openFields(signedBytes);
        return readHeader(reader).queueId.isForRooms() ? Envelope.read(reader) : Envelope.NONE;
    }

    /** Returns the batch with each body replaced by its result from {@code mapper}. */
    static byte[] mapBodies(byte[] signedBytes, UnaryOperator<byte[]> mapper) {
        ByteReader reader = new ByteReader(signedBytes);
        Batch batch = readHeader(reader);
        Envelope envelope = batch.queueId.isForRooms() ? Envelope.read(reader) : Envelope.NONE;
        return envelope.bodies().isEmpty()
                ? signedBytes
                : new Envelope(
                                envelope.isUrgent(),
                                envelope.bodies().stream().map(mapper).toList())
                        .write(batch.writeHeader())
                        .writeBytes(reader.readBytes(reader.getRemaining()))
                        .toByteArray();
    }

    private static Batch readHeader(ByteReader reader) {
        Batch batch = new Batch(
                QueueId.read(reader),
                readPosition(reader),
                readPosition(reader),
                readPosition(reader),
                readPosition(reader),
                reader.readVarlong());
        if (batch.previousPosition >= batch.position) {
            throw new MalformedDataException(
                    "position " + batch.position + " does not exceed its predecessor " + batch.previousPosition);
        }
        return batch;
    }

    static long readPosition(ByteReader reader) {
        long position = reader.readVarlong();
        if (position > MAX_POSITION) {
            throw new MalformedDataException("position " + position + " exceeds " + MAX_POSITION);
        }
        return position;
    }

    private ByteWriter writeHeader() {
        return queueId.write(new ByteWriter())
                .writeVarint(position)
                .writeVarint(previousPosition)
                .writeVarint(payloadId)
                .writeVarint(acknowledgedPosition)
                .writeVarint(generationSum);
    }
}
