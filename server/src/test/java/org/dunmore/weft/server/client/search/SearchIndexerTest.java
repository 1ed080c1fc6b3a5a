package org.dunmore.weft.server.client.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;

class SearchIndexerTest extends TwoServerRoom {
    private static final int BLOCK_EVENT_COUNT = BlockFilters.BLOCK_EVENT_COUNT;

    @Test
    void filtersSkipNoMatchAtTheEdgesOfBlocks() {
        for (int position : new int[] {BLOCK_EVENT_COUNT - 1, 2 * BLOCK_EVENT_COUNT, 4 * BLOCK_EVENT_COUNT}) {
            creator.sendTexts(room, "text", position - west.getRoom(room).getLength());
            creator.sendText(room, "Choléra, 霍乱");
        }
        west.advanceSeconds(30);
        west.restartServer(west.store);
        assertThat(new BlockFilters(west.store).hasFilter(west.getRoom(room), 3))
                .isTrue();
        assertThat(List.of("CHOLERA", "ole", "ch", "霍乱", "乱")).allMatch(term -> countMatches(term) == 3);
    }

    @Test
    void blockWithTooMuchContentIsAlwaysRead() {
        creator.sendTexts(room, "x".repeat(60_000), 10);
        creator.sendText(room, "cholera");
        creator.sendTexts(room, "text", BLOCK_EVENT_COUNT);
        west.advanceSeconds(30);
        assertThat(countMatches("cholera")).isOne();
    }

    @Test
    void erasureReplacesTheFilter() {
        int position = west.getRoom(room).findPosition(creator.sendText(room, "patient"));
        creator.sendTexts(room, "text", BLOCK_EVENT_COUNT);
        west.advanceSeconds(30);
        byte[] key = Table.SEARCH_FILTERS.createKey(west.getRoom(room).getNumber(), 0);
        byte[] filter = west.store.get(key);
        assertThat(filter).isNotNull();

        west.getRoom(room).eraseContent(position, null);

        assertThat(west.store.get(key)).isNull();
        west.advanceSeconds(4);
        assertThat(west.store.get(key)).isNotNull().isNotEqualTo(filter);
    }

    private int countMatches(String term) {
        String body = "{\"search_categories\":{\"room_events\":{\"search_term\":\"" + term + "\"}}}";
        return alice.startRequest(HttpMethod.POST, "/search", body)
                .join()
                .assertOk()
                .at("/search_categories/room_events/count")
                .intValue();
    }
}
