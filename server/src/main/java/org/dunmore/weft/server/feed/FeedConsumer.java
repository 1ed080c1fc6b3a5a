package org.dunmore.weft.server.feed;

import org.dunmore.weft.core.graph.Room;

/** Reads every event of every room once, from a stored cursor (docs/internals/architecture.md). */
@FunctionalInterface
public interface FeedConsumer {
    /**
     * Handles a few milliseconds' worth of the log of {@code room} from {@code startPosition}, and returns the position at
     * which the next call starts, at most {@code endPosition}. That cursor is committed with this call's writes. An effect
     * outside the server must wait for {@code CommitGate.awaitDurable}.
     */
    int consumeEvents(Room room, int startPosition, int endPosition);
}
