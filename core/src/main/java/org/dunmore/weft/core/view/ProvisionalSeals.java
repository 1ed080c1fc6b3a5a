package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** The provisional seals of remote users in one room's current state, and the local users in whose names automatic seals are set and lifted. */
final class ProvisionalSeals {
    private final Room room;
    private final ViewRegistry views;
    private final Predicate<String> localUserFilter;
    private final Int2ObjectMap<Entry> entriesByEventIndex = new Int2ObjectOpenHashMap<>(0);
    private RoomState state = RoomState.EMPTY;
    private int frontier = -1;

    /** The joined local user with the highest level in the state of {@link #topLocalUserFrontier}. */
    private @Nullable String topLocalUser;

    private int topLocalUserFrontier = -1;

    /** @param liftCount how many lifts of the user's seal lie between {@code change} and this seal */
    record Seal(String userId, String sender, StateEvent change, int liftCount) {}

    /** A {@link Seal} without decoded events, because a moderator can send any number of seals. */
    private record Entry(int changeIndex, int liftCount) {}

    ProvisionalSeals(Room room, ViewRegistry views, Predicate<String> localUserFilter) {
        this.room = room;
        this.views = views;
        this.localUserFilter = localUserFilter;
    }

    /** Reads the current state, and returns whether it has changed since the last call. */
    boolean updateSeals() {
        if (frontier == room.getCurrentFrontier()) {
            return false;
        }
        frontier = room.getCurrentFrontier();
        RoomState oldState = state;
        state = room.getCurrentState();
        state.forEachDifference(oldState, (oldEvent, newEvent) -> {
            if (oldEvent != null) {
                entriesByEventIndex.remove(oldEvent.getIndex());
            }
            if (newEvent != null
                    && newEvent.getType().equals(EventTypes.SEAL)
                    && newEvent.getStateKey().startsWith(StateChange.USER_SEAL_PREFIX)) {
                addIfProvisional(newEvent);
            }
        });
        return true;
    }

    Stream<Seal> streamSeals() {
        return entriesByEventIndex
                .keySet()
                .intStream()
                .sorted()
                .mapToObj(index -> decodeSeal(room.getStateGraph().getEvent(index)));
    }

    @Nullable
    Seal findSeal(String userId) {
        StateEvent event = state.get(EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + userId);
        return event == null || !entriesByEventIndex.containsKey(event.getIndex()) ? null : decodeSeal(event);
    }

    private Seal decodeSeal(StateEvent event) {
        Entry entry = entriesByEventIndex.get(event.getIndex());
        return new Seal(
                getUserId(event), event.getSender(), room.getStateGraph().getEvent(entry.changeIndex), entry.liftCount);
    }

    private static String getUserId(StateEvent event) {
        return event.getStateKey().substring(StateChange.USER_SEAL_PREFIX.length());
    }

    /** Returns the local user who lifts {@code seal}, or null. A lift would also end a concurrent seal that is not provisional. */
    @Nullable
    String findLiftSender(Seal seal) {
        return ConcurrentSeals.listSeals(
                                room, views.getView(room).getRevocations(), StateChange.USER_SEAL_PREFIX + seal.userId)
                        .stream()
                        .allMatch(other -> AutomaticSeals.isProvisional(room, other))
                ? findSender(seal.sender, seal.userId)
                : null;
    }

    /**
     * Returns the local user who writes a seal event of {@code targetId}, or null. That is {@code moderatorId} while the state
     * authorizes that user, and otherwise the local user with the highest level, if that level suffices.
     */
    @Nullable
    String findSender(String moderatorId, String targetId) {
        if (isAuthorized(moderatorId, targetId)) {
            return localUserFilter.test(moderatorId) ? moderatorId : null;
        }
        if (topLocalUserFrontier != room.getCurrentFrontier()) {
            topLocalUserFrontier = room.getCurrentFrontier();
            topLocalUser = findTopLocalUser();
        }
        return topLocalUser != null && isAuthorized(topLocalUser, targetId) ? topLocalUser : null;
    }

    private boolean isAuthorized(String userId, String targetId) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        long level = levels.getUserLevel(userId);
        return room.getCurrentState().getMembership(userId) == Membership.JOIN
                && level >= levels.getBanLevel()
                && level > levels.getUserLevel(targetId);
    }

    private @Nullable String findTopLocalUser() {
        List<String> userIds = new ArrayList<>();
        room.getCurrentState().forEach(event -> {
            if (event.getMembership() == Membership.JOIN && localUserFilter.test(event.getStateKey())) {
                userIds.add(event.getStateKey());
            }
        });
        return userIds.stream()
                .max(Comparator.comparingLong(room.getCurrentState().getPowerLevels()::getUserLevel))
                .orElse(null);
    }

    private void addIfProvisional(StateEvent event) {
        if (localUserFilter.test(getUserId(event)) || !AutomaticSeals.isProvisional(room, event)) {
            return;
        }
        StateEvent change = Seals.findIgnoredEvent(room, event);
        if (change == null
                || !Identifiers.isUserOfServer(event.getSender(), Identifiers.getServerName(change.getSender()))) {
            return;
        }
        int liftCount = 0;
        for (StateEvent earlier = event.getReplacedEvent();
                earlier != null && room.getStateGraph().includesEvent(earlier.getFrontierBefore(), change);
                earlier = earlier.getReplacedEvent()) {
            liftCount += Seals.isInForce(room, earlier) ? 0 : 1;
        }
        entriesByEventIndex.put(event.getIndex(), new Entry(change.getIndex(), liftCount));
    }
}
