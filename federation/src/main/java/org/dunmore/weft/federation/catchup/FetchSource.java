package org.dunmore.weft.federation.catchup;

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
 * IDLE -> TRIAL        the scheduler selects it
 * TRIAL -> FETCHING    it delivers a new event
 * FETCHING -> IDLE     its lease ends
 * any -> IDLE          it loses, by delivering nothing or duplicates, and then waits for a backoff
 * </pre>
 */
public final class FetchSource {
    /** A first pack of 4,096 events takes five round trips in slow start, and a period is at least three. */
    private static final int TRIAL_PERIODS = 3;
    /** A usual pack of 4,096 events has 200 KB. */
    private static final int TRIAL_PACK_BYTES = 512 << 10;

    private static final long MAX_BACKOFF_MILLIS = 300_000;
    private static final long MIN_LEASE_MILLIS = 10_000;

    private enum State {
        IDLE,
        TRIAL,
        FETCHING
    }

    private final Peer peer;
    private final Room room;
    private final Backoff lease = new Backoff(MIN_LEASE_MILLIS, MAX_BACKOFF_MILLIS);
    private State state = State.IDLE;
    private FetchReason reason = FetchReason.TREE;
    private @Nullable FetchTarget target;
    private long trialStartMillis = Scheduler.DISTANT_PAST;
    private long lastPackMillis;
    private long backoffEndMillis = Scheduler.DISTANT_PAST;
    private long lastLossMillis = Scheduler.DISTANT_PAST;
    private int lossCount;

    /** The goodput before the present trial. On a full link, a trial takes part of it and reaches less. */
    private long goodputBeforeTrial;

    public FetchSource(Peer peer, Room room) {
        this.peer = peer;
        this.room = room;
    }

    public boolean isActive() {
        return state != State.IDLE;
    }

    /** Returns the reason of the last trial. */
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

    /** Returns whether a first large pack of {@code byteCount} is worth the link's time. The limit doubles with each loss. */
    public boolean admitsPack(int byteCount) {
        return byteCount <= (long) TRIAL_PACK_BYTES << lossCount;
    }

    /** Records a stored pack, and returns whether it wins the trial. */
    public boolean recordPack(boolean useful, long now) {
        lastPackMillis = now;
        if (state != State.TRIAL || !useful) {
            return false;
        }
        state = State.FETCHING;
        lease.recordFailure(now);
        return true;
    }

    /** Returns whether events of the target have been stored since the trial started. */
    public boolean hasProgressed(long now) {
        FetchTarget current = measureTarget(now);
        return current != null && current.getLastProgressMillis() > trialStartMillis;
    }

    /** Returns how many events of the target are missing. */
    public int countMissingEvents(long now) {
        FetchTarget current = measureTarget(now);
        return current == null ? 0 : (int) Math.min(Integer.MAX_VALUE, current.getMissingCount());
    }

    /** Returns the events a second that a stream from this peer must exceed to be of use. */
    public long getRivalGoodput(long now) {
        FetchTarget current = measureTarget(now);
        return current == null ? 0 : Math.max(isOnTrial() ? goodputBeforeTrial : 0, current.getGoodput(now));
    }

    boolean isReceiving(long now) {
        return lastPackMillis > trialStartMillis && now - lastPackMillis < TRIAL_PERIODS * peer.getPeriodMillis();
    }

    /** Records part of a pack. A trial that ended now would discard it, and the next would start from its first byte. */
    public void recordChunk(long now) {
        lastPackMillis = state == State.TRIAL ? now : lastPackMillis;
    }

    /** Ends a silent trial, and a fetch whose lease is over unless it {@code expectsMore}. Silence counts from {@code delayEndMillis} at the earliest. */
    public void expireFetch(boolean expectsMore, long delayEndMillis, long now) {
        long silentMillis = now - (expectsMore ? Math.max(lastPackMillis, delayEndMillis) : lastPackMillis);
        boolean timedOut = silentMillis >= (TRIAL_PERIODS * peer.getPeriodMillis()) << lossCount;
        if (state == State.TRIAL && timedOut) {
            recordLoss(now);
        } else if (state == State.FETCHING && now >= lease.getEndMillis() && (timedOut || !expectsMore)) {
            lossCount = 0;
            state = State.IDLE;
        }
    }

    /** Ends the fetch. The next trial waits two periods, and four times as long after each further loss. */
    public void recordLoss(long now) {
        long delayMillis = (2 * peer.getPeriodMillis()) << (2 * lossCount);
        lossCount += delayMillis < 4 * MAX_BACKOFF_MILLIS ? 1 : 0;
        lastLossMillis = now;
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

    void startTrial(FetchReason trialReason, long now) {
        lossCount = now - backoffEndMillis > MAX_BACKOFF_MILLIS ? 0 : lossCount;
        state = State.TRIAL;
        reason = trialReason;
        goodputBeforeTrial = target == null || trialReason == FetchReason.STALLED_SOURCE ? 0 : target.getGoodput(now);
        trialStartMillis = now;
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

    Peer getPeer() {
        return peer;
    }

    public boolean isOnTrial() {
        return state == State.TRIAL;
    }

    long getTrialStartMillis() {
        return trialStartMillis;
    }

    long getLastLossMillis() {
        return lastLossMillis;
    }

    long getBackoffEndMillis() {
        return backoffEndMillis;
    }

    public int getLossCount() {
        return lossCount;
    }
}
