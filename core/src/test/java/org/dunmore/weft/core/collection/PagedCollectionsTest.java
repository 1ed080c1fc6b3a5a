package org.dunmore.weft.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the paged collections with models, under a cache of four pages of eight integers. */
class PagedCollectionsTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.3, 1})
    void arraysMatchListsAlsoIfWritesFail(double failureRate) {
        PageCache cache = createCache(failureRate);
        List<PagedIntArray> arrays = List.of(new PagedIntArray(cache), new PagedIntArray(cache));
        List<IntArrayList> models = List.of(new IntArrayList(), new IntArrayList());
        for (int step = 0; step < 20_000; step++) {
            int number = random.nextInt(arrays.size());
            PagedIntArray array = arrays.get(number);
            IntArrayList model = models.get(number);
            int index = random.nextInt(model.size() + 1);
            int choice = random.nextInt(100);
            if (random.nextInt(10) == 0) {
                cache.evictIdleEntries();
            }
            if (choice < 2) {
                array.truncate(index);
                model.size(index);
            } else if (choice < 5) {
                model.size(model.size() + random.nextInt(30));
                array.ensureSize(model.size());
            } else if (choice < 20 || index == model.size()) {
                array.addInt(step);
                model.add(step);
            } else if (choice < 50) {
                array.setInt(index, step);
                model.set(index, step);
            } else {
                assertThat(array.getInt(index)).isEqualTo(model.getInt(index));
            }
            assertThat(array.getSize()).isEqualTo(model.size());
        }
        assertThat(cache.getTransferCount()).isPositive();
    }

    @Test
    void internTableMatchesAList() {
        InternTable table = new InternTable(createCache(0));
        List<String> model = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            byte[] bytes = new byte[random.nextInt(10)];
            for (int i = 0; i < bytes.length; i++) {
                bytes[i] = (byte) -random.nextInt(2);
            }
            String text = HexFormat.of().formatHex(bytes);
            int number = table.findNumber(bytes);
            assertThat(number).isEqualTo(model.indexOf(text));
            if (number == InternTable.ABSENT) {
                table.indexString(table.addString(bytes), bytes);
                model.add(text);
            } else {
                assertThat(table.getBytes(number)).isEqualTo(bytes);
            }
            if (random.nextInt(500) == 0) {
                table.truncate(random.nextInt(model.size()));
                model.subList(table.getSize(), model.size()).clear();
            }
        }
    }

    private PageCache createCache(double failureRate) {
        SwapFile delegate = new MemorySwapFile();
        SwapFile swapFile = new SwapFile() {
            @Override
            public boolean writePage(int slot, int[] values) {
                boolean isWritten = random.nextDouble() >= failureRate;
                return delegate.writePage(slot, isWritten ? values : new int[values.length]) && isWritten;
            }

            @Override
            public void readPage(int slot, int[] values) {
                delegate.readPage(slot, values);
            }
        };
        return new PageCache(swapFile, 128, 0, 32);
    }
}
