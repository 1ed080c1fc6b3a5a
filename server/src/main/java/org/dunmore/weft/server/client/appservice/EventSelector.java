package org.dunmore.weft.server.client.appservice;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIntPair;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RoomMoves;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.room.PendingMoves;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.storage.CommitGate;
import org.jspecify.annotations.Nullable;

/** Decides which events concern one service, by its right when each arrived, however late it is sent. */
final class EventSelector {
    private static final int MAX_CACHED_ROOMS = 4096;

    private final ApplicationService service;
    private final String serverName;
    private final Function<RoomId, List<String>> aliasFinder;
    private final Function<Room, RoomView> views;
    private final Map<Room, Members> membersByRoom = new LruMap<>(MAX_CACHED_ROOMS);

    private final RoomRegistry rooms;
    private final PendingMoves pendingMoves;
    private final AliasRanges aliasRanges;
    private final ServerLogGate serverLog;
    private final CommitGate commitGate;

    /** The service's users who have had a member event in a room, also one that a merge has dropped. */
    private static final class Members {
        final SequencedSet<String> userIds = new LinkedHashSet<>();

        /** The positions in the log of each user's first join, of the member event that ends it, of the next join, and so on. */
        final Map<String, IntList> joinBoundsByUser = new HashMap<>();

        /** The number of the room's state events that have been read. */
        int eventCount;

        /** The power events since the first of these users' member events. */
        final List<StateEvent> powerEvents;

        /** The positions of both kinds of event, in ascending order. */
        final IntList eventPositions = new IntArrayList(0);

        int lastEventPosition;

        final @Nullable RoomId predecessorId;

        Members(Room room) {
            predecessorId = RoomMoves.findPredecessorId(room);
            powerEvents = room.getStateGraph().createEventList();
        }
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
        rooms = context.rooms();
        pendingMoves = new PendingMoves(context.store());
        aliasRanges = new AliasRanges(context, service);
        commitGate = context.commitGate();
        serverLog = context.gateway().getServerLog();
        context.rooms().addDeletionListener(membersByRoom::remove);
    }

    boolean ownsUser(String userId) {
        return service.ownsUser(userId, serverName);
    }

    /** Returns the test for the events of {@code room}, which is valid until the next append, or null if none can pass it. */
    @Nullable
    BiPredicate<StoredEvent, EventBody> createFilter(Room room) {
        return createFilter(room, createAliasTest(room));
    }

    /** Like {@link #createFilter}, for the events that concern the service by nothing but an alias. */
    @Nullable
    BiPredicate<StoredEvent, EventBody> createAliasOnlyFilter(Room room) {
        Predicate<StoredEvent> aliasTest = createAliasTest(room);
        BiPredicate<StoredEvent, EventBody> otherFilter = createFilter(room, null);
        return aliasTest == null
                ? null
                : (event, body) -> aliasTest.test(event) && (otherFilter == null || !otherFilter.test(event, body));
    }

    /** Returns whether {@code event} concerns the service only by an alias whose deletion the server log can still return. */
    boolean needsUnconfirmedAlias(Room room, StoredEvent event) {
        if (!mayLackAliasDeletion(room)) {
            return false;
        }
        BiPredicate<StoredEvent, EventBody> filter = createFilter(room, null);
        return filter == null || !filter.test(event, event.getLocalBody());
    }

    private @Nullable BiPredicate<StoredEvent, EventBody> createFilter(
            Room room, @Nullable Predicate<StoredEvent> aliasTest) {
        if (service.rooms().containsId(room.getId().toString())) {
            return (_, _) -> true;
        }
        Members members = updateMembers(room);
        if (members.userIds.isEmpty() && aliasTest == null) {
            return null;
        }
        RoomView view = views.apply(room);
        IntPredicate isReadable = createReaderTest(view, members);
        // The result depends only on the state before the event, and on the member and power events that arrived before
        // it.
        Map<IntIntPair, Boolean> joinResults = new HashMap<>();
        Predicate<StoredEvent> isFollowed = event -> (aliasTest != null && aliasTest.test(event))
                || joinResults.computeIfAbsent(
                        IntIntPair.of(
                                event.getFrontierBefore(),
                                Collections.binarySearch(members.eventPositions, event.getPosition())),
                        _ -> hasJoinedUser(view, event, members));
        // An edit repeats the text of its original.
        return (event, body) -> ownsUser(body.sender())
                || (body.type().equals(EventTypes.MEMBER) && ownsUser(Objects.requireNonNullElse(body.stateKey(), "")))
                || (isFollowed.test(event)
                        && isFollowed.test(Objects.requireNonNullElse(Relation.findEditedEvent(room, event), event)))
                || isReadable.test(event.getPosition());
    }

