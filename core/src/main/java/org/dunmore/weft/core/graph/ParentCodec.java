package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Event;

/**
 * Encodes the parents of a row as distances back in the log: their count, how many are listed, a varint for each of
 * those, and a bitmap of the others. The first parent is always listed first. Not thread-safe.
 */
final class ParentCodec {
    /** From this many parents on, a bitmap is shorter than a list even if one of them is distant. */
    private static final int MIN_MAPPED_COUNT = 12;

    private static final int MAX_MAPPED_DISTANCE = 255;
    private static final byte[] EMPTY_BITMAP = new byte[MAX_MAPPED_DISTANCE / Byte.SIZE + 1];

    private final byte[] bitmap = EMPTY_BITMAP.clone();
    private final int[] listedDistances = new int[Event.MAX_PARENTS + 1];

    /** Reads the rest of {@code reader}. Only the first parent has the index that it was written with. */
    static int[] readPositions(ByteReader reader, int position) {
        int[] positions = new int[reader.readVarint()];
        int listedCount = reader.readVarint();
        int count = 0;
        while (count < listedCount) {
            positions[count++] = position - reader.readVarint();
        }
        for (int nearest = position; count < positions.length; nearest -= Byte.SIZE) {
            for (int bits = reader.readByte(), parent = nearest; bits != 0; bits >>>= 1, parent--) {
                positions[count] = parent;
                count += bits & 1;
            }
        }
        return positions;
    }

    /** {@code parentPositions} must be distinct and below {@code position}. */
    void writePositions(ByteWriter writer, int position, int[] parentPositions) {
        byte[] bits = bitmap;
        int maxMappedDistance = parentPositions.length < MIN_MAPPED_COUNT ? 0 : MAX_MAPPED_DISTANCE;
        int listedCount = 0;
        int bitmapLength = 0;
        for (int parentPosition : parentPositions) {
            int distance = position - parentPosition;
            if (distance > maxMappedDistance || listedCount == 0) {
                listedDistances[listedCount++] = distance;
            } else {
                bits[distance >>> 3] |= (byte) (1 << (distance & 7));
                bitmapLength = Math.max(bitmapLength, (distance >>> 3) + 1);
            }
        }
        writer.writeVarint(parentPositions.length).writeVarint(listedCount);
        for (int index = 0; index < listedCount; index++) {
            writer.writeVarint(listedDistances[index]);
        }
        if (bitmapLength > 0) {
            writer.writeBytes(bits, 0, bitmapLength);
            System.arraycopy(EMPTY_BITMAP, 0, bits, 0, bitmapLength);
        }
    }
}
