package org.dunmore.weft.federation.compression;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteWriter;

/** The latest contents of the batches in one direction of a connection. A position counts from the first batch. */
final class History {
    /** The windows of both directions together fill that of DEFLATE. */
    static final int WINDOW_BYTES = 16_000;

    private byte[] buffer = new byte[0];
    private long bufferPosition;
    private long retainedPosition;
    private long endPosition;

    long getEndPosition() {
        return endPosition;
    }

    void appendBytes(byte[] bytes) {
        if (getOffset(endPosition) + bytes.length > buffer.length) {
            resizeBuffer(bytes.length);
        }
        System.arraycopy(bytes, 0, buffer, getOffset(endPosition), bytes.length);
        endPosition += bytes.length;
    }

    /** Writes the window that ends at {@code position}, and discards the bytes before that window. */
    void advanceWindow(long position, ByteWriter out) {
        retainedPosition = Math.max(0, position - WINDOW_BYTES);
        if (buffer.length > 2 * (endPosition - retainedPosition)) {
            resizeBuffer(0);
        }
        writeWindow(position, out);
    }

    /** Writes the window that ends at {@code position}. */
    void writeWindow(long position, ByteWriter out) {
        int length = (int) Math.min(position, WINDOW_BYTES);
        out.writeBytes(buffer, getOffset(position) - length, length);
    }

    private void resizeBuffer(int addedLength) {
        int length = (int) (endPosition - retainedPosition) + addedLength;
        int offset = getOffset(retainedPosition);
        buffer = Arrays.copyOfRange(buffer, offset, offset + length + length / 4);
        bufferPosition = retainedPosition;
    }

    private int getOffset(long position) {
        return (int) (position - bufferPosition);
    }
}
