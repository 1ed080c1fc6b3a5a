package org.dunmore.weft.core.view;

import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;

/** Indexes the {@link Replacements} of a room, and retracts what they hide: no redaction that clients receive names it. */
record ReplacementIndexer(RoomView view, Replacements replacements) {
    void handleErasureEvent(StoredEvent event) {
        Room room = view.getRoom();
        for (Replacement replacement : Replacement.parseBody(event.getBody())) {
            Redactions redactions = view.getRedactions();
            redactions.addReplacement(event, replacement);
            int position = room.findPosition(replacement.originalId());
            if (position >= 0) {
                retractIfHidden(room.getEvent(position));
                redactions.markRedactedCopies(replacement.originalId()).forEach(this::retractIfHidden);
            }
        }
    }

    void handleRedaction(StoredEvent redaction) {
        if (!replacements.hasRows()) {
            return;
        }
        EventId targetId = Contents.findRedactedId(redaction.getBody());
        if (targetId != null && replacements.namesOriginal(targetId)) {
            view.getRedactions().markRedactedCopies(targetId).forEach(this::retractIfHidden);
        }
        StoredEvent target = view.getRedactions().findTarget(redaction);
        if (target != null && target.isState()) {
            replacements.listOriginals(target).forEach(this::retractIfHidden);
        }
    }

    /** Also call it for an erased event, because a redaction of its original may have been suppressed at first. */
    void retractIfHidden(StoredEvent event) {
        Redactions redactions = view.getRedactions();
        StoredEvent cause =
                event.isAccepted() && redactions.isTargeted(event) ? redactions.findRedaction(event, _ -> {}) : null;
        if (cause != null && !event.getId().equals(Contents.findRedactedId(cause.getLocalBody()))) {
            view.getRetractions()
                    .addErasedEvent(event.getPosition(), view.getExpiredEvents().containsEvent(event));
        }
    }
}
