package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connected members converge in silent rooms, whatever became of an announcement. */
class LostAnnouncementTest {
    private static final int ROOM_COUNT = 12;

    @Test
    void stalledDiskCausesNoSuspensionAndStrandsNoMessage() {
        Simulation simulation = new Simulation(1, 3);
        List<RoomId> roomIds = createChain(simulation);
        simulation.repeatAction(
                100,
                () -> assertThat(simulation.getServer(1).getNode().getSuspensions())
                        .isEmpty());
        simulation.getServer(2).setSyncMillis(60_000);

        List<CompletableFuture<EventId>> sends =
                roomIds.stream().map(simulation.getUser(2)::sendMessage).toList();
        simulation.runFor(1000);
        simulation.getServer(2).setSyncMillis(2);
        sends.forEach(simulation::awaitResult);

        awaitRooms(simulation, roomIds, Simulation.CONVERGENCE_MILLIS);
    }

    /** Server 1 gets no later announcement, as from a release without digests. */
    @Test
    void announcementOutlastsASuspension() {
        Simulation simulation = new Simulation(1, 3);
        FrameFilter filter = new FrameFilter(simulation.getServer(1));
        List<RoomId> roomIds = createChain(simulation);
        filter.discardMessages(Message.PackChunk.class::isInstance);
        AtomicInteger announcementCount = countMessages(simulation, 2, Message.Announce.class);
        roomIds.forEach(roomId -> simulation.awaitResult(simulation.getUser(2).sendMessage(roomId)));
        simulation.runFor(30_000);
        assertThat(announcementCount).hasPositiveValue();

        filter.discardMessages(Message.Announce.class::isInstance);

        awaitRooms(simulation, roomIds, Simulation.CONVERGENCE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void digestsRevealADiscardedAnnouncement(int roundTripMillis) {
        Simulation simulation = new Simulation(1, 3);
        if (roundTripMillis > 0) {
            simulation
                    .getNetwork()
                    .addLink(
                            simulation.selectServers(0, 1), simulation.selectServers(2), 1_000_000, roundTripMillis, 0);
        }
        FrameFilter filter = new FrameFilter(simulation.getServer(1));
        List<RoomId> roomIds = createChain(simulation);
        filter.discardMessages(Message.Announce.class::isInstance);
        roomIds.forEach(roomId -> simulation.awaitResult(simulation.getUser(2).sendMessage(roomId)));
        simulation.runFor(25_000);
        assertThat(roomIds).anyMatch(roomId -> !simulation.hasConverged(roomId, simulation.getServers()));

        filter.discardMessages(_ -> false);

        awaitRooms(simulation, roomIds, Simulation.CONVERGENCE_MILLIS);
    }

    @Test
    void auditsCarryNoDigests() {
        Simulation simulation = Fixture.createFixture(40).simulation();
        simulation.runFor(600_000);
        Map<List<SimulatedServer>, Long> openedMillis = new HashMap<>();
        simulation.addFrameListener((source, target, frame) -> {
            Message message = MessageCodec.decode(frame);
            if (message instanceof Message.Hello) {
                openedMillis.put(List.of(source, target), simulation.getNowMillis());
            } else if (message instanceof Message.RoomDigests) {
                assertThat(simulation.getNowMillis() - openedMillis.getOrDefault(List.of(source, target), 0L))
                        .as("age of the connection, expected above the idle timeout")
                        .isGreaterThan(120_000);
            }
        });

        simulation.runFor(600_000);

        assertThat(openedMillis).hasSizeGreaterThan(40);
    }

    @Test
    void equalRoomsCostNoDigestsOrAnnouncements() {
        Simulation simulation = new Simulation(1, 3);
        createChain(simulation);
        AtomicInteger digestCount = countMessages(simulation, 1, Message.RoomDigests.class);
        AtomicInteger announcementCount = countMessages(simulation, 1, Message.Announce.class);

        simulation.runFor(3_600_000);

        assertThat(digestCount).hasValue(0);
        assertThat(announcementCount).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void serverLearnsThatResolutionDroppedItsJoin(long seed) {
        Simulation simulation = new Simulation(seed, 3);
        simulation.startServers();
        List<SimulatedServer> members = simulation.selectServers(2, 0);
        List<RoomId> roomIds = Stream.generate(() -> simulation.createRoom(members))
                .limit(ROOM_COUNT)
                .toList();
        simulation.getNetwork().cutGroups(simulation.selectServers(0, 1), simulation.selectServers(2));
        SimulatedUser creator = simulation.getUser(2);
        for (RoomId roomId : roomIds) {
            simulation.awaitResult(creator.sendEvents(
                    roomId, List.of(creator.createBody(EventTypes.JOIN_RULES, "", "{\"join_rule\":\"invite\"}"))));
            simulation.awaitResult(simulation.getUser(1).joinRoom(roomId, simulation.getServer(0)));
        }
        simulation.runFor(25_000);

        simulation.getNetwork().healNetwork(simulation.selectServers(0), simulation.selectServers(2));

        simulation.runUntil(
                () -> roomIds.stream().noneMatch(simulation.getServer(1)::isJoined),
                Simulation.CONVERGENCE_MILLIS,
                () -> "server 1 regards itself as joined");
    }

    /** Returns silent rooms of three servers, of which 0 and 2 reach each other only through 1. */
    private static List<RoomId> createChain(Simulation simulation) {
        simulation.startServers();
        List<RoomId> roomIds = Stream.generate(() -> simulation.createRoom(simulation.getServers()))
                .limit(ROOM_COUNT)
                .toList();
        simulation.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        return roomIds;
    }

    private static void awaitRooms(Simulation simulation, List<RoomId> roomIds, long timeoutMillis) {
        simulation.runUntil(
                () -> roomIds.stream().allMatch(roomId -> simulation.hasConverged(roomId, simulation.getServers())),
                timeoutMillis,
                () -> "a room differs");
    }

    private static AtomicInteger countMessages(Simulation simulation, int senderIndex, Class<? extends Message> type) {
        AtomicInteger count = new AtomicInteger();
        simulation.addFrameListener((source, _, frame) -> {
            if (source.getIndex() == senderIndex && type.isInstance(MessageCodec.decode(frame))) {
                count.incrementAndGet();
            }
        });
        return count;
    }
}
