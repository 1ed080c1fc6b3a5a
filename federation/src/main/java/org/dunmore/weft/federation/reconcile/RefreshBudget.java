package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.peer.Connection;
import org.jspecify.annotations.Nullable;

/** Limits the refreshes of read rights, which resolve the current state, to a small share of the cost of a catch-up. */
final class RefreshBudget {
    // The import cost between two refreshes, as multiples of a refresh's cost.
    private static final int MIN_COST_RATIO = 4;
    private static final int TARGET_COST_RATIO = 1024;

    /** Limits the target ratio, because a stream to a peer whose rights may have changed waits for the refresh. */
    private static final long MAX_TARGET_COST = 200_000;

    private @Nullable Connection lastDeliverer;
    private long costSinceRefresh;
    private long lastRefreshCost;

    /** Records the cost of a pack. The next refresh of the rights is charged to its {@code deliverer}. */
    void recordImportCost(Connection deliverer, long cost) {
        costSinceRefresh += cost;
        lastDeliverer = deliverer;
    }

    boolean isRefreshDue() {
        return costSinceRefresh
                >= Math.max(
                        MIN_COST_RATIO * lastRefreshCost,
                        Math.min(TARGET_COST_RATIO * lastRefreshCost, MAX_TARGET_COST));
    }

    void recordRefreshCost(long cost) {
        costSinceRefresh = 0;
        lastRefreshCost = cost;
        if (lastDeliverer != null) {
            lastDeliverer.chargeInbound(cost);
            lastDeliverer = null;
        }
    }
}
