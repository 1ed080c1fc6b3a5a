package org.dunmore.weft.federation.wire;

import java.util.function.IntSupplier;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Bzip2;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.codec.TextModel;
import org.dunmore.weft.core.graph.Pack;
import org.jspecify.annotations.Nullable;

/**
 * Converts between an encoded pack and its dense form for slow links, which has the texts under bzip2 (docs/spec/protocol.md).
 * A modeled pack has them under a {@link TextModel} instead, so it depends on earlier ones. A binary pack has them under
 * {@link CiphertextCodec}. None of these is stored. Thread-safe.
 */
public final class DensePacks {
    /** The first byte of a dense pack. An ordinary pack starts with its event count, which is never 0. */
    static final int MARKER = 0;

    /** Ends each text, in place of the {@code lengths} column. It never occurs in UTF-8. */
    private static final byte TERMINATOR = (byte) 0xFF;

    // These take the place of a dense pack's length of texts.
    private static final int MODEL_MARKER = 0;
    private static final int BINARY_MARKER = 1;

    /** The text that bzip2 decodes and zstd encodes again in about a microsecond. */
    private static final int BZIP2_BYTES_PER_COST = 8;

    private static final int BINARY_BYTES_PER_COST = 100;

    /** Texts that zstd leaves larger are encrypted, and a model would lengthen them. */
    private static final double MAX_MODELED_RATIO = 0.65;

    private DensePacks() {}

    public static boolean isDense(byte[] pack) {
        return pack.length > 0 && pack[0] == MARKER;
    }

    /** Returns the dense form of a valid ordinary {@code pack}, or {@code pack} if it has no shorter one. */
    public static byte[] compactPack(byte[] pack) {
        return compactPack(pack, null);
    }

    /** Returns the modeled form if {@code model} is given and the texts suit it. Only then does {@code model} change. */
    public static byte[] compactPack(byte[] pack, @Nullable TextModel model) {
        ByteReader input = new ByteReader(pack);
        int eventCount = skipToTexts(input);
        int sharedLength = input.getOffset();
        ByteReader lengths = new ByteReader(Compression.readBlock(input, PackCodec.MAX_BYTES));
        byte[] texts = terminateTexts(eventCount, lengths, Compression.readBlock(input, PackCodec.MAX_BYTES));
        if (texts == null || texts.length > Bzip2.MAX_BYTES) {
            return pack;
        }
        ByteWriter output = new ByteWriter(pack.length).writeByte(MARKER).writeBytes(pack, 0, sharedLength);
        if (model != null && pack.length - sharedLength < MAX_MODELED_RATIO * texts.length) {
            return output.writeByte(MODEL_MARKER)
                    .writeVarint(texts.length)
                    .writeBytes(model.encodeText(texts))
                    .toByteArray();
        }
        byte[] stream = Bzip2.compress(texts);
        if (stream == null) {
            return pack;
        }
        output.writeVarint(texts.length).writeBytes(stream);
        return output.size() < pack.length ? output.toByteArray() : pack;
    }

    /** Returns the binary form of a valid ordinary {@code pack} if half of its texts are base64 and that is shorter, or null. */
    public static byte @Nullable [] encodeBinaryPack(byte[] pack) {
        ByteReader input = new ByteReader(pack);
        int eventCount = skipToTexts(input);
        int sharedLength = input.getOffset();
        ByteReader lengths = new ByteReader(Compression.readBlock(input, PackCodec.MAX_BYTES));
        ByteReader contents = new ByteReader(Compression.readBlock(input, PackCodec.MAX_BYTES));
        ByteWriter codedTexts = new ByteWriter(contents.getRemaining());
        int base64Length = 0;
        for (int index = 0; index < eventCount; index++) {
            int length = lengths.readVarint();
            base64Length += CiphertextCodec.WITHOUT_BASE.encodeText(
                    contents.getBuffer(), contents.skip(length), length, codedTexts);
        }
        if (2 * base64Length <= contents.getOffset() || codedTexts.size() > PackCodec.MAX_BYTES) {
            return null;
        }
        ByteWriter output = new ByteWriter(pack.length).writeByte(MARKER).writeBytes(pack, 0, sharedLength);
        PackCodec.RECOMPRESSION.writeBlock(
                codedTexts.getBuffer(), 0, codedTexts.size(), output.writeByte(BINARY_MARKER));
        return output.size() < pack.length ? output.toByteArray() : null;
    }

