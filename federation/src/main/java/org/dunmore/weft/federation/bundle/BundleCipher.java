package org.dunmore.weft.federation.bundle;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.util.Arrays;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Hpke;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.SigningKey;
import org.jspecify.annotations.Nullable;

/**
 * The encryption of one bundle: HPKE (RFC 9180) to the X25519 form of the recipient's certified Ed25519 key. The nonce
 * counts records, so they can be decrypted only in their order.
 */
final class BundleCipher {
    static final byte[] MAGIC = "weft bundle 1\n".getBytes(UTF_8);
    static final int HEADER_BYTES = MAGIC.length + Hpke.ENCAPSULATION_BYTES;
    static final int TAG_BYTES = 16;

    private static final byte[] ASSOCIATED_DATA = {};

    private final HPKEContext context;
    private final byte[] header;
    private final ServerKey recipient;

    private BundleCipher(HPKEContext context, byte[] header, ServerKey recipient) {
        this.context = context;
        this.header = header;
        this.recipient = recipient;
    }

    static BundleCipher createForWriting(ServerKey recipient) {
        HPKEContextWithEncapsulation context = Hpke.createSender(recipient, MAGIC);
        return new BundleCipher(context, Arrays.concatenate(MAGIC, context.getEncapsulation()), recipient);
    }

    static BundleCipher createForReading(SigningKey ownKey, byte[] header) {
        if (!Arrays.areEqual(Arrays.copyOf(header, MAGIC.length), MAGIC)) {
            throw new MalformedDataException("the file is not a bundle of format 1");
        }
        byte[] encapsulation = Arrays.copyOfRange(header, MAGIC.length, HEADER_BYTES);
        try {
            return new BundleCipher(Hpke.createReceiver(ownKey, encapsulation, MAGIC), header, ownKey.getPublicKey());
        } catch (IllegalStateException e) {
            throw new MalformedDataException("the bundle's header has an invalid ephemeral key", e);
        }
    }

    byte[] getHeader() {
        return header;
    }

    /** Returns what the writer signs. It names this bundle's ephemeral key, so the signature covers every record. */
    byte[] getSignedBytes() {
        return Arrays.concatenate(header, recipient.toBytes());
    }

    byte[] encryptRecord(byte[] plaintext) {
        try {
            return context.seal(ASSOCIATED_DATA, plaintext);
        } catch (InvalidCipherTextException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns null if {@code ciphertext} is not the next record for this key. */
    byte @Nullable [] decryptRecord(byte[] ciphertext) {
        try {
            return context.open(ASSOCIATED_DATA, ciphertext);
        } catch (InvalidCipherTextException _) {
            return null;
        }
    }
}
