package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.StoredEvent;

/** The ID prefixes of a room's redaction targets, which spare nearly every other event a look-up in the store. */
final class TargetFilter {
    /** 32 KiB. A room with more targets falls back to a look-up for every event. */
    private static final int MAX_TARGETS = 6000;

    private final IntSet prefixes = new IntOpenHashSet(0);

    /** Adds the ID whose first eight bytes are {@code word0}, and returns whether the filter has capacity for more. */
    boolean addTarget(long word0) {
        if (!isFull()) {
            prefixes.add((int) word0);
        }
        return !isFull();
    }

    boolean mayContain(StoredEvent event) {
        return !prefixes.isEmpty() && mayContain(event.getId());
    }

    boolean mayContain(EventId id) {
        return isFull() || prefixes.contains((int) id.getLeadingWord());
    }

    private boolean isFull() {
        return prefixes.size() >= MAX_TARGETS;
    }
}
