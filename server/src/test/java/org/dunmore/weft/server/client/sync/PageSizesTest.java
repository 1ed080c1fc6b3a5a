package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.client.render.Viewer;
import org.junit.jupiter.api.Test;

class PageSizesTest {
    private static final Viewer VIEWER = new Viewer("@alice:west.test", "DEVICE", "");

    private long nowMillis;

    private final PageSizes sizes = new PageSizes(new TimeSource() {
        @Override
        public long getMonotonicMillis() {
            return nowMillis;
        }

        @Override
        public long getWallMillis() {
            return nowMillis;
        }
    });

    @Test
    void doublesForAFastReaderAndShrinksWithItsRate() {
        assertThat(Stream.generate(() -> readPage(VIEWER, 10) >> 10).limit(5))
                .containsExactly(512, 1024, 2048, 4096, 4096);
        sizes.recordPage(VIEWER, 1 << 20);
        nowMillis += 250;
        assertThat(readPage(VIEWER, 5000)).isEqualTo(2 << 20);
        assertThat(sizes.getMaxBytes(VIEWER)).isEqualTo(PageSizes.MIN_BYTES);
    }

    @Test
    void concurrentReadersShareOneLimit() {
        for (int round = 0; round < 5; round++) {
            IntStream.range(0, 7).forEach(index -> readPage(new Viewer("@bob:west.test", "D" + index, ""), 1));
            readPage(VIEWER, 1);
        }
        assertThat(sizes.getMaxBytes(VIEWER)).isEqualTo(1 << 20);
    }

    /** Sends a full page, lets {@code durationMillis} pass, and returns the page's size. */
    private int readPage(Viewer viewer, int durationMillis) {
        int maxBytes = sizes.getMaxBytes(viewer);
        sizes.recordPage(viewer, maxBytes);
        nowMillis += durationMillis;
        return maxBytes;
    }
}
