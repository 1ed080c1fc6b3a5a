package org.dunmore.weft.server.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;

/** The search for the edits of a removed event fetches no evicted content. */
class EvictedEditTest extends TwoServerRoom {
    @Test
    void redactionIsDeliveredWhileAnEventThatReplacesItsTargetIsUnreadable() {
        EventId originalId =
                creator.setState(room, EventTypes.MEMBER, creator.id(), "{'membership':'join','displayname':'C'}");
        String content = """
                {"body":"*","m.new_content":{"body":"new"},"m.relates_to":{"rel_type":"m.replace","event_id":"%s"}}""".formatted(originalId);
        EventId editId = creator.sendEvent(room, "m.room.message", null, content.getBytes(UTF_8));
        creator.sendTexts(room, "later", 3 * EvictedHistory.SEGMENT_LENGTH);
        SyncClient client = new SyncClient(alice, room);
        west.rooms.getFetchedChunks().setFetcher(_ -> new CompletableFuture<>());
        Room stored = west.getRoom(room);
        stored.getEvictedHistory().evictSegment(stored.getEvictedHistory().planEviction(0));
        assertThat(stored.getEvent(stored.findPosition(editId)).isEvicted()).isTrue();

        creator.redactEvent(room, originalId);
        creator.sendText(room, "live");
        client.catchUp();

        assertThat(client.getTexts()).contains("live");
    }
}
