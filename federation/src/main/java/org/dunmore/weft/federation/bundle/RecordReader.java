package org.dunmore.weft.federation.bundle;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** Splits the bytes of a bundle, which arrive in parts of any length, into decrypted records. */
final class RecordReader {
    private static final int MAX_RECORD_BYTES = 1 + PackCodec.MAX_BYTES + BundleCipher.TAG_BYTES;

    private final SigningKey ownKey;
    private final ArrayDeque<ByteBuffer> parts = new ArrayDeque<>();
    private @Nullable BundleCipher cipher;

    /** The header, length or ciphertext that is being read. A ciphertext is longer than a length. */
    private ByteBuffer field = ByteBuffer.allocate(BundleCipher.HEADER_BYTES);

    private long recordOffset = BundleCipher.HEADER_BYTES;

    RecordReader(SigningKey ownKey) {
        this.ownKey = ownKey;
    }

    void addBytes(byte[] bytes) {
        parts.add(ByteBuffer.wrap(bytes));
    }

    byte[] getSignedBytes() {
        return requireNonNull(cipher).getSignedBytes();
    }

    /** Returns the next record, or null if it needs more bytes. Throws {@link MalformedDataException}. */
    @Nullable
    BundleRecord readRecord() {
        while (fillField()) {
            byte[] bytes = field.array();
            field = ByteBuffer.allocate(Integer.BYTES);
            if (cipher == null) {
                cipher = BundleCipher.createForReading(ownKey, bytes);
            } else if (bytes.length == Integer.BYTES) {
                int length = ByteReader.getInt(bytes, 0);
                if (length <= BundleCipher.TAG_BYTES || length > MAX_RECORD_BYTES) {
                    throw createDamageError();
                }
                field = ByteBuffer.allocate(length);
            } else {
                byte[] plaintext = cipher.decryptRecord(bytes);
                if (plaintext == null) {
                    throw createDamageError();
                }
                recordOffset += Integer.BYTES + bytes.length;
                return new BundleRecord(plaintext[0], Arrays.copyOfRange(plaintext, 1, plaintext.length));
            }
        }
        return null;
    }

    private boolean fillField() {
        while (field.hasRemaining() && !parts.isEmpty()) {
            ByteBuffer part = parts.element();
            int length = Math.min(field.remaining(), part.remaining());
            field.put(part.slice(part.position(), length));
            if (!part.position(part.position() + length).hasRemaining()) {
                parts.remove();
            }
        }
        return !field.hasRemaining();
    }

    private MalformedDataException createDamageError() {
        return new MalformedDataException(
                recordOffset == BundleCipher.HEADER_BYTES
                        ? "the bundle was written for another server or key, or its start is damaged"
                        : "the bundle is damaged in the record at byte " + recordOffset);
    }
}
