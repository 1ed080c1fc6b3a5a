package org.dunmore.weft.federation.peer;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Takes dials through TCP and TLS, with timeouts. {@link ConnectionPlanner} decides which start and which are secured. */
final class Dialer {
    /** Ends a probe before TCP repeats its SYN at one second. */
    private static final long SHORT_DIAL_TIMEOUT_MILLIS = 950;

    private static final long LONG_DIAL_TIMEOUT_MILLIS = 3500;
    /** While the round trip is unknown, one dial in this many waits long. */
    private static final int LONG_DIAL_PERIOD = 4;

    /** The limit for each peer, so that frequent retries do not accumulate sockets. */
    private static final int MAX_EXTENDED_DIALS = 3;

    private static final long HANDSHAKE_TIMEOUT_MILLIS = 5000;
    /** A handshake that is abandoned on a congested link has used the link for nothing, so its timeout is long. */
    private static final int HANDSHAKE_TIMEOUT_ROUND_TRIPS = 24;

    /** The longest that a handshake may go on after it has counted as failed. It covers a round trip of 30 s. */
    private static final long MAX_LATE_HANDSHAKE_MILLIS = 35_000;

    /** A successful probe stays open this long, so that a request that it triggers saves a round trip. */
    private static final long PROBE_LINGER_MILLIS = 200;

    /**
     * A connection that has repeated its SYN twice starts with a window of one packet instead of ten. That costs over
     * three round trips, and another dial at most one.
     */
    private static final long MAX_SYN_DELAY_MILLIS = 1500;

    /** Receives the outcomes of dials. */
    interface Listener {
        /** Reports that TCP connected. {@code handshakeCharged} is the value that {@link #startDial} was given. */
        void onAnswered(Peer peer, boolean handshakeCharged);

        void onFailed(Peer peer, long dialStartMillis);
    }

    /** The peer that a completed dial was meant for, the address that it used, and the duration of TLS. */
    record CompletedDial(Peer peer, String address, long handshakeMillis) {}

    private enum Phase {
        CONNECTING,
        /** The dial has failed by its timeout, but {@link DialExtensions} keeps its socket open for a late answer. */
        EXTENDED,
        CONNECTED,
        SECURING,
        /** TLS has failed by its timeout, but may still complete: a proxy that terminates TCP hides the round trip. */
        SECURING_LATE
    }

    private static final class Dial {
        final long id;
        final Peer peer;
        final int addressIndex;
        final String address;
        final long startMillis;
        final boolean handshakeCharged;
        Phase phase = Phase.CONNECTING;
        long securingSinceMillis;
        int roundTripMillis;

        /** How long TLS may take in all, in the phase {@link Phase#SECURING_LATE}. */
        long lateDurationMillis;

        /** Until when an answer is accepted, if that is after the timeout. */
        long endMillis;

        Dial(long id, Peer peer, List<String> addresses, long startMillis, boolean handshakeCharged) {
            this.id = id;
            this.peer = peer;
            this.startMillis = startMillis;
            this.handshakeCharged = handshakeCharged;

            addressIndex = Math.floorMod(peer.addressIndex, addresses.size());
            address = addresses.get(addressIndex);
        }

        /** Returns whether the dial uses a relay although the peer has an address. */
        boolean isFallback() {
            return address.startsWith(Peer.RELAY_ADDRESS_PREFIX)
                    && !peer.getAddresses().isEmpty();
        }

        boolean isUnanswered() {
            return phase == Phase.CONNECTING || phase == Phase.EXTENDED;
        }
    }

    private final Scheduler scheduler;
    private final DialExtensions extensions;
    private final Listener listener;
    private final Long2ObjectOpenHashMap<Dial> dials = new Long2ObjectOpenHashMap<>();
    private final Map<Peer, List<Dial>> dialsByPeer = new HashMap<>();
    private long lastConnectionId;

    Dialer(Scheduler scheduler, DialExtensions extensions, Listener listener) {
        this.extensions = extensions;
        this.scheduler = scheduler;
        this.listener = listener;
    }

    long allocateConnectionId() {
        return ++lastConnectionId;
    }

    @Nullable
    Peer findDialedPeer(long connectionId) {
        Dial dial = dials.get(connectionId);
        return dial == null ? null : dial.peer;
    }

