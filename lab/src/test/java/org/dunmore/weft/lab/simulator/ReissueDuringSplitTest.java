package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Both sides of a split moderate. A rebuild of server 0 sends its events again after the heal, and a backup returns the originals. */
class ReissueDuringSplitTest {
    private static final int SEGMENT_LENGTH = 256;
    private static final String TOPIC = "m.room.topic";

    private final Simulation simulation = new Simulation(1, 3).setErasureQuarantine(Duration.ofMinutes(2));
    private final SimulatedServer server = simulation.getServer(0);
    private final SimulatedUser localModerator = server.getUser("moderator");
    private final SimulatedUser member = simulation.getServer(1).getUser("member");
    private final Fixture fixture;
    private final SimulatedUser owner;
    private final SimulatedUser remoteModerator;

    private final SimulatedUser earlyModerator = simulation.getServer(1).getUser("early");

    ReissueDuringSplitTest() {
        simulation.enableServerLogs();
        simulation.disableEventChecks();
        fixture = Fixture.createFixture(simulation, 2);
        owner = fixture.getUser(0);
        remoteModerator = fixture.getUser(1);
        new LogOwner(simulation, server).putRows(0, 1, "account");
        List.of(localModerator, member).forEach(user -> simulation.awaitResult(user.joinRoom(fixture.roomId())));
        simulation.awaitResult(owner.setPowerLevels(fixture.roomId(), Map.of(remoteModerator, 90, localModerator, 50)));
        fixture.awaitConvergence(0, 1);
        fixture.sendMessages(0, SEGMENT_LENGTH - fixture.getRoom(0).getLength());
        fixture.awaitConvergence(0, 1);
        // Only the destroyed segment shows that server 0 held this promotion before the split.
        simulation.awaitResult(remoteModerator.setPowerLevels(
                fixture.roomId(), Map.of(remoteModerator, 90, localModerator, 50, earlyModerator, 50)));
        fixture.awaitConvergence(0, 1);
        fixture.splitNetwork(0);
        // These make an original deeper than its copy, so that it wins.
        IntStream.range(0, 16).forEach(number -> setState(owner, "org.example.counter", "" + number));
        fixture.sendMessages(0, SEGMENT_LENGTH);
    }

    @Test
    void banThatTheHealHasCanceledStaysCanceledAfterANewPromotion() {
        simulation.awaitResult(localModerator.setMembership(fixture.roomId(), member, "ban"));
        setState(owner, TOPIC, "first");
        setLevel(remoteModerator, localModerator, 0);
        SimulatedServer.Snapshot backup = rebuildServer();
        setLevel(remoteModerator, localModerator, 50);

        restoreBackup(backup);

        assertThat(getState().getMembership(member.id())).isEqualTo(Membership.JOIN);
    }

    @Test
    void promotionThatAnOriginalCancelsIsNotRepeated() {
        promoteDuringBan();

        restoreBackup(rebuildServer());

        assertThat(getState().getPowerLevels().getUserLevel(member.id())).isZero();
    }

    @Test
    @ExpectedToFail(value = "the copy of the ban follows the promotion", withExceptions = AssertionError.class)
    void copyOfABanCancelsAPromotionOfTheSplit() {
        promoteDuringBan();

        rebuildServer();

        assertThat(getState().getPowerLevels().getUserLevel(member.id())).isZero();
    }

    @Test
    void copyOfABanLeavesAPromotionThatPrecededItsOriginal() {
        promoteDuringBan();

        rebuildServer();

        assertThat(getState().getPowerLevels().getUserLevel(earlyModerator.id()))
                .isEqualTo(50);
    }

    @Test
    void redactionThatAnOriginalCancelsIsNotRepeated() {
        EventId messageId = simulation.awaitResult(
                member.sendEvents(fixture.roomId(), List.of(member.createBody("org.example.text", null, "{}"))));
        setLevel(owner, remoteModerator, 0);
        fixture.redactEvent(1, messageId);

        restoreBackup(rebuildServer());

        assertThat(isShown(1, messageId)).isTrue();
    }

    @Test
    void redactionOfAStateOriginalHidesAndErasesItsCopy() {
        EventId originalId = setState(owner, TOPIC, "first");
        SimulatedServer.Snapshot backup = rebuildServer();
        EventId copyId = getTopic().getId();
        restoreBackup(backup);

        requireRemovalOfBoth(originalId, copyId);
    }

