package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.salvage.SalvagedEvents;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores and rebuilds of histories with events that have no sender. Servers 0 and 1 are members. */
class SalvageTest {
    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture = Fixture.createFixture(simulation, 2);

    @ParameterizedTest
    @CsvSource({
        "0, false, false",
        "0, false, true",
        "1, false, false",
        "1, false, true",
        "0, true, false",
        "0, true, true"
    })
    void eventsAfterAnErasureEventReturnInASplit(int authorIndex, boolean isDecline, boolean restoresBackup) {
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        if (isDecline) {
            fixture.setMembership(authorIndex, 2, "invite");
            simulation.runFor(5000);
            fixture.getUser(2).declineInvite(fixture.roomId());
        } else {
            fixture.redactEvent(authorIndex, fixture.sendMessage(authorIndex));
        }
        awaitErasureEvent(0, authorIndex);
        fixture.awaitEvent(0, fixture.sendMessage(1));
        fixture.splitNetwork(0);
        fixture.sendMessage(0);
        fixture.setMembership(0, 1, "ban");
        List<EventId> expectedIds = fixture.listEventIds(0);

        fixture.restartServer(
                0, restoresBackup ? server -> restoreOverData(server, backup) : SalvageTest::rebuildStore);
        simulation.runFor(5000);

        assertThat(fixture.listEventIds(0)).containsAll(expectedIds);
    }

    @Test
    void erasureEventWithAnUnreadableParentKeepsItsId() {
        fixture.awaitEvent(1, fixture.setMembership(0, 2, "invite"));
        simulation.runFor(5000);
        fixture.splitNetwork(1);
        fixture.getUser(2).declineInvite(fixture.roomId());
        int position = awaitErasureEvent(0, 0);
        assertThat(fixture.hasEvent(1, fixture.getRoom(0).getEvent(position).getId()))
                .isFalse();
        fixture.sendMessage(0);
        List<EventId> expectedIds = fixture.listEventIds(0);
        deleteEventRow(0, position - 1);

        fixture.restartServer(0, SalvageTest::rebuildStore);
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.listEventIds(0)).containsAll(expectedIds);
    }

    /** Release 0.4.0 moved its own erasure events to a substitute room ID once it regarded the gap as final. */
    @Test
    void erasureEventUnderASubstituteRoomIdReturns() {
        fixture.splitNetwork(0);
        fixture.redactEvent(0, fixture.sendMessage(0));
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        EventId erasureId = fixture.getRoom(0).getEvent(awaitErasureEvent(0, 0)).getId();
        MemoryStore salvaged = new MemoryStore();
        SalvagedEvents.salvageEvents(getDisk(0), salvaged, fixture.getServer(0).getIdentity(), 0, (_, _) -> {});
        List<SalvagedEvent> keptEvents = salvaged.listKeys(Table.SALVAGED_EVENTS.createKey()).stream()
                .flatMap(key -> SalvagedEvents.readChunk(salvaged, key).stream())
                .filter(event -> event.event().id().equals(erasureId))
                .toList();

        fixture.restartServer(0, server -> server.restoreBackup(backup));
        SalvagedEvents.appendChunk(getDisk(0), new RoomId(erasureId), keptEvents);
        fixture.sendMessage(0);
        fixture.restartServer(0, _ -> {});
        simulation.runFor(5000);

        assertThat(fixture.hasEvent(0, erasureId)).isTrue();
        assertThat(getDisk(0).listKeys(Table.SALVAGED_EVENTS.createKey())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serverWithADroppedJoinRecoversTheRoomAfterItsErasureEvent(boolean isWiped) {
        fixture.splitNetwork(0);
        EventId redactedId = fixture.sendMessage(0);
        fixture.setMembership(0, 2, "ban");
        fixture.redactEvent(0, redactedId);
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(1)));
        simulation.runFor(5000);
        EventId gapId = fixture.sendMessage(1);
        fixture.awaitEvent(2, gapId);
        EventId messageId = fixture.sendMessage(2);
        fixture.awaitEvent(1, messageId);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        fixture.getNetwork().healNetwork();
        awaitErasureEvent(0, 2);
        awaitErasureEvent(1, 2);
        simulation.runFor(5000);
        if (!isWiped) {
            deleteEventRow(2, fixture.getRoom(2).findPosition(gapId));
        }

        fixture.restartServer(2, isWiped ? SimulatedServer::wipeDisk : SalvageTest::rebuildStore);
        simulation.runFor(2 * Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.hasEvent(2, messageId)).isTrue();
        assertThat(fixture.getServer(2).isJoined(fixture.roomId())).isFalse();
        Room room = fixture.getRoom(0);
        assertThat(IntStream.range(0, room.getLength()).mapToObj(room::getEvent))
                .filteredOn(event -> event.getSender().equals(fixture.getUser(2).id()))
                .hasSize(2);
    }

    private static void restoreOverData(SimulatedServer server, SimulatedServer.Snapshot backup) {
        SimulatedServer.Snapshot replaced = server.takeSnapshot();
        server.restoreBackup(backup);
        server.salvageEvents(replaced);
    }

    static void rebuildStore(SimulatedServer server) {
        SimulatedServer.Snapshot replaced = server.takeSnapshot();
        server.wipeDisk();
        server.restoreBackup(server.takeSnapshot());
        server.salvageEvents(replaced);
    }

    private KeyValueStore getDisk(int index) {
        return fixture.getServer(index).getProcess().disk;
    }

    /** Deletes the stored append that starts at {@code position}, and waits for the commit. */
    private void deleteEventRow(int index, int position) {
        byte[] key = Table.TAIL_ROWS.createKey(fixture.getRoom(index).getNumber(), position);
        assertThat(getDisk(index).get(key)).isNotNull();
        getDisk(index).delete(key);
        simulation.awaitResult(fixture.getUser(index).createRoom("invite"));
    }

    /** Returns the position of the first erasure event of server {@code originIndex} in the log of server {@code index}. */
    private int awaitErasureEvent(int index, int originIndex) {
        simulation.runUntil(
                () -> findErasureEvent(index, originIndex) >= 0,
                2 * Simulation.CONVERGENCE_MILLIS,
                () -> "server " + index + " has no erasure event of server " + originIndex);
        return findErasureEvent(index, originIndex);
    }

    private int findErasureEvent(int index, int originIndex) {
        Room room = fixture.getRoom(index);
        return IntStream.range(0, room.getLength())
                .filter(position -> room.getEvent(position).getType().equals(EventTypes.ERASURE)
                        && room.rebuildEvent(room.getEvent(position))
                                .origin()
                                .equals(fixture.getServer(originIndex)
                                        .getIdentity()
                                        .certificate()
                                        .key()))
                .findFirst()
                .orElse(-1);
    }
}
