package org.dunmore.weft.federation.mailbox;

import java.util.List;
import java.util.SortedMap;

/**
 * What the mailbox holds, as the admin API shows it.
 *
 * @param homes the connected homes of this server, if it is a camp with device keys
 * @param pendingDestinations the servers whose receipt this server's own batches await
 * @param held the batches of other origins on this disk, by destination
 */
public record MailboxStatus(List<String> homes, List<String> pendingDestinations, SortedMap<String, Usage> held) {
    public Usage sumHeldUsage() {
        return held.values().stream().reduce(Usage.NONE, Usage::addUsage);
    }

    /** Each series is a queue, and a batch counts as at least 1 KiB. */
    public record Usage(int queueCount, long byteCount) {
        public static final Usage NONE = new Usage(0, 0);

        public Usage addUsage(Usage other) {
            return new Usage(queueCount + other.queueCount, byteCount + other.byteCount);
        }
    }
}
