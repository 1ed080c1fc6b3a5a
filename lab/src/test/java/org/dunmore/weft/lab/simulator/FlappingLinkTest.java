package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Links that fail and return throughout. Times are simulated. */
class FlappingLinkTest {
    /** At 128 kbit/s, one pack of these messages takes over 30 s. */
    private static final int MESSAGE_COUNT = 14;

    private static final int MESSAGE_BYTES = 60_000;
    private static final int MAX_CONTACT_COUNT = 7;

    @ParameterizedTest
    @ValueSource(ints = {8000, 14_000})
    void blockedPairGetsARelayWhileAnUnrelatedLinkFlaps(int uptimeMillis) {
        Simulation simulation = new Simulation(1, 4);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        SimulatedNetwork network = fixture.getNetwork();
        List<SimulatedServer> flapping = simulation.selectServers(3);
        List<SimulatedServer> others = simulation.selectServers(0, 1, 2);
        simulation.createRoom(simulation.selectServers(0, 3));
        simulation.createRoom(simulation.selectServers(1, 3));
        simulation.repeatAction(7000 + uptimeMillis, () -> {
            network.cutGroups(flapping, others);
            simulation.scheduleAction(7000, () -> network.healNetwork(flapping, others));
        });
        simulation.runFor(60_000);

        network.cutGroups(simulation.selectServers(0), simulation.selectServers(1));

        assertThat(fixture.awaitEvent(1, fixture.sendMessage(0))).isLessThan(Simulation.CONVERGENCE_MILLIS);
    }

    @Test
    void randomRunsConvergeWhileALinkFlaps() {
        ParallelSeeds.assertSeedsPass(1, 8, seed -> new FlappingRun(seed).runSeed());
    }

    @ParameterizedTest
    @ValueSource(longs = {70, 77, 5, 13, 103, 115})
    void gapOfARandomRunCrossesAFlappingLinkWithinItsBound(long seed) {
        new FlappingRun(seed, false).runSeed();
    }

    @Test
    @ExpectedToFail(
            value = "each contact can join another pair of servers, which has its own partial copy",
            withExceptions = AssertionError.class)
    void gapCrossesAFlappingLinkWithinItsBound() {
        assertThat(measureCopiesToRotatingReceivers()).as("copies of the gap").isLessThan(1.5);
    }

    /** Each contact of server 3 reaches the next of servers 0 to 2. The random seeds have such contacts too, but depend on timing. */
    private static double measureCopiesToRotatingReceivers() {
        TreeFixture fixture = new TreeFixture("aaabb").addLink("ab", 64_000, 200);
        Simulation simulation = fixture.startServers().simulation;
        RoomId roomId = fixture.createRankedRoom(0, 1, 2, 3, 4);
        List<SimulatedServer> hub = fixture.selectSites("a");
        List<SimulatedServer> camp = fixture.selectSites("b");
        fixture.cutSites("a", "b");
        int messageCount = 10;
        int textLength = 50_000;
        // Server 3 cannot divide the pack that it has received from server 4.
        fixture.network.isolateServer(simulation.getServer(4));
        EventId eventId = simulation.awaitResult(simulation.getUser(4).sendMessages(roomId, messageCount, textLength));
        simulation.runFor(30_000);
        fixture.network.healNetwork(simulation.selectServers(3), simulation.selectServers(4));
        simulation.awaitConvergence(roomId, camp);
        simulation.getServer(4).kill();
        long startBytes = fixture.network.countBytes(camp, hub);

        for (int index = 0; index < 40 && !hub.getFirst().hasEvent(roomId, eventId); index++) {
            fixture.network.healNetwork(simulation.selectServers(index % hub.size()), camp);
            simulation.runFor(12_000);
            fixture.cutSites("a", "b");
            simulation.runFor(40_000);
        }

        // A random letter takes 5 bits.
        return (fixture.network.countBytes(camp, hub) - startBytes) / (messageCount * textLength * 5 / 8.0);
    }

