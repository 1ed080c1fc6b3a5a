package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.dunmore.weft.core.codec.MalformedDataException;

/** The JSON around the text of a plain message, which packs and rows leave out. Both store the ordinal. */
@SuppressWarnings("ImmutableEnumChecker")
public enum ContentForm {
    VERBATIM("", ""),
    TYPE_FIRST("{\"msgtype\":\"m.text\",\"body\":\"", "\"}"),
    BODY_FIRST("{\"body\":\"", "\",\"msgtype\":\"m.text\"}");

    private static final ContentForm[] FORMS = values();

    final byte[] prefix;
    final byte[] suffix;

    ContentForm(String prefix, String suffix) {
        this.prefix = prefix.getBytes(UTF_8);
        this.suffix = suffix.getBytes(UTF_8);
    }

    /** Throws {@link MalformedDataException} if no form has {@code number}. */
    public static ContentForm fromNumber(int number) {
        if (number >= FORMS.length) {
            throw new MalformedDataException("unknown content form " + number);
        }
        return FORMS[number];
    }

    /** Returns false only if {@code content} has no nested object with a property. Many clients add an empty one to each message. */
    public static boolean hasNestedProperty(byte[] content) {
        for (int index = 1; index < content.length - 1; index++) {
            if (content[index] == '{' && content[index + 1] != '}') {
                return true;
            }
        }
        return false;
    }

    static ContentForm findShortest(byte[] content) {
        if (BODY_FIRST.matchesContent(content)) {
            return BODY_FIRST;
        }
        return TYPE_FIRST.matchesContent(content) ? TYPE_FIRST : VERBATIM;
    }

    @SuppressWarnings("EnumOrdinal")
    public int getNumber() {
        return ordinal();
    }

    private boolean matchesContent(byte[] content) {
        return content.length >= prefix.length + suffix.length
                && Arrays.equals(content, 0, prefix.length, prefix, 0, prefix.length)
                && Arrays.equals(content, content.length - suffix.length, content.length, suffix, 0, suffix.length);
    }
}
