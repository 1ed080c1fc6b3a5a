package org.dunmore.weft.server.client.timeline;

import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.server.http.Response;

/** The body of a sync response, with the ranges for which a shared deflated form exists. */
final class SyncOutput {
    private final JsonOutput json;
    private final boolean compress;
    private final GzipWriter gzip = new GzipWriter();

    /** The length of the prefix of {@code json} that {@code gzip} has received. */
    private int compressedLength;

    SyncOutput(int initialCapacity, boolean compress) {
        json = new JsonOutput(initialCapacity);
        this.compress = compress;
    }

    JsonOutput getJson() {
        return json;
    }

    /** Writes {@code events}, which are in log order. */
    void writePage(RoomReader reader, List<RenderedEvent> events) {
        ByteWriter bytes = json.getBytes();
        int index = 0;
        while (index < events.size()) {
            int startIndex = index;
            int startOffset = bytes.size() + (index == 0 ? 0 : 1);
            int chunkNumber = events.get(index).position() / RenderCache.CHUNK_LENGTH;
            boolean shared = compress;
            while (index < events.size() && events.get(index).position() / RenderCache.CHUNK_LENGTH == chunkNumber) {
                shared &= reader.writeSyncEvent(events.get(index++), json);
            }
            int length = bytes.size() - startOffset;
            byte[] deflated = shared
                    ? reader.services()
                            .renderCache()
                            .findDeflated(
                                    reader.view(),
                                    events.subList(startIndex, index),
                                    () -> GzipWriter.deflatePart(bytes.getBuffer(), startOffset, length))
                    : null;
            if (deflated != null) {
                gzip.writePart(bytes.getBuffer(), compressedLength, startOffset - compressedLength);
                gzip.writePart(bytes.getBuffer(), startOffset, length, deflated);
                compressedLength = bytes.size();
            }
        }
    }

    /** Returns the response. If no range is shared, the HTTP server decides on compression. */
    Response toResponse() {
        ByteWriter bytes = json.getBytes();
        if (compressedLength == 0) {
            return Response.json(bytes.toByteArray());
        }
        gzip.writePart(bytes.getBuffer(), compressedLength, bytes.size() - compressedLength);
        gzip.writeTrailer();
        return Response.gzippedJson(gzip.takeOutput());
    }
}
