package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

/** For how long a room waits behind the gaps of other rooms before it is fetched from a second source. */
class QueuedRoomTest {
    private static final int TEXT_LENGTH = 500;

    /** A letter has 4.7 bits. */
    private static final int EVENT_BYTES = 310;

    /** Both servers of the camp hold all gaps, which take 190 s of its uplink. Each hub server can fetch from either. */
    @Test
    void queuedRoomsLeaveAThinUplinkOnce() {
        int roomCount = 60;
        int messageCount = 40;
        TreeFixture fixture =
                new TreeFixture("hhhhxx").addLink("hx", 32_000, 600).startServers();
        Simulation simulation = fixture.simulation;
        List<SimulatedServer> servers = simulation.getServers();
        List<RoomId> roomIds = Stream.generate(() -> simulation.createRoom(servers))
                .limit(roomCount)
                .toList();
        simulation.runFor(60_000);
        fixture.cutSites("h", "x");
        simulation.runFor(60_000);
        for (RoomId roomId : roomIds) {
            simulation.awaitResult(simulation.getUser(4).sendMessages(roomId, messageCount, TEXT_LENGTH));
        }
        simulation.runFor(10_000);
        AtomicLong uploadedBytes = new AtomicLong();
        List<SimulatedServer> camp = fixture.selectSites("x");
        simulation.addFrameListener((source, target, frame) -> {
            if (camp.contains(source)
                    && !camp.contains(target)
                    && MessageCodec.decode(frame) instanceof Message.PackChunk chunk) {
                uploadedBytes.addAndGet(chunk.bytes().length);
            }
        });

        fixture.network.healNetwork();
        simulation.runUntil(
                () -> roomIds.stream().allMatch(roomId -> simulation.hasConverged(roomId, servers)),
                600_000,
                () -> "a room's gap is missing");

        assertThat(uploadedBytes.get()).isLessThan(11L * roomCount * messageCount * EVENT_BYTES / 10);
    }

    /** Server 0 is the parent of both others. It reports a gap that it never sends, and keeps writing in another room. */
    @Test
    void validEventsOfAnotherRoomDoNotLetASourceWithhold() {
        TreeFixture fixture = new TreeFixture("abc")
                .addLink("ab", 2_000_000, 100)
                .addLink("ac", 2_000_000, 100)
                .addLink("bc", 2_000_000, 600);
        Simulation simulation = fixture.simulation;
        SimulatedServer receiver = simulation.getServer(2);
        AtomicReference<RoomId> withheldRoomId = new AtomicReference<>();
        Set<Integer> withheldStreamIds = new HashSet<>();
        Fixture.rewriteMessages(simulation.getServer(0), message -> {
            RoomId roomId = withheldRoomId.get();
            boolean withheld = roomId != null
                    && switch (message) {
                        case Message.PackChunk chunk -> withheldStreamIds.contains(chunk.streamId());
                        case Message.Announce announce -> announce.roomId().equals(roomId);
                        default -> false;
                    };
            return withheld ? new Message.Backlog(roomId, 500, true) : message;
        });
        RoomId floodedRoomId = fixture.startServers().createRankedRoom(0, 2);
        simulation.addFrameListener((source, _, frame) -> {
            if (source.equals(receiver)
                    && MessageCodec.decode(frame) instanceof Message.Subscribe subscribe
                    && !subscribe.roomId().equals(floodedRoomId)) {
                withheldStreamIds.add(subscribe.streamId());
            }
        });
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        withheldRoomId.set(roomId);
        simulation.repeatAction(3000, () -> {
            var _ = simulation.getUser(0).sendMessages(floodedRoomId, 1000, TEXT_LENGTH);
        });

        EventId eventId = simulation.awaitResult(simulation.getUser(1).sendMessage(roomId));
        long deliveryMillis = simulation.runUntil(
                () -> receiver.hasEvent(roomId, eventId),
                Simulation.CONVERGENCE_MILLIS,
                () -> "the message is missing");

        assertThat(deliveryMillis)
                .as("the delay by the report and by the other room")
                .isGreaterThan(20_000);
    }
}
