package org.dunmore.weft.federation.peer;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections on demand, within fixed budgets. A probe is a TCP handshake of about 200 bytes; TLS, which costs
 * about 3,000, follows only if a connection is demanded.
 */
public final class Dialer {
    /** Why a peer should be dialed. A demand lapses unless it is renewed within {@link #LEASE_MILLIS}. Probes come first. */
    public enum Demand {
        /** Find out whether a peer that others can reach is back for this server too. That is not urgent. */
        RECHECK,
        /** Measure the distance, or find out whether the peer is back. */
        PROBE,
        /** The same, once a second, because this server joins the two sides of a small room. */
        PARENT_PROBE,
        /** The same, five times a second. Few servers may ask for it, or their probes would fill a slow link. */
        FAST_PROBE,
        /** The same, twenty times a second, because a large gap is growing and a probe crosses no slow link. */
        GAP_PROBE,
        /** Connect when the handshake will not compete with a heal. */
        LAZY_CONNECT,
        CONNECT
    }

    public static final long LEASE_MILLIS = 3000;

    /** Ends a probe before TCP repeats its SYN at one second. */
    private static final long SHORT_DIAL_TIMEOUT_MILLIS = 950;

    private static final long LONG_DIAL_TIMEOUT_MILLIS = 3500;
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 5000;
    /** A handshake that is abandoned on a congested link has used the link for nothing, so a far one waits long. */
    private static final int HANDSHAKE_TIMEOUT_ROUND_TRIPS = 24;

    /** A successful probe stays open this long, so that a demand that it triggers saves a round trip. */
    private static final long PROBE_LINGER_MILLIS = 200;

    /**
     * A connection that has repeated its SYN twice starts with a window of one packet instead of ten. That costs over
     * three round trips, and another dial at most one.
     */
    private static final long MAX_SYN_DELAY_MILLIS = 1500;

    private static final long SWEEP_INTERVAL_MILLIS = 1000;
    /** One dial in this many waits long, in case the path has become slower than the last measurement. */
    private static final int LONG_DIAL_PERIOD = 8;

    private enum Phase {
        CONNECTING,
        CONNECTED,
        SECURING
    }

    private static final class Dial {
        final long id;
        final DialTarget target;
        final long startMillis;
        final boolean handshakeCharged;
        Phase phase = Phase.CONNECTING;

        Dial(long id, DialTarget target, long startMillis, boolean handshakeCharged) {
            this.handshakeCharged = handshakeCharged;
            this.id = id;
            this.target = target;
            this.startMillis = startMillis;
        }
    }

    private final Scheduler scheduler;
    private final PeerManager manager;
    private final DialBudgets budgets;
    private final Alarm alarm;
    private final Map<Peer, DialTarget> targets = new HashMap<>();
    private final LinkedHashSet<DialTarget> demandedTargets = new LinkedHashSet<>();
    private final Long2ObjectOpenHashMap<Dial> dials = new Long2ObjectOpenHashMap<>();
    private final Map<Peer, List<Dial>> dialsByPeer = new HashMap<>();
    private long nextSweepMillis;

    Dialer(NodeContext context, PeerManager manager) {
        this.scheduler = context.scheduler();
        this.manager = manager;
        budgets = new DialBudgets(manager, context.settings().metered());
        alarm = new Alarm(scheduler, this::startDials);
    }

    /** Renews a demand. With a connection in place, it only keeps that from being closed as idle. */
    public void renewDemand(Peer peer, Demand demand) {
        if (peer.connection != null) {
            peer.connection.markUsed();
            return;
        }
        long now = scheduler.getNow();
        DialTarget target = targets.computeIfAbsent(peer, DialTarget::new);
        if (!target.hasDemand(demand, now) || !demandedTargets.contains(target)) {
            alarm.wakeNow();
        }
        target.renewDemand(demand, now);
        demandedTargets.add(target);
    }

