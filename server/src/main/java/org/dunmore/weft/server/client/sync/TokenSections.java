package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** Keeps sync tokens short: a long section of a token is stored, and the token has its hash. */
final class TokenSections {
    /** About six pending rooms, or two invites. */
    private static final int MAX_INLINE_BYTES = 96;

    private static final int HASH_BYTES = 12;

    /** A section is deleted once the user's later sections have this size. */
    private static final int MAX_BYTES_PER_USER = 4 << 20;

    private final KeyValueStore store;

    TokenSections(KeyValueStore store) {
        this.store = store;
    }

    void writeSection(String userId, byte[] section, ByteWriter token) {
        if (section.length <= MAX_INLINE_BYTES) {
            token.writeByte(section.length).writeBytes(section);
            return;
        }
        byte[] hash = Arrays.copyOf(Sha256.hash(section), HASH_BYTES);
        token.writeByte(MAX_INLINE_BYTES + 1).writeBytes(hash);
        if (store.get(createSectionKey(userId, hash)) == null) {
            storeSection(userId, hash, section);
        }
    }

    /** Reads the output of {@link #writeSection}. Returns null if the section is not on this disk. */
    byte @Nullable [] readSection(String userId, ByteReader token) {
        int length = token.readByte();
        return length <= MAX_INLINE_BYTES
                ? token.readBytes(length)
                : store.get(createSectionKey(userId, token.readBytes(HASH_BYTES)));
    }

    private void storeSection(String userId, byte[] hash, byte[] section) {
        Long lastOffset = store.findLast(
                createQueueKey(userId, 0),
                createQueueKey(userId, Long.MAX_VALUE),
                (key, _) -> ByteReader.getLong(key, key.length - Long.BYTES));
        long startOffset = lastOffset == null ? 0 : lastOffset;
        long endOffset = startOffset + section.length;
        List<byte[]> expiredKeys = new ArrayList<>();
        if (endOffset > MAX_BYTES_PER_USER) {
            store.scan(
                    createQueueKey(userId, Math.max(0, startOffset - MAX_BYTES_PER_USER)),
                    createQueueKey(userId, endOffset - MAX_BYTES_PER_USER),
                    (key, expiredHash) -> expiredKeys.addAll(List.of(key, createSectionKey(userId, expiredHash))));
        }
        expiredKeys.forEach(store::delete);
        store.put(createQueueKey(userId, endOffset), hash);
        store.put(createSectionKey(userId, hash), section);
    }

    private static byte[] createSectionKey(String userId, byte[] hash) {
        return Table.TOKEN_SECTIONS
                .startKey()
                .writeString(userId)
                .writeBytes(hash)
                .toByteArray();
    }

    /** {@code endOffset} is the total size of the user's sections up to this one. */
    private static byte[] createQueueKey(String userId, long endOffset) {
        return Table.TOKEN_SECTION_QUEUE
                .startKey()
                .writeString(userId)
                .writeLong(endOffset)
                .toByteArray();
    }
}
