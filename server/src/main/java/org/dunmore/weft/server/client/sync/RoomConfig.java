package org.dunmore.weft.server.client.sync;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;

/** What a sliding sync asks of one room: the union over the lists and the subscription that select it. */
record RoomConfig(int timelineLimit, Set<RequiredState> states, boolean hasAccountData, boolean hasReceipts) {
    static final RoomConfig EMPTY = new RoomConfig(0, Set.of(), false, false);

    RoomConfig mergeConfig(RoomConfig other) {
        return coversConfig(other)
                ? this
                : new RoomConfig(
                        Math.max(timelineLimit, other.timelineLimit),
                        Stream.concat(states.stream(), other.states.stream()).collect(Collectors.toUnmodifiableSet()),
                        hasAccountData || other.hasAccountData,
                        hasReceipts || other.hasReceipts);
    }

    /** Returns true only if {@code other} asks for nothing that this does not. */
    boolean coversConfig(RoomConfig other) {
        return timelineLimit >= other.timelineLimit
                && states.containsAll(other.states)
                && (hasAccountData || !other.hasAccountData)
                && (hasReceipts || !other.hasReceipts);
    }

    boolean requiresState(String type, String stateKey) {
        return states.stream().anyMatch(state -> state.matchesKey(type, stateKey));
    }

    boolean requiresAllMembers() {
        return states.stream().anyMatch(state -> state.matchesAllKeys(EventTypes.MEMBER));
    }

    List<String> listNamedMembers() {
        return states.stream().flatMap(RequiredState::streamNamedMembers).toList();
    }
}
