package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.lab.cluster.DiskSpeed;
import org.dunmore.weft.lab.load.MessageMix;
import org.dunmore.weft.lab.load.PartialViewClients;
import org.dunmore.weft.lab.network.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioParserTest {
    private static final String SCENARIO = """
            {"name": "n", "seed": 1, "servers": 4, "users": 20, "sites": {"a": "0-1", "b": "2"}, "metered": "3",
             "links": [{"between": ["a", "b"], "rtt_ms": 600, "mbit_s": 2, "loss_percent": 0.1}],
             "rooms": [{"name": "r", "count": 2, "servers": [2, 4], "users": 10, "weight": 1}],
             "traffic": {"room_zipf": 1, "sender_zipf": 1.1, "body_bytes": {"median": 55, "p99": 450},
                         "text": "random", "state_change_percent": 2, "mix_percent": {"reactions": 20, "edits": 5}},
             "clients": [{"servers": "0-1", "count": 3, "keywords": true}],
             "disks": [{"servers": "0", "flush_ms": 22, "write_mb_s": 3}],
             "hostile": [{"server": 1, "behavior": "forge"}], "clock_skew_s": {"2": -60},
             "steps": [{"do": "cut", "groups": ["0", "1,3"], "one_way": true}, {"do": "block", "pairs": [["0", "2-3"]]},
                       {"do": "fill", "room": "r", "servers": "0", "events": 5}, {"do": "heal"},
                       {"do": "kill", "servers": "2", "power_loss": true}, {"do": "wipe_disk", "servers": "2"}]}""";

    @Test
    void readsStepsAndDefaults() {
        Scenario scenario = ScenarioParser.parseScenario(SCENARIO);
        assertThat(scenario.steps())
                .containsExactly(
                        new Step.Cut(List.of(Set.of(0), Set.of(1, 3)), true),
                        new Step.Block(List.of(List.of(Set.of(0), Set.of(2, 3)))),
                        new Step.Fill("r", Set.of(0), 5, 2000),
                        new Step.Heal(),
                        new Step.ServerFault(Step.Action.KILL, Set.of(2), true),
                        new Step.ServerFault(Step.Action.WIPE_DISK, Set.of(2), false));
        assertThat(scenario.cluster().powerLossServers).containsExactly(2);
        assertThat(scenario.traffic().mix()).isEqualTo(new MessageMix.Shares(20, 0, 0, 5));
        assertThat(scenario.clients()).containsExactly(new PartialViewClients.Group(Set.of(0, 1), 3, true));
        assertThat(scenario.cluster().diskSpeeds).isEqualTo(Map.of(0, new DiskSpeed(22, 3)));
        assertThat(scenario.cluster().labelSites).isTrue();
        assertThat(scenario.cluster().clockSkewSeconds).isEqualTo(Map.of(2, -60L));
        assertThat(scenario.cluster().links).containsExactly(new Link("a", "b", 600, 2, 0.1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "seed"           | "sead"              | field 'sead' is unknown
            "seed": 1,       | ''                  | field 'seed' is missing
            "users": 20      | "users": 3          | field 'users' is 3
            "count": 2       | "count": 2.5        | field 'rooms[0].count' is 2.5
            [2, 4]           | [3, 2]              | field 'rooms[0].servers[1]' is 2
            "b": "2"         | "b": "1"            | field 'sites.b'
            ["a", "b"]       | ["a", "c"]          | field 'links[0].between[1]'
            "p99": 450       | "p99": 5            | field 'traffic.body_bytes.p99'
            "random"         | "klingon"           | field 'traffic.text'
            "edits": 5       | "edits": 85         | field 'traffic.mix_percent'
            "random"         | "megolm"            | field 'traffic.mix_percent'
            "count": 3       | "count": 0          | field 'clients[0].count'
            "0", "flush_ms"  | "2", "flush_ms"     | field 'steps[4].servers'
            "forge"          | "lie"               | field 'hostile[0].behavior'
            "2": -60         | "4": -60            | field 'clock_skew_s'
            "1,3"            | "0,3"               | field 'steps[0].groups[1]'
            "2-3"            | "2-4"               | field 'steps[1].pairs[0][1]'
            "room": "r"      | "room": "x"         | field 'steps[2].room'
            "heal"           | "heal", "after": 1  | field 'steps[3].after' is unknown
            "heal"           | "mend"              | field 'steps[3].do'
            "wipe_disk"      | "restore_disk"      | field 'steps[5].servers'
            "kill"           | "pause"             | field 'steps[4].power_loss' is unknown
            "2", "power_loss" | "3", "power_loss"  | field 'steps[5].servers'
            """)
    void errorNamesTheField(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> ScenarioParser.parseScenario(SCENARIO.replace(original, replacement)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void syntaxErrorNamesTheLine(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("scenario.json"), "{\n\"seed\": 1,\n}");
        assertThatThrownBy(() -> ScenarioParser.readScenario(file)).hasMessageContaining("line 3: invalid JSON");
    }

    @Test
    void readsEveryScenarioOfTheProject() throws IOException {
        try (Stream<Path> paths = Files.walk(Path.of("../scenarios"))) {
            List<Path> files =
                    paths.filter(path -> path.toString().endsWith(".json")).toList();
            assertThat(files).isNotEmpty();
            for (Path file : files) {
                assertThat(ScenarioParser.parseScenario(Files.readString(file))
                                .population()
                                .rooms())
                        .isNotEmpty();
            }
        }
    }
}
