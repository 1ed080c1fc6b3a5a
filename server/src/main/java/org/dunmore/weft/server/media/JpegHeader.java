package org.dunmore.weft.server.media;

import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.imageio.stream.ImageInputStream;
import org.dunmore.weft.server.media.FileRangeInput.Range;

/**
 * What a thumbnail needs of a JPEG file, and ImageIO does not report. Other formats are described in the same terms.
 *
 * @param hasSeveralScans whether the decoder keeps the coefficients of the whole image in memory
 * @param orientation the Exif orientation, from 1 to 8
 * @param decodedRanges the file without its color profile, and without the padding between segments. The color engine
 *     allocates each table that a profile declares, whatever the size of the profile
 */
record JpegHeader(boolean hasSeveralScans, int orientation, List<Range> decodedRanges) {
    static final JpegHeader DEFAULT = new JpegHeader(false, 1, List.of(new Range(0, Long.MAX_VALUE)));

    private static final int BASELINE_FRAME = 0xFFC0;
    private static final int EXTENDED_FRAME = 0xFFC1;
    private static final int FIRST_RESTART = 0xFFD0;
    private static final int START_OF_SCAN = 0xFFDA;
    private static final int EXIF_SEGMENT = 0xFFE1;
    private static final int COLOR_PROFILE_SEGMENT = 0xFFE2;

    private static final int MAX_DECODED_RANGES = 256;

    private static final int STUFFED_BYTE = 0xFF00;
    private static final int FILL_BYTES = 0xFFFF;
    private static final byte[] EXIF_PREFIX = {'E', 'x', 'i', 'f', 0, 0};
    private static final int ORIENTATION_TAG = 0x0112;
    private static final int EXIF_ENTRY_BYTES = 12;

    /** Reads the segments up to the first scan. Throws an unchecked exception or {@link IOException} if they are malformed. */
    static JpegHeader read(ImageInputStream input) throws IOException {
        int orientation = 1;
        int sequentialComponentCount = -1;
        List<Range> otherRanges = new ArrayList<>();
        long rangeStart = 0;
        input.seek(2);
        while (true) {
            long paddingStart = input.getStreamPosition();
            int marker = readMarker(input);
            long segmentStart = input.getStreamPosition() - 2;
            if (segmentStart > paddingStart) {
                addRange(otherRanges, rangeStart, paddingStart);
                rangeStart = segmentStart;
            }
            // A marker without a length would let the decoder find other segments than this loop does.
            requireRule(
                    marker >= BASELINE_FRAME && (marker < FIRST_RESTART || marker >= START_OF_SCAN),
                    "unexpected JPEG marker");
            byte[] segment = new byte[input.readUnsignedShort() - 2];
            input.readFully(segment);
            if (marker == START_OF_SCAN) {
                otherRanges.add(new Range(rangeStart, Long.MAX_VALUE));
                return new JpegHeader(
                        Byte.toUnsignedInt(segment[0]) != sequentialComponentCount, orientation, otherRanges);
            } else if (marker == BASELINE_FRAME || marker == EXTENDED_FRAME) {
                sequentialComponentCount = segment[5];
            } else if (marker == COLOR_PROFILE_SEGMENT) {
                addRange(otherRanges, rangeStart, segmentStart);
                rangeStart = input.getStreamPosition();
            } else if (marker == EXIF_SEGMENT && Arrays.mismatch(segment, EXIF_PREFIX) == EXIF_PREFIX.length) {
                orientation = readOrientation(
                        ByteBuffer.wrap(segment).position(EXIF_PREFIX.length).slice());
            }
        }
    }

    /** Skips any bytes before the next marker, as decoders do. */
    private static int readMarker(ImageInputStream input) throws IOException {
        int marker = input.readUnsignedShort();
        while (marker <= STUFFED_BYTE || marker == FILL_BYTES) {
            marker = (marker & 0xFF) << Byte.SIZE | input.readUnsignedByte();
        }
        return marker;
    }

    private static void addRange(List<Range> ranges, long start, long end) {
        if (end > start) {
            ranges.add(new Range(start, end));
            requireRule(ranges.size() < MAX_DECODED_RANGES, "JPEG file has too many paddings and color profile parts");
        }
    }

    static int readOrientation(ByteBuffer tiff) {
        try {
            tiff.order(tiff.get(0) == 'I' ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
            int directoryOffset = tiff.getInt(4);
            for (int index = 0; index < tiff.getShort(directoryOffset); index++) {
                int entryOffset = directoryOffset + 2 + index * EXIF_ENTRY_BYTES;
                if (tiff.getShort(entryOffset) == ORIENTATION_TAG) {
                    int orientation = tiff.getShort(entryOffset + 8);
                    return orientation >= 1 && orientation <= 8 ? orientation : 1;
                }
            }
        } catch (IndexOutOfBoundsException _) {
            // Browsers also show an image whose Exif data is malformed.
        }
        return 1;
    }
}
