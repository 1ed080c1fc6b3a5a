package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server without a joined user hides redacted events during their quarantine. */
class DepartedRedactionTest {
    private static final int CREATOR = 0;
    private static final int MODERATOR = 1;
    private static final int AUTHOR = 2;
    private static final int DEPARTED = 3;

    private final Simulation simulation = new Simulation(1, 4).setErasureQuarantine(Duration.ofDays(7));
    private final Fixture fixture = Fixture.createFixture(simulation, 4);

    @Test
    void departedServerHidesMoreThanAPageOfRedactedEvents() {
        EventId keptId = fixture.sendMessage(AUTHOR);
        List<EventId> targetIds =
                Stream.generate(() -> fixture.sendMessage(AUTHOR)).limit(600).toList();
        leaveRoom();
        targetIds.forEach(targetId -> fixture.redactEvent(CREATOR, targetId));
        simulation.runFor(30_000);
        assertThat(targetIds).noneMatch(this::isShown);

        fixture.splitNetwork(DEPARTED);
        fixture.restartServer(DEPARTED, _ -> {});
        assertThat(targetIds).noneMatch(this::isShown);
        assertThat(isShown(keptId)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventIsShownAgainAfterItsRedactionIsCanceled(boolean restarts) {
        EventId targetId = hideByCancelableRedaction();

        fixture.getNetwork().healNetwork();
        simulation.runFor(60_000);
        if (restarts) {
            fixture.restartServer(DEPARTED, _ -> {});
        }
        assertThat(isShown(targetId)).isTrue();
        simulation.runFor(60_000);
        assertThat(isShown(targetId)).as("shown 60 s later").isTrue();
    }

    @Test
    @ExpectedToFail(value = "a restart loses the list of announced redactions", withExceptions = AssertionError.class)
    void cancellationIsAnnouncedAfterARestartOfTheTopLevel() {
        EventId targetId = hideByCancelableRedaction();

        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(DEPARTED);
        simulation.runFor(60_000);
        assertThat(isShown(CREATOR, targetId)).isTrue();
        List.of(CREATOR, MODERATOR, AUTHOR).forEach(index -> fixture.restartServer(index, _ -> {}));
        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);

        assertThat(isShown(targetId)).isTrue();
    }

    @Test
    void departedServerWritesNoEventForARedaction() {
        EventId targetId = fixture.sendMessage(AUTHOR);
        leaveRoom();
        int length = fixture.getRoom(DEPARTED).getLength();

        fixture.redactEvent(CREATOR, fixture.sendMessage(CREATOR));
        fixture.redactEvent(CREATOR, targetId);
        simulation.runFor(30_000);
        fixture.restartServer(DEPARTED, _ -> {});
        fixture.restartServer(CREATOR, _ -> {});
        simulation.runFor(600_000);

        assertThat(isShown(targetId)).isFalse();
        assertThat(fixture.getRoom(DEPARTED).getLength()).isEqualTo(length);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bannedServerHidesTheEventAfterADataLossAndRejoins(boolean wipesDisk) {
        EventId targetId = fixture.sendMessage(AUTHOR);
        fixture.awaitConvergence(CREATOR, MODERATOR, AUTHOR, DEPARTED);
        fixture.setMembership(CREATOR, DEPARTED, "ban");
        simulation.runFor(30_000);
        SimulatedServer.Snapshot snapshot = fixture.getServer(DEPARTED).takeSnapshot();
        fixture.redactEvent(CREATOR, targetId);
        simulation.runFor(30_000);

        fixture.restartServer(
                DEPARTED, wipesDisk ? SimulatedServer::wipeDisk : server -> server.restoreBackup(snapshot));
        simulation.runFor(120_000);
        assertThat(isShown(targetId)).isFalse();

        fixture.setMembership(CREATOR, DEPARTED, "leave");
        simulation.runFor(5000);
        simulation.awaitResult(fixture.getUser(DEPARTED).joinRoom(fixture.roomId()));
        fixture.awaitConvergence(CREATOR, MODERATOR, AUTHOR, DEPARTED);
        assertThat(isShown(targetId)).isFalse();
    }

    @Test
    void eventIsHiddenAfterTheCreatorHasLeftToo() {
        setLevels(CREATOR, 50);
        EventId targetId = fixture.sendMessage(AUTHOR);
        leaveRoom();
        fixture.awaitEvent(MODERATOR, fixture.setMembership(CREATOR, CREATOR, "leave"));

        fixture.redactEvent(MODERATOR, targetId);
        simulation.runFor(120_000);

        assertThat(isShown(targetId)).isFalse();
    }

    @Test
    void eventIsHiddenWhileTheTopLevelIsUnreachable() {
        setLevels(CREATOR, 50);
        EventId targetId = fixture.sendMessage(AUTHOR);
        leaveRoom();
        fixture.getServer(CREATOR).kill();
        // The other members lose their subscribers.
        List.of(MODERATOR, AUTHOR).forEach(index -> fixture.restartServer(index, _ -> {}));
        simulation.runFor(30_000);

        fixture.redactEvent(MODERATOR, targetId);
        simulation.runFor(30_000);

        assertThat(isShown(targetId)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {CREATOR, DEPARTED})
    void eventIsHiddenAfterAKeyReplacement(int replacedIndex) {
        EventId targetId = fixture.sendMessage(AUTHOR);
        leaveRoom();
        fixture.restartServer(replacedIndex, SimulatedServer::replaceKey);
        simulation.runFor(60_000);

        fixture.redactEvent(CREATOR, targetId);
        simulation.runFor(60_000);

        assertThat(isShown(targetId)).isFalse();
    }

    /** The creator's ban of the author cancels the author's kick of the moderator. No erasure follows. */
    @Test
    void eventIsHiddenForAContestedRedactionThatTakesEffect() {
        setLevels(CREATOR, 50);
        EventId targetId = fixture.sendMessage(AUTHOR);
        leaveRoom();
        fixture.getServer(DEPARTED).kill();
        fixture.splitNetwork(AUTHOR);
        EventId kickId = fixture.setMembership(AUTHOR, MODERATOR, "leave");
        fixture.setMembership(CREATOR, AUTHOR, "ban");
        fixture.redactEvent(MODERATOR, targetId);
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(CREATOR, kickId);
        fixture.awaitEvent(MODERATOR, kickId);
        simulation.runFor(60_000);
        assertThat(isShown(CREATOR, targetId)).isFalse();

        fixture.getServer(DEPARTED).start();
        simulation.runFor(60_000);

        assertThat(isShown(targetId)).isFalse();
    }

    @Test
    void bundlesCarryTheReport() {
        EventId targetId = fixture.sendMessage(AUTHOR);
        leaveRoom();
        fixture.splitNetwork(DEPARTED);
        fixture.redactEvent(CREATOR, targetId);

        BundleTransport.importBundle(fixture, CREATOR, BundleTransport.exportBundle(fixture, DEPARTED, CREATOR, false));
        BundleTransport.importBundle(
                fixture, DEPARTED, BundleTransport.exportBundle(fixture, CREATOR, DEPARTED, false));

        assertThat(isShown(targetId)).isFalse();
    }

    @Test
    void falseReportHidesNothingOnMembersOrAfterAnotherJoin() {
        EventId targetId = fixture.sendMessage(CREATOR);
        leaveRoom();
        SimulatedServer server = fixture.getServer(DEPARTED);
        server.getProcess()
                .runTask(() -> server.getProcess()
                        .getView(fixture.getRoom(DEPARTED))
                        .getReportedRedactions()
                        .addWord(
                                server.getNode().getReplicatedStore(),
                                targetId.getLeadingWord(),
                                fixture.getServer(AUTHOR).getName()));
        simulation.runFor(30_000);
        assertThat(isShown(targetId)).isFalse();
        assertThat(isShown(CREATOR, targetId)).isTrue();

        simulation.awaitResult(fixture.getUser(DEPARTED).joinRoom(fixture.roomId()));

        assertThat(isShown(targetId)).isTrue();
    }

    @Test
    void serverOutsideTheLastStateIsNotBelieved() {
        setLevels(CREATOR, 50);
        EventId targetId = fixture.sendMessage(AUTHOR);
        fixture.awaitConvergence(CREATOR, MODERATOR, AUTHOR, DEPARTED);
        fixture.awaitEvent(DEPARTED, fixture.setMembership(MODERATOR, MODERATOR, "leave"));
        fixture.setMembership(DEPARTED, DEPARTED, "leave");
        simulation.runFor(30_000);
        simulation.awaitResult(fixture.getUser(MODERATOR).joinRoom(fixture.roomId()));
        fixture.splitNetwork(CREATOR, AUTHOR);

        fixture.redactEvent(MODERATOR, targetId);
        simulation.runFor(60_000);
        assertThat(isShown(targetId)).isTrue();

        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);
        assertThat(isShown(targetId)).isFalse();
    }

    @Test
    void reportThatDataFormat8KeptInAnEventOutlastsTheUpgradeInASplit() {
        EventId targetId = fixture.sendMessage(CREATOR);
        leaveRoom();
        fixture.splitNetwork(DEPARTED);
        ByteWriter report =
                new ByteWriter().writeString(fixture.getUser(CREATOR).id());
        targetId.write(report);
        report.writeVarint(1)
                .writeLong(targetId.getLeadingWord())
                .writeVarint(0)
                .writeBytes(new byte[64]);
        byte[] content = Json.MAPPER.writeValueAsBytes(Map.of("redactions", report.toByteArray()));
        SimulatedServer server = fixture.getServer(DEPARTED);
        server.getProcess().runTask(() -> {
            server.getNode()
                    .getRooms()
                    .authorErasure(fixture.getRoom(DEPARTED), new EventBody("", EventTypes.ERASURE, null, content));
            server.getNode().getReplicatedStore().delete(Table.EARLIER_REDACTIONS_QUEUED.createKey(2));
        });
        simulation.runFor(30_000);

        fixture.restartServer(DEPARTED, _ -> {});

        assertThat(isShown(targetId)).isFalse();
    }

    /** Returns a message that the departed server hides, while the author's side of a split has demoted the moderator. */
    private EventId hideByCancelableRedaction() {
        setLevels(CREATOR, 50);
        EventId targetId = fixture.sendMessage(AUTHOR);
        leaveRoom();
        fixture.splitNetwork(AUTHOR);
        setLevels(AUTHOR, 0);
        fixture.redactEvent(MODERATOR, targetId);
        simulation.runFor(30_000);
        assertThat(isShown(targetId)).isFalse();
        return targetId;
    }

    private void setLevels(int senderIndex, int moderatorLevel) {
        simulation.awaitResult(fixture.getUser(senderIndex)
                .setPowerLevels(
                        fixture.roomId(),
                        Map.of(fixture.getUser(MODERATOR), moderatorLevel, fixture.getUser(AUTHOR), 100)));
        simulation.runFor(5000);
    }

    private void leaveRoom() {
        fixture.awaitConvergence(CREATOR, MODERATOR, AUTHOR, DEPARTED);
        fixture.setMembership(DEPARTED, DEPARTED, "leave");
        simulation.runFor(30_000);
    }

    private boolean isShown(EventId eventId) {
        return isShown(DEPARTED, eventId);
    }

    private boolean isShown(int serverIndex, EventId eventId) {
        Room room = fixture.getRoom(serverIndex);
        return fixture.getServer(serverIndex).getProcess().getView(room).isShownInFull(room.findPosition(eventId));
    }
}
