package org.dunmore.weft.federation.live;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;

/**
 * Checks the one edge on which a room's tree crosses a healed cut, with lazy links from the first two members of a side
 * to members that have returned. They are urgent on a side that wrote during the split and has received nothing since.
 * A silent side needs none that are, because the other side knows whether it wrote.
 */
final class HealCheck {
    private static final int CHECKERS_PER_SIDE = 2;

    /** How long the link stays lazy. It is P4's bound. */
    private static final long DURATION_MILLIS = 60_000;

    /** The connections of lazy links outlast a shorter absence. Returns within this time belong to one heal. */
    private static final long MIN_ABSENCE_MILLIS = 5000;

    /** An event that was stored this long before an absence began may not have crossed the cut. */
    private static final long DETECTION_MILLIS = 15_000;

    private record LogSample(int length, long lastAppendMillis, long timeMillis) {}

    private final RoomReplica replica;
    private final DialRequests dials;
    private final RoomTopology topology;
    private final RelayPenalties penalties;
    private final ParentSelector selector;
    private final boolean metered;
    private Set<String> returnedNames = Set.of();

    /** The former targets that failed, or announced nothing. */
    private Set<Peer> rejectedTargets = Set.of();

    private Map<Peer, PresenceMap.Absence> absences = Map.of();
    private long startMillis = Scheduler.DISTANT_PAST;
    private int lengthBeforeHeal;
    private boolean wroteDuringSplit;
    private @Nullable Peer target;
    private long targetSinceMillis;

    // Events can arrive before the report that their origin has returned, so the heal starts at an earlier length.
    private LogSample olderSample = new LogSample(0, Scheduler.DISTANT_PAST, Scheduler.DISTANT_PAST);
    private LogSample newerSample = olderSample;

    HealCheck(
            RoomReplica replica,
            DialRequests dials,
            RoomTopology topology,
            RelayPenalties penalties,
            ParentSelector selector,
            boolean metered) {
        this.replica = replica;
        this.dials = dials;
        this.topology = topology;
        this.penalties = penalties;
        this.selector = selector;
        this.metered = metered;
    }

    /** Returns the returned member to which this server keeps a lazy link. */
    @Nullable
    Peer getTarget() {
        return target;
    }

    /** Returns since when the tree has claimed to reach {@code peer} without delivering its side's events, or {@code now}. */
    long getOverdueSinceMillis(Peer peer, long now) {
        return now - startMillis <= DURATION_MILLIS
                        && hasReturned(peer)
                        && !replica.isGapReported()
                        && !hasStoredReturnedEvent()
                ? startMillis
                : now;
    }

    /** Updates the target and requests its link. Returns when to call again. */
    long updateCheck(Map<Peer, PresenceMap.Absence> currentAbsences, long now) {
        recordReturns(currentAbsences, now);
        if (now - startMillis > DURATION_MILLIS) {
            target = null;
            return Scheduler.NEVER;
        }
        if (streamHigherMembers(now)
                        .filter(member -> !hasReturned(member))
                        .limit(CHECKERS_PER_SIDE)
                        .count()
                == CHECKERS_PER_SIDE) {
            target = null;
            return Scheduler.NEVER;
        }
        if (target != null && hasFailed(target, now)) {
            rejectedTargets.add(target);
        }
        if (target == null || !target.isConnected() || !isEligible(target, now)) {
            selectTarget(now);
        }
        if (target == null) {
            return Scheduler.NEVER;
        }
        long urgentMillis =
                startMillis + (1L + (long) rejectedTargets.size() * rejectedTargets.size()) * target.getPeriodMillis();
        if (now >= urgentMillis && isUrgent(target)) {
            dials.requestConnection(target, DialPriority.REQUIRED);
        } else if (streamHigherMembers(now)
                .findFirst()
                .filter(this::hasReturned)
                .isPresent()) {
            // A relay may deliver some events and withhold the rest. The side without the root checks that.
            dials.requestConnection(target, DialPriority.FIRST_LAZY);
        }
        return now < urgentMillis ? urgentMillis : Scheduler.NEVER;
    }

