package org.dunmore.weft.server.client.appservice;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.config.ApplicationService;

/**
 * One service's users in one room. It records each change of whether the resolved state has a joined one, because no
 * other copy of the room has this server's order of arrival. A change whose cause precedes a recorded one is not recorded
 * again.
 *
 * <p>The resolved state is known for the end of the log, and for each event of this server, which cites all that had
 * arrived. So the periods of a log that was not observed, as after an upgrade, follow from the same rule.
 */
final class ServiceMembers {
    /** Those who have had a member event, also one that a merge has dropped. */
    final SequencedSet<String> userIds = new LinkedHashSet<>();

    private final ServerContext context;
    private final ApplicationService service;
    private final FollowedPeriods periods;
    private final Room room;
    private final StateGraph graph;

    /** The number of the room's state events that {@link #userIds} covers. */
    private int readCount;

    /** The number of them that {@link #periods} covers. */
    private int recordedCount;

    private int lastEventPosition;
    private boolean hasJoinEvent;

    ServiceMembers(ServerContext context, ApplicationService service, FollowedPeriods periods, Room room) {
        this.context = context;
        this.service = service;
        this.periods = periods;
        this.room = room;
        graph = room.getStateGraph();
    }

    /** Returns the position of the last member event of any of the users. */
    int getLastEventPosition() {
        return lastEventPosition;
    }

    boolean hasJoinEvent() {
        return hasJoinEvent;
    }

    boolean hasJoinedUser(int frontier) {
        for (String userId : userIds) {
            StateEvent member = graph.getStateEvent(frontier, EventTypes.MEMBER, userId);
            if (member != null && member.getMembership() == Membership.JOIN) {
                // The next frontier most likely has the same user.
                userIds.addFirst(userId);
                return true;
            }
        }
        return false;
    }

    void readNewEvents() {
        for (; readCount < graph.getCommittedEventCount(); readCount++) {
            StateEvent event = graph.getEvent(readCount);
            if (userIds.isEmpty()) {
                recordedCount = readCount;
            }
            if (isMemberEvent(event)) {
                userIds.add(event.getStateKey());
                lastEventPosition = event.getPosition();
                hasJoinEvent |= event.getMembership() == Membership.JOIN;
            }
        }
    }

    /** Does nothing while the room is returning after a data loss, because its recorded changes may be too. */
    void recordChanges(RoomView view) {
        RecoveryGate recovery = context.gateway().getRecovery();
        if (!recovery.isServing(room.getId()) || room.awaitsOwnEvents()) {
            return;
        }
        boolean isOpen = periods.isOpen(room);
        for (int index = recordedCount; index < readCount; index++) {
            StateEvent event = graph.getEvent(index);
            if (Identifiers.isUserOfServer(event.getSender(), context.serverName())) {
                boolean wasJoined = hasJoinedUser(event.getFrontierBefore());
                boolean isJoined = hasJoinedUser(event.getFrontierAfter());
                if ((wasJoined != isOpen || isJoined != isOpen)
                        && !periods.precedesChange(view, room.getEvent(event.getPosition()))) {
                    periods.setFollowed(room, wasJoined, findCause(wasJoined, index, event.getPosition() - 1));
                    boolean isFirstJoin = isJoined && !periods.hasChanges(room);
                    int position = isFirstJoin ? view.getMembershipStartPosition(event) : event.getPosition();
                    periods.setFollowedAfter(room, isJoined, room.getEvent(position));
                    isOpen = isJoined;
                }
                recordedCount = index + 1;
            }
        }
        boolean isJoined = hasJoinedUser(room.getCurrentFrontier());
        if (isJoined != isOpen) {
            int causePosition = findCause(isJoined, readCount, room.getLength() - 1);
            if (!periods.precedesChange(view, room.getEvent(causePosition))) {
                periods.setFollowed(room, isJoined, causePosition);
            } else if (!recovery.mayLackEvents(room.getId())) {
                // The cause of the last recorded change is lost.
                periods.setFollowed(room, isJoined);
            }
        }
        recordedCount = readCount;
    }

    /**
     * Returns the position of the state event from {@link #recordedCount} to {@code endIndex}, exclusive, that has changed
     * the resolved state to {@code isJoined}. Of several candidates it takes the one that gives the service the least.
     */
    private int findCause(boolean isJoined, int endIndex, int defaultPosition) {
        List<StateEvent> events = IntStream.range(recordedCount, endIndex)
                .mapToObj(graph::getEvent)
                .toList();
        if (events.isEmpty()) {
            return defaultPosition;
        }
        if (isJoined) {
            return events.getLast().getPosition();
        }
        Map<String, Integer> removalPositionsByUser = new HashMap<>();
        events.stream()
                .filter(event -> isMemberEvent(event) && event.getMembership() != Membership.JOIN)
                .forEach(event -> removalPositionsByUser.putIfAbsent(event.getStateKey(), event.getPosition()));
        // Without a removal, a merge has dropped the join.
        return removalPositionsByUser.values().stream()
                .max(Integer::compare)
                .orElseGet(() -> events.stream()
                        .filter(StateEvent::isPowerEvent)
                        .findFirst()
                        .orElse(events.getFirst())
                        .getPosition());
    }

    private boolean isMemberEvent(StateEvent event) {
        return event.getType().equals(EventTypes.MEMBER) && service.ownsUser(event.getStateKey(), context.serverName());
    }
}
