package org.dunmore.weft.server.client.render;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteSearch;

/** Recognizes the content of nearly every message without building a tree: a small object of strings and integers. */
final class PlainContent {
    private static final int MAX_PROPERTIES = 8;
    private static final int MAX_DIGITS = 15;
    private static final int REFUSED = -1;
    private static final byte[] URL_NAME = "\"url\"".getBytes(UTF_8);

    private PlainContent() {}

    /** Returns true only if {@code content} is valid and has no {@code url}. False says nothing about it. */
    static boolean isPlain(byte[] content) {
        int[] nameStarts = new int[MAX_PROPERTIES];
        int offset = 0;
        for (int count = 0; count < MAX_PROPERTIES && hasByte(content, offset, count == 0 ? '{' : ','); count++) {
            nameStarts[count] = offset + 1;
            int nameEnd = skipString(content, offset + 1, false);
            if (!hasByte(content, nameEnd, ':') || !isNewName(content, nameStarts, count, nameEnd)) {
                return false;
            }
            offset = hasByte(content, nameEnd + 1, '"')
                    ? skipString(content, nameEnd + 1, true)
                    : skipInteger(content, nameEnd + 1);
            if (offset == content.length - 1 && content[offset] == '}') {
                return true;
            }
        }
        return false;
    }

    /** Compares names with their quotation marks, so that a prefix differs. */
    private static boolean isNewName(byte[] content, int[] nameStarts, int index, int nameEnd) {
        int start = nameStarts[index];
        for (int other = 0; other < index; other++) {
            if (content[nameStarts[other] + 1] == content[start + 1]
                    && Arrays.equals(
                            content, start, nameEnd, content, nameStarts[other], nameStarts[other] + nameEnd - start)) {
                return false;
            }
        }
        return nameEnd - start != URL_NAME.length
                || !Arrays.equals(content, start, nameEnd, URL_NAME, 0, URL_NAME.length);
    }

    /** Returns the offset after the string at {@code startOffset}, or {@link #REFUSED}. */
    private static int skipString(byte[] content, int startOffset, boolean allowsEscapes) {
        if (!hasByte(content, startOffset, '"')) {
            return REFUSED;
        }
        boolean isDecoded = false;
        for (int offset = ByteSearch.skipPlainJsonCharacters(content, startOffset + 1);
                offset < content.length;
                offset = ByteSearch.skipPlainJsonCharacters(content, offset)) {
            byte value = content[offset++];
            if (value == '"') {
                return offset;
            }
            if (value < 0) {
                // Decoding replaces every invalid UTF-8 sequence with U+FFFD.
                if (!isDecoded && new String(content, UTF_8).indexOf('\uFFFD') >= 0) {
                    return REFUSED;
                }
                isDecoded = true;
            } else if (value < ' '
                    || (value == '\\'
                            && (!allowsEscapes
                                    || offset == content.length
                                    || "\"\\/bfnrt".indexOf(content[offset++]) < 0))) {
                return REFUSED;
            }
        }
        return REFUSED;
    }

    /** Returns the offset after the positive integer at {@code startOffset}, or {@link #REFUSED}. */
    private static int skipInteger(byte[] content, int startOffset) {
        int offset = startOffset;
        while (offset < content.length && content[offset] >= '0' && content[offset] <= '9') {
            offset++;
        }
        return offset == startOffset || offset - startOffset > MAX_DIGITS || content[startOffset] == '0'
                ? REFUSED
                : offset;
    }

    private static boolean hasByte(byte[] content, int offset, char expected) {
        return offset >= 0 && offset < content.length && content[offset] == expected;
    }
}
