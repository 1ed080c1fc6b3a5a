package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;

/** A pack omits content without its origin's proof. An honest server sends such a pack after its operator's erasure. */
public final class UnprovenErasureException extends MalformedDataException {
    private static final long serialVersionUID = 1L;

    private final transient EventId eventId;

    UnprovenErasureException(EventId eventId) {
        super("event " + eventId + " is erased without its origin's proof; "
                + "if the sender's operator erased it, pass their code to \"weft erase --accept\"");
        this.eventId = eventId;
    }

    public EventId getEventId() {
        return eventId;
    }
}