    /** Returns the ordinary form of a dense or binary {@code pack}, unvalidated, or throws {@link MalformedDataException}. */
    static byte[] expandPack(byte[] pack) {
        ByteReader input = readToTexts(pack);
        int length = input.readVarint(Bzip2.MAX_BYTES, "length of texts");
        return length == BINARY_MARKER
                ? expandBinaryTexts(pack, input)
                : replaceTexts(pack, Bzip2.decompress(input.readBytes(input.getRemaining()), length));
    }

    /** Returns the cost of {@link #expandPack} in about microseconds. */
    static int getExpansionCost(byte[] pack, int textBytes) {
        return textBytes
                / (readToTexts(pack).readVarint() == BINARY_MARKER ? BINARY_BYTES_PER_COST : BZIP2_BYTES_PER_COST);
    }

    private static byte[] expandBinaryTexts(byte[] pack, ByteReader input) {
        ByteReader codedTexts = new ByteReader(Compression.readBlock(input, PackCodec.MAX_BYTES));
        input.requireEnd();
        ByteWriter lengths = new ByteWriter();
        ByteWriter contents = new ByteWriter(codedTexts.getRemaining());
        for (int count = PackCodec.readEventCount(pack); count > 0; count--) {
            int textOffset = contents.size();
            CiphertextCodec.WITHOUT_BASE.decodeText(codedTexts, contents);
            lengths.writeVarint(contents.size() - textOffset);
            if (contents.size() > Pack.MAX_WEIGHT) {
                throw new MalformedDataException("texts of a binary pack exceed " + Pack.MAX_WEIGHT + " bytes");
            }
        }
        codedTexts.requireEnd();
        return buildOrdinaryPack(pack, lengths, contents.getBuffer(), contents.size());
    }

    /** Throws {@link MalformedDataException} for some invalid packs. */
    public static boolean isModeled(byte[] pack) {
        return isDense(pack) && readToTexts(pack).readByte() == MODEL_MARKER;
    }

    /** The conversion of a modeled pack to an ordinary one, in slices. Each call can throw {@link MalformedDataException}. */
    public static final class Expansion {
        private final byte[] pack;
        private final ByteReader input;
        private final byte[] texts;
        private final IntSupplier decoder;
        private int decodedLength;

        public Expansion(byte[] pack, TextModel model) {
            this.pack = pack;
            input = readToTexts(pack);
            input.readByte();
            texts = new byte[input.readVarint(Bzip2.MAX_BYTES, "length of texts")];
            decoder = model.decodeText(input);
        }

        /** Decodes up to {@code maxBytes} of text. Returns the unvalidated ordinary pack, or null if text remains. */
        public byte @Nullable [] expandSlice(int maxBytes) {
            for (int count = Math.min(maxBytes, texts.length - decodedLength); count > 0; count--) {
                texts[decodedLength++] = (byte) decoder.getAsInt();
            }
            if (decodedLength < texts.length) {
                return null;
            }
            input.requireEnd();
            return replaceTexts(pack, texts);
        }
    }

    private static ByteReader readToTexts(byte[] densePack) {
        ByteReader input = new ByteReader(densePack, 1, densePack.length);
        skipToTexts(input);
        return input;
    }

    private static byte[] replaceTexts(byte[] densePack, byte[] texts) {
        ByteWriter lengths = new ByteWriter();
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
        return buildOrdinaryPack(densePack, lengths, texts, contentLength);
    }

    private static byte[] buildOrdinaryPack(byte[] densePack, ByteWriter lengths, byte[] contents, int contentLength) {
        ByteWriter output =
                new ByteWriter().writeBytes(densePack, 1, readToTexts(densePack).getOffset() - 1);
        PackCodec.COMPRESSION.writeBlock(lengths.getBuffer(), 0, lengths.size(), output);
        PackCodec.COMPRESSION.writeBlock(contents, 0, contentLength, output);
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
