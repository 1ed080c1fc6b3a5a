package org.dunmore.weft.federation.catchup;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.ChainLength;
import org.jspecify.annotations.Nullable;

/**
 * One peer as a source of one room's events outside the tree.
 *
 * <pre>
 * IDLE -> UNCONFIRMED      the scheduler selects it
 * UNCONFIRMED -> FETCHING  it delivers a new event
 * FETCHING -> IDLE         its lease ends
 * any -> IDLE              it fails, by delivering nothing or duplicates, and then waits for a backoff
 * </pre>
 */
public final class FetchSource {
    /** A first pack of 4,096 events takes five round trips in slow start, and a period is at least three. */
    private static final int TIMEOUT_PERIODS = 3;
    /** A usual pack of 4,096 events has 200 KB. */
    public static final int MAX_FIRST_PACK_BYTES = 512 << 10;

    private static final long MAX_BACKOFF_MILLIS = 300_000;
    private static final long MIN_LEASE_MILLIS = 10_000;

    private enum State {
        IDLE,
        UNCONFIRMED,
        FETCHING
    }

    private final Peer peer;
    private final Room room;
    private final Backoff lease = new Backoff(MIN_LEASE_MILLIS, MAX_BACKOFF_MILLIS);
    private State state = State.IDLE;
    private FetchReason reason = FetchReason.TREE;
    private @Nullable FetchTarget target;
    private long startMillis = Scheduler.DISTANT_PAST;
    private long lastPackMillis;
    private long lastLinkBusyMillis = Scheduler.DISTANT_PAST;
    private long backoffEndMillis = Scheduler.DISTANT_PAST;
    private long lastFailureMillis = Scheduler.DISTANT_PAST;
    private int failureCount;

    public FetchSource(Peer peer, Room room) {
        this.peer = peer;
        this.room = room;
    }

    public boolean isActive() {
        return state != State.IDLE;
    }

    /** Returns the reason of the last fetch. */
    public FetchReason getReason() {
        return reason;
    }

    public boolean hasTarget() {
        return target != null;
    }

    public void setTarget(List<ChainLength> chainLengths, long now) {
        FetchTarget current = measureTarget(now);
        if (current == null) {
            target = new FetchTarget(room, chainLengths, now);
        } else {
            current.replaceChainLengths(chainLengths);
        }
    }

    /** Returns whether a first large pack of {@code byteCount} is worth the link's time. The limit doubles with each failure. */
    public boolean admitsPack(int byteCount) {
        return byteCount <= (long) MAX_FIRST_PACK_BYTES << failureCount;
    }

    /** Records a stored pack, and returns whether it confirms the fetch. */
    public boolean recordPack(boolean useful, long now) {
        lastPackMillis = now;
        if (state != State.UNCONFIRMED || !useful) {
            return false;
        }
        state = State.FETCHING;
        lease.recordFailure(now);
        return true;
    }

    /** Returns whether events of the target have been stored since the fetch started. */
    public boolean hasProgressed(long now) {
        FetchTarget current = measureTarget(now);
        return current != null && current.getLastProgressMillis() > startMillis;
    }

    /** Returns whether the last pack has stored events of the target, although this fetch has had a period to start. */
    public boolean competesWithLastPack(long now) {
        FetchTarget current = measureTarget(now);
        return current != null && current.getLastProgressMillis() == now && now - startMillis > peer.getPeriodMillis();
    }

    /** Returns how many events of the target are missing. */
    public int countMissingEvents(long now) {
        FetchTarget current = measureTarget(now);
        return current == null ? 0 : (int) Math.min(Integer.MAX_VALUE, current.getMissingCount());
    }

    /** Returns how many events of the target are stored in a second, from any source. */
    public long getGoodput(long now) {
        FetchTarget current = measureTarget(now);
        return current == null ? 0 : current.getGoodput(now);
    }

    /** Returns whether the link from the peer has lately been busy. Its scheduler keeps the queue short, so few pings show it. */
    boolean checkLinkBusy(long now) {
        if (peer.isShared()
                && (peer.isPathSaturated()
                        || requireNonNull(peer.getConnection()).hasWaitingPacks())) {
            lastLinkBusyMillis = now;
        }
        return now - lastLinkBusyMillis < TIMEOUT_PERIODS * peer.getPeriodMillis();
    }

    boolean isReceiving(long now) {
        return lastPackMillis > startMillis && now - lastPackMillis < TIMEOUT_PERIODS * peer.getPeriodMillis();
    }

    /** Records part of a pack. A fetch that ended now would discard it, and the next would start from its first byte. */
    public void recordChunk(long now) {
        lastPackMillis = state == State.UNCONFIRMED ? now : lastPackMillis;
    }

    /** Ends a silent unconfirmed fetch, and another whose lease is over unless it {@code expectsMore}. Silence counts from {@code delayEndMillis} at the earliest. */
    public void expireFetch(boolean expectsMore, long delayEndMillis, long now) {
        long silentMillis = now - (expectsMore ? Math.max(lastPackMillis, delayEndMillis) : lastPackMillis);
        boolean timedOut = silentMillis >= (TIMEOUT_PERIODS * peer.getPeriodMillis()) << failureCount;
        if (state == State.UNCONFIRMED && timedOut) {
            recordFailure(now);
        } else if (state == State.FETCHING && now >= lease.getEndMillis() && (timedOut || !expectsMore)) {
            failureCount = 0;
            state = State.IDLE;
        }
    }

    /** Ends the fetch. The next fetch waits two periods, and four times as long after each further failure. */
    public void recordFailure(long now) {
        long delayMillis = (2 * peer.getPeriodMillis()) << (2 * failureCount);
        failureCount += delayMillis < 4 * MAX_BACKOFF_MILLIS ? 1 : 0;
        lastFailureMillis = now;
        backoffEndMillis = now + Math.min(delayMillis, MAX_BACKOFF_MILLIS);
        state = State.IDLE;
    }

    /** Ends the fetch without a verdict, and keeps the target, which the peer does not announce again. */
    public void pauseFetch() {
        state = State.IDLE;
    }

    /** Ends the fetch without a verdict, as when the connection closes. */
    public void cancelFetch() {
        state = State.IDLE;
        target = null;
    }

    void startFetch(FetchReason fetchReason, long now) {
        failureCount = now - backoffEndMillis > MAX_BACKOFF_MILLIS ? 0 : failureCount;
        state = State.UNCONFIRMED;
        reason = fetchReason;
        startMillis = now;
        lastPackMillis = now;
    }

    /** Returns the target with its progress up to date, or null if the peer has stated none or it is met. */
    @Nullable
    FetchTarget measureTarget(long now) {
        if (target != null) {
            target.measureProgress(peer.getPeriodMillis(), now);
            target = target.getMissingCount() == 0 ? null : target;
        }
        return target;
    }

    public Peer getPeer() {
        return peer;
    }

    public boolean isUnconfirmed() {
        return state == State.UNCONFIRMED;
    }

    public long getStartMillis() {
        return startMillis;
    }

    long getLastFailureMillis() {
        return lastFailureMillis;
    }

    long getBackoffEndMillis() {
        return backoffEndMillis;
    }

    public int getFailureCount() {
        return failureCount;
    }
}
