package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.http.BodyPart;
import org.dunmore.weft.server.http.BodyWriter;
import org.dunmore.weft.server.http.ContentCoding;
import org.dunmore.weft.server.http.Response;

/** The body of a sync response. It is compressed here only if it has a chunk whose compressed form is shared. */
final class SyncOutput {
    private final JsonOutput json;
    private final ContentCoding coding;
    private final List<BodyPart> parts = new ArrayList<>(0);

    /** {@code byteCount} is the expected size of the JSON outside chunks. */
    SyncOutput(ContentCoding coding, int byteCount) {
        json = new JsonOutput(byteCount);
        this.coding = coding;
    }

    JsonOutput getJson() {
        return json;
    }

    Response toResponse() {
        if (parts.isEmpty()) {
            return Response.fromJson(json.getBytes().toByteArray());
        }
        drainJson();
        BodyWriter writer = coding.createWriter(parts.stream()
                .mapToInt(part -> part.bytes().length + BodyWriter.MAX_FRAMING_BYTES)
                .sum());
        parts.forEach(writer::writePart);
        writer.writeTrailer();
        return Response.fromJson(writer.takeOutput()).withCoding(coding);
    }

    /** Writes array elements that are joined by commas. */
    void writeValues(BodyPart values) {
        json.beginValue();
        drainJson();
        parts.add(values);
    }

    private void drainJson() {
        parts.add(coding.encodePart(json.getBytes()));
        json.getBytes().clear();
    }
}
