package org.dunmore.weft.core.serverlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.Hpke;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.jspecify.annotations.Nullable;

/**
 * The only record of a log that its secret does not encrypt. The key of {@code certificate} signs it.
 *
 * @param wrappedSecret the log's secret, encrypted to the operator's {@link RecoveryKey}; empty if there is none
 */
public record LogHeader(ServerCertificate certificate, byte[] wrappedSecret) {
    private static final byte[] CONTEXT = "weft log header v1\0".getBytes(UTF_8);
    private static final int MAX_WRAPPED_BYTES = 256;

    static byte[] encodeHeader(ServerIdentity identity, LogCipher cipher, @Nullable ServerKey recoveryKey) {
        byte[] wrappedSecret = recoveryKey == null ? new byte[0] : wrapSecret(cipher.getSecret(), recoveryKey);
        return new ByteWriter()
                .writeSizedBytes(identity.certificate().encoded())
                .writeSizedBytes(wrappedSecret)
                .writeBytes(identity.signingKey().sign(getSignedBytes(wrappedSecret)))
                .toByteArray();
    }

    /** Checks the certificate and the signature. Throws {@link MalformedDataException}. */
    public static LogHeader decodeHeader(byte[] encoded, TrustRoot trustRoot) {
        ByteReader reader = new ByteReader(encoded);
        ServerCertificate certificate =
                trustRoot.verifyCertificate(reader.readSizedBytes(ServerCertificate.MAX_BYTES, "certificate length"));
        byte[] wrappedSecret = reader.readSizedBytes(MAX_WRAPPED_BYTES, "wrapped secret length");
        if (!Ed25519.verifySignature(
                certificate.key(), getSignedBytes(wrappedSecret), reader.readBytes(Ed25519.SIGNATURE_BYTES))) {
            throw new MalformedDataException("log header is not signed by key " + certificate.key());
        }
        return new LogHeader(certificate, wrappedSecret);
    }

    public long getLogId() {
        return LogCipher.computeLogId(certificate.key());
    }

    public boolean hasRecoveryKey() {
        return wrappedSecret.length > 0;
    }

    /** Returns the log's secret, or null if it is not encrypted to {@code recoveryKey}. */
    public byte @Nullable [] unwrapSecret(RecoveryKey recoveryKey) {
        ByteReader reader = new ByteReader(wrappedSecret);
        try {
            return Hpke.createReceiver(
                            recoveryKey.derivePrivateKey(), reader.readBytes(Hpke.ENCAPSULATION_BYTES), CONTEXT)
                    .open(CONTEXT, reader.readBytes(reader.getRemaining()));
        } catch (InvalidCipherTextException | IllegalStateException | MalformedDataException _) {
            return null;
        }
    }

    private static byte[] wrapSecret(byte[] secret, ServerKey recoveryKey) {
        HPKEContextWithEncapsulation sender =
                Hpke.createSender(recoveryKey, CONTEXT, LogCipher.deriveKey(secret, "wrap " + recoveryKey));
        try {
            return new ByteWriter()
                    .writeBytes(sender.getEncapsulation())
                    .writeBytes(sender.seal(CONTEXT, secret))
                    .toByteArray();
        } catch (InvalidCipherTextException e) {
            throw new IllegalStateException("cannot encrypt to recovery key " + recoveryKey, e);
        }
    }

    private static byte[] getSignedBytes(byte[] wrappedSecret) {
        return new ByteWriter().writeBytes(CONTEXT).writeBytes(wrappedSecret).toByteArray();
    }
}
