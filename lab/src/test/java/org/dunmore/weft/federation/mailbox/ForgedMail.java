package org.dunmore.weft.federation.mailbox;

import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.crypto.Hpke;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.federation.wire.MailboxMessage;

/** Signs the mailbox's data with arbitrary content. */
public final class ForgedMail {
    private final ServerIdentity signer;
    private final Signatures signatures;

    public ForgedMail(ServerIdentity signer) {
        this.signer = signer;
        signatures = new Signatures(signer, null);
    }

    public byte[] signRecord(String subject, long counter, byte[] body) {
        ByteWriter fields = new ByteWriter()
                .writeString(subject)
                .writeVarint(((long) signer.certificate().generation() << 44) + counter);
        new Compression(3, 256).writeBlock(body, 0, body.length, fields);
        return signatures.appendSignature(Signatures.Domain.RECORD, fields);
    }

    public byte[] signReceipt(MailboxMessage.QueueId queueId, long position) {
        return signatures.appendSignature(
                Signatures.Domain.RECEIPT, queueId.write(new ByteWriter()).writeVarint(position));
    }

    /** {@code numbers} are those of a {@link Batch}, in order. */
    public byte[] signBatch(MailboxMessage.QueueId queueId, ServerKey recipient, byte[] messages, long... numbers) {
        ByteWriter fields = queueId.write(new ByteWriter());
        for (long number : numbers) {
            fields.writeVarint(number);
        }
        HPKEContextWithEncapsulation cipher = Hpke.createSender(recipient, fields.toByteArray(), new byte[32]);
        try {
            fields.writeBytes(cipher.getEncapsulation())
                    .writeBytes(cipher.seal(new byte[0], Payloads.wrapMessages(messages)));
        } catch (InvalidCipherTextException e) {
            throw new IllegalStateException("cannot encrypt to " + recipient, e);
        }
        return signatures.appendSignature(Signatures.Domain.BATCH, fields);
    }
}
