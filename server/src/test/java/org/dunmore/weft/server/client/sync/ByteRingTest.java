package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteRingTest {
    private static final int CAPACITY = 100;
    private static final int MAX_LENGTH = 25;

    @Test
    void returnsRecentBytesAndNeverOverwrittenOnes() {
        Random random = new Random(1);
        ByteRing ring = new ByteRing(CAPACITY);
        LinkedHashMap<Long, byte[]> valuesByOffset = new LinkedHashMap<>();
        for (int index = 0; index < 300; index++) {
            byte[] value = new byte[1 + random.nextInt(MAX_LENGTH)];
            random.nextBytes(value);
            valuesByOffset.put(ring.appendBytes(value), value);
            int laterBytes = 0;
            for (Map.Entry<Long, byte[]> entry : valuesByOffset.reversed().entrySet()) {
                laterBytes += entry.getValue().length;
                byte[] found = ring.findBytes(entry.getKey(), entry.getValue().length);
                if (found != null || laterBytes <= CAPACITY - MAX_LENGTH) {
                    assertThat(found).isEqualTo(entry.getValue());
                }
            }
        }
    }
}
