package org.dunmore.weft.server.client.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** Neighboring blocks share timestamps. */
    @ParameterizedTest
    @CsvSource({"1, 5", "1, 100", "1200, 7", "100000, 7"})
    void pagesThatEndEarlyListEveryMatchOnceAndInOrder(int maxWork, int limit) {
        SplittableRandom random = new SplittableRandom(maxWork);
        for (int index = 0; index < 40; index++) {
            west.advanceSeconds(random.nextInt(2));
            creator.sendTexts(room, "text", random.nextInt(200));
            creator.sendText(room, "cholera");
        }
        west.advanceSeconds(30);
        Room stored = west.getRoom(room);
        List<SearchHit> expected = scanPage(stored, 100, null, Long.MAX_VALUE).listHits();

        List<SearchHit> listed = new ArrayList<>();
        int countlessPageCount = 0;
        SearchHit bound = null;
        do {
            MessageScan scan = scanPage(stored, limit, bound, maxWork);
            List<SearchHit> hits = scan.listHits();
            listed.addAll(hits.subList(0, Math.min(limit, hits.size())));
            bound = hits.size() > limit ? listed.getLast() : scan.findNextBound();
            assertThat(scan.getMatchCount()).isIn(null, 40);
            countlessPageCount += scan.getMatchCount() == null ? 1 : 0;
        } while (bound != null);

        assertThat(listed).hasSize(40).isEqualTo(expected);
        assertThat(countlessPageCount > 0).isEqualTo(maxWork < stored.getLength());
    }

    private MessageScan scanPage(Room stored, int limit, SearchHit bound, long maxWork) {
        MessageScan scan = new MessageScan(
                List.of(stored),
                new BlockFilters(west.store),
                new SearchTerms("cholera"),
                Set.of("body"),
                limit,
                bound,
                maxWork);
        while (!scan.isComplete()) {
            scan.scanSlice((_, _) -> true, System.nanoTime());
        }
        return scan;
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
