package org.dunmore.weft.core.codec;

import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The definition of valid event content (docs/spec/permissions.md), and the shared JSON mapper. */
public final class Json {
    /** The greatest nesting depth of objects and arrays. The content object has depth 1. */
    public static final int MAX_DEPTH = 64;

    public static final int MAX_NUMBER_LENGTH = 100;

    // Jackson's name table fails on hash collisions that depend on a random seed, which would make validity random.
    public static final JsonMapper MAPPER = new JsonMapper(JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build());

    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private Json() {}

    /** Returns the object that {@code content} encodes, or null if {@code content} is not valid event content. */
    public static @Nullable ObjectNode parseObject(byte[] content) {
        // The remnant of each redacted message is empty, and its rejection below would allocate a stack trace.
        if (content.length == 0) {
            return null;
        }
        String text = Utf8.decode(content);
        if (text == null) {
            return null;
        }
        try (JsonParser parser = MAPPER.createParser(text)) {
            requireRule(parser.nextToken() == JsonToken.START_OBJECT, "content is not an object");
            ObjectNode object = readObject(parser, 1);
            requireRule(parser.nextToken() == null, "content has trailing data");
            return object;
        } catch (JacksonException | MalformedDataException e) {
            return null;
        }
    }

    private static ObjectNode readObject(JsonParser parser, int depth) {
        requireRule(depth <= MAX_DEPTH, "nesting exceeds MAX_DEPTH");
        ObjectNode object = NODES.objectNode();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String name = requireScalarValues(parser.currentName());
            parser.nextToken();
            requireRule(object.replace(name, readValue(parser, depth)) == null, "object has a duplicate name");
        }
        return object;
    }

    private static ArrayNode readArray(JsonParser parser, int depth) {
        requireRule(depth <= MAX_DEPTH, "nesting exceeds MAX_DEPTH");
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            array.add(readValue(parser, depth));
        }
        return array;
    }

    private static JsonNode readValue(JsonParser parser, int parentDepth) {
        return switch (parser.currentToken()) {
            case START_OBJECT -> readObject(parser, parentDepth + 1);
            case START_ARRAY -> readArray(parser, parentDepth + 1);
            case VALUE_STRING -> NODES.stringNode(requireScalarValues(parser.getString()));
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readNumber(parser);
            case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
            case VALUE_NULL -> NODES.nullNode();
            default -> throw new MalformedDataException("expected a value, found " + parser.currentToken());
        };
    }

    private static JsonNode readNumber(JsonParser parser) {
        requireRule(parser.getStringLength() <= MAX_NUMBER_LENGTH, "number exceeds MAX_NUMBER_LENGTH");
        if (parser.currentToken() == JsonToken.VALUE_NUMBER_FLOAT) {
            requireRule(Double.isFinite(parser.getDoubleValue()), "number overflows binary64");
            return NODES.numberNode(parser.getDoubleValue());
        }
        return switch (parser.getNumberType()) {
            case INT -> NODES.numberNode(parser.getIntValue());
            case LONG -> NODES.numberNode(parser.getLongValue());
            default -> NODES.numberNode(parser.getBigIntegerValue());
        };
    }

    private static String requireScalarValues(String text) {
        int index = 0;
        while (index < text.length()) {
            int codePoint = text.codePointAt(index);
            requireRule(
                    codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE,
                    "string has an unpaired surrogate");
            index += Character.charCount(codePoint);
        }
        return text;
    }
}
