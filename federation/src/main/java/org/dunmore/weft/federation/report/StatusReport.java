package org.dunmore.weft.federation.report;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * The body of a status report.
 *
 * @param neighborHashes the low 32 bits of the name hash of each server with an active {@link ReportLink}, ascending
 */
record StatusReport(Release release, ServerHealth health, int[] neighborHashes) {
    static final int MAX_NEIGHBORS = 4000;

    /** Returns null if {@code body} is malformed, for which only its origin is at fault. Further bytes are fields of a later release. */
    static @Nullable StatusReport decodeBody(byte[] body) {
        ByteReader reader = new ByteReader(body);
        try {
            return new StatusReport(
                    Release.read(reader),
                    ServerHealth.read(reader),
                    reader.readList(MAX_NEIGHBORS, "neighbor count", ByteReader::readInt).stream()
                            .mapToInt(Integer::intValue)
                            .sorted()
                            .toArray());
        } catch (MalformedDataException _) {
            return null;
        }
    }

    byte[] encodeBody() {
        ByteWriter writer = new ByteWriter();
        release.write(writer);
        health.write(writer);
        writer.writeVarint(neighborHashes.length);
        Arrays.stream(neighborHashes).forEach(writer::writeInt);
        return writer.toByteArray();
    }

    boolean listsNeighbor(long nameHash) {
        return Arrays.binarySearch(neighborHashes, (int) nameHash) >= 0;
    }
}
