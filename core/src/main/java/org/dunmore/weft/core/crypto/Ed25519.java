package org.dunmore.weft.core.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The one signature verification rule, specified in docs/spec/identity.md. Thread-safe. */
public final class Ed25519 {
    public static final int SIGNATURE_BYTES = 64;

    static final String ALGORITHM = "Ed25519";

    /** The DER bytes that precede the key in a SubjectPublicKeyInfo (RFC 8410, section 4). */
    private static final byte[] PUBLIC_KEY_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");

    private static final int MAX_CACHED_KEYS = 8192;
    private static final BigInteger FIELD_PRIME = BigInteger.ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));
    private static final BigInteger ORDER_8_Y =
            new BigInteger("5fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);

    /** The y coordinates of the eight points of small order, for which anyone can create signatures. */
    private static final Set<BigInteger> SMALL_ORDER_Y = Set.of(
            BigInteger.ZERO,
            BigInteger.ONE,
            FIELD_PRIME.subtract(BigInteger.ONE),
            ORDER_8_Y,
            FIELD_PRIME.subtract(ORDER_8_Y));

    static final Provider PROVIDER = loadProvider();
    private static final Cache<ServerKey, Optional<PublicKey>> DECODED_KEYS = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_KEYS)
            .executor(Runnable::run)
            .build();
    private static final ThreadLocal<Signature> ENGINE = ThreadLocal.withInitial(Ed25519::createEngine);

    private record SignedMessage(ServerKey key, ByteBuffer message, ByteBuffer signature) {}

    private static volatile @Nullable Cache<SignedMessage, Boolean> cachedResults;

    private Ed25519() {}

    /**
     * Remembers up to {@code maxCount} results from now on. Only the simulator calls this: its servers share a process
     * and verify the same signatures, which takes 20 to 60% of its time. A real server verifies each about once. See
     * journal/generated-networks.md.
     */
    public static void cacheResults(int maxCount) {
        cachedResults = Caffeine.newBuilder()
                .maximumSize(maxCount)
                .executor(Runnable::run)
                .build();
    }

    /** Returns whether {@code signature} is {@code key}'s signature of {@code message}. Never throws for bad input. */
    public static boolean verifySignature(ServerKey key, byte[] message, byte[] signature) {
        Cache<SignedMessage, Boolean> cache = cachedResults;
        return cache == null
                ? computeValidity(key, message, signature)
                : cache.get(
                        new SignedMessage(key, ByteBuffer.wrap(message.clone()), ByteBuffer.wrap(signature.clone())),
                        _ -> computeValidity(key, message, signature));
    }

    private static boolean computeValidity(ServerKey key, byte[] message, byte[] signature) {
        Optional<PublicKey> publicKey = DECODED_KEYS.get(key, Ed25519::decodePublicKey);
        if (publicKey.isEmpty() || signature.length != SIGNATURE_BYTES) {
            return false;
        }
        Signature engine = ENGINE.get();
        try {
            engine.initVerify(publicKey.get());
            engine.update(message);
            return engine.verify(signature);
        } catch (InvalidKeyException | SignatureException e) {
            return false;
        }
    }

    /**
     * Returns whether {@code key} is canonical and not of small order. Providers differ on other keys, and so do one
     * provider's implementations for different processors, so those keys never reach the provider.
     */
    static boolean isAcceptableKey(ServerKey key) {
        byte[] littleEndian = key.toBytes();
        byte[] bigEndian = new byte[ServerKey.BYTES];
        for (int index = 0; index < ServerKey.BYTES; index++) {
            bigEndian[index] = littleEndian[ServerKey.BYTES - 1 - index];
        }
        BigInteger y = new BigInteger(1, bigEndian).clearBit(255);
        return y.compareTo(FIELD_PRIME) < 0 && !SMALL_ORDER_Y.contains(y);
    }

    static byte[] sign(PrivateKey key, byte[] message) {
        Signature engine = ENGINE.get();
        try {
            engine.initSign(key);
            engine.update(message);
            return engine.sign();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Ed25519 signing failed", e);
        }
    }

    static PrivateKey decodePrivateKey(byte[] pkcs8) {
        try {
            return createKeyFactory().generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
        } catch (InvalidKeySpecException e) {
            throw new MalformedDataException("private key is not an Ed25519 key in PKCS #8 format", e);
        }
    }

    static byte[] encodePublicKeyInfo(ServerKey key) {
        return new ByteWriter()
                .writeBytes(PUBLIC_KEY_PREFIX)
                .writeBytes(key.toBytes())
                .toByteArray();
    }

    static ServerKey decodePublicKeyInfo(byte[] der) {
        int prefixLength = PUBLIC_KEY_PREFIX.length;
        if (der.length < prefixLength || !Arrays.equals(der, 0, prefixLength, PUBLIC_KEY_PREFIX, 0, prefixLength)) {
            throw new MalformedDataException("public key is not an Ed25519 key");
        }
        return new ServerKey(Arrays.copyOfRange(der, prefixLength, der.length));
    }

    private static Optional<PublicKey> decodePublicKey(ServerKey key) {
        if (!isAcceptableKey(key)) {
            return Optional.empty();
        }
        try {
            return Optional.of(createKeyFactory().generatePublic(new X509EncodedKeySpec(encodePublicKeyInfo(key))));
        } catch (InvalidKeySpecException e) {
            return Optional.empty();
        }
    }

    private static Provider loadProvider() {
        // Without its own key factory the provider converts the key at every use.
        System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
        Throwable loadingError = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
        if (loadingError != null) {
            throw new IllegalStateException("cannot load the Amazon Corretto Crypto Provider", loadingError);
        }
        return AmazonCorrettoCryptoProvider.INSTANCE;
    }

    private static KeyFactory createKeyFactory() {
        try {
            return KeyFactory.getInstance(ALGORITHM, PROVIDER);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the provider has no Ed25519 key factory", e);
        }
    }

    private static Signature createEngine() {
        try {
            return Signature.getInstance(ALGORITHM, PROVIDER);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the provider has no Ed25519 signature", e);
        }
    }
}
