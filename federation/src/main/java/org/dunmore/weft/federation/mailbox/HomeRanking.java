package org.dunmore.weft.federation.mailbox;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.SiteMap;
import org.dunmore.weft.federation.wire.Descriptor;
import org.jspecify.annotations.Nullable;

/**
 * The candidates for the homes of each camp. All servers derive those of large sites from the directory, so they meet there
 * without publishing anything. A disagreement costs an upload or a dial, but no batch.
 */
final class HomeRanking {
    private static final int SHARED_CANDIDATE_COUNT = 4;
    private static final int OWN_CANDIDATE_COUNT = 6;

    private final MailboxContext context;
    private final Directory directory;
    private final Map<String, Integer> sizesBySite = new HashMap<>();
    private final Map<Peer, List<Peer>> candidatesByCamp = new HashMap<>();
    private final Set<Peer> seeds = new HashSet<>();
    private @Nullable List<Peer> ownCandidates;
    private int directoryVersion = -1;

    HomeRanking(MailboxContext context) {
        this.context = context;
        directory = context.peerManager().getDirectory();
    }

    Peer getSelf() {
        return directory.getPeer(context.getServerName());
    }

    /** Only a connection shows which server a seed is. */
    void handleConnected(Peer peer) {
        if (context.peerManager().isSeed(peer) && seeds.add(peer)) {
            ownCandidates = null;
        }
    }

    /** Returns whether the site of {@code peer}, which may be this server, is so small that it may be offline as a whole. */
    boolean isCamp(Peer peer) {
        SiteMap sites = context.peerManager().getSites();
        int measuredSize;
        if (peer.equals(getSelf()) || peer.getDistanceClass() == 0) {
            measuredSize = sites.getOwnSiteSize();
        } else {
            measuredSize = peer.isShared() && !peer.getSite().isEmpty() ? sites.getSiteSize(peer) : 1;
        }
        return !isAtLargeSite(peer) && measuredSize < SiteMap.MIN_LARGE_SITE_SIZE;
    }

    /** Returns the candidates at large sites in their order, or none unless {@code peer} is a camp. */
    List<Peer> listSharedCandidates(Peer peer) {
        return !isCamp(peer)
                ? List.of()
                : candidatesByCamp.computeIfAbsent(
                        peer,
                        _ -> streamEligiblePeers(peer)
                                .filter(other -> isAtLargeSite(other)
                                        && !other.getAddresses().isEmpty())
                                .sorted(createHashOrder(peer))
                                .limit(SHARED_CANDIDATE_COUNT)
                                .toList());
    }

    /** Returns this camp's shared candidates, then its seeds, and then other servers, which a small federation needs. */
    List<Peer> listOwnCandidates() {
        Peer self = getSelf();
        if (!isCamp(self)) {
            return List.of();
        }
        if (ownCandidates == null) {
            Stream<Peer> others = streamEligiblePeers(self)
                    .filter(peer -> seeds.contains(peer) || !peer.getAddresses().isEmpty())
                    .sorted(Comparator.comparing((Peer peer) -> !seeds.contains(peer))
                            .thenComparing(peer -> !isAtLargeSite(peer))
                            .thenComparing(createHashOrder(self)));
            ownCandidates = Stream.concat(listSharedCandidates(self).stream(), others)
                    .distinct()
                    .limit(OWN_CANDIDATE_COUNT)
                    .toList();
        }
        // Without labels, only the round trip shows that a server shares this one's uplink.
        return ownCandidates.stream()
                .sorted(Comparator.comparing(peer -> peer.getDistanceClass() == 0))
                .toList();
    }

    private boolean isAtLargeSite(Peer peer) {
        if (directoryVersion != directory.getVersion()) {
            directoryVersion = directory.getVersion();
            candidatesByCamp.clear();
            ownCandidates = null;
            sizesBySite.clear();
            directory.getPeers().forEach(other -> sizesBySite.merge(other.getSiteLabel(), 1, Integer::sum));
        }
        return peer.getSiteLabel().isEmpty()
                ? peer.getPublishedSite().equals(Descriptor.UNLABELED_HUB)
                : sizesBySite.getOrDefault(peer.getSiteLabel(), 1) > SiteMap.MAX_CAMP_SIZE;
    }

    private Stream<Peer> streamEligiblePeers(Peer camp) {
        return directory.getPeers().stream()
                .filter(peer -> !peer.equals(camp)
                        && !peer.isMetered()
                        && (camp.getSiteLabel().isEmpty()
                                || !camp.getSiteLabel().equals(peer.getSiteLabel()))
                        && context.signatures().findCertificate(peer.getName()) != null);
    }

    private static Comparator<Peer> createHashOrder(Peer camp) {
        return Comparator.comparingLong(peer -> HashCommon.murmurHash3(peer.getNameHash() ^ camp.getNameHash()));
    }
}
