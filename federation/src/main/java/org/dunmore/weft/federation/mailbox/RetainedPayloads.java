package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.serverlog.SerialNumbers;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The acknowledged payloads that this server keeps for a destination that loses data. */
final class RetainedPayloads {
    private static final long RETENTION_MILLIS = Duration.ofDays(14).toMillis();
    private static final int MAX_BYTES_PER_DESTINATION = 8 << 20;
    private static final int SWEEP_THRESHOLD_BYTES = 1 << 20;

    private final KeyValueStore store;
    private final Scheduler scheduler;
    private final Map<String, Integer> unsweptByteCounts = new HashMap<>();

    RetainedPayloads(MailboxContext context) {
        store = context.getStore();
        scheduler = context.getScheduler();
    }

    void addPayload(PayloadKey key, byte[] payload) {
        store.put(addPrefix(key.encodeKey()), payload);
        if (unsweptByteCounts.merge(key.destination(), key.byteCount(), Integer::sum) > SWEEP_THRESHOLD_BYTES) {
            deleteOldPayloads(key.destination());
        }
    }

    void movePayloads(String destination, BiConsumer<PayloadKey, byte[]> target) {
        for (byte[] key : listKeys(destination)) {
            target.accept(PayloadKey.decodeKey(key, 1), requireNonNull(store.get(key)));
            store.delete(key);
        }
    }

    void deleteOldPayloads(String destination) {
        unsweptByteCounts.remove(destination);
        long byteCount = 0;
        for (byte[] key : listKeys(destination).reversed()) {
            PayloadKey payload = PayloadKey.decodeKey(key, 1);
            byteCount += payload.byteCount();
            if (byteCount > MAX_BYTES_PER_DESTINATION
                    || scheduler.getWallMillis() - SerialNumbers.getWallMillis(payload.payloadId())
                            > RETENTION_MILLIS) {
                store.delete(key);
            }
        }
    }

    private List<byte[]> listKeys(String destination) {
        return store.listKeys(addPrefix(PayloadKey.createPrefix(destination)));
    }

    private static byte[] addPrefix(byte[] key) {
        return Table.MAILBOX_RETAINED.startKey().writeBytes(key).toByteArray();
    }
}
