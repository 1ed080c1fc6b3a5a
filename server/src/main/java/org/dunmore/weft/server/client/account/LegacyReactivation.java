package org.dunmore.weft.server.client.account;

import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A reactivation by data format 6, which could give an account to another person.
 *
 * @param deactivationIds oldest first. The present holder's joins and knocks list the last one
 * @param endedEventIds the earlier holders' invites, and their last join in each room that the server held
 * @param keptEventIds the present holder's member events that were written on data which had lost the last ID
 */
record LegacyReactivation(List<String> deactivationIds, Set<String> endedEventIds, Set<String> keptEventIds) {
    private static final String DEACTIVATION_IDS = "deactivation_ids";
    private static final String ENDED_EVENT_IDS = "ended_event_ids";
    private static final String KEPT_EVENT_IDS = "kept_event_ids";
    private static final String CONTENT_KEY = "org.dunmore.weft.deactivations";

    /** Returns null if {@code account} records no reactivation. */
    static @Nullable LegacyReactivation readFrom(ObjectNode account) {
        if (!account.has(DEACTIVATION_IDS) && !account.has(ENDED_EVENT_IDS)) {
            return null;
        }
        ObjectNode converted = AccountState.readFrom(account).writeTo(account.deepCopy());
        return new LegacyReactivation(
                readStrings(converted.path(DEACTIVATION_IDS)),
                Set.copyOf(readStrings(converted.path(ENDED_EVENT_IDS))),
                Set.copyOf(readStrings(converted.path(KEPT_EVENT_IDS))));
    }

    /** Removes the ID of a deactivation that becomes a suspension, and therefore changes no holder. */
    static void removeLastDeactivation(ObjectNode account) {
        if (account.get(DEACTIVATION_IDS) instanceof ArrayNode ids && !ids.isEmpty()) {
            ids.remove(ids.size() - 1);
        }
    }

    /** Copies each list of {@code source} that is longer than that of {@code target}, and returns {@code target}. */
    static ObjectNode mergeFields(ObjectNode source, ObjectNode target) {
        for (String field : List.of(DEACTIVATION_IDS, ENDED_EVENT_IDS, KEPT_EVENT_IDS)) {
            if (source.path(field).size() > target.path(field).size()) {
                target.set(field, source.get(field));
            }
        }
        return target;
    }

    /** Returns {@code body}, with the deactivation IDs if it is the user's own member event. */
    EventBody addDeactivationIds(EventBody body) {
        if (deactivationIds.isEmpty()
                || !body.type().equals(EventTypes.MEMBER)
                || !body.sender().equals(body.stateKey())) {
            return body;
        }
        ObjectNode content = Contents.parseContent(body);
        deactivationIds.forEach(content.putArray(CONTENT_KEY)::add);
        byte[] encodedContent = JsonFields.serializeValue(content);
        JsonFields.requireSize("the event's content", encodedContent, EventBody.MAX_CONTENT_BYTES);
        return new EventBody(body.sender(), body.type(), body.stateKey(), encodedContent);
    }

    /** See {@link Room#findLastEndedPosition}. */
    int findLastEndedPosition(Room room, String userId) {
        for (StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
                member != null;
                member = member.getReplacedEvent()) {
            if (endedEventIds.contains(member.getId().toString()) || (lacksLastId(room, member) && !isKept(member))) {
                return member.getPosition();
            }
        }
        return -1;
    }

    /** An erased event has no content, so it may be of either holder. */
    private boolean lacksLastId(Room room, StateEvent member) {
        if (deactivationIds.isEmpty()
                || (member.getMembership() != Membership.JOIN && member.getMembership() != Membership.KNOCK)) {
            return false;
        }
        EventBody body = room.getEvent(member.getPosition()).getBody();
        return body.erasure() == null
                && !readStrings(Contents.parseContent(body).path(CONTENT_KEY)).contains(deactivationIds.getLast());
    }

    /** A change of the profile continues a kept join. */
    private boolean isKept(StateEvent member) {
        StateEvent event = member;
        while (!keptEventIds.contains(event.getId().toString())) {
            event = event.getReplacedEvent();
            if (event == null
                    || event.getMembership() != Membership.JOIN
                    || endedEventIds.contains(event.getId().toString())) {
                return false;
            }
        }
        return true;
    }

    private static List<String> readStrings(JsonNode array) {
        return array.valueStream().map(value -> value.stringValue("")).toList();
    }
}
