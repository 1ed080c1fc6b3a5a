package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 reopens the room that server 0 has left, loses its join, and gets it back from server 2 in one pack. */
class RestoredReopenerTest {
    private final Simulation simulation = new Simulation(1, 4);
    private final Fixture fixture = Fixture.createFixture(simulation, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterInviteeMeetsTheReopener(boolean replacesKey) {
        restoreReopener(replacesKey);
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        simulation.awaitResult(fixture.getUser(3).joinRoom(fixture.roomId(), fixture.getServer(0)));

        fixture.awaitConvergence(1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bundleForTheLastServerIsComplete(boolean replacesKey) {
        EventId joinId = restoreReopener(replacesKey);

        List<byte[]> chunks = BundleTransport.exportBundle(fixture, 1, 0, false);

        assertThat(BundleTransport.importBundle(fixture, 0, chunks).incompleteRooms())
                .isEmpty();
        assertThat(fixture.hasEvent(0, joinId)).isTrue();
    }

    private EventId restoreReopener(boolean replacesKey) {
        fixture.setJoinRule("invite");
        fixture.setMembership(0, 1, "invite");
        fixture.setMembership(0, 3, "invite");
        fixture.setMembership(0, 0, "leave");
        simulation.runFor(10_000);
        IntStream.range(0, 3).forEach(fixture::splitNetwork);
        BundleTransport.exchangeBundles(fixture, 0, 1);
        SimulatedServer.Snapshot backup = fixture.getServer(1).takeSnapshot();
        EventId joinId = simulation.awaitResult(fixture.getUser(1).joinRoom(fixture.roomId()));
        fixture.setMembership(1, 2, "invite");
        BundleTransport.exchangeBundles(fixture, 1, 2);
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId()));
        fixture.restartServer(1, server -> {
            server.restoreBackup(backup);
            if (replacesKey) {
                server.replaceKey();
            }
        });
        BundleTransport.exchangeBundles(fixture, 1, 2);
        assertThat(fixture.hasEvent(1, joinId)).isTrue();
        return joinId;
    }
}
