package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;

/** When a room's links are next updated, and whether that update also recomputes the tree. */
final class UpdateTimer {
    /** How often a room is examined while a transfer runs or events are overdue. */
    static final long BUSY_INTERVAL_MILLIS = 250;

    private static final long FULL_UPDATE_INTERVAL_MILLIS = 2000;
    private static final long TURN_INTERVAL_MILLIS = 10_000;
    private static final long COALESCE_MILLIS = 20;

    /** No link announces more often, so live events need no more updates. */
    private static final long APPEND_UPDATE_INTERVAL_MILLIS = LinkAdvertiser.MIN_LAZY_INTERVAL_MILLIS;

    /** The least time between two updates, as a multiple of {@link Scheduler#getOverloadMillis}. */
    private static final int OVERLOAD_PAUSE_FACTOR = 4;

    final TreeSchedule treeSchedule = new TreeSchedule();

    private final Scheduler scheduler;
    private final Alarm alarm;

    /** Until then, an update visits only the active links. */
    private long fullUpdateMillis;

    private long lastAppendMillis = Scheduler.DISTANT_PAST;
    private long appendUpdateMillis = Scheduler.DISTANT_PAST;
    private long lastUpdateMillis = Scheduler.DISTANT_PAST;
    private long lastTurnMillis = Scheduler.DISTANT_PAST;

    UpdateTimer(Scheduler scheduler, Runnable update) {
        this.scheduler = scheduler;
        alarm = new Alarm(scheduler, () -> {
            lastUpdateMillis = scheduler.getNow();
            update.run();
        });
    }

    void wakeNow() {
        recordChange();
        scheduleUpdate(scheduler.getNow());
    }

    void wakeSoon() {
        recordChange();
        scheduleUpdate(scheduler.getNow() + COALESCE_MILLIS);
    }

    /** Wakes the room when its tree is next recomputed, after a change that concerns only a passive link. */
    void wakeForMinorChange(boolean isRoutine, boolean coalesces) {
        if (isRoutine) {
            treeSchedule.recordRoutineChange(scheduler.getNow());
        } else {
            treeSchedule.recordMinorChange(scheduler.getNow());
        }
        fullUpdateMillis = Math.min(fullUpdateMillis, treeSchedule.getDueMillis());
        scheduleUpdate(Math.max(fullUpdateMillis, scheduler.getNow() + (coalesces ? COALESCE_MILLIS : 0)));
    }

    private void recordChange() {
        treeSchedule.recordChange(scheduler.getNow());
        fullUpdateMillis = Math.min(fullUpdateMillis, treeSchedule.getDueMillis());
    }

    void wakeLater() {
        scheduleUpdate(scheduler.getNextTickMillis() + Scheduler.TICK_MILLIS);
    }

    void wakeAfterAppend(boolean isGap) {
        lastAppendMillis = scheduler.getNow();
        if (appendUpdateMillis <= lastAppendMillis) {
            appendUpdateMillis =
                    Math.max(scheduler.getNextTickMillis(), appendUpdateMillis + APPEND_UPDATE_INTERVAL_MILLIS);
        }
        scheduleUpdate(isGap ? scheduler.getNextTickMillis() : appendUpdateMillis);
    }

    void wakeAt(long timeMillis) {
        scheduleUpdate(timeMillis);
    }

    private void scheduleUpdate(long timeMillis) {
        long pauseMillis = OVERLOAD_PAUSE_FACTOR * scheduler.getOverloadMillis();
        alarm.wakeAt(Math.max(timeMillis, Scheduler.roundDownToTick(lastUpdateMillis + pauseMillis)));
    }

    /** Returns true once in 10 s while the room is active, and always once it has been silent for that long. */
    boolean tryTakeTurn(long now) {
        if (now - lastAppendMillis < TURN_INTERVAL_MILLIS && now - lastTurnMillis < TURN_INTERVAL_MILLIS) {
            return false;
        }
        lastTurnMillis = now;
        return true;
    }

    long getLastAppendMillis() {
        return lastAppendMillis;
    }

    long getFullUpdateMillis() {
        return fullUpdateMillis;
    }

    void recordFullUpdate(long now) {
        fullUpdateMillis =
                Math.min(treeSchedule.getDueMillis(), Scheduler.roundDownToTick(now) + FULL_UPDATE_INTERVAL_MILLIS);
    }
}
