package org.dunmore.weft.server.client.sync;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;

/** What a sliding sync asks of one room: the union over the lists and the subscription that select it. */
record RoomConfig(int timelineLimit, Set<RequiredState> states, Set<Extension> extensions) {
    static final RoomConfig EMPTY = new RoomConfig(0, Set.of(), Set.of());

    /** The extensions that have data for each room. In lower case, these are their names in a request. */
    enum Extension {
        ACCOUNT_DATA,
        RECEIPTS,
        TYPING
    }

    RoomConfig mergeConfig(RoomConfig other) {
        return coversConfig(other)
                ? this
                : new RoomConfig(
                        Math.max(timelineLimit, other.timelineLimit),
                        mergeSets(states, other.states),
                        mergeSets(extensions, other.extensions));
    }

    /** Returns true only if {@code other} asks for nothing that this does not. */
    boolean coversConfig(RoomConfig other) {
        return timelineLimit >= other.timelineLimit
                && states.containsAll(other.states)
                && extensions.containsAll(other.extensions);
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

    private static <T> Set<T> mergeSets(Set<T> first, Set<T> second) {
        return Stream.concat(first.stream(), second.stream()).collect(Collectors.toUnmodifiableSet());
    }
}
