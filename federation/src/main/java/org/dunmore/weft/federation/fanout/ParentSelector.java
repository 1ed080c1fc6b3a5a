package org.dunmore.weft.federation.fanout;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.fetch.GapSize;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.ConnectionPlanner;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a room's parent and lazy neighbors among the members that rank above this server: one in its own site if there
 * is one, else the top member of the site with the best link.
 */
final class ParentSelector {
    private static final Logger LOG = LoggerFactory.getLogger(ParentSelector.class);
    static final int NEIGHBOR_COUNT = 3;
    /** A ping for this many events adds under 5% to their bytes. */
    private static final int BUSY_EVENT_COUNT = 24;

    private static final int MAX_PARALLEL_PROBES = 4;
    static final long SEARCH_POLL_MILLIS = 250;

    /** How long a server without a parent waits for one candidate before it also tries the next. */
    private static final long CANDIDATE_TIMEOUT_MILLIS = 700;

    /** A working parent is exchanged for an equally near one only after this long without a change or a large gap. */
    private static final long SETTLE_MILLIS = 8000;

    /** A peer counts as demoted for this long after a suspension. */
    private static final long PROBATION_MILLIS = 300_000;

    /** A room with this many other servers is large. Only the top members of its sites link to other sites. */
    static final int LARGE_ROOM_SIZE = 16;

    private static final long MIN_DEMOTION_MILLIS = 30_000;
    private static final long MAX_DEMOTION_MILLIS = 3_600_000;
    private static final long HEAL_CHECK_MILLIS = 60_000;
    private static final long RECOVERY_MILLIS = 15_000;

    private final NodeContext context;
    private final PeerManager peers;
    private final Directory directory;
    private final ConnectionPlanner planner;
    private final RoomReplica replica;
    private final Peer self;

    /** The former parents that another neighbor has overtaken. Each ranks behind all others until its backoff ends. */
    private final Map<Peer, Backoff> demotions = new HashMap<>();

    private MemberRanking ranking;
    /** The members of each other site by rank. Empty unless this server may link to other sites. */
    private List<List<Peer>> remoteSites = List.of();

    private List<Peer> neighbors = List.of();
    private int siteRank;
    private List<Peer> rankedMembers = List.of();
    private int rankedDirectoryVersion = -1;
    private List<Peer> candidates = List.of();
    private @Nullable Peer parent;
    private long parentSinceMillis;
    /** The last parent whose first demotion was for an overdue response. */
    private @Nullable Peer silentParent;

    private long lastUnsaturatedMillis;

    /** The candidates being connected to while there is no parent, and when the last was added. */
    private final List<Peer> connecting = new ArrayList<>();

    private long connectingSinceMillis;
    private boolean distancesPending;
    private DialPriority lazyPriority = DialPriority.FIRST_LAZY;

    private int lengthAtLastPing;

    /** The room's length at the last update that had a parent, or else at the first update. */
    private int lengthWithParent = Integer.MAX_VALUE;

    ParentSelector(NodeContext context, PeerManager peers, RoomReplica replica) {
        this.context = context;
        this.peers = peers;
        this.replica = replica;
        directory = peers.getDirectory();
        planner = peers.getPlanner();
        self = directory.getPeer(context.getServerName());

        ranking = new MemberRanking(replica.getRoom().getId(), self, rankedMembers);
    }

