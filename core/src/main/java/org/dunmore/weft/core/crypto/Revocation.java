package org.dunmore.weft.core.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;

/** The root key's notice that {@code key} may no longer connect. {@link TrustRoot#isValid} checks the signature. */
public record Revocation(ServerKey key, byte[] signature) {
    private static final byte[] CONTEXT = "weft revocation 1\0".getBytes(UTF_8);

    public static Revocation read(ByteReader reader) {
        return new Revocation(ServerKey.read(reader), reader.readBytes(Ed25519.SIGNATURE_BYTES));
    }

    /** Returns the key of the row that exists once {@code revokedKey} is revoked. */
    public static byte[] createStoreKey(ServerKey revokedKey) {
        return Table.REVOCATIONS.startKey().writeBytes(revokedKey.toBytes()).toByteArray();
    }

    public void write(ByteWriter writer) {
        key.write(writer);
        writer.writeBytes(signature);
    }

    /** Returns the bytes that the root key signs to revoke {@code key}. */
    static byte[] createMessage(ServerKey key) {
        return new ByteWriter().writeBytes(CONTEXT).writeBytes(key.toBytes()).toByteArray();
    }
}
