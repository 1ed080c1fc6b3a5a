package org.dunmore.weft.federation.reconcile;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.RangeEnd;
import org.dunmore.weft.federation.wire.Message.StreamStatus;

/** The inbound streams of all rooms, by ID, and the routing of messages to them. */
final class StreamTable {
    final StreamBuffers buffers;

    private final Int2ObjectMap<InboundStream> streams = new Int2ObjectOpenHashMap<>();

    private int lastStreamId;

    StreamTable(Scheduler scheduler) {
        buffers = new StreamBuffers(scheduler);
    }

    int allocateStreamId() {
        lastStreamId = lastStreamId % Integer.MAX_VALUE + 1;
        return lastStreamId;
    }

    void addStream(InboundStream stream) {
        streams.put(stream.id, stream);
        buffers.recordStreamOpened(stream.connection);
    }

    void removeStream(InboundStream stream) {
        streams.remove(stream.id);
        buffers.recordStreamClosed(stream.connection);
    }

    boolean hasTransfer(Connection connection) {
        return streams.values().stream()
                .anyMatch(stream -> stream.connection.equals(connection) && stream.expectsMore());
    }

    /** Hands a message to its stream, and returns false if it has none, as after a cancellation. */
    boolean routeMessage(Connection connection, Message message) {
        InboundStream stream = switch (message) {
            case PackChunk chunk -> streams.get(chunk.streamId());
            case StreamStatus status -> streams.get(status.streamId());
            case Message.Busy busy -> streams.get(busy.streamId());
            case RangeEnd end -> streams.get(end.streamId());
            default -> null;
        };
        if (message instanceof PackChunk chunk && chunk.packLength() > PackChunk.MAX_BYTES) {
            buffers.recordBulkChunk(connection);
        }
        if (stream == null || !stream.connection.equals(connection)) {
            if (message instanceof PackChunk chunk && connection.getPeer().isOverWan()) {
                buffers.checkUnrequestedChunk(connection, chunk);
            }
            return false;
        }
        if (message instanceof PackChunk chunk) {
            stream.link.addReceivedBytes(chunk.bytes().length);
            stream.receiveChunk(chunk);
        } else if (message instanceof RangeEnd end) {
            stream.receiveRangeEnd(end);
        } else if (message instanceof Message.Busy busy) {
            stream.recordDelay(busy.delayMillis());
        } else {
            StreamStatus status = (StreamStatus) message;
            stream.link.setReferrals(status.referrals());
            stream.receiveStatus(status.status());
        }
        if (buffers.isOverLimit()) {
            Collections.max(streams.values(), Comparator.comparingInt(InboundStream::getBufferedBytes))
                    .listener
                    .restartStream();
        }
        return true;
    }
}
