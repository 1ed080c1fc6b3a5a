package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.core.graph.Room;

/** The sizes of packs that streams, the pack store and bundles agree on. */
final class PackSizes {
    static final int MAX_TARGET_COUNT = 4096;
    static final int MIN_TARGET_COUNT = 256;

    /** Larger events end a pack early: the receiver's neighbors see no progress until the whole pack has arrived. */
    static final int MAX_MEAN_CONTENT_BYTES = 192;

    /** Smaller packs are live traffic, which says nothing about a gap. */
    static final int MIN_GAP_PACK_BYTES = 4096;

    /** A pack has a signature, an ID and a key for each origin, which take as many bytes as four messages. */
    private static final int EVENTS_PER_ORIGIN = 32;

    private PackSizes() {}

    /** Returns the event count from which the origins of {@code room} are a small part of a pack. */
    static int getEfficientCount(Room room) {
        return Math.clamp(
                (long) EVENTS_PER_ORIGIN * room.getChains().getOrigins().size(), MIN_TARGET_COUNT, MAX_TARGET_COUNT);
    }
}
