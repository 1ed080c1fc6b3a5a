package org.dunmore.weft.federation.roombatch;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;

/** Encrypts a pack so that its ciphertext, the <em>body</em>, is the same for all members. Each key has one plaintext. */
final class Bodies {
    private static final int KEY_BYTES = 32;
    private static final int NONCE_BYTES = 12;

    private Bodies() {}

    /** The key depends on {@code ownKey}, so a home cannot confirm a guess of {@code pack}. */
    static byte[] deriveKey(SigningKey ownKey, byte[] pack) {
        return Sha256.hash(new ByteWriter()
                .writeBytes(ownKey.extractSeed())
                .writeAscii("weft mailbox v1 body key\0")
                .writeBytes(pack)
                .toByteArray());
    }

    static byte[] sealBody(byte[] key, byte[] pack) {
        return applyCipher(Cipher.ENCRYPT_MODE, key, pack);
    }

    /** Throws {@link MalformedDataException} unless {@code body} is sealed with {@code key}. */
    static byte[] openBody(byte[] key, byte[] body) {
        if (key.length != KEY_BYTES) {
            throw new MalformedDataException("a body's key has " + key.length + " bytes, expected " + KEY_BYTES);
        }
        return applyCipher(Cipher.DECRYPT_MODE, key, body);
    }

    private static byte[] applyCipher(int mode, byte[] key, byte[] input) {
        try {
            Cipher cipher = Cipher.getInstance("ChaCha20-Poly1305");
            cipher.init(mode, new SecretKeySpec(key, "ChaCha20"), new IvParameterSpec(new byte[NONCE_BYTES]));
            return cipher.doFinal(input);
        } catch (AEADBadTagException _) {
            throw new MalformedDataException("a body of " + input.length + " bytes is not sealed with its key");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks ChaCha20-Poly1305", e);
        }
    }
}
