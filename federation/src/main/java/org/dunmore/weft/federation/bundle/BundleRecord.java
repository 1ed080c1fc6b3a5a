package org.dunmore.weft.federation.bundle;

import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;

/** The plaintext of one record of a bundle: a type byte and a payload. docs/spec/bundles.md defines the payloads. */
record BundleRecord(int type, byte[] payload) {
    static final int WRITER = 1;
    static final int ROOM_LIST = 2;
    static final int MESSAGE = 3;
    // The type 4 is reserved.
    static final int PACK = 5;
    static final int END = 6;
    static final int RECOVERY_REQUEST = 7;
    static final int RECOVERY_RESPONSE = 8;
    static final int REMOVAL = 9;
    static final int INVITED_ROOM = 10;

    /** A pull whose subject release 0.4.0 cannot decode. That release skips this record, but would refuse such a message. */
    static final int OPTIONAL_PULL = 11;

    static final int EXPIRY = 12;

    static BundleRecord createWriterRecord(ServerIdentity writer, BundleCipher cipher) {
        ByteWriter payload =
                new ByteWriter().writeSizedBytes(writer.certificate().encoded());
        payload.writeBytes(writer.signingKey().sign(cipher.getSignedBytes()));
        return new BundleRecord(WRITER, payload.toByteArray());
    }

    static BundleRecord fromLossId(int type, long lossId) {
        return new BundleRecord(type, new ByteWriter().writeLong(lossId).toByteArray());
    }

    static BundleRecord fromMessage(Message message) {
        boolean isOptional = message instanceof Message.Pull pull
                && !pull.subject().getFeature().equals(Message.Pull.FEATURE);
        return new BundleRecord(isOptional ? OPTIONAL_PULL : MESSAGE, MessageCodec.encode(message));
    }

    /** Returns the length of the ciphertext, and the ciphertext. */
    byte[] encryptWith(BundleCipher cipher) {
        byte[] ciphertext = cipher.encryptRecord(new ByteWriter(1 + payload.length)
                .writeByte(type)
                .writeBytes(payload)
                .toByteArray());
        return new ByteWriter(Integer.BYTES + ciphertext.length)
                .writeInt(ciphertext.length)
                .writeBytes(ciphertext)
                .toByteArray();
    }
}
