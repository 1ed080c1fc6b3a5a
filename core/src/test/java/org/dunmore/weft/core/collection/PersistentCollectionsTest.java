package org.dunmore.weft.core.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.collection.PersistentIntArray.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Derives random versions from random older ones, then compares every version with a mutable model. */
class PersistentCollectionsTest {
    private static final int VERSION_COUNT = 200;

    private final Random random = new Random(1);

    @Test
    void arrayVersionsMatchMaps() {
        List<PersistentIntArray> arrays = new ArrayList<>(List.of(new PersistentIntArray()));
        List<Map<Integer, Integer>> models = new ArrayList<>(List.of(Map.of()));
        for (int version = 1; version < VERSION_COUNT; version++) {
            int base = random.nextInt(version);
            PersistentIntArray.Editor editor = arrays.get(base).edit();
            Map<Integer, Integer> model = new HashMap<>(models.get(base));
            for (int i = 0; i < 10; i++) {
                int index = random.nextInt(1 << random.nextInt(20));
                Integer value = i % 3 == 0 ? null : random.nextInt(1000);
                editor.set(index, value == null ? ABSENT : value);
                model.compute(index, (_, _) -> value);
            }
            arrays.add(editor.build());
            models.add(model);
        }
        for (int version = 0; version < VERSION_COUNT; version++) {
            int other = random.nextInt(VERSION_COUNT);
            Map<Integer, Integer> patched = new HashMap<>(models.get(other));
            PersistentIntArray array = arrays.get(version);
            array.visitDifferences(arrays.get(other), (index, oldValue, newValue) -> {
                assertThat(oldValue)
                        .isEqualTo(patched.getOrDefault(index, ABSENT))
                        .isNotEqualTo(newValue);
                assertThat(array.get(index)).isEqualTo(newValue);
                patched.compute(index, (_, _) -> newValue == ABSENT ? null : newValue);
            });
            assertThat(patched).isEqualTo(models.get(version));
        }
    }

    @Test
    void bitSetVersionsMatchBitSets() {
        List<PersistentBitSet> sets = new ArrayList<>(List.of(PersistentBitSet.EMPTY));
        List<BitSet> models = new ArrayList<>(List.of(new BitSet()));
        for (int version = 1; version < VERSION_COUNT; version++) {
            int base = random.nextInt(version);
            int operand = random.nextInt(version);
            PersistentBitSet.Editor editor = sets.get(base).edit();
            BitSet model = (BitSet) models.get(base).clone();
            int start = random.nextInt(1 << random.nextInt(18));
            for (int index = start + random.nextInt(5000); index >= start; index--) {
                assertThat(editor.add(index)).isEqualTo(!model.get(index));
                model.set(index);
            }
            editor.addAll(sets.get(operand));
            model.or(models.get(operand));
            int flipped = random.nextInt(model.length());
            editor.flip(flipped);
            model.flip(flipped);
            sets.add(editor.build());
            models.add(model);
        }
        for (int version = 2; version < VERSION_COUNT; version++) {
            BitSet union = new BitSet();
            BitSet intersection = (BitSet) models.get(version).clone();
            for (BitSet model : models.subList(version - 2, version + 1)) {
                union.or(model);
                intersection.and(model);
            }
            union.andNot(intersection);
            IntArrayList differences = sets.get(version)
                    .collectDifferences()
                    .addSet(sets.get(version - 1))
                    .addSet(sets.get(version - 2))
                    .toList();
            assertThat(Arrays.mismatch(differences.toIntArray(), union.stream().toArray()))
                    .isEqualTo(-1);
        }
    }
}
