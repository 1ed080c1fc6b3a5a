package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNullElseGet;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.Semaphore;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Ping;
import org.jspecify.annotations.Nullable;

/** Accounts for what the inbound streams of all rooms buffer, reassemble and hash. */
final class StreamBuffers {
    /** Beyond this, the stream that buffers the most is restarted. */
    private static final int MAX_BUFFERED_BYTES = 24 << 20;

    /** Beyond this, a connection is not read while one of its large packs waits for the CPU. */
    private static final int BACKPRESSURE_BYTES = MAX_BUFFERED_BYTES / 4;

    /** The chunks of a closed stream are in flight for this many periods, and a slow link then drains a socket's buffer. */
    private static final int IN_FLIGHT_PERIODS = 2;

    private static final int MAX_LATE_BYTES = 256 << 10;
    private static final long MAX_IN_FLIGHT_MILLIS = 40_000;

    /** The state of a connection that has had a stream. */
    private static final class ConnectionState {
        boolean reassembling;
        long lastBulkMillis = Scheduler.DISTANT_PAST;
        long packByteCount;
        long lastCloseMillis = Scheduler.DISTANT_PAST;
        int lateBytes;
        boolean pingedSinceClose;
    }

    /** The one stream whose large pack is decoded and partly hashed. More would overflow the young generation. */
    @Nullable
    PackSource hashingStream;

    final HashJobs hashJobs;
    final Semaphore modelPermits = new Semaphore(StreamModel.INBOUND_PERMIT_COUNT);

    private final Scheduler scheduler;
    private final Long2ObjectOpenHashMap<ConnectionState> connections = new Long2ObjectOpenHashMap<>();
    private long bufferedBytes;

    StreamBuffers(Scheduler scheduler) {
        this.scheduler = scheduler;
        hashJobs = new HashJobs(scheduler);
    }

    void recordStreamOpened(Connection connection) {
        connections.computeIfAbsent(connection.getId(), (long _) -> new ConnectionState());
    }

    void recordStreamClosed(Connection connection) {
        ConnectionState state = getState(connection);
        state.lastCloseMillis = scheduler.getNow();
        state.lateBytes = 0;
        state.pingedSinceClose = false;
    }

    void removeConnection(Connection connection) {
        connections.remove(connection.getId());
    }

    void recordBulkChunk(Connection connection) {
        getState(connection).lastBulkMillis = scheduler.getNow();
    }

    void addPackBytes(Connection connection, int byteCount) {
        getState(connection).packByteCount += byteCount;
    }

    /** Returns the bytes of large packs that the connection has carried. */
    long getPackByteCount(Connection connection) {
        return getState(connection).packByteCount;
    }

    /** Returns when the connection last carried part of a large pack or frame, behind which other rooms may have waited. */
    long getLastBulkMillis(Connection connection) {
        return Math.max(connection.getLastPartialFrameMillis(), getState(connection).lastBulkMillis);
    }

    void startReassembly(Connection connection) {
        if (getState(connection).reassembling) {
            throw new MalformedDataException("chunks of two packs are interleaved");
        }
        getState(connection).reassembling = true;
    }

    void endReassembly(Connection connection) {
        getState(connection).reassembling = false;
    }

    boolean hasBufferedBytes() {
        return bufferedBytes > 0;
    }

    void addBufferedBytes(int bytes) {
        bufferedBytes += bytes;
    }

    /** Returns how much a whole pack counts toward the bytes at which its connection is no longer read. */
    int getQueueWeight(int packBytes) {
        return packBytes > PackChunk.MAX_BYTES && bufferedBytes > BACKPRESSURE_BYTES
                ? Math.max(packBytes, Connection.MAX_QUEUED_BYTES)
                : packBytes;
    }

    boolean isOverLimit() {
        return bufferedBytes > MAX_BUFFERED_BYTES;
    }

    /** Only closing the connection stops a peer that fills a shared link with chunks that nobody has asked for. */
    void checkUnrequestedChunk(Connection connection, PackChunk chunk) {
        if (chunk.packLength() > PackChunk.MAX_BYTES && connection.getPeer().isOnProbation(scheduler.getNow())) {
            connection.discardInput("it is on probation, and sends a large pack on closed stream " + chunk.streamId());
            return;
        }
        ConnectionState state = connections.get(connection.getId());
        if (state != null && !mayBeInFlight(connection, state)) {
            state.lateBytes += chunk.bytes().length;
        }
        if (state == null || state.lateBytes > MAX_LATE_BYTES) {
            throw new MalformedDataException("stream " + chunk.streamId() + " is not open");
        }
    }

    /** The answer to a ping follows all that the peer sent before it learned of the close, however long the queue is. */
    private boolean mayBeInFlight(Connection connection, ConnectionState state) {
        if (!state.pingedSinceClose) {
            state.pingedSinceClose = true;
            connection.sendMessage(new Ping());
        }
        long closedMillis = scheduler.getNow() - state.lastCloseMillis;
        // A throttled Unsubscribe waits at the peer, which answers a ping ahead of it.
        boolean delayed = connection.awaitsPong() || connection.getBusyEndMillis() > state.lastCloseMillis;
        return closedMillis <= IN_FLIGHT_PERIODS * connection.getPeer().getPeriodMillis()
                || (delayed && closedMillis < MAX_IN_FLIGHT_MILLIS);
    }

    private ConnectionState getState(Connection connection) {
        return requireNonNullElseGet(connections.get(connection.getId()), ConnectionState::new);
    }
}
