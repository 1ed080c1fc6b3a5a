package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * For any backup point, cut and order of answers, a restored or wiped server ends with all that it held and a peer holds.
 * Until then it never claims to be complete, so that the client API gives no 403 or 404.
 */
@Tag("slow")
class RecoveryPropertyTest {
    private static final int SERVER_COUNT = 5;
    private static final int ROOM_COUNT = 5;
    private static final int STEP_COUNT = 40;
    private static final int SUBJECT_INDEX = SERVER_COUNT - 1;

    private record RoomEvent(RoomId roomId, EventId eventId) {}

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.recoverySeedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void serverRecoversAllThatAPeerHolds(long seed) {
        Simulation simulation = new Simulation(seed, SERVER_COUNT);
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedServer subject = simulation.getServer(SUBJECT_INDEX);
        List<SimulatedServer> peers = simulation.getServers().subList(0, SUBJECT_INDEX);
        subject.setMetered(random.nextInt(4) == 0);
        subject.setSeeds(peers.subList(0, 1));
        simulation.startServers();
        simulation.runFor(5000);
        List<RoomId> roomIds = new ArrayList<>();
        Map<RoomId, List<SimulatedServer>> membersByRoom = new HashMap<>();
        int backupStep = random.nextInt(STEP_COUNT);
        SimulatedServer.Snapshot snapshot = subject.takeSnapshot();
        for (int step = 0; step < STEP_COUNT; step++) {
            snapshot = step == backupStep ? subject.takeSnapshot() : snapshot;
            runStep(simulation, random, roomIds, membersByRoom);
            simulation.runFor(3000);
        }
        // Idle connections close, and no delivery is left that would make a peer dial.
        simulation.runFor(600_000);
        List<RoomEvent> expectedEvents = listReplicatedEvents(subject, peers, roomIds);

        subject.kill();
        if (random.nextInt(4) == 0) {
            subject.wipeDisk();
        } else {
            subject.restoreBackup(snapshot);
        }
        boolean split = random.nextInt(3) > 0;
        for (SimulatedServer peer : peers) {
            simulation.getNetwork().addLink(List.of(subject), List.of(peer), 10_000_000, 1 + random.nextInt(400), 0);
            if (split && random.nextBoolean()) {
                simulation.getNetwork().cutGroups(List.of(subject), List.of(peer));
            }
        }
        subject.start();
        if (!split) {
            assertFirstAnswersAreComplete(simulation, expectedEvents);
        }
        runWithChecks(simulation, expectedEvents, random.nextInt(120_000));
        if (random.nextBoolean()) {
            subject.kill();
            subject.start();
            runWithChecks(simulation, expectedEvents, random.nextInt(30_000));
        }
        simulation.getNetwork().healNetwork();
        runWithChecks(simulation, expectedEvents, Simulation.CONVERGENCE_MILLIS);

        assertThat(listMissingEvents(subject, expectedEvents)).isEmpty();
        RoomRecovery recovery = subject.getNode().getRecovery();
        assertThat(recovery.getStatus().recovering() || recovery.mayLackEvents(null))
                .as("%s", recovery.getStatus())
                .isFalse();
    }

    /** Creates a room, or lets a random server join, write, leave or be kicked. A room that all have left stays empty. */
    private static void runStep(
            Simulation simulation,
            SplittableRandom random,
            List<RoomId> roomIds,
            Map<RoomId, List<SimulatedServer>> membersByRoom) {
        SimulatedServer server =
                simulation.getServer(random.nextInt(3) == 0 ? SUBJECT_INDEX : random.nextInt(SERVER_COUNT));
        SimulatedUser user = simulation.getUser(server.getIndex());
        int roomIndex = random.nextInt(ROOM_COUNT);
        if (roomIndex >= roomIds.size()) {
            roomIds.add(simulation.awaitResult(user.createRoom("public")));
            membersByRoom.put(roomIds.getLast(), new ArrayList<>(List.of(server)));
            return;
        }
        RoomId roomId = roomIds.get(roomIndex);
        List<SimulatedServer> members = membersByRoom.getOrDefault(roomId, List.of());
        if (members.isEmpty()) {
            return;
        }
        SimulatedUser firstMember = simulation.getUser(members.getFirst().getIndex());
        if (!members.contains(server)) {
            simulation.awaitResult(user.joinRoom(roomId, firstMember.server()));
            simulation.awaitResult(user.sendMessage(roomId));
            members.add(server);
        } else if (random.nextInt(3) == 0) {
            simulation.awaitResult(user.sendMessage(roomId));
        } else {
            boolean mayKick = firstMember
                    .server()
                    .getRoom(roomId)
                    .getEvent(0)
                    .getBody()
                    .sender()
                    .equals(firstMember.id());
            SimulatedUser sender = mayKick && random.nextBoolean() ? firstMember : user;
            simulation.awaitResult(sender.setMembership(roomId, user, "leave"));
            members.remove(server);
        }
    }

    private static List<RoomEvent> listReplicatedEvents(
            SimulatedServer subject, List<SimulatedServer> peers, List<RoomId> roomIds) {
        return roomIds.stream()
                .filter(roomId -> subject.findRoom(roomId) != null)
                .flatMap(roomId -> {
                    Room room = subject.getRoom(roomId);
                    return IntStream.range(0, room.getLength())
                            .mapToObj(position -> new RoomEvent(
                                    roomId, room.getEvent(position).getId()));
                })
                .filter(event -> peers.stream().anyMatch(peer -> peer.hasEvent(event.roomId, event.eventId)))
                .toList();
    }

    private static List<RoomEvent> listMissingEvents(SimulatedServer subject, List<RoomEvent> expectedEvents) {
        return expectedEvents.stream()
                .filter(event -> !subject.hasEvent(event.roomId, event.eventId))
                .toList();
    }

    /** With every peer in reach, no room that lacks events is ready. */
    private static void assertFirstAnswersAreComplete(Simulation simulation, List<RoomEvent> expectedEvents) {
        SimulatedServer subject = simulation.getServer(SUBJECT_INDEX);
        RoomRecovery recovery = subject.getNode().getRecovery();
        simulation.runUntil(
                () -> {
                    assertThat(listMissingEvents(subject, expectedEvents))
                            .as("events that ready rooms lack")
                            .noneMatch(event -> recovery.isReady(event.roomId));
                    return recovery.isReady(null);
                },
                Simulation.CONVERGENCE_MILLIS,
                () -> recovery.getStatus().toString());
    }

    private static void runWithChecks(Simulation simulation, List<RoomEvent> expectedEvents, long millis) {
        SimulatedServer subject = simulation.getServer(SUBJECT_INDEX);
        RoomRecovery recovery = subject.getNode().getRecovery();
        for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 100) {
            simulation.runFor(100);
            assertThat(listMissingEvents(subject, expectedEvents))
                    .as("events that would get 403 or 404; %s", recovery.getStatus())
                    .allMatch(event -> !recovery.isReady(event.roomId) || recovery.mayLackEvents(event.roomId));
        }
    }
}
