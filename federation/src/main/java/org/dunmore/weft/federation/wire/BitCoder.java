package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/** A binary arithmetic coder that estimates each bit's probability from the earlier bits of its context. */
abstract class BitCoder {
    private final int[] bitCounts;
    private final int[] oneCounts;

    /** The inclusive bounds of the interval, as unsigned integers. */
    int low;

    private int high = -1;

    private BitCoder(int contextCount) {
        bitCounts = new int[contextCount];
        oneCounts = new int[contextCount];
    }

    /** Returns the highest value of the interval that stands for a 1 in {@code context}. */
    final int computeSplit(int context) {
        return low
                + (int) (Integer.toUnsignedLong(high - low)
                        * (4L * oneCounts[context] + 1)
                        / (4L * bitCounts[context] + 2));
    }

    final void narrowInterval(int context, int split, boolean bit) {
        bitCounts[context]++;
        if (bit) {
            oneCounts[context]++;
            high = split;
        } else {
            low = split + 1;
        }
        while ((low ^ high) >>> 24 == 0) {
            shiftByte();
            low <<= 8;
            high = (high << 8) | 0xFF;
        }
    }

    /** Writes or reads one byte, when the bounds agree in their highest byte. */
    abstract void shiftByte();

    static final class Encoder extends BitCoder {
        private final ByteWriter output = new ByteWriter();

        Encoder(int contextCount) {
            super(contextCount);
        }

        /** Returns {@code bit}. */
        boolean encodeBit(int context, boolean bit) {
            narrowInterval(context, computeSplit(context), bit);
            return bit;
        }

        byte[] finishStream() {
            return output.writeInt(low).toByteArray();
        }

        @Override
        void shiftByte() {
            output.writeByte(low >>> 24);
        }
    }

    static final class Decoder extends BitCoder {
        private final ByteReader input;
        private int value;

        Decoder(int contextCount, ByteReader input) {
            super(contextCount);
            this.input = input;
            value = input.readInt();
        }

        boolean decodeBit(int context) {
            int split = computeSplit(context);
            boolean bit = Integer.compareUnsigned(value, split) <= 0;
            narrowInterval(context, split, bit);
            return bit;
        }

        @Override
        void shiftByte() {
            value = (value << 8) | input.readByte();
        }
    }
}
