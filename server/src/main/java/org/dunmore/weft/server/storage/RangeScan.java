package org.dunmore.weft.server.storage;

import java.util.Arrays;
import org.dunmore.weft.core.store.KeyValueStore;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** One scan of a key range. After a failure it can continue behind the last visited key. */
final class RangeScan {
    private final byte[] startKey;
    private final byte[] endKey;
    private final boolean ascending;
    private final KeyValueStore.Visitor visitor;
    private byte @Nullable [] lastKey;

    RangeScan(byte[] startKey, byte[] endKey, boolean ascending, KeyValueStore.Visitor visitor) {
        this.startKey = startKey;
        this.endKey = endKey;
        this.ascending = ascending;
        this.visitor = visitor;
    }

    void visitRemainingRows(RocksDB rocks) throws RocksDBException {
        try (Slice lowerBound = new Slice(
                        ascending && lastKey != null ? Arrays.copyOf(lastKey, lastKey.length + 1) : startKey);
                Slice upperBound = new Slice(!ascending && lastKey != null ? lastKey : endKey);
                ReadOptions range =
                        new ReadOptions().setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
                RocksIterator iterator = rocks.newIterator(range)) {
            if (ascending) {
                iterator.seekToFirst();
            } else {
                iterator.seekToLast();
            }
            while (iterator.isValid()) {
                lastKey = iterator.key();
                if (!visitor.visit(lastKey, iterator.value())) {
                    return;
                }
                if (ascending) {
                    iterator.next();
                } else {
                    iterator.prev();
                }
            }
            iterator.status();
        }
    }
}
