package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.peer.Connection;
import org.jspecify.annotations.Nullable;

/** Limits the refreshes of read rights, which resolve the current state, to a fifth of the cost of a catch-up. */
final class RefreshBudget {
    private @Nullable Connection lastDeliverer;
    private long costSinceRefresh;
    private long lastRefreshCost;

    /** Records the cost of a pack. The next refresh of the rights is charged to its {@code deliverer}. */
    void recordImportCost(Connection deliverer, long cost) {
        costSinceRefresh += cost;
        lastDeliverer = deliverer;
    }

    boolean isRefreshDue() {
        return costSinceRefresh >= 4 * lastRefreshCost;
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
