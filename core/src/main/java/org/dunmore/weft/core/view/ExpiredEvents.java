package org.dunmore.weft.core.view;

import java.util.LinkedHashMap;
import java.util.Map;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.ExpiredChains;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedExpiry.ChainEnd;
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

    /** Returns the bounds of each origin's expired events. Those of the prefix get {@code maxTimestamp}. */
    public Map<ServerKey, ChainEnd> computeChainEnds(Room room, long maxTimestamp) {
        Map<ServerKey, ChainEnd> chainEnds = new LinkedHashMap<>(
                chains == null ? Map.of() : chains.getExpiry().chainEnds());
        EventSet prefix = EventSet.computeLogPrefix(room, prefixLength);
        for (Origin origin : room.getChains().getOrigins()) {
            int sequence = prefix.findMaxSequence(origin);
            if (sequence > 0) {
                chainEnds.merge(
                        origin.getCertificate().key(), new ChainEnd(sequence, maxTimestamp), ChainEnd::computeUnion);
            }
        }
        return chainEnds;
    }

    /** Returns a position from which on no event has expired. */
    int getEndPosition() {
        return chains == null ? prefixLength : Math.max(prefixLength, chains.getEndPosition());
    }
}
