package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures reach a server that has rejoined, declined or missed events, and need no unchanged top level. */
class FormerMemberErasureTest {
    private static final int CREATOR = 0;
    private static final int MEMBER = 1;
    private static final int DEPARTED = 2;
    private static final int SETTLE_MILLIS = 2 * (int) Simulation.CONVERGENCE_MILLIS;

    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture = Fixture.createFixture(simulation, 3);

    @Test
    void serverThatRejoinsAndLeavesInASplitGetsANotice() {
        setMembership(DEPARTED, DEPARTED, "leave");
        EventId target = sendMessage(CREATOR);
        fixture.splitNetwork(CREATOR);
        joinRoom(DEPARTED);
        setMembership(DEPARTED, DEPARTED, "leave");
        redactEvent(target);

        healNetwork();

        assertThat(isErased(DEPARTED, target)).isTrue();
    }

    @Test
    void formerMemberWhoseRejoinWasDroppedGetsNotices() {
        setMembership(DEPARTED, DEPARTED, "leave");
        EventId earlierTarget = sendMessage(CREATOR);
        fixture.splitNetwork(CREATOR);
        fixture.setJoinRule("invite");
        joinRoom(DEPARTED);
        EventId laterTarget = sendMessage(MEMBER);
        healNetwork();
        assertThat(fixture.getServer(DEPARTED).isJoined(fixture.roomId())).isFalse();

        redactEvent(earlierTarget);
        redactEvent(laterTarget);

        assertThat(List.of(earlierTarget, laterTarget)).allMatch(target -> isErased(DEPARTED, target));
    }

    @Test
    void serverWhoseUserDeclinedErasesWhatItHeldAndGetsNothingElse() {
        EventId heldTarget = sendMessage(CREATOR);
        setMembership(DEPARTED, DEPARTED, "leave");
        EventId laterId = sendMessage(CREATOR);
        setMembership(CREATOR, DEPARTED, "invite");
        fixture.getUser(DEPARTED).declineInvite(fixture.roomId());

        redactEvent(heldTarget);

        assertThat(fixture.isDeclined(CREATOR, fixture.getUser(DEPARTED))).isTrue();
        assertThat(isErased(DEPARTED, heldTarget)).isTrue();
        assertThat(fixture.hasEvent(DEPARTED, laterId)).isFalse();
    }

    @Test
    void serverThatFetchesTheRoomWithoutAJoinGetsANotice() {
        setMembership(DEPARTED, DEPARTED, "leave");
        EventId target = sendMessage(CREATOR);
        simulation.awaitResult(fixture.getServer(DEPARTED)
                .getNode()
                .prepareJoin(
                        fixture.roomId(),
                        fixture.getUser(DEPARTED).id(),
                        List.of(fixture.getServer(CREATOR).getName())));
        simulation.runFor(SETTLE_MILLIS);

        redactEvent(target);

        assertThat(isErased(DEPARTED, target)).isTrue();
    }

    /** 40 notices exceed the recipient's window. */
    @Test
    void unsettledNoticesDelayNoLaterOne() {
        EventId heldTarget = sendMessage(CREATOR);
        List<EventId> missedTargets = leaveAfterTruncatedBundle(MEMBER, 40);
        fixture.getServer(MEMBER).kill();
        healNetwork();

        missedTargets.forEach(this::redactEvent);
        redactEvent(heldTarget);

        assertThat(isErased(DEPARTED, heldTarget)).isTrue();
    }

    @Test
    void departedOriginSignsForTheWriterOfATruncatedBundle() {
        EventId target = sendMessage(DEPARTED);
        leaveAfterTruncatedBundle(CREATOR, 1);
        healNetwork();

        redactEvent(target);

        assertThat(isErased(CREATOR, target)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100})
    void originThatLeftWhileTheCreatorWasAbsentSigns(int memberLevel) {
        simulation.awaitResult(fixture.getUser(CREATOR)
                .setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(MEMBER), memberLevel)));
        EventId target = sendMessage(DEPARTED);
        setMembership(CREATOR, CREATOR, "leave");
        setMembership(DEPARTED, DEPARTED, "leave");
        joinRoom(CREATOR);

        redactEvent(target);

        assertThat(List.of(CREATOR, MEMBER, DEPARTED)).allMatch(index -> isErased(index, target));
    }

    @Test
    void restoredOriginSignsForALostEventThatIsConcurrentWithItsBan() {
        SimulatedServer.Snapshot snapshot = fixture.getServer(DEPARTED).takeSnapshot();
        fixture.splitNetwork(CREATOR);
        EventId target = sendMessage(DEPARTED);
        setMembership(CREATOR, DEPARTED, "ban");
        healNetwork();
        fixture.restartServer(DEPARTED, server -> server.restoreBackup(snapshot));
        simulation.runFor(SETTLE_MILLIS);

        redactEvent(target);

        assertThat(isErased(CREATOR, target)).isTrue();
    }

    /** Returns messages that the departed server lacks, and that are concurrent with its leave. */
    private List<EventId> leaveAfterTruncatedBundle(int writerIndex, int messageCount) {
        fixture.splitNetwork(DEPARTED);
        simulation.awaitResult(fixture.getUser(writerIndex).sendMessages(fixture.roomId(), 30, 15_000));
        List<byte[]> bundle = BundleTransport.exportBundle(fixture, writerIndex, DEPARTED, false);
        int packIndex = IntStream.range(0, bundle.size())
                .filter(index -> bundle.get(index).length > 10_000)
                .findFirst()
                .orElseThrow();
        BundleTransport.importBundle(fixture, DEPARTED, bundle.subList(0, packIndex));
        List<EventId> missedIds = Stream.generate(() -> fixture.sendMessage(CREATOR))
                .limit(messageCount)
                .toList();
        setMembership(DEPARTED, DEPARTED, "leave");
        return missedIds;
    }

    private EventId sendMessage(int index) {
        EventId eventId = fixture.sendMessage(index);
        simulation.runFor(5000);
        return eventId;
    }

    private EventId setMembership(int senderIndex, int targetIndex, String membership) {
        EventId eventId = fixture.setMembership(senderIndex, targetIndex, membership);
        simulation.runFor(SETTLE_MILLIS);
        return eventId;
    }

    private void joinRoom(int index) {
        simulation.awaitResult(fixture.getUser(index).joinRoom(fixture.roomId(), fixture.getServer(MEMBER)));
        simulation.runFor(5000);
    }

    private void redactEvent(EventId target) {
        SimulatedUser creator = fixture.getUser(CREATOR);
        simulation.awaitResult(creator.sendEvents(
                fixture.roomId(),
                List.of(creator.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + target + "\"}"))));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        simulation.runFor(SETTLE_MILLIS);
    }

    private boolean isErased(int index, EventId target) {
        Room room = fixture.getRoom(index);
        return room.getEvent(room.findPosition(target)).getErasure() != null;
    }
}
