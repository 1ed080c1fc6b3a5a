package org.dunmore.weft.core.view;

import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.StoredEvent;
import org.jspecify.annotations.Nullable;

/**
 * An event as the view rules present it. It retains a segment of the log, so do not keep it.
 *
 * @param redaction the redaction that takes effect on the event; else the event itself if it is erased or a pending restriction hides it; else null
 * @param concurrentWithBan whether the sender is banned, and the ban does not have the event in its causal past
 */
public record ShownEvent(
        StoredEvent event, EventBody localBody, @Nullable StoredEvent redaction, boolean concurrentWithBan) {
    /** Returns {@link #localBody}, or fetches the content of an evicted event that is not redacted. */
    public EventBody body() {
        return redaction == null && event.isEvicted() ? event.getBody() : localBody;
    }

    /** Returns what clients may read. {@link #body} keeps a redacted content until it is erased. */
    public EventBody getVisibleBody() {
        return redaction == null ? body() : Contents.redactBody(localBody);
    }
}
