package org.dunmore.weft.federation.reconcile;

import java.util.concurrent.Semaphore;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.codec.TextModel;
import org.dunmore.weft.federation.wire.DensePacks;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TextModel} at one end of a stream. It lasts until the backlog ends, and holds one of the server's few permits,
 * because it takes up to 10 MiB.
 */
final class StreamModel {
    /** Enough for a gap that arrives over three links. */
    static final int INBOUND_PERMIT_COUNT = 3;

    static final int OUTBOUND_PERMIT_COUNT = 1;

    /** A shorter backlog would have left its source before the offer of a model arrived. */
    static final int MIN_BACKLOG_COUNT = 2048;

    /** In about microseconds. */
    static final int SLICE_COST = 2500;

    private static final int SLICE_BYTES = 8192;

    private final Semaphore permits;
    private boolean hasPermit;
    private @Nullable TextModel model;
    private DensePacks.@Nullable Expansion expansion;

    StreamModel(Semaphore permits) {
        this.permits = permits;
    }

    boolean hasPermit() {
        return hasPermit;
    }

    /** Returns whether this stream now has a permit. */
    boolean acquirePermit() {
        hasPermit = hasPermit || permits.tryAcquire();
        return hasPermit;
    }

    /** Needs a permit. */
    TextModel getModel() {
        if (model == null) {
            model = new TextModel();
        }
        return model;
    }

    /** Returns the ordinary form of {@code modeledPack}, or null if another call is needed, or throws {@link MalformedDataException}. */
    byte @Nullable [] expandSlice(byte[] modeledPack) {
        if (expansion == null) {
            expansion = new DensePacks.Expansion(modeledPack, getModel());
        }
        byte[] pack = expansion.expandSlice(SLICE_BYTES);
        if (pack != null) {
            expansion = null;
        }
        return pack;
    }

    void discardModel() {
        permits.release(hasPermit ? 1 : 0);
        hasPermit = false;
        model = null;
        expansion = null;
    }
}
