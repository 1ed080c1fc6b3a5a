package org.dunmore.weft.lab.load;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/**
 * JSON that a parser reads no further than the next {@code [} at a time. When the parser stands at the start of an array,
 * {@link EventTable} can therefore consume the elements itself, and the parser then sees an empty array.
 */
public final class ResponseBody extends InputStream {
    final byte[] json;
    final int length;
    int offset;

    public ResponseBody(byte[] json) {
        this(json, json.length);
    }

    /** Reads the first {@code length} bytes of {@code json}. */
    ResponseBody(byte[] json, int length) {
        this.json = json;
        this.length = length;
    }

    public JsonParser createParser() {
        // The parser reads four bytes to detect the encoding, which must not pass the start of an array.
        InputStream padding = new ByteArrayInputStream(new byte[] {' ', ' ', ' ', ' '});
        return JsonMapper.shared().createParser(new SequenceInputStream(padding, this));
    }

    @Override
    public int read() {
        return offset < length ? json[offset++] & 0xFF : -1;
    }

    @Override
    public int read(byte[] target, int targetOffset, int maxLength) {
        if (offset == length) {
            return -1;
        }
        int count = 0;
        while (count < maxLength && offset < length) {
            byte value = json[offset++];
            target[targetOffset + count++] = value;
            if (value == '[') {
                break;
            }
        }
        return count;
    }

    /** Skips white space, and returns the next byte without consuming it, or -1. */
    int peekByte() {
        while (offset < length && json[offset] <= ' ' && " \t\r\n".indexOf(json[offset]) >= 0) {
            offset++;
        }
        return offset < length ? json[offset] & 0xFF : -1;
    }

    /** Consumes a comma if one is next. */
    boolean skipComma() {
        boolean isComma = peekByte() == ',';
        offset += isComma ? 1 : 0;
        return isComma;
    }
}
