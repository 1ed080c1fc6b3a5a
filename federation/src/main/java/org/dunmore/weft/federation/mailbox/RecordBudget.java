package org.dunmore.weft.federation.mailbox;

import java.util.HashMap;
import java.util.Map;

/**
 * The rate at which this server changes its users' records. Other servers drop the records of an origin beyond the quota
 * and rate of {@link RecordStore}. A user may publish while having used less of that quota than remains of it, so some
 * remains however many users flood. A usage decays in proportion to its size, and the full quota at that rate.
 */
final class RecordBudget {
    private static final double DECAY_PER_MILLISECOND =
            RecordStore.BYTES_PER_SECOND / 1000.0 / RecordStore.MAX_BYTES_PER_ORIGIN;

    private record Usage(double byteCount, long updatedMillis) {
        static final Usage NONE = new Usage(0, 0);

        double getByteCount(long now) {
            return byteCount == 0 ? 0 : byteCount * StrictMath.exp((updatedMillis - now) * DECAY_PER_MILLISECOND);
        }

        Usage addBytes(int addedCount, long now) {
            return new Usage(getByteCount(now) + addedCount, now);
        }
    }

    private final Map<String, Usage> usagesByUser = new HashMap<>();
    private Usage totalUsage = Usage.NONE;

    boolean isAvailable(String userId, long now) {
        return usagesByUser.getOrDefault(userId, Usage.NONE).getByteCount(now)
                < RecordStore.MAX_BYTES_PER_ORIGIN - totalUsage.getByteCount(now);
    }

    void chargeUser(String userId, int byteCount, long now) {
        usagesByUser.put(userId, usagesByUser.getOrDefault(userId, Usage.NONE).addBytes(byteCount, now));
        totalUsage = totalUsage.addBytes(byteCount, now);
    }
}
