package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.bundle.BundleImport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A redaction reaches its target's origin in random partial transfers. Every other server holds the demotion before the
 * first of them, so the origin must never erase. Without a demotion it must erase after the heal.
 */
@Tag("slow")
class InterruptedErasureTest {
    private static final int CREATOR = 0;
    private static final int MODERATOR = 1;
    private static final int ORIGIN = 2;
    private static final int COURIER = 3;
    private static final int SERVER_COUNT = 4;
    private static final int BACKLOG_COUNT = 6000;
    private static final int CONTACT_COUNT = 8;

    /** Exceeds the longest possible time of all contacts. */
    private static final int QUARANTINE_MILLIS = 1_200_000;

    /** What happens to the memberships and the origin's disk before the first contact. */
    enum Scenario {
        UNCHANGED,
        NEW_COURIER,
        REJOINED_COURIER,
        COURIER_BANNED_BY_MODERATOR,
        ORIGIN_BANNED_BY_MODERATOR,
        KICKED_ORIGIN,
        WIPED_ORIGIN,
        KICKED_ORIGIN_WITH_CONCURRENT_JOIN,
        ORIGIN_KICKED_BEFORE_DEMOTION,
        ORIGIN_KICKED_BEFORE_DEMOTION_WITH_CONCURRENT_JOIN,
        COURIER_REJOINED_AFTER_REDACTION
    }

    private Fixture fixture;
    private Random random;
    private EventId target;
    private int courierLevel;

    static Stream<Arguments> listRuns() {
        return IntStream.range(0, Integer.getInteger("weft.erasure.seeds", 8))
                .boxed()
                .flatMap(seed -> Stream.of(Scenario.values()).map(scenario -> Arguments.of(scenario, seed)));
    }

    @ParameterizedTest
    @MethodSource("listRuns")
    void originErasesOnlyWithoutDemotion(Scenario scenario, int seed) {
        Simulation simulation =
                new Simulation(seed, SERVER_COUNT).setErasureQuarantine(Duration.ofMillis(QUARANTINE_MILLIS));
        random = new Random(
                simulation.getRandom().nextLong() + List.of(Scenario.values()).indexOf(scenario));
        fixture = Fixture.createFixture(simulation, scenario == Scenario.NEW_COURIER ? COURIER : SERVER_COUNT);
        boolean isDemoted = seed % 4 != 0;
        createBacklog(scenario, isDemoted);
        if (scenario == Scenario.WIPED_ORIGIN) {
            fixture.getServer(ORIGIN).setSeeds(List.of());
            fixture.restartServer(ORIGIN, SimulatedServer::wipeDisk);
        }
        if (scenario == Scenario.KICKED_ORIGIN_WITH_CONCURRENT_JOIN
                || scenario == Scenario.ORIGIN_KICKED_BEFORE_DEMOTION_WITH_CONCURRENT_JOIN) {
            SimulatedServer origin = fixture.getServer(ORIGIN);
            simulation.awaitResult(
                    new SimulatedUser(simulation, origin, "@newcomer:" + origin.getName()).joinRoom(fixture.roomId()));
        }
        boolean isCourierBanned = scenario == Scenario.COURIER_BANNED_BY_MODERATOR && !isDemoted;
        int firstSource = scenario == Scenario.ORIGIN_BANNED_BY_MODERATOR || isCourierBanned ? MODERATOR : COURIER;

        for (int contact = 0; contact < CONTACT_COUNT; contact++) {
            int source = contact < CONTACT_COUNT / 2 ? firstSource : random.nextInt(2);
            if (random.nextInt(3) == 0) {
                importPartialBundle(source, scenario == Scenario.WIPED_ORIGIN || random.nextBoolean());
            } else {
                runContact(source);
            }
            if (random.nextInt(4) == 0) {
                fixture.restartServer(ORIGIN, _ -> {});
            }
            simulation.runFor(random.nextInt(1000, 40_000));
            assertThat(isErased(ORIGIN)).as("erased after contact %d", contact).isFalse();
        }

        fixture.getNetwork().addLink(simulation.selectServers(ORIGIN), listOtherServers(), 100_000_000, 10, 0);
        fixture.getNetwork().healNetwork();
        simulation.runFor(QUARANTINE_MILLIS + 4 * Simulation.CONVERGENCE_MILLIS);
        assertThat(IntStream.of(CREATOR, MODERATOR, ORIGIN)).allMatch(index -> isErased(index) != isDemoted);
    }

