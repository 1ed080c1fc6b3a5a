package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The user of server 1 edits a message, which the creator then redacts. */
class EditErasureTest {
    private final Fixture fixture = Fixture.createFixture(3);
    private final Simulation simulation = fixture.simulation();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureOfAMessageErasesOnlyItsSendersEdits(boolean bansAuthor) {
        EventId originalId = fixture.sendMessage(1);
        fixture.awaitConvergence(0, 1, 2);
        List<EventId> editIds = Stream.generate(() -> sendRelation(fixture.getUser(1), "m.replace", originalId))
                .limit(20)
                .toList();
        editIds.forEach(simulation.checker.erasures::exemptEvent);
        SimulatedUser colleague = fixture.getServer(1).getUser("colleague");
        simulation.awaitResult(colleague.joinRoom(fixture.roomId()));
        List<EventId> otherIds = List.of(
                sendRelation(fixture.getUser(1), "m.thread", originalId),
                sendRelation(colleague, "m.replace", originalId));
        simulation.awaitResult(colleague.setMembership(fixture.roomId(), colleague, "leave"));
        fixture.awaitConvergence(0, 1, 2);
        if (bansAuthor) {
            fixture.setMembership(0, 1, "ban");
            simulation.runFor(30_000);
        }

        fixture.redactEvent(0, originalId);
        simulation.runFor(1_800_000);

        for (int index : List.of(1, 0, 2)) {
            assertThat(editIds).as("edits on server %d", index).allMatch(id -> fixture.isErased(index, id));
            assertThat(otherIds).noneMatch(id -> fixture.isErased(index, id));
        }
    }

    @Test
    void editThatFollowsTheErasureIsErased() {
        EventId originalId = fixture.sendMessage(1);
        fixture.redactEvent(1, originalId);
        simulation.runFor(60_000);

        // The erasure can precede the confirmation of the send.
        fixture.getServer(1)
                .getNode()
                .getRooms()
                .addTypeListener("m.room.message", (_, edit) -> simulation.checker.erasures.exemptEvent(edit.getId()));
        EventId editId = sendRelation(fixture.getUser(1), "m.replace", originalId);
        simulation.runFor(1_800_000);

        assertThat(fixture.isErased(1, editId)).as("the edit is erased").isTrue();
    }

    @Test
    void editOfAMessageThatAnEarlierReleaseErasedIsErased() {
        SimulatedServer origin = fixture.getServer(1);
        EventId originalId = fixture.sendMessage(1);
        EventId editId = sendRelation(fixture.getUser(1), "m.replace", originalId);
        simulation.checker.erasures.exemptEvent(editId);
        // An earlier release wrote no row of this table.
        origin.getNode()
                .getRooms()
                .addErasureListener((_, _, _) -> origin.getProcess()
                        .disk
                        .listKeys(Table.UNERASED_EDITS.createKey())
                        .forEach(origin.getProcess().disk::delete));
        fixture.redactEvent(1, originalId);
        simulation.runFor(60_000);
        assertThat(fixture.isErased(1, originalId)).as("the original is erased").isTrue();

        fixture.restartServer(1, _ -> {});
        simulation.runFor(1_800_000);

        assertThat(fixture.isErased(1, editId)).as("the edit is erased").isTrue();
    }

    private EventId sendRelation(SimulatedUser sender, String type, EventId parentId) {
        return simulation.awaitResult(sender.sendEvents(
                fixture.roomId(),
                List.of(sender.createBody(
                        "m.room.message",
                        null,
                        "{\"body\":\"text\",\"m.relates_to\":{\"rel_type\":\"%s\",\"event_id\":\"%s\"}}"
                                .formatted(type, parentId)))));
    }
}