    /** Updates the parent and the neighbors, and returns when to call again. Absent members last returned at {@code healMillis}. */
    long updateSelection(long healMillis, long now) {
        if (!replica.isJoined()) {
            parent = null;
            siteRank = 0;

            return Scheduler.NEVER;
        }
        if (!rankedMembers.equals(replica.getMembers()) || rankedDirectoryVersion != directory.getVersion()) {
            rankedMembers = replica.getMembers();
            rankedDirectoryVersion = directory.getVersion();
            ranking = new MemberRanking(replica.getRoom().getId(), self, rankedMembers);
            candidates = ranking.listParentCandidates();
        }

        siteRank = (int) candidates.stream()
                .filter(peer -> !peer.isShared() && !peer.isUnreachable() && !peer.isOverdue() && !isDemoted(peer, now))
                .count();
        remoteSites = mayLinkToOtherSites() ? RemoteSites.groupMembers(ranking.getRankedMembers()) : List.of();
        lazyPriority = neighbors.stream().anyMatch(peer -> checksParent(peer, healMillis, now))
                ? DialPriority.LAZY
                : DialPriority.FIRST_LAZY;
        neighbors = selectNeighbors(healMillis, now);
        updateParent(now);
        int length = replica.getRoom().getLength();
        lengthWithParent = parent == null ? Math.min(lengthWithParent, length) : length;
        boolean searching = parent == null ? !candidates.isEmpty() : parent.isOverdue();
        for (Peer neighbor : parent == null ? List.<Peer>of() : neighbors) {
            planner.requestConnection(neighbor, lazyPriority);
            if (!neighbor.isConnected() && neighbor.isOverWan()) {
                // Every room gets its first lazy link before any gets a second.
                break;
            }
        }
        if (searching) {
            return now + SEARCH_POLL_MILLIS;
        }
        boolean settled = neighbors.stream().allMatch(Peer::isConnected)
                && (neighbors.isEmpty() || neighbors.getFirst().equals(parent))
                && neighbors.size() == Math.min(NEIGHBOR_COUNT, candidates.size());
        return settled ? Scheduler.NEVER : now + ConnectionPlanner.LEASE_MILLIS / 2;
    }

    /** Returns whether {@code peer} has a lazy link to another site. One from before a recent heal does not cross the cut. */
    private boolean checksParent(Peer peer, long healMillis, long now) {
        Connection connection = peer.getConnection();
        return connection != null
                && peer.isShared()
                && !peer.equals(parent)
                && (now - healMillis > HEAL_CHECK_MILLIS
                        || connection.getOpenedMillis() > healMillis - RECOVERY_MILLIS);
    }

    LinkMode getLinkMode(Peer peer) {
        if (peer.equals(parent)) {
            return LinkMode.EAGER;
        }
        return neighbors.contains(peer) ? LinkMode.LAZY : LinkMode.NONE;
    }

    MemberRanking getRanking() {
        return ranking;
    }

    List<List<Peer>> getRemoteSites() {
        return remoteSites;
    }

    int getSiteRank() {
        return siteRank;
    }

    /** Any member can win with an event that it has shown to nobody else, so only this server's own neighbors count. */
    void recordLateTree(Peer winner) {
        long now = context.scheduler().getNow();
        if (parent != null
                && !parent.equals(winner)
                && neighbors.contains(winner)
                && !isDemoted(winner, now)
                && !isDemoted(parent, now)
                && now - parentSinceMillis > parent.getPeriodMillis()) {
            replaceLateParent(winner, now);
            replica.wakeNow();
        }
    }

    private void replaceLateParent(Peer successor, long now) {
        demotions
                .computeIfAbsent(requireNonNull(parent), _ -> new Backoff(MIN_DEMOTION_MILLIS, MAX_DEMOTION_MILLIS))
                .recordFailure(now);
        setParent(successor, now);
    }

    /** The cut that silenced the parent may have taken other neighbors too. */
    private boolean respondsNow(Peer peer, long now) {
        Connection connection = peer.getConnection();
        if (connection == null || (peer.isShared() && !neighbors.getFirst().isShared())) {
            return false;
        }
        connection.checkAlive(SEARCH_POLL_MILLIS);
        return connection.wasHeardSince(now - 2 * SEARCH_POLL_MILLIS);
    }

    boolean isDemoted(Peer peer, long now) {
        Backoff demotion = demotions.get(peer);
        return peer.isOnProbation(now)
                || now - replica.getSuspendedUntil(peer) <= PROBATION_MILLIS
                || (demotion != null && now < demotion.getEndMillis());
    }

    boolean mayLinkToOtherSites() {
        return siteRank < NEIGHBOR_COUNT || rankedMembers.size() < LARGE_ROOM_SIZE;
    }

    /** Returns how many members of its own site rank above {@code peer}, or 0 if it is not at another site. */
    int getRankInSite(Peer peer) {
        return peer.isShared()
                ? remoteSites.stream()
                        .mapToInt(site -> site.indexOf(peer))
                        .filter(index -> index >= 0)
                        .findFirst()
                        .orElse(0)
                : 0;
    }

