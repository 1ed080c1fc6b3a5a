package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/**
 * The rights of a removed server as docs/spec/protocol.md defines them, by exhaustive search over one server's log. It takes
 * only stored rows and state resolution from production code, and resolves in its own copy of the state graph.
 */
final class RemovalRule {
    private final SimulatedServer holder;
    private final Room room;
    private final String removedServerName;
    private @Nullable StateGraph stateGraph;

    RemovalRule(SimulatedServer holder, Room room, String removedServerName) {
        this.holder = holder;
        this.room = room;
        this.removedServerName = removedServerName;
    }

    static Set<String> findJoinedServers(RoomState state) {
        Set<String> serverNames = new HashSet<>();
        state.forEach(event -> {
            if (event.getType().equals(EventTypes.MEMBER) && event.getMembership() == Membership.JOIN) {
                serverNames.add(getServerName(event.getStateKey()));
            }
        });
        return serverNames;
    }

    /** Returns the joined servers of {@code state}, or its last servers if it has none. */
    Set<String> findAdmittingServers(RoomState state) {
        Set<String> joinedServers = findJoinedServers(state);
        if (!joinedServers.isEmpty()) {
            return joinedServers;
        }
        List<StateEvent> ends = streamEndsOfJoins(state).toList();
        BitSet earlier = computeCausalPast(ends.stream()
                .flatMapToInt(
                        end -> IntStream.of(room.getEvent(end.getPosition()).getParentPositions())));
        List<StateEvent> maximalEnds =
                ends.stream().filter(end -> !earlier.get(end.getPosition())).toList();
        Predicate<StateEvent> isOwnLeave = end -> end.getSender().equals(end.getStateKey());
        Predicate<StateEvent> isRepeated = end -> {
            BitSet past = computeCausalPast(IntStream.of(end.getPosition()));
            return maximalEnds.stream()
                    .map(this::getStateBefore)
                    .filter(before -> before.getMembership(end.getStateKey()) != Membership.JOIN)
                    .flatMap(this::streamEndsOfJoins)
                    .filter(isOwnLeave)
                    .anyMatch(leave -> leave.getStateKey().equals(end.getStateKey()) && !past.get(leave.getPosition()));
        };
        List<StateEvent> lastEnds = maximalEnds.stream().allMatch(isRepeated)
                ? maximalEnds
                : maximalEnds.stream().filter(isRepeated.negate()).toList();
        return lastEnds.stream()
                .filter(end -> isOwnLeave.test(end) || lastEnds.stream().noneMatch(isOwnLeave))
                .map(end -> getServerName(end.getSender()))
                .collect(Collectors.toSet());
    }

    /** Returns the positions of the joins of the holder's users before which the server was a last server. */
    IntStream findReopeningJoins() {
        return IntStream.range(0, room.getLength()).filter(position -> {
            StoredEvent event = room.getEvent(position);
            String sender = event.getLocalBody().sender();
            if (!event.getLocalBody().type().equals(EventTypes.MEMBER)
                    || !sender.equals(event.getLocalBody().stateKey())
                    || !getServerName(sender).equals(holder.getName())) {
                return false;
            }
            RoomState before = room.getState(event.getFrontierBefore());
            return room.getState(event.getFrontierAfter()).getMembership(sender) == Membership.JOIN
                    && findJoinedServers(before).isEmpty()
                    && findAdmittingServers(before).contains(removedServerName);
        });
    }

    /** Returns whether the invite of {@code userId} in {@code state} counts as a right to read. */
    boolean hasCountingInvite(RoomState state, String userId) {
        StateEvent invite = state.get(EventTypes.MEMBER, userId);
        return invite != null && invite.getMembership() == Membership.INVITE && !isForkedInvite(state, invite);
    }

    private boolean isForkedInvite(RoomState state, StateEvent invite) {
        String sender = invite.getSender();
        if (state.getMembership(sender) == Membership.JOIN) {
            return false;
        }
        BitSet past = computeCausalPast(IntStream.of(invite.getPosition()));
        boolean ignoresLeave = IntStream.range(0, invite.getPosition())
                .filter(position -> !past.get(position))
                .mapToObj(room::getEvent)
                .anyMatch(event -> event.getFrontierAfter() != event.getFrontierBefore()
                        && event.getLocalBody().type().equals(EventTypes.MEMBER)
                        && event.getLocalBody().sender().equals(sender)
                        && sender.equals(event.getLocalBody().stateKey())
                        && room.getState(event.getFrontierAfter()).getMembership(sender) == Membership.LEAVE);
        return ignoresLeave
                || Stream.iterate(
                                getStateBefore(invite).get(EventTypes.MEMBER, sender),
                                Objects::nonNull,
                                this::findReplacedEvent)
                        .filter(event -> event.getMembership() != Membership.JOIN)
                        .limit(1)
                        .anyMatch(event -> event.getMembership() == Membership.INVITE && isForkedInvite(state, event));
    }

    static String getServerName(String userId) {
        return userId.substring(userId.indexOf(':') + 1);
    }

    /** Returns the position of the last member event behind the current state that ended a join, if there is one. */
    IntStream findLastEndOfJoin() {
        return streamEndsOfJoins(room.getCurrentState())
                .filter(event -> getServerName(event.getStateKey()).equals(removedServerName))
                .mapToInt(StateEvent::getPosition)
                .max()
                .stream();
    }

