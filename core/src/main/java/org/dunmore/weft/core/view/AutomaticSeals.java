package org.dunmore.weft.core.view;

import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import tools.jackson.databind.node.ObjectNode;

/** The content of the seals that the {@link AutoSealPolicy} sets and lifts. */
final class AutomaticSeals {
    private static final String AUTOMATIC = "automatic";

    /** The content property that is {@code true} if only a moderator lifts the seal. */
    private static final String FINAL = "final";

    private AutomaticSeals() {}

    /** Returns a seal of the events of {@code userId} that ignore {@code change}. */
    static EventBody createSeal(String sender, String userId, StateEvent change, boolean isFinal) {
        return createBody(sender, userId, createContent(true, change).put(FINAL, isFinal));
    }

    static EventBody createLift(String sender, String userId, StateEvent change) {
        return createBody(sender, userId, createContent(false, change));
    }

    /** Returns whether a server wrote {@code seal} by itself, to set or to lift a seal. */
    static boolean isAutomatic(Room room, StateEvent seal) {
        return hasFlag(room, seal, AUTOMATIC);
    }

    /**
     * An automatic seal without the property {@value #FINAL} was decided by a timeout, so it is provisional too. An erasure removes
     * that property, so an erased seal may have been final.
     */
    static boolean isProvisional(Room room, StateEvent seal) {
        return Seals.isInForce(room, seal)
                && isAutomatic(room, seal)
                && !hasFlag(room, seal, FINAL)
                && room.getEvent(seal.getPosition()).getErasure() == null;
    }

    private static boolean hasFlag(Room room, StateEvent seal, String name) {
        return Contents.parseContent(room.getEvent(seal.getPosition()).getBody())
                .path(name)
                .booleanValue(false);
    }

    private static ObjectNode createContent(boolean isSealed, StateEvent change) {
        return Json.MAPPER
                .createObjectNode()
                .put(Seals.SEALED, isSealed)
                .put(AUTOMATIC, true)
                .put(Seals.IGNORED_EVENT, change.getId().toString());
    }

    private static EventBody createBody(String sender, String userId, ObjectNode content) {
        return new EventBody(
                sender, EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + userId, Json.MAPPER.writeValueAsBytes(content));
    }
}
