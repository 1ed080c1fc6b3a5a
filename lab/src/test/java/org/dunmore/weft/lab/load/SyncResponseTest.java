package org.dunmore.weft.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncResponseTest {
    private static final EventId ID = new EventId(1, 2, 3, 4);

    private static String renderEvent(String body, int age) {
        return """
                {"event_id":"%s","unsigned":{"age":%d},"sender":"@a:b","content":{"body":"%s","weft.lab.scheduled_us":9}}""".formatted(ID, age, body);
    }

    @Test
    void internsRenderingsThatDifferOnlyInUnsigned(@TempDir Path directory) throws IOException {
        String json = """
                {"presence":{"events":[{}]},"rooms":{"leave":{"!x":{}},"join":{"!r":{"state":{"events":[{}]},
                 "timeline":{"events":[%s, %s,%s],"limited":true}},"!empty":{}}},"next_batch":"n"}""".formatted(renderEvent("é}", 1), renderEvent("é}", 2000), renderEvent("altered", 1));
        try (RecordFile file = new RecordFile(directory, "events")) {
            EventTable table = new EventTable(file, Map.of("b", 5), (_, _) -> false);
            SyncResponse response =
                    SyncResponse.parseResponse(json.getBytes(UTF_8), json.getBytes(UTF_8).length, table, _ -> false);

            EventTable.Entry first = new EventTable.Entry(0, 0, ID, 5, 9);
            SyncResponse.Timeline expected =
                    new SyncResponse.Timeline("!r", true, List.of(first, first, new EventTable.Entry(1, 0, ID, 5, 9)));
            assertThat(response).isEqualTo(new SyncResponse("n", List.of(expected)));

            Observer observer = new Observer(0, table);
            observer.appendTimeline(0, expected, true, 0);
            assertThat(observer.findLastEvents(0, Set.of(5), 10)).containsExactly(ID);
            assertThat(observer.findLastEvents(0, Set.of(5), 9)).isEmpty();
            assertThat(observer.hasReceived(ID)).isTrue();
            assertThat(observer.findEarlierEvents(0, 3, Set.of(ID, EventId.ZERO)))
                    .containsExactly(ID);
            assertThat(observer.findEarlierEvents(0, 0, Set.of(ID))).isEmpty();
            observer.handleDiskReplacement();
            assertThat(observer.findEarlierEvents(0, 3, Set.of(ID))).isEmpty();
            assertThat(observer.hasReceived(ID)).isFalse();
            assertThat(observer.findLastEvents(0, Set.of(5), 10)).isEmpty();
        }
        try (InputStream lines = new GZIPInputStream(Files.newInputStream(directory.resolve("events.jsonl.gz")))) {
            assertThat(new String(lines.readAllBytes(), UTF_8).lines())
                    .containsExactly(renderEvent("é}", 1), renderEvent("altered", 1));
        }
    }

    @Test
    void detectsEveryAlteredByteOfAKnownEvent(@TempDir Path directory) throws IOException {
        String event =
                "{\"event_id\":\"%s\",\"sender\":\"@a:b\",\"content\":{\"body\":\"%s\"},\"unsigned\":{\"%s\":12}}"
                        .formatted(ID, "[a]".repeat(40), "org.dunmore.weft.arrival_index");
        try (RecordFile file = new RecordFile(directory, "events")) {
            EventTable table = new EventTable(file, Map.of(), (_, _) -> false);
            assertThat(readIndexes(table, event + "," + event.replace(":12}", ":345}")))
                    .containsExactly(0, 0);
            for (int offset = 0; offset < event.indexOf("\"org.dunmore"); offset++) {
                assertThat(readIndexes(table, event)).containsExactly(0);
                String altered = new StringBuilder(event)
                        .replace(offset, offset + 1, "~")
                        .toString();
                List<Integer> indexes = new ArrayList<>();
                Throwable failure = catchThrowable(() -> indexes.addAll(readIndexes(table, altered)));
                assertThat(failure != null || indexes.getFirst() > 0)
                        .as(altered)
                        .isTrue();
            }
            for (String malformed :
                    List.of(event + ",", event + event, event.replace(":12}", ":012}"), event.replace(":12}", ":}"))) {
                assertThat(catchThrowable(() -> readIndexes(table, malformed)))
                        .as(malformed)
                        .isNotNull();
            }
        }
    }

    private static List<Integer> readIndexes(EventTable table, String events) {
        String json =
                "{\"rooms\":{\"join\":{\"!r\":{\"timeline\":{\"events\":[" + events + "]}}}},\"next_batch\":\"n\"}";
        return SyncResponse.parseResponse((json + "stale").getBytes(UTF_8), json.length(), table, _ -> false)
                .timelines()
                .getFirst()
                .events()
                .stream()
                .map(EventTable.Entry::index)
                .toList();
    }
}
