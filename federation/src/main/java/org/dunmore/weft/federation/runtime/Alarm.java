package org.dunmore.weft.federation.runtime;

/** Runs one action at the earliest requested time. The action re-examines its state and sets the alarm again. */
public final class Alarm {
    private final Scheduler scheduler;
    private final Runnable action;
    private long dueMillis = Scheduler.NEVER;

    public Alarm(Scheduler scheduler, Runnable action) {
        this.scheduler = scheduler;
        this.action = action;
    }

    public void wakeNow() {
        wakeAfter(0);
    }

    public void wakeAfter(long delayMillis) {
        wakeAt(scheduler.getNow() + delayMillis);
    }

    public void wakeAt(long millis) {
        if (millis < dueMillis) {
            dueMillis = millis;
            scheduler.scheduleAction(millis, () -> {
                if (dueMillis == millis) {
                    dueMillis = Scheduler.NEVER;
                    action.run();
                }
            });
        }
    }
}
