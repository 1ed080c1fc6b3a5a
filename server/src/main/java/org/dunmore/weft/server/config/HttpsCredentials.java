package org.dunmore.weft.server.config;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;

/** The certificate chain, leaf first, and the key with which the client API serves HTTPS. */
public record HttpsCredentials(List<X509Certificate> chain, PrivateKey key) {
    /** A session retains up to 32 KiB that its client chose. Clients with session tickets need no entry. */
    private static final int MAX_CACHED_SESSIONS = 256;

    private static final String CERTIFICATE_SETTING = "client.tls_certificate_file";
    private static final Map<String, String> SIGNATURE_ALGORITHMS =
            Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA");

    /** Throws {@link ConfigException}, also if the key is not the certificate's, which would fail every handshake. */
    public static HttpsCredentials read(ServerConfig.ClientTls files) {
        List<X509Certificate> chain = PemFiles.readAll(
                files.certificateFile(),
                CERTIFICATE_SETTING,
                PemFiles.CERTIFICATE,
                HttpsCredentials::decodeCertificate);
        PublicKey publicKey = chain.getFirst().getPublicKey();
        if (!SIGNATURE_ALGORITHMS.containsKey(publicKey.getAlgorithm())) {
            throw new ConfigException(CERTIFICATE_SETTING + " " + files.certificateFile() + " has a key of type "
                    + publicKey.getAlgorithm() + "; browsers accept only RSA and ECDSA");
        }
        PrivateKey key = PemFiles.read(
                files.keyFile(), "client.tls_key_file", PemFiles.PRIVATE_KEY, pkcs8 -> decodeKey(pkcs8, publicKey));
        return new HttpsCredentials(chain, key);
    }

    public long getExpiryMillis() {
        return chain.getFirst().getNotAfter().toInstant().toEpochMilli();
    }

    public SslContext createContext() {
        try {
            return SslContextBuilder.forServer(key, chain)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .sessionCacheSize(MAX_CACHED_SESSIONS)
                    .build();
        } catch (SSLException e) {
            throw new ConfigException(
                    CERTIFICATE_SETTING + ": " + (e.getCause() == null ? e : e.getCause()).getMessage(), e);
        }
    }

    private static X509Certificate decodeCertificate(byte[] der) {
        try {
            return (X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
        } catch (CertificateException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private static PrivateKey decodeKey(byte[] pkcs8, PublicKey publicKey) {
        try {
            PrivateKey key =
                    KeyFactory.getInstance(publicKey.getAlgorithm()).generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHMS.get(publicKey.getAlgorithm()));
            signature.initSign(key);
            byte[] signatureBytes = signature.sign();
            signature.initVerify(publicKey);
            if (!signature.verify(signatureBytes)) {
                throw new SignatureException("the certificate's key does not verify a signature of the private key");
            }
            return key;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    "it is not the key of the first certificate in " + CERTIFICATE_SETTING, e);
        }
    }
}
