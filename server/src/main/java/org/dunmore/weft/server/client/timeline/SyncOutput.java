package org.dunmore.weft.server.client.timeline;

import java.util.List;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** The body of a sync response. It is compressed here only if it has a chunk whose deflated form is shared. */
final class SyncOutput {
    private final JsonOutput json = new JsonOutput(1024);
    private final boolean compress;
    private @Nullable GzipWriter gzip;

    SyncOutput(boolean compress) {
        this.compress = compress;
    }

    JsonOutput getJson() {
        return json;
    }

    /** Writes {@code events}, which are in log order. */
    void writePage(RoomReader reader, List<RenderedEvent> events) {
        int index = 0;
        while (index < events.size()) {
            int chunkNumber = events.get(index).position() / RenderCache.CHUNK_LENGTH;
            WholeChunk chunk = reader.findWholeChunk(chunkNumber);
            int endIndex = index + (chunk == null ? 0 : chunk.events.size());
            if (chunk != null
                    && endIndex <= events.size()
                    && events.get(endIndex - 1).position() / RenderCache.CHUNK_LENGTH == chunkNumber) {
                writeChunk(chunk);
                index = endIndex;
            }
            while (index < events.size() && events.get(index).position() / RenderCache.CHUNK_LENGTH == chunkNumber) {
                reader.writeSyncEvent(events.get(index++), json);
            }
        }
    }

    Response toResponse() {
        if (gzip == null) {
            return Response.json(json.getBytes().toByteArray());
        }
        gzip.drainPart(json.getBytes());
        gzip.writeTrailer();
        return Response.gzippedJson(gzip.takeOutput());
    }

    private void writeChunk(WholeChunk chunk) {
        if (!compress) {
            json.writeRaw(chunk.json);
            return;
        }
        if (gzip == null) {
            gzip = new GzipWriter();
        }
        gzip.drainPart(json.beginValue());
        gzip.writePart(chunk.json, chunk.json.length, chunk.getDeflated());
    }
}
