package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * A static prefix code for texts in Latin script that are too short for zstd (docs/protocol.md). A byte takes one, two or
 * three nibbles, by its rank in {@link #SYMBOLS}.
 */
final class NibbleCodec {
    private static final byte[] SYMBOLS = " etaoinsrhlducmfwypgbvk.,'?jxzqITAS-\":0123!/_".getBytes(US_ASCII);

    /** A first nibble below this is a rank. The next two start a code of two nibbles. */
    private static final int SHORT_CODE_COUNT = 13;

    /** Precedes a literal byte. */
    private static final int ESCAPE = 15;

    private static final int[] CODES = createCodes();

    private final ByteReader input;
    private int pendingNibble = -1;

    private NibbleCodec(ByteReader input) {
        this.input = input;
    }

    static byte[] encode(byte[] text, int offset, int length) {
        ByteWriter output = new ByteWriter(length);
        int bits = 0;
        int bitCount = 0;
        for (int index = offset; index < offset + length; index++) {
            int code = CODES[text[index] & 0xFF];
            int codeBitCount = code < 0x10 ? 4 : code < 0x100 ? 8 : 12;
            bits = bits << codeBitCount | code;
            for (bitCount += codeBitCount; bitCount >= Byte.SIZE; bitCount -= Byte.SIZE) {
                output.writeByte((bits >> (bitCount - Byte.SIZE)) & 0xFF);
            }
        }
        return (bitCount == 0 ? output : output.writeByte((bits & 0xF) << 4)).toByteArray();
    }

    /** Reads the codes of {@code length} bytes. */
    static byte[] decode(ByteReader input, int length) {
        NibbleCodec decoder = new NibbleCodec(input);
        byte[] text = new byte[length];
        for (int index = 0; index < length; index++) {
            text[index] = decoder.readSymbol();
        }
        return text;
    }

    private byte readSymbol() {
        int nibble = readNibble();
        if (nibble == ESCAPE) {
            return (byte) (readNibble() << 4 | readNibble());
        }
        return SYMBOLS[
                nibble < SHORT_CODE_COUNT
                        ? nibble
                        : SHORT_CODE_COUNT + 16 * (nibble - SHORT_CODE_COUNT) + readNibble()];
    }

    private int readNibble() {
        int nibble = pendingNibble;
        if (nibble >= 0) {
            pendingNibble = -1;
            return nibble;
        }
        int pair = input.readByte();
        pendingNibble = pair & 0xF;
        return pair >> 4;
    }

    private static int[] createCodes() {
        int[] codes = new int[256];
        Arrays.setAll(codes, value -> ESCAPE << Byte.SIZE | value);
        for (int rank = 0; rank < SYMBOLS.length; rank++) {
            codes[SYMBOLS[rank]] = rank < SHORT_CODE_COUNT ? rank : (SHORT_CODE_COUNT << 4) + rank - SHORT_CODE_COUNT;
        }
        return codes;
    }
}
