package org.dunmore.weft.core.crypto;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.security.NoSuchAlgorithmException;
import java.util.Objects;

/**
 * SHA-256 from the native provider. The JDK's own uses the processor's instructions only under the C2 compiler, which
 * servers disable.
 */
public final class Sha256 {
    public static final int BYTES = 32;

    /**
     * The provider's one-shot function. Its {@code MessageDigest} calls the same one, but first copies the input to a
     * buffer and then clears that byte by byte, which takes longer than the hash (journal/cold-ingest.md).
     */
    private static final MethodHandle FAST_DIGEST = findFastDigest();

    private Sha256() {}

    public static byte[] hash(byte[] bytes) {
        return hash(bytes, 0, bytes.length);
    }

    public static byte[] hash(byte[] bytes, int offset, int length) {
        byte[] digest = new byte[BYTES];
        hashInto(digest, bytes, offset, length);
        return digest;
    }

    /** Writes the hash to the first {@link #BYTES} bytes of {@code digest}. */
    public static void hashInto(byte[] digest, byte[] bytes, int offset, int length) {
        Objects.checkIndex(BYTES - 1, digest.length);
        Objects.checkFromIndexSize(offset, length, bytes.length);
        try {
            FAST_DIGEST.invokeExact(digest, bytes, offset, length);
        } catch (Throwable e) {
            throw new IllegalStateException("SHA-256 of " + length + " bytes failed", e);
        }
    }

    private static MethodHandle findFastDigest() {
        try {
            Class<?> implementation = Ed25519.PROVIDER
                    .getService("MessageDigest", "SHA-256")
                    .newInstance(null)
                    .getClass();
            return MethodHandles.privateLookupIn(implementation, MethodHandles.lookup())
                    .findStatic(
                            implementation,
                            "fastDigest",
                            MethodType.methodType(void.class, byte[].class, byte[].class, int.class, int.class));
        } catch (ReflectiveOperationException | NoSuchAlgorithmException e) {
            throw new IllegalStateException("this version of the provider has no one-shot SHA-256", e);
        }
    }
}
