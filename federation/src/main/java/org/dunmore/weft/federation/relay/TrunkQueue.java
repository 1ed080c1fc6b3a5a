package org.dunmore.weft.federation.relay;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.RelayMessage;

/**
 * The output of all circuits on one trunk. It leaves once in an interval, so that circuits share packets, and in the order of
 * start-time fair queueing, so that live events and handshakes pass the circuits that carry gaps.
 */
final class TrunkQueue implements Connection.StreamWorker {
    private static final int FLUSHES_PER_ROUND_TRIP = 10;
    private static final long MIN_INTERVAL_MILLIS = 30;
    private static final long MAX_INTERVAL_MILLIS = 80;

    /** Three packets leave without waiting for the interval. */
    private static final int FLUSH_BYTES = 4000;

    private static final int CHUNK_BYTES = 2800;

    /** A circuit that has used less than its share may send this much ahead of those that have used theirs. */
    private static final int BURST_BYTES = 4000;

    private static final int MESSAGE_COST = 10;

    private record Turn(long startTag, long order, Circuit circuit) {}

    private final Connection connection;
    private final Scheduler scheduler;
    private final Alarm alarm;
    private final ArrayDeque<RelayMessage> messages = new ArrayDeque<>();
    private final PriorityQueue<Turn> turns =
            new PriorityQueue<>(Comparator.comparingLong(Turn::startTag).thenComparingLong(Turn::order));
    private final Set<Circuit> queuedCircuits = new HashSet<>();

    /** The highest start tag that has been served. Tags count a circuit's bytes. */
    private long currentTag;

    private long turnCount;
    private int heldBytes;
    private long lastFlushMillis = Scheduler.DISTANT_PAST;
    private boolean flushing;

    TrunkQueue(Connection connection, Scheduler scheduler) {
        this.connection = connection;
        this.scheduler = scheduler;
        alarm = new Alarm(scheduler, this::scheduleFlush);
    }

    /** Sends {@code message} ahead of all queued data. */
    void addMessage(RelayMessage message) {
        messages.add(message);
        scheduleFlush();
    }

    /** Reports that {@code circuit} has {@code byteCount} further bytes, or new credit. */
    void addCircuit(Circuit circuit, int byteCount) {
        heldBytes += flushing ? 0 : byteCount;
        queueTurn(circuit);
        scheduleFlush();
    }

    @Override
    public boolean hasWork() {
        return flushing;
    }

    @Override
    public long runSlice() {
        if (!messages.isEmpty()) {
            connection.sendMessage(new Message.Relay(messages.remove()));
        } else {
            Turn turn = turns.remove();
            queuedCircuits.remove(turn.circuit);
            if (turn.circuit.hasWork()) {
                currentTag = Math.max(currentTag, turn.startTag);
                turn.circuit.finishTag = turn.startTag + turn.circuit.sendData(CHUNK_BYTES);
                queueTurn(turn.circuit);
            }
        }
        flushing = !isEmpty();
        return MESSAGE_COST;
    }

    private boolean isEmpty() {
        return messages.isEmpty() && turns.isEmpty();
    }

    private void queueTurn(Circuit circuit) {
        if (circuit.hasWork() && queuedCircuits.add(circuit)) {
            turns.add(new Turn(Math.max(circuit.finishTag, currentTag - BURST_BYTES), turnCount++, circuit));
        }
    }

    private void scheduleFlush() {
        if (flushing || isEmpty()) {
            return;
        }
        long intervalMillis = Math.clamp(
                connection.getPeer().getMinRoundTripMillis() / FLUSHES_PER_ROUND_TRIP,
                MIN_INTERVAL_MILLIS,
                MAX_INTERVAL_MILLIS);
        if (heldBytes < FLUSH_BYTES && scheduler.getNow() < lastFlushMillis + intervalMillis) {
            alarm.wakeAt(lastFlushMillis + intervalMillis);
        } else {
            flushing = true;
            heldBytes = 0;
            lastFlushMillis = scheduler.getNow();
            connection.scheduleOutbound(this);
        }
    }
}