    /** Returns whether the server log can still return an alias by which the service follows a room. */
    boolean mayLackAliases() {
        return !service.aliases().patterns().isEmpty() && serverLog.mayLackRows();
    }

    /** Returns whether an upgrade is about to move the service's first user or alias to {@code room}, whose earlier events then concern it. */
    boolean awaitsMove(Room room) {
        Members members = updateMembers(room);
        RoomId predecessorId = members.joinBoundsByUser.isEmpty() ? members.predecessorId : null;
        Room predecessor = predecessorId == null ? null : rooms.findRoom(predecessorId);
        if (predecessor == null
                || service.rooms().containsId(room.getId().toString())
                || createAliasTest(room) != null) {
            return false;
        }
        // Until the room names one of its users, the service gets nothing of it, so waiting delays nothing.
        return members.userIds.isEmpty()
                ? aliasRanges.matchesAny(aliasFinder.apply(predecessor.getId()))
                        || !updateMembers(predecessor).userIds.isEmpty()
                : members.userIds.stream().anyMatch(userId -> pendingMoves.isPending(predecessor, room, userId));
    }

    /** Returns null if the service has never followed {@code room} by an alias. */
    private @Nullable Predicate<StoredEvent> createAliasTest(Room room) {
        if (service.aliases().patterns().isEmpty()) {
            return null;
        }
        if (!aliasRanges.hasChanges(room)) {
            return hasAlias(room) ? _ -> true : null;
        }
        // A changed namespace or a move records no change. An upgrade moves the aliases, and the service then still
        // follows
        // the old room, whose events can arrive later.
        if (!serverLog.mayLackRows()
                && commitGate.isStorageAvailable()
                && (hasAlias(room)
                        || room.getStateGraph()
                                .listEventsOfKey("m.room.tombstone", "")
                                .isEmpty())) {
            aliasRanges.setFollowed(room, hasAlias(room));
        }
        return aliasRanges.createTest(views.apply(room));
    }

    private boolean hasAlias(Room room) {
        return aliasRanges.matchesAny(aliasFinder.apply(room.getId()));
    }

    private boolean mayLackAliasDeletion(Room room) {
        return mayLackAliases() && (hasAlias(room) || aliasRanges.isOpen(room));
    }

    /** Returns whether an event from {@code position} on may need an alias whose deletion the server log can still return. */
    boolean awaitsAliasConfirmation(Room room, int position) {
        return mayLackAliasDeletion(room)
                && !service.rooms().containsId(room.getId().toString())
                && updateMembers(room).joinBoundsByUser.values().stream()
                        .noneMatch(bounds -> bounds.size() % 2 == 1 && bounds.getLast() <= position);
    }

    /** Returns whether only an alias that the server log can still return would select the events from {@code position} on. */
    boolean awaitsLostAlias(Room room, int position) {
        if (!mayLackAliases() || service.rooms().containsId(room.getId().toString())) {
            return false;
        }
        Members members = updateMembers(room);
        return !hasAlias(room)
                && !aliasRanges.isOpen(room)
                && members.lastEventPosition < position
                && members.userIds.stream()
                        .noneMatch(userId -> room.getCurrentState().getMembership(userId) == Membership.JOIN);
    }

    /** Accepts what arrived while a user was joined, and that user's client gets. That includes events which are concurrent with the join. */
    private static IntPredicate createReaderTest(RoomView view, Members members) {
        Map<String, ReadAccess> accessByUser = new HashMap<>();
        RoomState state = view.getRoom().getCurrentState();
        // A long history before the first join or after the last leave costs no pass over the users.
        int startPosition = members.joinBoundsByUser.values().stream()
                .mapToInt(bounds -> bounds.getInt(0))
                .min()
                .orElse(Integer.MAX_VALUE);
        int endPosition = members.userIds.stream().anyMatch(userId -> state.getMembership(userId) == Membership.JOIN)
                ? Integer.MAX_VALUE
                : members.lastEventPosition;
        return position -> position >= startPosition
                && position < endPosition
                && members.joinBoundsByUser.entrySet().stream()
                        .filter(entry -> entry.getValue().getInt(0) <= position)
                        .anyMatch(entry -> {
                            String userId = entry.getKey();
                            boolean wasJoined = entry.getValue()
                                                    .intStream()
                                                    .filter(bound -> bound <= position)
                                                    .count()
                                            % 2
                                    == 1;
                            // The member event that ends a join in the log may have lost its merge.
                            ReadAccess access = accessByUser.computeIfAbsent(
                                    userId, _ -> view.getAccess(userId).extendToLogPrefix());
                            StateEvent join = access.findLatestJoin();
                            return join != null
                                    && (wasJoined
                                            || position >= join.getPosition()
                                            || precedesEndOfJoin(view, access.getMemberEvent(), position))
                                    && position < access.getEndPosition()
                                    && access.canSee(position);
                        });
    }

