package org.dunmore.weft.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Strict UTF-8 decoding at the speed of the {@link String} constructor. */
public final class Utf8 {
    private Utf8() {}

    /** Throws {@link MalformedDataException} if {@code bytes} are not valid UTF-8. */
    public static String decodeField(byte[] bytes, String fieldName) {
        String text = decode(bytes);
        if (text == null) {
            throw new MalformedDataException(fieldName + " is not valid UTF-8");
        }
        return text;
    }

    /** Returns null if {@code bytes} are not valid UTF-8. */
    public static @Nullable String decode(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        // Decoding replaces every invalid sequence with U+FFFD, which then encodes to different bytes.
        return text.indexOf('\uFFFD') >= 0 && !Arrays.equals(text.getBytes(UTF_8), bytes) ? null : text;
    }
}
