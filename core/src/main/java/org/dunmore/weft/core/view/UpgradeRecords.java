package org.dunmore.weft.core.view;

import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.StoredEvent;
import tools.jackson.databind.node.ObjectNode;

/**
 * The state events in which servers before 0.6.0 record their decisions about a room upgrade (docs/reference/upgrades.md). They have no text, and
 * their remnants are empty, so an erasure would only undo the decision.
 */
public final class UpgradeRecords {
    /** The type of the event that takes the place of a seal's copy while the replacement has a seal of that key. */
    public static final String SEAL_RECEIPT_TYPE = "org.dunmore.weft.seal_receipt";

    /** The type of the event that records when a replacement has judged the writes that it does not copy. */
    public static final String RECEIPT_TYPE = "org.dunmore.weft.change_receipt";

    /** Only release 0.5.0 reads it, so it is no record. */
    public static final String EXCLUSION_TYPE = "org.dunmore.weft.tombstone_exclusion";

    private static final Set<String> TYPES = Set.of(SEAL_RECEIPT_TYPE, RECEIPT_TYPE, RedactionCancellations.EVENT_TYPE);

    public static final String MARK_PROPERTY = "org.dunmore.weft.copy_of";
    public static final String REPLACEMENT_ROOM = "replacement_room";

    private UpgradeRecords() {}

    /** Like {@link #isRecord(EventBody)}, but reads no body of another type. */
    public static boolean isRecord(StoredEvent event) {
        return event.isState() && TYPES.contains(event.getType()) && isRecord(event.getBody());
    }

    /** Returns whether {@code body} has one of {@link #TYPES}, and only the properties that servers write. */
    public static boolean isRecord(EventBody body) {
        if (!body.isState() || !TYPES.contains(body.type())) {
            return false;
        }
        ObjectNode content = Contents.parseContent(body);
        return content.has(MARK_PROPERTY)
                && content.remove(List.of(MARK_PROPERTY, RedactionCancellations.CANCELED))
                        .isEmpty();
    }
}
