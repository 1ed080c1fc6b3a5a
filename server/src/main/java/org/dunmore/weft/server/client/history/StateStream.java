package org.dunmore.weft.server.client.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.http.BodyWriter;
import org.dunmore.weft.server.http.ContentCoding;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** A response that lists state events. A room's state has no size limit, so it is rendered as the socket takes it. */
final class StateStream implements Response.ChunkSource {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final long TYPICAL_EVENT_BYTES = 512;

    private final JsonOutput output;
    private final String suffix;
    private final Iterator<StateEvent> events;
    private final Consumer<StateEvent> eventWriter;
    private final BodyWriter body;
    private final int eventCount;
    private boolean finished;

    private StateStream(
            JsonOutput output,
            String suffix,
            List<StateEvent> events,
            Consumer<StateEvent> eventWriter,
            ContentCoding coding) {
        this.output = output;
        this.suffix = suffix;
        this.events = events.iterator();
        eventCount = events.size();
        this.eventWriter = eventWriter;
        body = coding.createWriter(0);
    }

    /** Returns the served events of {@code state} that match, in log order, in which they are cheapest to read. */
    static List<StateEvent> selectEvents(RoomState state, Predicate<StateEvent> predicate) {
        return state.listEvents(event -> RoomReader.isServedState(event) && predicate.test(event));
    }

    /** Returns a response with the content of {@code output}, then what {@code eventWriter} writes to it for each event, then {@code suffix}. */
    static Response streamValues(
            Request request,
            JsonOutput output,
            String suffix,
            List<StateEvent> events,
            Consumer<StateEvent> eventWriter) {
        ContentCoding coding = request.getResponseCoding();
        return Response.fromChunks("application/json", new StateStream(output, suffix, events, eventWriter, coding))
                .withCoding(coding);
    }

    /** Counts the list of events, and a chunk in {@code output}, in {@code body} and in the socket's queue. */
    @Override
    public int estimateRetainedBytes() {
        int expectedChunkBytes = (int) Math.min(2 * CHUNK_BYTES, TYPICAL_EVENT_BYTES * eventCount);
        return Integer.BYTES * eventCount + 3 * Math.max(output.getBytes().getBuffer().length, expectedChunkBytes);
    }

    @Override
    public byte @Nullable [] readChunk() {
        if (finished) {
            return null;
        }
        ByteWriter bytes = output.getBytes();
        long startNanos = System.nanoTime();
        while (events.hasNext() && bytes.size() < CHUNK_BYTES) {
            int oldSize = bytes.size();
            eventWriter.accept(events.next());
            if (bytes.size() == oldSize && System.nanoTime() - startNanos > WorkQueue.TURN_NANOS) {
                break;
            }
        }
        finished = !events.hasNext();
        if (finished) {
            bytes.writeBytes(suffix.getBytes(UTF_8));
        }
        body.drainPart(bytes);
        if (finished) {
            body.writeTrailer();
        }
        return body.takeOutput();
    }
}