    /** In the logs of the moderator and the courier a backlog separates the redaction from the demotion. */
    private void createBacklog(Scenario scenario, boolean isDemoted) {
        Simulation simulation = fixture.simulation();
        boolean isKickedEarly = scenario == Scenario.ORIGIN_KICKED_BEFORE_DEMOTION
                || scenario == Scenario.ORIGIN_KICKED_BEFORE_DEMOTION_WITH_CONCURRENT_JOIN;
        courierLevel = isKickedEarly ? 50 : 0;
        fixture.awaitEvent(MODERATOR, setModeratorLevel(50));
        target = fixture.sendMessage(ORIGIN);
        fixture.awaitConvergence(CREATOR, MODERATOR, ORIGIN);
        fixture.splitNetwork(ORIGIN);
        fixture.splitNetwork(CREATOR);
        simulation.runFor(random.nextBoolean() ? 0 : 30_000);
        EventId last = isDemoted ? setModeratorLevel(0) : fixture.sendMessage(CREATOR);
        if (scenario == Scenario.REJOINED_COURIER) {
            fixture.awaitEvent(MODERATOR, fixture.setMembership(COURIER, COURIER, "leave"));
        }
        SimulatedUser moderator = fixture.getUser(MODERATOR);
        EventId redaction = simulation.awaitResult(moderator.sendEvents(
                fixture.roomId(),
                List.of(moderator.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + target + "\"}"))));
        if (scenario == Scenario.COURIER_BANNED_BY_MODERATOR) {
            fixture.setMembership(MODERATOR, COURIER, "ban");
        } else if (scenario == Scenario.ORIGIN_BANNED_BY_MODERATOR) {
            fixture.setMembership(MODERATOR, ORIGIN, "ban");
        } else if (isKickedEarly) {
            // The demotion is not in the past of this kick, and does not cancel it.
            fixture.awaitEvent(COURIER, redaction);
            fixture.setMembership(COURIER, ORIGIN, "leave");
        } else if (scenario == Scenario.COURIER_REJOINED_AFTER_REDACTION) {
            fixture.awaitEvent(COURIER, redaction);
            fixture.awaitEvent(MODERATOR, fixture.setMembership(COURIER, COURIER, "leave"));
        }
        fixture.sendMessages(MODERATOR, BACKLOG_COUNT);
        simulation.runFor(5000);
        fixture.getNetwork().healNetwork(listOtherServers(), listOtherServers());
        fixture.awaitEvent(MODERATOR, last);
        fixture.awaitConvergence(CREATOR, MODERATOR);
        if (scenario == Scenario.NEW_COURIER
                || scenario == Scenario.REJOINED_COURIER
                || scenario == Scenario.COURIER_REJOINED_AFTER_REDACTION) {
            simulation.awaitResult(fixture.getUser(COURIER).joinRoom(fixture.roomId(), fixture.getServer(MODERATOR)));
        } else if (scenario == Scenario.KICKED_ORIGIN || scenario == Scenario.KICKED_ORIGIN_WITH_CONCURRENT_JOIN) {
            fixture.setMembership(CREATOR, ORIGIN, "leave");
        }
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(!isDemoted || fixture.hasEvent(COURIER, last)).isTrue();
    }

    /** Connects the origin to {@code source} over a slow link, until shortly after the next events have arrived. */
    private void runContact(int source) {
        Simulation simulation = fixture.simulation();
        List<SimulatedServer> origin = simulation.selectServers(ORIGIN);
        fixture.getNetwork()
                .addLink(
                        origin,
                        simulation.selectServers(source),
                        random.nextInt(16_000, 128_000),
                        random.nextInt(20, 1500),
                        0);
        fixture.getNetwork().healNetwork(origin, simulation.selectServers(source));
        int initialLength = getOriginLength();
        for (int second = 0; second < 90 && getOriginLength() == initialLength; second++) {
            simulation.runFor(1000);
        }
        simulation.runFor(random.nextInt(10_000));
        fixture.splitNetwork(ORIGIN);
    }

    private void importPartialBundle(int source, boolean wholeHistory) {
        List<byte[]> chunks = BundleTransport.exportBundle(fixture, source, ORIGIN, wholeHistory);
        int initialLength = getOriginLength();
        int count = 0;
        if (random.nextInt(4) == 0) {
            BundleTransport.importBundle(fixture, ORIGIN, chunks.subList(0, random.nextInt(chunks.size() + 1)));
        }
        while (count < chunks.size() && getOriginLength() == initialLength) {
            importWithoutEnd(chunks.subList(0, ++count));
        }
    }

    /** Imports {@code chunks} as from a stalled medium, which does not report the end of the file. */
    private void importWithoutEnd(List<byte[]> chunks) {
        SimulatedServer origin = fixture.getServer(ORIGIN);
        origin.getProcess().runTask(() -> {
            BundleImport bundle = origin.getNode().getBundles().startImport();
            chunks.forEach(bundle::addBytes);
            while (bundle.runSlice()) {
                // Each call imports one slice.
            }
        });
    }

    private int getOriginLength() {
        Room room = fixture.getServer(ORIGIN).findRoom(fixture.roomId());
        return room == null ? 0 : room.getLength();
    }

    private List<SimulatedServer> listOtherServers() {
        return fixture.simulation().selectServers(CREATOR, MODERATOR, COURIER);
    }

    private EventId setModeratorLevel(int level) {
        return fixture.simulation()
                .awaitResult(fixture.getUser(CREATOR)
                        .setPowerLevels(
                                fixture.roomId(),
                                courierLevel == 0
                                        ? Map.of(fixture.getUser(MODERATOR), level)
                                        : Map.of(
                                                fixture.getUser(MODERATOR),
                                                level,
                                                fixture.getUser(COURIER),
                                                courierLevel)));
    }

    private boolean isErased(int index) {
        Room room = fixture.getServer(index).findRoom(fixture.roomId());
        return room != null
                && room.findPosition(target) >= 0
                && room.getEvent(room.findPosition(target)).getErasure() != null;
    }
}
