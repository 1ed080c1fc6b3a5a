package org.dunmore.weft.federation.reconcile;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.ResumePoint;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.Unsubscribe;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving half of a {@link RoomLink}: when this server takes a room's events from the peer, and when it stops. */
public final class Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

    /** A stream restarts when its duplicates exceed twice its new events by this many: another source is ahead. */
    private static final int MAX_DUPLICATE_SCORE = 128;

    private static final int MAX_UNPRODUCTIVE_RESYNCHRONIZATIONS = 3;

    /** How long a stream that another overtook stays closed while a large gap arrives. */
    private static final long MAX_YIELD_MILLIS = 30_000;

    private static final long GRAFT_IDLE_MILLIS = 10_000;

    /** How long a stream that repaired a gap may go on carrying new events. */
    private static final long MAX_GRAFT_MILLIS = 30_000;

    long lastGraftMillis = Scheduler.DISTANT_PAST;

    private final RoomReplica replica;
    private final RoomLink link;
    private final RoomId roomId;
    private final Peer peer;
    private final RoomBudget budget;
    private final Backoff restartBackoff = new Backoff(250, 16_000);

    private @Nullable InboundStream inbound;
    private @Nullable Consumer<@Nullable Status> joinCallback;
    private String joiningUser = "";
    private boolean grafted;
    private long lastActiveMillis;
    private long lastOvertakenMillis = Scheduler.DISTANT_PAST;
    private boolean needsHeads;
    private boolean awaitsHeads;
    private Set<ServerKey> suspectedForkOrigins = Set.of();
    private int unproductiveCount;
    private int duplicateScore;

    Subscription(RoomReplica replica, RoomLink link) {
        this.replica = replica;
        this.link = link;
        roomId = replica.getRoom().getId();
        peer = link.getPeer();
        budget = link.getBudget();
    }

    /** Returns whether this server follows the peer outside the tree, because the tree did not deliver. */
    public boolean isGrafted() {
        return grafted;
    }

    /**
     * Fetches the history on behalf of a user who is about to join. {@code callback} receives the final status, or null
     * if the stream breaks.
     */
    public void fetchForJoin(String userId, Consumer<@Nullable Status> callback) {
        cancelInbound();
        joiningUser = userId;
        joinCallback = callback;
        replica.wakeNow();
    }

    /** Ends {@link #fetchForJoin} with {@code status}. */
    public void endJoinFetch(@Nullable Status status) {
        Consumer<@Nullable Status> callback = joinCallback;
        if (callback != null) {
            cancelInbound();
            joinCallback = null;
            joiningUser = "";
            callback.accept(status);
        }
    }

    /** Returns the time from which the peer could have delivered an announced event. */
    public long getIdleSinceMillis() {
        return inbound == null ? Scheduler.DISTANT_PAST : inbound.getIdleSinceMillis();
    }

    @Nullable
    InboundStream getInbound() {
        return inbound;
    }

    boolean isIdle() {
        return inbound == null && !grafted && joinCallback == null;
    }

    /** Forgets what belonged to the link's former connection. */
    void resetConnection() {
        grafted = false;
        awaitsHeads = false;
        restartBackoff.reset();
        if (link.getConnection() == null) {
            endJoinFetch(null);
        }
    }

    void cancelHeadsRequest() {
        awaitsHeads = false;
    }

    void startGraft(long now) {
        grafted = true;
        lastGraftMillis = now;
        lastActiveMillis = now;
    }

    /** Keeps a graft from ending as idle before its overdue tips have led to an exchange of heads. */
    void extendGraft(long now) {
        lastActiveMillis = now;
    }

    /** Drops the stream and whatever is in flight. A link that is still eager or grafted subscribes again after a delay. */
    void restartStream() {
        cancelInbound();
        grafted = false;
        restartBackoff.recordFailure(replica.getNow());
        replica.wakeNow();
    }

    /** Restarts the stream after an exchange of heads, which finds forks. A peer for which that never helps is at fault. */
    void resynchronizeStream(String cause) {
        LOG.debug("Resynchronizing {} with {}: {}", roomId, peer.getName(), cause);
        if (++unproductiveCount > MAX_UNPRODUCTIVE_RESYNCHRONIZATIONS) {
            if (replica.isJoined() || replica.getRoom().getLength() == 0 || !replica.isMember(peer.getName())) {
                recordFault(cause);
            } else {
                // A member rightly withholds what it announced before it learned of this server's removal.
                link.announcedTips.clear();
                unproductiveCount = 0;
                restartStream();
            }
            return;
        }
        cancelInbound();
        needsHeads = true;
        if (unproductiveCount > 1) {
            restartBackoff.recordFailure(replica.getNow());
        }
        replica.wakeNow();
    }

    void recordFault(String cause) {
        budget.recordFault(replica.getNow(), cause);
        suspendPeer();
    }

    /** Stops taking events from the peer, until its budget allows. */
    void suspendPeer() {
        LOG.warn(
                "Throttling {} in room {} for {} ms: {}",
                peer.getName(),
                roomId,
                budget.getSuspendedUntil() - replica.getNow(),
                budget.getEvidence());
        cancelInbound();
        grafted = false;
        unproductiveCount = 0;
        endJoinFetch(null);
        replica.wakeNow();
    }

    void recordImport(int eventCount, PackImport packImport) {
        int newCount = packImport.getNewCount();
        if (newCount > 0) {
            lastActiveMillis = replica.getNow();
            unproductiveCount = 0;
        }
        budget.recordPack(eventCount, newCount);
        if (inbound == null) {
            return;
        }
        // Duplicates from before the subscription would come again after a restart, since the heads did not show them.
        int openedLength = inbound.openedLength;
        boolean overtaken =
                packImport.getDuplicatePositions().intStream().anyMatch(position -> position >= openedLength);
        duplicateScore = Math.max(0, duplicateScore + (overtaken ? eventCount : 0) - 3 * newCount);
        if (duplicateScore >= MAX_DUPLICATE_SCORE) {
            handleOvertaken();
        }
    }

    /**
     * Duplicates of live events show that the tree delivers, so a graft gives way to it. Otherwise this stream would be
     * closed when the graft expires, and cause the next graft.
     */
    private void handleOvertaken() {
        duplicateScore = 0;
        replica.getLoadBudgets().recordOvertakenStream(replica.getNow());
        Subscription redundant = grafted || replica.getBacklogCount(null) > 0
                ? this
                : findLiveGraft().orElse(this);
        LOG.debug(
                "Restarting the stream of {} from {}: another source has the same events",
                roomId,
                redundant.peer.getName());
        redundant.lastOvertakenMillis = replica.getNow();
        redundant.restartStream();
    }

    private Optional<Subscription> findLiveGraft() {
        return replica.getLinks().stream()
                .map(RoomLink::getSubscription)
                .filter(Subscription::isLiveGraft)
                .findFirst();
    }

    private boolean isLiveGraft() {
        return grafted && !link.isEager() && inbound != null && !inbound.expectsMore();
    }

    void handleStreamStatus(Status status) {
        if (status == Status.CAUGHT_UP) {
            suspectedForkOrigins = Set.of();
            replica.wakeNow();
        }
        if (status == Status.DIVERGED) {
            resynchronizeStream("refused heads with a locator");
        } else if (joinCallback != null) {
            endJoinFetch(status);
        } else if (status != Status.CAUGHT_UP) {
            restartStream();
        }
    }

    long acceptHeads(List<Head> heads) {
        if (!awaitsHeads) {
            return 0;
        }
        awaitsHeads = false;
        needsHeads = false;
        Room room = replica.getRoom();
        suspectedForkOrigins = HeadsBuilder.findSuspectedForkOrigins(room, heads);
        if (heads.isEmpty() || unproductiveCount > 1) {
            suspectedForkOrigins = room.getChains().getOrigins().stream()
                    .map(origin -> origin.getCertificate().key())
                    .collect(Collectors.toSet());
        }
        replica.wakeNow();
        return 100L * heads.size();
    }

    /** Opens or closes the stream as the link requires, and returns when to call again. */
    long updateStream(Connection current, long now) {
        if (grafted && inbound != null && !inbound.expectsMore() && !inbound.hasWork()) {
            grafted = now - lastActiveMillis < GRAFT_IDLE_MILLIS && now - lastGraftMillis < MAX_GRAFT_MILLIS;
        }
        if (link.isSuspended()) {
            return budget.getSuspendedUntil();
        }
        if (!link.isEager() && !grafted && joinCallback == null) {
            cancelInbound();
            return Scheduler.NEVER;
        }
        if (inbound != null) {
            if (inbound.getBacklogCount() > 0) {
                current.checkAlive(RoomReplica.BUSY_INTERVAL_MILLIS);
            }
            boolean opening =
                    !inbound.isCaughtUp() && !peer.hasShortRoundTrip() && now - inbound.openedMillis < MAX_GRAFT_MILLIS;
            return grafted || opening || inbound.getBacklogCount() > 0
                    ? now + RoomReplica.BUSY_INTERVAL_MILLIS
                    : Scheduler.NEVER;
        }
        if (now < restartBackoff.getEndMillis()) {
            return restartBackoff.getEndMillis();
        }
        if (now - lastOvertakenMillis < MAX_YIELD_MILLIS
                && !grafted
                && joinCallback == null
                && replica.isReceivingLargeGap()) {
            // The neighbors of a lagging relay all hold what it lacks. A copy from each would make it lag further.
            return now + RoomReplica.BUSY_INTERVAL_MILLIS;
        }
        if (!needsHeads) {
            openInbound(current);
        } else if (!awaitsHeads) {
            awaitsHeads = true;
            current.sendMessage(new HeadsRequest(roomId));
        }
        return Scheduler.NEVER;
    }

    private void openInbound(Connection current) {
        byte[] prefix = replica.takePartialPack();
        inbound = replica.openStream(link, current, prefix);
        duplicateScore = 0;
        ResumePoint resumePoint = null;
        if (prefix != null) {
            resumePoint = new ResumePoint(PackCodec.readEventCount(prefix), prefix.length, Sha256.hash(prefix));
        }
        List<Head> heads = HeadsBuilder.buildHeads(replica.getRoom(), suspectedForkOrigins);
        current.sendMessage(new Subscribe(
                roomId, inbound.id, joinCallback == null, joiningUser, heads, resumePoint, inbound.getWindowBytes()));
        current.chargeOverhead(HeadsBuilder.estimateCost(replica.getRoom(), heads), "subscriptions");
    }

    void cancelInbound() {
        Connection connection = link.getConnection();
        if (inbound != null && connection != null) {
            connection.sendMessage(new Unsubscribe(roomId));
        }
        closeInbound();
    }

    private void closeInbound() {
        if (inbound != null) {
            replica.closeStream(inbound);
            inbound = null;
        }
    }
}
