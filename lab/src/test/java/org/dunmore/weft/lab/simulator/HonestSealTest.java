package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The user of the honest server 1 is muted on server 0, and writes until the demotion arrives. Nothing may be void. */
class HonestSealTest {
    private static final long CHAT_INTERVAL_MILLIS = 2000;

    private final Simulation simulation = new Simulation(1, 2);
    private final List<EventId> confirmedIds = new ArrayList<>();
    private final Fixture fixture;

    HonestSealTest() {
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 256_000, 400, 0);
        fixture = Fixture.createFixture(simulation, 2);
    }

    @Test
    void longSplitVoidsNothing() {
        fixture.splitNetwork(1);
        sendChatMessages();
        muteUser();
        simulation.runFor(1_800_000);
        fixture.getNetwork().healNetwork();

        assertAllShown();
        assertThat(hasSeal()).isFalse();
    }

    /** The backlog takes minutes of the link, toward the muted user's server or from it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void slowBacklogOverShortContactsVoidsNothing(int writerIndex) {
        fixture.splitNetwork(1);
        sendChatMessages();
        for (int batch = 0; batch < 200; batch++) {
            simulation.awaitResult(fixture.getUser(writerIndex).sendMessages(fixture.roomId(), 50, 1000));
        }
        EventId demotion = muteUser();
        simulation.runFor(300_000);
        int contactCount = 0;
        for (; !fixture.hasEvent(1, demotion) || !fixture.hasEvent(0, confirmedIds.getLast()); contactCount++) {
            assertThat(contactCount).isLessThan(40);
            fixture.getNetwork().healNetwork();
            simulation.runFor(25_000);
            fixture.splitNetwork(1);
            simulation.runFor(100_000);
        }
        fixture.getNetwork().healNetwork();

        assertThat(contactCount).isGreaterThan(5);
        assertAllShown();
        assertThat(hasSeal()).isFalse();
    }

    @Test
    void restoreToBeforeAConfirmedDemotionVoidsNothing() {
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        fixture.splitNetwork(1);
        muteUser();
        confirmedIds.add(fixture.sendMessage(1));
        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);
        fixture.splitNetwork(1);
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        sendChatMessages();
        simulation.runFor(300_000);
        fixture.getNetwork().healNetwork();

        assertAllShown();
    }

    private EventId muteUser() {
        return simulation.awaitResult(
                fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), -1)));
    }

    /** Sends a message at each interval, until one is refused. */
    private void sendChatMessages() {
        var _ = fixture.getUser(1).sendMessage(fixture.roomId()).thenAccept(eventId -> {
            confirmedIds.add(eventId);
            simulation.scheduleAction(CHAT_INTERVAL_MILLIS, this::sendChatMessages);
        });
    }

    private boolean hasSeal() {
        return fixture.getRoom(0)
                        .getCurrentState()
                        .get(EventTypes.SEAL, "user:" + fixture.getUser(1).id())
                != null;
    }

    private void assertAllShown() {
        simulation.runFor(900_000);
        fixture.awaitConvergence(0, 1);
        Room room = fixture.getRoom(0);
        RoomView view = fixture.getServer(0).getProcess().getView(room);
        assertThat(confirmedIds).hasSizeGreaterThan(100).allMatch(id -> view.isShownInFull(room.findPosition(id)));
    }
}
