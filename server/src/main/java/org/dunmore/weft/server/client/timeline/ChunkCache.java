package org.dunmore.weft.server.client.timeline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SizedCache;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;
import org.jspecify.annotations.Nullable;

/** The chunks of a backlog, rendered in one pass and kept only in deflated form. See journal/sync.md. */
final class ChunkCache {
    /** Readers of one gap advance in turn, so this needs to hold only the distance between them. */
    private static final int CACHE_BYTES = 3 << 20;

    /** Bounds the time of one chunk. Larger ones are sent event by event. */
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private final SizedCache<WholeChunk> chunks = new SizedCache<>(CACHE_BYTES, WholeChunk::estimateRetainedBytes);
    private final JsonOutput output = new JsonOutput(0);

    /**
     * Returns the chunk at {@code startPosition}. Returns null if the log ends in it, if it exceeds {@code maxBytes}, or
     * if the viewer sent one of its events, which may need a transaction ID.
     */
    @Nullable
    WholeChunk findChunk(RoomReader reader, int startPosition, int maxBytes) {
        Room room = reader.getRoom();
        if (startPosition + RenderCache.CHUNK_LENGTH > room.getLength()) {
            return null;
        }
        String userId = reader.viewer().userId();
        WholeChunk chunk = chunks.get(room.getNumber(), startPosition);
        if (chunk != null && reader.view().isUnchanged(chunk.dependencies())) {
            return chunk.json().inputLength() > maxBytes || chunk.senders().contains(userId) ? null : chunk;
        }
        chunk = renderChunk(reader.view(), startPosition, Math.min(maxBytes, MAX_CHUNK_BYTES), userId);
        if (chunk != null) {
            chunks.put(room.getNumber(), startPosition, chunk);
        }
        return chunk;
    }

    /** Renders the chunks from {@code startPosition} on, one a bulk task, until they exceed {@code maxBytes}. */
    void prefetchChunks(RoomReader reader, int startPosition, int maxBytes) {
        if (maxBytes > 0 && startPosition % RenderCache.CHUNK_LENGTH == 0) {
            reader.services().workQueue().addBulkTask(() -> {
                WholeChunk chunk = findChunk(reader, startPosition, MAX_CHUNK_BYTES);
                if (chunk != null && chunk.json().inputLength() > 0) {
                    prefetchChunks(
                            reader,
                            startPosition + RenderCache.CHUNK_LENGTH,
                            maxBytes - chunk.json().inputLength());
                }
            });
        }
    }

    private @Nullable WholeChunk renderChunk(RoomView view, int startPosition, int maxBytes, String excludedSender) {
        ViewDependencies dependencies = view.createDependencies();
        Set<String> senders = new HashSet<>();
        IntList shownStatePositions = new IntArrayList();
        int messageCount = 0;
        int endPosition = startPosition + RenderCache.CHUNK_LENGTH;
        output.clear();
        for (int position = startPosition; position < endPosition; position++) {
            ShownEvent shown = view.showEvent(position, dependencies);
            if (shown == null) {
                continue;
            }
            EventBody body = shown.body();
            EventRenderer.writeEvent(view, shown, dependencies, output);
            if (output.getBytes().size() > maxBytes || body.sender().equals(excludedSender)) {
                return null;
            }
            senders.add(body.sender());
            messageCount += UnreadCount.isCounted(body.type()) ? 1 : 0;
            if (body.isState()) {
                shownStatePositions.add(position);
            }
        }
        return new WholeChunk(
                startPosition,
                DeflatedPart.deflateInput(output.getBytes()),
                senders,
                messageCount,
                WholeChunk.findStatePositions(view.getRoom(), startPosition, endPosition),
                shownStatePositions,
                dependencies);
    }
}
