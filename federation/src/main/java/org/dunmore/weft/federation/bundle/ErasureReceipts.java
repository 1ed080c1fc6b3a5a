package org.dunmore.weft.federation.bundle;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;
import org.dunmore.weft.federation.wire.MessageCodec;

/** This server's answers to the erasure requests that bundles carried. Each later bundle for the requester has them. */
final class ErasureReceipts {
    /** The key spaces 0 and 1 of the table are reserved: data format 8 kept answers to invites there. */
    private static final int KEY_SPACE = 2;

    private final KeyValueStore store;

    ErasureReceipts(KeyValueStore store) {
        this.store = store;
    }

    /** A receipt that is not settled is dropped, because the next bundle repeats its request. */
    void storeReceipt(String requesterName, ErasureReceipt receipt) {
        if (receipt.settled()) {
            ByteWriter key = createPrefix(requesterName);
            receipt.eventId().write(key);
            store.put(key.toByteArray(), MessageCodec.encode(receipt));
        }
    }

    List<BundleRecord> listRecords(String requesterName) {
        List<BundleRecord> records = new ArrayList<>();
        store.scanPrefix(
                createPrefix(requesterName).toByteArray(),
                (_, value) -> records.add(new BundleRecord(BundleRecord.MESSAGE, value)));
        return records;
    }

    private static ByteWriter createPrefix(String requesterName) {
        return Table.BUNDLE_RECEIPTS.startKey().writeByte(KEY_SPACE).writeString(requesterName);
    }
}
