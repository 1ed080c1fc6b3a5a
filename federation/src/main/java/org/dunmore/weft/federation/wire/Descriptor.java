package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.crypto.TrustRoot;

/**
 * A server's signed statement of how to reach it. A higher generation, then a higher {@code version}, replaces a lower.
 *
 * @see NodeSettings
 */
public record Descriptor(
        ServerCertificate certificate, long version, List<String> addresses, String site, boolean metered) {
    public static final int MAX_ADDRESSES = 8;
    public static final int MAX_TEXT_BYTES = 262;

    /**
     * The {@code site} of a server without a label that has found itself at a hub. Earlier releases read it as a label, and
     * so derive the same ranking.
     */
    public static final String UNLABELED_HUB = "(unlabeled hub)";

    private static final byte[] SIGNATURE_CONTEXT = "weft descriptor v1\0".getBytes(UTF_8);

    /** Reads a descriptor and its signature, and checks both. Throws {@link MalformedDataException}. */
    public static Descriptor readVerified(ByteReader reader, TrustRoot trustRoot) {
        Descriptor descriptor = readFields(
                trustRoot.verifyCertificate(reader.readSizedBytes(ServerCertificate.MAX_BYTES, "certificate length")),
                reader);
        byte[] signature = reader.readBytes(Ed25519.SIGNATURE_BYTES);
        if (!Ed25519.verifySignature(descriptor.certificate.key(), descriptor.getSignedBytes(), signature)) {
            throw new MalformedDataException("invalid signature on the descriptor of " + descriptor.certificate.name());
        }
        return descriptor;
    }

    /** Reads a descriptor that this server verified before it stored it. */
    public static Descriptor readTrusted(ByteReader reader, ServerCertificate certificate) {
        reader.readSection();
        return readFields(certificate, reader);
    }

    public void writeSigned(ByteWriter writer, SigningKey signingKey) {
        writeFields(writer).writeBytes(signingKey.sign(getSignedBytes()));
    }

    /** Returns the configured label, or an empty string. */
    public String getSiteLabel() {
        return site.equals(UNLABELED_HUB) ? "" : site;
    }

    public boolean supersedes(Descriptor other) {
        return certificate.generation() != other.certificate.generation()
                ? certificate.generation() > other.certificate.generation()
                : version > other.version;
    }

    private static Descriptor readFields(ServerCertificate certificate, ByteReader reader) {
        return new Descriptor(
                certificate,
                reader.readVarlong(),
                reader.readList(MAX_ADDRESSES, "address count", r -> r.readString(MAX_TEXT_BYTES, "address length")),
                reader.readString(MAX_TEXT_BYTES, "site length"),
                reader.readBoolean());
    }

    private ByteWriter writeFields(ByteWriter writer) {
        return writer.writeSizedBytes(certificate.encoded())
                .writeVarint(version)
                .writeList(addresses, (address, w) -> w.writeString(address))
                .writeString(site)
                .writeBoolean(metered);
    }

    private byte[] getSignedBytes() {
        return writeFields(new ByteWriter().writeBytes(SIGNATURE_CONTEXT)).toByteArray();
    }
}
