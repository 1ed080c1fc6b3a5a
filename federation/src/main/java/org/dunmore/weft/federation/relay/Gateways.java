package org.dunmore.weft.federation.relay;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.RelayMessage.TrunkOpen;
import org.jspecify.annotations.Nullable;

/** Selects the gateways between this server's site and each other large site, and connects to them. */
final class Gateways {
    /** The trunks between two sites. Each has its own candidates at both. */
    static final int TRUNK_COUNT = 2;

    // Smaller sites, or two with fewer pairs of servers, have too few connections to gain from sharing packets.
    private static final int MIN_SITE_SIZE = 16;
    private static final int MIN_PAIR_COUNT = 1024;

    private static final int CANDIDATES_PER_TRUNK = 3;

    private record Key(String site, String remoteSite, int trunkIndex) {}

    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Peer self;
    private final Map<String, RelayLink> links;
    private final Map<Key, List<Peer>> candidates = new HashMap<>();
    private final Set<Peer> peersWithoutFeature = new HashSet<>();
    private int directoryVersion;

    /**
     * Off by default. Trunks save two thirds of TCP's headers, but a heal of 400 servers over four links took no less time, and a
     * hostile gateway can delay one beyond P4. They are for two trusted large sites with one long link (journal/trunks.md).
     */
    private boolean enabled;

    /** {@code links} is a view of the direct connections, by peer name. */
    Gateways(NodeContext context, PeerManager peers, Map<String, RelayLink> links) {
        scheduler = context.scheduler();
        this.peers = peers;
        this.links = links;
        self = peers.getDirectory().getPeer(context.getServerName());
    }

    /** Returns whether this server takes part in trunks, as a gateway or as an end. */
    boolean isEnabled() {
        return enabled;
    }

    void setEnabled(boolean value) {
        enabled = value;
    }

    void handleHello(Connection connection) {
        if (connection.hasFeature(TrunkOpen.FEATURE)) {
            peersWithoutFeature.remove(connection.getPeer());
        } else {
            peersWithoutFeature.add(connection.getPeer());
        }
    }

    /** Returns false only if the last {@code Hello} of {@code peer} lacked the feature. */
    boolean maySupportTrunks(Peer peer) {
        return !peersWithoutFeature.contains(peer);
    }

    /** Returns whether {@code peer} is at another site, and both sites are large. */
    boolean isAcrossTrunk(Peer peer) {
        return !isAtOwnSite(peer)
                && Math.min(getSiteSize(self), getSiteSize(peer)) >= MIN_SITE_SIZE
                && (long) getSiteSize(self) * getSiteSize(peer) >= MIN_PAIR_COUNT;
    }

    boolean isAtOwnSite(Peer peer) {
        return peer.getSiteLabel().equals(self.getSiteLabel());
    }

    /** Returns the trunk of a pair, by its end at the larger site, whose servers then connect to only one gateway. */
    int selectTrunk(Peer peer) {
        int order = Comparator.comparingInt(this::getSiteSize)
                .thenComparing(Peer::getSiteLabel)
                .compare(self, peer);
        return getTrunkIndex(order > 0 ? self : peer, peer.getSiteLabel());
    }

    /** Returns whether this server is a candidate for a gateway to {@code remoteSite}. */
    boolean isCandidate(String remoteSite) {
        return isLocalCandidate(self, remoteSite);
    }

    boolean isLocalCandidate(Peer peer, String remoteSite) {
        return listCandidates(self.getSiteLabel(), remoteSite, getTrunkIndex(peer, remoteSite))
                .contains(peer);
    }

    /** Returns whether a connection to {@code peer} may become a trunk, and so must be direct. */
    boolean isTrunkPeer(Peer peer) {
        String site = peer.getSiteLabel();
        return isCandidate(site)
                && listCandidates(site, site, getTrunkIndex(self, site)).contains(peer);
    }

    /** Returns the connection to this site's gateway, or null if there is none yet or this server is that gateway. */
    @Nullable
    RelayLink connectToLocalGateway(String remoteSite, int trunkIndex) {
        for (Peer candidate : listCandidates(self.getSiteLabel(), remoteSite, trunkIndex)) {
            if (candidate.equals(self)) {
                return null;
            }
            if (candidate.isUnreachable()) {
                peers.getPlanner().requestProbe(candidate, DialPriority.SEARCH);
            } else if (isEligible(candidate) && !candidate.isOverWan() && !candidate.isOverdue()) {
                peers.getPlanner().requestConnection(candidate, DialPriority.REQUIRED);
                return findLink(candidate);
            }
        }
        return null;
    }

