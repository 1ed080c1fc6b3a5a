package org.dunmore.weft.server.client.timeline;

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

    Response toResponse() {
        if (gzip == null) {
            return Response.json(json.getBytes().toByteArray());
        }
        gzip.drainPart(json.getBytes());
        gzip.writeTrailer();
        return Response.gzippedJson(gzip.takeOutput());
    }

    /** Writes array elements that are joined by commas. */
    void writeValues(DeflatedPart values) {
        if (!compress) {
            json.writeRaw(values.inflateInput());
            return;
        }
        if (gzip == null) {
            gzip = new GzipWriter();
        }
        gzip.drainPart(json.beginValue());
        gzip.writePart(values);
    }
}
