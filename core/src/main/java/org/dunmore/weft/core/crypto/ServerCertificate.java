package org.dunmore.weft.core.crypto;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * A certificate that the federation's root key signed. {@code TrustRoot.verifyCertificate} creates instances from untrusted bytes.
 *
 * @param encoded X.509 DER: the subject's common name is {@code name} and the serial number is {@code generation}
 */
public record ServerCertificate(String name, ServerKey key, int generation, byte[] encoded) {
    public static final int MAX_BYTES = 1024;

    /** Reads what {@link #writeTrusted} stored, without verifying it again. */
    public static ServerCertificate readTrusted(ByteReader reader) {
        return new ServerCertificate(
                reader.readTrustedString(),
                ServerKey.read(reader),
                reader.readVarint(),
                reader.readSizedBytes(MAX_BYTES, "certificate length"));
    }

    public void writeTrusted(ByteWriter writer) {
        key.write(writer.writeString(name));
        writer.writeVarint(generation).writeSizedBytes(encoded);
    }
}
