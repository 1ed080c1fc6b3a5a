package org.dunmore.weft.federation.fanout;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Looks for members that this server can reach although its tree does not. That happens when a cut is not transitive,
 * when a relay withholds, and when a member has lost its disk. A lazy link to one such member at a time repairs it.
 */
final class BridgeFinder {
    private static final long POLL_MILLIS = 500;
    private static final long PROBE_DELAY_MILLIS = 1000;
    private static final long BRIDGE_MILLIS = 4000;

    // After a heal the tree joins up by itself, in a few round trips. Bridges must not race it over the healed link.
    private static final long NEAR_HOLD_OFF_MILLIS = 1500;
    private static final long FAR_HOLD_OFF_MILLIS = 4000;

    /** A member that is in the tree but failed a dial is probed again after this long, so that the tree can improve. */
    private static final long STALE_FAILURE_MILLIS = 20_000;

    private final Scheduler scheduler;
    private final Dialer dialer;
    private final RoomReplica replica;
    private final PresenceMap presence;
    private final double jitter;
    private @Nullable Peer bridge;
    private long bridgeEndMillis;

    BridgeFinder(Scheduler scheduler, Dialer dialer, RoomReplica replica, PresenceMap presence) {
        this.scheduler = scheduler;
        this.dialer = dialer;
        this.replica = replica;
        this.presence = presence;
        jitter = scheduler.drawFraction();
    }

    @Nullable
    Peer getBridge() {
        return bridge;
    }

    /** Probes absent members and chooses the bridge. Returns when to call again. */
    long updateBridge(long now) {
        List<Peer> reachable = new ArrayList<>();
        presence.getAbsences().forEach((member, absence) -> {
            if (now - absence.sinceMillis() < PROBE_DELAY_MILLIS || replica.isSuspended(member)) {
                return;
            }
            if (!member.isConnected()
                    && (member.isUnreachable() || member.getLastReachedMillis() < absence.sinceMillis())) {
                dialer.renewDemand(member, Dialer.Demand.PROBE);
            } else if (now - Math.max(absence.sinceMillis(), member.getReachableSinceMillis())
                    >= getHoldOffMillis(member)) {
                reachable.add(member);
            }
        });
        if (bridge == null
                || !reachable.contains(bridge)
                || (now >= bridgeEndMillis
                        && !replica.getLink(bridge).getSubscription().isFetching())) {
            bridge = reachable.isEmpty() ? null : reachable.get(scheduler.drawRandom(reachable.size()));
            bridgeEndMillis = now + BRIDGE_MILLIS * (bridge != null && bridge.isShared() ? 4 : 1);
        }
        if (bridge != null && (bridge.isConnected() || !isGapArriving(now))) {
            dialer.renewDemand(bridge, Dialer.Demand.CONNECT);
        }
        return Math.min(
                probeStaleFailures(now), presence.getAbsences().isEmpty() ? Scheduler.NEVER : now + POLL_MILLIS);
    }

    /** Returns whether another server has found a source for this side, whose gap should cross the link alone. */
    private boolean isGapArriving(long now) {
        return now - replica.getLastBulkMillis() < BRIDGE_MILLIS;
    }

    private long probeStaleFailures(long now) {
        long dueMillis = presence.getLastChangeMillis() + STALE_FAILURE_MILLIS;
        if (now < dueMillis) {
            return dueMillis;
        }
        List<Peer> failed = replica.getMembers().stream()
                .filter(member -> member.isUnreachable()
                        && !presence.getAbsences().containsKey(member)
                        && !member.isMetered()
                        && !member.getAddresses().isEmpty())
                .toList();
        // All servers of a side probe all of the other side, which must not compete with a gap for the healed link.
        if (!failed.isEmpty() && now - replica.getLastBulkMillisOfAnyRoom() >= STALE_FAILURE_MILLIS) {
            failed.forEach(member -> dialer.renewDemand(member, Dialer.Demand.RECHECK));
        }
        return failed.isEmpty() ? Scheduler.NEVER : now + Dialer.LEASE_MILLIS;
    }

    private long getHoldOffMillis(Peer member) {
        return (member.isShared() ? FAR_HOLD_OFF_MILLIS + 8L * member.getRoundTripMillis() : NEAR_HOLD_OFF_MILLIS)
                + presence.getTurnMillis(member, jitter);
    }
}
