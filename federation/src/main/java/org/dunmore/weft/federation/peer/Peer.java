package org.dunmore.weft.federation.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.FairQueue;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Descriptor;
import org.dunmore.weft.federation.wire.Release;
import org.jspecify.annotations.Nullable;

/** What this server knows of another, across connections. */
public final class Peer {

    // The CPU time for work that brought no new events.
    private static final int OVERHEAD_MICROS_PER_SECOND = 50_000;
    private static final int OVERHEAD_BURST_MICROS = 2_000_000;

    /** Followed by a server name, it is an address that is dialed through a relay. No host name has a slash. */
    public static final String RELAY_ADDRESS_PREFIX = "relay/";

    private static final long MIN_REFUSAL_MILLIS = 1000;
    private static final long MAX_REFUSAL_MILLIS = 300_000;

    private static final long PROBATION_MILLIS = 300_000;

    /** Lower values rank higher. */
    private static final Comparator<Peer> RANK_ORDER = Comparator.comparing(
                    (Peer peer) -> peer.getAddresses().isEmpty())
            .thenComparing(Peer::isMetered)
            .thenComparingLong(Peer::getNameHash);

    final FairQueue.Account inboundAccount = new FairQueue.Account();
    final FairQueue.Account gapAccount = new FairQueue.Account();
    final FairQueue.Account outboundAccount = new FairQueue.Account();

    final TokenBucket overheadBudget = new TokenBucket(OVERHEAD_MICROS_PER_SECOND, OVERHEAD_BURST_MICROS);
    final DirectoryAllowance directoryAllowance = new DirectoryAllowance();
    final Backoff protocolFaults = new Backoff(MIN_REFUSAL_MILLIS, MAX_REFUSAL_MILLIS);
    String evidence = "";

    @Nullable
    Descriptor descriptor;

    @Nullable
    Connection connection;

    final BlockedPathDetector blockedPath = new BlockedPathDetector();
    final PathEstimator path = new PathEstimator();
    String reportedSiteName = "";

    /** The room versions that the last {@code Hello} did not name. */
    List<RoomVersion> missingRoomVersions = List.of();

    @Nullable
    Release release;

    int runId;

    boolean reporting;

    int dialCount;
    int failureCount;

    /** See {@link ResponseTimeout#computeRetrySlackMillis}. An unanswered dial shows a cut, and clears it. */
    long retrySlackMillis;

    /** Selects the address of the next dial: the one that last answered, or the next after each failure. */
    int addressIndex;

    /** Whether TCP connected but TLS did not, as with a paused process. Then only TLS shows that it is back. */
    boolean handshakeFailed;

    boolean soleContact;
    long failedSinceWallMillis;
    long lastReachedMillis = Scheduler.DISTANT_PAST;
    long reachableSinceMillis = Scheduler.DISTANT_PAST;
    private long recoveredMillis = Scheduler.DISTANT_PAST;

    private long unreachableSinceMillis = Scheduler.DISTANT_PAST;
    private long lastFailedAttemptMillis = Scheduler.DISTANT_PAST;

    private List<String> seedAddresses = List.of();
    private boolean reportsOwnSite;
    private boolean relayed;
    private int distanceClass = -1;
    private long deliveredEventCount;
    private long packChunkBytes;
    private long lastGapPackMillis = Scheduler.DISTANT_PAST;
    private long penaltyEndMillis = Scheduler.DISTANT_PAST;
    private final String name;
    private final long nameHash;
    private final String ownSite;

    // Copies from the descriptor, because scans of all peers are bound by cache misses.
    private String siteLabel = "";
    private boolean metered;

    private boolean suspendedInAnyRoom;

    Peer(String name, String ownSite) {
        // Each update of a room looks up its members by name, and equal references need no comparison of bytes.
        this.name = name.intern();
        this.ownSite = ownSite;
        nameHash = new ByteReader(Sha256.hash(name.getBytes(UTF_8))).readLong();
    }