    /** Returns whether {@code peer} has a dial that was answered or, unless {@code ignoresUnanswered}, any dial. */
    boolean hasDial(Peer peer, boolean ignoresUnanswered) {
        for (Dial dial : getDials(peer)) {
            if (!dial.isFallback()
                    && dial.phase != Phase.SECURING_LATE
                    && (!dial.isUnanswered() || (dial.phase == Phase.CONNECTING && !ignoresUnanswered))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the timeout of the next dial of {@code peer}. If {@code expectsQueue}, it allows for a full queue each way. */
    static long getTimeoutMillis(Peer peer, boolean expectsQueue) {
        int dialNumber = peer.dialCount + 1;
        boolean useLongTimeout = (peer.isSeedPlaceholder() && peer.failureCount == 0)
                || (peer.path.getRoundTripMillis() < 0 && dialNumber % LONG_DIAL_PERIOD == 2);
        long pathMillis = peer.hasFailed() && !useLongTimeout
                ? (expectsQueue ? 3 : 1) * peer.path.getUncongestedRoundTripMillis()
                : 3L * peer.path.getRoundTripMillis();
        return Math.max(useLongTimeout ? LONG_DIAL_TIMEOUT_MILLIS : SHORT_DIAL_TIMEOUT_MILLIS, pathMillis);
    }

    /** The dial fails after {@code timeoutMillis}, but accepts an answer for {@code extendedMillis} if that is longer. */
    void startDial(Peer peer, long timeoutMillis, long extendedMillis, boolean handshakeCharged) {
        int addressCount = peer.getDialAddresses().size();
        if (extendedMillis > timeoutMillis && addressCount > 1 && peer.failureCount >= addressCount) {
            // Extensions are periodic, so the rotation could give all of them to one address.
            peer.addressIndex = scheduler.drawRandom(addressCount);
        }
        Dial dial =
                new Dial(allocateConnectionId(), peer, peer.getDialAddresses(), scheduler.getNow(), handshakeCharged);
        dial.endMillis = dial.startMillis + extendedMillis;
        peer.dialCount++;
        openDial(dial, timeoutMillis);
    }

    /** Starts a dial through a relay, unless one is in progress. It delays no direct dial, and its failure is not reported. */
    boolean tryStartFallbackDial(Peer peer) {
        if (getDials(peer).stream().anyMatch(Dial::isFallback)) {
            return false;
        }
        List<String> addresses = List.of(Peer.RELAY_ADDRESS_PREFIX + peer.getName());
        openDial(
                new Dial(allocateConnectionId(), peer, addresses, scheduler.getNow(), true), SHORT_DIAL_TIMEOUT_MILLIS);
        return true;
    }

    private void openDial(Dial dial, long timeoutMillis) {
        dials.put(dial.id, dial);
        getDials(dial.peer).add(dial);
        scheduler.emitEffect(new Effect.Dial(dial.id, dial.address));
        scheduleTimeout(dial, timeoutMillis);
    }

    /** Starts TLS on an answered dial of {@code peer}, if there is one. */
    void secureDial(Peer peer) {
        for (Dial dial : getDials(peer)) {
            if (dial.phase == Phase.CONNECTED) {
                startHandshake(dial, peer.getRoundTripMillis());
            }
        }
    }

    private void startHandshake(Dial dial, int roundTripMillis) {
        dial.phase = Phase.SECURING;
        dial.securingSinceMillis = scheduler.getNow();
        dial.roundTripMillis = roundTripMillis;
        scheduler.emitEffect(new Effect.Secure(dial.id));
        scheduleTimeout(dial, HANDSHAKE_TIMEOUT_MILLIS + (long) HANDSHAKE_TIMEOUT_ROUND_TRIPS * roundTripMillis);
    }

    /** {@code measuredMillis} is 0 if the kernel has no sample, as after a repeated SYN without TCP timestamps. */
    void handleDialed(long connectionId, int measuredMillis) {
        Dial dial = dials.get(connectionId);
        if (dial == null) {
            return;
        }
        if (dial.isFallback()) {
            startHandshake(dial, measuredMillis);
            return;
        }
        long now = scheduler.getNow();
        Peer peer = dial.peer;
        dial.phase = Phase.CONNECTED;
        peer.addressIndex = dial.addressIndex;
        int roundTripMillis = measuredMillis > 0 ? measuredMillis : (int) (now - dial.startMillis);
        if (peer.hasFailed()) {
            long timeoutMillis = Math.max(SHORT_DIAL_TIMEOUT_MILLIS, peer.path.getUncongestedRoundTripMillis());
            extensions.recordRecovery(roundTripMillis > timeoutMillis, roundTripMillis, now);
        }
        peer.recordRoundTrip(roundTripMillis, now);
        long lastSynMillis = now - roundTripMillis;
        boolean reducedWindow =
                peer.hasFailed() && !peer.handshakeFailed && lastSynMillis - dial.startMillis > MAX_SYN_DELAY_MILLIS;
        abortDials(peer, other -> other.isUnanswered() && !(reducedWindow && other.startMillis >= lastSynMillis));
        if (reducedWindow) {
            abortDial(dial);
        } else {
            // The request for a sole contact follows the probes of its site.
            scheduleTimeout(dial, PROBE_LINGER_MILLIS + (peer.hasFailed() ? peer.path.getAnswerTimeoutMillis() : 0));
        }
        listener.onAnswered(peer, dial.handshakeCharged);
    }

    /** Ends a dial whose handshake completed. Returns null if it was aborted. */
    @Nullable
    CompletedDial handleSecured(long connectionId) {
        Dial dial = dials.get(connectionId);
        if (dial == null) {
            return null;
        }
        removeDial(dial);
        if (dial.isFallback() && !dial.peer.isConnected()) {
            dial.peer.recordRoundTrip(dial.roundTripMillis, scheduler.getNow());
        }
        return new CompletedDial(dial.peer, dial.address, scheduler.getNow() - dial.securingSinceMillis);
    }

    void handleClosed(long connectionId) {
        Dial dial = dials.get(connectionId);
        if (dial != null) {
            removeDial(dial);
            reportFailure(dial);
        }
    }

    void abortDials(Peer peer) {
        abortDials(peer, _ -> true);
    }

    private void abortDials(Peer peer, Predicate<Dial> filter) {
        getDials(peer).stream().filter(filter).toList().forEach(this::abortDial);
    }

    private List<Dial> getDials(Peer peer) {
        return dialsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>());
    }

    /** Aborts {@code dial} if it is still in its present phase after {@code timeoutMillis}. */
    private void scheduleTimeout(Dial dial, long timeoutMillis) {
        Phase phase = dial.phase;
        scheduler.scheduleAction(scheduler.getNow() + timeoutMillis, () -> {
            if (dial.phase != phase || !dials.containsKey(dial.id)) {
                return;
            }
            if (phase == Phase.CONNECTING && mayExtend(dial)) {
                reportFailure(dial);
                dial.phase = Phase.EXTENDED;
                scheduleTimeout(dial, dial.endMillis - scheduler.getNow());
            } else if (phase == Phase.SECURING
                    && !dial.isFallback()
                    && timeoutMillis < findLateDurationMillis(dial.peer)) {
                dial.lateDurationMillis = findLateDurationMillis(dial.peer);
                reportFailure(dial);
                dial.phase = Phase.SECURING_LATE;
                scheduleTimeout(dial, dial.lateDurationMillis - timeoutMillis);
            } else {
                abortDial(dial);
                reportFailure(dial);
            }
        });
    }

    /**
     * Returns the longest duration, of {@link #MAX_LATE_HANDSHAKE_MILLIS} and its halves, that no late handshake of {@code peer}
     * has. So they are few, and one that a cut has stalled does not keep another from finishing.
     */
    private long findLateDurationMillis(Peer peer) {
        List<Long> usedMillis =
                getDials(peer).stream().map(dial -> dial.lateDurationMillis).toList();
        long millis = MAX_LATE_HANDSHAKE_MILLIS;
        while (usedMillis.contains(millis)) {
            millis /= 2;
        }
        return millis;
    }

    private boolean mayExtend(Dial dial) {
        return dial.endMillis > scheduler.getNow()
                && getDials(dial.peer).stream()
                                .filter(other -> other.phase == Phase.EXTENDED)
                                .count()
                        < MAX_EXTENDED_DIALS;
    }

    private void reportFailure(Dial dial) {
        if (dial.phase == Phase.EXTENDED || dial.phase == Phase.SECURING_LATE || dial.isFallback()) {
            return;
        }
        Peer peer = dial.peer;
        peer.path.discardPings();
        if (dial.phase == Phase.CONNECTING && peer.connection != null) {
            peer.connection.recordFailedProbe(dial.startMillis);
        }
        boolean outdated = dial.phase == Phase.CONNECTING && peer.lastReachedMillis > dial.startMillis;
        if (dial.phase != Phase.CONNECTED && !outdated && !peer.isConnected()) {
            peer.handshakeFailed |= dial.phase == Phase.SECURING;
            listener.onFailed(peer, dial.startMillis);
        }
    }

    private void abortDial(Dial dial) {
        removeDial(dial);
        scheduler.emitEffect(new Effect.Close(dial.id));
    }

    private void removeDial(Dial dial) {
        getDials(dial.peer).remove(dial);
        dials.remove(dial.id);
    }
}
