package org.dunmore.weft.server.moderation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** West writes more power levels than the cache holds, while East sends events of many types or of many senders. */
class AutoSealCostTest extends TwoServerRoom {
    private static final int LEVELS_EVENT_COUNT = 60;
    private static final int MESSAGE_COUNT = 200;

    /** Two times the limit of a poll, in the state graph's units of about one microsecond. */
    private static final long MAX_WORK_PER_POLL = 100_000;

    AutoSealCostTest() {
        super(RoomVersion.WEFT_1);
    }

    /** If the first event raises {@code events_default}, the search for that demotion reads every later table. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void pollReadsABoundedNumberOfLevelTables(int eventsDefault) {
        TestUser[] senders = IntStream.range(0, MESSAGE_COUNT)
                .mapToObj(index -> east.getUser("user" + index))
                .toArray(TestUser[]::new);
        for (TestUser sender : senders) {
            sender.joinRoom(room);
        }
        healServers();
        String eventLevels =
                IntStream.range(0, 6000).mapToObj("'%x':0"::formatted).collect(joining(","));
        for (int index = 0; index < LEVELS_EVENT_COUNT; index++) {
            creator.setState(
                    room,
                    EventTypes.POWER_LEVELS,
                    "",
                    "{'events':{%s},'events_default':%d,'kick':%d}"
                            .formatted(eventLevels, eventsDefault, 50 + index % 2));
        }
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            senders[index].sendEvent(room, "org.example.t" + index, null, TestServer.toJson("{}"));
        }
        west.pullFrom(east, room);
        StateGraph graph = west.getRoom(room).getStateGraph();
        long totalWork = 0;
        for (int poll = 0; poll < 60; poll++) {
            long startWork = graph.getWorkCount();
            west.advanceSeconds(1);
            assertThat(graph.getWorkCount() - startWork).isLessThan(MAX_WORK_PER_POLL);
            totalWork += graph.getWorkCount() - startWork;
        }

        assertThat(west.probes).hasSize(eventsDefault == 0 ? 0 : 1);
        assertThat(totalWork > MAX_WORK_PER_POLL).isEqualTo(eventsDefault > 0);
    }
}
