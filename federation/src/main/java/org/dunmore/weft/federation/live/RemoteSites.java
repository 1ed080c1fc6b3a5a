package org.dunmore.weft.federation.live;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.peer.Peer;

/** Groups the members that this server reaches over a shared link by their site. */
final class RemoteSites {
    /** A member that has not named its site counts as part of a site whose round trip differs by at most this share. */
    private static final double ROUND_TRIP_TOLERANCE = 0.03;

    private RemoteSites() {}

    /** Returns the members of each other site, in the order of {@code rankedMembers}. */
    static List<List<Peer>> groupMembers(List<Peer> rankedMembers) {
        List<List<Peer>> sites = new ArrayList<>();
        List<Peer> namedMembers = rankedMembers.stream()
                .filter(member -> member.isShared() && hasCurrentSiteName(member))
                .toList();
        Map<String, List<Peer>> sitesByName = new HashMap<>();
        for (Peer member : rankedMembers) {
            if (!member.isShared()) {
                continue;
            }
            String name = member.getSite();
            if (!hasCurrentSiteName(member)
                    && namedMembers.stream().noneMatch(named -> named.getSite().equals(member.getSite()))) {
                name = namedMembers.stream()
                        .filter(named -> hasSimilarRoundTrip(member, named))
                        .map(Peer::getSite)
                        .findFirst()
                        .orElse("");
            }
            List<Peer> site = name.isEmpty()
                    ? sites.stream()
                            .filter(other -> hasSimilarRoundTrip(member, other.getFirst()))
                            .findFirst()
                            .orElseGet(ArrayList::new)
                    : sitesByName.computeIfAbsent(name, _ -> new ArrayList<>());
            if (site.isEmpty()) {
                sites.add(site);
            }
            site.add(member);
        }
        return sites;
    }

    /** Without labels, the name of a site changes as its servers find each other. */
    private static boolean hasCurrentSiteName(Peer member) {
        return !member.getSiteLabel().isEmpty()
                || (member.isConnected() && !member.getSite().isEmpty());
    }

    private static boolean hasSimilarRoundTrip(Peer peer, Peer other) {
        return Math.abs(peer.getMinRoundTripMillis() - other.getMinRoundTripMillis())
                <= 2 + ROUND_TRIP_TOLERANCE * peer.getMinRoundTripMillis();
    }
}