    @Test
    void redactionOfAStateCopyHidesAndErasesItsCurrentOriginal() {
        EventId originalId = setState(owner, TOPIC, "first");
        SimulatedServer.Snapshot backup = rebuildServer();
        EventId copyId = getTopic().getId();
        restoreBackup(backup);
        assertThat(getTopic().getId()).isEqualTo(originalId);

        requireRemovalOfBoth(copyId, originalId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void redactionOfARepeatedTopicOrOfItsRepetitionHidesAndErasesBoth(boolean namesRepetition) {
        setState(owner, TOPIC, "first");
        SimulatedServer.Snapshot backup = rebuildServer();
        EventId sourceId = setState(owner, TOPIC, "second");
        restoreBackup(backup);
        EventId repetitionId = getTopic().getId();
        assertThat(repetitionId).isNotEqualTo(sourceId);
        // The link must outlast a restore, which repeats nothing.
        restoreBackup(backup);
        assertThat(getTopic().getId()).isEqualTo(repetitionId);
        assertThat(List.of(sourceId, repetitionId)).allMatch(id -> isShown(1, id));

        requireRemovalOfBoth(namesRepetition ? repetitionId : sourceId, namesRepetition ? sourceId : repetitionId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inviteOmitsATopicWhoseDuplicateIsRedacted(boolean isRepeated) {
        setState(owner, TOPIC, isRepeated ? "first" : "secret");
        SimulatedServer.Snapshot backup = rebuildServer();
        EventId duplicateId =
                isRepeated ? setState(owner, TOPIC, "secret") : getTopic().getId();
        restoreBackup(backup);
        assertThat(getTopic().getId()).isNotEqualTo(duplicateId);
        SimulatedUser earlyInvitee = simulation.getServer(2).getUser("early");
        SimulatedUser lateInvitee = simulation.getServer(2).getUser("late");
        inviteUser(earlyInvitee);
        assertThat(listInviteTopics(earlyInvitee)).containsExactly("{\"value\":\"secret\"}");

        fixture.redactEvent(1, duplicateId);
        inviteUser(lateInvitee);

        assertThat(listInviteTopics(lateInvitee)).containsExactly("{}");
        assertThat(listInviteTopics(earlyInvitee)).containsExactly("{}");
    }

    @Test
    void startWithANewKeyStatesNoReplacementAgain() {
        setState(owner, TOPIC, "first");
        restoreBackup(rebuildServer());
        fixture.restartServer(0, SimulatedServer::replaceKey);
        fixture.sendMessage(0);
        simulation.runFor(60_000);
        int length = fixture.getRoom(1).getLength();

        fixture.restartServer(0, _ -> {});
        simulation.runFor(60_000);

        assertThat(fixture.getRoom(1).getLength()).isEqualTo(length);
    }

    @Test
    void reissuedRedactionNamesTheSourceOfADestroyedRepetition() {
        setState(owner, TOPIC, "first");
        SimulatedServer.Snapshot backup = rebuildServer();
        EventId sourceId = setState(owner, TOPIC, "second");
        simulation.runFor(5000);
        SimulatedServer.Snapshot memberBackup = fixture.getServer(1).takeSnapshot();
        restoreBackup(backup);
        StateEvent repetition = getTopic();
        int position = fixture.getRoom(0).findPosition(repetition.getId());
        fixture.splitNetwork(0);
        fixture.restartServer(1, stopped -> stopped.restoreBackup(memberBackup));
        fixture.sendMessages(0, SEGMENT_LENGTH);
        simulation.awaitResult(localModerator.sendEvents(
                fixture.roomId(),
                List.of(localModerator.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + sourceId + "\"}"))));

        server.getProcess()
                .disk
                .delete(Table.SEGMENTS.createKey(fixture.getRoom(0).getNumber(), position - position % SEGMENT_LENGTH));
        simulation.awaitResult(owner.createRoom("invite"));
        fixture.restartServer(0, SalvageTest::rebuildStore);
        fixture.getNetwork().healNetwork();
        simulation.runFor(30_000);
        server.getProcess().runTask(server.getNode().getRecovery()::acceptLoss);
        simulation.runFor(60_000);

        assertThat(fixture.hasEvent(1, repetition.getId())).isFalse();
        assertThat(isShown(1, sourceId)).isFalse();
    }

    @Test
    void canceledRedactionLeavesTheTextOfACurrentOriginal() {
        EventId originalId = restoreTopicOriginal();

        cancelAfterRestart(() -> fixture.redactEvent(1, originalId));

        assertThat(List.of(0, 1)).allMatch(index -> isShown(index, getTopic().getId()));
    }

    @Test
    void canceledTopicLeavesTheTextOfTheOriginalThatItReplaced() {
        EventId originalId = restoreTopicOriginal();

        cancelAfterRestart(() -> setState(remoteModerator, TOPIC, "second"));

        assertThat(getTopic().getId()).isEqualTo(originalId);
        assertThat(List.of(0, 1)).allMatch(index -> isShown(index, originalId));
    }

    /** Returns the original of a reissued topic, which is current again. A user of server 2 can demote the remote moderator. */
    private EventId restoreTopicOriginal() {
        EventId originalId = setState(owner, TOPIC, "first");
        restoreBackup(rebuildServer());
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), server));
        setLevel(owner, fixture.getUser(2), 100);
        fixture.awaitConvergence(0, 1, 2);
        assertThat(getTopic().getId()).isEqualTo(originalId);
        return originalId;
    }

