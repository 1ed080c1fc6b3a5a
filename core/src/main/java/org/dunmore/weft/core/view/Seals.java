package org.dunmore.weft.core.view;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** The seals that are in force in a room's current state. */
public final class Seals {
    /** The content property that must be {@code true} for a seal to be in force. */
    public static final String SEALED = "sealed";

    private final Room room;
    private final Ancestry ancestry;
    private final Map<String, StateEvent> sealsByStateKey = new TreeMap<>();

    Seals(Room room, Ancestry ancestry) {
        this.room = room;
        this.ancestry = ancestry;
    }

    /** Returns whether the content of the event {@code seal} has {@code true} for {@code property}. */
    static boolean hasFlag(Room room, StateEvent seal, String property) {
        return Contents.parseContent(room.getEvent(seal.position()).getBody())
                .path(property)
                .booleanValue(false);
    }

    /** Records that the current state now has {@code seal} at {@code stateKey}. */
    void updateSeal(String stateKey, @Nullable StateEvent seal) {
        if (seal != null && hasFlag(room, seal, SEALED)) {
            sealsByStateKey.put(stateKey, seal);
        } else {
            sealsByStateKey.remove(stateKey);
        }
    }

    Collection<StateEvent> getSeals() {
        return sealsByStateKey.values();
    }

    boolean isVoid(StoredEvent event, String sender) {
        return !sealsByStateKey.isEmpty() && isVoid(event, sender, _ -> true);
    }

    /** Returns whether a seal that {@code sealFilter} accepts makes {@code event} void. */
    boolean isVoid(StoredEvent event, String sender, Predicate<StateEvent> sealFilter) {
        for (String stateKey : List.of(
                StateChange.USER_SEAL_PREFIX + sender,
                StateChange.SERVER_SEAL_PREFIX + Identifiers.getServerName(sender))) {
            StateEvent seal = sealsByStateKey.get(stateKey);
            if (seal != null && sealFilter.test(seal) && !ancestry.isInPast(room, event, seal.position())) {
                return true;
            }
        }
        return false;
    }
}
