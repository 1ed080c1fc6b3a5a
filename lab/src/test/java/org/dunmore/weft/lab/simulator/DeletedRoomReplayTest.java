package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Outdated data of other servers returns nothing of a room that server 1 has deleted as forgotten. */
class DeletedRoomReplayTest {
    private final Simulation simulation = new Simulation(1, 3);

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "0, false", "0, true"})
    void lateBundleStoresNoErasedText(int removerIndex, boolean followsRemoval) {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        EventId targetId = fixture.sendMessage(0);
        fixture.awaitEvent(1, targetId);
        List<byte[]> bundle = BundleTransport.exportBundle(fixture, 0, 1, true);
        fixture.awaitEvent(0, fixture.setMembership(removerIndex, 1, "leave"));
        simulation.runFor(10_000);
        if (followsRemoval) {
            bundle = BundleTransport.exportBundle(fixture, 0, 1, true);
        }
        fixture.redactEvent(0, targetId);
        simulation.runUntil(() -> fixture.isErased(1, targetId), 120_000, () -> "server 1 keeps the text");
        deleteRoom(fixture);
        fixture.splitNetwork(1);

        BundleTransport.importBundle(fixture, 1, bundle);
        simulation.runFor(10_000);

        assertThat(fixture.hasEvent(1, targetId) && !fixture.isErased(1, targetId))
                .as("the erased text is stored")
                .isFalse();
    }

    @Test
    void acceptedInviteIsNotPendingAgain() {
        Fixture fixture = Fixture.createFixture(simulation, 1);
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitConvergence(0, 2);
        fixture.setMembership(0, 1, "invite");
        simulation.runUntil(() -> !fixture.listInviteIds(1).isEmpty(), 60_000, () -> "server 1 lacks the invite");
        fixture.awaitConvergence(0, 2);
        fixture.splitNetwork(0);
        fixture.setMembership(0, 0, "leave");
        simulation.awaitResult(fixture.getUser(1).joinRoom(fixture.roomId(), fixture.getServer(2)));
        // The members store the leave before the heal, so server 0 never gets the join.
        BundleTransport.importBundle(fixture, 2, BundleTransport.exportBundle(fixture, 0, 2, false));
        fixture.awaitConvergence(1, 2);
        fixture.getNetwork().healNetwork();
        simulation.runFor(60_000);
        leaveAndDelete(fixture);

        // A second room connects the servers, and a new connection starts a pull of invites.
        simulation.createRoom(simulation.getServers());
        fixture.restartServer(0, _ -> {});
        simulation.runFor(120_000);

        assertThat(fixture.listInviteIds(1)).as("pending invites").isEqualTo(List.of());
    }

    private void leaveAndDelete(Fixture fixture) {
        fixture.setMembership(1, 1, "leave");
        deleteRoom(fixture);
    }

    private void deleteRoom(Fixture fixture) {
        Room copy = fixture.getRoom(1);
        fixture.getServer(1).getNode().startDeletingRooms(copy::equals);
        simulation.runUntil(copy::isDeleted, 600_000, () -> "server 1 keeps its copy");
    }
}
