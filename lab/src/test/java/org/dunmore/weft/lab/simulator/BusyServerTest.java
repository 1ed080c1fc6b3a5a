package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

/** The checks on the rooms' trees must not add much to the load of a busy server. Times are simulated. */
class BusyServerTest {
    private static final int ROOM_COUNT = 60;
    private static final int SECOND_COUNT = 30;
    private static final int PAUSE_COUNT = 60;

    /** Each room has one lazy link, whose two ends would each announce once a second. */
    @Test
    void manyActiveRoomsAnnounceLessOften() {
        Simulation simulation = new Simulation(1, 3);
        simulation.startServers();
        List<Fixture> rooms = IntStream.range(0, ROOM_COUNT)
                .mapToObj(_ -> new Fixture(simulation, simulation.createRoom(simulation.getServers())))
                .toList();
        simulation.runFor(10_000);
        AtomicInteger announceCount = countMessages(simulation, Message.Announce.class);

        for (int second = 0; second < SECOND_COUNT; second++) {
            long endMillis = simulation.getNowMillis() + 1000;
            rooms.forEach(room -> room.sendMessage(0));
            simulation.runFor(endMillis - simulation.getNowMillis());
        }

        int activeLinkSeconds = 2 * ROOM_COUNT * SECOND_COUNT;
        assertThat(announceCount.get()).isBetween(activeLinkSeconds / 4, activeLinkSeconds * 3 / 4);
    }

    /** A relay that is paused for 2.2 s at a time delivers late, but before any connection times out. */
    @Test
    void fetchesAroundSlowRelayBecomeRare() {
        Simulation simulation = new Simulation(1, 6);
        simulation.startServers();
        List<Fixture> rooms = IntStream.range(0, ROOM_COUNT / 3)
                .mapToObj(_ -> new Fixture(simulation, simulation.createRoom(simulation.getServers())))
                .toList();
        simulation.runFor(10_000);
        AtomicInteger subscribeCount = countMessages(simulation, Message.Subscribe.class);

        for (int round = 0; round < PAUSE_COUNT; round++) {
            simulation.getServer(1).getProcess().setPaused(true);
            long endMillis = simulation.getNowMillis() + 2200;
            rooms.forEach(room -> room.sendMessages(0, 40));
            simulation.runFor(endMillis - simulation.getNowMillis());
            simulation.getServer(1).getProcess().setPaused(false);
            simulation.runFor(300);
        }

        // Each fetch, and each restart that it causes, is a subscription. Without a budget there are about 350.
        assertThat(subscribeCount.get()).isLessThan(250);
        rooms.forEach(room -> simulation.awaitConvergence(room.roomId(), simulation.getServers()));
    }

    private static AtomicInteger countMessages(Simulation simulation, Class<? extends Message> type) {
        AtomicInteger count = new AtomicInteger();
        simulation.addFrameListener(
                (_, _, frame) -> count.addAndGet(type.isInstance(MessageCodec.decode(frame)) ? 1 : 0));
        return count;
    }
}
