package org.dunmore.weft.federation.relay;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Connects through a relay to the required servers whose own addresses fail (docs/internals/relays.md#blocked-pairs). Their
 * direct dials continue meanwhile, so no relay can delay a heal.
 */
final class RelayFallback {
    /** By then the rooms have replaced the edges that a cut has broken. */
    private static final long MIN_OUTAGE_MILLIS = 20_000;

    private static final long MAX_DIAL_INTERVAL_MILLIS = 600_000;
    private static final int RELAY_COUNT = 4;

    private final NodeContext context;
    private final PeerManager peers;
    private final Map<String, RelayLink> links;
    private final Function<Peer, RouteFinder> finders;
    private final Map<Peer, Backoff> dialBackoffsByTarget = new LinkedHashMap<>();

    /** {@code links} is a view of the direct connections, by peer name. */
    RelayFallback(
            NodeContext context, PeerManager peers, Map<String, RelayLink> links, Function<Peer, RouteFinder> finders) {
        this.context = context;
        this.peers = peers;
        this.links = links;
        this.finders = finders;
    }

    void renewSearches() {
        long now = context.scheduler().getNow();
        for (Peer target : List.copyOf(dialBackoffsByTarget.keySet())) {
            if (!needsRelay(target, now)) {
                dialBackoffsByTarget.remove(target);
                finders.apply(target).cancelWatches();
            }
        }
        List<Peer> targets = peers.getDirectory().getPeers().stream()
                .filter(peer -> needsRelay(peer, now))
                .toList();
        // During a heal the direct path may be about to return, and the WAN links are full. A LAN is not affected.
        boolean excludesWan = !targets.isEmpty() && (peers.yieldsToHeal() || peers.hasFullLink());
        Predicate<Peer> isPermitted = peer -> !excludesWan || !peer.isOverWan();
        targets = targets.stream().filter(isPermitted).toList();
        if (!targets.isEmpty()) {
            List<RelayLink> relays = connectToRelays(isPermitted);
            targets.forEach(target -> searchRoute(target, relays, now));
        }
    }

    private boolean needsRelay(Peer peer, long now) {
        return peer.isUnreachable()
                && !peer.getAddresses().isEmpty()
                && (peer.isRelayed() || now - peer.getUnreachableSinceMillis() >= MIN_OUTAGE_MILLIS)
                && !peer.isOnProbation(now)
                && peers.getPlanner().hasRelayRequest(peer);
    }

    private void searchRoute(Peer target, List<RelayLink> relays, long now) {
        RouteFinder finder = finders.apply(target);
        Backoff backoff = dialBackoffsByTarget.computeIfAbsent(
                target, _ -> new Backoff(MIN_OUTAGE_MILLIS, MAX_DIAL_INTERVAL_MILLIS));
        relays.forEach(finder::watchTarget);
        if (finder.hasRoute(now >= backoff.getEndMillis()) && peers.getPlanner().tryDialThroughRelay(target)) {
            backoff.recordFailure(now);
        }
    }

    /** Requests connections to the first reachable candidates, and returns those that are open. */
    private List<RelayLink> connectToRelays(Predicate<Peer> isPermitted) {
        List<RelayLink> relays = new ArrayList<>();
        int reachableCount = 0;
        int probedCount = 0;
        for (Peer candidate : rankCandidates().stream().filter(isPermitted).toList()) {
            if (!candidate.isUnreachable()) {
                peers.getPlanner().requestConnection(candidate, DialPriority.LAZY);
                RelayLink link = links.get(candidate.getName());
                if (link != null) {
                    relays.add(link);
                }
                if (++reachableCount == RELAY_COUNT) {
                    break;
                }
            } else if (probedCount++ < RELAY_COUNT) {
                peers.getPlanner().requestProbe(candidate, DialPriority.SEARCH);
            }
        }
        return relays;
    }

    /** A site's servers mostly have the same reach, so the sites take turns, the largest first. */
    private List<Peer> rankCandidates() {
        Peer self = peers.getDirectory().getPeer(context.getServerName());
        List<Peer> candidates = peers.getDirectory().getPeers().stream()
                .filter(peer -> !peer.equals(self) && !peer.getAddresses().isEmpty() && !peer.isMetered())
                .filter(peer -> peer.isConnected() == links.containsKey(peer.getName()))
                .sorted(Comparator.comparing((Peer peer) -> !peer.isConnected())
                        .thenComparing(Peer::isUnreachable)
                        .thenComparingLong(peer -> HashCommon.murmurHash3(peer.getNameHash() - self.getNameHash())))
                .toList();
        Map<String, Integer> siteSizes = new HashMap<>();
        Map<Peer, Integer> ranksInSite = new HashMap<>();
        candidates.forEach(peer -> ranksInSite.put(peer, siteSizes.merge(peer.getSite(), 1, Integer::sum)));
        return candidates.stream()
                .sorted(Comparator.comparingInt((Peer peer) -> ranksInSite.getOrDefault(peer, 0))
                        .thenComparingInt(peer -> -siteSizes.getOrDefault(peer.getSite(), 0)))
                .toList();
    }
}
