package org.dunmore.weft.core.crypto;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HexFormat;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Identifiers;

/** The federation's root public key, which decides whether certificates are valid. Thread-safe; uses no clock. */
public final class TrustRoot {
    private static final int MAX_CACHED_CERTIFICATES = 8192;
    private static final String NAME_PREFIX = "CN=";

    /** The DER bytes between the signed part of a certificate and its signature. */
    private static final byte[] SIGNATURE_HEADER = HexFormat.of().parseHex("300506032b6570034100");

    private final ServerKey key;
    private final Cache<ByteBuffer, ServerCertificate> verifiedCertificates = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_CERTIFICATES)
            .executor(Runnable::run)
            .build();

    public TrustRoot(ServerKey key) {
        this.key = key;
    }

    /** Reads the key of a self-signed root certificate. Throws {@link MalformedDataException}. */
    public static TrustRoot fromCertificate(byte[] der) {
        TrustRoot root = new TrustRoot(getSubjectKey(parseCertificate(der)));
        if (!root.hasSigned(der)) {
            throw new MalformedDataException("certificate is not a self-signed root certificate");
        }
        return root;
    }

    public ServerKey getKey() {
        return key;
    }

    /** Returns the content of a server certificate. Throws {@link MalformedDataException} if it is invalid. */
    public ServerCertificate verifyCertificate(byte[] der) {
        byte[] encoded = der.clone();
        return verifiedCertificates.get(ByteBuffer.wrap(encoded), _ -> decodeServerCertificate(encoded));
    }

    public boolean isValid(Revocation revocation) {
        return Ed25519.verifySignature(key, Revocation.createMessage(revocation.key()), revocation.signature());
    }

    private ServerCertificate decodeServerCertificate(byte[] der) {
        if (der.length > ServerCertificate.MAX_BYTES || !hasSigned(der)) {
            throw new MalformedDataException("certificate is not signed by the federation's root key " + key);
        }
        X509Certificate certificate = parseCertificate(der);
        if (certificate.getSerialNumber().signum() <= 0
                || certificate.getSerialNumber().bitLength() >= Integer.SIZE) {
            throw new MalformedDataException("certificate serial number is not between 1 and 2^31 - 1");
        }
        return new ServerCertificate(
                parseServerName(certificate.getSubjectX500Principal().getName()),
                getSubjectKey(certificate),
                certificate.getSerialNumber().intValue(),
                der);
    }

    /**
     * Locates the signed part by offsets, so that the X.509 parser sees only bytes that the root signed, and requires
     * the one DER encoding of the unsigned bytes, so that a certificate has one representation.
     */
    private boolean hasSigned(byte[] der) {
        int signatureOffset = der.length - Ed25519.SIGNATURE_BYTES;
        int signedStart = der.length < 3 + 256 ? 3 : 4;
        int signedEnd = signatureOffset - SIGNATURE_HEADER.length;
        if (signedEnd <= signedStart) {
            return false;
        }
        byte[] signedPart = Arrays.copyOfRange(der, signedStart, signedEnd);
        byte[] signature = Arrays.copyOfRange(der, signatureOffset, der.length);
        return Arrays.equals(der, encodeCertificate(signedPart, signature))
                && Ed25519.verifySignature(key, signedPart, signature);
    }

    private static byte[] encodeCertificate(byte[] signedPart, byte[] signature) {
        int length = signedPart.length + SIGNATURE_HEADER.length + Ed25519.SIGNATURE_BYTES;
        ByteWriter writer = new ByteWriter().writeByte(0x30);
        if (length < 256) {
            writer.writeByte(0x81);
        } else {
            writer.writeByte(0x82).writeByte(length >> 8);
        }
        writer.writeByte(length & 0xFF).writeBytes(signedPart);
        return writer.writeBytes(SIGNATURE_HEADER).writeBytes(signature).toByteArray();
    }

    /** Returns the server name in a distinguished name in RFC 2253 format. */
    static String parseServerName(String subject) {
        if (!subject.startsWith(NAME_PREFIX) || !Identifiers.isServerName(subject.substring(NAME_PREFIX.length()))) {
            throw new MalformedDataException("subject is not a server name: " + subject.replaceAll("[^ -~]", "?"));
        }
        return subject.substring(NAME_PREFIX.length());
    }

    private static ServerKey getSubjectKey(X509Certificate certificate) {
        ServerKey subjectKey =
                Ed25519.decodePublicKeyInfo(certificate.getPublicKey().getEncoded());
        if (!Ed25519.isAcceptableKey(subjectKey)) {
            throw new MalformedDataException("certificate key " + subjectKey + " is non-canonical or of small order");
        }
        return subjectKey;
    }

    private static X509Certificate parseCertificate(byte[] der) {
        try {
            return (X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
        } catch (CertificateException | IndexOutOfBoundsException e) {
            // The JDK throws IndexOutOfBoundsException for an empty Ed25519 key.
            throw new MalformedDataException("certificate is not X.509 DER: " + e.getMessage(), e);
        }
    }
}
