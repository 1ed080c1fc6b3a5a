package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The order of rooms on a camp's link of 128 kbit/s. The camp schedules both directions. Thirty quiet rooms have gaps of 30 kB,
 * which take a minute, and the room under test has the longest gap, of 90 kB.
 */
class LinkOrderTest {
    private static final int HUB_SIZE = 4;
    private static final int QUIET_ROOM_COUNT = 30;
    private static final int TEXT_LENGTH = 500;
    private static final int QUIET_MESSAGE_COUNT = 100;

    private final TreeFixture fixture = new TreeFixture("h".repeat(HUB_SIZE) + "x")
            .addLink("hx", 128_000, 600)
            .startServers();
    private final Simulation simulation = fixture.simulation;

    /** Two servers, a room that the test measures, and its rivals. */
    private record Split(SimulatedUser writer, SimulatedServer reader, RoomId roomId, List<RoomId> quietRoomIds) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roomWithANewMessagePrecedesShorterGaps(boolean campWrites) {
        Split split = createSplit(campWrites);
        fixture.network.healNetwork();
        simulation.runFor(10_000);

        EventId eventId = simulation.awaitResult(split.writer.sendMessage(split.roomId));

        simulation.runUntil(() -> split.reader.hasEvent(split.roomId, eventId), 15_000, () -> "the message is missing");
        assertThat(countConvergedRooms(split)).isLessThan(QUIET_ROOM_COUNT / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void urgentRoomIsFirstAndLeavesHalfOfTheLink(boolean campWrites) {
        Split split = createSplit(campWrites);
        simulation.awaitResult(split.writer.sendMessages(split.roomId, 6 * QUIET_MESSAGE_COUNT, TEXT_LENGTH));
        EventId eventId = simulation.awaitResult(split.writer.sendEvents(
                split.roomId,
                List.of(split.writer.createBody(
                        "m.room.message",
                        null,
                        "{\"body\":\"Evacuate\",\"msgtype\":\"m.text\",\"org.dunmore.weft.urgent\":true}"))));
        simulation.runFor(60_000);

        fixture.network.healNetwork();

        // The room's 270 kB take 17 s of the link. As many bytes of the quiet rooms are nine of them.
        simulation.runUntil(() -> split.reader.hasEvent(split.roomId, eventId), 55_000, () -> "the message is missing");
        assertThat(countConvergedRooms(split)).isBetween(4L, 14L);
    }

    private Split createSplit(boolean campWrites) {
        SimulatedServer camp = simulation.getServer(HUB_SIZE);
        SimulatedServer hub = simulation.getServer(0);
        SimulatedUser writer = simulation.getUser(campWrites ? HUB_SIZE : 0);
        SimulatedServer reader = campWrites ? hub : camp;
        List<SimulatedServer> members = List.of(writer.server(), reader);
        RoomId roomId = simulation.createRoom(members);
        List<RoomId> quietRoomIds = Stream.generate(() -> simulation.createRoom(members))
                .limit(QUIET_ROOM_COUNT)
                .toList();
        fixture.cutSites("h", "x");
        simulation.awaitResult(writer.sendMessages(roomId, 3 * QUIET_MESSAGE_COUNT, TEXT_LENGTH));
        for (RoomId quietRoomId : quietRoomIds) {
            simulation.awaitResult(writer.sendMessages(quietRoomId, QUIET_MESSAGE_COUNT, TEXT_LENGTH));
        }
        simulation.runFor(120_000);
        return new Split(writer, reader, roomId, quietRoomIds);
    }

    private long countConvergedRooms(Split split) {
        return split.quietRoomIds.stream()
                .filter(roomId -> simulation.hasConverged(roomId, List.of(split.writer.server(), split.reader)))
                .count();
    }
}