    private Stream<Peer> streamHigherMembers(long now) {
        return topology.getRanking().listMembersAboveSelf().stream()
                .filter(member -> !absences.containsKey(member) && !penalties.isDemoted(member, now));
    }

    private void recordReturns(Map<Peer, PresenceMap.Absence> currentAbsences, long now) {
        if (!currentAbsences.equals(absences)) {
            absences.forEach((member, absence) -> {
                if (!currentAbsences.containsKey(member) && now - absence.sinceMillis() >= MIN_ABSENCE_MILLIS) {
                    recordReturn(member, now);
                    wroteDuringSplit |= newerSample.lastAppendMillis > absence.sinceMillis() - DETECTION_MILLIS;
                }
            });
        }
        absences = currentAbsences;
        if (now - newerSample.timeMillis >= MIN_ABSENCE_MILLIS / 3) {
            olderSample = newerSample;
            newerSample = new LogSample(replica.getRoom().getLength(), replica.getLastAppendMillis(), now);
        }
    }

    private void recordReturn(Peer member, long now) {
        if (now - startMillis > MIN_ABSENCE_MILLIS) {
            startMillis = now;
            lengthBeforeHeal = olderSample.length;
            wroteDuringSplit = false;
            returnedNames = new HashSet<>();
            rejectedTargets = new HashSet<>();
            target = null;
        }
        returnedNames.add(member.getName());
    }

    private boolean hasReturned(Peer member) {
        return returnedNames.contains(member.getName());
    }

    private boolean hasFailed(Peer peer, long now) {
        Connection connection = peer.getConnection();
        if (connection == null) {
            return peer.getLastFailedAttemptMillis() >= targetSinceMillis + peer.getPeriodMillis();
        }
        return now - Math.max(targetSinceMillis, connection.getOpenedMillis()) > peer.getPeriodMillis()
                && !replica.getLink(peer).getState().hasAnnouncedSince(connection.getOpenedMillis());
    }

    private boolean isEligible(Peer member, long now) {
        return hasReturned(member)
                && !absences.containsKey(member)
                && !rejectedTargets.contains(member)
                && !penalties.isDemoted(member, now)
                && getLinkMode(member) != LinkMode.EAGER;
    }

    private LinkMode getLinkMode(Peer member) {
        return member.isConnected() ? replica.getLink(member).getState().getMode() : LinkMode.NONE;
    }

    /** Prefers an existing lazy link, then an existing connection, then a neighbor, and then the highest rank. */
    private void selectTarget(long now) {
        Peer selected = topology.getRanking().getRankedMembers().stream()
                .filter(member -> isEligible(member, now))
                .min(Comparator.comparing((Peer member) -> getLinkMode(member) != LinkMode.LAZY)
                        .thenComparing(member -> !member.isConnected())
                        .thenComparing(member -> selector.getLinkMode(member) == LinkMode.NONE))
                .orElse(null);
        if (!Objects.equals(selected, target)) {
            target = selected;
            targetSinceMillis = now;
        }
    }

    private boolean isUrgent(Peer peer) {
        return wroteDuringSplit && !peer.isConnected() && !metered && !peer.isMetered() && !hasStoredReturnedEvent();
    }

    /** A tree neighbor's own events do not show that it relays those of others. */
    private boolean hasStoredReturnedEvent() {
        Set<String> relayedNames = new HashSet<>(returnedNames);
        replica.getActiveLinks().stream()
                .filter(link -> link.getState().isEager())
                .forEach(link -> relayedNames.remove(link.getPeer().getName()));
        return replica.getRoom().getChains().getOrigins().stream()
                .anyMatch(origin -> origin.getLatestBranch().getHeadPosition() >= lengthBeforeHeal
                        && relayedNames.contains(origin.getCertificate().name()));
    }
}
