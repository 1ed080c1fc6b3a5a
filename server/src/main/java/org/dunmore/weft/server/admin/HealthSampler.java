package org.dunmore.weft.server.admin;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.report.ServerHealth;

/** Samples this server's condition for its status report. */
final class HealthSampler {
    private static final int INTERVAL_SECONDS = 15;

    /** A busy server always has some events in flight. A backlog counts if two consecutive samples reach this size. */
    private static final int MIN_BACKLOG_EVENTS = 100;

    private final AdminContext context;
    private long previousBacklogCount;

    private HealthSampler(AdminContext context) {
        this.context = context;
    }

    static void startSampling(AdminContext context) {
        var _ = context.server()
                .eventLoop()
                .scheduleWithFixedDelay(
                        new HealthSampler(context)::recordSample, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    static ServerHealth measureHealth(AdminContext context, long backlogCount) {
        Double daysLeft = context.estimateDiskDaysLeft();
        int hoursLeft = daysLeft == null
                ? ServerHealth.MAX_DISK_HOURS
                : Math.clamp(Math.round(24 * daysLeft), 1, ServerHealth.MAX_DISK_HOURS);
        List<DamageReport.Outcome> outcomes = DamageReport.listReports(
                        context.server().store())
                .stream()
                .filter(report -> report.isRecentAt(context.server().time().getWallMillis()))
                .map(DamageReport::outcome)
                .toList();
        return new ServerHealth(
                backlogCount,
                context.database().getFreeBytes() >> 20,
                context.committer().isStorageAvailable() ? hoursLeft : 0,
                new ServerHealth.Damage(
                        Collections.frequency(outcomes, DamageReport.Outcome.REPAIRED),
                        Collections.frequency(outcomes, DamageReport.Outcome.DAMAGED),
                        Collections.frequency(outcomes, DamageReport.Outcome.LOST)));
    }

    private void recordSample() {
        long backlogCount = context.countPendingEvents();
        boolean isLasting = Math.min(backlogCount, previousBacklogCount) >= MIN_BACKLOG_EVENTS;
        previousBacklogCount = backlogCount;
        context.node().getReports().recordHealth(measureHealth(context, isLasting ? backlogCount : 0));
    }
}
