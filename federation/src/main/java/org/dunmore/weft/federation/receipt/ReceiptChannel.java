package org.dunmore.weft.federation.receipt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.ReceiptMessage;
import org.dunmore.weft.federation.wire.ReceiptMessage.Batch;
import org.dunmore.weft.federation.wire.ReceiptMessage.Digest;
import org.dunmore.weft.federation.wire.ReceiptMessage.Inventory;
import org.jspecify.annotations.Nullable;

/** What one room has to send on one connection. It queues subjects, so a waiting receipt is replaced by its successor. */
final class ReceiptChannel {
    private static final long MIN_RETRY_MILLIS = 2000;
    private static final long MAX_RETRY_MILLIS = 3_600_000;

    final Room room;
    final Connection connection;

    /** Whether the connection carries the room's events, and so each new receipt. */
    boolean isEager;

    private final ReceiptStore store;
    private final SequencedSet<String> queuedSubjects = new LinkedHashSet<>();
    private boolean isDigestQueued;
    private boolean isInventoryQueued;
    private long sentDigest;
    private long retryDelayMillis = MIN_RETRY_MILLIS;
    private long retryDueMillis = Scheduler.NEVER;

    ReceiptChannel(Room room, Connection connection, ReceiptStore store) {
        this.room = room;
        this.connection = connection;
        this.store = store;
    }

    boolean hasOutput(long now) {
        return isDigestQueued || isInventoryQueued || retryDueMillis <= now || !queuedSubjects.isEmpty();
    }

    void queueReceipt(String subject) {
        if (queuedSubjects.size() < Inventory.MAX_ENTRIES && carriesSubject(subject)) {
            queuedSubjects.add(subject);
        }
    }

    void cancelReceipt(String subject) {
        queuedSubjects.remove(subject);
    }

    void queueDigest() {
        isDigestQueued = true;
    }

    /** Makes the next comparison send a digest even if it is unchanged. */
    void clearSentDigest() {
        sentDigest = 0;
    }

    /** Repeats the comparison later, after a message that this server could not accept yet. */
    void scheduleRetry(long now) {
        if (retryDueMillis == Scheduler.NEVER) {
            retryDueMillis = now + retryDelayMillis;
            retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_MILLIS);
        }
    }

    void handleDigest(Digest digest, List<ReadReceipt> receipts) {
        if (digest.hash() == computeDigest(receipts)) {
            sentDigest = digest.hash();
            retryDelayMillis = MIN_RETRY_MILLIS;
        } else {
            isInventoryQueued = true;
            isDigestQueued = true;
        }
    }

    void handleInventory(Inventory inventory, List<ReadReceipt> receipts) {
        Map<Integer, Long> versionsByHash = new HashMap<>();
        inventory.entries().forEach(entry -> versionsByHash.merge(entry.subjectHash(), entry.version(), Math::min));
        for (ReadReceipt receipt : receipts) {
            if (receipt.version() > versionsByHash.getOrDefault((int) hashSubject(receipt, inventory.salt()), -1L)) {
                queueReceipt(receipt.subject());
            }
        }
    }

    /** Returns null if the queued message has become needless. */
    @Nullable
    ReceiptMessage takeMessage(Scheduler scheduler) {
        if (retryDueMillis <= scheduler.getNow()) {
            retryDueMillis = Scheduler.NEVER;
            clearSentDigest();
            isDigestQueued = true;
            isInventoryQueued = true;
        }
        if (isInventoryQueued) {
            isInventoryQueued = false;
            return createInventory(scheduler.drawRandom(Integer.MAX_VALUE));
        }
        List<ReadReceipt> receipts = new ArrayList<>();
        while (!queuedSubjects.isEmpty() && receipts.size() < Batch.MAX_RECEIPTS) {
            Optional.ofNullable(store.findReceipt(room, queuedSubjects.removeFirst()))
                    .ifPresent(receipts::add);
        }
        if (!receipts.isEmpty()) {
            return new Batch(receipts);
        }
        if (!isDigestQueued) {
            return null;
        }
        isDigestQueued = false;
        long previousDigest = sentDigest;
        sentDigest = computeDigest(loadReceipts());
        return sentDigest == previousDigest ? null : new Digest(sentDigest);
    }

    /** Returns the valid receipts of the room that the peer's release can store. */
    List<ReadReceipt> loadReceipts() {
        return store.loadReceipts(room).stream()
                .filter(receipt -> carriesSubject(receipt.subject()))
                .toList();
    }

    private boolean carriesSubject(String subject) {
        return !ReadReceipt.isSeenSubject(subject) || connection.hasFeature(ReceiptMessage.SEEN_FEATURE);
    }

    private Inventory createInventory(int salt) {
        return new Inventory(
                salt,
                loadReceipts().stream()
                        .limit(Inventory.MAX_ENTRIES)
                        .map(receipt -> new Inventory.Entry((int) hashSubject(receipt, salt), receipt.version()))
                        .toList());
    }

    private static long computeDigest(List<ReadReceipt> receipts) {
        ByteWriter input = new ByteWriter();
        receipts.forEach(receipt -> input.writeString(receipt.subject()).writeVarint(receipt.version()));
        return receipts.isEmpty() ? 0 : hashBytes(input);
    }

    private static long hashSubject(ReadReceipt receipt, int salt) {
        return hashBytes(new ByteWriter().writeInt(salt).writeString(receipt.subject()));
    }

    private static long hashBytes(ByteWriter input) {
        return ByteReader.getLong(Sha256.hash(input.toByteArray()), 0);
    }
}
