package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.auth.StateChangeParser;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Which servers have users in a room, by its current state. Updated by difference on each call. */
public final class RoomServers {
    /** Bounds the rows that {@link #findLastPositionOfDroppedServer} reads for a peer's request. */
    private static final int MAX_SKIPPED_MERGE_COUNT = 1024;

    private static final int MAX_RECENT_ENDS_OF_JOINS = 16;

    /** A server with fewer joined users may well lose them all on the other side of a split. */
    private static final int MIN_REMAINING_USERS = 8;

    private final Room room;
    private final Map<String, Integer> joinedCounts = new TreeMap<>();

    /** For each server, the newest ends of joins among the first {@link #indexedEventCount} state events. */
    private final Map<String, List<StateEvent>> recentEndsOfJoins = new HashMap<>();

    private int indexedEventCount;

    private RoomState countedState = RoomState.EMPTY;
    private int countedFrontier = StateGraph.EMPTY_FRONTIER;
    private int version;

    /** For each server, its users' leaves and bans among the state events from the last count to {@link #scannedEventCount}. */
    private final Map<String, Integer> uncountedDepartures = new HashMap<>();

    private int scannedEventCount;

    /** Those of {@link #countedState}, or null until they are needed. */
    private @Nullable Set<String> lastServers;

    private @Nullable Boolean federated;

    RoomServers(Room room) {
        this.room = room;
    }

    /** Returns a number that changes whenever {@link #getJoinedServers()}, an invite or a ban does. */
    public int getVersion() {
        updateCounts();
        return version;
    }

    /** Returns the names of the servers with a joined user, ascending. */
    public Set<String> getJoinedServers() {
        updateCounts();
        return Collections.unmodifiableSet(joinedCounts.keySet());
    }

    public int countJoinedUsers() {
        updateCounts();
        return joinedCounts.values().stream().mapToInt(Integer::intValue).sum();
    }

    public int countJoinedUsers(String serverName) {
        updateCounts();
        return joinedCounts.getOrDefault(serverName, 0);
    }

    public boolean isJoined(String serverName) {
        updateCounts();
        return joinedCounts.containsKey(serverName);
    }

    /**
     * Returns the servers that admit joins and take departed servers' events, ascending: those with a joined user, or
     * else the {@link LastServers}.
     */
    public Set<String> getAdmittingServers() {
        Set<String> joinedServers = getJoinedServers();
        if (!joinedServers.isEmpty()) {
            return joinedServers;
        }
        if (lastServers == null) {
            lastServers = LastServers.findLastServers(room, countedState);
        }
        return lastServers;
    }

    /** Returns false if {@code m.federate} confines the room to its creator's server. The room must have an event. */
    public boolean isFederated() {
        if (federated == null) {
            federated = StateChangeParser.isFederated(room.getEvent(0).getBody());
        }
        return federated;
    }

    /** Returns the position of the latest event that ended a join of a user of {@code serverName}, or -1. */
    public int findRemovalPosition(String serverName) {
        return listEndsOfJoins(
                        room.getStateGraph(),
                        room.getCurrentState(),
                        userId -> Identifiers.isUserOfServer(userId, serverName))
                .stream()
                .mapToInt(StateEvent::getPosition)
                .max()
                .orElse(-1);
    }

    /**
     * Returns the positions of {@link #findRemovalPosition} and of the recent events that ended a join of a user of {@code
     * serverName}, unless another of them follows. They need not be in the current state.
     */
    public IntStream streamRemovalPositions(String serverName) {
        StateGraph graph = room.getStateGraph();
        for (; indexedEventCount < graph.getCommittedEventCount(); indexedEventCount++) {
            StateEvent event = graph.getEvent(indexedEventCount);
            StateEvent replaced = event.getReplacedEvent();
            if (replaced != null
                    && replaced.getMembership() == Membership.JOIN
                    && event.getMembership() != Membership.JOIN) {
                List<StateEvent> ends = recentEndsOfJoins.computeIfAbsent(
                        Identifiers.getServerName(event.getStateKey()), _ -> new ArrayList<>(1));
                ends.addFirst(event);
                ends.subList(Math.min(ends.size(), MAX_RECENT_ENDS_OF_JOINS), ends.size())
                        .clear();
            }
        }
        return IntStream.concat(
                        IntStream.of(findRemovalPosition(serverName)).filter(position -> position >= 0),
                        selectMaximalEvents(graph, recentEndsOfJoins.getOrDefault(serverName, List.of())).stream()
                                .mapToInt(StateEvent::getPosition))
                .distinct();
    }

