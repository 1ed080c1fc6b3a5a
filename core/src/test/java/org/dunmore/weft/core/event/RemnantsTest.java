package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class RemnantsTest {
    @Test
    void copiesKeptMembersAsTheyWereWritten() {
        assertThat(computeRemnant(
                        EventTypes.MEMBER,
                        " {\"a\":[\"},\\\"\",{\"b\":\"\\\\\"}], \"\\u006dembership\" : \"join\",\"c\":\"ሰላም\"} "))
                .isEqualTo("{ \"\\u006dembership\" : \"join\"}");
        assertThat(computeRemnant(
                        EventTypes.MEMBER,
                        "{\"third_party_invite\":{\"display_name\":\"x\"},\"membership\":\"invite\"}"))
                .isEqualTo("{\"third_party_invite\":0,\"membership\":\"invite\"}");
    }

    @Test
    void keepsWhetherStateContentIsValid() {
        assertThat(computeRemnant("m.room.topic", "{\"topic\":\"x\"}")).isEqualTo("{}");
        assertThat(computeRemnant("m.room.topic", "{\"topic\":1,\"topic\":2}")).isEmpty();
        assertThat(Remnants.computeRemnant(EventTypes.MESSAGE, false, "{\"body\":\"x\"}".getBytes(UTF_8)))
                .isEmpty();
    }

    @Test
    void remnantsOfRandomObjectsEqualTheRetainedTree() {
        Random random = new Random(1);
        List<String> values = List.of("1e2", "\"\\\\\"", "\"\\\",}\"", "[[],{\"allow\":\"]\"}]", " null ", "\"😀\"");
        for (int round = 0; round < 2000; round++) {
            remnantEqualsTheRetainedTree(Stream.of("a", "join_rule", ",", "allow", "}")
                    .filter(_ -> random.nextBoolean())
                    .map(name -> "\"" + name + "\":" + values.get(random.nextInt(values.size())))
                    .collect(Collectors.joining(",", "{", "}"))
                    .getBytes(UTF_8));
        }
    }

    @FuzzTest(maxDuration = "1m")
    void remnantEqualsTheRetainedTree(byte[] content) {
        ObjectNode object = Json.parseObject(content);
        byte[] remnant = Remnants.computeRemnant(EventTypes.JOIN_RULES, true, content);
        assertThat(Json.parseObject(remnant)).isEqualTo(object == null ? null : object.retain("join_rule", "allow"));
        assertThat(remnant.length).isLessThanOrEqualTo(content.length);
        assertThat(Remnants.computeRemnant(EventTypes.JOIN_RULES, true, remnant))
                .isEqualTo(remnant);
    }

    private static String computeRemnant(String type, String content) {
        return new String(Remnants.computeRemnant(type, true, content.getBytes(UTF_8)), UTF_8);
    }
}
