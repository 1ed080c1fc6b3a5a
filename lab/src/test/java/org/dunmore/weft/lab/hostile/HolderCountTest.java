package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.ServerProcess;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;

/** Server 1 only asks every member for an eager link, so that a query reaches it on several paths. */
class HolderCountTest {
    private final AttackFixture fixture = new AttackFixture(1, 6, List.of(new Attacker(1, _ -> new Attack() {}, 1)));
    private final Simulation simulation = fixture.simulation;

    @Test
    void cycleOfEagerLinksCountsNoServerTwice() {
        simulation.getNetwork().cutGroups(simulation.selectServers(5), simulation.selectServers(0, 1, 2, 3, 4));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        fixture.startAttacks();
        EventId eventId = simulation.awaitResult(simulation.getUser(0).sendMessage(fixture.roomId));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(countHolders(simulation, fixture.roomId, eventId)).isEqualTo(5);

        simulation.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(countHolders(simulation, fixture.roomId, eventId)).isEqualTo(6);
    }

    /** All 12 servers are honest, and hold the event before the cut. */
    @Test
    void countJustAfterACutIncludesTheWholeSide() {
        for (long seed = 1; seed <= 8; seed++) {
            Simulation honest = new Simulation(seed, 12);
            honest.startServers();
            RoomId roomId = honest.createRoom(honest.getServers());
            EventId eventId = honest.awaitResult(honest.getUser(0).sendMessage(roomId));
            honest.runFor(15_000);
            honest.getNetwork()
                    .cutGroups(honest.selectServers(0, 2, 4, 6, 8, 10), honest.selectServers(1, 3, 5, 7, 9, 11));

            assertThat(countHolders(honest, roomId, eventId))
                    .as("seed %d", seed)
                    .isEqualTo(6);
        }
    }

    /** Cuts leave a chain of four sites. In some rooms it carries events over links that are no tree edges. */
    @Test
    void countInAChainIncludesEveryServer() {
        Simulation chain = new Simulation(1, 4);
        for (RoomId roomId : createChainRooms(chain)) {
            EventId eventId = chain.awaitResult(chain.getUser(2).sendMessage(roomId));
            chain.runFor(70_000);

            assertThat(chain.getServers()).allMatch(server -> server.hasEvent(roomId, eventId));
            for (int index = 0; index < 4; index++) {
                assertThat(countHolders(chain, index, roomId, eventId))
                        .as("server %d in room %s", index, roomId)
                        .isEqualTo(4);
            }
        }
    }

    @Test
    void statusInAChainListsNoUnreachableServer() {
        Simulation chain = new Simulation(1, 4);
        List<RoomId> roomIds = createChainRooms(chain);
        chain.runFor(70_000);

        assertUnreachableNames(chain, roomIds, 4, List.of());
    }

    /** Servers 0 to 4 form a ring, in which a stale report could circulate. Only server 0 reaches server 5. */
    @Test
    void statusInARingListsExactlyTheLostServer() {
        Simulation ring = new Simulation(1, 6);
        List<RoomId> roomIds = createRooms(ring);
        for (int index = 0; index < 5; index++) {
            ring.getNetwork().cutGroups(ring.selectServers(index), ring.selectServers((index + 2) % 5));
        }
        ring.getNetwork().cutGroups(ring.selectServers(5), ring.selectServers(1, 2, 3, 4));
        ring.runFor(70_000);
        assertUnreachableNames(ring, roomIds, 6, List.of());

        ring.getServer(5).kill();
        ring.runFor(70_000);

        assertUnreachableNames(ring, roomIds, 5, List.of(ring.getServer(5).getName()));
    }

    private static void assertUnreachableNames(
            Simulation simulation, List<RoomId> roomIds, int serverCount, List<String> expectedNames) {
        for (RoomId roomId : roomIds) {
            for (int index = 0; index < serverCount; index++) {
                assertThat(simulation
                                .getServer(index)
                                .getNode()
                                .getRoomStatus(roomId)
                                .unreachableSince()
                                .keySet())
                        .as("server %d in room %s", index, roomId)
                        .containsExactlyElementsOf(expectedNames);
            }
        }
    }

    /** Starts each server at its own site, and creates shared rooms. */
    private static List<RoomId> createRooms(Simulation simulation) {
        simulation.getServers().forEach(server -> server.setSite("site" + server.getIndex()));
        simulation.startServers();
        return Stream.generate(() -> simulation.createRoom(simulation.getServers()))
                .limit(16)
                .toList();
    }

    /** Starts the four servers of {@code chain}, creates shared rooms, and cuts all pairs but those of adjacent indexes. */
    private static List<RoomId> createChainRooms(Simulation chain) {
        List<RoomId> roomIds = createRooms(chain);
        chain.getNetwork().cutGroups(chain.selectServers(0), chain.selectServers(2, 3));
        chain.getNetwork().cutGroups(chain.selectServers(1), chain.selectServers(3));
        return roomIds;
    }

    private static int countHolders(Simulation simulation, RoomId roomId, EventId eventId) {
        return countHolders(simulation, 0, roomId, eventId);
    }

    private static int countHolders(Simulation simulation, int serverIndex, RoomId roomId, EventId eventId) {
        CompletableFuture<Integer> count = new CompletableFuture<>();
        ServerProcess process = simulation.getServer(serverIndex).getProcess();
        process.runTask(() -> {
            var _ = process.getNode().findHolders(roomId, eventId).thenAccept(names -> count.complete(names.size()));
        });
        return simulation.awaitResult(count);
    }
}
