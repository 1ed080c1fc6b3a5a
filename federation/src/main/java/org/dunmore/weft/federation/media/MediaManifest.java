package org.dunmore.weft.federation.media;

import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.federation.wire.MediaId;

/**
 * What a media ID commits to.
 *
 * @param salt random bytes, so that only a server that was given the manifest can produce it
 * @param fileName empty if the uploader gave none
 * @param blockHashes the concatenated SHA-256 hashes of the content's blocks of {@link #BLOCK_BYTES}
 */
public record MediaManifest(byte[] salt, String contentType, String fileName, int length, byte[] blockHashes) {
    public static final int SALT_BYTES = 16;
    public static final int BLOCK_BYTES = 256 << 10;
    public static final int MAX_LENGTH = 1 << 30;
    public static final int MAX_TEXT_BYTES = 1024;

    private static final int FORMAT = 1;

    /** Throws {@link MalformedDataException} unless {@code bytes} are a manifest with the ID {@code expectedId}. */
    public static MediaManifest decode(byte[] bytes, MediaId expectedId) {
        requireRule(
                MediaId.fromHash(Sha256.hash(bytes)).equals(expectedId), "the manifest does not match the media ID");
        ByteReader reader = new ByteReader(bytes);
        requireRule(reader.readByte() == FORMAT, "unknown manifest format");
        byte[] salt = reader.readBytes(SALT_BYTES);
        String contentType = reader.readString(MAX_TEXT_BYTES, "content type");
        String fileName = reader.readString(MAX_TEXT_BYTES, "file name");
        int length = reader.readVarint(MAX_LENGTH, "file length");
        byte[] blockHashes = reader.readBytes(Math.ceilDiv(length, BLOCK_BYTES) * Sha256.BYTES);
        reader.requireEnd();
        return new MediaManifest(salt, contentType, fileName, length, blockHashes);
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeByte(FORMAT)
                .writeBytes(salt)
                .writeString(contentType)
                .writeString(fileName)
                .writeVarint(length)
                .writeBytes(blockHashes)
                .toByteArray();
    }

    public MediaId computeId() {
        return MediaId.fromHash(Sha256.hash(encode()));
    }

    /** Returns the end of the block that contains {@code offset}. */
    public int getBlockEnd(int offset) {
        return Math.min(length, offset - offset % BLOCK_BYTES + BLOCK_BYTES);
    }

    /** Returns whether {@code block} is the block that starts at {@code offset}. */
    public boolean matchesBlock(int offset, byte[] block) {
        int hashOffset = offset / BLOCK_BYTES * Sha256.BYTES;
        return Arrays.equals(Sha256.hash(block), 0, Sha256.BYTES, blockHashes, hashOffset, hashOffset + Sha256.BYTES);
    }
}
