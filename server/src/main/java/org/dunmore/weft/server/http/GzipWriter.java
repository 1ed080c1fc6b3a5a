package org.dunmore.weft.server.http;

import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.dunmore.weft.core.codec.ByteWriter;

/** Frames independently deflated parts as one gzip member (RFC 1952). */
final class GzipWriter extends BodyWriter {
    private static final byte[] HEADER = {0x1F, (byte) 0x8B, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xFF};
    private static final byte[] EMPTY_FINAL_BLOCK = {1, 0, 0, (byte) 0xFF, (byte) 0xFF};

    /** The CRC-32 polynomial. As in a checksum, the highest bit is the coefficient of x^0. */
    private static final int POLYNOMIAL = 0xEDB88320;

    private static final int X_TO_THE_8 = 1 << 23;

    /** A new compressor allocates and clears 256 KiB. */
    private static final ThreadLocal<Deflater> DEFLATER =
            ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED, true));

    private int checksum;
    private int inputLength;

    GzipWriter(int capacityBytes) {
        super(ContentCoding.GZIP, capacityBytes);
        output.writeBytes(HEADER);
    }

    static BodyPart encodePart(ByteWriter input) {
        int length = input.size();
        CRC32 checksum = new CRC32();
        checksum.update(input.getBuffer(), 0, length);
        return new BodyPart(encodeBlocks(input.getBuffer(), length), length, (int) checksum.getValue());
    }

    @Override
    public void writePart(BodyPart part) {
        // CRC(A + B) = CRC(A) * x^(8 * length(B)) + CRC(B), modulo the polynomial. The JDK lacks this operation.
        int power = X_TO_THE_8;
        for (int lengthBits = part.inputLength(); lengthBits != 0 && checksum != 0; lengthBits >>>= 1) {
            checksum = (lengthBits & 1) == 0 ? checksum : multiplyPolynomials(checksum, power);
            power = multiplyPolynomials(power, power);
        }
        checksum ^= part.checksum();
        inputLength += part.inputLength();
        super.writePart(part);
    }

    @Override
    public void writeTrailer() {
        output.writeBytes(EMPTY_FINAL_BLOCK)
                .writeInt(Integer.reverseBytes(checksum))
                .writeInt(Integer.reverseBytes(inputLength));
    }

    private static byte[] encodeBlocks(byte[] input, int length) {
        ByteWriter part = new ByteWriter(0);
        if (length < BodyPart.MIN_COMPRESSED_BYTES) {
            part.writeByte(0).writeByte(length).writeByte(0).writeByte(~length).writeByte(0xFF);
            return part.writeBytes(input, 0, length).toByteArray();
        }
        Deflater deflater = DEFLATER.get();
        deflater.reset();
        deflater.setInput(input, 0, length);
        byte[] buffer = new byte[Math.min(length + 64, 32 << 10)];
        int count;
        do {
            count = deflater.deflate(buffer, 0, buffer.length, Deflater.SYNC_FLUSH);
            part.writeBytes(buffer, 0, count);
        } while (count == buffer.length);
        return part.toByteArray();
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