    /** Returns a peer outside the directory that stands for the unknown server at {@code address}. */
    static Peer createSeedPlaceholder(String address) {
        Peer peer = new Peer("seed/" + address, "");
        peer.seedAddresses = List.of(address);
        return peer;
    }

    boolean isSeedPlaceholder() {
        return !seedAddresses.isEmpty();
    }

    public String getName() {
        return name;
    }

    /** Returns the first 8 bytes of the SHA-256 of the name. */
    public long getNameHash() {
        return nameHash;
    }

    /** Compares in the order of directory links (docs/internals/connections.md#directory-links). */
    public boolean ranksAbove(Peer other) {
        return RANK_ORDER.compare(this, other) < 0;
    }

    /** Records that a status report of the peer is stored, so that it can pass reports on. */
    public void markReporting() {
        reporting = true;
    }

    public @Nullable Connection getConnection() {
        return connection;
    }

    public boolean isConnected() {
        return connection != null;
    }

    /** Returns whether there is a connection and its response is overdue. */
    public boolean isOverdue() {
        return connection != null && connection.isOverdue();
    }

    /** Returns whether the peer is connected, and {@link SiteSilence} has found its whole site silent since its last bytes. */
    public boolean isAtSilentSite() {
        return connection != null && connection.liveness.isSiteSilent();
    }

    public boolean isMetered() {
        return metered;
    }

    public List<String> getAddresses() {
        return descriptor == null ? seedAddresses : descriptor.addresses();
    }

    /** Returns the peer's own addresses, or its relay address if its descriptor has none. */
    public List<String> getDialAddresses() {
        return descriptor != null && descriptor.addresses().isEmpty()
                ? List.of(RELAY_ADDRESS_PREFIX + name)
                : getAddresses();
    }

    public String getSiteLabel() {
        return siteLabel;
    }

    /** Returns the site label, {@link Descriptor#UNLABELED_HUB} or an empty string. All servers agree on it. */
    public String getPublishedSite() {
        return descriptor == null ? "" : descriptor.site();
    }

    /** Returns whether there is no connection, and the last attempt failed or there is no address to try. */
    public boolean isUnreachable() {
        return connection == null && (failureCount > 0 || descriptor == null);
    }

    /** Returns the key of the peer's latest descriptor, or null if none is known. */
    public @Nullable ServerKey findCurrentKey() {
        return descriptor == null ? null : descriptor.certificate().key();
    }

    boolean hasFailed() {
        return failureCount > 0;
    }

    /** Returns whether the peer has recovered from a cut while the others of its site stay unreachable. */
    public boolean isSoleContact() {
        return soleContact;
    }

    /** Returns whether {@code other} is probably at this peer's site. Without labels, a site's name changes in a split. */
    boolean sharesSiteWith(Peer other) {
        return getSiteLabel().equals(other.getSiteLabel())
                && (!getSiteLabel().isEmpty() || path.hadSimilarRoute(other.path));
    }

    /** Returns when the first attempt of the latest series of failures began. */
    public long getUnreachableSinceMillis() {
        return unreachableSinceMillis;
    }

    /** Returns when the latest failed attempt began. */
    public long getLastFailedAttemptMillis() {
        return lastFailedAttemptMillis;
    }

    /** Returns when a dial last reached the peer. */
    public long getLastReachedMillis() {
        return lastReachedMillis;
    }

    /** Returns when the peer was first reached after its last failure. */
    public long getReachableSinceMillis() {
        return reachableSinceMillis;
    }

    /** Returns when the peer was last reached after a failure. */
    public long getRecoveredMillis() {
        return recoveredMillis;
    }

    /** Returns the latest measured round trip, or 0. */
    public int getRoundTripMillis() {
        return Math.max(0, path.getRoundTripMillis());
    }

    /** Like {@link #getRoundTripMillis}, but includes the delay of a suspected proxy. Use it for timeouts. */
    public int getResponseRoundTripMillis() {
        return getRoundTripMillis() + path.getSuspectedDelayMillis();
    }

    /** Like {@link #getResponseRoundTripMillis}, but includes any delay that all recent pings have had. */
    public int getEndToEndRoundTripMillis() {
        return path.getEndToEndRoundTripMillis();
    }