    /** Returns the nearest usable candidates in order of preference, and probes those that could be better. */
    private List<Peer> selectNeighbors(long healMillis, long now) {
        List<Peer> usable = new ArrayList<>();
        List<Peer> failed = new ArrayList<>();
        // In a heal an overdue neighbor may only be busy. It stays the parent, and the fetch scheduler goes around it.
        boolean replacesOverdue = !replica.isGapReported() && !peers.isHealing();
        int nearCount = 0;
        int probeCount = 0;
        for (Peer candidate : candidates) {
            if (nearCount == NEIGHBOR_COUNT || probeCount == MAX_PARALLEL_PROBES) {
                break;
            }
            if (candidate.isUnreachable()) {
                failed.add(candidate);
            } else if (candidate.getDistanceClass() < 0) {
                planner.requestProbe(candidate, DialPriority.REQUIRED);
                probeCount++;
            } else if (!replica.isSuspended(candidate) && !(replacesOverdue && candidate.isOverdue())) {
                usable.add(candidate);
                nearCount += candidate.isShared() || isDemoted(candidate, now) ? 0 : 1;
            }
        }
        distancesPending = probeCount > 0;
        boolean orphaned = usable.stream().allMatch(peer -> isDemoted(peer, now));
        for (Peer candidate : nearCount < NEIGHBOR_COUNT ? failed : List.<Peer>of()) {
            // The top server of a site must find a candidate in it before a gap starts to cross from another site.
            boolean likelyParent = orphaned
                    ? getRankInSite(candidate) < NEIGHBOR_COUNT
                    : nearCount == 0 && candidate.getDistanceClass() == 0;
            // Among the optional retries of a large federation, a failure from before the heal would stand for minutes.
            boolean outdated =
                    lazyPriority == DialPriority.FIRST_LAZY && candidate.getLastFailedAttemptMillis() < healMillis;
            planner.requestProbe(
                    candidate, likelyParent ? getParentPriority() : outdated ? DialPriority.REQUIRED : lazyPriority);
        }
        usable.sort(Comparator.comparing((Peer peer) -> isDemoted(peer, now))
                .thenComparing(Peer::isShared)
                .thenComparingInt(this::getRankInSite)
                .thenComparingInt(this::getPathCost)
                // After a heal, working links are not exchanged for new ones until the gaps have crossed.
                .thenComparing(peer -> !peer.isConnected() && isRecentlyRecovered(peer, now)));
        return usable.subList(0, Math.min(usable.size(), NEIGHBOR_COUNT));
    }

    /** Nearly every server is the top member of some small room, so those need a large gap for the highest priority. */
    private DialPriority getParentPriority() {
        return rankedMembers.size() >= LARGE_ROOM_SIZE || GapSize.isLarge(replica.getRoom(), lengthWithParent)
                ? DialPriority.GAP
                : DialPriority.REQUIRED;
    }

    private void updateParent(long now) {
        if (silentParent != null && silentParent.isUnreachable()) {
            // It was cut off, which says nothing about it as a relay.
            demotions.remove(silentParent);
            silentParent = null;
        }
        if (parent != null && !isUsable(parent)) {
            parent = null;
        }
        if (parent == null) {
            searchParent(now);
            return;
        }
        if (parent.isOverdue() && !neighbors.contains(parent)) {
            Stream.concat(
                            neighbors.stream(),
                            candidates.stream().filter(peer -> !peer.isShared() && !isDemoted(peer, now)))
                    .filter(peer -> respondsNow(peer, now))
                    .findFirst()
                    .ifPresent(peer -> {
                        silentParent = demotions.containsKey(parent) ? null : parent;
                        replaceLateParent(peer, now);
                    });
            neighbors.stream()
                    .filter(peer -> !peer.isShared())
                    .forEach(peer -> planner.requestConnection(peer, DialPriority.REQUIRED));
            return;
        }
        if (leaveSaturatedLink(parent, now)) {
            return;
        }
        Peer preferred = neighbors.isEmpty() ? parent : neighbors.getFirst();
        if (preferred.equals(parent) || !preferred.isConnected()) {
            return;
        }
        boolean idle = !replica.isReceiving()
                && !replica.isGapReported()
                && now - Math.max(parentSinceMillis, replica.getLastBulkMillis()) > SETTLE_MILLIS
                && now - preferred.getReachableSinceMillis() > SETTLE_MILLIS;
        if (isWorthExchanging(parent, preferred, idle, now)) {
            setParent(preferred, now);
        }
    }

