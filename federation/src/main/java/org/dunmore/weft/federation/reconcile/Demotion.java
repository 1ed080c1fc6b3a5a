package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.admission.Backoff;

/** The time for which a room does not rely on a former parent, because another neighbor has overtaken it. */
public final class Demotion {
    private static final long MIN_DURATION_MILLIS = 30_000;
    private static final long MAX_DURATION_MILLIS = 3_600_000;
    private static final long MAX_FAILURE_DELAY_MILLIS = 8000;

    private final LinkState link;
    private final Backoff backoff = new Backoff(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS);
    private int offenseCount;
    private long startMillis;
    private long allRoomsStartMillis;
    private long deliveredEventCount;

    public Demotion(LinkState link) {
        this.link = link;
    }

    /** Starts the demotion, for twice as long as the last time. */
    public void startDemotion(long now) {
        backoff.recordFailure(now);
        offenseCount++;
        startMillis = now;
        allRoomsStartMillis = now + link.getPeer().getPeriodMillis();
        deliveredEventCount = link.getPeer().getDeliveredEventCount();
    }

    /** A peer that has not even announced its tips since the start still withholds. */
    public boolean isActive(long now) {
        return !isExcused() && (now < backoff.getEndMillis() || !link.hasAnnouncedSince(startMillis));
    }

    /** A parent that fails soon afterwards was cut off. A hostile one can feign that, so it is excused once. */
    public boolean isExcused() {
        long failureDelayMillis = link.getPeer().getUnreachableSinceMillis() - startMillis;
        return offenseCount == 1 && failureDelayMillis >= 0 && failureDelayMillis < MAX_FAILURE_DELAY_MILLIS;
    }

    long getAllRoomsStartMillis() {
        return allRoomsStartMillis;
    }

    /** An honest relay below a hostile one is overtaken too, but it keeps delivering other events. */
    public boolean appliesToAllRooms(long now) {
        return link.getPeer().getDeliveredEventCount() == deliveredEventCount
                && now >= allRoomsStartMillis
                && isActive(now);
    }
}
