package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which removals a server can prove after it has received them in the middle of one pack. */
class RemovalSignatureTest {
    private final TestServer source = new TestServer("source.test");
    private final TestServer target = new TestServer("target.test");
    private final TestServer receiver = new TestServer("receiver.test");
    private final RoomId roomId = source.createPublicRoom();
    private final List<TestServer> writers = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"3, 8, true", "20, 7, true", "20, 8, false"})
    void kickThatLeavesManyJoinedUsersKeepsOnlyFewSignatures(int writerCount, int remainingCount, boolean isProvable) {
        joinServers(writerCount, remainingCount);
        assertThat(isProvableAfterImport(() -> kickUser(getUserId(0)))).isEqualTo(isProvable);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void kickOfTheLastUserKeepsAllSignatures(boolean isCounted) {
        joinServers(20, 8);
        IntStream.range(0, 8).forEach(index -> kickUser(getUserId(index)));
        assertThat(isProvableAfterImport(() -> {
                    kickUser(target.getUserId());
                    if (isCounted) {
                        assertThat(source.getRoom(roomId).getServers().isJoined("target.test"))
                                .isFalse();
                    }
                }))
                .isTrue();
    }

    @Test
    void changeOfTheJoinRuleKeepsAllSignatures() {
        joinServers(20, 8);
        assertThat(isProvableAfterImport(
                        () -> source.setState(roomId, EventTypes.JOIN_RULES, "", "{\"join_rule\":\"invite\"}")))
                .isTrue();
    }

    private void joinServers(int writerCount, int furtherUserCount) {
        for (int index = 0; index < writerCount; index++) {
            writers.add(new TestServer("writer" + index + ".test"));
            runOn(writers.getLast(), () -> writers.getLast().joinRoom(roomId));
        }
        runOn(target, () -> {
            target.joinRoom(roomId);
            byte[] content = "{\"membership\":\"join\"}".getBytes(UTF_8);
            for (int index = 0; index < furtherUserCount; index++) {
                target.rooms.authorEvent(
                        target.getRoom(roomId),
                        new EventBody(getUserId(index), EventTypes.MEMBER, getUserId(index), content));
            }
        });
        assertThat(source.getRoom(roomId).getServers().countJoinedUsers("target.test"))
                .isEqualTo(furtherUserCount + 1);
    }

    private static String getUserId(int index) {
        return "@user" + index + ":target.test";
    }

    private void kickUser(String userId) {
        source.setState(roomId, EventTypes.MEMBER, userId, "{\"membership\":\"leave\"}");
    }

    /** All writers send before and after the event that {@code writeRemoval} appends. */
    private boolean isProvableAfterImport(Runnable writeRemoval) {
        writers.forEach(writer -> runOn(writer, () -> writer.send(roomId, "before")));
        writeRemoval.run();
        int position = source.getRoom(roomId).getLength() - 1;
        writers.forEach(writer -> runOn(writer, () -> writer.send(roomId, "after")));
        receiver.pullFrom(source, roomId, Pack.MAX_EVENTS);
        Room room = receiver.getRoom(roomId);
        return EventSet.computeCausalPast(room, position).isProvableTo(EventSet.computeCausalPast(room, 0));
    }

    private void runOn(TestServer server, Runnable action) {
        server.pullFrom(source, roomId, 1);
        action.run();
        source.pullFrom(server, roomId, 1);
    }
}
