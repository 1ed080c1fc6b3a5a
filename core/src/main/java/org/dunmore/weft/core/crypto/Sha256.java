package org.dunmore.weft.core.crypto;

import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/**
 * The JDK's SHA-256. It uses the processor's instructions only in code from the C2 compiler, which the server's compiler
 * directives enable for it. An instance is not thread-safe.
 */
public final class Sha256 {
    public static final int BYTES = 32;

    private static final ThreadLocal<Sha256> INSTANCE = ThreadLocal.withInitial(Sha256::new);

    private final MessageDigest engine;

    public Sha256() {
        try {
            // The first provider is the native one, which copies and clears each input.
            engine = MessageDigest.getInstance("SHA-256", "SUN");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no SHA-256", e);
        }
    }

    public static byte[] hash(byte[] bytes) {
        return hash(bytes, 0, bytes.length);
    }

    public static byte[] hash(byte[] bytes, int offset, int length) {
        byte[] digest = new byte[BYTES];
        INSTANCE.get().hashInto(digest, bytes, offset, length);
        return digest;
    }

    /** Adds {@code bytes} to the input of the next {@link #hashInto}. */
    public void addInput(byte[] bytes) {
        engine.update(bytes);
    }

    /** Writes the hash to the first {@link #BYTES} bytes of {@code digest}. */
    public void hashInto(byte[] digest, byte[] bytes, int offset, int length) {
        engine.update(bytes, offset, length);
        try {
            engine.digest(digest, 0, BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("SHA-256 of " + length + " bytes failed", e);
        }
    }
}
