package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetentionTest {
    private static final long LIFETIME_MILLIS = 60_000;
    private static final long QUARANTINE_MILLIS = 120_000;

    private final Simulation simulation =
            new Simulation(1, 3).setErasureQuarantine(Duration.ofMillis(QUARANTINE_MILLIS));
    private final Fixture fixture = Fixture.createFixture(simulation, 3);

    @Test
    void messagesAreHiddenAfterTheLifetimeAndErasedAfterTheQuarantine() {
        EventId messageId = fixture.sendMessage(1);
        simulation.checker.erasures.exemptEvent(messageId);
        EventId policyId = setPolicy(0);
        fixture.getServer(2).setClockSkewMillis(Duration.ofDays(1000).toMillis());
        simulation.runFor(LIFETIME_MILLIS - 1000);
        assertThat(listShowingServers(messageId)).containsExactly(0, 1, 2);

        simulation.runFor(5000);
        fixture.restartServer(2, _ -> {});
        assertThat(listShowingServers(messageId)).isEmpty();
        assertThat(listShowingServers(policyId)).containsExactly(0, 1, 2);
        simulation.runFor(QUARANTINE_MILLIS - 5000);
        assertThat(fixture.isErased(1, messageId)).isFalse();

        simulation.runFor(60_000);
        assertThat(List.of(0, 1, 2))
                .allMatch(index -> fixture.isErased(index, messageId) && !fixture.isErased(index, policyId));
        fixture.restartServer(2, SimulatedServer::wipeDisk);
        fixture.awaitEvent(2, messageId);
        fixture.awaitConvergence(0, 1, 2);
    }

    @Test
    void policyThatAnEarlierReleaseStoredStaysIgnoredAfterADiskLoss() {
        simulation.enableServerLogs();
        assertEarlierPolicyStaysIgnored();
    }

    @Test
    @ExpectedToFail(
            value = "only the server log records that the policy is ignored",
            withExceptions = AssertionError.class)
    void policyThatAnEarlierReleaseStoredStaysIgnoredWithoutAServerLog() {
        assertEarlierPolicyStaysIgnored();
    }

    private void assertEarlierPolicyStaysIgnored() {
        List.of(0, 1, 2).forEach(index -> fixture.restartServer(index, _ -> {}));
        EventId policyId = setPolicy(0);
        fixture.awaitEvent(1, policyId);
        ServerProcess process = fixture.getServer(1).getProcess();
        process.runTask(() -> process.disk.listKeys(Table.RETENTION.createKey()).forEach(process.disk::delete));
        EventId messageId = fixture.sendMessage(1);
        simulation.checker.erasures.exemptEvent(messageId);
        fixture.restartServer(1, _ -> {});
        simulation.runFor(2 * LIFETIME_MILLIS);
        assertThat(listShowingServers(messageId)).containsExactly(1);

        fixture.restartServer(1, SimulatedServer::wipeDisk);
        fixture.awaitEvent(1, messageId);
        simulation.runFor(4 * QUARANTINE_MILLIS);
        assertThat(listShowingServers(messageId)).containsExactly(1);
        assertThat(fixture.isErased(1, messageId)).isFalse();

        setPolicy(0);
        simulation.runFor(2 * LIFETIME_MILLIS);
        assertThat(listShowingServers(messageId)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildAndRestoreRestartNoLifetime(boolean restoresBackup) {
        fixture.awaitEvent(2, setPolicy(0));
        simulation.runFor(1000);
        SimulatedServer.Snapshot backup = fixture.getServer(2).takeSnapshot();
        EventId earlyId = fixture.sendMessage(1);
        simulation.runFor(LIFETIME_MILLIS / 3);
        EventId laterId = fixture.sendMessage(0);
        simulation.runFor(LIFETIME_MILLIS / 3 - 2000);
        // A crash loses the running time since the clock was stored, which the arrival of this message does.
        fixture.sendMessage(2);
        simulation.runFor(1000);
        fixture.sendMessage(2);

        fixture.restartServer(2, server -> {
            SimulatedServer.Snapshot replaced = server.takeSnapshot();
            if (restoresBackup) {
                server.restoreBackup(backup);
            } else {
                server.wipeDisk();
            }
            server.salvageEvents(replaced);
        });
        EventId newId = fixture.sendMessage(1);

        simulation.runFor(LIFETIME_MILLIS / 3 - 5000);
        assertThat(listShowingServers(earlyId)).containsExactly(0, 1, 2);
        simulation.runFor(10_000);
        assertThat(listShowingServers(earlyId)).isEmpty();
        assertThat(listShowingServers(laterId)).containsExactly(0, 1, 2);
        simulation.runFor(LIFETIME_MILLIS / 3);
        assertThat(listShowingServers(laterId)).isEmpty();
        assertThat(listShowingServers(newId)).containsExactly(0, 1, 2);
    }

    @Test
    void serverBehindALongSplitShowsAMessageForAWholeLifetime() {
        fixture.awaitEvent(2, setPolicy(0));
        fixture.splitNetwork(2);
        EventId messageId = fixture.sendMessage(1);
        simulation.checker.erasures.exemptEvent(messageId);
        simulation.runFor(5 * QUARANTINE_MILLIS);

        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(2, messageId);
        simulation.runFor(LIFETIME_MILLIS - 1000);
        assertThat(listShowingServers(messageId)).containsExactly(2);
        assertThat(fixture.isErased(2, messageId)).isFalse();
        simulation.runUntil(() -> fixture.isErased(2, messageId), QUARANTINE_MILLIS, () -> "the message is not erased");
    }

    @Test
    @ExpectedToFail(value = "an erasure waits only 30 days for a member", withExceptions = AssertionError.class)
    void serverThatIsAbsentForOverThirtyDaysGetsItsUnreadMessage() {
        fixture.awaitEvent(2, setPolicy(0));
        simulation.selectServers(0, 2).forEach(SimulatedServer::kill);
        EventId messageId = fixture.sendMessage(1);
        simulation.checker.erasures.exemptEvent(messageId);
        simulation.runFor(QUARANTINE_MILLIS);
        addRunningTime(1, Duration.ofDays(30));
        simulation.runFor(QUARANTINE_MILLIS);

        fixture.getServer(2).start();
        fixture.awaitEvent(2, messageId);

        assertThat(fixture.isErased(2, messageId)).isFalse();
    }

    @Test
    void policyThatAHealCancelsDestroysNothing() {
        fixture.awaitEvent(
                1,
                simulation.awaitResult(
                        fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 50))));
        EventId messageId = fixture.sendMessage(1);
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(1);
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 0)));
        setPolicy(1);
        simulation.runFor(5 * QUARANTINE_MILLIS);
        assertThat(listShowingServers(messageId)).containsExactly(0, 2);

        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2);
        simulation.runFor(5 * QUARANTINE_MILLIS);
        assertThat(listShowingServers(messageId)).containsExactly(0, 1, 2);
        assertThat(fixture.isErased(1, messageId)).isFalse();
    }

    @Test
    void restoreKeepsAnErasureWhoseProofWasPublished() {
        assertRestoreKeepsErasure(40_000, false);
    }

    @Test
    void restoreKeepsAnErasureWhoseProofWasNotYetPublished() {
        assertRestoreKeepsErasure(2000, false);
    }

    @Test
    void wipeKeepsAnErasureWhoseProofWasNotYetPublished() {
        assertRestoreKeepsErasure(2000, true);
    }

    /** Restores the origin {@code delayMillis} after it has erased a message, under a policy that no longer expires it. */
    private void assertRestoreKeepsErasure(long delayMillis, boolean isWiped) {
        simulation.enableServerLogs();
        List.of(0, 1, 2).forEach(index -> fixture.restartServer(index, _ -> {}));
        EventId messageId = fixture.sendMessage(1);
        simulation.checker.erasures.exemptEvent(messageId);
        fixture.awaitConvergence(0, 1, 2);
        SimulatedServer.Snapshot backup = fixture.getServer(1).takeSnapshot();
        setPolicy(0);
        simulation.runUntil(
                () -> fixture.isErased(1, messageId),
                LIFETIME_MILLIS + 2 * QUARANTINE_MILLIS,
                () -> "the message is not erased");
        setPolicy(0, Duration.ofDays(100).toMillis());
        EventId laterId = fixture.sendMessage(1);
        simulation.runFor(delayMillis);

        fixture.restartServer(1, server -> {
            SimulatedServer.Snapshot replaced = server.takeSnapshot();
            if (isWiped) {
                server.wipeDisk();
            } else {
                server.restoreBackup(backup);
                server.salvageEvents(replaced);
            }
        });
        simulation.runFor(120_000);

        assertThat(List.of(0, 1, 2))
                .allMatch(index -> fixture.isErased(index, messageId) && !fixture.isErased(index, laterId));
    }

    /** Advances the stored clock, because simulating so long a time takes many minutes. */
    private void addRunningTime(int index, Duration duration) {
        ServerProcess process = fixture.getServer(index).getProcess();
        process.runTask(() -> {
            byte[] key = Table.RUNNING_TIME.createKey();
            ByteBuffer value = ByteBuffer.wrap(process.disk.get(key).clone());
            process.disk.put(
                    key,
                    value.putLong(0, value.getLong(0) + duration.toMillis()).array());
        });
        fixture.sendMessage(index);
        fixture.restartServer(index, _ -> {});
    }

    private EventId setPolicy(int index) {
        return setPolicy(index, LIFETIME_MILLIS);
    }

    private EventId setPolicy(int index, long lifetimeMillis) {
        SimulatedUser user = fixture.getUser(index);
        return simulation.awaitResult(user.sendEvents(
                fixture.roomId(),
                List.of(user.createBody("m.room.retention", "", "{\"max_lifetime\":" + lifetimeMillis + "}"))));
    }

    private List<Integer> listShowingServers(EventId eventId) {
        return Stream.of(0, 1, 2)
                .filter(index -> fixture.getServer(index)
                        .getProcess()
                        .getView(fixture.getRoom(index))
                        .getAccess(fixture.getUser(index).id())
                        .canSee(fixture.getRoom(index).findPosition(eventId)))
                .toList();
    }
}
