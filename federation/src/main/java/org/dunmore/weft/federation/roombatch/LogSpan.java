package org.dunmore.weft.federation.roombatch;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * The part of a room's log that one section covers. The member holds this server's events below {@code endPosition} once it has
 * imported the section.
 *
 * @param isRepair whether the section answers a request
 */
record LogSpan(int roomNumber, int startPosition, int endPosition, boolean isRepair) {
    static List<LogSpan> decodeSpans(byte[] summary) {
        ByteReader reader = new ByteReader(summary);
        List<LogSpan> spans = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            spans.add(new LogSpan(reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readBoolean()));
        }
        return spans;
    }

    void write(ByteWriter writer) {
        writer.writeVarint(roomNumber)
                .writeVarint(startPosition)
                .writeVarint(endPosition)
                .writeBoolean(isRepair);
    }

    boolean containsPosition(int position) {
        return position >= startPosition && position < endPosition;
    }
}
