package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Server 0 removes or mutes the user of the honest server 1 across a split, and faults delay the heal for minutes or hours.
 * The {@link PromiseChecker} fails a test at any automatic seal.
 */
@Tag("slow")
class HonestSealFaultTest {
    private static final long MAX_HEAL_MILLIS = 4 * 3_600_000;

    private final List<EventId> confirmedIds = new ArrayList<>();
    private Simulation simulation = new Simulation(1, 3);
    private Fixture fixture;

    @Test
    void backlogThatTakesOverAnHourVoidsNothing() {
        startServers(16_000);
        fixture.splitNetwork(1);
        sendBacklog(1, 4000, 4000);
        fixture.setMembership(0, 1, "leave");

        assertThat(healNetwork()).isGreaterThan(3_600_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void pauseDuringABacklogVoidsNothing(int serverIndex) {
        startBacklog();
        ServerProcess process = fixture.getServer(serverIndex).getProcess();
        process.setPaused(true);
        simulation.runFor(65_000);
        process.setPaused(false);

        healNetwork();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lowDiskDuringABacklogVoidsNothing(int serverIndex) {
        startBacklog();
        ServerProcess process = fixture.getServer(serverIndex).getProcess();
        process.setStorageAvailable(false);
        simulation.runFor(1_800_000);
        process.setStorageAvailable(true);

        healNetwork();
    }

    @Test
    void repeatedRestoresToBeforeAKickVoidNothing() {
        startServers(256_000);
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        fixture.splitNetwork(1);
        fixture.setMembership(0, 1, "leave");
        for (int round = 0; round < 8; round++) {
            fixture.splitNetwork(1);
            fixture.restartServer(1, server -> server.restoreDisk(snapshot));
            sendBacklog(1, 5, 100);
            healNetwork();
        }
    }

    /** Server 1 confirms the change before the events that it has lost arrive from server 2. */
    @ParameterizedTest
    @ValueSource(ints = {100, 4000})
    void lostBacklogFromAThirdServerVoidsNothing(int textLength) {
        simulation.getNetwork().addLink(simulation.selectServers(2), simulation.selectServers(0, 1), 32_000, 400, 0);
        fixture = Fixture.createFixture(simulation, 3);
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        fixture.splitNetwork(0);
        changeRights("mute");
        sendBacklog(1, 4000 * 1000 / (textLength + 300), textLength);
        awaitConfirmedEvents(2);
        fixture.splitNetwork(2);
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        fixture.getNetwork().healNetwork(simulation.selectServers(0), simulation.selectServers(1));
        simulation.runFor(60_000);

        healNetwork();
    }

    /** Servers 2 to 7 each hold five more of the events that server 1 has lost, and return in that order. */
    @Test
    void successiveReturnsOfLostEventsVoidNothing() {
        simulation = new Simulation(1, 8);
        fixture = Fixture.createFixture(simulation, 8);
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        fixture.splitNetwork(0);
        changeRights("mute");
        for (int holderIndex = 2; holderIndex < 8; holderIndex++) {
            sendBacklog(1, 5, 100);
            awaitConfirmedEvents(holderIndex);
            fixture.splitNetwork(holderIndex);
        }
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        for (int serverIndex = 1; serverIndex < 8; serverIndex++) {
            fixture.getNetwork()
                    .healNetwork(
                            simulation.getServers().subList(0, serverIndex), simulation.selectServers(serverIndex));
            simulation.runFor(60_000);
        }

        healNetwork();
    }

    /**
     * Server 1 exports six bundles before it loses their events, and the recipient imports one each minute. Server 2 reaches
     * only server 1, which so passes its own events on to server 0.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void successiveBundlesOfLostEventsVoidNothing(int recipientIndex) {
        // The checker would also fail at a provisional seal, which is lifted and voids nothing.
        simulation.disableEventChecks();
        fixture = Fixture.createFixture(simulation, 3);
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        fixture.splitNetwork(1);
        changeRights("mute");
        List<List<byte[]>> bundles = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            sendBacklog(1, 5, 100);
            bundles.add(BundleTransport.exportBundle(fixture, 1, recipientIndex, false));
        }
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        fixture.getNetwork().healNetwork();
        if (recipientIndex == 2) {
            fixture.splitNetwork(2);
            fixture.getNetwork().healNetwork(simulation.selectServers(1), simulation.selectServers(2));
        }
        for (List<byte[]> bundle : bundles) {
            simulation.runFor(60_000);
            BundleTransport.importBundle(fixture, recipientIndex, bundle);
        }
        simulation.runFor(600_000);

        assertAllShown();
    }

    /** The events that the restored server 1 has lost precede the change, and take about 25 minutes to return. */
    @Test
    void slowReturnOfOwnLostEventsVoidsNothing() {
        startServers(16_000);
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        sendBacklog(1, 1500, 3000);
        awaitConfirmedEvents(0);
        awaitConfirmedEvents(2);
        fixture.splitNetwork(1);
        changeRights("mute");
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        simulation.repeatAction(5000, this::sendChatMessage);
        fixture.getNetwork().healNetwork();
        simulation.runFor(2_400_000);

        healNetwork();
    }

    /** Server 0 receives a slow backlog through server 2, which has reached server 1 first. */
    @ParameterizedTest
    @CsvSource({"100, mute", "4000, mute", "4000, leave"})
    void slowBacklogThroughAnotherServerOfTheSiteVoidsNothing(int textLength, String change) {
        startServers(16_000);
        fixture.splitNetwork(1);
        sendBacklog(1, 6000 * 1000 / (textLength + 100), textLength);
        changeRights(change);
        fixture.getNetwork().healNetwork(simulation.selectServers(2), simulation.selectServers(1));
        simulation.runFor(180_000);

        healNetwork();
    }

    /** The seal has the content that d310361 wrote after a timeout, which the checker would refuse. */
    @Test
    void storedSealOfAnHonestUserIsLifted() {
        simulation.disableEventChecks();
        startServers(256_000);
        fixture.splitNetwork(1);
        sendBacklog(1, 500, 1000);
        String content = "{\"sealed\":true,\"automatic\":true,\"ignored_event\":\"%s\"}"
                .formatted(fixture.setMembership(0, 1, "leave"));
        SimulatedUser owner = fixture.getUser(0);
        simulation.awaitResult(
                owner.sendEvents(fixture.roomId(), List.of(owner.createBody(EventTypes.SEAL, getSealKey(), content))));
        fixture.restartServer(0, _ -> {});
        simulation.runFor(600_000);
        fixture.getNetwork().healNetwork();

        assertAllShown();
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.seal.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomFaultsVoidNothing(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        simulation = new Simulation(seed, 3);
        startServers(16_000L << random.nextInt(5));
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        fixture.splitNetwork(1);
        sendBacklog(1, random.nextInt(1, 1500), random.nextInt(10, 3000));
        sendBacklog(2, random.nextInt(1, 1500), random.nextInt(10, 3000));
        changeRights(List.of("leave", "ban", "mute").get(random.nextInt(3)));
        simulation.repeatAction(random.nextInt(1000, 10_000), this::sendChatMessage);
        fixture.getNetwork().healNetwork();
        for (int faultCount = 0; faultCount < 8; faultCount++) {
            simulation.runFor(random.nextInt(120_000));
            ServerProcess process = fixture.getServer(random.nextInt(3)).getProcess();
            int durationMillis = random.nextInt(900_000) >> random.nextInt(5);
            switch (random.nextInt(4)) {
                case 0 -> process.setPaused(true);
                case 1 -> process.setStorageAvailable(false);
                case 2 -> fixture.splitNetwork(process.getServer().getIndex());
                default -> {
                    fixture.splitNetwork(1);
                    fixture.restartServer(1, server -> server.restoreDisk(snapshot));
                    confirmedIds.removeIf(id -> !fixture.hasEvent(0, id));
                }
            }
            simulation.runFor(durationMillis);
            if (!process.isStopped()) {
                process.setPaused(false);
                process.setStorageAvailable(true);
            }
            fixture.getNetwork().healNetwork();
        }

        healNetwork();
    }

    private void startServers(long bitsPerSecond) {
        simulation.getServers().forEach(server -> server.setSite(server.getIndex() == 1 ? "south" : "north"));
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0, 2), simulation.selectServers(1), bitsPerSecond, 400, 0);
        fixture = Fixture.createFixture(simulation, 3);
    }

    /** Returns 4 s after the first pack of a backlog that needs about two minutes has arrived. */
    private void startBacklog() {
        startServers(256_000);
        fixture.splitNetwork(1);
        sendBacklog(1, 2000, 3000);
        sendBacklog(2, 500, 4000);
        fixture.setMembership(0, 1, "leave");
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(0, confirmedIds.getFirst());
        simulation.runFor(4000);
    }

    private void changeRights(String change) {
        simulation.awaitResult(
                change.equals("mute")
                        ? fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), -1))
                        : fixture.getUser(0).setMembership(fixture.roomId(), fixture.getUser(1), change));
    }

    private void sendBacklog(int serverIndex, int count, int textLength) {
        for (int sentCount = 0; sentCount < count; sentCount += 50) {
            confirmedIds.add(simulation.awaitResult(fixture.getUser(serverIndex)
                    .sendMessages(fixture.roomId(), Math.min(50, count - sentCount), textLength)));
        }
    }

    /** Server 1 refuses the message once it holds the change. */
    private void sendChatMessage() {
        var _ = fixture.getUser(1).sendMessage(fixture.roomId()).thenAccept(confirmedIds::add);
    }

    private long awaitConfirmedEvents(int serverIndex) {
        return simulation.runUntil(
                () -> fixture.hasEvent(serverIndex, confirmedIds.getLast())
                        && confirmedIds.stream().allMatch(id -> fixture.hasEvent(serverIndex, id)),
                MAX_HEAL_MILLIS,
                () -> "server " + serverIndex + " lacks confirmed events");
    }

    private String getSealKey() {
        return "user:" + fixture.getUser(1).id();
    }

    private void assertAllShown() {
        simulation.runFor(120_000);
        awaitConfirmedEvents(0);
        Room room = fixture.getRoom(0);
        RoomView view = fixture.getServer(0).getProcess().getView(room);
        assertThat(confirmedIds).isNotEmpty().allMatch(id -> view.isShownInFull(room.findPosition(id)));
    }

    /** Requires that server 0 gets and shows every confirmed event, and returns how long their arrival took. */
    private long healNetwork() {
        fixture.getNetwork().healNetwork();
        long healMillis = awaitConfirmedEvents(0);
        assertAllShown();
        assertThat(fixture.getRoom(0).getCurrentState().get(EventTypes.SEAL, getSealKey()))
                .isNull();
        return healMillis;
    }
}
