package org.dunmore.weft.core.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;

/** An Ed25519 private key with its public key. Thread-safe. */
public final class SigningKey {
    public static final int SEED_BYTES = 32;

    /** The DER bytes that precede the seed in a version 1 PKCS #8 structure (RFC 8410, section 7). */
    private static final byte[] PKCS8_PREFIX = HexFormat.of().parseHex("302e020100300506032b657004220420");

    private final byte[] pkcs8;
    private final PrivateKey privateKey;
    private final ServerKey publicKey;

    private SigningKey(byte[] pkcs8, ServerKey publicKey) {
        this.pkcs8 = pkcs8.clone();
        this.publicKey = publicKey;
        privateKey = Ed25519.decodePrivateKey(pkcs8);
    }

    public static SigningKey generate() {
        byte[] seed = new byte[SEED_BYTES];
        new SecureRandom().nextBytes(seed);
        return fromSeed(seed);
    }

    public static SigningKey fromSeed(byte[] seed) {
        if (seed.length != SEED_BYTES) {
            throw new IllegalArgumentException("seed has " + seed.length + " bytes, expected " + SEED_BYTES);
        }
        // The native provider does not expose key derivation. A server's start uses fromPkcs8, which needs none.
        byte[] publicKey = new byte[ServerKey.BYTES];
        org.bouncycastle.math.ec.rfc8032.Ed25519.generatePublicKey(seed, 0, publicKey, 0);
        return new SigningKey(
                new ByteWriter().writeBytes(PKCS8_PREFIX).writeBytes(seed).toByteArray(), new ServerKey(publicKey));
    }

    /** Decodes a private key. Throws {@link MalformedDataException} unless it belongs to {@code publicKey}. */
    public static SigningKey fromPkcs8(byte[] pkcs8, ServerKey publicKey) {
        SigningKey key = new SigningKey(pkcs8, publicKey);
        byte[] message = "weft key pair check".getBytes(UTF_8);
        if (!Ed25519.verifySignature(publicKey, message, key.sign(message))) {
            throw new MalformedDataException("private key does not belong to public key " + publicKey);
        }
        return key;
    }

    public ServerKey getPublicKey() {
        return publicKey;
    }

    public byte[] toPkcs8() {
        return pkcs8.clone();
    }

    /** Returns the private seed, which does not depend on the encoding of the key file. */
    public byte[] extractSeed() {
        try {
            return ((Ed25519PrivateKeyParameters) PrivateKeyFactory.createKey(pkcs8)).getEncoded();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public byte[] sign(byte[] message) {
        return Ed25519.sign(privateKey, message);
    }
}
