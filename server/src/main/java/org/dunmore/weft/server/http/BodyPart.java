package org.dunmore.weft.server.http;

/**
 * Compressed blocks that end on a byte boundary and refer to no other part, so that many responses can share them.
 *
 * @param checksum the CRC-32 of the input for gzip, and otherwise 0
 */
public record BodyPart(byte[] bytes, int inputLength, int checksum) {
    /** Below this size a stored block is no larger than a compressed one, and needs no compressor. */
    static final int MIN_COMPRESSED_BYTES = 128;
}
