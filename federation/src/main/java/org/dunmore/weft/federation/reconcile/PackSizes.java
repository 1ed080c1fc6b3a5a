package org.dunmore.weft.federation.reconcile;

/** The sizes of packs that streams, the pack store and bundles agree on. */
final class PackSizes {
    static final int MAX_TARGET_COUNT = 4096;
    static final int MIN_TARGET_COUNT = 256;

    /** Larger events end a pack early: the receiver's neighbors see no progress until the whole pack has arrived. */
    static final int MAX_MEAN_CONTENT_BYTES = 192;

    /** Smaller packs are live traffic, which says nothing about a gap. */
    static final int MIN_GAP_PACK_BYTES = 4096;

    private PackSizes() {}
}
