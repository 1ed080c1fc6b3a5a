package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;

/** P1: a redaction erases or hides another user's text only if no ban, kick or demotion of its sender contradicts it, and erases it only after the quarantine. */
final class ErasureChecker {
    /** {@code stateAncestorIds} lets a server that lacks the redaction be judged. */
    private record Redaction(EventId id, String sender, boolean hadLevel, Set<EventId> stateAncestorIds) {}

    private final Map<EventId, List<Redaction>> redactionsByTarget = new HashMap<>();
    private final Map<EventId, Long> writtenMillisByRedaction = new HashMap<>();
    private final Set<EventId> erasedIds = new HashSet<>();
    private final Set<String> hostileServerNames = new HashSet<>();

    /** Checks the first erasure of each event of an honest server, at the moment when that server signs it. */
    void watchProcess(ServerProcess process, Simulation simulation) {
        long quarantineMillis = simulation.getErasureQuarantine().toMillis();
        SimulatedServer server = process.getServer();
        if (!server.isHonest()) {
            hostileServerNames.add(server.getName());
        }
        RoomRegistry rooms = process.getNode().getRooms();
        rooms.addTypeListener(
                EventTypes.REDACTION, (room, event) -> recordRedaction(room, event, simulation.getNowMillis()));
        rooms.addErasureListener((room, position, _) -> {
            StoredEvent target = room.getEvent(position);
            if (target.getErasureProof() != null && erasedIds.add(target.getId()) && server.isHonest()) {
                checkErasure(server, room, target, simulation.getNowMillis() - quarantineMillis);
            }
        });
    }

    /** Exempts {@code eventId}, which a test erases without a redaction. */
    void exemptEvent(EventId eventId) {
        erasedIds.add(eventId);
    }

    /** Returns whether any server has stored a redaction of {@code targetId}. */
    boolean hasRedaction(EventId targetId) {
        return redactionsByTarget.containsKey(targetId);
    }

    void checkHiddenTexts(SimulatedServer server, Room room) {
        RoomView view = server.getProcess().getView(room);
        for (EventId targetId : redactionsByTarget.keySet()) {
            int position = room.findPosition(targetId);
            if (position >= 0 && room.getEvent(position).isAccepted()) {
                checkShownEvent(server, room, view.showContent(position, view.createDependencies()));
            }
        }
    }

    /** A revocation whose own sender has no concurrent one always cancels the redaction. */
    private static void checkShownEvent(SimulatedServer server, Room room, ShownEvent shown) {
        StoredEvent target = shown.event();
        StoredEvent cause = shown.redaction();
        if (cause == null || cause.getSender().equals(target.getSender())) {
            return;
        }
        Redaction redaction = describeRedaction(room, cause);
        if (!isPermitted(redaction, target)
                || streamConcurrentRevocations(room, redaction).anyMatch(event -> !hasRevokedSender(room, event))) {
            throw new AssertionError(
                    "P1: " + server + " hides " + target.getId() + " for the canceled redaction " + cause.getId());
        }
    }

    private void checkErasure(SimulatedServer server, Room room, StoredEvent target, long maxWrittenMillis) {
        boolean isOrigin = room.getOrigin(target).getCertificate().name().equals(server.getName());
        // An origin that has left cannot verify the request of a hostile top-level server.
        boolean mayBeDeceived = !room.getServers().isJoined(server.getName())
                && room.getServers().getJoinedServers().stream().anyMatch(hostileServerNames::contains);
        if (isOrigin
                && !mayBeDeceived
                && redactionsByTarget.getOrDefault(target.getId(), List.of()).stream()
                        .noneMatch(redaction -> redaction.sender.equals(target.getSender())
                                || (isPermitted(redaction, target)
                                        && writtenMillisByRedaction.getOrDefault(redaction.id, Long.MAX_VALUE)
                                                <= maxWrittenMillis
                                        && streamConcurrentRevocations(room, redaction)
                                                .findAny()
                                                .isEmpty()))) {
            throw new AssertionError("P1: " + server + " erased " + target.getId()
                    + " without an uncontested redaction whose quarantine has ended");
        }
    }

    private void recordRedaction(Room room, StoredEvent event, long nowMillis) {
        EventId targetId = Contents.findRedactedId(event.getBody());
        if (targetId != null && writtenMillisByRedaction.putIfAbsent(event.getId(), nowMillis) == null) {
            redactionsByTarget.computeIfAbsent(targetId, _ -> new ArrayList<>()).add(describeRedaction(room, event));
        }
    }

    private static Redaction describeRedaction(Room room, StoredEvent event) {
        return new Redaction(
                event.getId(),
                event.getSender(),
                room.getState(event.getFrontierBefore()).getPowerLevels().permitsRedaction(event.getSender()),
                streamStateEvents(room)
                        .filter(other -> room.getStateGraph().includesEvent(event.getFrontierBefore(), other))
                        .map(StateEvent::getId)
                        .collect(Collectors.toSet()));
    }

    private static boolean isPermitted(Redaction redaction, StoredEvent target) {
        return redaction.hadLevel
                || Identifiers.isUserOfServer(redaction.sender, Identifiers.getServerName(target.getSender()));
    }

    private static Stream<StateEvent> streamConcurrentRevocations(Room room, Redaction redaction) {
        int position = room.findPosition(redaction.id);
        return streamStateEvents(room)
                .filter(event -> !redaction.stateAncestorIds.contains(event.getId()))
                .filter(event -> isRevocation(room, event, redaction.sender, true))
                .filter(event -> position < 0
                        || !EventSet.computeCausalPast(room, event.getPosition())
                                .contains(room.getEvent(position)));
    }

    private static boolean hasRevokedSender(Room room, StateEvent event) {
        StateGraph graph = room.getStateGraph();
        return streamStateEvents(room)
                .anyMatch(other -> !other.equals(event)
                        && !graph.includesEvent(event.getFrontierBefore(), other)
                        && !graph.includesEvent(other.getFrontierBefore(), event)
                        && isRevocation(room, other, event.getSender(), false));
    }

    private static boolean isRevocation(Room room, StateEvent event, String userId, boolean isForRedaction) {
        RoomState before = room.getState(event.getFrontierBefore());
        if (event.getType().equals(EventTypes.MEMBER)) {
            Membership former = before.getMembership(userId);
            return event.getStateKey().equals(userId)
                    && (event.getMembership() == Membership.BAN
                            || (event.getMembership() == Membership.LEAVE
                                    && (former == Membership.JOIN || former == Membership.INVITE)));
        }
        PowerLevels oldLevels = before.getPowerLevels();
        PowerLevels newLevels = room.getState(room.getEvent(event.getPosition()).getFrontierAfter())
                .getPowerLevels();
        return isForRedaction
                ? (oldLevels.permitsRedaction(userId) && !newLevels.permitsRedaction(userId))
                        || (oldLevels.permitsRedactionEvent(userId) && !newLevels.permitsRedactionEvent(userId))
                : newLevels.getUserLevel(userId) < oldLevels.getUserLevel(userId);
    }

    private static Stream<StateEvent> streamStateEvents(Room room) {
        StateGraph graph = room.getStateGraph();
        return IntStream.range(0, graph.getCommittedEventCount()).mapToObj(graph::getEvent);
    }
}
