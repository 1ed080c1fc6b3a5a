package org.dunmore.weft.federation.relay;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.RelayMessage;

/**
 * The relays at which a server without an address can be found. Every server computes the same order of candidates from
 * the directory, so the two ends meet at the first reachable ones, on either side of a split, without publishing them.
 */
final class HomeRelays {
    static final int HOME_COUNT = 2;

    /** Once there is a home, only this many unreachable candidates that rank above it are probed. */
    private static final int MAX_PROBED_COUNT = 4;

    private static final double FIRST_OF_SITE_WEIGHT = 2;

    private final NodeContext context;
    private final PeerManager peers;
    private final Map<String, RelayLink> links;
    private final Map<Peer, List<Peer>> rankings = new HashMap<>();
    private final Set<RelayLink> registeredLinks = new HashSet<>();
    private int directoryVersion = -1;

    /** {@code links} is a view of the direct connections, by peer name. */
    HomeRelays(NodeContext context, PeerManager peers, Map<String, RelayLink> links) {
        this.context = context;
        this.peers = peers;
        this.links = links;
    }

    /** Returns the servers with an address: unmetered ones first, then those of the site of {@code client}, then by a hash. */
    List<Peer> rankCandidates(Peer client) {
        if (directoryVersion != peers.getDirectory().getVersion()) {
            directoryVersion = peers.getDirectory().getVersion();
            rankings.clear();
        }
        return rankings.computeIfAbsent(
                client,
                _ -> peers.getDirectory().getPeers().stream()
                        .filter(peer -> !peer.getAddresses().isEmpty())
                        .sorted(Comparator.comparing(Peer::isMetered)
                                .thenComparing(peer -> !peer.getSiteLabel().equals(client.getSiteLabel()))
                                .thenComparingLong(
                                        peer -> HashCommon.murmurHash3(peer.getNameHash() ^ client.getNameHash())))
                        .toList());
    }

    /** Keeps this server connected to its first reachable candidates, and to a seed, which its operator has chosen. */
    void renewConnections() {
        List<Peer> candidates = rankCandidates(peers.getDirectory().getPeer(context.getServerName()));
        registeredLinks.removeIf(link -> !link.connection.isOpen());
        connectToFirst(candidates, HOME_COUNT);
        connectToFirst(
                candidates.stream()
                        .filter(peer -> !Collections.disjoint(
                                peer.getAddresses(), context.settings().seeds()))
                        .toList(),
                1);
        if (registeredLinks.isEmpty()) {
            probeNextCandidate(candidates);
        }
    }

    /**
     * Gives the urgent budget to the candidate that has waited longest, so that both budgets serve one rotation. A site's
     * servers fail together, so the first candidate of each site counts its wait several times.
     */
    private void probeNextCandidate(List<Peer> candidates) {
        long now = context.scheduler().getNow();
        Set<String> siteLabels = new HashSet<>();
        Set<Peer> firstCandidates = candidates.stream()
                .filter(candidate -> siteLabels.add(candidate.getSiteLabel()))
                .collect(Collectors.toSet());
        candidates.stream()
                .filter(Peer::isUnreachable)
                .max(Comparator.comparingDouble(candidate -> (now - candidate.getLastFailedAttemptMillis())
                        * (firstCandidates.contains(candidate) ? FIRST_OF_SITE_WEIGHT : 1)))
                .ifPresent(candidate -> {
                    peers.getPlanner().requestProbe(candidate, DialPriority.REQUIRED);
                    peers.getPlanner().prioritizePeer(candidate);
                });
    }

    private void connectToFirst(List<Peer> candidates, int count) {
        int homeCount = 0;
        int probedCount = 0;
        for (Peer candidate : candidates) {
            if (homeCount == count) {
                return;
            }
            if (!candidate.isUnreachable()) {
                homeCount++;
                peers.getPlanner()
                        .requestConnection(
                                candidate, registeredLinks.isEmpty() ? DialPriority.REQUIRED : DialPriority.LAZY);
                RelayLink link = links.get(candidate.getName());
                if (link != null && registeredLinks.add(link)) {
                    link.sendMessage(new RelayMessage.Register());
                }
            } else if (registeredLinks.isEmpty() || probedCount++ < MAX_PROBED_COUNT) {
                peers.getPlanner().requestProbe(candidate, DialPriority.LAZY);
            }
        }
    }
}
