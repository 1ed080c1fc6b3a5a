package org.dunmore.weft.core.crypto;

import java.math.BigInteger;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.X25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.X25519PublicKeyParameters;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;

/** Public-key encryption: HPKE (RFC 9180) to the X25519 form of an Ed25519 key. */
public final class Hpke {
    public static final int ENCAPSULATION_BYTES = X25519PublicKeyParameters.KEY_SIZE;

    private static final BigInteger FIELD_PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

    private Hpke() {}

    public static HPKEContextWithEncapsulation createSender(ServerKey recipient, byte[] info) {
        return createSuite().setupBaseS(convertPublicKey(recipient), info);
    }

    /** Derives the ephemeral key from {@code secretSeed}, which must be used for only one recipient and plaintext. */
    public static HPKEContextWithEncapsulation createSender(ServerKey recipient, byte[] info, byte[] secretSeed) {
        HPKE suite = createSuite();
        return suite.setupBaseS(convertPublicKey(recipient), info, suite.deriveKeyPair(secretSeed));
    }

    /** Throws {@link IllegalStateException} if {@code encapsulation} is not a valid ephemeral key. */
    public static HPKEContext createReceiver(SigningKey ownKey, byte[] encapsulation, byte[] info) {
        X25519PrivateKeyParameters privateKey = convertPrivateKey(ownKey);
        return createSuite()
                .setupBaseR(
                        encapsulation, new AsymmetricCipherKeyPair(privateKey.generatePublicKey(), privateKey), info);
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
        byte[] seed = key.extractSeed();
        SHA512Digest digest = new SHA512Digest();
        byte[] hash = new byte[digest.getDigestSize()];
        digest.update(seed, 0, seed.length);
        digest.doFinal(hash, 0);
        return new X25519PrivateKeyParameters(hash, 0);
    }
}
