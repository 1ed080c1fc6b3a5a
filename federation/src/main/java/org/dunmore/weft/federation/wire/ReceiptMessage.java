package org.dunmore.weft.federation.wire;

import java.util.List;

/** The body of a {@link Message.ReadReceipts}. docs/spec/receipts.md defines each. */
public sealed interface ReceiptMessage {
    String FEATURE = "receipts";

    /** A peer with this feature also exchanges the subjects of {@link ReadReceipt#getSeenSubject}. */
    String SEEN_FEATURE = "seen";

    /** A hash of the subjects and versions of all the sender's receipts of the room; 0 for none. */
    record Digest(long hash) implements ReceiptMessage {}

    /** Asks for the receipts that {@code entries} lacks, or has in a lower version. */
    record Inventory(int salt, List<Entry> entries) implements ReceiptMessage {
        public static final int MAX_ENTRIES = 4096;

        public record Entry(int subjectHash, long version) {}
    }

    record Batch(List<ReadReceipt> receipts) implements ReceiptMessage {
        public static final int MAX_RECEIPTS = 8;
    }
}
