package org.dunmore.weft.federation.bundle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.X25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.X25519PublicKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.SigningKey;
import org.jspecify.annotations.Nullable;

/**
 * The encryption of one bundle: HPKE (RFC 9180) to the X25519 form of the recipient's certified Ed25519 key. The nonce
 * counts records, so they can be decrypted only in their order.
 */
final class BundleCipher {
    static final byte[] MAGIC = "weft bundle 1\n".getBytes(UTF_8);
    static final int HEADER_BYTES = MAGIC.length + X25519PublicKeyParameters.KEY_SIZE;
    static final int TAG_BYTES = 16;

    private static final BigInteger FIELD_PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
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
        HPKEContextWithEncapsulation context = createSuite().setupBaseS(convertPublicKey(recipient), MAGIC);
        return new BundleCipher(context, Arrays.concatenate(MAGIC, context.getEncapsulation()), recipient);
    }

    static BundleCipher createForReading(SigningKey ownKey, byte[] header) {
        if (!Arrays.areEqual(Arrays.copyOf(header, MAGIC.length), MAGIC)) {
            throw new MalformedDataException("the file is not a bundle of format 1");
        }
        X25519PrivateKeyParameters privateKey = convertPrivateKey(ownKey);
        byte[] encapsulation = Arrays.copyOfRange(header, MAGIC.length, HEADER_BYTES);
        AsymmetricCipherKeyPair keyPair = new AsymmetricCipherKeyPair(privateKey.generatePublicKey(), privateKey);
        try {
            return new BundleCipher(
                    createSuite().setupBaseR(encapsulation, keyPair, MAGIC), header, ownKey.getPublicKey());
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

    private static HPKE createSuite() {
        return new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_CHACHA20_POLY1305);
    }

    /** Computes u = (1 + y) / (1 - y), the map of RFC 7748, section 4.1. A certified key never has y = 1. */
    private static X25519PublicKeyParameters convertPublicKey(ServerKey key) {
        BigInteger y = new BigInteger(1, Arrays.reverse(key.toBytes())).clearBit(255);
        BigInteger u = BigInteger.ONE
                .add(y)
                .multiply(BigInteger.ONE.subtract(y).modInverse(FIELD_PRIME))
                .mod(FIELD_PRIME);
        return new X25519PublicKeyParameters(Arrays.reverse(BigIntegers.asUnsignedByteArray(ServerKey.BYTES, u)));
    }

    /** The scalar of an Ed25519 key is the first half of the SHA-512 of its seed (RFC 8032, section 5.1.5). */
    private static X25519PrivateKeyParameters convertPrivateKey(SigningKey key) {
        try {
            byte[] seed = ((Ed25519PrivateKeyParameters) PrivateKeyFactory.createKey(key.toPkcs8())).getEncoded();
            SHA512Digest digest = new SHA512Digest();
            byte[] hash = new byte[digest.getDigestSize()];
            digest.update(seed, 0, seed.length);
            digest.doFinal(hash, 0);
            return new X25519PrivateKeyParameters(hash, 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
