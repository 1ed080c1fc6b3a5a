package org.dunmore.weft.core.event;

import org.jspecify.annotations.Nullable;

/**
 * What a user contributes to an event.
 *
 * @param sender a user ID; empty in a merge event
 * @param type empty in a merge event
 * @param stateKey null unless this is a state event
 * @param content UTF-8 JSON as the origin serialized it, not validated; empty in a merge event
 */
public record EventBody(
        String sender, String type, @Nullable String stateKey, byte[] content) {
    public static final int MAX_CONTENT_BYTES = 65_536;
    public static final EventBody MERGE = new EventBody("", "", null, new byte[0]);

    public boolean isMerge() {
        return sender.isEmpty();
    }

    public boolean isState() {
        return stateKey != null;
    }
}
