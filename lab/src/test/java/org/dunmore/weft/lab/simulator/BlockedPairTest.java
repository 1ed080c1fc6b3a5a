package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Test;

/** The camps b and c reach the hub a, but not each other. Times are simulated. */
class BlockedPairTest {
    @Test
    void blockedPairsAreDialedRarelyAndFoundOnceTheyWork() {
        TreeFixture fixture = new TreeFixture("abbcc");
        List.of("ab", "ac", "bc").forEach(sitePair -> fixture.addLink(sitePair, 1_000_000, 600));
        Simulation simulation = fixture.startServers().simulation;
        List<SimulatedServer> camps = fixture.selectSites("bc");
        RoomId sharedRoomId = simulation.createRoom(simulation.getServers());
        RoomId campRoomId = simulation.createRoom(camps);
        fixture.cutSites("b", "c");
        sendMessages(fixture, sharedRoomId, 90);
        long formerDialCount = fixture.network.countDials(camps, camps);

        sendMessages(fixture, sharedRoomId, 60);

        // Each of the 8 ordered pairs may be dialed once in 10 s.
        assertThat(fixture.network.countDials(camps, camps) - formerDialCount).isBetween(8L, 48L);
        fixture.network.healNetwork();
        assertThat(fixture.exchangeMessages(campRoomId, 1, 2, 3, 4)).isLessThan(25_000);
    }

    private static void sendMessages(TreeFixture fixture, RoomId roomId, int durationSeconds) {
        for (int second = 0; second < durationSeconds; second += 2) {
            fixture.sendMessages(roomId, 0, 1, 2, 3, 4);
            fixture.simulation.runFor(2000);
        }
    }
}
