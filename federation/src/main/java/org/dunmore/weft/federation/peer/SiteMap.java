package org.dunmore.weft.federation.peer;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.dunmore.weft.federation.admission.RateMeter;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** The name and size of this server's site, and the measured capacity of the link from each other site. */
public final class SiteMap {
    private static final double UNSCALED_SITE_SIZE = 16;

    /** The assumed capacity of a link that no gap has crossed, in bytes a second: 4 Mbit/s. */
    private static final long DEFAULT_RATE = 500_000;
    /** A transfer has left slow start after this many periods, and a pause of one period ends it. */
    private static final int SLOW_START_PERIODS = 2;

    private static final long SITE_DISCOVERY_MILLIS = 20_000;

    /** An update visits every peer. After one without a change, one is skipped for each this many peers. */
    private static final int PEERS_PER_SKIPPED_UPDATE = 256;

    public static final int MAX_CAMP_SIZE = 3;
    public static final int MIN_LARGE_SITE_SIZE = 8;

    private static final class Capacity {
        long rate = DEFAULT_RATE;
        RateMeter transfer = new RateMeter(0);
        long transferStartMillis;
        long transferPeakRate;
        long lastBytesMillis = Scheduler.DISTANT_PAST;
    }

    private final String serverName;
    private final Map<String, Capacity> capacities = new HashMap<>();
    private final Map<String, Integer> remoteSiteSizes = new HashMap<>();
    private String ownSiteName;
    private int ownSiteSize = 1;
    private int countedPeerCount;
    private int remainingSkipCount;

    SiteMap(String serverName) {
        this.serverName = serverName;
        ownSiteName = serverName;
    }

    /** Records bytes from {@code peer} behind which it has more, so that the link and not the source sets their rate. */
    public void recordGapBytes(Peer peer, int byteCount, long now) {
        if (!peer.isShared()) {
            return;
        }
        Capacity capacity = capacities.computeIfAbsent(peer.getSite(), _ -> new Capacity());
        long periodMillis = peer.getPeriodMillis();
        if (now - capacity.lastBytesMillis > periodMillis) {
            capacity.transfer = new RateMeter(now);
            capacity.transferStartMillis = now;
            capacity.transferPeakRate = 0;
        }
        capacity.lastBytesMillis = now;
        capacity.transfer.addCount(byteCount, periodMillis / 2, now);
        long transferMillis = now - capacity.transferStartMillis;
        if (transferMillis >= periodMillis / 2) {
            capacity.transferPeakRate = Math.max(capacity.transferPeakRate, capacity.transfer.getRatePerSecond(now));
        }
        if (capacity.transferPeakRate > capacity.rate || transferMillis >= SLOW_START_PERIODS * periodMillis) {
            capacity.rate = capacity.transferPeakRate;
        }
    }

    /** Returns 0 for a link of 8 Mbit/s or more from the site of {@code peer}, and one more for each quarter of that. */
    public int getCapacityClass(Peer peer) {
        Capacity capacity = capacities.get(peer.getSite());
        long rate = capacity == null ? DEFAULT_RATE : capacity.rate;
        int capacityClass = 0;
        for (long limit = 2 * DEFAULT_RATE; limit > rate; limit /= 4) {
            capacityClass++;
        }
        return capacityClass;
    }

    /** Returns the name that identifies this server's site if it has no label. */
    String getOwnSiteName() {
        return ownSiteName;
    }

    /** Returns the divisor of this server's background traffic with {@code peer}, since a large site shares its WAN links. */
    public double getShareFactor(Peer peer) {
        return peer.isOverWan() ? Math.max(1, getOwnSiteSize() / UNSCALED_SITE_SIZE) : 1;
    }

    /** Returns how many servers are known to share this server's links to other sites, itself included. */
    public int getOwnSiteSize() {
        return ownSiteSize;
    }

    /** Returns whether this server's site is large, and it is connected to at least two camps among {@code peers}. */
    boolean isAtHub(Collection<Peer> peers, long now) {
        return ownSiteSize >= MIN_LARGE_SITE_SIZE
                && peers.stream()
                                .filter(peer -> hasFoundSite(peer, now)
                                        && peer.isShared()
                                        && !peer.getSite().isEmpty()
                                        && getSiteSize(peer) <= MAX_CAMP_SIZE)
                                .map(Peer::getSite)
                                .distinct()
                                .count()
                        > 1;
    }

    /** Until a server has the directory and has met its neighbors, it names a site of its own, as a camp does. */
    private static boolean hasFoundSite(Peer peer, long now) {
        return peer.connection != null
                && !peer.connection.isPeerNew
                && now - peer.connection.openedMillis >= SITE_DISCOVERY_MILLIS;
    }

    /** Returns how many servers are known to be at the site of {@code peer}. */
    public int getSiteSize(Peer peer) {
        return peer.isShared() ? remoteSiteSizes.getOrDefault(peer.getSite(), 1) : ownSiteSize;
    }

    /**
     * Names the site after the least server name that a connected local peer uses for it, and returns whether that
     * changed the name. A name is passed over if {@code findPeer} does not know it or shows it to be at another site.
     */
    boolean updateOwnSite(Collection<Peer> peers, Function<String, @Nullable Peer> findPeer) {
        if (peers.size() == countedPeerCount && --remainingSkipCount >= 0) {
            return false;
        }
        String formerName = ownSiteName;
        int formerSize = ownSiteSize;
        ownSiteName = serverName;
        ownSiteSize = 1;
        remoteSiteSizes.clear();
        for (Peer peer : peers) {
            if (peer.getDistanceClass() != 0) {
                remoteSiteSizes.merge(peer.getSite(), 1, Integer::sum);
            }
            peer.setReportsOwnSite(peer.reportedSiteName.equals(formerName));
            if (peer.getDistanceClass() == 0 && !peer.getName().equals(serverName)) {
                ownSiteSize++;
                Peer named = peer.isConnected() ? findPeer.apply(peer.reportedSiteName) : null;
                if (named != null && !named.isShared() && named.getName().compareTo(ownSiteName) < 0) {
                    ownSiteName = named.getName();
                }
            }
        }
        if (capacities.size() > peers.size()) {
            // A peer can change its site without end.
            capacities.keySet().retainAll(peers.stream().map(Peer::getSite).toList());
        }
        countedPeerCount = peers.size();
        boolean isSettled = ownSiteName.equals(formerName) && ownSiteSize == formerSize;
        remainingSkipCount = isSettled ? peers.size() / PEERS_PER_SKIPPED_UPDATE : 0;
        return !ownSiteName.equals(formerName);
    }
}
