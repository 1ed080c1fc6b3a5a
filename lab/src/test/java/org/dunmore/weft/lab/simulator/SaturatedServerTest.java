package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

/** How a server that is short of CPU time divides and saves it. Times are simulated. */
class SaturatedServerTest {
    @Test
    void gapKeepsItsShareBesideManyBusyPeers() {
        int peerCount = 8;
        int messageCount = 400;
        Simulation simulation = new Simulation(1, peerCount + 2);
        simulation.disableEventChecks();
        Fixture gapRoom = Fixture.createFixture(simulation, 2);
        SimulatedServer receiver = simulation.getServer(0);
        List<Fixture> liveRooms = IntStream.range(0, 4 * peerCount)
                .mapToObj(index -> List.of(receiver, simulation.getServer(2 + index % peerCount)))
                .map(members -> new Fixture(simulation, simulation.createRoom(members)))
                .toList();
        simulation.runFor(10_000);
        int startCount = countEvents(liveRooms);

        receiver.getProcess().setPaused(true);
        for (int round = 0; round < messageCount / 4; round++) {
            for (int index = 0; index < liveRooms.size(); index++) {
                Fixture room = liveRooms.get(index);
                var _ = room.getUser(2 + index % peerCount).sendMessages(room.roomId(), 1, 50);
            }
            simulation.runFor(12);
        }
        EventId lastGapId = gapRoom.sendMessages(1, 12_000);
        receiver.setSliceMillis(5);
        receiver.getProcess().setPaused(false);
        gapRoom.awaitEvent(0, lastGapId);

        // With an equal share for each peer, nearly all live events would precede the end of the gap.
        int liveCount = peerCount * messageCount;
        assertThat(countEvents(liveRooms) - startCount).isBetween(liveCount / 50, liveCount / 2);
    }

    @Test
    void longSendIntervalStartsNoTrials() {
        Fixture fixture = Fixture.createFixture(24);
        Simulation simulation = fixture.simulation();
        simulation.runFor(60_000);
        simulation.getServers().forEach(server -> server.getProcess().getNode().setSendIntervalMillis(500));
        List<Long> subscribeTimes = recordSendTimes(simulation, Message.Subscribe.class);
        for (int index = 0; index < 300; index++) {
            fixture.sendMessage(index % 24);
            simulation.runFor(100);
        }
        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());
        assertThat(subscribeTimes).isEmpty();
    }

    @Test
    void announcementsOfAllRoomsShareTicks() {
        Simulation simulation = new Simulation(1, 4);
        simulation.startServers();
        List<Fixture> rooms = IntStream.range(0, 20)
                .mapToObj(_ -> new Fixture(simulation, simulation.createRoom(simulation.getServers())))
                .toList();
        simulation.runFor(10_000);
        List<Long> announceTimes = recordSendTimes(simulation, Message.Announce.class);
        long startMillis = simulation.getNowMillis();
        for (int index = 0; index < 1000; index++) {
            rooms.get(index % rooms.size()).sendMessage(index % 3);
            simulation.runFor(13);
        }
        int tickCount = (int) ((simulation.getNowMillis() - startMillis) / Scheduler.TICK_MILLIS);
        assertThat(announceTimes).hasSizeGreaterThan(8 * tickCount);
        assertThat(Set.copyOf(announceTimes).size()).isLessThanOrEqualTo(4 * (tickCount + 1));
    }

    private static int countEvents(List<Fixture> rooms) {
        return rooms.stream().mapToInt(room -> room.getRoom(0).getLength()).sum();
    }

    private static List<Long> recordSendTimes(Simulation simulation, Class<? extends Message> type) {
        List<Long> times = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (type.isInstance(MessageCodec.decode(frame))) {
                times.add(simulation.getNowMillis());
            }
        });
        return times;
    }
}
