package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Bzip2;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Converts between an encoded pack and its dense form for slow links, which has the texts under bzip2 (docs/protocol.md).
 * A dense pack depends on no other pack, and is never stored. Thread-safe.
 */
public final class DensePacks {
    /** The first byte of a dense pack. An ordinary pack starts with its event count, which is never 0. */
    static final int MARKER = 0;

    /** Ends each text, in place of the {@code lengths} column. It never occurs in UTF-8. */
    private static final byte TERMINATOR = (byte) 0xFF;

    private DensePacks() {}

    public static boolean isDense(byte[] pack) {
        return pack.length > 0 && pack[0] == MARKER;
    }

    /** Returns the dense form of a valid ordinary {@code pack}, or {@code pack} if it has no shorter one. */
    public static byte[] compactPack(byte[] pack) {
        ByteReader input = new ByteReader(pack);
        int eventCount = skipToTexts(input);
        int sharedLength = input.getOffset();
        ByteReader lengths = new ByteReader(Compression.readBlock(input, PackCodec.MAX_BYTES));
        byte[] texts = terminateTexts(eventCount, lengths, Compression.readBlock(input, PackCodec.MAX_BYTES));
        byte[] stream = texts == null ? null : Bzip2.compress(texts);
        if (texts == null || stream == null) {
            return pack;
        }
        ByteWriter output = new ByteWriter(pack.length)
                .writeByte(MARKER)
                .writeBytes(pack, 0, sharedLength)
                .writeVarint(texts.length)
                .writeBytes(stream);
        return output.size() < pack.length ? output.toByteArray() : pack;
    }

    /** Returns the ordinary form of a dense {@code pack}, unvalidated, or throws {@link MalformedDataException}. */
    static byte[] expandPack(byte[] pack) {
        ByteReader input = new ByteReader(pack, 1, pack.length);
        int eventCount = skipToTexts(input);
        ByteWriter output = new ByteWriter().writeBytes(pack, 1, input.getOffset() - 1);
        int length = input.readVarint(Bzip2.MAX_BYTES, "length of texts");
        byte[] texts = Bzip2.decompress(input.readBytes(input.getRemaining()), length);
        ByteWriter lengths = new ByteWriter(2 * eventCount);
        int textStart = 0;
        int contentLength = 0;
        for (byte value : texts) {
            if (value == TERMINATOR) {
                lengths.writeVarint(contentLength - textStart);
                textStart = contentLength;
            } else {
                texts[contentLength++] = value;
            }
        }
        PackCodec.COMPRESSION.writeBlock(lengths.getBuffer(), 0, lengths.size(), output);
        PackCodec.COMPRESSION.writeBlock(texts, 0, contentLength, output);
        return output.toByteArray();
    }

    /** Skips what both forms share, and returns the event count. */
    private static int skipToTexts(ByteReader input) {
        int eventCount = PackCodec.readEventCount(input);
        for (int column = 0; column < PackCodec.LENGTHS; column++) {
            Compression.skipBlock(input);
        }
        return eventCount;
    }

    private static byte @Nullable [] terminateTexts(int eventCount, ByteReader lengths, byte[] contents) {
        for (byte value : contents) {
            if (value == TERMINATOR) {
                return null;
            }
        }
        ByteWriter texts = new ByteWriter(contents.length + eventCount);
        for (int index = 0; index < eventCount; index++) {
            texts.writeBytes(contents, texts.size() - index, lengths.readVarint())
                    .writeByte(TERMINATOR);
        }
        return texts.toByteArray();
    }
}
