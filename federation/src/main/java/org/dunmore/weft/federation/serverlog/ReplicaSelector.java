package org.dunmore.weft.federation.serverlog;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.SiteMap;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.LogMessage;

/** Chooses the peers that store this server's log (docs/reference/server-log.md#replicas). */
final class ReplicaSelector {
    private static final int REPLICA_COUNT = 3;
    private static final int MAX_REMOTE_COUNT = 2;

    private static final long STALL_TIMEOUT_MILLIS = 600_000;

    /** The timeout while no selected replica responds, so that changes have no second copy. */
    private static final long URGENT_STALL_TIMEOUT_MILLIS = 20_000;

    // A federation of earlier releases refuses every candidate, so the handshakes with them are limited.
    private static final double CANDIDATE_DIALS_PER_SECOND = 1.0 / 600;
    private static final int CANDIDATE_DIAL_BURST = 8;

    private static final long DIRECTORY_SETTLE_MILLIS = 1000;
    private static final long MAX_DIRECTORY_WAIT_MILLIS = 60_000;

    private final NodeContext context;
    private final Directory directory;
    private final SiteMap sites;
    private final Map<Peer, Replica> replicas;
    private final Set<Peer> unsupportedPeers = new HashSet<>();
    private final TokenBucket dialBudget = new TokenBucket(CANDIDATE_DIALS_PER_SECOND, CANDIDATE_DIAL_BURST);
    private final long startMillis;
    private int knownPeerCount;
    private long lastGrowthMillis;

    /** {@code replicas} is a view of the peers that hold the log or were selected. */
    ReplicaSelector(NodeContext context, Directory directory, SiteMap sites, Map<Peer, Replica> replicas) {
        this.context = context;
        this.directory = directory;
        this.sites = sites;
        this.replicas = replicas;
        startMillis = context.scheduler().getNow();
    }

    /** Returns whether {@code peer} has a current key and, as far as is known, a release that stores logs. */
    boolean isEligible(Peer peer) {
        Connection connection = peer.getConnection();
        if (connection != null && connection.lacksFeature(LogMessage.FEATURE)) {
            unsupportedPeers.add(peer);
        } else if (connection != null && connection.hasFeature(LogMessage.FEATURE)) {
            unsupportedPeers.remove(peer);
        }
        ServerCertificate certificate = directory.findCertificate(peer.getName());
        return certificate != null
                && directory.isCurrent(certificate)
                && !peer.getName().equals(context.getServerName())
                && !unsupportedPeers.contains(peer);
    }

    List<String> listUnsupportedNames() {
        return unsupportedPeers.stream().map(Peer::getName).sorted().toList();
    }

    /**
     * Returns whether the directory is still arriving after the start. Every new server learns of the same few servers first,
     * so a selection from those would put all logs on them.
     */
    boolean awaitsDirectory() {
        long now = context.scheduler().getNow();
        if (directory.getPeers().size() != knownPeerCount) {
            knownPeerCount = directory.getPeers().size();
            lastGrowthMillis = now;
        }
        return now - startMillis < MAX_DIRECTORY_WAIT_MILLIS
                && (directory.awaitsRecords() || now - lastGrowthMillis < DIRECTORY_SETTLE_MILLIS);
    }

