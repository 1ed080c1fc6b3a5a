package org.dunmore.weft.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Recognizes the {@code unsigned} object with which nearly every event ends. Any other is left to the JSON parser. */
final class UsualUnsigned {
    private static final byte[] ARRIVAL_INDEX = "\"org.dunmore.weft.arrival_index\":".getBytes(UTF_8);
    private static final byte[] BAN_LABEL = ",\"org.dunmore.weft.concurrent_with_ban\":true".getBytes(UTF_8);
    private static final byte[] CLOSING_BRACES = {'}', '}'};

    private UsualUnsigned() {}

    /** Returns the offset after the event whose {@code unsigned} has its first property at {@code startOffset}, or -1. */
    static int findEventEnd(byte[] json, int startOffset) {
        if (!hasBytes(json, startOffset, ARRIVAL_INDEX)) {
            return -1;
        }
        int numberOffset = startOffset + ARRIVAL_INDEX.length;
        int offset = numberOffset;
        while (offset < json.length && json[offset] >= '0' && json[offset] <= '9') {
            offset++;
        }
        if (offset == numberOffset || json[numberOffset] == '0') {
            return -1;
        }
        offset += hasBytes(json, offset, BAN_LABEL) ? BAN_LABEL.length : 0;
        return hasBytes(json, offset, CLOSING_BRACES) ? offset + CLOSING_BRACES.length : -1;
    }

    private static boolean hasBytes(byte[] json, int offset, byte[] expected) {
        return offset + expected.length <= json.length
                && Arrays.equals(json, offset, offset + expected.length, expected, 0, expected.length);
    }
}
