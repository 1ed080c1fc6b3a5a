package org.dunmore.weft.core.view;

import org.dunmore.weft.core.graph.ExpiredChains;
import org.dunmore.weft.core.graph.StoredEvent;
import org.jspecify.annotations.Nullable;

/**
 * The messages that a room's retention policy hides (docs/reference/retention.md).
 *
 * @param prefixLength the events below this position arrived at this server at least one lifetime ago
 * @param chains the events that had expired in another log
 */
public record ExpiredEvents(int prefixLength, @Nullable ExpiredChains chains) {
    public static final ExpiredEvents NONE = new ExpiredEvents(0, null);

    public boolean containsEvent(StoredEvent event) {
        return !event.isState()
                && !event.isMerge()
                && (event.getPosition() < prefixLength || (chains != null && chains.containsEvent(event)));
    }

    /** Returns a position from which on no event has expired. */
    int getEndPosition() {
        return chains == null ? prefixLength : Math.max(prefixLength, chains.getEndPosition());
    }
}