    /** Returns the branch with the last event of {@code serverName} under any of its keys. */
    public @Nullable Branch findLatestBranch(String serverName) {
        return room.getChains().getOrigins().stream()
                .filter(origin -> origin.getCertificate().name().equals(serverName))
                .map(Origin::getLatestBranch)
                .max(Comparator.comparingInt(Branch::getHeadPosition))
                .orElse(null);
    }

    /**
     * Returns the position of the last event of {@code serverName} if it was joined at that event and the current state has
     * neither a join of that server nor the end of one, because resolution has dropped them. Otherwise returns -1. It skips
     * the merge and erasure events that the server wrote after it had learned that. Their past grants no read right.
     */
    public int findLastPositionOfDroppedServer(String serverName) {
        Branch branch = isJoined(serverName) ? null : findLatestBranch(serverName);
        if (branch == null || findRemovalPosition(serverName) >= 0) {
            return -1;
        }
        StoredEvent head = room.getEvent(branch.getHeadPosition());
        if (head.isMerge() && hasJoinedUser(room.getState(head.getFrontierBefore()), serverName)) {
            return head.getPosition();
        }
        return Stream.iterate(
                        head,
                        Objects::nonNull,
                        event -> event.getSequence() > 1 ? room.getEvent(event.getParentPositions()[0]) : null)
                .limit(MAX_SKIPPED_MERGE_COUNT)
                .filter(event -> !event.isMerge())
                .findFirst()
                .filter(event -> event.isAccepted()
                        && Stream.of(event.getFrontierBefore(), event.getFrontierAfter())
                                .anyMatch(frontier ->
                                        room.getState(frontier).getMembership(event.getSender()) == Membership.JOIN))
                .map(StoredEvent::getPosition)
                .orElse(-1);
    }

    /** Returns whether {@code serverName} is not joined, and a user of it is banned or its last join was ended by a kick. */
    public boolean isKickedOrBanned(String serverName) {
        if (isJoined(serverName)) {
            return false;
        }
        boolean[] banned = {false};
        countedState.forEach(event -> banned[0] |=
                event.getMembership() == Membership.BAN && Identifiers.isUserOfServer(event.getStateKey(), serverName));
        int position = findRemovalPosition(serverName);
        return banned[0]
                || position < 0
                || !Identifiers.isUserOfServer(room.getEvent(position).getSender(), serverName);
    }

    /** Returns the elements of {@code events} that are not in the past of another. */
    static List<StateEvent> selectMaximalEvents(StateGraph graph, List<StateEvent> events) {
        List<StateEvent> maximalEvents = new ArrayList<>();
        int[] indexes = events.stream().mapToInt(StateEvent::getIndex).sorted().toArray();
        for (int index : IntArrays.reverse(indexes)) {
            StateEvent event = graph.getEvent(index);
            if (maximalEvents.stream().noneMatch(later -> graph.includesEvent(later.getFrontierBefore(), event))) {
                maximalEvents.add(event);
            }
        }
        return maximalEvents;
    }

    /**
     * Returns whether {@code event} is a power event, which can drop a concurrent join, a leave that can drop the join of
     * an invitee, or the leave of a server that was not joined at the last count. It resolves no state.
     */
    boolean mayBeRemoval(StoredEvent event) {
        EventBody body = event.getLocalBody();
        if (!event.isAccepted() || !body.type().equals(EventTypes.MEMBER)) {
            return event.isAccepted()
                    && (body.type().equals(EventTypes.JOIN_RULES) || body.type().equals(EventTypes.POWER_LEVELS));
        }
        if (body.sender().equals(body.stateKey())
                && !canLeaveDropJoin()
                && joinedCounts.containsKey(Identifiers.getServerName(body.sender()))) {
            return false;
        }
        ObjectNode content = Json.parseObject(body.content());
        Membership membership = Membership.parse(
                content == null ? "" : content.path("membership").stringValue(""));
        return membership == Membership.LEAVE || membership == Membership.BAN;
    }

