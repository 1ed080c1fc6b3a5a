package org.dunmore.weft.core.collection;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** A {@link SwapFile} in the heap, for tests and simulation. */
public final class MemorySwapFile implements SwapFile {
    private final Int2ObjectMap<int[]> pagesBySlot = new Int2ObjectOpenHashMap<>(0);

    @Override
    public boolean writePage(int slot, int[] values) {
        pagesBySlot.put(slot, values.clone());
        return true;
    }

    @Override
    public void readPage(int slot, int[] values) {
        System.arraycopy(pagesBySlot.get(slot), 0, values, 0, values.length);
    }
}
