package org.dunmore.weft.server.client.render;

import java.util.Arrays;
import java.util.List;

/**
 * An immutable set of strings in two arrays. A waiting request holds its filter's lists, and an object for each element
 * would take ten times the memory and lengthen each garbage collection.
 */
final class PackedStrings {
    static final PackedStrings EMPTY = new PackedStrings(List.of());

    /** The concatenation of the sorted elements. */
    private final char[] characters;

    /** Element {@code i} lies between {@code offsets[i]} and {@code offsets[i + 1]}. */
    private final int[] offsets;

    PackedStrings(List<String> strings) {
        List<String> sorted = strings.stream().sorted().toList();
        characters = String.join("", sorted).toCharArray();
        offsets = new int[sorted.size() + 1];
        for (int i = 0; i < sorted.size(); i++) {
            offsets[i + 1] = offsets[i] + sorted.get(i).length();
        }
    }

    boolean isEmpty() {
        return offsets.length == 1;
    }

    boolean contains(String value) {
        if (isEmpty()) {
            return false;
        }
        char[] key = value.toCharArray();
        int low = 0;
        int high = offsets.length - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int comparison = Arrays.compare(characters, offsets[middle], offsets[middle + 1], key, 0, key.length);
            if (comparison == 0) {
                return true;
            } else if (comparison < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return false;
    }

    int estimateRetainedBytes() {
        return Character.BYTES * characters.length + Integer.BYTES * (offsets.length - 1);
    }
}