    /**
     * Returns whether {@code event}, for which {@link #mayBeRemoval} holds, changes the join rule, changes the levels where
     * that can cancel a needed invite, or removes a user whose server is not known to keep {@link #MIN_REMAINING_USERS}. It
     * resolves no state.
     */
    boolean isLikelyRemoval(StoredEvent event) {
        EventBody body = event.getLocalBody();
        if (!body.type().equals(EventTypes.MEMBER)) {
            return body.type().equals(EventTypes.JOIN_RULES)
                    || !countedState.getJoinRule().equals("public");
        }
        StateGraph graph = room.getStateGraph();
        for (; scannedEventCount < graph.getCommittedEventCount(); scannedEventCount++) {
            StateEvent uncounted = graph.getEvent(scannedEventCount);
            if (uncounted.getMembership() == Membership.LEAVE || uncounted.getMembership() == Membership.BAN) {
                uncountedDepartures.merge(Identifiers.getServerName(uncounted.getStateKey()), 1, Integer::sum);
            }
        }
        String serverName = Identifiers.getServerName(requireNonNull(body.stateKey()));
        return joinedCounts.getOrDefault(serverName, 0) - uncountedDepartures.getOrDefault(serverName, 0)
                < MIN_REMAINING_USERS;
    }

    /** A leave cancels its user's concurrent invites only in version 12, and a join of a public room needs none. */
    private boolean canLeaveDropJoin() {
        return room.getStateGraph().getRoomVersion() == RoomVersion.MATRIX_12
                && !countedState.getJoinRule().equals("public");
    }

    static boolean hasJoinedUser(RoomState state, String serverName) {
        boolean[] joined = {false};
        state.forEach(event -> joined[0] |= event.getType().equals(EventTypes.MEMBER)
                && event.getMembership() == Membership.JOIN
                && Identifiers.getServerName(event.getStateKey()).equals(serverName));
        return joined[0];
    }

    /** Returns, for each selected user, the latest event in the lineage of {@code state} that replaced a join. */
    static List<StateEvent> listEndsOfJoins(StateGraph graph, RoomState state, Predicate<String> selectsUser) {
        List<StateEvent> ends = graph.createEventList();
        state.forEach(current -> {
            if (current.getType().equals(EventTypes.MEMBER) && selectsUser.test(current.getStateKey())) {
                Stream.iterate(current, event -> event.getReplacedEvent() != null, StateEvent::getReplacedEvent)
                        .filter(event ->
                                requireNonNull(event.getReplacedEvent()).getMembership() == Membership.JOIN)
                        .findFirst()
                        .ifPresent(ends::add);
            }
        });
        return ends;
    }

    private void updateCounts() {
        if (countedFrontier == room.getCurrentFrontier()) {
            return;
        }
        RoomState state = room.getCurrentState();
        state.forEachDifference(countedState, (oldEvent, newEvent) -> {
            countMember(oldEvent, -1);
            countMember(newEvent, 1);
        });
        countedState = state;
        uncountedDepartures.clear();
        scannedEventCount = room.getStateGraph().getCommittedEventCount();
        lastServers = null;
        countedFrontier = room.getCurrentFrontier();
    }

    private void countMember(@Nullable StateEvent event, int delta) {
        if (event == null || !event.getType().equals(EventTypes.MEMBER)) {
            return;
        }
        if (event.getMembership() == Membership.JOIN) {
            int serverCount = joinedCounts.size();
            joinedCounts.merge(
                    Identifiers.getServerName(event.getStateKey()).intern(),
                    delta,
                    (a, b) -> a + b == 0 ? null : a + b);
            version += serverCount == joinedCounts.size() ? 0 : 1;
        } else if (event.getMembership() == Membership.INVITE || event.getMembership() == Membership.BAN) {

            version++;
        }
    }
}
