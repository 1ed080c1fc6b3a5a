package org.dunmore.weft.federation.reconcile;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.Comparator;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.jspecify.annotations.Nullable;

/** The inbound streams of all rooms, by ID, and the limits on what they buffer. */
final class StreamTable {
    /** Beyond this, the stream that buffers the most is restarted. */
    private static final int MAX_BUFFERED_BYTES = 24 << 20;

    /** The one stream whose large pack is decoded and partly hashed. More would overflow the young generation. */
    @Nullable
    InboundStream hashingStream;

    private final Scheduler scheduler;
    private final Int2ObjectMap<InboundStream> streams = new Int2ObjectOpenHashMap<>();
    private final LongSet reassemblingConnections = new LongOpenHashSet();
    private final Long2LongOpenHashMap lastBulkMillis = new Long2LongOpenHashMap();
    private final TransferMeter transfer = new TransferMeter();
    private int lastStreamId;
    private long bufferedBytes;

    StreamTable(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    InboundStream openStream(
            RoomReplica replica, RoomLink link, Connection connection, byte @Nullable [] resumedPrefix) {
        lastStreamId = lastStreamId % Integer.MAX_VALUE + 1;
        InboundStream stream = new InboundStream(lastStreamId, replica, link, connection, this, resumedPrefix);
        streams.put(stream.id, stream);
        return stream;
    }

    void removeStream(InboundStream stream) {
        streams.remove(stream.id);
    }

    void removeConnection(Connection connection) {
        lastBulkMillis.remove(connection.getId());
    }

    /** Hands a message to its stream, and returns false if it has none, as after a cancellation. */
    boolean routeMessage(Connection connection, Message message) {
        InboundStream stream = switch (message) {
            case PackChunk chunk -> streams.get(chunk.streamId());
            case StreamStatus status -> streams.get(status.streamId());
            default -> null;
        };
        if (message instanceof PackChunk chunk && chunk.packLength() > PackChunk.MAX_BYTES) {
            lastBulkMillis.put(connection.getId(), scheduler.getNow());
        }
        if (stream == null || !stream.connection.equals(connection)) {
            return false;
        }
        if (message instanceof PackChunk chunk) {
            stream.receiveChunk(chunk);
        } else {
            stream.receiveStatus(((StreamStatus) message).status());
        }
        if (bufferedBytes > MAX_BUFFERED_BYTES) {
            Collections.max(streams.values(), Comparator.comparingInt(InboundStream::getBufferedBytes))
                    .link
                    .getSubscription()
                    .restartStream();
        }
        return true;
    }

    /** Returns when the connection last carried part of a large pack or frame, behind which other rooms may have waited. */
    long getLastBulkMillis(Connection connection) {
        return Math.max(
                connection.getLastPartialFrameMillis(),
                lastBulkMillis.getOrDefault(connection.getId(), Scheduler.DISTANT_PAST));
    }

    /** Returns the meter of all rooms together. */
    TransferMeter getTransfer() {
        return transfer;
    }

    void startReassembly(InboundStream stream) {
        if (!reassemblingConnections.add(stream.connection.getId())) {
            throw new MalformedDataException("chunks of two packs are interleaved");
        }
    }

    void endReassembly(InboundStream stream) {
        reassemblingConnections.remove(stream.connection.getId());
    }

    void addBufferedBytes(int bytes) {
        bufferedBytes += bytes;
    }
}
