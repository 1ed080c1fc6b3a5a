package org.dunmore.weft.server.client.appservice;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RoomMoves;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.upgrade.PendingMoves;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.storage.CommitGate;
import org.jspecify.annotations.Nullable;

/** Decides which events concern one service, by its right when each arrived, however late it is sent. */
final class EventSelector {
    private static final int MAX_CACHED_ROOMS = 4096;

    private final ServerContext context;
    private final ApplicationService service;
    private final String serverName;
    private final Function<RoomId, List<String>> aliasFinder;
    private final Function<Room, RoomView> views;
    private final Map<Room, ServiceMembers> membersByRoom = new LruMap<>(MAX_CACHED_ROOMS);

    private final RoomRegistry rooms;
    private final PendingMoves pendingMoves;
    private final FollowedPeriods aliasPeriods;
    private final FollowedPeriods userPeriods;
    private final ServerLogGate serverLog;
    private final CommitGate commitGate;

    EventSelector(
            ServerContext context,
            ApplicationService service,
            Function<RoomId, List<String>> aliasFinder,
            Function<Room, RoomView> views) {
        this.context = context;
        this.views = views;
        this.service = service;
        serverName = context.serverName();
        this.aliasFinder = aliasFinder;
        rooms = context.rooms();
        pendingMoves = new PendingMoves(context.store());
        aliasPeriods = FollowedPeriods.forAliases(context, service);
        userPeriods = FollowedPeriods.forUsers(context, service);
        commitGate = context.commitGate();
        serverLog = context.gateway().getServerLog();
        context.rooms().addDeletionListener(membersByRoom::remove);
        context.feed().addStateListener(this::updateMembers);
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
        ServiceMembers members = updateMembers(room);
        if (members.userIds.isEmpty() && aliasTest == null) {
            return null;
        }
        RoomView view = views.apply(room);
        Predicate<StoredEvent> hadJoinedUser = userPeriods.createTest(view);
        IntPredicate isReadable = createReaderTest(view, members);
        Map<Integer, Boolean> joinResults = new HashMap<>();
        Predicate<StoredEvent> isFollowed = event -> (aliasTest != null && aliasTest.test(event))
                || (hadJoinedUser.test(event)
                        && joinResults.computeIfAbsent(event.getFrontierBefore(), members::hasJoinedUser));
        // An edit repeats the text of its original.
        return (event, body) -> ownsUser(body.sender())
                || (body.type().equals(EventTypes.MEMBER) && ownsUser(Objects.requireNonNullElse(body.stateKey(), "")))
                || (isFollowed.test(event)
                        && isFollowed.test(Objects.requireNonNullElse(Relation.findEditedEvent(room, event), event)))
                || (hadJoinedUser.test(event) && isReadable.test(event.getPosition()));
    }

    /** Returns whether the server log can still return an alias by which the service follows a room. */
    boolean mayLackAliases() {
        return !service.aliases().patterns().isEmpty() && serverLog.mayLackRows();
    }

    /** Returns whether an upgrade is about to move the service's first user or alias to {@code room}, whose earlier events then concern it. */
    boolean awaitsMove(Room room) {
        ServiceMembers members = updateMembers(room);
        RoomId predecessorId = members.hasJoinEvent() ? null : RoomMoves.findPredecessorId(room);
        Room predecessor = predecessorId == null ? null : rooms.findRoom(predecessorId);
        if (predecessor == null
                || service.rooms().containsId(room.getId().toString())
                || createAliasTest(room) != null) {
            return false;
        }
        // Until the room names one of its users, the service gets nothing of it, so waiting delays nothing.
        return members.userIds.isEmpty()
                ? service.aliases().containsAnyId(aliasFinder.apply(predecessor.getId()))
                        || !updateMembers(predecessor).userIds.isEmpty()
                : members.userIds.stream().anyMatch(userId -> pendingMoves.isPending(predecessor, room, userId));
    }

    /** Returns null if the service has never followed {@code room} by an alias. */
    private @Nullable Predicate<StoredEvent> createAliasTest(Room room) {
        if (service.aliases().patterns().isEmpty()) {
            return null;
        }
        if (!aliasPeriods.hasChanges(room)) {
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
            aliasPeriods.setFollowed(room, hasAlias(room));
        }
        return aliasPeriods.createTest(views.apply(room));
    }

    private boolean hasAlias(Room room) {
        return service.aliases().containsAnyId(aliasFinder.apply(room.getId()));
    }

    private boolean mayLackAliasDeletion(Room room) {
        return mayLackAliases() && (hasAlias(room) || aliasPeriods.isOpen(room));
    }

    /** Returns whether an event from {@code position} on may need an alias whose deletion the server log can still return. */
    boolean awaitsAliasConfirmation(Room room, int position) {
        return mayLackAliasDeletion(room)
                && !service.rooms().containsId(room.getId().toString())
                && !(updateMembers(room).hasJoinEvent() && userPeriods.isOpenFrom(room, position));
    }

    /** Returns whether only an alias that the server log can still return would select the events from {@code position} on. */
    boolean awaitsLostAlias(Room room, int position) {
        if (!mayLackAliases() || service.rooms().containsId(room.getId().toString())) {
            return false;
        }
        ServiceMembers members = updateMembers(room);
        return !hasAlias(room)
                && !aliasPeriods.isOpen(room)
                && members.getLastEventPosition() < position
                && !members.hasJoinedUser(room.getCurrentFrontier());
    }

    /** Accepts what the client of any of the users gets. That includes events which are concurrent with a join. */
    private static IntPredicate createReaderTest(RoomView view, ServiceMembers members) {
        Map<String, ReadAccess> accessByUser = new HashMap<>();
        return position -> members.userIds.stream()
                .map(userId -> accessByUser.computeIfAbsent(
                        userId, _ -> view.getAccess(userId).extendToLogPrefix()))
                .anyMatch(access -> access.findLatestJoin() != null
                        && position < access.getEndPosition()
                        && access.canSee(position));
    }

    private ServiceMembers updateMembers(Room room) {
        ServiceMembers members =
                membersByRoom.computeIfAbsent(room, _ -> new ServiceMembers(context, service, userPeriods, room));
        members.readNewEvents();
        if (members.hasJoinEvent()) {
            members.recordChanges(views.apply(room));
        }
        return members;
    }
}
