package org.dunmore.weft.server.media;

import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.imageio.stream.ImageInputStream;
import javax.imageio.stream.ImageInputStreamImpl;

/**
 * A PNG file without the chunks that its pixels do not need. ImageIO parses every chunk of a palette image even if told to
 * ignore metadata, and allocates up to ten times a chunk's length before it reads it.
 */
final class PngPixelInput extends ImageInputStreamImpl {
    private static final int SIGNATURE_BYTES = 8;

    /** A chunk's length, type and checksum. */
    private static final int CHUNK_OVERHEAD_BYTES = 12;

    /** The length of a full palette. */
    private static final int MAX_HEADER_CHUNK_BYTES = 768;

    private static final int IHDR = 0x49484452;
    private static final int PLTE = 0x504C5445;
    private static final int TRNS = 0x74524E53;
    private static final int IDAT = 0x49444154;
    private static final int IEND = 0x49454E44;

    private final ImageInputStream file;
    private final List<Range> ranges = new ArrayList<>(List.of(new Range(0, SIGNATURE_BYTES)));

    private record Range(long start, long end) {}

    /** Throws an unchecked exception or {@link IOException} if the chunks of {@code file} are malformed. */
    PngPixelInput(ImageInputStream file) throws IOException {
        this.file = file;
        Set<Integer> missingTypes = new HashSet<>(Set.of(IHDR, PLTE, TRNS, IDAT, IEND));
        long fileBytes = file.length();
        int previousType = 0;
        for (long start = SIGNATURE_BYTES; start + CHUNK_OVERHEAD_BYTES <= fileBytes && previousType != IEND; ) {
            file.seek(start);
            long contentBytes = file.readUnsignedInt();
            int type = file.readInt();
            long end = start + CHUNK_OVERHEAD_BYTES + contentBytes;
            if (missingTypes.remove(type)) {
                requireRule(type == IDAT || contentBytes <= MAX_HEADER_CHUNK_BYTES, "PNG chunk exceeds 768 bytes");
                ranges.add(new Range(start, end));
            } else if (type == IDAT && previousType == IDAT && ranges.getLast().end == start) {
                ranges.add(new Range(ranges.removeLast().start, end));
            }
            previousType = type;
            start = end;
        }
    }

    @Override
    public int read() throws IOException {
        byte[] buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        bitOffset = 0;
        long rangeOffset = streamPos;
        for (Range range : ranges) {
            if (rangeOffset < range.end - range.start) {
                file.seek(range.start + rangeOffset);
                int byteCount =
                        file.read(buffer, offset, (int) Math.min(length, range.end - range.start - rangeOffset));
                streamPos += Math.max(byteCount, 0);
                return byteCount;
            }
            rangeOffset -= range.end - range.start;
        }
        return -1;
    }
}
