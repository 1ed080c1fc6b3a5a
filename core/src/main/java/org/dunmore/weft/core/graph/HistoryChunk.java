package org.dunmore.weft.core.graph;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/**
 * The contents and signatures of some events of one segment: the unit that an archive stores.
 *
 * <p>The key is the plaintext's hash, so it verifies the chunk, encrypts nothing else, and does not depend on the server's
 * key. Deleting it makes every archive's copy unreadable.
 */
public record HistoryChunk(SortedMap<Integer, Entry> entriesByPosition) {
    /** A chunk takes no further event once it has this size, so that it holds up a thin link only briefly. */
    static final int TARGET_BYTES = 16 << 10;

    /** Exceeds {@link #TARGET_BYTES} plus the largest event. */
    public static final int MAX_BYTES = 128 << 10;

    private static final Compression COMPRESSION = new Compression(3, 0);

    /** {@code signature} is empty if the row has none, or if the content came from a member and not from an archive. */
    public record Entry(byte[] content, byte[] signature) {}

    /** A chunk as an archive stores it. */
    public record Sealed(ChunkReference reference, byte[] ciphertext) {}

    /** Returns null unless {@code ciphertext} is the chunk of {@code reference}. */
    public static @Nullable HistoryChunk openChunk(ChunkReference reference, byte[] ciphertext) {
        byte[] plaintext = applyCipher(reference.key(), ciphertext);
        if (!Arrays.equals(Sha256.hash(plaintext), reference.key())) {
            return null;
        }
        ByteReader reader =
                Compression.openBlock(new ByteReader(plaintext, EventId.BYTES, plaintext.length), MAX_BYTES);
        SortedMap<Integer, Entry> entries = new TreeMap<>();
        while (reader.getRemaining() > 0) {
            entries.put(
                    reference.startPosition() + reader.readVarint(),
                    new Entry(
                            reader.readSizedBytes(MAX_BYTES, "content length"),
                            reader.readSizedBytes(Ed25519.SIGNATURE_BYTES, "signature length")));
        }
        return new HistoryChunk(entries);
    }

    /** {@code firstId} is the ID of the first event. Only members know it, so no other archive can confirm a guess of a text. */
    Sealed sealChunk(int roomNumber, EventId firstId) {
        int startPosition = entriesByPosition.firstKey();
        ByteWriter entries = new ByteWriter(TARGET_BYTES);
        entriesByPosition.forEach((position, entry) -> entries.writeVarint(position - startPosition)
                .writeSizedBytes(entry.content)
                .writeSizedBytes(entry.signature));
        ByteWriter writer = new ByteWriter().writeBytes(firstId.toBytes());
        COMPRESSION.writeBlock(entries.getBuffer(), 0, entries.size(), writer);
        byte[] plaintext = writer.toByteArray();
        byte[] key = Sha256.hash(plaintext);
        return new Sealed(
                new ChunkReference(roomNumber, startPosition, entriesByPosition.lastKey() + 1, key),
                applyCipher(key, plaintext));
    }

    private static byte[] applyCipher(byte[] key, byte[] input) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(
                    Cipher.ENCRYPT_MODE,
                    new SecretKeySpec(key, "AES"),
                    new IvParameterSpec(new byte[cipher.getBlockSize()]));
            return cipher.doFinal(input);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks AES-256 in counter mode", e);
        }
    }
}
