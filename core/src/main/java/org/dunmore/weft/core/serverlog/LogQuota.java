package org.dunmore.weft.core.serverlog;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * Divides the replicas' quota for the records other than upload chunks among <em>accounts</em>, which are local users and
 * other servers, so that none displaces another (docs/reference/server-log.md#quotas).
 */
public final class LogQuota {
    /** What every replica grants a log. */
    public static final long MIN_BYTES = 256L << 20;

    /** A limited account may have added this fraction of the space that is still free. */
    private static final int FREE_SPACE_DIVISOR = 3;

    private static final byte[] KEY = Table.LOG_TOTALS.createKey(1);

    private final KeyValueStore store;
    private final LogIndex index;

    /** By how much each account has enlarged the log in this run. */
    private final Map<String, Long> addedBytesByAccount = new HashMap<>();

    private long quotaBytes;

    LogQuota(KeyValueStore store, LogIndex index) {
        this.store = store;
        this.index = index;
        byte[] value = store.get(KEY);
        quotaBytes = value == null ? MIN_BYTES : ByteReader.getLong(value, 0);
    }

    /** Sets the least quota of the replicas, and returns whether the stored one has grown. */
    public boolean updateQuota(long announcedBytes) {
        // The free space of a disk changes all the time, so only the power of two is stored.
        long roundedBytes = Math.max(MIN_BYTES, Long.highestOneBit(announcedBytes));
        boolean hasGrown = roundedBytes > quotaBytes;
        if (roundedBytes != quotaBytes) {
            quotaBytes = roundedBytes;
            store.put(KEY, new ByteWriter().writeLong(quotaBytes).toByteArray());
        }
        return hasGrown;
    }

    /** Returns whether {@code account} may add events or backup keys. Beyond 3/4 of the quota, only small accounts may. */
    public boolean hasSpace(String account) {
        return index.getBytesWithoutUploads() <= quotaBytes / 4 * 3 || fitsShare(account, getFreeBytes());
    }

    /** Returns whether {@code account} may add a queued message. All those together stay below half of the quota. */
    boolean hasQueueSpace(String account) {
        return hasSpace(account) && fitsShare(account, quotaBytes / 2 - index.getQueuedBytes());
    }

    boolean isHalfFull() {
        return index.getBytesWithoutUploads() > quotaBytes / 2;
    }

    /** Returns the space below 7/8 of the quota. The last eighth is for the rows that cannot be refused. */
    long getFreeBytes() {
        return quotaBytes / 8 * 7 - index.getBytesWithoutUploads();
    }

    /** Runs {@code writes}, and charges or credits {@code account} with the resulting change of the log's size. */
    public void chargeWrites(String account, Runnable writes) {
        long previousBytes = index.getByteCount();
        writes.run();
        long addedBytes = addedBytesByAccount.getOrDefault(account, 0L) + index.getByteCount() - previousBytes;
        addedBytesByAccount.compute(account, (_, _) -> addedBytes > 0 ? addedBytes : null);
    }

    private boolean fitsShare(String account, long freeBytes) {
        return addedBytesByAccount.getOrDefault(account, 0L) < freeBytes / FREE_SPACE_DIVISOR;
    }
}
