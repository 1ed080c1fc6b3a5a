package org.dunmore.weft.lab.scenario;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.lab.cluster.IndexRanges;
import tools.jackson.databind.JsonNode;

/** A value of a scenario file with its path, whose accessors throw errors that name the path. */
record JsonField(String path, JsonNode node) {
    IllegalArgumentException createError(String expectation) {
        String name = path.isEmpty() ? "the scenario" : "field '" + path + "'";
        return new IllegalArgumentException(
                name + " is " + (isPresent() ? node.toString() : "missing") + ", expected " + expectation);
    }

    boolean isPresent() {
        return !node.isMissingNode();
    }

    JsonField getField(String name) {
        return new JsonField(path.isEmpty() ? name : path + "." + name, node.path(name));
    }

    /** Checks that this is an object with no field outside {@code names}. */
    JsonField checkFields(String... names) {
        if (!node.isObject()) {
            throw createError("an object");
        }
        for (String name : node.propertyNames()) {
            if (!List.of(names).contains(name)) {
                throw new IllegalArgumentException(
                        "field '" + getField(name).path + "' is unknown, expected one of " + String.join(", ", names));
            }
        }
        return this;
    }

    /** Returns the names of an object's fields, or none if it is absent. */
    Collection<String> listNames() {
        if (isPresent() && !node.isObject()) {
            throw createError("an object");
        }
        return node.propertyNames();
    }

    /** Returns an array's elements. An absent array is empty. */
    List<JsonField> listElements(int minCount, int maxCount) {
        if ((isPresent() && !node.isArray()) || node.size() < minCount || node.size() > maxCount) {
            throw createError(
                    "an array of " + (minCount == maxCount ? "exactly " : "at least ") + minCount + " elements");
        }
        return IntStream.range(0, node.size())
                .mapToObj(index -> new JsonField(path + "[" + index + "]", node.get(index)))
                .toList();
    }

    String getString() {
        if (!node.isString() || node.asString().isEmpty()) {
            throw createError("a non-empty string");
        }
        return node.asString();
    }

    String getChoice(Collection<String> choices) {
        if (!node.isString() || !choices.contains(node.asString())) {
            throw createError("one of " + String.join(", ", choices));
        }
        return node.asString();
    }

    boolean getBoolean(boolean defaultValue) {
        if (isPresent() && !node.isBoolean()) {
            throw createError("true or false");
        }
        return isPresent() ? node.asBoolean() : defaultValue;
    }

    long getLong(long min, long max) {
        if (!node.isIntegralNumber() || !node.canConvertToLong() || node.asLong() < min || node.asLong() > max) {
            throw createError("an integer from " + min + " to " + max);
        }
        return node.asLong();
    }

    int getInt(int min, int max) {
        return (int) getLong(min, max);
    }

    double getDouble(double min, long max) {
        if (!node.isNumber() || node.asDouble() < min || node.asDouble() > (double) max) {
            throw createError("a number from " + min + " to " + max);
        }
        return node.asDouble();
    }

    double getDouble(double min, long max, double defaultValue) {
        return isPresent() ? getDouble(min, max) : defaultValue;
    }

    Set<Integer> getServers(int serverCount) {
        try {
            return IndexRanges.parseIndexes(getString(), serverCount);
        } catch (IllegalArgumentException exception) {
            IllegalArgumentException error =
                    createError("a string of server indexes within 0-" + (serverCount - 1) + ", such as \"0-9,12\"");
            error.initCause(exception);
            throw error;
        }
    }
}