    /** Returns the new selection, which keeps those of {@code incumbents} that work. */
    Set<Peer> selectPeers(Set<Peer> incumbents) {
        long timeoutMillis = incumbents.stream()
                        .anyMatch(peer -> isWorking(peer, URGENT_STALL_TIMEOUT_MILLIS) || isBehindFullLink(peer))
                ? STALL_TIMEOUT_MILLIS
                : URGENT_STALL_TIMEOUT_MILLIS;
        long failedDialMillis = incumbents.stream()
                .filter(peer -> peer.isShared() && peer.isUnreachable())
                .mapToLong(Peer::getLastFailedAttemptMillis)
                .min()
                .orElse(Scheduler.NEVER);
        List<Peer> candidates = directory.getPeers().stream()
                .filter(peer -> isEligible(peer) && (incumbents.contains(peer) || isReachable(peer, failedDialMillis)))
                .sorted(Comparator.comparing((Peer peer) -> !isWorking(peer, timeoutMillis))
                        .thenComparing(this::isMeteredRemote)
                        .thenComparing(peer -> context.settings().metered() && peer.isShared())
                        .thenComparing(peer -> !incumbents.contains(peer))
                        .thenComparing(Peer::isShared)
                        .thenComparing(createRanking()))
                .toList();
        Set<Peer> selection = new LinkedHashSet<>();
        // One replica is at another site, so that the loss of this whole site loses no account.
        candidates.stream()
                .filter(peer -> peer.isShared()
                        && (incumbents.contains(peer) || isWorking(peer, timeoutMillis))
                        && admitCandidate(peer, incumbents))
                .findFirst()
                .ifPresent(selection::add);
        for (Peer peer : candidates) {
            if (selection.size() < REPLICA_COUNT
                    && !selection.contains(peer)
                    && permitsRoute(peer, selection)
                    && admitCandidate(peer, incumbents)) {
                selection.add(peer);
            }
        }
        return selection;
    }

    /** Returns the servers at other sites that an earlier run has most probably selected. */
    List<Peer> listLikelyRemotePeers() {
        return directory.getPeers().stream()
                .filter(peer -> peer.isShared() && !peer.isUnreachable() && isEligible(peer))
                .sorted(Comparator.comparing(Peer::isMetered).thenComparing(createRanking()))
                .limit(MAX_REMOTE_COUNT)
                .toList();
    }

    /** A camp ranks low, because it is often offline, and a copy would cross its uplink too. */
    private Comparator<Peer> createRanking() {
        long ownHash = directory.getPeer(context.getServerName()).getNameHash();
        return Comparator.comparing((Peer peer) -> peer.isShared() && sites.getSiteSize(peer) <= SiteMap.MAX_CAMP_SIZE)
                .thenComparing(peer -> peer.getAddresses().isEmpty())
                .thenComparingLong(peer -> HashCommon.murmurHash3(peer.getNameHash() ^ ownHash));
    }

    /**
     * A substitute at another site must have been connected when the dial of an incumbent failed at {@code failedDialMillis}.
     * Otherwise both may be beyond one cut, and the whole log would be uploaded during its heal.
     */
    private static boolean isReachable(Peer peer, long failedDialMillis) {
        Connection connection = peer.getConnection();
        return peer.getDistanceClass() >= 0
                && !peer.isUnreachable()
                && !(peer.isShared() && connection != null && connection.isLate())
                && (!peer.isShared()
                        || failedDialMillis == Scheduler.NEVER
                        || (connection != null
                                && connection.getOpenedMillis() < failedDialMillis
                                && connection.wasHeardSince(failedDialMillis)));
    }

    /** Writes yield to the gaps on such a link, and each substitute would take a whole copy through it. */
    private static boolean isBehindFullLink(Peer peer) {
        Connection connection = peer.getConnection();
        return connection != null
                && !connection.isOverdue()
                && (connection.isLinkBusy() || connection.getBatchIntervalMillis() > 0);
    }

    /** A metered link carries a log only if no other replica is at another site. */
    private boolean permitsRoute(Peer peer, Set<Peer> selection) {
        if (!peer.isShared()) {
            return true;
        }
        return selection.stream().filter(Peer::isShared).count()
                < (context.settings().metered() || peer.isMetered() ? 1 : MAX_REMOTE_COUNT);
    }

    private boolean admitCandidate(Peer peer, Set<Peer> incumbents) {
        return incumbents.contains(peer)
                || peer.isConnected()
                || dialBudget.tryAcquire(context.scheduler().getNow());
    }

    private boolean isMeteredRemote(Peer peer) {
        return peer.isMetered() && peer.isShared();
    }

    private boolean isWorking(Peer peer, long timeoutMillis) {
        Replica replica = replicas.get(peer);
        return replica == null
                || (!replica.hasFailed()
                        && (replica.getStalledMillis() < timeoutMillis
                                || context.scheduler().getNow() - peer.getRecoveredMillis()
                                        < URGENT_STALL_TIMEOUT_MILLIS));
    }
}
