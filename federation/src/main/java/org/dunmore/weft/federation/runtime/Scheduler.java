package org.dunmore.weft.federation.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.TimeSource;

/** The time, timers and pending effects of one node. */
public final class Scheduler {
    /** A time that never comes, and to which a delay can be added without overflow. */
    public static final long NEVER = Long.MAX_VALUE / 2;

    /** A time before any other, from which a time can be subtracted without overflow. */
    public static final long DISTANT_PAST = Long.MIN_VALUE / 2;

    /** Routine work of all rooms and peers runs at multiples of this time, so that it shares wake-ups and packets. */
    public static final long TICK_MILLIS = 250;

    /** Six hops at this send interval stay below the usual time after which an announced event counts as withheld. */
    public static final long MAX_ORDINARY_SEND_MILLIS = 100;

    /** The hops of a large room's tree. */
    private static final int OVERLOAD_DELAY_FACTOR = 8;

    /** A timer that runs this late shows that the process was paused or short of CPU. */
    private static final long STALL_MILLIS = 400;

    private record Timer(long dueMillis, long order, Runnable action) {}

    private final TimeSource time;
    private final RandomGenerator random;
    private final PriorityQueue<Timer> timers = new PriorityQueue<>((a, b) ->
            a.dueMillis != b.dueMillis ? Long.compare(a.dueMillis, b.dueMillis) : Long.compare(a.order, b.order));
    private final ArrayDeque<Runnable> syncActions = new ArrayDeque<>();
    private final DiskState disk = new DiskState();
    private List<Effect> effects = new ArrayList<>();
    private IntSupplier workerCount = () -> 0;
    private long timerCount;
    private long sendIntervalMillis;
    private long pollDelayMillis;
    private long lastStallEndMillis = DISTANT_PAST;
    private long requestedSyncCount;
    private long completedSyncCount;

    public Scheduler(TimeSource time, RandomGenerator random) {
        this.time = time;
        this.random = random;
    }

    public DiskState getDisk() {
        return disk;
    }

    public long getNow() {
        return time.getMonotonicMillis();
    }

    /** Returns the first {@linkplain #TICK_MILLIS tick} after the present time. */
    public long getNextTickMillis() {
        return roundDownToTick(getNow()) + TICK_MILLIS;
    }

    public static long roundUpToTick(long timeMillis) {
        return roundDownToTick(timeMillis + TICK_MILLIS - 1);
    }

    public static long roundDownToTick(long timeMillis) {
        return timeMillis - Math.floorMod(timeMillis, TICK_MILLIS);
    }

    public long getWallMillis() {
        return time.getWallMillis();
    }

    /** Returns a uniform random number from 0 up to but excluding {@code bound}. */
    public int drawRandom(int bound) {
        return random.nextInt(bound);
    }

    /** Returns a uniform random number from 0 up to but excluding 1. */
    public double drawFraction() {
        return random.nextDouble();
    }

    public void scheduleAction(long dueMillis, Runnable action) {
        timers.add(new Timer(Math.max(dueMillis, getNow()), timerCount++, action));
    }

    /** Runs the timers that are due, and those that they schedule for now. */
    public void runDueTimers() {
        long now = getNow();
        if (hasLateTimer()) {
            lastStallEndMillis = now;
        }
        while (!timers.isEmpty() && timers.element().dueMillis <= now) {
            timers.remove().action.run();
        }
    }

    /** Returns when this process last resumed after a stall. What it missed meanwhile may still wait in its sockets. */
    public long getLastStallEndMillis() {
        return lastStallEndMillis;
    }

    /** Returns whether a stall has ended since {@code millis}, including one whose timers have yet to run. */
    public boolean hasStalledSince(long millis) {
        return lastStallEndMillis > millis || hasLateTimer();
    }

    private boolean hasLateTimer() {
        return getNow() - getNextDueMillis() > STALL_MILLIS;
    }

    public long getNextDueMillis() {
        return timers.isEmpty() ? NEVER : timers.element().dueMillis;
    }

    /** Returns the least time between two batches of live events on one connection. */
    public long getSendIntervalMillis() {
        return sendIntervalMillis;
    }

    /**
     * Returns the part of the send interval above {@link #MAX_ORDINARY_SEND_MILLIS}. It is positive only on a machine with
     * several busy processes for each core.
     */
    public long getOverloadMillis() {
        return Math.max(0, sendIntervalMillis - MAX_ORDINARY_SEND_MILLIS);
    }

    /** Returns how much later events and responses arrive from servers that are as short of CPU time as this one. */
    public long getOverloadDelayMillis() {
        return OVERLOAD_DELAY_FACTOR * getOverloadMillis();
    }

    public void setSendIntervalMillis(long millis) {
        sendIntervalMillis = millis;
    }

    /** Returns the part of a ping's round trip that it spends in sockets because the servers read them at an interval. */
    public long getPollDelayMillis() {
        return pollDelayMillis;
    }

    public void setPollDelayMillis(long millis) {
        pollDelayMillis = millis;
    }

    public void emitEffect(Effect effect) {
        effects.add(effect);
    }

    public List<Effect> drainEffects() {
        List<Effect> drained = effects;
        effects = new ArrayList<>();
        return drained;
    }

    /** Returns how many tasks of {@link Effect.Compute} the driver can now run beside the protocol's thread. */
    public int getWorkerCount() {
        return workerCount.getAsInt();
    }

    public void setWorkerCount(IntSupplier supplier) {
        workerCount = supplier;
    }

    /** Runs {@code action} once all writes so far are durable. */
    public void runAfterSync(Runnable action) {
        syncActions.add(action);
        emitEffect(new Effect.Sync(++requestedSyncCount));
    }

    public void completeSync(long token) {
        for (; completedSyncCount < token; completedSyncCount++) {
            syncActions.remove().run();
        }
    }
}
