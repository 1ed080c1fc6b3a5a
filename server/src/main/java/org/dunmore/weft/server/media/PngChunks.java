package org.dunmore.weft.server.media;

import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.imageio.stream.ImageInputStream;
import org.dunmore.weft.server.media.FileRangeInput.Range;

/**
 * Selects the chunks of a PNG file that its pixels need, and reads its orientation. ImageIO parses every chunk of a palette image even if told to
 * ignore metadata, and allocates up to ten times a chunk's length before it reads it.
 */
final class PngChunks {
    private static final int SIGNATURE_BYTES = 8;

    /** A chunk's length, type and checksum. */
    private static final int CHUNK_OVERHEAD_BYTES = 12;

    /** The length of a full palette. */
    private static final int MAX_HEADER_CHUNK_BYTES = 768;

    /** The limit of a JPEG segment. */
    private static final int MAX_EXIF_BYTES = 65_535;

    private static final int EXIF = 0x65584966;
    private static final int IHDR = 0x49484452;
    private static final int PLTE = 0x504C5445;
    private static final int TRNS = 0x74524E53;
    private static final int IDAT = 0x49444154;
    private static final int IEND = 0x49454E44;

    private PngChunks() {}

    /** Throws an unchecked exception or {@link IOException} if the chunks of {@code file} are malformed. */
    static JpegHeader readHeader(ImageInputStream file) throws IOException {
        int orientation = 1;
        List<Range> ranges = new ArrayList<>(List.of(new Range(0, SIGNATURE_BYTES)));
        Set<Integer> missingTypes = new HashSet<>(Set.of(IHDR, PLTE, TRNS, IDAT, IEND, EXIF));
        long fileBytes = file.length();
        int previousType = 0;
        for (long start = SIGNATURE_BYTES; start + CHUNK_OVERHEAD_BYTES <= fileBytes && previousType != IEND; ) {
            file.seek(start);
            long contentBytes = file.readUnsignedInt();
            int type = file.readInt();
            long end = start + CHUNK_OVERHEAD_BYTES + contentBytes;
            if (type == EXIF && missingTypes.remove(type)) {
                byte[] exif = new byte[(int) Math.min(contentBytes, MAX_EXIF_BYTES)];
                file.readFully(exif);
                orientation = JpegHeader.readOrientation(ByteBuffer.wrap(exif));
            } else if (missingTypes.remove(type)) {
                requireRule(type == IDAT || contentBytes <= MAX_HEADER_CHUNK_BYTES, "PNG chunk exceeds 768 bytes");
                ranges.add(new Range(start, end));
            } else if (type == IDAT && previousType == IDAT && ranges.getLast().end() == start) {
                ranges.add(new Range(ranges.removeLast().start(), end));
            }
            previousType = type;
            start = end;
        }
        return new JpegHeader(false, orientation, ranges);
    }
}
