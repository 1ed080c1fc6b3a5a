package org.dunmore.weft.core.codec;

/** One end of a range coder. A model makes the same calls to encode and to decode, so it is written once. */
abstract sealed class RangeCoder {
    static final int UNKNOWN_PART = -1;

    private static final int RANGE_BITS = 48;
    private static final long RANGE_MASK = (1L << RANGE_BITS) - 1;
    private static final int TOP_BYTE_SHIFT = RANGE_BITS - Byte.SIZE;

    long range = 1L << RANGE_BITS;

    /** Divides the range into {@code partCount} parts. Returns the one that the input names, or {@link #UNKNOWN_PART}. */
    abstract int divideRange(int partCount);

    /** Narrows the divided range to {@code count} parts from {@code start}. */
    abstract void selectParts(int start, int count);

    static final class Encoder extends RangeCoder {
        private final ByteWriter output = new ByteWriter();
        private long low;

        @Override
        int divideRange(int partCount) {
            range /= partCount;
            return UNKNOWN_PART;
        }

        @Override
        void selectParts(int start, int count) {
            low += start * range;
            range *= count;
            for (int index = output.size() - 1; low > RANGE_MASK; index--) {
                if (++output.getBuffer()[index] != 0) {
                    low &= RANGE_MASK;
                }
            }
            for (; range >>> TOP_BYTE_SHIFT == 0; range <<= Byte.SIZE) {
                writeTopByte();
            }
        }

        byte[] finishOutput() {
            for (int index = 0; index < RANGE_BITS / Byte.SIZE; index++) {
                writeTopByte();
            }
            return output.toByteArray();
        }

        private void writeTopByte() {
            output.writeByte((int) (low >>> TOP_BYTE_SHIFT));
            low = (low << Byte.SIZE) & RANGE_MASK;
        }
    }

    static final class Decoder extends RangeCoder {
        private final ByteReader input;
        private long offset;

        Decoder(ByteReader input) {
            this.input = input;
            for (int index = 0; index < RANGE_BITS / Byte.SIZE; index++) {
                readLowByte();
            }
        }

        @Override
        int divideRange(int partCount) {
            range /= partCount;
            long part = offset / range;
            if (part >= partCount) {
                throw new MalformedDataException("coded text names part " + part + " of " + partCount);
            }
            return (int) part;
        }

        @Override
        void selectParts(int start, int count) {
            offset -= start * range;
            for (range *= count; range >>> TOP_BYTE_SHIFT == 0; range <<= Byte.SIZE) {
                readLowByte();
            }
        }

        private void readLowByte() {
            offset = (offset << Byte.SIZE) | input.readByte();
        }
    }
}
