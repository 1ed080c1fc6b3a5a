package org.dunmore.weft.server.client.appservice;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.config.ApplicationService;
import org.jspecify.annotations.Nullable;

/** Decides which events concern one service. */
final class EventSelector {
    private static final int MAX_CACHED_ROOMS = 4096;

    private final ApplicationService service;
    private final String serverName;
    private final Function<RoomId, List<String>> aliasFinder;
    private final Function<Room, RoomView> views;
    private final Map<Room, Members> membersByRoom = new LruMap<>(MAX_CACHED_ROOMS);

    /** The service's users who have had a member event in a room, up to {@code state}. */
    private static final class Members {
        final SequencedSet<String> userIds = new LinkedHashSet<>();
        RoomState state = RoomState.EMPTY;
        int frontier = StateGraph.EMPTY_FRONTIER;

        /** The joined user with the earliest join, or else the user who has left last. */
        @Nullable
        String readerId;
    }

    EventSelector(
            ServerContext context,
            ApplicationService service,
            Function<RoomId, List<String>> aliasFinder,
            Function<Room, RoomView> views) {
        this.views = views;
        this.service = service;
        serverName = context.serverName();
        this.aliasFinder = aliasFinder;
        context.rooms().addDeletionListener(membersByRoom::remove);
    }

    boolean ownsUser(String userId) {
        return service.ownsUser(userId, serverName);
    }

    /** Returns the test for the events of {@code room}, which is valid until the next append, or null if none can pass it. */
    @Nullable
    BiPredicate<StoredEvent, EventBody> createFilter(Room room) {
        if (service.rooms().containsId(room.getId().toString())
                || (!service.aliases().patterns().isEmpty()
                        && aliasFinder.apply(room.getId()).stream().anyMatch(service.aliases()::containsId))) {
            return (_, _) -> true;
        }
        Members members = updateMembers(room);
        if (members.userIds.isEmpty()) {
            return null;
        }
        IntPredicate isReadable = createReaderTest(views.apply(room), members.readerId);
        Map<Integer, Boolean> resultsByFrontier = new HashMap<>();
        Function<Integer, Boolean> hasJoinedUser = frontier -> hasJoinedUser(room, frontier, members.userIds);
        return (event, body) -> isReadable.test(event.getPosition())
                || ownsUser(body.sender())
                || (body.type().equals(EventTypes.MEMBER) && ownsUser(Objects.requireNonNullElse(body.stateKey(), "")))
                || resultsByFrontier.computeIfAbsent(event.getFrontierBefore(), hasJoinedUser);
    }

    /** Accepts what a client of {@code readerId} gets after its join. That includes events which are concurrent with the join. */
    private static IntPredicate createReaderTest(RoomView view, @Nullable String readerId) {
        ReadAccess access = readerId == null ? null : view.getAccess(readerId).extendToLogPrefix();
        StateEvent join = access == null ? null : access.findLatestJoin();
        return access == null || join == null
                ? _ -> false
                : position ->
                        position >= join.getPosition() && position < access.getEndPosition() && access.canSee(position);
    }

    /** Covers the memberships that have ended while the service was down. */
    private static boolean hasJoinedUser(Room room, int frontier, SequencedSet<String> userIds) {
        for (String userId : userIds) {
            StateEvent member = room.getStateGraph().getStateEvent(frontier, EventTypes.MEMBER, userId);
            if (member != null && member.getMembership() == Membership.JOIN) {
                // The next frontier most likely has the same user.
                userIds.addFirst(userId);
                return true;
            }
        }
        return false;
    }

    private Members updateMembers(Room room) {
        Members members = membersByRoom.computeIfAbsent(room, _ -> new Members());
        if (members.frontier != room.getCurrentFrontier()) {
            RoomState state = room.getCurrentState();
            state.forEachDifference(members.state, (_, event) -> {
                if (event != null && event.getType().equals(EventTypes.MEMBER) && ownsUser(event.getStateKey())) {
                    members.userIds.add(event.getStateKey());
                    members.readerId = selectReader(views.apply(room), members.readerId, event.getStateKey());
                }
            });
            members.state = state;
            members.frontier = room.getCurrentFrontier();
            if (members.readerId != null && state.getMembership(members.readerId) != Membership.JOIN) {
                members.userIds.forEach(
                        userId -> members.readerId = selectReader(views.apply(room), members.readerId, userId));
            }
        }
        return members;
    }

    private static String selectReader(RoomView view, @Nullable String readerId, String candidateId) {
        return readerId == null || rankReader(view.getAccess(candidateId)) > rankReader(view.getAccess(readerId))
                ? candidateId
                : readerId;
    }

    private static long rankReader(ReadAccess access) {
        StateEvent join = access.findLatestJoin();
        return join == null ? -1 : access.isJoined() ? Long.MAX_VALUE - join.getPosition() : access.getEndPosition();
    }
}