    /** Returns whether {@code position} is within an ended join of the lineage of {@code member}, and in the causal past of its end. */
    private static boolean precedesEndOfJoin(RoomView view, @Nullable StateEvent member, int position) {
        StateEvent join = member == null ? null : member.skipInLineage(later -> later.getPosition() > position);
        if (join == null || join.getMembership() != Membership.JOIN) {
            return false;
        }
        return Stream.iterate(member, later -> !join.equals(later), StateEvent::getReplacedEvent)
                .filter(later -> later.getMembership() != Membership.JOIN)
                .mapToInt(StateEvent::getPosition)
                .min()
                .stream()
                .anyMatch(endPosition -> view.isInPast(view.getRoom().getEvent(position), endPosition));
    }

    /** Covers the memberships that have ended while the service was down. */
    private static boolean hasJoinedUser(RoomView view, StoredEvent event, Members members) {
        for (String userId : members.userIds) {
            StateEvent member =
                    view.getRoom().getStateGraph().getStateEvent(event.getFrontierBefore(), EventTypes.MEMBER, userId);
            if (member != null
                    && member.getMembership() == Membership.JOIN
                    && !followsConcurrentRemoval(view, event, userId)
                    && !mayFollowCancellation(view.getRoom(), event, member, members.powerEvents)) {
                // The next frontier most likely has the same user.
                members.userIds.addFirst(userId);
                return true;
            }
        }
        return false;
    }

    /** Returns whether a member event other than a join, unknown to the sender, arrived between the user's last surviving join and {@code event}. */
    private static boolean followsConcurrentRemoval(RoomView view, StoredEvent event, String userId) {
        Room room = view.getRoom();
        return room.getStateGraph().listEventsOfKey(EventTypes.MEMBER, userId).reversed().stream()
                .filter(member -> member.getPosition() < event.getPosition())
                .takeWhile(member -> member.getMembership() != Membership.JOIN || isDropped(room, member))
                .anyMatch(member -> member.getMembership() != Membership.JOIN
                        && !view.isInPast(room.getEvent(member.getPosition()), event.getPosition()));
    }

    /** Returns whether a merge has dropped {@code join}, and a possible cause arrived before {@code event}, unknown to its sender. */
    private static boolean mayFollowCancellation(
            Room room, StoredEvent event, StateEvent join, List<StateEvent> powerEvents) {
        StateGraph graph = room.getStateGraph();
        return isDropped(room, join)
                && powerEvents.stream()
                        .takeWhile(power -> power.getPosition() < event.getPosition())
                        .anyMatch(power -> !graph.includesEvent(power.getFrontierBefore(), join)
                                && !graph.includesEvent(event.getFrontierBefore(), power));
    }

    private static boolean isDropped(Room room, StateEvent join) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, join.getStateKey());
        return member == null || !member.hasInLineage(join);
    }

    private Members updateMembers(Room room) {
        Members members = membersByRoom.computeIfAbsent(room, Members::new);
        StateGraph graph = room.getStateGraph();
        while (members.eventCount < graph.getCommittedEventCount()) {
            StateEvent event = graph.getEvent(members.eventCount++);
            if (event.getType().equals(EventTypes.MEMBER) && ownsUser(event.getStateKey())) {
                members.userIds.add(event.getStateKey());
                members.eventPositions.add(event.getPosition());
                members.lastEventPosition = event.getPosition();
                IntList bounds = members.joinBoundsByUser.getOrDefault(event.getStateKey(), new IntArrayList(2));
                if ((event.getMembership() == Membership.JOIN) == (bounds.size() % 2 == 0)) {
                    bounds.add(
                            bounds.isEmpty()
                                    ? views.apply(room).getMembershipStartPosition(event)
                                    : event.getPosition());
                    members.joinBoundsByUser.put(event.getStateKey(), bounds);
                }
            } else if (event.isPowerEvent() && !members.userIds.isEmpty()) {
                members.powerEvents.add(event);
                members.eventPositions.add(event.getPosition());
            }
        }
        return members;
    }
}
