package org.dunmore.weft.server.client.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.Utf8;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Typed access to a JSON object from a client. A missing or mistyped property throws {@link MatrixException}. */
public record JsonFields(ObjectNode object) {
    /** Parses the body of {@code request}. An empty body counts as an empty object. */
    public static JsonFields parseOptionalBody(Request request) {
        return request.getBody().length == 0 ? new JsonFields(createObject()) : parseBody(request);
    }

    public static JsonFields parseBody(Request request) {
        ObjectNode object = Json.parseObject(request.getBody());
        if (object != null) {
            return new JsonFields(object);
        }
        if (Utf8.decode(request.getBody()) == null) {
            throw new MatrixException(400, "M_NOT_JSON", "the request body is not valid UTF-8");
        }
        if (isJson(request.getBody())) {
            throw MatrixException.createBadJsonError("the request body must be a JSON object without duplicate"
                    + " names, unpaired surrogates or oversized numbers, and at most " + Json.MAX_DEPTH
                    + " levels deep");
        }
        throw new MatrixException(400, "M_NOT_JSON", "the request body is not JSON");
    }

    public static ObjectNode createObject() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** Returns compact UTF-8 with the properties in their order of insertion. */
    public static byte[] serializeValue(JsonNode value) {
        return Json.MAPPER.writeValueAsBytes(value);
    }

    /** Returns this object if it has the property {@code name}, which may be null. */
    public JsonFields requireProperty(String name) {
        requirePresent(name, object.get(name));
        return this;
    }

    /** Returns this object if it has no property other than {@code names}. */
    public JsonFields requireOnlyProperties(String... names) {
        for (String name : object.propertyNames()) {
            if (!List.of(names).contains(name)) {
                throw MatrixException.createBadJsonError(
                        "unknown property " + name + "; the properties are " + String.join(", ", names));
            }
        }
        return this;
    }

    public String getString(String name) {
        return requirePresent(name, findString(name));
    }

    public String getString(String name, String defaultValue) {
        return Objects.requireNonNullElse(findString(name), defaultValue);
    }

    public @Nullable String findString(String name) {
        JsonNode value = findValue(name, JsonNode::isString, "a string");
        return value == null ? null : value.stringValue();
    }

    public @Nullable String findString(String name, int maxBytes) {
        String value = findString(name);
        return value == null ? null : requireMaxBytes(name, value, maxBytes);
    }

    public boolean getBoolean(String name, boolean defaultValue) {
        JsonNode value = findValue(name, JsonNode::isBoolean, "a boolean");
        return value == null ? defaultValue : value.booleanValue();
    }

    public int getCount(String name, int defaultValue) {
        JsonNode value = findValue(name, node -> node.isInt() && node.intValue() >= 0, "a non-negative integer");
        return value == null ? defaultValue : value.intValue();
    }

    public JsonFields getObject(String name) {
        return requirePresent(name, findObject(name));
    }

    public JsonFields getObjectOrEmpty(String name) {
        return Objects.requireNonNullElseGet(findObject(name), () -> new JsonFields(createObject()));
    }

    public @Nullable JsonFields findObject(String name) {
        JsonNode value = findValue(name, JsonNode::isObject, "an object");
        return value == null ? null : new JsonFields((ObjectNode) value);
    }

    /** Returns an empty list if the property is absent. */
    public List<String> getStrings(String name) {
        return streamElements(name, JsonNode::isString, "an array of strings")
                .map(JsonNode::stringValue)
                .toList();
    }

    /** Returns an empty list if the property is absent. */
    public List<JsonFields> getObjects(String name) {
        return streamElements(name, JsonNode::isObject, "an array of objects")
                .map(element -> new JsonFields((ObjectNode) element))
                .toList();
    }

    public static String requireMaxBytes(String name, String value, int maxBytes) {
        if (value.getBytes(UTF_8).length > maxBytes) {
            throw MatrixException.createInvalidParameterError(name + " exceeds " + maxBytes + " bytes");
        }
        return value;
    }

    public static void requireSize(String description, byte[] value, int maxBytes) {
        if (value.length > maxBytes) {
            throw MatrixException.createTooLargeError(
                    description + " has " + value.length + " bytes; the limit is " + maxBytes);
        }
    }

    public static String requireUserId(String name, String value) {
        if (!Identifiers.isUserId(value)) {
            throw MatrixException.createInvalidParameterError(name + " must be a user ID of the form @name:server");
        }
        return value;
    }

    private Stream<JsonNode> streamElements(String name, Predicate<JsonNode> isElement, String expectedType) {
        JsonNode array =
                findValue(name, node -> node.isArray() && node.valueStream().allMatch(isElement), expectedType);
        return array == null ? Stream.empty() : array.valueStream();
    }

    private @Nullable JsonNode findValue(String name, Predicate<JsonNode> hasType, String expectedType) {
        JsonNode value = object.get(name);
        if (value == null || value.isNull()) {
            return null;
        }
        if (!hasType.test(value)) {
            throw MatrixException.createBadJsonError(name + " must be " + expectedType);
        }
        return value;
    }

    private static <T> T requirePresent(String name, @Nullable T value) {
        if (value == null) {
            throw MatrixException.createMissingParameterError(name);
        }
        return value;
    }

    private static boolean isJson(byte[] body) {
        try {
            return !Json.MAPPER.readTree(body).isMissingNode();
        } catch (tools.jackson.core.JacksonException e) {
            return false;
        }
    }
}
