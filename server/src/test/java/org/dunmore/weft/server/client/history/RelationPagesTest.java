package org.dunmore.weft.server.client.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Forward pages of /relations, with heals between them. */
class RelationPagesTest extends TwoServerRoom {
    @ParameterizedTest
    @CsvSource({"1, false", "2, true", "4, false", "5, true"})
    void forwardPagesServeEachLateReplyOnceAndAfterItsAncestors(int limit, boolean recurses) {
        EventId rootId = alice.sendText(room, "root");
        healServers();
        byte[] content = TestServer.toJson("{'m.relates_to':{'rel_type':'m.thread','event_id':'" + rootId + "'}}");
        String path = "/rooms/%s/relations/%s?dir=f&limit=%d&recurse=%b&from=".formatted(room, rootId, limit, recurses);
        List<String> expectedIds = new ArrayList<>();
        List<String> servedIds = new ArrayList<>();
        String from = "";
        for (int pageIndex = 0; from != null; pageIndex++) {
            int replyCount = List.of(0, 1, 4).contains(pageIndex) ? 12 : 0;
            for (int index = 0; index < replyCount; index++) {
                expectedIds.add((index % 2 == 0 ? alice : bob)
                        .sendEvent(room, EventTypes.MESSAGE, null, content)
                        .toString());
            }
            JsonNode page = alice.get(path + from).assertOk();
            servedIds.addAll(TestUser.listIds(page.get("chunk")));
            from = page.path("next_batch").stringValue(null);
            healServers();
        }

        assertThat(servedIds).containsExactlyInAnyOrderElementsOf(expectedIds);
        HistoryOrderTest.assertCausal(west.getRoom(room), servedIds);
    }
}
