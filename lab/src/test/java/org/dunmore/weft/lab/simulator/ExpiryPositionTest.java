package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A message's expiry does not depend on its position in one server's log. Servers 0 and 1 are members. */
class ExpiryPositionTest {
    private static final long LIFETIME_MILLIS = 600_000;

    private final Simulation simulation = new Simulation(1, 3).setErasureQuarantine(Duration.ofDays(7));
    private final Fixture fixture = Fixture.createFixture(simulation, 2);

    @Test
    void messageSentDuringAGapIsShownForItsLifetime() {
        setPolicy();
        awaitExpiry(fixture.sendMessages(0, 1000));
        rebuildWithGapInSplit(0);
        EventId messageId = fixture.sendMessage(0);

        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1);
        simulation.runFor(30_000);

        assertThat(isShown(0, messageId)).as("the new message is shown").isTrue();
    }

    @Test
    void expiredMessageBeforeAGapStaysHidden() {
        EventId messageId = fixture.sendMessage(0);
        EventId lastId = fixture.sendMessages(0, 1000);
        setPolicy();
        awaitExpiry(lastId);

        rebuildWithGapInSplit(0);

        assertThat(isShown(0, messageId)).as("the expired message is shown").isFalse();
    }

    @Test
    void newServerHidesAMessageThatHasExpiredOnAllMembers() {
        setPolicy();
        EventId messageId = fixture.sendMessage(1);
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        awaitExpiry(messageId);

        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        simulation.runFor(30_000);

        assertThat(isShown(2, messageId)).as("the expired message is shown").isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -86_400_000})
    void healOfAGapShowsNoExpiredMessageAndHidesNoNewOne(long clockSkewMillis) {
        setPolicy();
        awaitExpiry(fixture.sendMessages(0, 6000));
        List<EventId> expiredIds = fixture.listEventIds(0).subList(100, 6000);
        fixture.getServer(0).setClockSkewMillis(clockSkewMillis);
        rebuildWithGapInSplit(0);
        List<EventId> newIds = List.of(fixture.sendMessage(0), fixture.sendMessage(0), fixture.sendMessage(1));
        Room room = fixture.getRoom(0);
        List<Integer> shownPositions = new ArrayList<>();
        fixture.getServer(0)
                .getNode()
                .getRooms()
                .addAppendListener(_ -> expiredIds.stream()
                        .filter(eventId -> room.findPosition(eventId) >= 0 && isShown(0, eventId))
                        .forEach(eventId -> shownPositions.add(room.findPosition(eventId))));

        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1);
        simulation.runFor(30_000);
        fixture.restartServer(0, SalvageTest::rebuildStore);
        simulation.runFor(30_000);

        assertThat(shownPositions).isEmpty();
        assertThat(expiredIds).noneMatch(eventId -> isShown(0, eventId));
        assertThat(newIds).allMatch(eventId -> isShown(0, eventId));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 86_400_000})
    void newServerHidesOnlyWhatHasExpiredOnAMemberUntilThePolicyEnds(long clockSkewMillis) {
        setPolicy();
        fixture.sendMessages(0, 5000);
        EventId expiredId = fixture.sendMessage(1);
        fixture.awaitEvent(0, expiredId);
        awaitExpiry(expiredId);
        EventId recentId = fixture.sendMessage(1);
        fixture.awaitEvent(0, recentId);
        fixture.sendMessages(0, 5000);
        fixture.getServer(2).setClockSkewMillis(clockSkewMillis);

        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        assertThat(List.of(isShown(2, expiredId), isShown(2, recentId))).containsExactly(false, true);
        fixture.restartServer(2, _ -> {});
        assertThat(List.of(isShown(2, expiredId), isShown(2, recentId))).containsExactly(false, true);

        SimulatedUser creator = fixture.getUser(0);
        fixture.awaitEvent(
                2,
                simulation.awaitResult(creator.sendEvents(
                        fixture.roomId(), List.of(creator.createBody("m.room.retention", "", "{}")))));
        simulation.runFor(1000);
        assertThat(isShown(2, expiredId)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, -86400000", "6, 0", "6, 86400000"})
    void policyAfterARedactedOneShowsMessagesOnlyIfItsLifetimeIsLonger(int lifetimeFactor, long clockSkewMillis) {
        EventId policyId = setPolicy();
        EventId messageId = fixture.sendMessage(0);
        awaitExpiry(messageId);
        simulation.runFor(10_000);
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitConvergence(0, 1, 2);
        assertThat(isShown(2, messageId)).isFalse();

        fixture.splitNetwork(2);
        fixture.getServer(2).setClockSkewMillis(clockSkewMillis);
        fixture.redactEvent(0, policyId);
        EventId newPolicyId = sendPolicy(lifetimeFactor * LIFETIME_MILLIS);
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(2, newPolicyId);
        simulation.runFor(2000);

        assertThat(List.of(isShown(0, messageId), isShown(2, messageId))).containsOnly(lifetimeFactor > 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void policyAfterAnErasedOneShowsMessagesOnlyIfItsLifetimeIsLonger(int lifetimeFactor) {
        simulation.setErasureQuarantine(Duration.ofMinutes(5)).enableServerLogs();
        List.of(0, 1, 2).forEach(index -> fixture.restartServer(index, _ -> {}));
        LogOwner owner = new LogOwner(simulation, fixture.getServer(1));
        EventId policyId = setPolicy();
        EventId messageId = fixture.sendMessage(0);
        awaitExpiry(messageId);
        simulation.runFor(60_000);
        owner.awaitReplication(120_000);
        fixture.splitNetwork(1);
        fixture.redactEvent(0, policyId);
        simulation.runUntil(() -> fixture.isErased(0, policyId), LIFETIME_MILLIS, () -> "the policy is not erased");
        EventId newPolicyId = sendPolicy(lifetimeFactor * LIFETIME_MILLIS);

        fixture.restartServer(1, SimulatedServer::wipeDisk);
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(1, newPolicyId);
        simulation.runFor(60_000);

        assertThat(fixture.isErased(1, policyId)).isTrue();
        assertThat(List.of(isShown(0, messageId), isShown(1, messageId))).containsOnly(lifetimeFactor > 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfTheDiskShowsNoExpiredMessageAndHidesNoMissedOne(boolean restoresBackup) {
        simulation.enableServerLogs();
        List.of(0, 1, 2).forEach(index -> fixture.restartServer(index, _ -> {}));
        LogOwner owner = new LogOwner(simulation, fixture.getServer(0));
        EventId earlyId = fixture.sendMessage(1);
        fixture.awaitEvent(0, earlyId);
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        setPolicy();
        EventId expiredId = fixture.sendMessage(1);
        fixture.awaitEvent(0, expiredId);
        awaitExpiry(expiredId);
        simulation.runFor(10_000);
        owner.awaitReplication(120_000);
        fixture.splitNetwork(0);
        EventId missedId = fixture.sendMessage(1);
        simulation.runFor(2 * LIFETIME_MILLIS);

        fixture.restartServer(0, restoresBackup ? server -> server.restoreBackup(backup) : SimulatedServer::wipeDisk);
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(0, missedId);
        simulation.runFor(60_000);

        assertThat(List.of(isShown(0, earlyId), isShown(0, expiredId), isShown(0, missedId)))
                .containsExactly(false, false, true);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, LIFETIME_MILLIS / 2})
    void rebuildAfterAJoinUnderASecondPolicyShowsNoExpiredMessage(long firstLifetimeMillis) {
        sendPolicy(firstLifetimeMillis);
        EventId messageId = fixture.sendMessage(0);
        // The import must deliver the two policies in different packs.
        EventId lastId = fixture.sendMessages(0, 20_000);
        setPolicy();
        awaitExpiry(lastId);
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitConvergence(0, 1, 2);
        simulation.runFor(10_000);

        rebuildWithGapInSplit(2);
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2);
        simulation.runFor(2000);

        assertThat(isShown(2, messageId)).as("the expired message is shown").isFalse();
    }

    @Test
    @ExpectedToFail(value = "a member's answer names sequences, and no branch", withExceptions = AssertionError.class)
    void newServerShowsALateMessageThatReusesAnExpiredSequence() {
        setPolicy();
        simulation.runFor(10_000);
        SimulatedServer.Snapshot backup = fixture.getServer(1).takeSnapshot();
        EventId expiredId = fixture.sendMessages(1, 10);
        fixture.awaitEvent(0, expiredId);
        fixture.splitNetwork(1);
        fixture.restartServer(1, server -> server.restoreBackup(backup));
        EventId lateId = fixture.sendMessage(1);
        simulation.runFor(2 * LIFETIME_MILLIS);
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));

        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(2, lateId);

        assertThat(List.of(isShown(2, expiredId), isShown(2, lateId))).containsExactly(false, true);
    }

    @Test
    void hostileMemberHidesNoRecentMessageFromANewServer() {
        setPolicy();
        EventId messageId = fixture.sendMessage(0);
        List<Message> forgedAnswers = new ArrayList<>();
        ByteWriter payload = new ByteWriter().writeVarint(1);
        fixture.getServer(0).getIdentity().certificate().key().write(payload);
        payload.writeVarint(Integer.MAX_VALUE);
        Fixture.rewriteMessages(fixture.getServer(0), message -> {
            if (message instanceof Message.Pull pull && pull.subject() == Message.PullSubject.EXPIRY) {
                forgedAnswers.add(new Message.Pull(pull.roomId(), pull.subject(), pull.step(), payload.toByteArray()));
                return forgedAnswers.getLast();
            }
            return message;
        });
        fixture.restartServer(0, _ -> {});
        fixture.getServer(1).kill();
        simulation.runFor(30_000);

        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        simulation.runFor(5000);

        assertThat(forgedAnswers).isNotEmpty();
        assertThat(isShown(2, messageId)).isTrue();
    }

    @Test
    void serverThatJoinsByABundleHidesAnExpiredMessage() {
        setPolicy();
        EventId messageId = fixture.sendMessage(0);
        awaitExpiry(messageId);
        fixture.splitNetwork(2);
        fixture.setMembership(0, 2, "invite");
        simulation.runFor(60_000);

        EventId recentId = fixture.sendMessage(0);
        BundleTransport.importBundle(fixture, 2, BundleTransport.exportBundle(fixture, 0, 2, false));
        // A confirmed write makes the import durable, as the response of the admin API does.
        simulation.createRoom(simulation.selectServers(2));
        fixture.restartServer(2, _ -> {});
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId()));

        assertThat(isShown(2, messageId)).as("the expired message is shown").isFalse();
        assertThat(isShown(2, recentId)).as("the recent message is shown").isTrue();
    }

    @Test
    @ExpectedToFail(value = "timestamps alone hide no message", withExceptions = AssertionError.class)
    void serverWhoseSourcesNameNoExpiredMessageHidesIt() {
        setPolicy();
        EventId messageId = fixture.sendMessage(0);
        awaitExpiry(messageId);
        // Release 0.4.0 has no such answer.
        Fixture.rewriteMessages(
                fixture.getServer(0),
                message -> message instanceof Message.Pull pull && pull.subject() == Message.PullSubject.EXPIRY
                        ? new Message.Pull(pull.roomId(), pull.subject(), pull.step(), new byte[1])
                        : message);
        fixture.restartServer(0, _ -> {});
        fixture.getServer(1).kill();
        simulation.runFor(30_000);

        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        simulation.runFor(5000);

        assertThat(isShown(2, messageId)).as("the expired message is shown").isFalse();
    }

    private EventId setPolicy() {
        EventId policyId = sendPolicy(LIFETIME_MILLIS);
        fixture.awaitEvent(1, policyId);
        return policyId;
    }

    private EventId sendPolicy(long lifetimeMillis) {
        SimulatedUser creator = fixture.getUser(0);
        return simulation.awaitResult(creator.sendEvents(
                fixture.roomId(),
                List.of(creator.createBody("m.room.retention", "", "{\"max_lifetime\":" + lifetimeMillis + "}"))));
    }

    private void awaitExpiry(EventId messageId) {
        simulation.runUntil(() -> !isShown(0, messageId), 2 * LIFETIME_MILLIS, () -> "the message does not expire");
    }

    /** Rebuilds server {@code index} without the room's second segment. */
    private void rebuildWithGapInSplit(int index) {
        fixture.splitNetwork(index);
        fixture.getServer(index)
                .getProcess()
                .disk
                .delete(Table.SEGMENTS.createKey(fixture.getRoom(index).getNumber(), EvictedHistory.SEGMENT_LENGTH));
        // The creation of a room syncs the deletion.
        simulation.awaitResult(fixture.getUser(index).createRoom("invite"));
        fixture.restartServer(index, SalvageTest::rebuildStore);
        simulation.runFor(60_000);
    }

    private boolean isShown(int index, EventId eventId) {
        Room room = fixture.getRoom(index);
        return fixture.getServer(index)
                .getProcess()
                .getView(room)
                .getAccess(fixture.getUser(index).id())
                .canSee(room.findPosition(eventId));
    }
}
