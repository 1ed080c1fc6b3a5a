package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.view.MembershipIndex;
import org.dunmore.weft.core.view.RepairPolicy;
import org.dunmore.weft.core.view.ViewRegistry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A member's valid state events must not fill the heap of the servers that store them. */
@Tag("slow")
class StateMemoryTest {
    private static final int NAME_COUNT = 3000;
    private static final int LEVELS_EVENT_COUNT = 150;
    private static final int TARGET_COUNT = 5000;
    private static final long MAX_BYTES_PER_TARGET = 20;
    private static final int ROOM_COUNT = 150;
    private static final long MAX_BYTES_PER_ROOM = 30_000;

    /** Holds for a second round of events, once the first has filled the caches. */
    private static final long MAX_GROWTH_BYTES = 2 << 20;

    /** A server with a heap limit of 8 MiB would have this. */
    private static final int PAGE_CACHE_BYTES = 512 << 10;

    private Fixture fixture = createFixture(_ -> {});

    @ParameterizedTest
    @ValueSource(strings = {"events", "notifications", "users"})
    void powerLevelsWithNewNamesTakeBoundedHeap(String propertyName) {
        // Registers keep all names, and so refuse this many.
        fixture = createFixture(simulation -> simulation.setRoomVersion(RoomVersion.WEFT_1));
        assertBoundedGrowth(
                LEVELS_EVENT_COUNT,
                1,
                number -> fixture.getUser(0)
                        .createBody(
                                EventTypes.POWER_LEVELS,
                                "",
                                "{\"" + propertyName + "\":{" + joinNames(number, ":1") + "}}"));
    }

    @Test
    void readPowerLevelsOfManyRoomsTakeBoundedHeap() {
        RoomRegistry rooms = fixture.getServer(0).getNode().getRooms();
        List<RoomState> states = new ArrayList<>();
        for (int index = 0; index < 80; index++) {
            Room room = fixture.getServer(0)
                    .getRoom(fixture.simulation().awaitResult(fixture.getUser(0).createRoom("invite")));
            String content = "{\"users\":{" + joinNames(index, ":1") + "}}";
            rooms.authorEvent(room, fixture.getUser(0).createBody(EventTypes.POWER_LEVELS, "", content));
            states.add(room.getCurrentState());
        }
        long startBytes = RetainedSize.measureBytes(fixture.getServer(0));

        states.forEach(RoomState::getPowerLevels);

        assertThat(RetainedSize.measureBytes(fixture.getServer(0)) - startBytes).isLessThan(MAX_GROWTH_BYTES);
    }

    @Test
    void roomsWithManyCreatorsTakeBoundedHeap() {
        long[] retainedBytes = new long[2];
        for (int round = 0; round < retainedBytes.length; round++) {
            for (int index = 0; index < 80; index++) {
                String content = "{\"additional_creators\":[" + joinNames(index, "") + "]}";
                fixture.getServer(0)
                        .getNode()
                        .getRooms()
                        .createRoom(fixture.getUser(0).id(), content.getBytes(UTF_8));
                fixture.simulation().runFor(100);
            }
            retainedBytes[round] = RetainedSize.measureBytes(fixture.getServer(0));
        }

        assertThat(retainedBytes[1] - retainedBytes[0]).isLessThan(MAX_GROWTH_BYTES);
    }

    @Test
    @ExpectedToFail(value = "no room is ever unloaded", withExceptions = AssertionError.class)
    void idleRoomsTakeBoundedHeap() {
        assertThat(measureRoomGrowthBytes()).isLessThan(MAX_GROWTH_BYTES);
    }

    /** The result includes the growth of the caches that all rooms share. */
    @Test
    void smallRoomTakesLittleHeap() {
        assertThat(measureRoomGrowthBytes() / ROOM_COUNT).isLessThan(MAX_BYTES_PER_ROOM);
    }

    @Test
    void undeliveredInvitesTakeBoundedHeap() {
        fixture = createFixture(Simulation::disableEventChecks);
        assertBoundedGrowth(
                TARGET_COUNT,
                500,
                number -> fixture.getUser(0)
                        .createBody(
                                EventTypes.MEMBER,
                                "@invitee:absent" + number + ".test",
                                "{\"membership\":\"invite\"}"));
    }

    @Test
    void manySmallStateEventsTakeBoundedHeap() {
        assertBoundedGrowth(15_000, 500, _ -> fixture.getUser(0).createBody("org.example.note", "", "{}"));
    }

    @Test
    void manyStateKeysTakeAFewBytesEach() {
        fixture = createFixture(Simulation::disableEventChecks);
        assertBoundedGrowth(
                10_000,
                500,
                number -> fixture.getUser(0).createBody("org.example.note", "k".repeat(240) + number, "{}"));
    }

    @Test
    void viewsOfAPeerTakeAFewBytesForEachBannedUser() {
        assertSmallViews(EventTypes.MEMBER, "", "{\"membership\":\"ban\"}");
    }

