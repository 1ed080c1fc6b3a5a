package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;

/**
 * A lossless code for the content of an encrypted event (docs/spec/protocol.md#binary-texts). It writes base64 in binary, and
 * copies the JSON around it from a dictionary. It does not parse JSON, so any bytes survive it. Thread-safe.
 */
public final class CiphertextCodec {
    /** A peer with this feature decodes this code in live packs and in binary packs. */
    public static final String FEATURE = "binary-texts";

    /** The start of every dictionary. It is part of the wire format. */
    private static final byte[] TEMPLATE = """
            {"algorithm":"m.megolm.v1.aes-sha2","ciphertext":"","device_id":"","sender_key":"","session_id":"",\
            "m.relates_to":{"event_id":"$","rel_type":"m.thread","is_falling_back":true,"m.in_reply_to":{"event_id":"$"}},\
            "rel_type":"m.replace"},"rel_type":"m.annotation","key":"\
            """.getBytes(US_ASCII);

    /** The codec whose dictionary is the template alone. */
    static final CiphertextCodec WITHOUT_BASE = new CiphertextCodec(new byte[0], 0, 0);

    // An operation starts with the varint 4 × count + kind. A literal of no bytes ends the text.
    private static final int KIND_COUNT = 4;
    private static final int LITERAL = 0;
    private static final int BASE64 = 1;
    private static final int COPY = 2;

    private static final int CHARACTERS_PER_GROUP = 4;
    private static final int BYTES_PER_GROUP = 3;
    private static final int MIN_BASE64_LENGTH = 16;
    private static final int MIN_COPY_LENGTH = 5;

    // These bound the encoder's time for a text or dictionary that consists of quotation marks.
    private static final int MAX_SEARCH_COUNT = 32;
    private static final int MAX_CANDIDATE_COUNT = 128;

    /** Indexed by byte. Comparisons would mispredict a branch on most characters of a ciphertext. */
    private static final boolean[] IS_BASE64 = new boolean[256];

    static {
        "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
                .chars()
                .forEach(value -> IS_BASE64[value] = true);
    }

    private final byte[] dictionary;

    /** The offsets in {@link #dictionary} at which a copy may start. */
    private final int[] candidateOffsets;

    /** The dictionary ends with a base text, which is an earlier content of the same sender. */
    CiphertextCodec(byte[] baseBuffer, int baseOffset, int baseLength) {
        dictionary = Arrays.copyOf(TEMPLATE, TEMPLATE.length + baseLength);
        System.arraycopy(baseBuffer, baseOffset, dictionary, TEMPLATE.length, baseLength);
        candidateOffsets = IntStream.range(0, dictionary.length)
                .filter(offset -> isDelimiter(dictionary[offset]))
                .limit(MAX_CANDIDATE_COUNT)
                .toArray();
    }

    /** Writes the code of {@code length} bytes of {@code buffer}, and returns how many of them it took for base64. */
    int encodeText(byte[] buffer, int offset, int length, ByteWriter output) {
        int endOffset = offset + length;
        int literalOffset = offset;
        int searchCount = 0;
        int base64Length = 0;
        for (int position = offset; position < endOffset; ) {
            Match match = isDelimiter(buffer[position]) && searchCount++ < MAX_SEARCH_COUNT
                    ? findLongestMatch(buffer, position, endOffset)
                    : Match.NONE;
            int runLength = measureBase64Run(buffer, position, endOffset);
            if (match.length < MIN_COPY_LENGTH && runLength < MIN_BASE64_LENGTH) {
                position += Math.max(1, runLength);
                continue;
            }
            writeLiteral(buffer, literalOffset, position, output);
            if (runLength == 0) {
                output.writeVarint(KIND_COUNT * match.length + COPY).writeVarint(match.offset);
                position += match.length;
            } else {
                int groupCount = runLength / CHARACTERS_PER_GROUP;
                int groupsLength = CHARACTERS_PER_GROUP * groupCount;
                ByteBuffer binary = Base64.getDecoder().decode(ByteBuffer.wrap(buffer, position, groupsLength));
                output.writeVarint(KIND_COUNT * groupCount + BASE64).writeBytes(binary.array(), 0, binary.limit());
                position += groupsLength;
                base64Length += groupsLength;
            }
            literalOffset = position;
        }
        writeLiteral(buffer, literalOffset, endOffset, output);
        output.writeVarint(LITERAL);
        return base64Length;
    }

    /** Appends the next text of {@code input} to {@code output}, or throws {@link MalformedDataException}. */
    void decodeText(ByteReader input, ByteWriter output) {
        int maxSize = output.size() + EventBody.MAX_CONTENT_BYTES;
        for (int operation = input.readVarint(); operation != LITERAL; operation = input.readVarint()) {
            int kind = operation % KIND_COUNT;
            int count = operation / KIND_COUNT;
            long length = kind == BASE64 ? (long) CHARACTERS_PER_GROUP * count : count;
            if (count == 0 || length > maxSize - output.size()) {
                throw new MalformedDataException("operation of " + length + " bytes is empty, or makes its text exceed "
                        + EventBody.MAX_CONTENT_BYTES + " bytes");
            }
            switch (kind) {
                case LITERAL -> output.writeBytes(input.getBuffer(), input.skip(count), count);
                case BASE64 -> output.writeBytes(Base64.getEncoder().encode(input.readBytes(BYTES_PER_GROUP * count)));
                case COPY -> output.writeBytes(dictionary, readCopyOffset(input, count), count);
                default -> throw new MalformedDataException("unknown kind of text operation " + kind);
            }
        }
    }

    private int readCopyOffset(ByteReader input, int length) {
        int offset = input.readVarint();
        if (offset > dictionary.length - length) {
            throw new MalformedDataException("copy of " + length + " bytes at offset " + offset
                    + " exceeds the dictionary of " + dictionary.length + " bytes");
        }
        return offset;
    }

    private record Match(int offset, int length) {
        static final Match NONE = new Match(0, 0);
    }

    private Match findLongestMatch(byte[] buffer, int position, int endOffset) {
        Match longest = Match.NONE;
        for (int offset : candidateOffsets) {
            int mismatch = Arrays.mismatch(buffer, position, endOffset, dictionary, offset, dictionary.length);
            int length = mismatch < 0 ? endOffset - position : mismatch;
            longest = length > longest.length ? new Match(offset, length) : longest;
        }
        return longest;
    }

    private static void writeLiteral(byte[] buffer, int offset, int endOffset, ByteWriter output) {
        if (offset < endOffset) {
            output.writeVarint(KIND_COUNT * (endOffset - offset) + LITERAL)
                    .writeBytes(buffer, offset, endOffset - offset);
        }
    }

    private static boolean isDelimiter(byte value) {
        return value == '"' || value == '{';
    }

    private static int measureBase64Run(byte[] buffer, int offset, int endOffset) {
        int position = offset;
        while (position < endOffset && IS_BASE64[Byte.toUnsignedInt(buffer[position])]) {
            position++;
        }
        return position - offset;
    }
}
