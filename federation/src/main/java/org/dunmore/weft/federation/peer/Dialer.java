package org.dunmore.weft.federation.peer;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections on demand, within fixed budgets. A probe is a TCP handshake of about 200 bytes; TLS, which costs
 * about 3,000, follows only if a connection is demanded.
 */
public final class Dialer {
    /** Why a peer should be dialed. A demand lapses unless it is renewed within {@link #LEASE_MILLIS}. */
    public enum Demand {
        /** Measure the distance, or find out whether the peer is back. */
        PROBE,
        /** The same, once a second, because this server joins the two sides of a small room. */
        PARENT_PROBE,
        /** The same, five times a second. Few servers may ask for it, or their probes would fill a slow link. */
        FAST_PROBE,
        /** Connect when the handshake will not compete with a heal. */
        LAZY_CONNECT,
        CONNECT
    }

    public static final long LEASE_MILLIS = 3000;

    /** Ends a probe before TCP repeats its SYN at one second. */
    private static final long SHORT_DIAL_TIMEOUT_MILLIS = 950;

    private static final long LONG_DIAL_TIMEOUT_MILLIS = 3500;
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 5000;

    /** A successful probe stays open this long, so that a demand that it triggers saves a round trip. */
    private static final long PROBE_LINGER_MILLIS = 200;

    private static final long FAST_RETRY_MILLIS = 200;
    private static final long SLOW_RETRY_MILLIS = 2000;
    private static final long METERED_FAST_RETRY_MILLIS = 2500;
    private static final long METERED_SLOW_RETRY_MILLIS = 30_000;
    private static final long SWEEP_INTERVAL_MILLIS = 1000;

    /** The probes that one success over a far link uses up: a pause of ten seconds. */
    private static final int FAR_SUCCESS_COST = 15;

    /** The demands on one peer and its dials in progress. */
    private static final class Target {
        final Peer peer;
        final List<Dial> dials = new ArrayList<>();
        final Map<Demand, Long> leaseEnds = new EnumMap<>(Demand.class);
        long lastDialMillis = Scheduler.DISTANT_PAST;
        int dialCount;
        boolean retryAtOnce;

        Target(Peer peer) {
            this.peer = peer;
        }

        boolean has(Demand demand, long now) {
            return leaseEnds.getOrDefault(demand, Scheduler.DISTANT_PAST) > now;
        }

        boolean isUrgent(long now) {
            return has(Demand.CONNECT, now) || has(Demand.FAST_PROBE, now) || has(Demand.PARENT_PROBE, now);
        }
    }

    private enum Phase {
        CONNECTING,
        CONNECTED,
        SECURING
    }

    private static final class Dial {
        final long id;
        final Target target;
        final long startMillis;
        Phase phase = Phase.CONNECTING;
        long timeoutMillis;
        boolean handshakePaid;

        Dial(long id, Target target, long startMillis) {
            this.id = id;
            this.target = target;
            this.startMillis = startMillis;
        }
    }

    private final Scheduler scheduler;
    private final PeerManager manager;
    private final boolean metered;
    private final Alarm alarm;
    private final Map<Peer, Target> targets = new HashMap<>();
    private final LinkedHashSet<Target> demandedTargets = new LinkedHashSet<>();
    private final Long2ObjectOpenHashMap<Dial> dials = new Long2ObjectOpenHashMap<>();
    private final TokenBucket firstDialBudget = new TokenBucket(30, 60);
    private final TokenBucket nearHandshakeBudget = new TokenBucket(2, 8);
    private final TokenBucket farHandshakeBudget = new TokenBucket(1 / 12.0, 1);
    private final TokenBucket parentRetryBudget = new TokenBucket(1, 2);

    /** Grows while far handshakes time out after TCP connected, which shows that a link is up and congested. */
    private final Backoff congestion = new Backoff(4000, 32_000);

    private final TokenBucket fastRetryBudget;
    private final TokenBucket slowRetryBudget;
    private long nextSweepMillis;

    Dialer(NodeContext context, PeerManager manager) {
        this.scheduler = context.scheduler();
        this.manager = manager;
        metered = context.settings().metered();
        // A failed probe is one SYN of 60 bytes: at most 3.4 kbit/s in all, and 240 bit/s if metered.
        fastRetryBudget = new TokenBucket(metered ? 0.4 : 5, metered ? 1 : 2);
        slowRetryBudget = new TokenBucket(metered ? 0.1 : 1.5, 1);
        alarm = new Alarm(scheduler, this::startDials);
    }

