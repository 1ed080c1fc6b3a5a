package org.dunmore.weft.federation.live;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Which members a room's tree reaches. Each eager link reports the members on its far side; reports are only hints. */
final class PresenceMap {
    private static final long SEND_INTERVAL_MILLIS = 100;

    /** Since when a member has been out of the tree, by both clocks, and whether it has been since this server learned of its join. */
    record Absence(long sinceMillis, long sinceWallMillis, boolean followsJoin) {}

    private final Scheduler scheduler;
    private final RoomReplica replica;
    private final int ownHash;
    private Map<RoomLink, Set<Integer>> reports = Map.of();
    private List<Peer> members = List.of();
    private int[] memberHashes = {};
    private Map<Peer, Absence> absences = Map.of();

    private long lastChangeMillis = Scheduler.DISTANT_PAST;

    PresenceMap(Scheduler scheduler, RoomReplica replica, Peer self) {
        this.scheduler = scheduler;
        this.replica = replica;
        ownHash = getHash(self);
    }

    /** Returns whether {@code member} is in a quarter or more of the room that has been absent for some time. */
    boolean isCutOff(Peer member, long now) {
        Absence absence = 4 * absences.size() >= members.size() ? absences.get(member) : null;
        return absence != null && now - absence.sinceMillis >= ParentSelector.SETTLE_MILLIS;
    }

    Map<Peer, Absence> getAbsences() {
        return absences;
    }

    /**
     * Returns how long to wait before repairing a gap from the absent {@code member}, for a random {@code fraction}. Every
     * present server may be about to do the same. The expected number of those that have started doubles with each turn,
     * so one starts at once if many can, and the only one that can waits a few turns.
     */
    long getTurnMillis(Peer member, double fraction) {
        int presentCount = members.size() + 1 - absences.size();
        double turnCount = StrictMath.log1p(fraction * presentCount) / StrictMath.log(2);
        return (long) (turnCount * member.getHandshakePeriodMillis());
    }

    /** Passes on changed reports, and returns when to call again. */
    long updateReports(long now) {
        Map<RoomLink, Set<Integer>> currentReports = new LinkedHashMap<>(0);
        for (RoomLink link : replica.getActiveLinks()) {
            if (link.getState().isEager() && replica.isMember(link.getPeer().getName())) {
                currentReports.put(
                        link,
                        link.getState().isSuspended()
                                        || !(link.getState().isTreeEdge()
                                                || link.getSubscription().isFetching())
                                ? Set.of()
                                : link.getState().getPresence());
            }
        }
        if (!currentReports.equals(reports) || !members.equals(replica.getMembers())) {
            if (now < lastChangeMillis + SEND_INTERVAL_MILLIS) {
                return lastChangeMillis + SEND_INTERVAL_MILLIS;
            }
            lastChangeMillis = now;
            reports = currentReports;
            List<Peer> formerMembers = members;
            members = replica.getMembers();
            if (!members.equals(formerMembers)) {
                memberHashes = members.stream().mapToInt(PresenceMap::getHash).toArray();
            }
            updateAbsences(formerMembers, now);
            reports.keySet().forEach(link -> link.setPresenceToSend(collectPresence(link)));
        }
        return Scheduler.NEVER;
    }

    private void updateAbsences(List<Peer> formerMembers, long now) {
        IntSet present = collectPresence(null);
        Map<Peer, Absence> currentAbsences = new LinkedHashMap<>();
        for (int index = 0; index < memberHashes.length; index++) {
            if (!present.contains(memberHashes[index])) {
                Peer member = members.get(index);
                Absence absence = absences.get(member);
                currentAbsences.put(
                        member,
                        absence != null
                                ? absence
                                : new Absence(now, scheduler.getWallMillis(), !formerMembers.contains(member)));
            }
        }

        absences = currentAbsences.isEmpty() ? Map.of() : currentAbsences;
    }

    private IntSet collectPresence(@Nullable RoomLink excludedLink) {
        IntSet reported = new IntOpenHashSet(members.size());
        reports.forEach((link, report) -> {
            if (!link.equals(excludedLink)) {
                reported.addAll(report);
            }
        });
        IntSet present = new IntOpenHashSet(new int[] {ownHash});
        for (int hash : memberHashes) {
            if (reported.contains(hash)) {
                present.add(hash);
            }
        }
        return present;
    }

    static int getHash(Peer peer) {
        return (int) (peer.getNameHash() >>> 32);
    }
}
