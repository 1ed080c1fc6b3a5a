package org.dunmore.weft.federation.mailbox;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.dunmore.weft.federation.wire.Message;

/** What all queues on one connection share. Between a camp and its home there can be hundreds, so they have one window. */
final class BatchChannel {
    private static final int MIN_WINDOW_BYTES = 16 << 10;
    private static final int MAX_WINDOW_BYTES = 256 << 10;

    /** A camp's statuses wait behind its own uploads, so a delivery has a longer round trip than an upload. */
    private static final int DELIVERY_WINDOW_FACTOR = 3;

    private static final long MAX_CONTROL_DELAY_MILLIS = 500;
    private static final int MAX_SENT_BODY_COUNT = 1024;

    private final Connection connection;
    private final Scheduler scheduler;

    /** The size of each offer and batch without a status. */
    private final ArrayDeque<Integer> unansweredSizes = new ArrayDeque<>(0);

    private final SequencedSet<BatchQueue> waitingQueues = new LinkedHashSet<>();
    private final SequencedSet<ByteBuffer> sentBodyHashes = new LinkedHashSet<>(0);
    private boolean isForCamp;
    private int unansweredBytes;
    private long lastStatusMillis = Scheduler.DISTANT_PAST;

    BatchChannel(Connection connection, Scheduler scheduler) {
        this.connection = connection;
        this.scheduler = scheduler;
    }

    /** Sends a status or a receipt. Those of room batches are numerous, so over a WAN they wait to share a packet. */
    static void sendControl(Connection connection, QueueId queueId, Message message) {
        if (queueId.isForRooms() && connection.getPeer().isOverWan()) {
            connection
                    .getBatch()
                    .addMessage(
                            message,
                            Math.min(
                                    MAX_CONTROL_DELAY_MILLIS,
                                    connection.getPeer().getRoundTripMillis() / 2));
        } else {
            connection.sendMessage(message);
        }
    }

    /** Returns whether the window has space. If not, a later status wakes {@code queue}. */
    boolean tryUseWindow(BatchQueue queue) {
        if (!hasSpace()) {
            waitingQueues.add(queue);
            if (queue.isOwn()) {
                queue.context.serverLog().recordUplinkBacklog();
            }
        }
        return hasSpace();
    }

    void recordSent(int byteCount) {
        unansweredSizes.add(byteCount);
        unansweredBytes += byteCount;
    }

    void recordStatus() {
        if (!unansweredSizes.isEmpty()) {
            unansweredBytes -= unansweredSizes.remove();
            lastStatusMillis = scheduler.getNow();
            wakeNextQueue();
        }
    }

    /** Records that the peer is a camp which has asked for its batches. */
    void markForCamp() {
        isForCamp = true;
    }

    boolean hasWaitingQueues() {
        return !waitingQueues.isEmpty();
    }

    /** Replaces the bodies that this connection has carried by their hashes, for the peer's {@link BodyCache}. */
    byte[] omitSentBodies(byte[] batch) {
        return Batch.mapBodies(batch, body -> {
            byte[] hash = Sha256.hash(body);
            if (!sentBodyHashes.add(ByteBuffer.wrap(hash))) {
                return hash;
            }
            if (sentBodyHashes.size() > MAX_SENT_BODY_COUNT) {
                sentBodyHashes.removeFirst();
            }
            return body;
        });
    }

    /** Call it after a refusal, because the peer may lack a body. */
    void clearSentBodies() {
        sentBodyHashes.clear();
    }

    long getLastStatusMillis() {
        return lastStatusMillis;
    }

    /** The woken queue may have nothing left to send, so the next one follows while there is space. */
    private void wakeNextQueue() {
        if (hasSpace() && !waitingQueues.isEmpty()) {
            BatchQueue queue = Collections.min(waitingQueues, Comparator.comparingLong(BatchQueue::getRank));
            waitingQueues.remove(queue);
            queue.wakeQueue();
            scheduler.scheduleAction(scheduler.getNow() + 1, this::wakeNextQueue);
        }
    }

    private boolean hasSpace() {
        long windowBytes = Math.max(connection.getWriteRate(), MIN_WINDOW_BYTES);
        return unansweredBytes < Math.min((isForCamp ? DELIVERY_WINDOW_FACTOR : 1) * windowBytes, MAX_WINDOW_BYTES);
    }
}