    /** Renews a demand. With a connection in place, it only keeps that from being closed as idle. */
    public void demand(Peer peer, Demand demand) {
        if (peer.connection != null) {
            peer.connection.markUsed();
            return;
        }
        long now = scheduler.getNow();
        Target target = targets.computeIfAbsent(peer, Target::new);
        if (!target.has(demand, now) || !demandedTargets.contains(target)) {
            alarm.wakeNow();
        }
        target.leaseEnds.put(demand, now + LEASE_MILLIS);
        demandedTargets.add(target);
    }

    void handleDialed(long connectionId, int roundTripMillis) {
        Dial dial = dials.get(connectionId);
        if (dial == null) {
            return;
        }
        long now = scheduler.getNow();
        Peer peer = dial.target.peer;
        dial.phase = Phase.CONNECTED;
        peer.recordRoundTrip(roundTripMillis);
        for (Dial other : List.copyOf(dial.target.dials)) {
            if (other.phase == Phase.CONNECTING) {
                abortDial(other);
            }
        }
        if (dial.handshakePaid || peer.handshakeFailed || dial.target.has(Demand.CONNECT, now)) {
            secureDial(dial);
        } else {
            scheduler.schedule(now + PROBE_LINGER_MILLIS, () -> {
                if (dial.phase == Phase.CONNECTED) {
                    abortDial(dial);
                }
            });
        }
        if (!peer.handshakeFailed) {
            dial.target.leaseEnds.remove(Demand.PROBE);
            dial.target.leaseEnds.remove(Demand.PARENT_PROBE);
            dial.target.leaseEnds.remove(Demand.FAST_PROBE);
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

    /** Records contact with {@code peer}. If it was unreachable, a split may have healed, so retry the urgent ones. */
    void recordReached(Peer peer) {
        long now = scheduler.getNow();
        if (peer.failureCount > 0 && now >= nextSweepMillis) {
            nextSweepMillis = now + SWEEP_INTERVAL_MILLIS;
            demandedTargets.forEach(target -> target.retryAtOnce = target.isUrgent(now));
        }
        if (peer.failureCount > 0 && peer.isFar() && !peer.hasShortRoundTrip() && !metered) {
            // Probes cost nothing while a link is down. Once it is up, those of a whole side could fill it.
            slowRetryBudget.spend(
                    now, slowRetryBudget.getAvailableMillis(now) > now + SLOW_RETRY_MILLIS ? 0 : FAR_SUCCESS_COST);
        }
        peer.recordReached(now);
        manager.notifyReachabilityChanged(peer);
        alarm.wakeNow();
    }

    /** Delays the next dial of a peer whose connection just ended. */
    void recordDisconnect(Peer peer) {
        targets.computeIfAbsent(peer, Target::new).lastDialMillis = scheduler.getNow() - scheduler.drawRandom(100);
    }

    private void startDials() {
        long now = scheduler.getNow();
        demandedTargets.removeIf(target ->
                target.peer.isConnected() || target.leaseEnds.values().stream().allMatch(end -> end <= now));
        List<Target> ordered = new ArrayList<>(demandedTargets);
        ordered.sort(Comparator.comparing((Target target) -> !target.isUrgent(now))
                .thenComparingLong(target -> target.lastDialMillis));
        long nextMillis = Scheduler.NEVER;
        for (Target target : ordered) {
            nextMillis = Math.min(nextMillis, advanceTarget(target, now));
        }
        alarm.wakeAt(Math.max(nextMillis, now + 10));
    }

    /** Dials or secures if that is due, and returns when to look again. */
    private long advanceTarget(Target target, long now) {
        Peer peer = target.peer;
        if (peer.getAddresses().isEmpty()) {
            manager.requestDirectory(peer);
            return now + SLOW_RETRY_MILLIS;
        }
        if (peer.protocolFaults.getEndMillis() > now) {
            return peer.protocolFaults.getEndMillis();
        }
        for (Dial dial : target.dials) {
            if (dial.phase == Phase.CONNECTED && target.has(Demand.CONNECT, now)) {
                secureDial(dial);
            }
            if (dial.phase != Phase.CONNECTING || peer.failureCount == 0) {
                return now + FAST_RETRY_MILLIS;
            }
        }
        if (peer.isFar() && now < congestion.getEndMillis() && !target.has(Demand.FAST_PROBE, now)) {
            return congestion.getEndMillis() + scheduler.drawRandom(2000);
        }
        boolean urgent = target.isUrgent(now);
        boolean retry = peer.failureCount > 0;
        boolean lazyHandshake = !retry && !urgent && !target.has(Demand.PROBE, now) && peer.getDistanceClass() >= 0;
        TokenBucket budget;
        if (retry && !target.retryAtOnce) {
            budget = selectRetryBudget(target, now);
        } else if (lazyHandshake) {
            budget = peer.isFar() ? farHandshakeBudget : nearHandshakeBudget;
        } else {
            budget = firstDialBudget;
        }
        long interval = retry && !target.retryAtOnce ? getRetryInterval(peer, urgent) : 0;
        if (target.has(Demand.CONNECT, now) && peer.lastReachedMillis < target.lastDialMillis) {
            interval = Math.max(interval, target.retryAtOnce ? 0 : FAST_RETRY_MILLIS);
        }
        if (now >= target.lastDialMillis + interval && budget.tryAcquire(now)) {
            Dial dial = startDial(target, now);
            dial.handshakePaid = lazyHandshake;
            if (!urgent && (retry || lazyHandshake) && !peer.hasShortRoundTrip() && !metered) {
                budget.spend(now, manager.getLinkShareFactor() - 1);
            }
            if (retry && metered) {
                budget.spend(now, countRepeatedSyns(dial.timeoutMillis));
            }
            return now + FAST_RETRY_MILLIS;
        }
        return Math.max(target.lastDialMillis + interval, budget.getAvailableMillis(now));
    }

    private TokenBucket selectRetryBudget(Target target, long now) {
        if (!target.isUrgent(now)) {
            return slowRetryBudget;
        }
        return metered || target.has(Demand.FAST_PROBE, now) ? fastRetryBudget : parentRetryBudget;
    }

    /** TCP repeats an unanswered SYN after 1, 3, 7, ... seconds. */
    private static int countRepeatedSyns(long timeoutMillis) {
        return 63 - Long.numberOfLeadingZeros(timeoutMillis / 1000 + 1);
    }

    private long getRetryInterval(Peer peer, boolean urgent) {
        if (metered || peer.isMetered()) {
            return urgent ? METERED_FAST_RETRY_MILLIS : METERED_SLOW_RETRY_MILLIS;
        }
        return urgent && !peer.handshakeFailed ? FAST_RETRY_MILLIS : SLOW_RETRY_MILLIS;
    }

    private Dial startDial(Target target, long now) {
        Peer peer = target.peer;
        Dial dial = new Dial(manager.allocateConnectionId(), target, now);
        dials.put(dial.id, dial);
        target.dials.add(dial);
        target.lastDialMillis = now;
        target.retryAtOnce = false;
        List<String> addresses = peer.getAddresses();
        scheduler.emit(new Effect.Dial(dial.id, addresses.get(peer.failureCount % addresses.size())));
        // Some dials wait long, in case the path has become slower than the last measurement.
        boolean patient = ++target.dialCount % 8 == 0 || (peer.roundTripMillis < 0 && target.dialCount % 4 == 2);
        long pathMillis =
                peer.failureCount > 0 && !patient ? 3L * peer.minRoundTripMillis / 2 : 3L * peer.roundTripMillis;
        dial.timeoutMillis = Math.max(patient ? LONG_DIAL_TIMEOUT_MILLIS : SHORT_DIAL_TIMEOUT_MILLIS, pathMillis);
        failAfter(dial, Phase.CONNECTING, dial.timeoutMillis);
        return dial;
    }

    private void secureDial(Dial dial) {
        dial.phase = Phase.SECURING;
        scheduler.emit(new Effect.Secure(dial.id));
        // A handshake that is abandoned on a congested link has used the link for nothing, so a far one waits long.
        Peer peer = dial.target.peer;
        failAfter(
                dial,
                Phase.SECURING,
                HANDSHAKE_TIMEOUT_MILLIS + (peer.handshakeFailed ? 32L : 12L) * peer.getRoundTripMillis());
    }

    private void failAfter(Dial dial, Phase phase, long timeoutMillis) {
        scheduler.schedule(scheduler.getNow() + timeoutMillis, () -> {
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
            boolean timedOut = scheduler.getNow() - dial.startMillis > HANDSHAKE_TIMEOUT_MILLIS;
            if (dial.phase == Phase.SECURING
                    && timedOut
                    && !peer.hasShortRoundTrip()
                    && scheduler.getNow() >= congestion.getEndMillis()
                    && peer.roundTripMillis > 3 * peer.minRoundTripMillis / 2) {
                congestion.recordFailure(scheduler.getNow());
            }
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
            scheduler.emit(new Effect.Close(dial.id));
        }
    }

    private boolean removeDial(Dial dial) {
        dial.target.dials.remove(dial);
        return dials.remove(dial.id) != null;
    }
}
