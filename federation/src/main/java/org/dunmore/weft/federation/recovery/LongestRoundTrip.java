package org.dunmore.weft.federation.recovery;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The longest round trip to any peer in this run or the previous one, as an estimate for peers that have not answered yet. */
final class LongestRoundTrip {
    private static final byte[] KEY = Table.DATA_LOSS.createKey(1);

    private final KeyValueStore store;
    private final int previousMillis;
    private int currentMillis = -1;

    LongestRoundTrip(KeyValueStore store) {
        this.store = store;
        byte[] value = store.get(KEY);
        previousMillis = value == null ? 0 : new ByteReader(value).readVarint();
    }

    int getMillis() {
        return Math.max(previousMillis, currentMillis);
    }

    void recordRoundTrip(int millis) {
        if (millis > currentMillis) {
            currentMillis = millis;
            store.put(KEY, new ByteWriter().writeVarint(millis).toByteArray());
        }
    }
}
