package org.dunmore.weft.federation.relay;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.RelayMessage;

/** This server as a relay: it splices its peers' circuits. */
final class RelayService {
    /** Beyond this for all circuits together, those of the sender with the most queued bytes are closed. */
    private static final int MAX_QUEUED_BYTES = 8 << 20;

    // What one server may send through this one. The burst holds a gap of a million events.
    private static final int BYTES_PER_SECOND = 256 << 10;
    private static final int BURST_BYTES = 64 << 20;

    /** The TLS, TCP and IP headers of a forwarded message, so that small messages are not cheaper than they are. */
    private static final int MESSAGE_OVERHEAD_BYTES = 100;

    private static final class Account {
        final TokenBucket byteBudget = new TokenBucket(BYTES_PER_SECOND, BURST_BYTES);
        final Set<SpliceEnd> ends = new LinkedHashSet<>();
        int queuedBytes;
    }

    private final Scheduler scheduler;
    private final Map<String, RelayLink> links;
    private final Map<Peer, Account> accounts = new LinkedHashMap<>();
    private int totalQueuedBytes;

    /** {@code links} is a view of the direct connections, by peer name. */
    RelayService(Scheduler scheduler, Map<String, RelayLink> links) {
        this.scheduler = scheduler;
        this.links = links;
    }

    /** Returns false if there is no direct connection to the requested server. */
    boolean spliceCircuit(RelayLink source, RelayMessage.Open request) {
        RelayLink target = links.get(request.serverName());
        if (target == null || target.equals(source)) {
            return false;
        }
        SpliceEnd sourceEnd = new SpliceEnd(source.getPeer());
        SpliceEnd targetEnd = new SpliceEnd(target.getPeer());
        sourceEnd.other = targetEnd;
        targetEnd.other = sourceEnd;
        sourceEnd.circuit = source.acceptCircuit(request, sourceEnd);
        targetEnd.circuit = target.openCircuit(false, source.getPeer().getName(), targetEnd);
        return true;
    }

    private void closeLargestQueues() {
        while (totalQueuedBytes > MAX_QUEUED_BYTES) {
            Account largest =
                    Collections.max(accounts.values(), Comparator.comparingInt(account -> account.queuedBytes));
            Collections.max(largest.ends, Comparator.comparingInt((SpliceEnd end) -> end.queuedBytes))
                    .circuit
                    .close();
        }
    }

    /** The circuit to one end of a relayed connection, and the bytes from that end that wait in the other circuit. */
    @SuppressWarnings("NullAway.Init") // The two ends and their circuits refer to each other.
    private final class SpliceEnd implements Circuit.Listener {
        final Account account;
        final Alarm creditAlarm = new Alarm(scheduler, this::returnCredit);
        Circuit circuit;
        SpliceEnd other;
        int queuedBytes;

        /** The bytes that were forwarded, and whose credit waits for the sender's budget. */
        int forwardedBytes;

        SpliceEnd(Peer peer) {
            account = accounts.computeIfAbsent(peer, _ -> new Account());
            account.ends.add(this);
        }

        @Override
        public void onReceived(byte[] bytes) {
            account.byteBudget.spendTokens(scheduler.getNow(), bytes.length + MESSAGE_OVERHEAD_BYTES);
            addQueuedBytes(bytes.length);
            other.circuit.writeBytes(bytes);
            closeLargestQueues();
        }

        @Override
        public void onSent(int byteCount) {
            other.addQueuedBytes(-byteCount);
            other.forwardedBytes += byteCount;
            other.returnCredit();
        }

        @Override
        public void onClosed() {
            addQueuedBytes(-queuedBytes);
            account.ends.remove(this);
            other.circuit.close();
        }

        private void addQueuedBytes(int byteCount) {
            queuedBytes += byteCount;
            account.queuedBytes += byteCount;
            totalQueuedBytes += byteCount;
        }

        private void returnCredit() {
            long now = scheduler.getNow();
            long availableMillis = account.byteBudget.getAvailableMillis(now);
            if (availableMillis > now) {
                creditAlarm.wakeAt(availableMillis);
            } else {
                circuit.consumeBytes(forwardedBytes);
                forwardedBytes = 0;
            }
        }
    }
}
