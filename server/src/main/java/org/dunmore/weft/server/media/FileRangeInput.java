package org.dunmore.weft.server.media;

import java.io.IOException;
import java.util.List;
import javax.imageio.stream.ImageInputStream;
import javax.imageio.stream.ImageInputStreamImpl;

/** The concatenation of a few ranges of a file. It hides metadata from a decoder that would expand it without a limit. */
final class FileRangeInput extends ImageInputStreamImpl {
    private final ImageInputStream file;
    private final List<Range> ranges;

    record Range(long start, long end) {}

    FileRangeInput(ImageInputStream file, List<Range> ranges) {
        this.file = file;
        this.ranges = ranges;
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
