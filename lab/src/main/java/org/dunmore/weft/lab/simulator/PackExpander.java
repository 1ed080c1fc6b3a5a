package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.TextModel;
import org.dunmore.weft.federation.wire.DensePacks;
import org.dunmore.weft.federation.wire.Message.PackChunk;

/** Lets an observer of frames read modeled packs. {@code K} identifies a stream. */
final class PackExpander<K> {
    private final Map<K, TextModel> models = new HashMap<>();

    /** Call this for each whole {@code pack} of a stream, in order. Returns a form that needs no model. */
    byte[] expandPack(K stream, byte[] pack, PackChunk lastChunk) {
        byte[] expanded = DensePacks.isModeled(pack)
                ? new DensePacks.Expansion(pack, models.computeIfAbsent(stream, _ -> new TextModel()))
                        .expandSlice(Integer.MAX_VALUE)
                : pack;
        if (lastChunk.backlogCount() == 0) {
            endBacklog(stream);
        }
        return requireNonNull(expanded);
    }

    void endBacklog(K stream) {
        models.remove(stream);
    }
}
