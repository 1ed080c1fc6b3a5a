package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNullElseGet;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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

    /** The chunks of a closed stream are in flight for this many periods, and a slow link then drains a socket's buffer. */
    private static final int IN_FLIGHT_PERIODS = 2;

    private static final int MAX_LATE_BYTES = 256 << 10;

    /** What this table knows of a connection that has had a stream. */
    private static final class ConnectionState {
        boolean reassembling;
        long lastBulkMillis = Scheduler.DISTANT_PAST;
        long lastCloseMillis = Scheduler.DISTANT_PAST;
        int lateBytes;
    }

    /** The one stream whose large pack is decoded and partly hashed. More would overflow the young generation. */
    @Nullable
    InboundStream hashingStream;

    /** When a large pack with new events was last stored in any room. */
    long lastGapPackMillis = Scheduler.DISTANT_PAST;

    final HashJobs hashJobs;

    private final Scheduler scheduler;
    private final Int2ObjectMap<InboundStream> streams = new Int2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<ConnectionState> connections = new Long2ObjectOpenHashMap<>();

    private int lastStreamId;
    private long bufferedBytes;

    StreamTable(Scheduler scheduler) {
        this.scheduler = scheduler;
        hashJobs = new HashJobs(scheduler);
    }

    InboundStream openStream(
            RoomReplica replica, RoomLink link, Connection connection, byte @Nullable [] resumedPrefix) {
        lastStreamId = lastStreamId % Integer.MAX_VALUE + 1;
        InboundStream stream = new InboundStream(lastStreamId, replica, link, connection, this, resumedPrefix);
        streams.put(stream.id, stream);
        connections.computeIfAbsent(connection.getId(), (long _) -> new ConnectionState());
        return stream;
    }

    void removeStream(InboundStream stream) {
        streams.remove(stream.id);
        ConnectionState state = getState(stream.connection);
        state.lastCloseMillis = scheduler.getNow();
        state.lateBytes = 0;
    }

    void removeConnection(Connection connection) {
        connections.remove(connection.getId());
    }

    /** Hands a message to its stream, and returns false if it has none, as after a cancellation. */
    boolean routeMessage(Connection connection, Message message) {
        InboundStream stream = switch (message) {
            case PackChunk chunk -> streams.get(chunk.streamId());
            case StreamStatus status -> streams.get(status.streamId());
            default -> null;
        };
        if (message instanceof PackChunk chunk && chunk.packLength() > PackChunk.MAX_BYTES) {
            getState(connection).lastBulkMillis = scheduler.getNow();
        }
        if (stream == null || !stream.connection.equals(connection)) {
            if (message instanceof PackChunk chunk && connection.getPeer().isOverWan()) {
                checkUnrequestedChunk(connection, chunk);
            }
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
        return Math.max(connection.getLastPartialFrameMillis(), getState(connection).lastBulkMillis);
    }

    void startReassembly(InboundStream stream) {
        if (getState(stream.connection).reassembling) {
            throw new MalformedDataException("chunks of two packs are interleaved");
        }
        getState(stream.connection).reassembling = true;
    }

    void endReassembly(InboundStream stream) {
        getState(stream.connection).reassembling = false;
    }

    void addBufferedBytes(int bytes) {
        bufferedBytes += bytes;
    }

    /** Only closing the connection stops a peer that fills a shared link with chunks that nobody has asked for. */
    private void checkUnrequestedChunk(Connection connection, PackChunk chunk) {
        ConnectionState state = connections.get(connection.getId());
        if (state != null
                && scheduler.getNow() - state.lastCloseMillis
                        > IN_FLIGHT_PERIODS * connection.getPeer().getPeriodMillis()) {
            state.lateBytes += chunk.bytes().length;
        }
        if (state == null || state.lateBytes > MAX_LATE_BYTES) {
            throw new MalformedDataException("stream " + chunk.streamId() + " is not open");
        }
    }

    private ConnectionState getState(Connection connection) {
        return requireNonNullElseGet(connections.get(connection.getId()), ConnectionState::new);
    }
}