    /** Returns the position of the server's last event, if a joined user wrote it and the state has no end of a join. */
    IntStream findLastEventOfDroppedJoin() {
        if (findLastEndOfJoin().findAny().isPresent()) {
            return IntStream.empty();
        }
        return IntStream.range(0, room.getLength())
                .filter(position -> room.getOrigin(room.getEvent(position))
                        .getCertificate()
                        .name()
                        .equals(removedServerName))
                .max()
                .stream()
                .filter(position -> {
                    StoredEvent event = room.getEvent(position);
                    return event.isAccepted()
                            && !event.isMerge()
                            && IntStream.of(event.getFrontierBefore(), event.getFrontierAfter())
                                    .anyMatch(frontier -> room.getState(frontier)
                                                    .getMembership(
                                                            event.getLocalBody().sender())
                                            == Membership.JOIN);
                });
    }

    /** Returns the positions of all accepted events that ended a join of a user of the server, also in a losing branch. */
    IntStream findEndsOfJoins() {
        return IntStream.range(0, room.getLength()).filter(position -> {
            StoredEvent event = room.getEvent(position);
            String userId = event.getLocalBody().stateKey();
            return userId != null
                    && event.getLocalBody().type().equals(EventTypes.MEMBER)
                    && getServerName(userId).equals(removedServerName)
                    && room.getState(event.getFrontierBefore()).getMembership(userId) == Membership.JOIN
                    && room.getState(event.getFrontierAfter()).getMembership(userId) != Membership.JOIN;
        });
    }

    /**
     * Returns the positions of the events that end the server's membership when the log is added to {@code knownEvents}
     * in order. There are none unless the server is joined in {@code knownEvents}.
     */
    IntStream findUnknownRemovals(BitSet knownEvents) {
        if (stateGraph == null) {
            stateGraph = new StateGraph(holder.getProcess().disk, room.getNumber());
        }
        int[] frontiers = knownEvents.stream()
                .map(position -> room.getEvent(position).getFrontierAfter())
                .distinct()
                .toArray();
        int frontier = stateGraph.mergeFrontiers(frontiers, frontiers.length);
        if (!isJoined(stateGraph.getState(frontier))) {
            return IntStream.empty();
        }
        IntStream.Builder removals = IntStream.builder();
        boolean wasJoined = true;
        for (int position = knownEvents.nextClearBit(0);
                position < room.getLength();
                position = knownEvents.nextClearBit(position + 1)) {
            StoredEvent event = room.getEvent(position);
            frontier = stateGraph.mergeFrontiers(new int[] {frontier, event.getFrontierAfter()}, 2);
            boolean joined = isJoined(stateGraph.getState(frontier));
            if (wasJoined && !joined) {
                removals.add(position);
            }
            wasJoined = joined;
        }
        return removals.build();
    }

    /** Returns the positions of {@code tips} and their ancestors, or null if the log lacks one of them. */
    @Nullable
    BitSet findCausalPast(List<EventId> tips) {
        return tips.isEmpty() || tips.stream().anyMatch(tip -> room.resolveReference(tip) < 0)
                ? null
                : computeCausalPast(tips.stream().mapToInt(room::resolveReference));
    }

    BitSet computeCausalPast(IntStream positions) {
        BitSet past = new BitSet();
        positions.forEach(past::set);
        for (int position = past.length() - 1; position >= 0; position = past.previousSetBit(position - 1)) {
            IntStream.of(room.getEvent(position).getParentPositions()).forEach(past::set);
        }
        return past;
    }

    /** Returns whether signatures within the past of {@code removalPosition} cover all of it beyond {@code knownEvents}. */
    boolean isProvable(int removalPosition, BitSet knownEvents) {
        BitSet missing = computeCausalPast(IntStream.of(removalPosition));
        missing.andNot(knownEvents);
        Set<EventId> coveredIds = new HashSet<>();
        for (int position = missing.length() - 1; position >= 0; position = missing.previousSetBit(position - 1)) {
            StoredEvent event = room.getEvent(position);
            if (!event.hasSignature() && !coveredIds.contains(event.getId())) {
                return false;
            }
            if (event.getSequence() > 1) {
                coveredIds.add(room.getEvent(event.getParentPositions()[0]).getId());
            }
        }
        return true;
    }

    private Stream<StateEvent> streamEndsOfJoins(RoomState state) {
        List<StateEvent> members = new ArrayList<>();
        state.forEach(members::add);
        return members.stream()
                .filter(event -> event.getType().equals(EventTypes.MEMBER))
                .flatMap(event -> Stream.iterate(event, Objects::nonNull, this::findReplacedEvent))
                .filter(event -> getStateBefore(event).getMembership(event.getStateKey()) == Membership.JOIN)
                .filter(event -> event.getMembership() != Membership.JOIN);
    }

    private boolean isJoined(RoomState state) {
        return findJoinedServers(state).contains(removedServerName);
    }

    private RoomState getStateBefore(StateEvent event) {
        return room.getState(room.getEvent(event.getPosition()).getFrontierBefore());
    }

    private @Nullable StateEvent findReplacedEvent(StateEvent event) {
        return getStateBefore(event).get(EventTypes.MEMBER, event.getStateKey());
    }
}
