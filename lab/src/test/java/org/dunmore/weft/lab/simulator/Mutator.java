package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.dunmore.weft.core.codec.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Changes one place of a valid payload, so that its parser passes the checks of the rest. */
final class Mutator {
    private static final JsonNode SENSELESS_VALUES = Json.MAPPER.readTree("""
            [null, true, -1, 0, 0.5, 2147483648, 1e99, "", "@", ":", "!", "$", "#:", "\\u0000", "\\ud800", [], [null], [[]], [1], {}, {"": null}, {"@": {"": {}}}]""");

    private Mutator() {}

    static byte[] mutateBytes(byte[] bytes, Random random) {
        ObjectNode object = Json.parseObject(bytes);
        if (object != null && !object.isEmpty()) {
            mutateObject(object, random);
            return Json.MAPPER.writeValueAsBytes(object);
        }
        if (bytes.length == 0 || random.nextInt(4) == 0) {
            return Arrays.copyOf(bytes, random.nextInt(bytes.length + 2));
        }
        byte[] copy = bytes.clone();
        byte[] extremeValues = {0, 1, 127, -1};
        copy[random.nextInt(random.nextBoolean() ? copy.length : Math.min(copy.length, 16))] =
                extremeValues[random.nextInt(extremeValues.length)];
        return copy;
    }

    private static void mutateObject(ObjectNode object, Random random) {
        List<String> names = new ArrayList<>(object.propertyNames());
        String name = names.get(random.nextInt(names.size()));
        JsonNode value = SENSELESS_VALUES.get(random.nextInt(SENSELESS_VALUES.size()));
        if (object.get(name) instanceof ObjectNode child && !child.isEmpty() && random.nextInt(4) > 0) {
            mutateObject(child, random);
        } else if (random.nextInt(4) == 0) {
            object.set(value.asString(""), object.remove(name));
        } else {
            object.set(name, value);
        }
    }
}