    /** {@code measuredMillis} is 0 if the kernel has no sample, as after a repeated SYN without TCP timestamps. */
    void handleDialed(long connectionId, int measuredMillis) {
        Dial dial = dials.get(connectionId);
        if (dial == null) {
            return;
        }
        long now = scheduler.getNow();
        Peer peer = dial.target.peer;
        dial.phase = Phase.CONNECTED;
        int roundTripMillis = measuredMillis > 0 ? measuredMillis : (int) (now - dial.startMillis);
        peer.recordRoundTrip(roundTripMillis);
        long lastSynMillis = now - roundTripMillis;
        boolean reducedWindow = peer.failureCount > 0
                && !peer.handshakeFailed
                && lastSynMillis - dial.startMillis > MAX_SYN_DELAY_MILLIS;
        for (Dial other : List.copyOf(getDials(peer))) {
            if (other.phase == Phase.CONNECTING && !(reducedWindow && other.startMillis >= lastSynMillis)) {
                abortDial(other);
            }
        }
        if (reducedWindow) {
            abortDial(dial);
        } else if (dial.handshakeCharged || peer.handshakeFailed || dial.target.hasDemand(Demand.CONNECT, now)) {
            secureDial(dial);
        } else {
            scheduler.scheduleAction(now + PROBE_LINGER_MILLIS, () -> {
                if (dial.phase == Phase.CONNECTED) {
                    abortDial(dial);
                }
            });
        }
        if (!peer.handshakeFailed) {
            dial.target.endProbes();
            recordReached(peer);
        }
    }

    /** Ends a dial whose handshake completed, and returns the peer that it was meant for. */
    @Nullable
    Peer handleSecured(long connectionId) {
        Dial dial = dials.get(connectionId);
        if (dial == null) {
            return null;
        }
        removeDial(dial);
        return dial.target.peer;
    }

    void handleClosed(long connectionId) {
        Dial dial = dials.get(connectionId);
        if (dial != null) {
            removeDial(dial);
            recordFailure(dial);
        }
    }

    /** Records a new connection, and ends the dials that would replace it. */
    void recordConnected(Peer peer) {
        List.copyOf(getDials(peer)).forEach(this::abortDial);
        recordReached(peer);
    }

    /** Records contact with {@code peer}. If it was unreachable, a split may have healed, so retry the urgent ones. */
    private void recordReached(Peer peer) {
        long now = scheduler.getNow();
        if (peer.failureCount > 0 && now >= nextSweepMillis) {
            nextSweepMillis = now + SWEEP_INTERVAL_MILLIS;
            demandedTargets.forEach(target -> target.retryAtOnce = target.isUrgent(now));
        }
        budgets.recordReached(peer, now);
        peer.recordReached(now);
        manager.notifyReachabilityChanged(peer);
        alarm.wakeNow();
    }

    /** Delays the next dial of a peer whose connection just ended. */
    void recordDisconnect(Peer peer) {
        targets.computeIfAbsent(peer, DialTarget::new).lastDialMillis = scheduler.getNow() - scheduler.drawRandom(100);
    }

    private void startDials() {
        long now = scheduler.getNow();
        demandedTargets.removeIf(target -> target.peer.isConnected() || !target.hasAnyDemand(now));
        List<DialTarget> ordered = new ArrayList<>(demandedTargets);
        ordered.sort(Comparator.comparing((DialTarget target) -> !target.isUrgent(now))
                .thenComparingLong(target -> target.lastDialMillis));
        long nextMillis = Scheduler.NEVER;
        for (DialTarget target : ordered) {
            nextMillis = Math.min(nextMillis, advanceTarget(target, now));
        }
        alarm.wakeAt(Math.max(nextMillis, now + 10));
    }

