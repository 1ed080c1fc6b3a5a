package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server without a joined user should hide redacted events during their quarantine. */
class DepartedRedactionTest {
    private static final int CREATOR = 0;
    private static final int MODERATOR = 1;
    private static final int AUTHOR = 2;
    private static final int DEPARTED = 3;

    private final Simulation simulation = new Simulation(1, 4).setErasureQuarantine(Duration.ofDays(7));
    private final Fixture fixture = Fixture.createFixture(simulation, 4);

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void departedServerHidesMoreThanAPageOfRedactedEvents() {
        EventId keptId = fixture.sendMessage(AUTHOR);
        List<EventId> targetIds =
                Stream.generate(() -> fixture.sendMessage(AUTHOR)).limit(300).toList();
        leaveRoom();
        targetIds.forEach(targetId -> fixture.redactEvent(CREATOR, targetId));
        simulation.runFor(30_000);
        assertThat(targetIds).noneMatch(this::isShown);

        fixture.splitNetwork(DEPARTED);
        fixture.restartServer(DEPARTED, _ -> {});
        assertThat(targetIds).noneMatch(this::isShown);
        assertThat(isShown(keptId)).isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void eventIsShownAgainAfterItsRedactionIsCanceled() {
        setLevels(CREATOR, 50);
        EventId targetId = fixture.sendMessage(AUTHOR);
        leaveRoom();
        fixture.splitNetwork(AUTHOR);
        setLevels(AUTHOR, 0);
        fixture.redactEvent(MODERATOR, targetId);
        simulation.runFor(30_000);
        assertThat(isShown(targetId)).isFalse();

        fixture.getNetwork().healNetwork();
        simulation.runFor(60_000);
        fixture.restartServer(DEPARTED, _ -> {});
        simulation.runFor(60_000);
        assertThat(isShown(targetId)).isTrue();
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
        Room room = fixture.getRoom(DEPARTED);
        return fixture.getServer(DEPARTED).getProcess().getView(room).isShownInFull(room.findPosition(eventId));
    }
}
