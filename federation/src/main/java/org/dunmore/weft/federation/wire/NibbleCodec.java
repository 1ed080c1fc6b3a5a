package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;

/**
 * A static prefix code for texts in Latin script that are too short for zstd (docs/spec/protocol.md). A byte takes one, two or
 * three nibbles, by its rank in {@link #SYMBOLS}.
 */
final class NibbleCodec {
    private static final byte[] SYMBOLS = " etaoinsrhlducmfwypgbvk.,'jxzq\":_?I0123456789".getBytes(US_ASCII);

    /** Frequent parts of Matrix contents. The literal code of the symbol with the same index stands for each. */
    private static final byte[][] PHRASES = Stream.of(
                    "\"msgtype\":\"m.text\"",
                    "\"msgtype\":\"m.",
                    "\"body\":\"",
                    "\"m.mentions\":{",
                    "\"user_ids\":[\"@",
                    "\"format\":\"org.matrix.custom.html\"",
                    "\"formatted_body\":\"",
                    "\"m.relates_to\":{",
                    "\"m.in_reply_to\":{",
                    "\"event_id\":\"$",
                    "\"rel_type\":\"m.",
                    "\"m.new_content\":{",
                    "\"is_falling_back\":",
                    "\"membership\":\"",
                    "\"displayname\":\"")
            .map(phrase -> phrase.getBytes(US_ASCII))
            .toArray(byte[][]::new);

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
        for (int index = offset; index < offset + length; ) {
            int phraseIndex = findPhrase(text, index, offset + length);
            int code = phraseIndex < 0 ? CODES[text[index] & 0xFF] : ESCAPE << Byte.SIZE | SYMBOLS[phraseIndex];
            index += phraseIndex < 0 ? 1 : PHRASES[phraseIndex].length;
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
        ByteWriter text = new ByteWriter(length);
        while (text.size() < length) {
            decoder.readCode(text);
        }
        if (text.size() > length) {
            throw new MalformedDataException("coded text exceeds its length of " + length + " bytes");
        }
        return text.toByteArray();
    }

    private static int findPhrase(byte[] text, int offset, int limit) {
        for (int index = 0; text[offset] == '"' && index < PHRASES.length; index++) {
            byte[] phrase = PHRASES[index];
            if (Arrays.equals(text, offset, Math.min(limit, offset + phrase.length), phrase, 0, phrase.length)) {
                return index;
            }
        }
        return -1;
    }

    private void readCode(ByteWriter text) {
        int nibble = readNibble();
        if (nibble < SHORT_CODE_COUNT) {
            text.writeByte(SYMBOLS[nibble]);
        } else if (nibble < ESCAPE) {
            text.writeByte(SYMBOLS[SHORT_CODE_COUNT + 16 * (nibble - SHORT_CODE_COUNT) + readNibble()]);
        } else {
            int literal = readNibble() << 4 | readNibble();
            int rank = CODES[literal] < SHORT_CODE_COUNT ? CODES[literal] : CODES[literal] - 15 * SHORT_CODE_COUNT;
            if (rank < PHRASES.length) {
                text.writeBytes(PHRASES[rank]);
            } else {
                text.writeByte(literal);
            }
        }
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
