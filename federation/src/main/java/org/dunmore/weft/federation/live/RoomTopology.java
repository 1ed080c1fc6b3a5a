package org.dunmore.weft.federation.live;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.SiteMap;
import org.dunmore.weft.federation.reconcile.Dissemination;
import org.dunmore.weft.federation.reconcile.RoomReplica;

/** A room's members by rank and by site, and this server's position among them. It is recomputed after a change. */
final class RoomTopology {
    /** The number of top members of each site that link to other sites. */
    static final int GATEWAY_COUNT = 3;

    private final RoomReplica replica;
    private final Directory directory;
    private final SiteMap sites;
    private final Peer self;
    private final RelayPenalties penalties;
    private final Predicate<Peer> needsNoDial;
    private final Map<Peer, Integer> ranksInSite = new HashMap<>();
    private List<Peer> members = List.of();
    private int directoryVersion = -1;
    private int siteClassVersion = -1;
    private boolean stale;
    private MemberRanking ranking;
    private List<Peer> candidates = List.of();
    private int idealParentIndex = -1;
    private List<List<Peer>> remoteSites = List.of();
    private int siteRank;

    RoomTopology(
            RoomReplica replica,
            Directory directory,
            SiteMap sites,
            Peer self,
            RelayPenalties penalties,
            Predicate<Peer> needsNoDial) {
        this.needsNoDial = needsNoDial;
        this.sites = sites;
        this.replica = replica;
        this.directory = directory;
        this.self = self;
        this.penalties = penalties;
        ranking = new MemberRanking(replica.getRoom().getId(), self, members, directory.getSites());
    }

    /** Records that a member's reachability, distance or demotion has changed. */
    void markStale() {
        stale = true;
    }

    /** Returns whether the next update must recompute the topology, even without a further change. */
    boolean isStale() {
        return stale;
    }

    void updateTopology(PresenceMap presence, long now) {
        boolean isRankingOutdated = isRankingOutdated();
        directoryVersion = directory.getVersion();
        boolean dependsOnTime = dependsOnTime(presence, now);
        if (isRankingOutdated) {
            members = replica.getMembers();
            siteClassVersion = directory.getSites().getClassVersion();
            ranking = new MemberRanking(replica.getRoom().getId(), self, members, directory.getSites());
            idealParentIndex = -1;
        } else if (!stale && !dependsOnTime) {
            return;
        }
        stale = dependsOnTime;
        int index = ranking.findIdealParentIndex(peer -> !presence.isCutOff(peer, now));
        if (index != idealParentIndex || !isLargeRoom()) {
            idealParentIndex = index;
            candidates = ranking.listParentCandidates(index).stream()
                    .filter(needsNoDial.negate())
                    .toList();
        }
        siteRank = (int) candidates.stream()
                .filter(peer -> !peer.isShared()
                        && !peer.isUnreachable()
                        && !peer.isOverdue()
                        && !penalties.isDemoted(peer, now))
                .count();
        remoteSites = mayLinkToOtherSites() ? RemoteSites.groupMembers(ranking.getRankedMembers()) : List.of();
        ranksInSite.clear();
        for (List<Peer> site : remoteSites) {
            for (int rank = 1; rank < site.size(); rank++) {
                ranksInSite.put(site.get(rank), rank);
            }
        }
    }

    private boolean isRankingOutdated() {
        return !members.equals(replica.getMembers())
                || siteClassVersion != directory.getSites().getClassVersion()
                || (directoryVersion != directory.getVersion()
                        && Stream.concat(Stream.of(self), members.stream())
                                .anyMatch(peer -> directory.hasChangedSince(peer, directoryVersion)));
    }

    /** A demotion expires, and an absence becomes a cut, without a notification. */
    private boolean dependsOnTime(PresenceMap presence, long now) {
        return !presence.getAbsences().isEmpty() || members.stream().anyMatch(peer -> penalties.isDemoted(peer, now));
    }

    MemberRanking getRanking() {
        return ranking;
    }

    /** Returns the members that rank above this server, in the order of {@link MemberRanking#listParentCandidates}. */
    List<Peer> getCandidates() {
        return candidates;
    }

    /** Returns the members of each other site by rank. It is empty unless this server may link to other sites. */
    List<List<Peer>> getRemoteSites() {
        return remoteSites;
    }

    /** Returns {@link #getRemoteSites}. If {@code sparesCamps}, the list of a camp omits the other camps. */
    List<List<Peer>> listContactSites(boolean sparesCamps) {
        return sparesCamps && isAtCamp(self)
                ? remoteSites.stream()
                        .filter(site -> !isAtCamp(site.getFirst()))
                        .toList()
                : remoteSites;
    }

    /** Returns how many reachable members of this server's site rank above it and are not demoted. */
    int getSiteRank() {
        return siteRank;
    }

    /** Returns how many members of its own site rank above {@code peer}, or 0 if it is not at another site. */
    int getRankInSite(Peer peer) {
        return ranksInSite.getOrDefault(peer, 0);
    }

    /** Returns whether the path to {@code peer} crosses the uplink of a camp. */
    boolean crossesCampUplink(Peer peer) {
        return peer.isShared() && (isAtCamp(self) || isAtCamp(peer));
    }

    boolean isAtRemoteCamp(Peer peer) {
        return peer.isShared() && isAtCamp(peer);
    }

    boolean isAtCamp(Peer member) {
        return ranking.isAtCamp(member, sites);
    }

    boolean isLargeRoom() {
        return members.size() >= Dissemination.LARGE_ROOM_SIZE;
    }

    boolean mayLinkToOtherSites() {
        return siteRank < GATEWAY_COUNT || !isLargeRoom();
    }
}
