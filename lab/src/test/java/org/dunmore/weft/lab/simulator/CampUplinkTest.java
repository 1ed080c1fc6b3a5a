package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.LogMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a camp keeps off its uplink. Servers 0 to 7 are at the hub, and servers 8 and 9 are two camps. */
class CampUplinkTest {
    private static final int TEXT_LENGTH = 500;

    private final TreeFixture fixture = new TreeFixture("hhhhhhhhxy");
    private final Simulation simulation = fixture.simulation;
    private final List<SimulatedServer> hub = fixture.selectSites("h");
    private final SimulatedServer camp = simulation.getServer(8);
    private long sentPackBytes;

    CampUplinkTest() {
        fixture.addLink("hy", 2_000_000, 700).addLink("xy", 2_000_000, 100);
        fixture.network.addOneWayLink(hub, List.of(camp), 2_000_000, 600, 0);
        fixture.network.addOneWayLink(List.of(camp), hub, 64_000, 600, 0);
        Fixture.rewriteMessages(camp, message -> {
            sentPackBytes += message instanceof Message.PackChunk chunk ? chunk.bytes().length : 0;
            return message;
        });
    }

    /** The camps keep their connection in the split, so one is the other's parent when the hub returns. */
    @Test
    void campDoesNotRelayTheGapOfTheHub() {
        RoomId roomId = fixture.startServers().createRankedRoom(0, 8, 9);
        fixture.cutSites("h", "xy");
        fixture.exchangeMessages(roomId, 8, 9);
        simulation.runFor(60_000);
        assertThat(fixture.getParents(roomId)).containsEntry(9, 8);
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 20_000, TEXT_LENGTH));
        sentPackBytes = 0;

        fixture.network.healNetwork();
        simulation.awaitConvergence(roomId, simulation.selectServers(0, 8, 9));

        assertThat(sentPackBytes).isLessThan(20_000L * TEXT_LENGTH / 10);
    }

    /** A paused server accepts TCP connections, so each dial to the hub lasts until its handshake times out. */
    @ParameterizedTest
    @CsvSource({"0, 6000", "3000, 11000"})
    void campsDoNotWaitForTheHandshakeTimeoutsOfAPausedHub(int pauseDelayMillis, long maxConvergenceMillis) {
        RoomId roomId = fixture.startServers().createRankedRoom(0, 8, 9);
        for (SimulatedServer member : hub.subList(1, hub.size())) {
            simulation.awaitResult(simulation.getUser(member.getIndex()).joinRoom(roomId, hub.getFirst()));
        }
        simulation.runFor(60_000);
        fixture.cutSites("h", "xy");
        fixture.cutSites("x", "y");
        fixture.sendMessages(roomId, 8, 9);
        simulation.runFor(8000);

        fixture.network.healNetwork();
        simulation.runFor(pauseDelayMillis);
        hub.forEach(server -> server.getProcess().setPaused(true));

        assertThat(fixture.exchangeMessages(roomId, 8, 9)).isLessThan(maxConvergenceMillis);
    }

    @Test
    void hubThatFallsSilentInAHealDelaysCampsNoLongerThanOneThatWasSilentBefore() {
        campsDoNotWaitForTheHandshakeTimeoutsOfAPausedHub(3000, 6000);
    }

    /** Server 0 is the parent of both camps in one room, and withholds. Server 1 sends each camp a gap of 150 s in another. */
    @Test
    void campsPassAWithholdingParentWhileTheyReceiveGaps() {
        TreeFixture attacked = new TreeFixture("Hhhhhhhhxy")
                .addLink("hx", 256_000, 600)
                .addLink("hy", 256_000, 600)
                .addLink("xy", 2_000_000, 700)
                .startServers();
        Simulation attackedSimulation = attacked.simulation;
        SimulatedServer sender = attackedSimulation.getServer(8);
        SimulatedServer receiver = attackedSimulation.getServer(9);
        RoomId roomId = attacked.createRankedRoom(0, 8, 9);
        for (RoomId gapRoomId : List.of(attacked.createRankedRoom(1, 8), attacked.createRankedRoom(1, 9))) {
            attackedSimulation.awaitResult(attackedSimulation.getUser(1).sendMessages(gapRoomId, 15_000, TEXT_LENGTH));
        }
        attackedSimulation.runFor(15_000);
        attacked.startAttack(roomId);
        sender.getProcess().resetConnections(receiver);
        receiver.getProcess().resetConnections(sender);

        EventId eventId =
                attackedSimulation.awaitResult(attackedSimulation.getUser(8).sendMessage(roomId));

        attackedSimulation.runUntil(
                () -> receiver.hasEvent(roomId, eventId),
                Simulation.CONVERGENCE_MILLIS,
                () -> "the message is missing");
    }

    /** TCP would send whatever the socket has taken ahead of the smallest gap, and without a grant. */
    @Test
    void eventsOfAShortCutWaitForGrants() {
        RoomId roomId = fixture.startServers().createRankedRoom(0, 8);
        fixture.cutSites("h", "x");
        sentPackBytes = 0;
        for (int index = 0; index < 40; index++) {
            simulation.awaitResult(simulation.getUser(8).sendMessages(roomId, 1, TEXT_LENGTH));
            simulation.runFor(50);
        }

        assertThat(sentPackBytes).isBetween(1L, 8000L);
        fixture.network.healNetwork();
        simulation.awaitConvergence(roomId, simulation.selectServers(0, 8));
    }

    /** The writes wait for a short cut and then for the gap, in all for longer than a silent replica may take. */
    @Test
    void serverLogKeepsItsReplicasWhileAGapFillsTheUplink() {
        simulation.enableServerLogs();
        RoomId roomId = fixture.startServers().createRankedRoom(0, 8);
        LogOwner owner = new LogOwner(simulation, camp);
        owner.putRows(0, 1, "first");
        owner.awaitReplication(30_000);
        List<SimulatedServer> holders = owner.listHolders();
        EventId lastId = simulation.awaitResult(simulation.getUser(8).sendMessages(roomId, 3000, TEXT_LENGTH));
        simulation.runFor(5000);
        Set<SimulatedServer> recipients = new HashSet<>();
        simulation.addFrameListener((source, target, frame) -> {
            if (source.equals(camp) && MessageCodec.decode(frame) instanceof Message.ServerLog(LogMessage.Write _)) {
                recipients.add(target);
            }
        });

        fixture.cutSites("h", "xy");
        fixture.cutSites("x", "y");
        owner.putRows(1, 1000, "value");
        simulation.runFor(12_000);
        fixture.network.healNetwork();
        simulation.runUntil(() -> hub.getFirst().hasEvent(roomId, lastId), 200_000, () -> "the hub lacks the gap");
        owner.awaitReplication(120_000);

        assertThat(recipients).containsExactlyInAnyOrderElementsOf(holders);
    }
}
