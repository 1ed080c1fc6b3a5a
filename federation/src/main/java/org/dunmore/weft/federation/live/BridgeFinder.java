package org.dunmore.weft.federation.live;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.ConnectionPlanner;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;

/**
 * Looks for members that this server can reach although its tree does not (docs/internals/connections.md#bridges). That happens
 * when a cut is not transitive, when a relay withholds, and when a member has lost its disk. A lazy link to one such
 * member at a time repairs it.
 */
final class BridgeFinder {

    /** After a heal the tree joins up by itself, in a few round trips. Bridges must not race it over the healed link. */
    private static final int TREE_REPAIR_PERIODS = 3;

    private final Scheduler scheduler;
    private final ConnectionPlanner planner;
    private final DialRequests dials;
    private final RoomReplica replica;
    private final PresenceMap presence;
    private final double jitter;
    private @Nullable Peer bridge;
    private long bridgeEndMillis;

    BridgeFinder(
            Scheduler scheduler,
            ConnectionPlanner planner,
            DialRequests dials,
            RoomReplica replica,
            PresenceMap presence) {
        this.scheduler = scheduler;
        this.planner = planner;
        this.dials = dials;
        this.replica = replica;
        this.presence = presence;
        jitter = scheduler.drawFraction();
    }

    @Nullable
    Peer getBridge() {
        return bridge;
    }

    /** Probes absent and unreachable members, and chooses the bridge. Returns when to call again. */
    long updateBridge(long now) {
        List<Peer> members = replica.getMembers();
        List<Peer> candidates = new ArrayList<>();
        long nextMillis = searchAbsentMembers(candidates, now);
        if (members.stream().anyMatch(member -> contradictsPresence(member) && isPresent(member))) {
            RemoteSites.groupMembers(members).forEach(site -> verifyPresentMembers(site, candidates));
            verifyPresentMembers(
                    members.stream().filter(member -> !member.isShared()).toList(), candidates);
        } else if (presence.getAbsences().isEmpty()) {
            bridge = null;
            return Scheduler.NEVER;
        }
        candidates.removeIf(replica::isSuspended);
        if (bridge == null || !candidates.contains(bridge) || (now >= bridgeEndMillis && !isFetchingGap(bridge))) {
            bridge = selectBridge(candidates);
            bridgeEndMillis = now + (bridge == null ? 0 : 3 * getTreeRepairMillis(bridge));
        }
        if (bridge != null) {
            // On a full link the tree's own handshakes are paced, and a bridge would only delay them.
            // A relay's route to a member that the cut has taken is stale, and an urgent dial would seek other relays.
            boolean relayed = bridge.isOverWan() && bridge.getAddresses().isEmpty();
            boolean optional = !bridge.isSoleContact() && (relayed || isPresent(bridge) || planner.isLinkFull(bridge));
            dials.requestConnection(bridge, optional ? DialPriority.FIRST_LAZY : DialPriority.REQUIRED);
            if (optional && !bridge.isConnected()) {
                dials.prioritizePeer(bridge);
            }
        }
        return bridge != null && now < bridgeEndMillis ? Math.min(nextMillis, bridgeEndMillis) : nextMillis;
    }

    /** A fetch of live events continues without the bridge, and its lease of up to 300 s would delay the other candidates. */
    private boolean isFetchingGap(Peer member) {
        return replica.getLink(member).getSubscription().isFetching() && replica.isGapReported();
    }

    /** Prefers the {@code candidates} that have no lazy or eager link. Beside a large gap, a further link would only bring copies. */
    private @Nullable Peer selectBridge(List<Peer> candidates) {
        List<Peer> unlinked = candidates.stream()
                .filter(member -> !member.isConnected()
                        || replica.getLink(member).getState().getMode() == LinkMode.NONE)
                .toList();

        List<Peer> options = unlinked.isEmpty() || replica.isGapReported() ? candidates : unlinked;
        return options.isEmpty() ? null : options.get(scheduler.drawRandom(options.size()));
    }

