package org.dunmore.weft.federation.admission;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * The keys that fork their chain in one room more often than restores explain, as their signatures prove, and the forks that
 * each peer has delivered of its own chain. Both survive a restart.
 */
public final class ForkFloods {
    private static final long SUSPENSION_MILLIS = 3_600_000;

    private final Room room;

    /** By key: 1 for an hour after such a fork. */
    private final ExpiringCounts floodingKeys;

    /** By server name. */
    private final ExpiringCounts ownForks;

    private final Map<ServerKey, TokenBucket> forkBudgets = new HashMap<>();
    private int checkedBranchCount;

    public ForkFloods(Room room, KeyValueStore store, Scheduler scheduler) {
        this.room = room;
        floodingKeys = new ExpiringCounts(store, Table.FLOODING_KEYS.createKey(room.getNumber()), scheduler);
        ownForks = new ExpiringCounts(store, Table.DELIVERED_FORKS.createKey(room.getNumber()), scheduler);
        checkedBranchCount = room.getChains().getBranchCount();
    }

    /** Returns whether the room has stored such a fork of {@code key}, from any peer, within the last hour. */
    public boolean isFlooding(ServerKey key, boolean isJoined, long now) {
        for (; checkedBranchCount < room.getChains().getBranchCount(); checkedBranchCount++) {
            Origin origin = room.getChains().getBranch(checkedBranchCount).getOrigin();
            int branchCount = origin.getBranches().size();
            boolean isFrequent = isJoined && branchCount > 1 && !acquireFork(origin, now);
            if (branchCount > (isFrequent ? RoomBudget.MAX_OWN_FORKS_PER_PACK : RoomBudget.MAX_HISTORICAL_FORKS)) {
                floodingKeys.setCount(origin.getCertificate().key().toString(), 1);
            }
        }
        return !floodingKeys.isEmpty() && floodingKeys.getCount(key.toString()) > 0;
    }

    /**
     * Counts forks that a peer delivered in its own chain. A member that was away receives the forks of several
     * restores at once, so up to a pack's limit they prove nothing.
     */
    public void recordOwnForks(String serverName, int count, RoomBudget budget) {
        ownForks.setCount(serverName, ownForks.getCount(serverName) + count);
        applySuspension(serverName, budget);
    }

    /** Suspends {@code budget} until an hour after its peer exceeded the limit on forks of its own chain. */
    public void applySuspension(String serverName, RoomBudget budget) {
        long startMillis = ownForks.getExcessMillis(serverName, RoomBudget.MAX_OWN_FORKS_PER_PACK);
        if (startMillis != Scheduler.DISTANT_PAST) {
            budget.suspendPeer(
                    startMillis + SUSPENSION_MILLIS,
                    "delivered " + ownForks.getCount(serverName) + " forks of its own chain");
        }
    }

    /** Returns whether a fork is within {@link RoomBudget#FREE_OWN_FORKS}, and one more an hour. */
    private boolean acquireFork(Origin origin, long now) {
        return forkBudgets
                .computeIfAbsent(
                        origin.getCertificate().key(),
                        _ -> new TokenBucket(1000.0 / ExpiringCounts.EXPIRY_MILLIS, RoomBudget.FREE_OWN_FORKS))
                .tryAcquire(now);
    }
}
