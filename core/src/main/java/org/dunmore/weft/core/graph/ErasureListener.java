package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.event.EventBody;

/** Learns that this server erased the content of a stored event, so that it can delete what it derived from it. */
@FunctionalInterface
public interface ErasureListener {
    /**
     * Called once for an event, and never for one that arrived erased. Writes to the store are atomic with the erasure, and
     * the next purge removes deleted values from the disk. It must not append events.
     *
     * @param formerBody the body with the content that is now erased
     */
    void onErased(Room room, int position, EventBody formerBody);
}