    /**
     * Probes the absent members, and adds those to {@code candidates} that have answered long enough ago. Returns when the
     * next probe or candidate is due.
     */
    private long searchAbsentMembers(List<Peer> candidates, long now) {
        long nextMillis = Scheduler.NEVER;
        for (var entry : presence.getAbsences().entrySet()) {
            Peer member = entry.getKey();
            long sinceMillis = entry.getValue().sinceMillis();
            Connection connection = member.getConnection();
            if (connection != null && !member.isMetered() && !connection.wasHeardSince(sinceMillis)) {
                // The cut may have taken this connection too, and a quiet room would notice that only at its next
                // event. But a new member is absent only until it has found a parent.
                long pingMillis = sinceMillis + (entry.getValue().followsJoin() ? getTreeRepairMillis(member) : 0);
                if (now >= pingMillis) {
                    connection.checkAlive(0);
                } else {
                    nextMillis = Math.min(nextMillis, pingMillis);
                }
            }
            boolean reached = wasReachedSince(member, sinceMillis);
            long dueMillis = reached && !member.isSoleContact()
                    ? Math.max(sinceMillis, member.getReachableSinceMillis()) + getDelayMillis(member)
                    : sinceMillis + member.getHandshakePeriodMillis();
            if (now < dueMillis && !member.equals(bridge)) {
                nextMillis = Math.min(nextMillis, dueMillis);
            } else if (reached) {
                candidates.add(member);
            } else {
                dials.requestProbe(member, DialPriority.SEARCH);
            }
        }
        return nextMillis;
    }

    /**
     * A hostile neighbor can report any member as present. So if some present members of {@code site} are unreachable, this
     * probes the others. It adds to {@code candidates} those that answer while at least as many keep failing.
     */
    private void verifyPresentMembers(List<Peer> site, List<Peer> candidates) {
        List<Peer> present = site.stream().filter(this::isPresent).toList();
        List<Peer> failed = present.stream().filter(this::contradictsPresence).toList();
        if (failed.isEmpty()) {
            return;
        }
        long outageMillis =
                failed.stream().mapToLong(Peer::getUnreachableSinceMillis).max().orElseThrow();
        List<Peer> reached = new ArrayList<>();
        for (Peer member : present) {
            if (wasReachedSince(member, outageMillis)) {
                reached.add(member);
            } else if (isCheapToProbe(member)) {
                dials.requestProbe(member, DialPriority.SEARCH);
            }
        }
        // If the cut divides the site, only a member that failed too is likely to be on its other side.
        List<Peer> recovered = reached.stream()
                .filter(member -> member.getRecoveredMillis() > outageMillis)
                .toList();
        List<Peer> exceptions = recovered.isEmpty() ? reached : recovered;
        for (Peer member : exceptions) {
            long sinceMillis = Math.max(outageMillis, member.getReachableSinceMillis());
            long failedCount = failed.stream()
                    .filter(other -> other.getLastFailedAttemptMillis() > sinceMillis)
                    .count();
            if (failedCount >= exceptions.size()) {
                candidates.add(member);
            }
        }
    }

    private boolean isPresent(Peer member) {
        return !presence.getAbsences().containsKey(member);
    }

    private static boolean wasReachedSince(Peer member, long millis) {
        return member.isConnected() || (!member.isUnreachable() && member.getLastReachedMillis() >= millis);
    }

    /** Failures from the split would make every server probe every returned member while the gaps cross. */
    private boolean contradictsPresence(Peer member) {
        return member.isUnreachable() && isCheapToProbe(member) && !planner.hasFailedBeforeHeal(member);
    }

    private static boolean isCheapToProbe(Peer member) {
        return !member.isMetered() && !member.getAddresses().isEmpty();
    }

    /** Returns the time within which a tree reaches {@code member} once that is reachable. */
    private static long getTreeRepairMillis(Peer member) {
        return TREE_REPAIR_PERIODS * member.getHandshakePeriodMillis();
    }

    private long getDelayMillis(Peer member) {
        return getTreeRepairMillis(member) + presence.getTurnMillis(member, jitter);
    }
}
