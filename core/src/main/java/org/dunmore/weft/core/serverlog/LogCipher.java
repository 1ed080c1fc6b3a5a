package org.dunmore.weft.core.serverlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.Table;

/** The keys of one log. Each key of a server has its own log, whose secret is derived from that key. Not thread-safe. */
public final class LogCipher {
    /** The limit on a sealed record. */
    public static final int MAX_SEALED_BYTES = LogRecord.MAX_ROW_BYTES + 1024;

    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    private static final byte[] SIGNATURE_CONTEXT = "weft log record v1\0".getBytes(UTF_8);

    private final byte[] secret;
    private final ServerKey signerKey;
    private final Mac idMac;
    private final Mac digestMac;
    private final Mac nonceMac;
    private final SecretKeySpec encryptionKey;

    public LogCipher(byte[] secret, ServerKey signerKey) {
        this.secret = secret;
        this.signerKey = signerKey;
        idMac = createMac(deriveKey(secret, "id"));
        digestMac = createMac(deriveKey(secret, "digest"));
        nonceMac = createMac(deriveKey(secret, "nonce"));
        encryptionKey = new SecretKeySpec(deriveKey(secret, "encryption"), "AES");
    }

    static LogCipher fromServerKey(SigningKey key) {
        return new LogCipher(deriveKey(key.extractSeed(), "weft log secret v1"), key.getPublicKey());
    }

    static long computeLogId(ServerKey key) {
        return ByteReader.getLong(key.toBytes(), 0);
    }

    public long getLogId() {
        return computeLogId(signerKey);
    }

    byte[] getSecret() {
        return secret;
    }

    /**
     * A chunk's ID starts with its position in the room, so that an interrupted transfer leaves a prefix of each room.
     * The chunks of an upload are adjacent, so that it leaves whole files.
     */
    RecordId computeRecordId(byte[] key) {
        ByteReader hash = new ByteReader(idMac.doFinal(key));
        if (Table.UPLOAD_CHUNKS.containsKey(key)) {
            long uploadHash = ByteReader.getLong(idMac.doFinal(Arrays.copyOf(key, key.length - Integer.BYTES)), 0);
            return new RecordId(RecordId.FIRST_UPLOAD_CHUNK.high() | (uploadHash >>> 9), hash.readLong());
        }
        long high = Table.ROOM_CHUNKS.containsKey(key)
                ? RecordId.FIRST_CHUNK.high() | ((long) Table.getKeyPart(key, 0) << 24) | (hash.readLong() >>> 40)
                : hash.readLong() >>> 8;
        return new RecordId(high, hash.readLong());
    }

    long computeDigest(byte[] bytes) {
        return ByteReader.getLong(digestMac.doFinal(bytes), 0);
    }

    /** Signs and encrypts {@code record}. The nonce is a keyed hash of it, so no restore can repeat one for another record. */
    byte[] sealRecord(LogRecord record, SigningKey signingKey) {
        byte[] encoded = record.encodeRecord();
        byte[] nonce = Arrays.copyOf(nonceMac.doFinal(encoded), NONCE_BYTES);
        byte[] plaintext = new ByteWriter()
                .writeBytes(signingKey.sign(getSignedBytes(encoded)))
                .writeBytes(encoded)
                .toByteArray();
        return new ByteWriter()
                .writeBytes(nonce)
                .writeBytes(applyCipher(Cipher.ENCRYPT_MODE, nonce, plaintext))
                .toByteArray();
    }

    /** Throws {@link MalformedDataException} unless the key of this log has sealed {@code sealed} as the record {@code id}. */
    public LogRecord openRecord(RecordId id, byte[] sealed) {
        if (sealed.length < NONCE_BYTES + TAG_BYTES) {
            throw new MalformedDataException("sealed record has only " + sealed.length + " bytes");
        }
        ByteReader input = new ByteReader(sealed);
        ByteReader plaintext = new ByteReader(
                applyCipher(Cipher.DECRYPT_MODE, input.readBytes(NONCE_BYTES), input.readBytes(input.getRemaining())));
        byte[] signature = plaintext.readBytes(Ed25519.SIGNATURE_BYTES);
        byte[] encoded = plaintext.readBytes(plaintext.getRemaining());
        if (!Ed25519.verifySignature(signerKey, getSignedBytes(encoded), signature)) {
            throw new MalformedDataException("record is not signed by key " + signerKey);
        }
        LogRecord record = LogRecord.read(new ByteReader(encoded));
        if (!computeRecordId(record.key()).equals(id)) {
            throw new MalformedDataException("record does not have the ID " + id);
        }
        return record;
    }

    private byte[] applyCipher(int mode, byte[] nonce, byte[] input) {
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(mode, encryptionKey, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
            return cipher.doFinal(input);
        } catch (AEADBadTagException e) {
            throw new MalformedDataException("record is not encrypted with the secret of this log", e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM failed on " + input.length + " bytes", e);
        }
    }

    private static byte[] getSignedBytes(byte[] encoded) {
        return new ByteWriter()
                .writeBytes(SIGNATURE_CONTEXT)
                .writeBytes(Sha256.hash(encoded))
                .toByteArray();
    }

    static byte[] deriveKey(byte[] keyMaterial, String label) {
        return createMac(keyMaterial).doFinal(label.getBytes(UTF_8));
    }

    private static Mac createMac(byte[] key) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no HMAC-SHA-256", e);
        }
    }
}
