package org.dunmore.weft.core.view;

import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.StoredEvent;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The state events in which servers record their decisions about a room upgrade (docs/reference/upgrades.md). They have no text, and
 * their remnants are empty, so an erasure would only undo the decision.
 */
public final class UpgradeRecords {
    /** The type of the event that takes the place of a seal's copy while the replacement has a seal of that key. */
    public static final String SEAL_RECEIPT_TYPE = "org.dunmore.weft.seal_receipt";

    /** The type of the event that records when a replacement has judged the writes that it does not copy. */
    public static final String RECEIPT_TYPE = "org.dunmore.weft.change_receipt";

    /** Its state key is the upgrader's ID, so no other user can replace it. */
    public static final String EXCLUSION_TYPE = "org.dunmore.weft.tombstone_exclusion";

    private static final Set<String> TYPES =
            Set.of(SEAL_RECEIPT_TYPE, RECEIPT_TYPE, EXCLUSION_TYPE, RedactionCancellations.EVENT_TYPE);

    public static final String MARK_PROPERTY = "org.dunmore.weft.copy_of";
    public static final String REPLACEMENT_ROOM = "replacement_room";
    public static final String EXCLUDED_USERS = "users";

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
        return body.type().equals(EXCLUSION_TYPE)
                ? isExclusion(content)
                : content.has(MARK_PROPERTY)
                        && content.remove(List.of(MARK_PROPERTY, RedactionCancellations.CANCELED))
                                .isEmpty();
    }

    private static boolean isExclusion(ObjectNode content) {
        try {
            var _ = RoomId.parse(content.path(REPLACEMENT_ROOM).stringValue(""));
        } catch (MalformedDataException e) {
            return false;
        }
        JsonNode users = content.path(EXCLUDED_USERS);
        return content.size() == 2
                && users.isArray()
                && users.valueStream().allMatch(user -> Identifiers.isUserId(user.stringValue("")));
    }
}
