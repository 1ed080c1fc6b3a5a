package org.dunmore.weft.federation.admission;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The keys that fork their chain in one room more often than restores explain. Their signatures prove it. */
public final class ForkFloods {
    private static final long MEMORY_MILLIS = 3_600_000;

    private final Room room;
    private final Map<ServerKey, Long> lastForkMillis = new HashMap<>();
    private final Map<ServerKey, TokenBucket> forkBudgets = new HashMap<>();
    private int checkedBranchCount;

    public ForkFloods(Room room) {
        this.room = room;
        checkedBranchCount = room.getChains().getBranchCount();
    }

    /** Returns whether the room has stored such a fork of {@code key}, from any peer, within the last hour. */
    public boolean isFlooding(ServerKey key, boolean isJoined, long now) {
        for (; checkedBranchCount < room.getChains().getBranchCount(); checkedBranchCount++) {
            Origin origin = room.getChains().getBranch(checkedBranchCount).getOrigin();
            int branchCount = origin.getBranches().size();
            boolean isFrequent = isJoined && branchCount > 1 && !acquireFork(origin, now);
            if (branchCount > (isFrequent ? RoomBudget.MAX_OWN_FORKS_PER_PACK : RoomBudget.MAX_HISTORICAL_FORKS)) {
                lastForkMillis.put(origin.getCertificate().key(), now);
            }
        }
        return now - lastForkMillis.getOrDefault(key, Scheduler.DISTANT_PAST) < MEMORY_MILLIS;
    }

    /** Returns whether a fork is within {@link RoomBudget#FREE_OWN_FORKS}, and one more an hour. */
    private boolean acquireFork(Origin origin, long now) {
        return forkBudgets
                .computeIfAbsent(
                        origin.getCertificate().key(),
                        _ -> new TokenBucket(1000.0 / MEMORY_MILLIS, RoomBudget.FREE_OWN_FORKS))
                .tryAcquire(now);
    }
}
