package org.dunmore.weft.core.view;

import org.dunmore.weft.core.event.EventBody;

/** The values of {@code history_visibility}. */
enum HistoryVisibility {
    WORLD_READABLE,
    SHARED,
    INVITED,
    JOINED;

    /** Returns the value that {@code body} sets. An absent or unknown value means {@code shared}. */
    static HistoryVisibility fromBody(EventBody body) {
        return switch (Contents.parseContent(body).path("history_visibility").stringValue("")) {
            case "world_readable" -> WORLD_READABLE;
            case "invited" -> INVITED;
            case "joined" -> JOINED;
            default -> SHARED;
        };
    }

    /** Returns whether a user who joins later is denied the events under this value. */
    boolean isRestricted() {
        return this == INVITED || this == JOINED;
    }
}
