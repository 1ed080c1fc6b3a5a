package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;

/** Checks the safety promises on honest servers. */
final class PromiseChecker {
    private record Confirmation(RoomId roomId, EventId eventId) {}

    private final Map<SimulatedServer, List<Confirmation>> confirmations = new HashMap<>();
    private final Map<EventId, Boolean> verdicts = new HashMap<>();
    private final Map<Room, Integer> checkedLengths = new HashMap<>();

    /** P1: a server starts with every event that it has confirmed. */
    void checkStart(ServerProcess process) {
        SimulatedServer server = process.getServer();
        for (Confirmation confirmation : confirmations.getOrDefault(server, List.of())) {
            if (!server.hasEvent(confirmation.roomId, confirmation.eventId)) {
                throw new AssertionError("P1: " + server + " lost " + confirmation);
            }
        }
    }

    /** P6: an event has one verdict. */
    void checkProcess(ServerProcess process) {
        for (Room room : process.getNode().getRooms().getRooms()) {
            for (int position = checkedLengths.getOrDefault(room, 0); position < room.getLength(); position++) {
                StoredEvent event = room.getEvent(position);
                if (verdicts.computeIfAbsent(event.getId(), _ -> event.isAccepted()) != event.isAccepted()) {
                    throw new AssertionError("P6: " + process.getServer() + " has another verdict on " + event.getId());
                }
            }
            checkedLengths.put(room, room.getLength());
        }
    }

    void checkEqualState(RoomId roomId, List<SimulatedServer> members) {
        if (members.stream()
                        .map(server ->
                                Set.copyOf(server.getRoom(roomId).getServers().getJoinedServers()))
                        .distinct()
                        .count()
                > 1) {
            throw new AssertionError("P6: joined servers differ in " + roomId);
        }
    }

    void recordConfirmation(ServerProcess process, Room room, int position) {
        confirmations
                .computeIfAbsent(process.getServer(), _ -> new ArrayList<>())
                .add(new Confirmation(room.getId(), room.getEvent(position).getId()));
    }

    void recordDiskLoss(SimulatedServer server) {
        confirmations.remove(server);
    }
}
