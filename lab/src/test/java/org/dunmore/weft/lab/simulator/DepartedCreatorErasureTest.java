package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class DepartedCreatorErasureTest {
    private static final int CREATOR = 0;
    private static final int ADMINISTRATOR = 1;
    private static final int AUTHOR = 2;

    @Test
    @ExpectedToFail(
            value = "the origin signs only for a top-level server of its last state",
            withExceptions = AssertionFailedError.class)
    void redactionAfterTheCreatorsLeaveErasesTheTextOfABannedAuthor() {
        Fixture fixture = Fixture.createFixture(3);
        Simulation simulation = fixture.simulation();
        EventId targetId = fixture.sendMessage(AUTHOR);
        simulation.awaitResult(
                fixture.getUser(CREATOR).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(ADMINISTRATOR), 100)));
        fixture.awaitConvergence(CREATOR, ADMINISTRATOR, AUTHOR);
        fixture.setMembership(ADMINISTRATOR, AUTHOR, "ban");
        simulation.runFor(30_000);
        fixture.awaitEvent(ADMINISTRATOR, fixture.setMembership(CREATOR, CREATOR, "leave"));
        simulation.runFor(30_000);

        fixture.redactEvent(ADMINISTRATOR, targetId);
        simulation.runFor(1_800_000);

        assertThat(Stream.of(ADMINISTRATOR, AUTHOR)
                        .filter(index -> !fixture.isErased(index, targetId))
                        .toList())
                .as("servers with the text")
                .isEqualTo(List.of());
    }
}
