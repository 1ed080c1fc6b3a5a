package org.dunmore.weft.federation.live;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PublishedSites;
import org.dunmore.weft.federation.peer.SiteMap;
import org.dunmore.weft.federation.wire.Descriptor;

/**
 * A room's servers in an order that every member derives alike. A server takes its parent from those ranked above it,
 * so the links cannot form a cycle, and only the top server of each side of a split has none.
 */
public final class MemberRanking {
    /** With all members near and reachable, each server has this many children. */
    private static final int FAN_OUT = 4;

    private final List<Peer> rankedMembers;
    private final Map<Peer, Integer> indexes = new HashMap<>(0);
    private final Set<Peer> campMembers;
    private final int ownIndex;

    /** Only labels count, because the members must agree on the result and each has measured different distances. */
    private final List<Peer> higherSiteMembers;

    private final boolean hasUnlabeledHub;

    /** The order depends on {@code sites} only through what {@link PublishedSites#getClassVersion} covers. */
    public MemberRanking(RoomId roomId, Peer self, List<Peer> members, PublishedSites sites) {
        int hubSize = sites.getSize(Descriptor.UNLABELED_HUB);
        hasUnlabeledHub = hubSize >= SiteMap.MIN_LARGE_SITE_SIZE;
        ToIntFunction<Peer> siteSizes =
                peer -> !hasUnlabeledHub && peer.getPublishedSite().equals(Descriptor.UNLABELED_HUB)
                        ? 0
                        : sites.getSize(peer.getPublishedSite());
        // Large sites usually have the wide links, and a site that ranks last can choose among the links to all others.
        Comparator<Peer> order = Comparator.comparingInt(MemberRanking::getTier)
                .thenComparingInt(peer -> PublishedSites.getSizeClass(siteSizes.applyAsInt(peer)))
                .thenComparingLong(peer -> computeRankKey(roomId, peer.getNameHash()))
                .thenComparing(Peer::getName);
        rankedMembers = members.stream().sorted(order).toList();
        rankedMembers.forEach(member -> indexes.put(member, indexes.size()));
        boolean hasLargerSite =
                sites.countNonCampSites() > (!hasUnlabeledHub && hubSize > SiteMap.MAX_CAMP_SIZE ? 1 : 0);
        campMembers = Stream.concat(Stream.of(self), members.stream())
                .filter(member -> {
                    int siteSize = siteSizes.applyAsInt(member);
                    return member.isMetered() || (hasLargerSite && siteSize > 0 && siteSize <= SiteMap.MAX_CAMP_SIZE);
                })
                .collect(Collectors.toUnmodifiableSet());
        ownIndex = -1 - Collections.binarySearch(rankedMembers, self, order);
        higherSiteMembers = listMembersAboveSelf().stream()
                .filter(member -> member.getSiteLabel().equals(self.getSiteLabel()))
                .toList();
    }

    /** Within a tier, the server with the lower key ranks higher. */
    public static long computeRankKey(RoomId roomId, long nameHash) {
        return HashCommon.murmurHash3(nameHash ^ roomId.createEventId().getLeadingWord());
    }

    /** Returns the other members, highest first. */
    public List<Peer> getRankedMembers() {
        return rankedMembers;
    }

    /** Returns the index of {@code peer} in {@link #getRankedMembers}, or that list's size if it is not a member. */
    int getIndex(Peer peer) {
        return indexes.getOrDefault(peer, indexes.size());
    }

    public boolean ranksAboveSelf(Peer peer) {
        return getIndex(peer) < ownIndex;
    }

    /** Returns whether {@code member} is metered, or at a site so small that it probably has one thin uplink. */
    boolean isAtCamp(Peer member, SiteMap sites) {
        return campMembers.contains(member)
                || (hasUnlabeledHub
                        && member.getPublishedSite().isEmpty()
                        && sites.getSiteSize(member) <= SiteMap.MAX_CAMP_SIZE);
    }

    List<Peer> listMembersAboveSelf() {
        return rankedMembers.subList(0, ownIndex);
    }

    /** Returns the index of this server's parent in a complete tree of itself and the members of its site that match {@code filter}. */
    int findIdealParentIndex(Predicate<Peer> filter) {
        List<Peer> higherMembers = higherSiteMembers.stream().filter(filter).toList();
        return higherMembers.isEmpty() ? 0 : getIndex(higherMembers.get((higherMembers.size() - 1) / FAN_OUT));
    }

    /** Returns the members ranked above this server, most preferred first: by their distance from {@code idealIndex}. */
    List<Peer> listParentCandidates(int idealIndex) {
        return IntStream.range(0, ownIndex)
                .boxed()
                .sorted(Comparator.comparingInt((Integer index) -> getTier(rankedMembers.get(index)))
                        .thenComparingInt(index -> Math.abs(4 * (index - idealIndex) - 1)))
                .map(rankedMembers::get)
                .toList();
    }

    /** Servers that should not relay, and then those that cannot be dialed, rank last. */
    static int getTier(Peer peer) {
        if (peer.getAddresses().isEmpty()) {
            return 2;
        }
        return peer.isMetered() ? 1 : 0;
    }
}
