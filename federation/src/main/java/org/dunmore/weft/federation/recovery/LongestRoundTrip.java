package org.dunmore.weft.federation.recovery;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.NodeContext;

/** The longest round trip to any peer in this run or the previous one, as an estimate for peers that have not answered yet. */
final class LongestRoundTrip {
    private static final byte[] KEY = Table.DATA_LOSS.createKey(1);

    private final NodeContext context;
    private final int previousMillis;
    private int currentMillis = -1;

    LongestRoundTrip(NodeContext context) {
        this.context = context;
        byte[] value = context.store().get(KEY);
        previousMillis = value == null ? 0 : new ByteReader(value).readVarint();
    }

    int getMillis() {
        return Math.max(previousMillis, currentMillis);
    }

    void recordRoundTrip(int millis) {
        if (millis > currentMillis) {
            currentMillis = millis;
            context.store().put(KEY, new ByteWriter().writeVarint(millis).toByteArray());
            // On an idle server no other write would make it survive a power loss.
            context.scheduler().runAfterSync(() -> {});
        }
    }
}
