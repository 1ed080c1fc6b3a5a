package org.dunmore.weft.core.crypto;

/** A server's certificate and the private key that it certifies. */
public record ServerIdentity(ServerCertificate certificate, SigningKey signingKey) {
    public ServerIdentity {
        if (!certificate.key().equals(signingKey.getPublicKey())) {
            throw new IllegalArgumentException(
                    "certificate is for key " + certificate.key() + ", not for " + signingKey.getPublicKey());
        }
    }
}
