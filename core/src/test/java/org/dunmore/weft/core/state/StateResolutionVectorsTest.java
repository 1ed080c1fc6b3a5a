package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs ruma's state resolution vectors. The two room version 11 cases expect v2.0 results and do not apply. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"MATRIX_12", "WEFT_1"})
class StateResolutionVectorsTest {
    private static final Path VECTORS_DIRECTORY = Path.of("../../shared/vectors/state-resolution");

    /** By label, so that the rank of a label gives an event ID with the same order. */
    private final TreeMap<String, JsonNode> fixtures = new TreeMap<>();

    private final List<String> labels = new ArrayList<>();

    @Parameter
    RoomVersion version;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "minimal_private_chat",
                "minimal_public_chat",
                "origin_server_ts_tiebreak",
                "ban_vs_power_levels",
                "topic_vs_power_levels",
                "msc4297_problem_a_state_res_v2_1",
                "msc4297_problem_b_state_res_v2_1"
            })
    void resolvesToExpectedState(String caseName) {
        assumeTrue(
                Files.isDirectory(VECTORS_DIRECTORY), "skipped: no vectors in " + VECTORS_DIRECTORY.toAbsolutePath());
        JsonNode testCase = readFile("cases.json")
                .valueStream()
                .filter(candidate -> candidate.get("name").asString().equals(caseName))
                .findFirst()
                .orElseThrow();
        for (JsonNode file : testCase.get("events")) {
            for (JsonNode fixture : readFile(file.asString())) {
                labels.add(fixture.get("event_id").asString());
                fixtures.put(labels.getLast(), fixture);
            }
        }
        List<String> expected = readFile(testCase.get("expected").asString())
                .valueStream()
                .map(entry -> entry.get("event_id").asString())
                .toList();
        for (int format : new int[] {Event.LEGACY_FORMAT, Event.CURRENT_FORMAT}) {
            List<String> actual = new ArrayList<>();
            resolveCase(testCase, format).forEach(event -> actual.add(labels.get(event.getPosition())));
            assertThat(actual).as("format %d", format).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private RoomState resolveCase(JsonNode testCase, int format) {
        StateGraph graph = new StateGraph(new MemoryStore(), 1);
        int[] frontiersAfter = new int[labels.size()];
        for (int index = 0; index < labels.size(); index++) {
            int[] frontiers = findIndexes(fixtures.get(labels.get(index)).get("prev_events"))
                    .intStream()
                    .map(parent -> frontiersAfter[parent])
                    .toArray();
            int frontier = graph.mergeFrontiers(frontiers, frontiers.length);
            Event event = convertEvent(index, format);
            assertThat(graph.findViolation(frontier, event)).isNull();
            frontiersAfter[index] = graph.addStateEvent(frontier, event, index);
        }
        int tips = graph.mergeFrontiers(frontiersAfter, frontiersAfter.length);
        if (!testCase.has("state_sets")) {
            return graph.getState(tips);
        }
        // Each given state holds one tip, and replaces the computed state after that tip.
        return graph.createResolver()
                .resolveFrontier(
                        tips,
                        tip -> testCase.get("state_sets")
                                .valueStream()
                                .map(file -> findIndexes(readFile(file.asString())))
                                .filter(indexes -> indexes.contains(tip))
                                .map(indexes -> RoomState.EMPTY.toggleEvents(indexes, graph.graph))
                                .findFirst()
                                .orElseThrow());
    }

    /** Returns the event {@code index}, converted to {@link #version}. */
    private Event convertEvent(int index, int format) {
        JsonNode fixture = fixtures.get(labels.get(index));
        ObjectNode content = (ObjectNode) fixture.get("content");
        if (index == 0) {
            content.put("room_version", version.getIdentifier());
        }
        if (content.get("users") instanceof ObjectNode users) {
            users.remove(fixtures.get(labels.getFirst()).get("sender").asString());
        }
        return TestEvents.createEvent(
                format,
                fixtures.headMap(labels.get(index)).size(),
                index == 0,
                fixture.get("origin_server_ts").asLong(),
                new EventBody(
                        fixture.get("sender").asString(),
                        fixture.get("type").asString(),
                        fixture.get("state_key").asString(),
                        Json.MAPPER.writeValueAsBytes(content)));
    }

    private IntArrayList findIndexes(JsonNode labelArray) {
        return IntArrayList.toList(labelArray.valueStream().mapToInt(label -> labels.indexOf(label.asString())));
    }

    private static JsonNode readFile(String relativePath) {
        return Json.MAPPER.readTree(VECTORS_DIRECTORY.resolve(relativePath));
    }
}
