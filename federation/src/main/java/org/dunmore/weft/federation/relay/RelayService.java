package org.dunmore.weft.federation.relay;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.jspecify.annotations.Nullable;

/** This server as a relay: it splices its peers' circuits. */
final class RelayService {
    /** Beyond this for all circuits together, those of the sender with the most queued bytes are closed. */
    private static final int MAX_QUEUED_BYTES = 8 << 20;

    // What one server may send through this one. The burst holds a gap of a million events.
    private static final int BYTES_PER_SECOND = 256 << 10;
    private static final int BURST_BYTES = 64 << 20;

    /** The same through a gateway, whose peer on a trunk sends for its whole site. */
    private static final int TRUNK_BYTES_PER_SECOND = 4 << 20;

    /** The TLS, TCP and IP headers of a forwarded message, so that small messages are not cheaper than they are. */
    private static final int MESSAGE_OVERHEAD_BYTES = 100;

    private static final class Account {
        final TokenBucket relayBudget = new TokenBucket(BYTES_PER_SECOND, BURST_BYTES);
        final TokenBucket trunkBudget = new TokenBucket(TRUNK_BYTES_PER_SECOND, BURST_BYTES);
        final Set<Splice> ends = new LinkedHashSet<>();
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
        Splice sourceEnd = new Splice(source.getPeer(), false, end -> source.acceptCircuit(request, end));
        sourceEnd.joinEnd(new Splice(
                target.getPeer(),
                false,
                end -> target.openCircuit(false, source.getPeer().getName(), end)));
        return true;
    }

    /** Accepts a circuit whose bytes wait for {@link Splice#openNextHop}. */
    Splice acceptTrunkCircuit(RelayLink source, RelayMessage.TrunkOpen request) {
        return new Splice(source.getPeer(), true, end -> source.acceptTrunkCircuit(request, true, end));
    }

    private void closeLargestQueues() {
        while (totalQueuedBytes > MAX_QUEUED_BYTES) {
            Account largest =
                    Collections.max(accounts.values(), Comparator.comparingInt(account -> account.queuedBytes));
            Collections.max(largest.ends, Comparator.comparingInt((Splice end) -> end.queuedBytes))
                    .close();
        }
    }

    /** The circuit toward one end of a relayed connection, and the bytes from that end that wait in the other circuit. */
    final class Splice implements Circuit.Listener {
        private final Account account;
        private final TokenBucket byteBudget;
        private final Alarm creditAlarm = new Alarm(scheduler, this::returnCredit);
        private final Circuit circuit;
        private @Nullable Splice other;

        /** The bytes that arrived while {@link #other} was null. */
        private ByteWriter earlyBytes = new ByteWriter();

        private int queuedBytes;

        /** The bytes that were forwarded, and whose credit waits for the sender's budget. */
        private int forwardedBytes;

        private Splice(Peer peer, boolean usesTrunk, Function<Circuit.Listener, Circuit> circuitFactory) {
            account = accounts.computeIfAbsent(peer, _ -> new Account());
            byteBudget = usesTrunk ? account.trunkBudget : account.relayBudget;
            circuit = circuitFactory.apply(this);
            account.ends.add(this);
        }

        void openNextHop(RelayLink link, RelayMessage.TrunkOpen request) {
            joinEnd(new Splice(
                    link.getPeer(),
                    true,
                    end -> link.openTrunkCircuit(request.callerHash(), request.targetHash(), true, end)));
        }

        boolean isClosed() {
            return !account.ends.contains(this);
        }

        void close() {
            circuit.close();
        }

        @Override
        public void onReceived(byte[] bytes) {
            byteBudget.spendTokens(scheduler.getNow(), bytes.length + MESSAGE_OVERHEAD_BYTES);
            addQueuedBytes(bytes.length);
            if (other == null) {
                earlyBytes.writeBytes(bytes);
            } else {
                other.circuit.writeBytes(bytes);
            }
            closeLargestQueues();
        }

        @Override
        public void onSent(int byteCount) {
            Splice source = requireNonNull(other);
            source.addQueuedBytes(-byteCount);
            source.forwardedBytes += byteCount;
            source.returnCredit();
        }

        @Override
        public void onClosed() {
            addQueuedBytes(-queuedBytes);
            account.ends.remove(this);
            if (other != null) {
                other.close();
            }
        }

        private void joinEnd(Splice end) {
            other = end;
            end.other = this;
            if (earlyBytes.size() > 0) {
                end.circuit.writeBytes(earlyBytes.toByteArray());
                earlyBytes = new ByteWriter();
            }
        }

        private void addQueuedBytes(int byteCount) {
            queuedBytes += byteCount;
            account.queuedBytes += byteCount;
            totalQueuedBytes += byteCount;
        }

        private void returnCredit() {
            long now = scheduler.getNow();
            long availableMillis = byteBudget.getAvailableMillis(now);
            if (availableMillis > now) {
                creditAlarm.wakeAt(availableMillis);
            } else {
                circuit.consumeBytes(forwardedBytes);
                forwardedBytes = 0;
            }
        }
    }
}