    /** Returns this gateway's trunk to {@code remoteSite}. Without one, it requests a connection and returns null. */
    @Nullable
    RelayLink connectToRemoteGateway(String remoteSite) {
        List<Peer> supported = listRemoteGateways(remoteSite);
        for (Peer candidate : supported) {
            RelayLink link = findLink(candidate);
            if (link != null) {
                link.connection.markUsed();
                return link;
            }
        }
        // A cut and a dead gateway look alike, so the first candidate is always dialed.
        supported.stream().findFirst().ifPresent(this::requestTrunk);
        supported.stream()
                .filter(candidate -> !candidate.isUnreachable())
                .findFirst()
                .ifPresent(this::requestTrunk);
        return null;
    }

    /** Returns the direct connection to {@code peer} if it has the feature, or probably has before its {@code Hello}. */
    @Nullable
    RelayLink findLink(Peer peer) {
        RelayLink link = links.get(peer.getName());
        if (link == null) {
            return null;
        }
        // If two dials cross, that of the higher name is closed with its circuits. A Hello shows that it stands.
        boolean mayBeReplaced = self.getName().compareTo(peer.getName()) > 0;
        boolean isUsable = mayBeReplaced
                ? link.connection.hasFeature(TrunkOpen.FEATURE)
                : link.connection.assumeFeature(TrunkOpen.FEATURE);
        return isUsable ? link : null;
    }

    /** Returns whether no gateway at {@code remoteSite} answers, and a dial from {@code sinceMillis} or later has shown that. */
    boolean hasTrunkFailed(String remoteSite, long sinceMillis) {
        List<Peer> supported = listRemoteGateways(remoteSite);
        return supported.isEmpty()
                || (supported.stream().allMatch(Peer::isUnreachable)
                        && supported.getFirst().getLastFailedAttemptMillis() >= sinceMillis);
    }

    private List<Peer> listRemoteGateways(String remoteSite) {
        return listCandidates(remoteSite, remoteSite, getTrunkIndex(self, remoteSite)).stream()
                .filter(this::isEligible)
                .toList();
    }

    private boolean isEligible(Peer candidate) {
        return maySupportTrunks(candidate) && !candidate.isOnProbation(scheduler.getNow());
    }

    private void requestTrunk(Peer gateway) {
        peers.getPlanner().requestConnection(gateway, DialPriority.GAP);
        peers.getPlanner().prioritizePeer(gateway);
    }

    private int getSiteSize(Peer peer) {
        return peers.getDirectory().getSites().getSize(peer.getSiteLabel());
    }

    /** Returns the candidates at {@code site}, which is this server's site or {@code remoteSite}, the first choice first. */
    private List<Peer> listCandidates(String site, String remoteSite, int trunkIndex) {
        if (directoryVersion != peers.getDirectory().getVersion()) {
            directoryVersion = peers.getDirectory().getVersion();
            candidates.clear();
        }
        return candidates.computeIfAbsent(
                new Key(site, remoteSite, trunkIndex),
                _ -> peers.getDirectory().getPeers().stream()
                        .filter(peer -> peer.getSiteLabel().equals(site)
                                && !peer.getAddresses().isEmpty()
                                && !peer.isMetered()
                                && getTrunkIndex(peer, remoteSite) == trunkIndex)
                        .sorted(Comparator.comparingLong(peer -> computeRank(peer, remoteSite)))
                        .limit(CANDIDATES_PER_TRUNK)
                        .toList());
    }

    private int getTrunkIndex(Peer peer, String remoteSite) {
        return Math.floorMod(computeRank(peer, remoteSite), TRUNK_COUNT);
    }

    /** Differs for each pair of sites, so that no server carries all of its site's traffic. */
    private long computeRank(Peer peer, String remoteSite) {
        return HashCommon.murmurHash3(peer.getNameHash() + self.getSiteLabel().hashCode() + remoteSite.hashCode());
    }
}
