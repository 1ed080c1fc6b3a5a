package org.dunmore.weft.federation.link;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Divides the window of one direction of one link among this server's connections, the most urgent first. */
final class LinkScheduler {
    /** Among urgent rooms and among other gaps, every grant with this period goes to the flow that has waited longest, since priorities can be a peer's claims. */
    private static final int FIFO_GRANT_PERIOD = 4;

    /** The windows that one flow may have undelivered. A lost packet holds up two, and all flows together get one more. */
    private static final int MAX_FLOW_WINDOW_COUNT = 3;

    /** After this many grant timeouts, a grant counts only against its own flow. */
    private static final int LATE_GRANT_TIMEOUT_COUNT = 6;

    /** The bulk bytes of one connection in this direction. */
    interface Flow {
        Priority getPriority();

        int getOwnSiteSize();

        /** Returns the bytes for which the flow still needs grants. */
        int getDemandBytes();

        /** Returns the bytes of the grants that have not been delivered, however old they are. */
        long getUndeliveredBytes();

        /** Returns when the oldest of those grants was issued, or else {@link Scheduler#NEVER}. */
        long getOldestGrantMillis();

        void acceptGrant(LinkScheduler issuer, Grant grant);
    }

    /** A part of the window, from its issue until its bytes are delivered or it times out. */
    static final class Grant {
        final long issuedMillis;

        // The used part of the window and the flow's undelivered bytes, both including this grant.
        final int inFlightBytes;
        final long flowBytes;

        final int burstBytes;
        long formerDeliveredBytes;
        long sentMillis;
        boolean used;
        int byteCount;

        private Grant(long issuedMillis, int byteCount, int inFlightBytes, int burstBytes, Flow flow) {
            this.burstBytes = burstBytes;
            sentMillis = issuedMillis;
            this.issuedMillis = issuedMillis;
            this.byteCount = byteCount;
            this.inFlightBytes = inFlightBytes;
            flowBytes = flow.getUndeliveredBytes() + byteCount;
        }
    }

    final LinkDelays delays;

    private final Scheduler scheduler;
    private final boolean inbound;
    private final DelayWindow window;
    private final Alarm alarm;
    private final UrgentShare urgentShare = new UrgentShare();

    /** In the order of their last grants. */
    private final SequencedSet<Flow> waitingFlows = new LinkedHashSet<>();

    private final SequencedSet<Grant> inFlightGrants = new LinkedHashSet<>();
    private final SequencedSet<Grant> lateGrants = new LinkedHashSet<>();
    private long inFlightBytes;
    private long deliveredBytes;
    private long urgentGrantCount;
    private long otherGrantCount;
    private int burstBytes;
    private double nextGrantMillis;
    private long lastGrantMillis;

    LinkScheduler(Scheduler scheduler, int backlogBytes, LinkDelays delays, boolean inbound) {
        this.scheduler = scheduler;
        this.delays = delays;
        this.inbound = inbound;
        lastGrantMillis = scheduler.getNow();
        window = new DelayWindow(backlogBytes, lastGrantMillis);
        alarm = new Alarm(scheduler, this::issueGrants);
    }

    long getLastGrantMillis() {
        return lastGrantMillis;
    }

    double getBytesPerSecond() {
        return window.getBytesPerSecond();
    }

    boolean isBusy() {
        return !waitingFlows.isEmpty();
    }

    void requestGrants(Flow flow) {
        waitingFlows.add(flow);
        issueGrants();
    }

    void removeFlow(Flow flow) {
        waitingFlows.remove(flow);
    }

    /** Records that {@code grant} has carried {@code byteCount} bytes, which may be more or fewer than it permitted. */
    void resizeGrant(Grant grant, int byteCount) {
        inFlightBytes += inFlightGrants.contains(grant) ? byteCount - grant.byteCount : 0;
        nextGrantMillis += inFlightGrants.contains(grant) ? window.getPacingMillis(byteCount - grant.byteCount) : 0;
        grant.byteCount = byteCount;
        alarm.wakeNow();
    }

    /** Returns the bytes of {@code grant}, and of all others that were delivered since its issue. */
    long countDeliveredBytes(Grant grant) {
        return deliveredBytes - grant.formerDeliveredBytes + grant.byteCount;
    }

    /** {@code sample} is null if the grant's connection has closed. */
    void releaseGrant(Grant grant, DelayWindow.@Nullable Sample sample) {
        inFlightBytes -= inFlightGrants.remove(grant) ? grant.byteCount : 0;
        lateGrants.remove(grant);
        if (sample != null) {
            deliveredBytes += grant.byteCount;
            window.recordSample(sample, scheduler.getNow());
        }
        alarm.wakeNow();
    }