    /** Returns whether a proxy terminates TCP, so that the socket's round trip shows nothing of the link. */
    public boolean isProxied() {
        return path.isProxied();
    }

    /** Returns the least round trip of the present route, or -1. */
    public int getMinRoundTripMillis() {
        return path.getMinRoundTripMillis();
    }

    /** Returns the time within which a working path delivers what was sent. Repair timers are multiples of it. */
    public long getPeriodMillis() {
        return connection == null
                ? path.getPeriodMillis(isShared(), Scheduler.NEVER)
                : path.getPeriodMillis(isShared(), connection.liveness.getLastHeardMillis())
                        + connection.getCongestionMillis()
                        + connection.getOverloadDelayMillis();
    }

    /** Like {@link #getPeriodMillis}, but by the latest TCP handshake, so it needs no connection and late responses do not extend it. */
    public long getHandshakePeriodMillis() {
        return path.getHandshakePeriodMillis(isShared());
    }

    /** Returns whether the link to the peer was full at the last calls of {@link Connection#measureQueueDelay}. */
    public boolean isPathSaturated() {
        return connection != null && (path.isSaturated(connection.liveness.getLastHeardMillis()) || isCongested());
    }

    /** Returns whether responses have repeatedly been late, or are held back because the link is full. */
    boolean isCongested() {
        return getCongestionMillis() > path.getMinRoundTripMillis() + ResponseTimeout.JITTER_MILLIS;
    }

    /** Returns whether a handshake or a ping has waited in a queue at or after {@code millis}. */
    public boolean hasQueuedSince(long millis) {
        return path.getLastQueuedMillis() >= millis;
    }

    /** Returns the peer's site label, else the name that it gives its site, else an empty string. Both are claims. */
    public String getSite() {
        return getSiteLabel().isEmpty() ? reportedSiteName : getSiteLabel();
    }

    /** Returns a name that peers behind one link have in common. The link of a relayed connection is unknown. */
    String getLinkName() {
        return relayed ? RELAY_ADDRESS_PREFIX + getSite() : getSite();
    }

    /** Returns 0 within this site, else 1 below 20 ms and one more for each fourfold, and -1 if the distance is unknown. */
    public int getDistanceClass() {
        return distanceClass;
    }

    /** Returns whether the peer is at another site, so that its traffic shares a link with that of other servers. */
    public boolean isShared() {
        return getDistanceClass() > 0;
    }

    /** Returns whether the path may be slow: its round trip is not that of a LAN, whatever the site labels. */
    public boolean isOverWan() {
        return path.isWan();
    }

    /** Returns how many events, in all rooms, this peer was the first to deliver since the start. */
    public long getDeliveredEventCount() {
        return deliveredEventCount;
    }

    /** Returns how many bytes of large packs, in all rooms, this peer has sent on request since the start. */
    public long getPackChunkBytes() {
        return packChunkBytes;
    }

    public void recordPackChunk(int byteCount) {
        packChunkBytes += byteCount;
    }

    /** Records that an event of the peer's own chain has been stored, whoever delivered it. */
    public void recordOwnEvent(long now) {
        if (hasFailed()) {
            blockedPath.recordIndirectEvent(now);
        }
    }

    /** Records that a large pack of new events from the peer has been stored, in any room. */
    public void recordGapPack(long now) {
        lastGapPackMillis = now;
    }

    public long getLastGapPackMillis() {
        return lastGapPackMillis;
    }

    public void recordDeliveredEvents(int eventCount) {
        deliveredEventCount += eventCount;
    }

    /** Records a fault that no delay or loss explains, for which one room has suspended the peer until {@code endMillis}. */
    public void recordProvenFault(long endMillis) {
        penaltyEndMillis = Math.max(penaltyEndMillis, endMillis);
    }

    public void recordSuspension() {
        suspendedInAnyRoom = true;
    }

    /** Returns whether any room has suspended the peer since the start. */
    public boolean wasSuspended() {
        return suspendedInAnyRoom;
    }