    @Test
    void viewsOfAPeerTakeAFewBytesForEachSealedUser() {
        assertSmallViews(EventTypes.SEAL, StateChange.USER_SEAL_PREFIX, "{\"sealed\":true}");
    }

    /** Returns the heap that a second round of shared rooms adds to a server. */
    private long measureRoomGrowthBytes() {
        fixture = createFixture(Simulation::disableEventChecks);
        Simulation simulation = fixture.simulation();
        long[] retainedBytes = new long[2];
        for (int round = 0; round < retainedBytes.length; round++) {
            for (int index = 0; index < ROOM_COUNT; index++) {
                simulation.createRoom(simulation.getServers());
            }
            retainedBytes[round] = measureServers()[0];
        }
        return retainedBytes[1] - retainedBytes[0];
    }

    /** The state events name invented users of the peer. */
    private void assertSmallViews(String type, String keyPrefix, String content) {
        fixture = createFixture(Simulation::disableEventChecks);
        SimulatedServer peer = fixture.getServer(1);
        sendEvents(
                0,
                TARGET_COUNT,
                500,
                number -> fixture.getUser(0)
                        .createBody(type, keyPrefix + "@invented" + number + ":" + peer.getName(), content));
        RoomRegistry rooms = new RoomRegistry(peer.getProcess().disk, peer.getIdentity(), () -> 0);
        Room room = rooms.getRooms().getFirst();
        room.getCurrentState().forEach(event -> room.getEvent(event.getPosition()));
        long startBytes = RetainedSize.measureObjectBytes(rooms);
        ViewRegistry views = new ViewRegistry(peer.getProcess().disk, rooms);
        MembershipIndex memberships = new MembershipIndex(rooms, _ -> {});
        RepairPolicy repairs = new RepairPolicy(peer.getProcess().disk, rooms, views, (_, _, _) -> {});

        assertThat(memberships.getRooms(fixture.getUser(1).id())).containsExactly(room);
        assertThat(memberships.getRooms("@absent:" + peer.getName())).isEmpty();
        assertThat(views.getView(room).isShownInFull(0)).isTrue();
        assertThat(repairs.needsPoll(room)).isFalse();
        assertThat(views.getView(room).getRevocations().isCanceled(room.getEvent(room.getLength() - 1)))
                .isFalse();
        assertThat(RetainedSize.measureObjectBytes(List.of(views, memberships, repairs)) - startBytes)
                .isLessThan(MAX_BYTES_PER_TARGET * TARGET_COUNT);
    }

    private static Fixture createFixture(Consumer<Simulation> configurator) {
        Simulation simulation = new Simulation(1, 2);
        simulation.getServers().forEach(server -> server.pageCacheBytes = PAGE_CACHE_BYTES);
        configurator.accept(simulation);
        return Fixture.createFixture(simulation, 2);
    }

    private void assertBoundedGrowth(int eventCount, int batchSize, IntFunction<EventBody> createBody) {
        sendEvents(0, eventCount, batchSize, createBody);
        // The checker reads the whole log of a restarted server, which fills the cache of segments.
        Room peerRoom = fixture.getServer(1).getRoom(fixture.roomId());
        IntStream.range(0, peerRoom.getLength()).forEach(peerRoom::getEvent);
        long[] startBytes = measureServers();
        sendEvents(eventCount, eventCount, batchSize, createBody);
        long[] endBytes = measureServers();
        fixture.restartServer(1, _ -> {});
        fixture.awaitEvent(1, fixture.sendMessage(0));

        assertThat(endBytes[0] - startBytes[0]).as("origin").isLessThan(MAX_GROWTH_BYTES);
        assertThat(endBytes[1] - startBytes[1]).as("peer").isLessThan(MAX_GROWTH_BYTES);
        assertThat(measureServers()[1] - startBytes[1]).as("restarted peer").isLessThan(MAX_GROWTH_BYTES);
    }

    private void sendEvents(int firstNumber, int eventCount, int batchSize, IntFunction<EventBody> createBody) {
        for (int start = firstNumber; start < firstNumber + eventCount; start += batchSize) {
            List<EventBody> bodies = IntStream.range(start, start + batchSize)
                    .mapToObj(createBody)
                    .toList();
            fixture.awaitEvent(
                    1, fixture.simulation().awaitResult(fixture.getUser(0).sendEvents(fixture.roomId(), bodies)));
        }
    }

    /** Waits first, because a server holds the events of a pack while a worker encodes it. */
    private long[] measureServers() {
        fixture.simulation().runFor(10_000);
        return fixture.simulation().getServers().stream()
                .mapToLong(RetainedSize::measureBytes)
                .toArray();
    }

    private static String joinNames(int number, String suffix) {
        return IntStream.range(0, NAME_COUNT)
                .mapToObj(index -> "\"@" + number + "." + index + ":s\"" + suffix)
                .collect(joining(","));
    }
}
