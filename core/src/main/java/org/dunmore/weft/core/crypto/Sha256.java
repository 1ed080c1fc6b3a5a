package org.dunmore.weft.core.crypto;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** A reusable SHA-256 hasher. Not thread-safe. */
public final class Sha256 {
    public static final int BYTES = 32;

    private final MessageDigest digest;

    public Sha256() {
        try {
            // The JDK's own SHA-256 uses the processor's instructions only under the C2 compiler, which servers
            // disable.
            digest = MessageDigest.getInstance("SHA-256", Ed25519.PROVIDER);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the provider has no SHA-256", e);
        }
    }

    public static byte[] hash(byte[] bytes) {
        return new Sha256().hash(bytes, 0, bytes.length);
    }

    public byte[] hash(byte[] bytes, int offset, int length) {
        digest.update(bytes, offset, length);
        return digest.digest();
    }
}
