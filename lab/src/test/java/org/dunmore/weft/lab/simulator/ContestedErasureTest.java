package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An origin erases nothing for a redaction that is concurrent with a revocation which it holds. */
@Tag("slow")
class ContestedErasureTest {
    private static final int CREATOR = 0;
    private static final int MODERATOR = 1;
    private static final int ADMINISTRATOR = 2;
    private static final int AUTHOR = 3;
    private static final int SERVER_COUNT = 4;
    private static final int SETTLE_MILLIS = 10_000;
    private static final Duration LONG_QUARANTINE = Duration.ofMinutes(10);

    private Fixture fixture;
    private EventId target;

    static IntStream getSeeds() {
        return IntStream.range(0, Integer.getInteger("weft.erasure.seeds", 30));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originThatHoldsDemotionIgnoresQueuedRequest(boolean authorLeaves) {
        createRoom(1);
        fixture.splitNetwork(CREATOR, MODERATOR);
        fixture.awaitEvent(AUTHOR, awaitResult(setLevels(ADMINISTRATOR, 0, 0)));
        if (authorLeaves) {
            fixture.setMembership(AUTHOR, AUTHOR, "leave");
        }
        fixture.setMembership(MODERATOR, AUTHOR, "ban");
        awaitResult(redactEvent(MODERATOR, target));
        fixture.simulation().runFor(SETTLE_MILLIS);

        healNetwork();

        assertTargetIsKept(true);
    }

    /** The administrator's server is down, so only the origin can tell the requester of the demotion. */
    @Test
    void departedOriginPassesDemotionToRequester() {
        createRoom(1);
        fixture.splitNetwork(CREATOR, MODERATOR);
        EventId demotion = awaitResult(setLevels(ADMINISTRATOR, 0, 0));
        fixture.awaitEvent(AUTHOR, demotion);
        fixture.getServer(ADMINISTRATOR).kill();
        fixture.setMembership(AUTHOR, AUTHOR, "leave");
        fixture.setMembership(MODERATOR, AUTHOR, "ban");
        awaitResult(redactEvent(MODERATOR, target));
        fixture.simulation().runFor(SETTLE_MILLIS);

        healNetwork();

        assertThat(fixture.hasEvent(CREATOR, demotion)).isTrue();
        assertThat(isErased(AUTHOR)).isFalse();
    }

    /** The creator's ban cancels the administrator's kick, so the redaction takes effect. A third side could restore the kick. */
    @Test
    void canceledKickHidesTextUntilNewRedactionErasesIt() {
        createRoom(1);
        fixture.splitNetwork(ADMINISTRATOR, AUTHOR);
        fixture.awaitEvent(AUTHOR, fixture.setMembership(ADMINISTRATOR, MODERATOR, "leave"));
        fixture.setMembership(CREATOR, ADMINISTRATOR, "ban");
        awaitResult(redactEvent(MODERATOR, target));
        healNetwork();
        assertTargetIsKept(false);

        awaitResult(redactEvent(MODERATOR, target));
        fixture.simulation().runFor(SETTLE_MILLIS);

        assertThat(isErased(CREATOR)).isTrue();
    }

    /** Resolution can keep levels that a banned user set, if a later edit on the same side repeats them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void promotionByConcurrentlyBannedUserErasesNothing(boolean moderatorEditsLevels) {
        createRoom(1);
        awaitResult(setLevels(CREATOR, 0, 0));
        fixture.awaitConvergence(CREATOR, MODERATOR, ADMINISTRATOR, AUTHOR);
        fixture.splitNetwork(CREATOR, AUTHOR);
        fixture.setMembership(CREATOR, ADMINISTRATOR, "ban");
        fixture.awaitEvent(MODERATOR, awaitResult(setLevels(ADMINISTRATOR, 50, 0)));
        if (moderatorEditsLevels) {
            awaitResult(setLevels(MODERATOR, 50, 10));
        }
        awaitResult(redactEvent(MODERATOR, target));

        healNetwork();

        assertThat(isErased(AUTHOR)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"events_default\":75", "\"events\":{\"m.room.redaction\":75}"})
    void lossOfLevelForSendingRedactionsIsADemotion(String threshold) {
        createRoom(1);
        fixture.splitNetwork(MODERATOR);
        SimulatedUser creator = fixture.getUser(CREATOR);
        String content = "{%s,\"users\":{\"%s\":50}}"
                .formatted(threshold, fixture.getUser(MODERATOR).id());
        fixture.awaitEvent(
                AUTHOR,
                awaitResult(creator.sendEvents(
                        fixture.roomId(), List.of(creator.createBody(EventTypes.POWER_LEVELS, "", content)))));
        awaitResult(redactEvent(MODERATOR, target));

        healNetwork();

        assertTargetIsKept(true);
    }

    @Test
    void demotionInAThirdPartitionPreventsErasure() {
        assertDemotionPreventsErasure(LONG_QUARANTINE.minusMinutes(1));
    }

    @Test
    @ExpectedToFail(
            value = "the quarantine ends before any server that the origin reaches knows of the demotion",
            withExceptions = AssertionError.class)
    void demotionAfterASplitLongerThanTheQuarantinePreventsErasure() {
        assertDemotionPreventsErasure(LONG_QUARANTINE.plusMinutes(1));
    }

    private void assertDemotionPreventsErasure(Duration splitDuration) {
        createRoom(new Simulation(1, SERVER_COUNT).setErasureQuarantine(LONG_QUARANTINE));
        fixture.splitNetwork(CREATOR);
        awaitResult(setLevels(CREATOR, 0, 0));
        awaitResult(redactEvent(MODERATOR, target));
        fixture.simulation().runFor(splitDuration.toMillis());

        healNetwork();
        fixture.simulation().runFor(LONG_QUARANTINE.toMillis());

        assertTargetIsKept(true);
    }

    @Test
    @ExpectedToFail(
            value = "a departed origin may not read the redaction, so it cannot verify the request",
            withExceptions = AssertionError.class)
    void departedOriginSignsNoRequestWithoutRedaction() {
        createRoom(1);
        fixture.awaitEvent(CREATOR, fixture.setMembership(AUTHOR, AUTHOR, "leave"));
        fixture.simulation().runFor(SETTLE_MILLIS);
        fixture.simulation().checker.erasures.exemptEvent(target);

        requestProof();

        assertThat(isErased(AUTHOR)).isFalse();
    }

    @Test
    void departedServerErasesTextOfAnotherOrigin() {
        createRoom(1);
        fixture.awaitEvent(AUTHOR, fixture.setMembership(MODERATOR, MODERATOR, "leave"));
        awaitResult(redactEvent(AUTHOR, target));

        healNetwork();

        assertThat(isErased(MODERATOR)).isTrue();
    }

    @Test
    void departedOriginWithConcurrentPowerEventSignsByBundles() {
        createRoom(1);
        fixture.splitNetwork(ADMINISTRATOR, AUTHOR);
        fixture.awaitEvent(AUTHOR, awaitResult(setLevels(ADMINISTRATOR, 50, 10)));
        fixture.splitNetwork(AUTHOR);
        fixture.setMembership(CREATOR, AUTHOR, "ban");
        awaitResult(redactEvent(CREATOR, target));

        for (int round = 0; round < 3; round++) {
            fixture.simulation().runFor(SETTLE_MILLIS);
            BundleTransport.exchangeBundles(fixture, AUTHOR, CREATOR);
        }

        assertThat(isErased(AUTHOR)).isTrue();
    }

    @Test
    void joinedOriginSignsNoRequest() {
        createRoom(1);

        assertThat(requestProof()).containsExactly(new Message.ErasureReceipt(fixture.roomId(), target, false, null));
        assertTargetIsKept(true);
    }

    /** Has the origin answer a request of the creator's server, which holds all its power events. */
    private List<Message.ErasureReceipt> requestProof() {
        ServerProcess origin = fixture.getServer(AUTHOR).getProcess();
        List<Message.ErasureReceipt> receipts = new ArrayList<>();
        origin.runTask(() -> receipts.add(origin.eraser.answerRequest(
                fixture.getServer(CREATOR).getName(),
                new Message.ErasureRequest(fixture.roomId(), target, Long.MAX_VALUE, new byte[0]),
                _ -> true)));
        return receipts;
    }

    @Test
    void originWithNewKeyConfirmsRedactionThatArrivesWithItsBan() {
        createRoom(1);
        List.of(CREATOR, ADMINISTRATOR, AUTHOR)
                .forEach(index -> fixture.getServer(index).kill());
        awaitResult(redactEvent(MODERATOR, target));
        fixture.setMembership(MODERATOR, AUTHOR, "ban");
        assertErasureWithNewKey();
    }

    @ParameterizedTest
    @ValueSource(ints = {CREATOR, MODERATOR})
    void originWithNewKeySignsForATopLevelServer(int senderIndex) {
        createRoom(1);
        List.of(ADMINISTRATOR, AUTHOR).forEach(index -> fixture.getServer(index).kill());
        awaitResult(redactEvent(senderIndex, target));
        fixture.setMembership(senderIndex, AUTHOR, "ban");
        assertErasureWithNewKey();
    }

    private void assertErasureWithNewKey() {
        fixture.getServer(AUTHOR).replaceKey();
        fixture.getServer(AUTHOR).start();

        awaitErasure(AUTHOR);
        awaitErasure(MODERATOR);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void departedOriginKeepsErasureThroughPowerLoss(int seed) {
        createRoom(seed);
        fixture.awaitEvent(CREATOR, fixture.setMembership(AUTHOR, AUTHOR, "leave"));
        fixture.getServer(AUTHOR).setSyncMillis(500);
        awaitResult(redactEvent(CREATOR, target));
        awaitErasure(CREATOR);

        fixture.getServer(AUTHOR).cutPower();
        fixture.getServer(AUTHOR).start();

        assertThat(isErased(AUTHOR)).isTrue();
    }

    /** The simulation's {@link ErasureChecker} judges every erasure, and every redaction that is shown at the end. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void randomModerationInSplitsErasesOnlyForUncontestedRedactions(int seed) {
        createRoom(seed);
        Random random = new Random(seed);
        List<EventId> messageIds = new ArrayList<>(List.of(target));
        for (int round = 0; round < 6; round++) {
            for (int index = 0; index < SERVER_COUNT; index++) {
                var _ = fixture.getUser(index).joinRoom(fixture.roomId(), fixture.getServer(CREATOR));
                var _ = fixture.getUser(index).sendMessage(fixture.roomId()).thenAccept(messageIds::add);
            }
            var _ = setLevels(CREATOR, 50, 0);
            fixture.simulation().runFor(SETTLE_MILLIS);
            fixture.splitNetwork(random.nextInt(SERVER_COUNT), random.nextInt(SERVER_COUNT));
            for (int step = 0; step < 16; step++) {
                var _ = startRandomAction(random, messageIds);
                fixture.simulation().runFor(random.nextInt(1500));
            }
            fixture.getNetwork().healNetwork();
            fixture.simulation().runFor(2 * SETTLE_MILLIS);
        }
        healNetwork();

        for (SimulatedServer server : fixture.simulation().getServers()) {
            fixture.simulation().checker.checkConsistency(server.getProcess(), server.getRoom(fixture.roomId()));
        }
    }

    private CompletableFuture<EventId> startRandomAction(Random random, List<EventId> messageIds) {
        int senior = random.nextBoolean() ? CREATOR : ADMINISTRATOR;
        return switch (random.nextInt(10)) {
            case 0 -> setLevels(senior, 0, 0);
            case 1 -> setLevels(senior, 50, random.nextInt(20));
            case 2 -> fixture.getUser(senior).setMembership(fixture.roomId(), fixture.getUser(MODERATOR), "leave");
            case 3 -> fixture.getUser(MODERATOR).setMembership(fixture.roomId(), fixture.getUser(AUTHOR), "leave");
            case 4 -> fixture.getUser(AUTHOR).leaveRoom(fixture.roomId());
            default -> redactEvent(MODERATOR, messageIds.get(random.nextInt(messageIds.size())));
        };
    }

    private void createRoom(int seed) {
        createRoom(new Simulation(seed, SERVER_COUNT));
    }

    private void createRoom(Simulation simulation) {
        fixture = Fixture.createFixture(simulation, SERVER_COUNT);
        awaitResult(setLevels(CREATOR, 50, 0));
        target = fixture.sendMessage(AUTHOR);
        fixture.awaitConvergence(IntStream.range(0, SERVER_COUNT).toArray());
    }

    private CompletableFuture<EventId> setLevels(int senderIndex, int moderatorLevel, int authorLevel) {
        SimulatedUser sender = fixture.getUser(senderIndex);
        String content = "{\"users\":{\"%s\":100,\"%s\":%d,\"%s\":%d}}"
                .formatted(
                        fixture.getUser(ADMINISTRATOR).id(),
                        fixture.getUser(MODERATOR).id(),
                        moderatorLevel,
                        fixture.getUser(AUTHOR).id(),
                        authorLevel);
        return sender.sendEvents(fixture.roomId(), List.of(sender.createBody(EventTypes.POWER_LEVELS, "", content)));
    }

    private CompletableFuture<EventId> redactEvent(int senderIndex, EventId targetId) {
        SimulatedUser sender = fixture.getUser(senderIndex);
        return sender.sendEvents(
                fixture.roomId(),
                List.of(sender.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + targetId + "\"}")));
    }

    private EventId awaitResult(CompletableFuture<EventId> request) {
        return fixture.simulation().awaitResult(request);
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);
    }

    private boolean isErased(int index) {
        Room room = fixture.getRoom(index);
        return room.getEvent(room.findPosition(target)).getErasure() != null;
    }

    private void awaitErasure(int index) {
        fixture.simulation()
                .runUntil(
                        () -> isErased(index),
                        Simulation.CONVERGENCE_MILLIS,
                        () -> "server " + index + " has the text");
    }

    private void assertTargetIsKept(boolean expectedShown) {
        assertThat(IntStream.range(0, SERVER_COUNT)).noneMatch(this::isErased);
        Room room = fixture.getRoom(CREATOR);
        assertThat(fixture.getServer(CREATOR).getProcess().getView(room).isShownInFull(room.findPosition(target)))
                .isEqualTo(expectedShown);
    }
}
