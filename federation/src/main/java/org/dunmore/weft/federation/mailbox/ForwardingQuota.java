package org.dunmore.weft.federation.mailbox;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.mailbox.MailboxStatus.Usage;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;

/** The space that the batches of other origins take, and its limits (docs/spec/mailbox.md#limits). */
final class ForwardingQuota {
    private static final long MAX_BYTES = 256 << 20;
    private static final int MAX_QUEUE_COUNT = 16_384;

    /** On a small disk, the limit is this fraction of the space that stays free. */
    private static final int SPARE_BYTES_PER_BYTE = 8;

    // The fractions of both limits. One origin can take at most half of a destination's.
    private static final int ORIGIN_DIVISOR = 8;
    private static final int DESTINATION_DIVISOR = 4;

    // The batches of one origin that are copied to other homes, which multiplies them.
    private static final int COPIED_BYTES_PER_SECOND = 16 << 10;
    private static final int COPIED_BURST_BYTES = 4 << 20;

    private final Map<String, TokenBucket> copyBudgetsByOrigin = new HashMap<>();
    private final Map<String, Usage> usagesByOrigin = new HashMap<>();
    private final Map<String, Usage> usagesByDestination = new HashMap<>();
    private Usage totalUsage = Usage.NONE;
    private LongSupplier spareBytes = () -> Long.MAX_VALUE;

    void setSpareBytes(LongSupplier bytes) {
        spareBytes = bytes;
    }

    /** Returns whether {@code queueId} may get another batch, which with {@code isNewQueue} begins a series. */
    boolean hasSpace(QueueId queueId, boolean isNewQueue) {
        Usage limit = new Usage(
                isNewQueue ? MAX_QUEUE_COUNT : Integer.MAX_VALUE,
                Math.min(MAX_BYTES, spareBytes.getAsLong() / SPARE_BYTES_PER_BYTE));
        return isBelow(totalUsage, limit, 1)
                && isBelow(usagesByOrigin.getOrDefault(queueId.origin(), Usage.NONE), limit, ORIGIN_DIVISOR)
                && isBelow(
                        usagesByDestination.getOrDefault(queueId.destination(), Usage.NONE),
                        limit,
                        DESTINATION_DIVISOR);
    }

    /** The differences may be negative. */
    void addUsage(QueueId queueId, int queueDifference, long byteDifference) {
        Usage difference = new Usage(queueDifference, byteDifference);
        totalUsage = totalUsage.addUsage(difference);
        addUsage(usagesByOrigin, queueId.origin(), difference);
        addUsage(usagesByDestination, queueId.destination(), difference);
    }

    /** Charges a new batch of {@code origin}. */
    void chargeCopy(String origin, int byteCount, long now) {
        copyBudgetsByOrigin
                .computeIfAbsent(origin, _ -> new TokenBucket(COPIED_BYTES_PER_SECOND, COPIED_BURST_BYTES))
                .spendTokens(now, byteCount);
    }

    /** Returns false while the batches of {@code origin} have come too fast. They are still held and delivered. */
    boolean mayCopy(String origin, long now) {
        TokenBucket budget = copyBudgetsByOrigin.get(origin);
        return budget == null || budget.getAvailableMillis(now) <= now;
    }

    SortedMap<String, Usage> getUsagesByDestination() {
        return new TreeMap<>(usagesByDestination);
    }

    private static void addUsage(Map<String, Usage> usages, String serverName, Usage difference) {
        usages.merge(serverName, difference, Usage::addUsage);
        usages.remove(serverName, Usage.NONE);
    }

    private static boolean isBelow(Usage usage, Usage limit, int divisor) {
        return usage.byteCount() < limit.byteCount() / divisor && usage.queueCount() < limit.queueCount() / divisor;
    }
}
