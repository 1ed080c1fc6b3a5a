package org.dunmore.weft.federation.bundle;

import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;

/** Converts bundles to those of data format 6, which marks no room as an invitee's and has no pulls or invite reports. */
public final class LegacyBundles {
    private LegacyBundles() {}

    public static byte[] convertBundle(List<byte[]> chunks, ServerIdentity writer, ServerIdentity recipient) {
        RecordReader reader = new RecordReader(recipient.signingKey());
        chunks.forEach(reader::addBytes);
        BundleCipher cipher =
                BundleCipher.createForWriting(recipient.certificate().key());
        ByteWriter bundle = new ByteWriter().writeBytes(cipher.getHeader());
        bundle.writeBytes(BundleRecord.createWriterRecord(writer, cipher).encryptWith(cipher));
        for (BundleRecord record = reader.readRecord(); record != null; record = reader.readRecord()) {
            if (isCopied(record)) {
                bundle.writeBytes(record.encryptWith(cipher));
            }
        }
        return bundle.toByteArray();
    }

    private static boolean isCopied(BundleRecord record) {
        if (record.type() != BundleRecord.MESSAGE) {
            return record.type() != BundleRecord.WRITER && record.type() != BundleRecord.INVITED_ROOM;
        }
        Message message = MessageCodec.decode(record.payload());
        return !(message instanceof Message.Pull || message instanceof Message.InviteReport);
    }
}
