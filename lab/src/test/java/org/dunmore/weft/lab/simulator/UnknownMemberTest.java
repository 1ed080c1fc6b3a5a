package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 leaves rooms in a split, so it never learns that server 2 has joined them meanwhile. */
class UnknownMemberTest {
    private static final int ROOM_COUNT = 8;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void departedServerThrottlesNoNewMember(long seed) {
        Simulation simulation = new Simulation(seed, 3);
        Fixture fixture = Fixture.createFixture(simulation, 3);
        List<RoomId> roomIds = Stream.generate(() -> simulation.createRoom(simulation.selectServers(0, 1)))
                .limit(ROOM_COUNT)
                .toList();
        fixture.splitNetwork(1);
        for (RoomId roomId : roomIds) {
            simulation.awaitResult(fixture.getUser(1).leaveRoom(roomId));
            simulation.awaitResult(fixture.getUser(2).joinRoom(roomId, fixture.getServer(0)));
            simulation.awaitResult(fixture.getUser(2).sendMessage(roomId));
        }
        simulation.runFor(8000);

        fixture.getNetwork().healNetwork();

        for (int second = 0; second < 120; second++) {
            simulation.runFor(1000);
            assertThat(fixture.getServer(1).getNode().getPeerStatuses())
                    .allSatisfy(status -> assertThat(status.throttleEvidence()).isEmpty());
        }
    }
}