    /** Server 0 restarts after the remote moderator's {@code change}, and then receives a concurrent demotion. */
    private void cancelAfterRestart(Supplier<EventId> change) {
        fixture.splitNetwork(0, 1);
        setLevel(fixture.getUser(2), remoteModerator, 0);
        fixture.awaitEvent(0, change.get());
        fixture.restartServer(0, _ -> {});
        simulation.runFor(30_000);
        fixture.getNetwork().healNetwork();
        simulation.runFor(simulation.getErasureQuarantine().toMillis() + 120_000);
        fixture.awaitConvergence(0, 1, 2);
    }

    private void requireRemovalOfBoth(EventId redactedId, EventId duplicateId) {
        fixture.awaitEvent(0, fixture.redactEvent(1, redactedId));

        assertThat(List.of(0, 1)).noneMatch(index -> isShown(index, duplicateId));
        simulation.runFor(simulation.getErasureQuarantine().toMillis() + 120_000);
        assertThat(List.of(0, 1))
                .allMatch(index -> fixture.isErased(index, redactedId) && fixture.isErased(index, duplicateId));
    }

    private void inviteUser(SimulatedUser invitee) {
        simulation.awaitResult(remoteModerator.setMembership(fixture.roomId(), invitee, "invite"));
        simulation.runFor(30_000);
    }

    private List<String> listInviteTopics(SimulatedUser invitee) {
        return simulation.getServer(2).getNode().getInvites(invitee.id()).getFirst().strippedState().stream()
                .filter(body -> body.type().equals(TOPIC))
                .map(body -> new String(body.content(), UTF_8))
                .toList();
    }

    private void promoteDuringBan() {
        simulation.awaitResult(owner.setMembership(fixture.roomId(), remoteModerator, "ban"));
        setLevel(remoteModerator, member, 50);
    }

    /** Returns a backup from before the damage. */
    private SimulatedServer.Snapshot rebuildServer() {
        exemptEvents();
        simulation.runFor(1000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        ReissuedStateTest.rebuildWithoutSecondSegment(fixture);
        fixture.awaitConvergence(0, 1);
        return backup;
    }

    private void restoreBackup(SimulatedServer.Snapshot backup) {
        simulation.runFor(5000);
        exemptEvents();
        fixture.restartServer(0, stopped -> stopped.restoreBackup(backup));
        simulation.runFor(30_000);
        fixture.awaitConvergence(0, 1);
    }

    /** The checker does not know that a redaction applies to duplicates. */
    private void exemptEvents() {
        fixture.listEventIds(0).forEach(simulation.checker.erasures::exemptEvent);
    }

    private void setLevel(SimulatedUser sender, SimulatedUser target, int level) {
        Map<SimulatedUser, Integer> levels =
                new HashMap<>(Map.of(remoteModerator, 90, localModerator, 50, earlyModerator, 50));
        levels.put(target, level);
        simulation.awaitResult(sender.setPowerLevels(fixture.roomId(), levels));
    }

    private EventId setState(SimulatedUser sender, String type, String value) {
        return simulation.awaitResult(sender.sendEvents(
                fixture.roomId(), List.of(sender.createBody(type, "", "{\"value\":\"" + value + "\"}"))));
    }

    private RoomState getState() {
        return fixture.getRoom(1).getCurrentState();
    }

    private StateEvent getTopic() {
        return requireNonNull(getState().get(TOPIC, ""));
    }

    private boolean isShown(int serverIndex, EventId eventId) {
        Room room = fixture.getRoom(serverIndex);
        return fixture.getServer(serverIndex).getProcess().getView(room).isShownInFull(room.findPosition(eventId));
    }
}
