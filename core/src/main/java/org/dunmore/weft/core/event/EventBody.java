package org.dunmore.weft.core.event;

import org.dunmore.weft.core.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * What a user contributes to an event.
 *
 * @param sender a user ID; empty in a merge event
 * @param type empty in a merge event, unless that is an {@linkplain ErasureEvents erasure event}
 * @param stateKey null unless this is a state event
 * @param content UTF-8 JSON as the origin serialized it, not validated; only the {@linkplain Remnants remnant} if it is erased
 * @param erasure null unless the content is erased
 */
public record EventBody(
        String sender,
        String type,
        @Nullable String stateKey,
        byte[] content,
        @Nullable Erasure erasure) {
    public static final int MAX_CONTENT_BYTES = 65_536;
    public static final EventBody MERGE = new EventBody("", "", null, new byte[0]);

    public EventBody(String sender, String type, @Nullable String stateKey, byte[] content) {
        this(sender, type, stateKey, content, null);
    }

    /** Returns the erased form of this body, which gives the same event ID. */
    public EventBody eraseContent(@Nullable ErasureProof proof) {
        byte[] contentHash = erasure == null ? Sha256.hash(content) : erasure.contentHash();
        return new EventBody(
                sender,
                type,
                stateKey,
                Remnants.computeRemnant(type, isState(), content),
                new Erasure(contentHash, proof));
    }

    public boolean isMerge() {
        return sender.isEmpty();
    }

    public boolean isState() {
        return stateKey != null;
    }
}