    private void issueGrants() {
        long now = scheduler.getNow();
        long timeoutMillis = window.getGrantTimeoutMillis();
        // The bytes of a late grant have left the link's queue, so a loss or a silent peer does not idle the link.
        while (!inFlightGrants.isEmpty() && now - inFlightGrants.getFirst().issuedMillis >= timeoutMillis) {
            lateGrants.add(inFlightGrants.getFirst());
            inFlightBytes -= inFlightGrants.removeFirst().byteCount;
        }
        int windowBytes = window.getBytes(now);
        // Many late grants show that the link drops packets, and their retransmissions would add to new grants.
        lateGrants.removeIf(grant -> now - grant.issuedMillis >= LATE_GRANT_TIMEOUT_COUNT * timeoutMillis);
        long lateBytes = lateGrants.stream().mapToLong(grant -> grant.byteCount).sum();
        boolean hasStandingQueue =
                window.hasStandingQueue(now) || (!inbound && window.exceedsTarget(delays.getOutboundQueueMillis(now)));
        long maxUndeliveredBytes = hasStandingQueue ? windowBytes : (MAX_FLOW_WINDOW_COUNT + 1L) * windowBytes;
        while (inFlightBytes < Math.min(windowBytes, maxUndeliveredBytes - lateBytes)) {
            Flow flow = selectFlow(windowBytes, timeoutMillis, now);
            if (flow == null) {
                return;
            }
            if (nextGrantMillis >= now + 1) {
                alarm.wakeAt((long) nextGrantMillis);
                return;
            }
            int byteCount = Math.min(
                    window.getGrantBytes(flow.getOwnSiteSize()), flow.getDemandBytes() + DelayWindow.PACKET_BYTES);
            inFlightBytes += byteCount;
            burstBytes = byteCount + (now == lastGrantMillis ? burstBytes : 0);
            // A late timer does not lower the rate.
            nextGrantMillis = Math.max(nextGrantMillis, now - window.getPacingMillis(byteCount) / 2)
                    + window.getPacingMillis(byteCount);
            Grant grant = new Grant(now, byteCount, (int) Math.min(inFlightBytes, windowBytes), burstBytes, flow);
            grant.formerDeliveredBytes = deliveredBytes;
            inFlightGrants.add(grant);
            waitingFlows.addLast(flow);
            recordTurn(flow.getPriority(), byteCount);
            lastGrantMillis = now;
            flow.acceptGrant(this, grant);
        }
        alarm.wakeAt((inFlightGrants.isEmpty() ? now : inFlightGrants.getFirst().issuedMillis) + timeoutMillis);
    }

    /**
     * Prefers a gap without a late grant, since a socket that repairs a loss holds further bytes back. Beside a busy uplink it
     * first takes one without any grant: each packet that follows a lost one on its connection is acknowledged by itself.
     */
    private @Nullable Flow selectFlow(long windowBytes, long timeoutMillis, long now) {
        boolean spreadsGrants = inbound && window.exceedsTarget(2 * delays.getOutboundQueueMillis(now));
        Flow flow = spreadsGrants ? selectFlow(windowBytes, now) : null;
        if (!hasGap(flow)) {
            flow = selectFlow(windowBytes, now - timeoutMillis);
        }
        return hasGap(flow) ? flow : selectFlow(windowBytes, Scheduler.DISTANT_PAST);
    }

    private static boolean hasGap(@Nullable Flow flow) {
        return flow != null && !flow.getPriority().isBackground();
    }

    /** Selects among the flows whose undelivered grants were all issued after {@code minGrantMillis}. */
    private @Nullable Flow selectFlow(long windowBytes, long minGrantMillis) {
        waitingFlows.removeIf(flow -> flow.getDemandBytes() <= 0);
        Flow selected = null;
        for (Flow flow : waitingFlows) {
            if (flow.getUndeliveredBytes() < MAX_FLOW_WINDOW_COUNT * windowBytes
                    && flow.getOldestGrantMillis() > minGrantMillis
                    && (selected == null || precedes(flow.getPriority(), selected.getPriority()))) {
                selected = flow;
            }
        }
        return selected;
    }

    /** Returns whether {@code priority} takes the next grant ahead of {@code other}, whose flow has waited longer. */
    private boolean precedes(Priority priority, Priority other) {
        if (priority.isBackground() != other.isBackground()) {
            return other.isBackground();
        }
        if (priority.isUrgent() != other.isUrgent()) {
            return priority.isUrgent() == urgentShare.isUrgentTurn();
        }
        long grantCount = priority.isUrgent() ? urgentGrantCount : otherGrantCount;
        return grantCount % FIFO_GRANT_PERIOD != FIFO_GRANT_PERIOD - 1 && priority.compareTo(other) < 0;
    }

    private void recordTurn(Priority priority, int byteCount) {
        if (priority.isUrgent()) {
            urgentGrantCount++;
        } else {
            otherGrantCount++;
        }
        urgentShare.recordBytes(
                priority,
                byteCount,
                waitingFlows.stream().anyMatch(flow -> flow.getPriority().isOrdinaryGap()));
    }
}
