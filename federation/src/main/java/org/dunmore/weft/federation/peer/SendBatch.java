package org.dunmore.weft.federation.peer;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;

/**
 * The output of one connection that waits to share a packet, which costs 129 bytes with its acknowledgement. The batch is
 * released at its earliest deadline, or ahead of any other message. See journal/live-bytes.md.
 */
public final class SendBatch {
    private static final int BATCHES_PER_ROUND_TRIP = 4;
    private static final long MAX_STREAM_DELAY_MILLIS = 200;
    private static final int MAX_MESSAGE_COUNT = 256;

    private final Connection connection;
    private final Scheduler scheduler;
    private final Alarm alarm;
    private final SequencedSet<Connection.StreamWorker> streams = new LinkedHashSet<>();
    private final List<Message> messages = new ArrayList<>();
    private long deadlineMillis = Scheduler.NEVER;
    private long lastOutputMillis = Scheduler.DISTANT_PAST;

    SendBatch(Connection connection, Scheduler scheduler) {
        this.connection = connection;
        this.scheduler = scheduler;
        alarm = new Alarm(scheduler, this::checkDeadline);
    }

    /** Schedules {@code stream} with the next message, within a share of the round trip or the send interval. */
    public void addStream(Connection.StreamWorker stream) {
        Peer peer = connection.getPeer();
        long idleMillis = scheduler.getNow() - lastOutputMillis;
        long delayMillis = Math.max(
                peer.isOverWan()
                        ? Math.min(
                                MAX_STREAM_DELAY_MILLIS,
                                peer.path.getUncongestedRoundTripMillis() / BATCHES_PER_ROUND_TRIP)
                        : 0,
                scheduler.getSendIntervalMillis() - idleMillis);
        if (delayMillis == 0 || idleMillis == 0) {
            connection.scheduleOutbound(stream);
        } else {
            streams.add(stream);
            limitDelay(delayMillis);
        }
    }

    /** Sends {@code message} within {@code maxDelayMillis}. */
    public void addMessage(Message message, long maxDelayMillis) {
        messages.add(message);
        limitDelay(
                messages.size() < MAX_MESSAGE_COUNT
                        ? Math.max(maxDelayMillis, connection.getBatchDelayMillis(message))
                        : 0);
    }

    void releaseOutput() {
        lastOutputMillis = scheduler.getNow();
        if (deadlineMillis != Scheduler.NEVER) {
            deadlineMillis = Scheduler.NEVER;
            messages.forEach(connection::sendAtOnce);
            messages.clear();
            streams.forEach(connection::scheduleOutbound);
            streams.clear();
        }
    }

    private void limitDelay(long maxDelayMillis) {
        deadlineMillis = Math.min(deadlineMillis, scheduler.getNow() + maxDelayMillis);
        checkDeadline();
    }

    private void checkDeadline() {
        if (scheduler.getNow() >= deadlineMillis) {
            releaseOutput();
        } else {
            alarm.wakeAt(deadlineMillis);
        }
    }
}
