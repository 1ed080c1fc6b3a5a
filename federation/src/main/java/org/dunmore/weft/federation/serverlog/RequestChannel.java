package org.dunmore.weft.federation.serverlog;

import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.LogMessage;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** The one outstanding request to a replica, and the size and pace of requests, which leave a thin link to live events. */
final class RequestChannel {
    private static final int MIN_BATCH_BYTES = 2048;
    private static final int INITIAL_BATCH_BYTES = 16 << 10;

    /** The batch size grows while a response takes at most this much longer than the least round trip. */
    private static final long TARGET_TRANSFER_MILLIS = 250;

    /** Keeps the requests of a bulk transfer within the replica's overhead budget. */
    private static final int REQUESTS_PER_SECOND = 40;

    private final Scheduler scheduler;
    private final Peer peer;
    private final TokenBucket requestBudget = new TokenBucket(REQUESTS_PER_SECOND, REQUESTS_PER_SECOND);
    private LogMessage.@Nullable Request request;
    private long sentMillis;
    private int batchBytes = INITIAL_BATCH_BYTES;

    /** The least time of a response to a small request, or -1. Unlike a handshake, it includes the path beyond a TCP proxy. */
    private long minResponseMillis = -1;

    RequestChannel(Scheduler scheduler, Peer peer) {
        this.scheduler = scheduler;
        this.peer = peer;
    }

    LogMessage.@Nullable Request findRequest() {
        return request;
    }

    long getSentMillis() {
        return sentMillis;
    }

    int getBatchBytes() {
        return batchBytes;
    }

    /** Returns the earliest time for the next request. */
    long getAvailableMillis() {
        return requestBudget.getAvailableMillis(scheduler.getNow());
    }

    /** Sends {@code next} once the store is durable, so that no replica holds an event which a crash can still remove here. */
    void sendRequest(Connection connection, LogMessage.Request next) {
        request = next;
        sentMillis = scheduler.getNow();
        requestBudget.spendTokens(sentMillis, 1);
        connection.markUsed();
        Runnable sender = () -> connection.sendMessage(new Message.ServerLog(next));
        if (next instanceof LogMessage.Write write) {
            int byteCount = countBytes(write);
            scheduler.runAfterSync(isBulk(byteCount) ? () -> sendInBackground(connection, byteCount, sender) : sender);
        } else {
            sender.run();
        }
    }

    static int countBytes(LogMessage.Write write) {
        return write.updates().stream()
                .mapToInt(update -> update.sealed().length)
                .sum();
    }

    private boolean isBulk(int byteCount) {
        return 2 * byteCount >= batchBytes;
    }

    /** A write cannot be divided among grants, so it takes one only to yield to gaps. Its wait shrinks the next batches. */
    private static void sendInBackground(Connection connection, int byteCount, Runnable sender) {
        if (connection.isOpen() && connection.isLinkBusy()) {
            connection.getBackgroundQueue().addSender(byteCount, sender);
        } else {
            sender.run();
        }
    }

    /** Ends the outstanding request without measuring its time. */
    void clearRequest() {
        request = null;
    }

    /** Ends the outstanding request, which with its response has carried records of {@code transferredBytes}. */
    void finishRequest(int transferredBytes) {
        clearRequest();
        long responseMillis = scheduler.getNow() - sentMillis;
        if (transferredBytes <= MIN_BATCH_BYTES && (minResponseMillis < 0 || responseMillis < minResponseMillis)) {
            minResponseMillis = responseMillis;
        }
        if (isBulk(transferredBytes)) {
            long transferMillis =
                    Math.max(1, responseMillis - Math.max(minResponseMillis, peer.getMinRoundTripMillis()));
            batchBytes = Math.clamp(
                    transferredBytes * TARGET_TRANSFER_MILLIS / transferMillis,
                    MIN_BATCH_BYTES,
                    Math.min(2 * batchBytes, LogMessage.MAX_BATCH_BYTES));
        }
    }
}
