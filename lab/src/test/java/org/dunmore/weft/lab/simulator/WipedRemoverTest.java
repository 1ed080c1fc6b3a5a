package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An event of server 0 drops the join of server 2 in a merge. Server 0 loses its disk and key before server 2 is told. */
class WipedRemoverTest {
    enum Change {
        JOIN_RULE,
        DEMOTION_OF_INVITER,
        BAN_OF_INVITER
    }

    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture = Fixture.createFixture(simulation, 2);
    private final RoomId roomId = fixture.roomId();
    private final SimulatedUser creator = fixture.getUser(0);
    private final SimulatedUser inviter = fixture.getServer(1).getUser("inviter");

    @ParameterizedTest
    @EnumSource
    void serverLearnsOfItsDroppedJoin(Change change) {
        simulation.awaitResult(inviter.joinRoom(roomId));
        if (change != Change.JOIN_RULE) {
            fixture.setJoinRule("invite");
        }
        fixture.awaitConvergence(0, 1);
        fixture.splitNetwork(0);
        simulation.awaitResult(applyChange(change));
        fixture.sendMessage(0);
        if (change != Change.JOIN_RULE) {
            simulation.awaitResult(inviter.setMembership(roomId, fixture.getUser(2), "invite"));
        }
        simulation.awaitResult(fixture.getUser(2).joinRoom(roomId, fixture.getServer(1)));
        fixture.awaitConvergence(1, 2);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(2);
        fixture.awaitConvergence(0, 1);
        assertThat(fixture.getRoom(1).getServers().isJoined(fixture.getServer(2).getName()))
                .isFalse();
        fixture.restartServer(0, server -> {
            server.wipeDisk();
            server.replaceKey();
        });
        simulation.runFor(10_000);

        fixture.getNetwork().healNetwork();

        simulation.runUntil(
                () -> !fixture.getServer(2).isJoined(roomId),
                Simulation.CONVERGENCE_MILLIS,
                () -> "server 2 regards itself as joined");
    }

    private CompletableFuture<EventId> applyChange(Change change) {
        return switch (change) {
            case JOIN_RULE ->
                creator.sendEvents(
                        roomId, List.of(creator.createBody(EventTypes.JOIN_RULES, "", "{\"join_rule\":\"invite\"}")));
            case DEMOTION_OF_INVITER -> creator.setPowerLevels(roomId, Map.of(inviter, -1));
            case BAN_OF_INVITER -> creator.setMembership(roomId, inviter, "ban");
        };
    }
}
