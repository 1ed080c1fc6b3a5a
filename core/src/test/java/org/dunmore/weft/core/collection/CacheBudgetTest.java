package org.dunmore.weft.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheBudgetTest {
    private static final int LIMIT_BYTES = 10;

    private final CacheBudget budget = new CacheBudget(LIMIT_BYTES);
    private final SizedCache<String> texts = budget.addCache(new SizedCache<>(100, String::length));
    private final PageCache pages = budget.addCache(new PageCache(new FlatSwapFile(), 1 << 20, 0));

    /** Unlike in a {@link MemorySwapFile}, pages with overlapping slots overwrite each other. */
    private static final class FlatSwapFile implements SwapFile {
        private final int[] content = new int[1 << 20];

        @Override
        public boolean writePage(int slot, int[] values) {
            System.arraycopy(values, 0, content, slot * SLOT_LENGTH, values.length);
            return true;
        }

        @Override
        public void readPage(int slot, int[] values) {
            System.arraycopy(content, slot * SLOT_LENGTH, values, 0, values.length);
        }
    }

    @Test
    void idleEntriesStayWithinTheLimit() {
        texts.put(1, 0, "x".repeat(LIMIT_BYTES));

        runSweeps(3);

        assertThat(texts.peek(1, 0)).isNotNull();
    }

    @Test
    void aboveTheLimitOnlyEntriesInUseStay() {
        PagedIntArray usedArray = createArray(100);
        PagedIntArray idleArray = createArray(1000);
        texts.put(1, 0, "used");
        texts.put(2, 0, "idle");
        runSweeps(1);
        assertThat(budget.getRetainedBytes()).isEqualTo(4408);

        texts.get(1, 0);
        usedArray.getInt(0);
        runSweeps(1);

        assertThat(budget.getRetainedBytes()).isEqualTo(404);
        assertThat(texts.peek(2, 0)).isNull();
        assertThat(idleArray.getInt(999)).isEqualTo(999);
    }

    @Test
    void cacheKeepsItsOwnMaximumAfterASweep() {
        texts.put(1, 0, "x".repeat(60));
        runSweeps(1);

        texts.put(2, 0, "y".repeat(60));
        texts.put(3, 0, "z".repeat(60));
        texts.removeIf(2, _ -> true);

        assertThat(texts.getRetainedBytes()).isEqualTo(60);
        assertThat(texts.peek(3, 0)).startsWith("z");
    }

    @Test
    void pageThatChangesOftenIsRarelyWritten() {
        PagedIntArray array = createArray(100);
        for (int round = 0; round < 10; round++) {
            array.setInt(0, round);
            runSweeps(5);
        }
        assertThat(pages.getTransferCount()).as("one write and one read").isEqualTo(2);

        runSweeps(30);

        assertThat(pages.getRetainedBytes()).isZero();
        assertThat(array.getInt(0)).isEqualTo(9);
    }

    @Test
    void growingArraysKeepTheirValuesAcrossSweeps() {
        Random random = new Random(1);
        List<PagedIntArray> arrays = new ArrayList<>();
        IntStream.range(0, 600).forEach(_ -> arrays.add(new PagedIntArray(pages)));
        for (int step = 0; step < 20_000; step++) {
            int arrayIndex = random.nextInt(1 + random.nextInt(arrays.size()));
            PagedIntArray array = arrays.get(arrayIndex);
            IntStream.range(0, random.nextInt(20)).forEach(_ -> array.addInt(arrayIndex << 16 | (int) array.getSize()));
            if (step % 50 == 0) {
                budget.runSweepSlice();
            }
        }
        runSweeps(31);

        assertThat(pages.getRetainedBytes()).isZero();
        IntStream.range(0, arrays.size())
                .forEach(arrayIndex -> assertThat(arrays.get(arrayIndex).toArray())
                        .isEqualTo(
                                IntStream.range(0, (int) arrays.get(arrayIndex).getSize())
                                        .map(index -> arrayIndex << 16 | index)
                                        .toArray()));
    }

    private PagedIntArray createArray(int size) {
        PagedIntArray array = new PagedIntArray(pages);
        array.ensureSize(size);
        IntStream.range(0, size).forEach(index -> array.setInt(index, index));
        return array;
    }

    private void runSweeps(int sweepCount) {
        for (int finishedCount = 0; finishedCount < sweepCount; ) {
            finishedCount += budget.runSweepSlice() ? 0 : 1;
        }
    }
}
