package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;

/** Limits how long {@link GapProgress} holds off another source: only a trial tells a trickle from a slow link. */
final class SourceTrials {
    // The bytes may be useless, so they hold off another source for a limited time.
    private static final long MAX_DEFERRAL_MILLIS = 50_000;
    private static final long TRIAL_INTERVAL_MILLIS = 10_000;
    private static final int LAZY_SPREAD_FACTOR = 2;
    /** A trial puts about 48 KB on the link, so it waits this many times the link's congestion delay longer. */
    private static final int CONGESTED_TRIAL_FACTOR = 40;

    private final RoomReplica replica;
    private final Scheduler scheduler;
    private final GapProgress progress;
    private final Backoff trialBackoff = new Backoff(TRIAL_INTERVAL_MILLIS, MAX_DEFERRAL_MILLIS);

    /** The source on trial, and how the room received before the trial. */
    private @Nullable RoomLink trialLink;

    private long rateBeforeTrial;
    private boolean fastBeforeTrial;
    private long lastUselessTrialMillis = Scheduler.DISTANT_PAST;

    SourceTrials(RoomReplica replica, Scheduler scheduler, GapProgress progress) {
        this.replica = replica;
        this.scheduler = scheduler;
        this.progress = progress;
    }

    /** Returns whether {@code link} may be grafted for the tips that it announced at {@code missingSince}. */
    boolean mayGraft(RoomLink link, Connection connection, long missingSince, long now) {
        return !isDeferred(link, now - getDeferralStartMillis(link, connection, missingSince), now);
    }

    /** Returns whether a graft that has not caught up must give way to another. */
    boolean isGraftExpired(RoomLink link, long now) {
        long graftMillis = now - link.getSubscription().lastGraftMillis;
        return graftMillis >= GapProgress.getStallMillis(link)
                && !isDeferred(link, graftMillis, now)
                && (graftMillis >= TRIAL_INTERVAL_MILLIS || !progress.isProgressing(link, now));
    }

    /** Records a graft, which is a trial if a gap is already arriving. */
    void recordGraft(RoomLink link, long now) {
        fastBeforeTrial = progress.isImportingFast(link, now);
        if (fastBeforeTrial || progress.isProgressing(link, now)) {
            trialBackoff.recordFailure(now);
            if (fastBeforeTrial) {
                lastUselessTrialMillis = now;
            }
            trialLink = link.getPeer().hasShortRoundTrip() && !fastBeforeTrial ? null : link;
            TransferMeter transfer = progress.getTransfer();
            rateBeforeTrial = Math.max(transfer.getRate(TRIAL_INTERVAL_MILLIS, now), transfer.getMeanRate());
        }
    }

    /**
     * If a second source is not faster than the first was alone, the two only share the link. Beside a fast source, a
     * trial only fetches what that one may be withholding.
     */
    void endUselessTrial(long now) {
        RoomLink link = trialLink;
        if (link != null && now - link.getSubscription().lastGraftMillis >= GapProgress.getStallMillis(link)) {
            trialLink = null;
            InboundStream stream = link.getSubscription().getInbound();
            long rate = stream == null ? 0 : stream.getReceivedBytes() * 1000 / GapProgress.getStallMillis(link);
            if (link.getSubscription().isGrafted() && (fastBeforeTrial || rate <= rateBeforeTrial)) {
                lastUselessTrialMillis = now;
                link.getSubscription().restartStream();
            }
        }
    }

    /**
     * A transfer over a slow link may outlast {@link #MAX_DEFERRAL_MILLIS}, and all servers of a site then have overdue
     * tips. A trial by one of them serves all, so they spread theirs: by the room's size, or less with a lazy link.
     */
    private long getDeferralStartMillis(RoomLink link, Connection connection, long missingSince) {
        if (link.getPeer().hasShortRoundTrip()) {
            return Math.max(missingSince, lastUselessTrialMillis);
        }
        // Only new events take a transfer beyond one progress credit.
        int lazyFactor =
                progress.getTransfer().getTransferBytes() > RoomBudget.PROGRESS_CREDIT_BYTES ? LAZY_SPREAD_FACTOR : 0;
        long spreadMillis = MAX_DEFERRAL_MILLIS
                * (link.getMode() == LinkMode.NONE ? replica.getMembers().size() : lazyFactor);
        return Math.max(Math.max(missingSince, link.getSubscription().lastGraftMillis), lastUselessTrialMillis)
                + (long) (spreadMillis * link.getJitter())
                + CONGESTED_TRIAL_FACTOR * connection.getCongestionMillis();
    }

    private boolean isDeferred(RoomLink link, long missingMillis, long now) {
        if (missingMillis >= MAX_DEFERRAL_MILLIS) {
            return false;
        }
        // A stall of this process looks like a stall of its source.
        boolean stalled = scheduler.hasStalledSince(now - GapProgress.getStallMillis(link));
        if (progress.isImportingFast(link, now) || (stalled && progress.yieldsToServerLoad(link, now))) {
            return true;
        }
        return progress.isProgressing(link, now) && (GapProgress.isCostly(link) || now < trialBackoff.getEndMillis());
    }
}
