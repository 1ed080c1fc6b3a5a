package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Bzip2;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Converts between an encoded pack and its dense form for slow links, which has the texts under bzip2 and the
 * parents under {@link DenseLinks} (docs/protocol.md). A dense pack depends on no other pack, and is never stored. Thread-safe.
 */
public final class DensePacks {
    /** The first byte of a dense pack. An ordinary pack starts with its event count, which is never 0. */
    static final int MARKER = 0;

    /** Ends each text, in place of the {@code lengths} column. It never occurs in UTF-8. */
    private static final byte TERMINATOR = (byte) 0xFF;

    /** The text that bzip2 decodes and zstd encodes again in about a microsecond. */
    private static final int EXPANDED_BYTES_PER_COST = 8;

    /** An empty block in place of the {@code links} column, which is never empty, precedes {@link DenseLinks}. */
    private static final int EMPTY_BLOCK = 0;

    /** An ordinary {@code pack}, and the {@code cost} of restoring it in about microseconds. */
    record Expansion(ByteWriter pack, int cost) {}

    private DensePacks() {}

    public static boolean isDense(byte[] pack) {
        return pack.length > 0 && pack[0] == MARKER;
    }

    /** Returns the dense form of a valid ordinary {@code pack}, or {@code pack} if it has no shorter one. */
    public static byte[] compactPack(byte[] pack) {
        ByteReader input = new ByteReader(pack);
        int eventCount = PackCodec.readEventCount(input);
        DenseLinks denseLinks = new DenseLinks(eventCount, input);
        int linksOffset = input.getOffset();
        ByteReader links = Compression.openBlock(input, PackCodec.MAX_BYTES);
        int linksLength = input.getOffset() - linksOffset;
        ByteReader lengths = new ByteReader(Compression.readBlock(input, PackCodec.MAX_BYTES));
        byte[] texts = terminateTexts(eventCount, lengths, Compression.readBlock(input, PackCodec.MAX_BYTES));
        byte[] stream = texts == null ? null : Bzip2.compress(texts);
        if (texts == null || stream == null) {
            return pack;
        }
        ByteWriter output = new ByteWriter(pack.length).writeByte(MARKER).writeBytes(pack, 0, linksOffset);
        // Less than a byte an event is not worth the model's time.
        byte[] codedLinks = linksLength > eventCount ? denseLinks.encodeColumn(links) : null;
        if (codedLinks != null && codedLinks.length < linksLength) {
            output.writeByte(EMPTY_BLOCK).writeBytes(codedLinks);
        } else {
            output.writeBytes(pack, linksOffset, linksLength);
        }
        output.writeVarint(texts.length).writeBytes(stream);
        return output.size() < pack.length ? output.toByteArray() : pack;
    }

    /** Returns the ordinary form of a dense {@code pack}, unvalidated, or throws {@link MalformedDataException}. */
    static Expansion expandPack(byte[] pack) {
        ByteReader input = new ByteReader(pack, 1, pack.length);
        int eventCount = PackCodec.readEventCount(input);
        DenseLinks denseLinks = new DenseLinks(eventCount, input);
        int linksOffset = input.getOffset();
        ByteWriter output = new ByteWriter().writeBytes(pack, 1, linksOffset - 1);
        Compression.skipBlock(input);
        if (pack[linksOffset] == EMPTY_BLOCK) {
            denseLinks.decodeColumn(input, output);
        } else {
            output.writeBytes(pack, linksOffset, input.getOffset() - linksOffset);
        }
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
        return new Expansion(output, contentLength / EXPANDED_BYTES_PER_COST + denseLinks.getCost());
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