    /** Dials or secures if that is due, and returns when to look again. */
    private long advanceTarget(DialTarget target, long now) {
        Peer peer = target.peer;
        if (peer.getDialAddresses().isEmpty()) {
            manager.requestDirectory(peer);
            return now + DialBudgets.SLOW_RETRY_MILLIS;
        }
        if (peer.protocolFaults.getEndMillis() > now) {
            return peer.protocolFaults.getEndMillis();
        }
        for (Dial dial : getDials(peer)) {
            if (dial.phase == Phase.CONNECTED && target.hasDemand(Demand.CONNECT, now)) {
                secureDial(dial);
            }
            if (dial.phase != Phase.CONNECTING || peer.failureCount == 0) {
                return now + DialBudgets.FAST_RETRY_MILLIS;
            }
        }
        long dueMillis = budgets.getDueMillis(target, now);
        if (now < dueMillis) {
            return dueMillis;
        }
        startDial(target, now);
        return now + DialBudgets.getUrgentRetryMillis(target, now);
    }

    private void startDial(DialTarget target, long now) {
        Peer peer = target.peer;
        Dial dial = new Dial(manager.allocateConnectionId(), target, now, target.isLazyHandshake(now));
        target.dialCount++;
        long timeoutMillis = getDialTimeoutMillis(target);
        budgets.chargeDial(target, timeoutMillis, now);
        dials.put(dial.id, dial);
        getDials(peer).add(dial);
        target.lastDialMillis = now;
        target.retryAtOnce = false;
        List<String> addresses = peer.getDialAddresses();
        scheduler.emitEffect(new Effect.Dial(dial.id, addresses.get(peer.failureCount % addresses.size())));
        failAfter(dial, Phase.CONNECTING, timeoutMillis);
    }

    private long getDialTimeoutMillis(DialTarget target) {
        Peer peer = target.peer;
        boolean useLongTimeout = target.dialCount % LONG_DIAL_PERIOD == 0
                || (peer.path.getRoundTripMillis() < 0 && target.dialCount % (LONG_DIAL_PERIOD / 2) == 2);
        long pathMillis = peer.failureCount > 0 && !useLongTimeout
                ? peer.getUncongestedRoundTripMillis()
                : 3L * peer.path.getRoundTripMillis();
        return Math.max(useLongTimeout ? LONG_DIAL_TIMEOUT_MILLIS : SHORT_DIAL_TIMEOUT_MILLIS, pathMillis)
                + (peer.hasShortRoundTrip() ? 0 : manager.getMaxCongestionMillis());
    }

    private List<Dial> getDials(Peer peer) {
        return dialsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>());
    }

    private void secureDial(Dial dial) {
        dial.phase = Phase.SECURING;
        scheduler.emitEffect(new Effect.Secure(dial.id));
        failAfter(
                dial,
                Phase.SECURING,
                HANDSHAKE_TIMEOUT_MILLIS
                        + (long) HANDSHAKE_TIMEOUT_ROUND_TRIPS * dial.target.peer.getRoundTripMillis());
    }

    private void failAfter(Dial dial, Phase phase, long timeoutMillis) {
        scheduler.scheduleAction(scheduler.getNow() + timeoutMillis, () -> {
            if (dial.phase == phase && dials.containsKey(dial.id)) {
                abortDial(dial);
                recordFailure(dial);
            }
        });
    }

    private void recordFailure(Dial dial) {
        Peer peer = dial.target.peer;
        boolean outdated = dial.phase == Phase.CONNECTING && peer.lastReachedMillis > dial.startMillis;
        if (dial.phase != Phase.CONNECTED && !outdated && !peer.isConnected()) {
            peer.handshakeFailed |= dial.phase == Phase.SECURING;
            peer.recordFailure(scheduler.getWallMillis());
            if (peer.failureCount == 1) {
                manager.notifyReachabilityChanged(peer);
            }
        }
        alarm.wakeNow();
    }

    private void abortDial(Dial dial) {
        if (removeDial(dial)) {
            scheduler.emitEffect(new Effect.Close(dial.id));
        }
    }

    private boolean removeDial(Dial dial) {
        getDials(dial.target.peer).remove(dial);
        return dials.remove(dial.id) != null;
    }
}
