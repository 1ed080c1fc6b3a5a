package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.TrustRoot;

/**
 * An origin's consent to the erasure of one of its events (docs/spec/erasure.md).
 *
 * @param certificate empty if the event's own key made {@code signature}; otherwise that of a later key of its server
 */
public record ErasureProof(byte[] signature, byte[] certificate) {
    private static final byte[] SIGNATURE_CONTEXT = "weft erasure v1\0".getBytes(UTF_8);

    /** Signs the erasure of the event {@code id}, which {@code signer} wrote with the key {@code origin}. */
    public static ErasureProof signErasure(ServerIdentity signer, ServerKey origin, EventId id) {
        ServerCertificate certificate = signer.certificate();
        return new ErasureProof(
                signer.signingKey().sign(getSignedBytes(id)),
                certificate.key().equals(origin) ? new byte[0] : certificate.encoded());
    }

    /** Returns whether {@code signer} may erase the events of {@code origin}. A replaced key may have been stolen. */
    public static boolean maySign(ServerCertificate signer, ServerCertificate origin) {
        return signer.key().equals(origin.key())
                || (signer.name().equals(origin.name()) && signer.generation() > origin.generation());
    }

    public static ErasureProof read(ByteReader reader) {
        return new ErasureProof(
                reader.readBytes(Ed25519.SIGNATURE_BYTES),
                reader.readSizedBytes(ServerCertificate.MAX_BYTES, "certificate length"));
    }

    public void write(ByteWriter writer) {
        writer.writeBytes(signature).writeSizedBytes(certificate);
    }

    /** Returns whether this permits the erasure of the event {@code id} of {@code origin}. */
    public boolean isValidFor(EventId id, ServerCertificate origin, TrustRoot trustRoot) {
        try {
            ServerCertificate signer = certificate.length == 0 ? origin : trustRoot.verifyCertificate(certificate);
            return maySign(signer, origin) && Ed25519.verifySignature(signer.key(), getSignedBytes(id), signature);
        } catch (MalformedDataException e) {
            return false;
        }
    }

    private static byte[] getSignedBytes(EventId id) {
        return new ByteWriter()
                .writeBytes(SIGNATURE_CONTEXT)
                .writeBytes(id.toBytes())
                .toByteArray();
    }
}
