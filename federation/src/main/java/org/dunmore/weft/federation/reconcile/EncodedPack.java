package org.dunmore.weft.federation.reconcile;

import java.util.function.Supplier;
import org.dunmore.weft.core.graph.LogRange;

/**
 * A pack that holds exactly the events of {@code range}.
 *
 * @param divisible whether the range has cut points inside, so that a smaller pack can be built
 */
record EncodedPack(LogRange range, boolean divisible, int byteCount, Supplier<byte[]> bytes) {
    EncodedPack(LogRange range, boolean divisible, byte[] bytes) {
        this(range, divisible, bytes.length, () -> bytes);
    }

    int getRetainedBytes() {
        return byteCount + range.getRetainedBytes() + 112;
    }
}