    /** Returns whether the peer was lately suspended or refused for a proven fault. No room then relies on it. */
    public boolean isOnProbation(long now) {
        return isOnProbation(Scheduler.DISTANT_PAST, now);
    }

    /** Like {@link #isOnProbation(long)}, but also counts one room's suspension, which ends at {@code suspensionEndMillis}. */
    public boolean isOnProbation(long suspensionEndMillis, long now) {
        return now - Math.max(suspensionEndMillis, Math.max(penaltyEndMillis, protocolFaults.getEndMillis()))
                < PROBATION_MILLIS;
    }

    /** Returns the ID of the process that sent the last {@code Hello}, or 0 if that named none. */
    public int getRunId() {
        return runId;
    }

    /** Returns whether the peer, by its last {@code Hello}, would refuse the root of {@code room} for its version. */
    public boolean lacksRoomVersion(Room room) {
        return missingRoomVersions.contains(room.getStateGraph().getRoomVersion());
    }

    public PeerStatus getStatus(long now) {
        boolean throttled = protocolFaults.getEndMillis() > now || overheadBudget.getAvailableMillis(now) > now;
        return new PeerStatus(
                name,
                descriptor,
                isConnected(),
                path.getRoundTripMillis(),
                failureCount > 0 ? failedSinceWallMillis : -1,
                throttled ? evidence : "",
                missingRoomVersions,
                release);
    }

    long getCongestionMillis() {
        return connection == null ? 0 : connection.getCongestionMillis();
    }

    /** Records whether the peer gives its site the name that this server gives its own. */
    void setReportsOwnSite(boolean value) {
        reportsOwnSite = value;
        updateDistance();
    }

    /** Returns whether the latest connection, which may have closed, ran through a relay. */
    public boolean isRelayed() {
        return relayed;
    }

    /** Records whether the latest connection runs through a relay. */
    public void setRelayed(boolean value) {
        if (value && !getAddresses().isEmpty()) {
            path.resetRoute();
        }
        relayed = value;
        updateDistance();
    }

    void setDescriptor(Descriptor value) {
        descriptor = value;
        siteLabel = value.getSiteLabel().intern();
        metered = value.metered();
        updateDistance();
    }

    void recordRoundTrip(int millis, long now) {
        // The peer can reconnect before the connection that an outage has silenced times out.
        path.recordRoundTrip(millis, failureCount > 0 || (connection != null && connection.isLate()), now);
        updateDistance();
    }

    void recordReached(long now) {
        if (failureCount > 0 || reachableSinceMillis == Scheduler.DISTANT_PAST) {
            reachableSinceMillis = now;
        }
        if (failureCount > 0) {
            recoveredMillis = now;
        }
        lastReachedMillis = now;
        failureCount = 0;
        blockedPath.clearEvents();
        handshakeFailed = false;
    }

    void recordFailure(long attemptStartMillis, long wallMillis) {
        lastFailedAttemptMillis = Math.max(lastFailedAttemptMillis, attemptStartMillis);
        addressIndex++;
        if (failureCount++ == 0) {
            soleContact = false;
            path.recordOutage();
            unreachableSinceMillis = attemptStartMillis;
            failedSinceWallMillis = wallMillis;
        }
    }

    void updateDistance() {
        distanceClass = classifyDistance();
        path.setWithinSite(distanceClass == 0);
    }

    private int classifyDistance() {
        String site = getSiteLabel();
        // A relay between two servers of one site may be at another.
        boolean labeled = !site.isEmpty() && !ownSite.isEmpty() && !(relayed && site.equals(ownSite));
        if (labeled && site.equals(ownSite)) {
            return 0;
        }
        int delayClass = path.getDelayClass();
        if (!labeled
                && delayClass <= 0
                && (reportsOwnSite || path.getMinRoundTripMillis() < PathEstimator.LAN_ROUND_TRIP_MILLIS)) {
            return delayClass;
        }
        return 1 + Math.max(0, delayClass);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Peer peer && nameHash == peer.nameHash && name.equals(peer.name);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(nameHash);
    }
}