    /** Servers 1 to 3 hold the same pack, and each contact reaches only one of them. Server 5 reconnects in between. */
    @Test
    void packResumesFromTheLongestPartOfAnySource() {
        TreeFixture fixture =
                new TreeFixture("aaaabc").addLink("ab", 128_000, 200).addLink("bc", 128_000, 40);
        Simulation simulation = fixture.startServers().simulation;
        RoomId roomId = fixture.createRankedRoom(1, 2, 3, 0, 4, 5);
        List<SimulatedServer> camp = fixture.selectSites("b");
        fixture.cutSites("a", "bc");
        EventId eventId =
                simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, MESSAGE_COUNT, MESSAGE_BYTES));
        simulation.awaitConvergence(roomId, fixture.selectSites("a"));
        simulation.getServer(0).kill();
        simulation.runFor(20_000);

        for (int index = 0; index < MAX_CONTACT_COUNT && !camp.getFirst().hasEvent(roomId, eventId); index++) {
            fixture.network.healNetwork(simulation.selectServers(1 + index % 3), camp);
            simulation.runFor(10_000);
            fixture.cutSites("b", "ac");
            simulation.runFor(40_000);
            fixture.network.healNetwork(camp, fixture.selectSites("c"));
            simulation.runFor(10_000);
        }

        assertThat(camp.getFirst().hasEvent(roomId, eventId)).isTrue();
    }

    /** Servers 0 and 1 have logged the pack's two parents in opposite orders, so each would build other bytes. */
    @Test
    void packResumesFromASourceThatHasReceivedIt() {
        TreeFixture fixture = new TreeFixture("aab").addLink("ab", 128_000, 200);
        Simulation simulation = fixture.startServers().simulation;
        RoomId roomId = fixture.createRankedRoom(1, 0, 2);
        fixture.network.isolateServer(simulation.getServer(0));
        simulation.awaitResult(simulation.getUser(0).sendMessage(roomId));
        simulation.awaitResult(simulation.getUser(1).sendMessage(roomId));
        fixture.network.healNetwork();
        simulation.awaitConvergence(roomId, simulation.getServers());
        fixture.cutSites("a", "b");
        fixture.network.isolateServer(simulation.getServer(0));
        EventId eventId = simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 10, 40_000));
        simulation.runFor(30_000);
        fixture.network.healNetwork(simulation.selectServers(0), simulation.selectServers(1));
        simulation.awaitConvergence(roomId, fixture.selectSites("a"));
        simulation.getServer(0).kill();
        AtomicInteger startCount = new AtomicInteger();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof PackChunk chunk
                    && chunk.packLength() > PackChunk.MAX_BYTES
                    && chunk.offset() == 0) {
                startCount.incrementAndGet();
            }
        });

        fixture.network.healNetwork();
        simulation.runUntil(() -> startCount.get() > 0, 30_000, () -> "the pack has not started");
        simulation.runFor(8000);
        fixture.cutSites("a", "b");
        simulation.awaitResult(simulation.getUser(1).sendMessage(roomId));
        simulation.runFor(60_000);
        fixture.network.healNetwork();
        simulation.runUntil(() -> simulation.getServer(2).hasEvent(roomId, eventId), 60_000, () -> "no pack");

        assertThat(startCount).hasValue(1);
    }

    /** The connection survives the first cuts, whose delays extend its timeout. A contact has room for 640 kB. */
    @ParameterizedTest
    @ValueSource(ints = {0, 350, 700})
    void eachContactCarriesAGapAfterShortCuts(int extraCutMillis) {
        assertThat(measureContactBytes(new TreeFixture("ab"), extraCutMillis)).allMatch(bytes -> bytes > 20_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 350, 700})
    void eachContactCarriesARelayedGapAfterShortCuts(int extraCutMillis) {
        TreeFixture fixture = new TreeFixture("aba");
        fixture.simulation.selectServers(0, 1).forEach(server -> server.setBehindNat(true));

        assertThat(measureContactBytes(fixture, extraCutMillis)).allMatch(bytes -> bytes > 20_000);
    }

    /** The 18 contacts have room for 11.5 MB. */
    @Test
    void meteredServersUseAThirdOfTheirContactsAfterShortCuts() {
        long byteCount = 0;
        for (int extraCutMillis : List.of(0, 350)) {
            TreeFixture fixture = new TreeFixture("ab");
            fixture.simulation.getServers().forEach(server -> server.setMetered(true));
            byteCount += measureContactBytes(fixture, extraCutMillis).stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }

        assertThat(byteCount).isGreaterThan(3_840_000);
    }

    /** Returns the bytes between the sites in each of nine contacts of 10 s, while servers 0 and 1 exchange gaps. */
    private static List<Long> measureContactBytes(TreeFixture fixture, int extraCutMillis) {
        Simulation simulation = fixture.addLink("ab", 256_000, 600).startServers().simulation;
        List<SimulatedServer> first = fixture.selectSites("a");
        List<SimulatedServer> second = fixture.selectSites("b");
        LongSupplier countBytes =
                () -> fixture.network.countBytes(first, second) + fixture.network.countBytes(second, first);
        RoomId roomId = simulation.createRoom(simulation.selectServers(0, 1));
        fixture.cutSites("a", "b");
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 2500, 2000));
        simulation.awaitResult(simulation.getUser(1).sendMessages(roomId, 2500, 2000));

        List<Long> contactBytes = new ArrayList<>();
        for (int cutSeconds : List.of(20, 3, 6, 9, 12, 15, 6, 12, 6)) {
            simulation.runFor(1000L * cutSeconds + extraCutMillis);
            long formerBytes = countBytes.getAsLong();
            fixture.network.healNetwork();
            simulation.runFor(10_000);
            fixture.cutSites("a", "b");
            contactBytes.add(countBytes.getAsLong() - formerBytes);
        }
        return contactBytes;
    }

    @Test
    void packSurvivesTheReconnectionsOfANeighbor() {
        TreeFixture fixture =
                new TreeFixture("abca").addLink("ab", 128_000, 200).addLink("bc", 128_000, 40);
        Simulation simulation = fixture.startServers().simulation;
        RoomId roomId = fixture.createRankedRoom(1, 0, 2, 3);
        fixture.cutSites("a", "bc");
        // Server 0 receives the messages as one pack, and passes them on as that.
        simulation.getServer(0).kill();
        EventId eventId =
                simulation.awaitResult(simulation.getUser(3).sendMessages(roomId, MESSAGE_COUNT, MESSAGE_BYTES));
        simulation.getServer(0).start();
        simulation.awaitConvergence(roomId, fixture.selectSites("a"));
        simulation.getServer(3).kill();
        simulation.runFor(20_000);

        for (int index = 0;
                index < MAX_CONTACT_COUNT && !simulation.getServer(1).hasEvent(roomId, eventId);
                index++) {
            fixture.network.healNetwork(fixture.selectSites("a"), fixture.selectSites("b"));
            simulation.runFor(10_000);
            fixture.cutSites("b", "ac");
            simulation.runFor(40_000);
            fixture.network.healNetwork(fixture.selectSites("b"), fixture.selectSites("c"));
            simulation.runFor(10_000);
        }

        assertThat(simulation.getServer(1).hasEvent(roomId, eventId)).isTrue();
    }

    @Test
    void firstPackOfAJoinSurvivesLongOutages() {
        TreeFixture fixture = new TreeFixture("aab").addLink("ab", 128_000, 200);
        Simulation simulation = fixture.startServers().simulation;
        RoomId roomId = simulation.awaitResult(simulation.getUser(0).createRoom("public"));
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, MESSAGE_COUNT, MESSAGE_BYTES));
        // Server 1 stores the history as one pack, and passes it on as that.
        simulation.awaitResult(simulation.getUser(1).joinRoom(roomId, simulation.getServer(0)));
        simulation.getServer(0).kill();

        for (int index = 0;
                index < MAX_CONTACT_COUNT && !simulation.getServer(2).isJoined(roomId);
                index++) {
            fixture.network.healNetwork();
            CompletableFuture<EventId> join = simulation.getUser(2).joinRoom(roomId, simulation.getServer(1));
            simulation.runFor(10_000);
            fixture.cutSites("a", "b");
            simulation.runFor(120_000);
            assertThat(join).isDone();
        }

        assertThat(simulation.getServer(2).isJoined(roomId)).isTrue();
    }
}
