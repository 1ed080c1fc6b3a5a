package org.dunmore.weft.federation.salvage;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.PendingRestrictions;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.dunmore.weft.core.state.StateEvent;

/**
 * The {@linkplain SalvagedEvent#isAbandoned abandoned} events of one room that remove rights. Each does so until the room holds it, and a
 * state event only until the room gains an event with its type and state key.
 */
final class AbandonedRestrictions {
    private final String serverName;
    private final Map<List<String>, SalvagedEvent> eventsByKey = new LinkedHashMap<>();

    AbandonedRestrictions(String serverName) {
        this.serverName = serverName;
    }

    /** Returns the last event of {@code room} that could replace {@code body}, or {@link EventId#ZERO}. No user replaces their own ban. */
    static EventId findLastReplacement(Room room, EventBody body) {
        String stateKey = body.stateKey();
        boolean isBan = PendingRestrictions.parseMembership(body) == Membership.BAN;
        return stateKey == null
                ? EventId.ZERO
                : room.getStateGraph().listEventsOfKey(body.type(), stateKey).reversed().stream()
                        .filter(event -> !isBan || !event.getSender().equals(stateKey))
                        .findFirst()
                        .map(StateEvent::getId)
                        .orElse(EventId.ZERO);
    }

    /** Adds the next event, in the order of the damaged log. */
    void addEvent(SalvagedEvent salvaged) {
        EventBody body = salvaged.event().body();
        if (!salvaged.isAccepted() || !(body.isState() || body.type().equals(EventTypes.REDACTION))) {
            return;
        }
        // Power levels can be deltas, so none replaces another.
        List<String> key = !body.isState() || body.type().equals(EventTypes.POWER_LEVELS)
                ? List.of(salvaged.event().id().toString())
                : List.of(body.type(), Objects.requireNonNull(body.stateKey()));
        eventsByKey.remove(key);
        // A local user who was only kicked has left by a new event, and may join again.
        if (PendingRestrictions.parseMembership(body) != Membership.LEAVE
                || !Identifiers.isUserOfServer(Objects.requireNonNull(body.stateKey()), serverName)) {
            eventsByKey.put(key, salvaged);
        }
    }

    /** Adds to {@code restrictions} those that {@code room} has not replaced. A leave, kick or unban forbids nothing in a public room. */
    void applyTo(PendingRestrictions restrictions, Room room) {
        boolean isPublic = room.getCurrentState().getJoinRule().equals("public")
                && !eventsByKey.containsKey(List.of(EventTypes.JOIN_RULES, ""));
        eventsByKey.values().stream()
                .filter(salvaged -> room.findPosition(salvaged.event().id()) < 0)
                .filter(salvaged -> !isPublic
                        || PendingRestrictions.parseMembership(salvaged.event().body()) != Membership.LEAVE)
                .filter(salvaged ->
                        findLastReplacement(room, salvaged.event().body()).equals(salvaged.replacedId()))
                .forEach(salvaged ->
                        restrictions.addAbandonedEvent(salvaged.event().body(), room));
    }
}
