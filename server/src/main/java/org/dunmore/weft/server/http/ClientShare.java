package org.dunmore.weft.server.http;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/** Charges one connection's time and buffers to the client whose request it carries, or last carried. */
final class ClientShare implements Executor {
    /** A connection may always buffer this much input, so that large requests cannot block ordinary ones. */
    static final int GUARANTEED_REQUEST_BYTES = 2 << 10;

    /** A connection may always buffer this much output, which covers a confirmation or an error. */
    private static final int GUARANTEED_RESPONSE_BYTES = 1 << 10;

    /** Covers the largest event, so that a client without other requests sends it within one poll of the sockets. */
    private static final int READ_AHEAD_BYTES = 96 << 10;

    private static final long BUSY_RETRY_MILLIS = 1000;

    private final FairScheduler scheduler;
    private final FairPool.Lease connectionLease;
    private final FairPool.Lease requestLease;
    private final FairPool.Lease responseLease;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>(1);
    private String clientId;
    private int requestBytes;

    ClientShare(HttpServer server, String clientId, Runnable evictionListener) {
        this.clientId = clientId;
        scheduler = server.scheduler;
        connectionLease = server.connectionPool.openLease(clientId, evictionListener);
        requestLease = server.requestPool.openLease(clientId, evictionListener);
        responseLease = server.responsePool.openLease(clientId, evictionListener);
    }

    static MatrixException createBufferError(String bufferName) {
        return MatrixException.createLimitExceededError(
                "the server's " + bufferName + " buffer is full, and this client holds the most", BUSY_RETRY_MILLIS);
    }

    void setClientId(String newClientId) {
        if (!newClientId.equals(clientId)) {
            clientId = newClientId;
            connectionLease.setClientId(newClientId);
            requestLease.setClientId(newClientId);
            responseLease.setClientId(newClientId);
        }
    }

    /** Runs {@code task} in the client's share of time, unless {@link #close} comes first. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        // The scheduler references only the deque, so that it retains nothing of a closed connection.
        ArrayDeque<Runnable> pendingTasks = tasks;
        scheduler.appendTask(clientId, () -> {
            if (!pendingTasks.isEmpty()) {
                pendingTasks.remove().run();
            }
        });
    }

    boolean tryReserveConnection() {
        return connectionLease.trySetAmount(1);
    }

    /** Returns false if the bytes are refused. A negative {@code byteCount} releases bytes. */
    boolean tryReserveRequestBytes(int byteCount) {
        boolean reserved = requestLease.trySetAmount(Math.max(0, requestBytes + byteCount - GUARANTEED_REQUEST_BYTES));
        requestBytes += reserved ? byteCount : 0;
        return reserved;
    }

    /** Returns whether the client buffers so little input that more may be read before it is decoded. */
    boolean mayReadAhead() {
        return requestLease.getClientAmount() < READ_AHEAD_BYTES;
    }

    /** Returns false if the connection may not hold {@code byteCount} bytes for its response. */
    boolean trySetResponseBytes(int byteCount) {
        return responseLease.trySetAmount(Math.max(0, byteCount - GUARANTEED_RESPONSE_BYTES));
    }

    void close() {
        tasks.clear();
        connectionLease.close();
        requestLease.close();
        responseLease.close();
    }
}
