package org.dunmore.weft.server.client.timeline;

import java.util.zip.Deflater;
import org.dunmore.weft.core.codec.ByteWriter;

/** Frames independently deflated parts as one gzip member (RFC 1952). */
final class GzipWriter {
    private static final byte[] HEADER = {0x1F, (byte) 0x8B, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xFF};
    private static final byte[] EMPTY_FINAL_BLOCK = {1, 0, 0, (byte) 0xFF, (byte) 0xFF};

    /** The CRC-32 polynomial. As in a checksum, the highest bit is the coefficient of x^0. */
    private static final int POLYNOMIAL = 0xEDB88320;

    private static final int X_TO_THE_8 = 1 << 23;

    private final ByteWriter output = new ByteWriter().writeBytes(HEADER);
    private int checksum;
    private int inputLength;

    /** Writes the content of {@code input}, and clears it. */
    void drainPart(ByteWriter input) {
        writePart(DeflatedPart.deflateInput(input));
        input.clear();
    }

    void writePart(DeflatedPart part) {
        // CRC(A + B) = CRC(A) * x^(8 * length(B)) + CRC(B), modulo the polynomial. The JDK lacks this operation.
        int power = X_TO_THE_8;
        for (int lengthBits = part.inputLength(); lengthBits != 0; lengthBits >>>= 1) {
            checksum = (lengthBits & 1) == 0 ? checksum : multiplyPolynomials(checksum, power);
            power = multiplyPolynomials(power, power);
        }
        checksum ^= part.checksum();
        inputLength += part.inputLength();
        output.writeBytes(part.bytes());
    }

    void writeTrailer() {
        output.writeBytes(EMPTY_FINAL_BLOCK)
                .writeInt(Integer.reverseBytes(checksum))
                .writeInt(Integer.reverseBytes(inputLength));
    }

    /** Returns the bytes written since the last call. */
    byte[] takeOutput() {
        byte[] bytes = output.toByteArray();
        output.clear();
        return bytes;
    }

    private static int multiplyPolynomials(int left, int right) {
        int product = 0;
        int multiple = right;
        for (int coefficients = left; coefficients != 0; coefficients <<= 1) {
            product ^= (coefficients >> 31) & multiple;
            multiple = (multiple >>> 1) ^ (-(multiple & 1) & POLYNOMIAL);
        }
        return product;
    }
}
