package org.dunmore.weft.core.register;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.dunmore.weft.core.auth.PowerLevels;

/** The results of {@link RegisterLevels#toPowerLevels} that were used last, in all rooms of a store. */
public final class PowerLevelsCache {
    /** Covers the differences that an instance of {@code PowerLevels} caches. */
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final SequencedMap<RegisterLevels, PowerLevels> tables = new LinkedHashMap<>();
    private final long maxBytes;
    private long totalBytes;

    public PowerLevelsCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** The result stays cached even if it alone exceeds the limit. */
    PowerLevels getTable(RegisterLevels levels, Supplier<PowerLevels> factory) {
        PowerLevels table = tables.get(levels);
        if (table == null) {
            table = factory.get();
            totalBytes += estimateBytes(levels);
        }
        tables.putLast(levels, table);
        while (totalBytes > maxBytes && tables.size() > 1) {
            totalBytes -= estimateBytes(tables.pollFirstEntry().getKey());
        }
        return table;
    }

    private static long estimateBytes(RegisterLevels levels) {
        return ENTRY_OVERHEAD_BYTES + levels.getWeight();
    }
}