    private boolean isWorthExchanging(Peer current, Peer preferred, boolean idle, long now) {
        if (isDemoted(preferred, now)) {
            return false;
        }
        if (isDemoted(current, now)) {
            return now - replica.getLastBulkMillis() > current.getPeriodMillis();
        }
        if (!preferred.isShared()) {
            return demotions.containsKey(preferred) ? idle && current.isShared() : idle || current.isShared();
        }
        boolean justChosen = now - parentSinceMillis < current.getRoundTripMillis() && demotions.isEmpty();
        return (idle || justChosen)
                && (getPathCost(preferred) < getPathCost(current) || getRankInSite(preferred) < getRankInSite(current));
    }

    /** Moves a busy room to another site's link if live traffic has filled the parent's. Returns whether it did. */
    private boolean leaveSaturatedLink(Peer current, long now) {
        Peer alternative = neighbors.stream()
                .filter(peer -> peer.isConnected()
                        && !peer.getSite().equals(current.getSite())
                        && !isDemoted(peer, now)
                        && getRankInSite(peer) == 0)
                .findFirst()
                .orElse(null);
        if (alternative == null || !current.isShared() || replica.isGapReported()) {
            lastUnsaturatedMillis = now;
            return false;
        }
        boolean busy = replica.getRoom().getLength() - lengthAtLastPing >= BUSY_EVENT_COUNT;
        if (busy) {
            lengthAtLastPing = replica.getRoom().getLength();
            requireNonNull(current.getConnection()).measureQueueDelay();
        }
        if (!current.isPathSaturated()) {
            lastUnsaturatedMillis = now;
        } else if (busy) {
            requireNonNull(alternative.getConnection()).measureQueueDelay();
            if (now - lastUnsaturatedMillis > SETTLE_MILLIS / 2 && !alternative.isPathSaturated()) {
                replaceLateParent(alternative, now);
                return true;
            }
        }
        return false;
    }

    /** Orders paths by their measured capacity, and then by their round trip. */
    private int getPathCost(Peer peer) {
        return peer.isShared() ? Byte.MAX_VALUE * peers.getSites().getCapacityClass(peer) + peer.getDistanceClass() : 0;
    }

    private boolean isUsable(Peer peer) {
        return peer.isConnected() && !replica.isSuspended(peer) && ranking.ranksAboveSelf(peer);
    }

    private void searchParent(long now) {
        connecting.removeIf(peer -> peer.isUnreachable() || replica.isSuspended(peer) || !ranking.ranksAboveSelf(peer));
        boolean overdue = !connecting.isEmpty()
                && now - connectingSinceMillis
                        > CANDIDATE_TIMEOUT_MILLIS + 4L * connecting.getLast().getRoundTripMillis();
        boolean farAllowed = overdue
                || connecting.size() > 1
                || (!distancesPending && neighbors.stream().allMatch(Peer::isShared));
        for (Peer peer : Stream.concat(neighbors.stream(), connecting.stream()).toList()) {
            if (peer.isConnected()
                    && !peer.isOverdue()
                    && !awaitsTopOfSite(peer, now)
                    && (!peer.isShared() || farAllowed || connecting.contains(peer))) {
                setParent(peer, now);
                return;
            }
        }
        for (Peer neighbor : neighbors) {
            // A handshake with a near peer costs little, and after a cut any of them may be gone.
            if (!connecting.contains(neighbor)
                    && (!neighbor.isShared() || (farAllowed && (connecting.isEmpty() || overdue)))) {
                connecting.add(neighbor);
                connectingSinceMillis = now;
                overdue = false;
            }
        }
        connecting.forEach(peer -> planner.requestConnection(peer, DialPriority.REQUIRED));
    }

    /** Only the top member of a site knows which of the site's links are in use, so it gets time to answer too. */
    private boolean awaitsTopOfSite(Peer peer, long now) {
        return getParentPriority() == DialPriority.GAP
                && getRankInSite(peer) > 0
                && now - peer.getRecoveredMillis() < peer.getPeriodMillis();
    }

    private void setParent(Peer peer, long now) {
        LOG.debug(
                "{}: the parent in {} is now {}",
                self.getName(),
                replica.getRoom().getId(),
                peer.getName());
        parent = peer;
        parentSinceMillis = now;
        lastUnsaturatedMillis = now;
        connecting.clear();
    }

    private static boolean isRecentlyRecovered(Peer peer, long now) {
        return now - peer.getRecoveredMillis() < RECOVERY_MILLIS;
    }
}
