package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DepartedCreatorErasureTest {
    private static final int CREATOR = 0;
    private static final int ADMINISTRATOR = 1;
    private static final int AUTHOR = 2;

    @Test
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

    @Test
    void deletionOfARoomCancelsItsRequests() {
        Fixture fixture = Fixture.createFixture(3);
        Simulation simulation = fixture.simulation();
        EventId targetId = fixture.sendMessage(AUTHOR);
        fixture.awaitEvent(CREATOR, fixture.setMembership(AUTHOR, AUTHOR, "leave"));
        fixture.splitNetwork(AUTHOR);
        fixture.redactEvent(CREATOR, targetId);
        fixture.setMembership(CREATOR, CREATOR, "leave");
        simulation.runFor(30_000);
        SimulatedServer requester = fixture.getServer(CREATOR);
        String originName = fixture.getServer(AUTHOR).getName();
        assertThat(requester.getProcess().eraser.listRequests(originName)).hasSize(1);

        Room copy = fixture.getRoom(CREATOR);
        requester.getNode().startDeletingRooms(copy::equals);
        simulation.runUntil(copy::isDeleted, 600_000, () -> "the creator's server keeps its copy");

        assertThat(requester.getProcess().eraser.listRequests(originName)).isEmpty();
        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);
    }

    @Test
    void departedCreatorRelaysNoRequestOfAModeratorWhomItHasDemoted() {
        Fixture fixture = Fixture.createFixture(3);
        Simulation simulation = fixture.simulation();
        EventId targetId = fixture.sendMessage(AUTHOR);
        SimulatedUser creator = fixture.getUser(CREATOR);
        simulation.awaitResult(creator.setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(ADMINISTRATOR), 100)));
        fixture.awaitConvergence(CREATOR, ADMINISTRATOR, AUTHOR);
        fixture.setMembership(ADMINISTRATOR, AUTHOR, "ban");
        simulation.runFor(30_000);
        simulation.awaitResult(creator.setPowerLevels(fixture.roomId(), Map.of()));
        fixture.awaitEvent(ADMINISTRATOR, fixture.setMembership(CREATOR, CREATOR, "leave"));
        SimulatedServer relay = fixture.getServer(CREATOR);

        List<Message.ErasureReceipt> receipts = new ArrayList<>();
        relay.getProcess()
                .runTask(() -> receipts.add(relay.getProcess()
                        .eraser
                        .answerRequest(
                                fixture.getServer(ADMINISTRATOR).getName(),
                                new Message.ErasureRequest(fixture.roomId(), targetId, Long.MAX_VALUE, new byte[0]),
                                _ -> true)));
        simulation.runFor(60_000);

        assertThat(receipts).containsExactly(new Message.ErasureReceipt(fixture.roomId(), targetId, true, null));
        assertThat(fixture.isErased(AUTHOR, targetId)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "a departed origin accepts the request only through the creator's server",
            withExceptions = AssertionError.class)
    void redactionErasesTheTextOfADepartedAuthorIfTheDepartedCreatorIsDead() {
        Fixture fixture = Fixture.createFixture(3);
        Simulation simulation = fixture.simulation();
        EventId targetId = fixture.sendMessage(AUTHOR);
        simulation.awaitResult(
                fixture.getUser(CREATOR).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(ADMINISTRATOR), 100)));
        fixture.awaitConvergence(CREATOR, ADMINISTRATOR, AUTHOR);
        fixture.awaitEvent(CREATOR, fixture.setMembership(AUTHOR, AUTHOR, "leave"));
        simulation.runFor(30_000);
        fixture.awaitEvent(ADMINISTRATOR, fixture.setMembership(CREATOR, CREATOR, "leave"));
        fixture.getServer(CREATOR).kill();

        fixture.redactEvent(ADMINISTRATOR, targetId);
        simulation.runFor(1_800_000);

        assertThat(Stream.of(ADMINISTRATOR, AUTHOR).filter(index -> !fixture.isErased(index, targetId)))
                .as("servers with the text")
                .isEmpty();
    }
}
