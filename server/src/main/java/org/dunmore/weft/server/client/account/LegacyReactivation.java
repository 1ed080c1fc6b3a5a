package org.dunmore.weft.server.client.account;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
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
 * @param lossCutoffMillis the time of the change of holder if the data may have lacked events then, or 0
 */
record LegacyReactivation(
        List<String> deactivationIds, Set<String> endedEventIds, Set<String> keptEventIds, long lossCutoffMillis) {
    private static final String DEACTIVATION_IDS = "deactivation_ids";
    private static final String ENDED_EVENT_IDS = "ended_event_ids";
    private static final String KEPT_EVENT_IDS = "kept_event_ids";
    private static final String LOSS_CUTOFF_MILLIS = "loss_cutoff_ts";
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
                Set.copyOf(readStrings(converted.path(KEPT_EVENT_IDS))),
                converted.path(LOSS_CUTOFF_MILLIS).longValue(0));
    }

    /** Removes the ID of a deactivation that becomes a suspension, and therefore changes no holder. */
    static void removeLastDeactivation(ObjectNode account) {
        if (account.get(DEACTIVATION_IDS) instanceof ArrayNode ids && !ids.isEmpty()) {
            ids.remove(ids.size() - 1);
        }
    }

    /** Copies each list of {@code source} that is longer than that of {@code target}, and the later cutoff. Returns {@code target}. */
    static ObjectNode mergeFields(ObjectNode source, ObjectNode target) {
        for (String field : List.of(DEACTIVATION_IDS, ENDED_EVENT_IDS, KEPT_EVENT_IDS)) {
            if (source.path(field).size() > target.path(field).size()) {
                target.set(field, source.get(field));
            }
        }
        if (source.path(LOSS_CUTOFF_MILLIS).longValue(0)
                > target.path(LOSS_CUTOFF_MILLIS).longValue(0)) {
            target.set(LOSS_CUTOFF_MILLIS, source.get(LOSS_CUTOFF_MILLIS));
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
            if (endedEventIds.contains(member.getId().toString())
                    || (precedesLastId(room, member) && !isKept(member))) {
                return member.getPosition();
            }
        }
        return -1;
    }

    /** An invite or an erased event lists no ID. As in data format 6, the cutoff decides, unless an earlier event lists the last ID. */
    private boolean precedesLastId(Room room, StateEvent member) {
        Membership membership = member.getMembership();
        if (deactivationIds.isEmpty() || membership == Membership.LEAVE || membership == Membership.BAN) {
            return false;
        }
        if (membership != Membership.INVITE
                && room.getEvent(member.getPosition()).getErasure() == null) {
            return !listsLastId(room, member);
        }
        return member.getTimestamp() < lossCutoffMillis
                && Stream.iterate(member.getReplacedEvent(), Objects::nonNull, StateEvent::getReplacedEvent)
                        .noneMatch(event -> listsLastId(room, event));
    }

    private boolean listsLastId(Room room, StateEvent member) {
        EventBody body = room.getEvent(member.getPosition()).getBody();
        return readStrings(Contents.parseContent(body).path(CONTENT_KEY)).contains(deactivationIds.getLast());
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
