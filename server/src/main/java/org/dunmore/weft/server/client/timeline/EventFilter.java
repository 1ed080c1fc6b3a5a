package org.dunmore.weft.server.client.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A room event filter of the Matrix specification. A null list allows everything. */
record EventFilter(
        int limit,
        @Nullable List<String> types,
        List<String> notTypes,
        @Nullable List<String> senders,
        List<String> notSenders,
        @Nullable List<String> rooms,
        List<String> notRooms,
        @Nullable Boolean containsUrl,
        boolean lazyLoadMembers) {
    static final int DEFAULT_LIMIT = 10;
    static final int MAX_LIMIT = 1000;

    /** Each pattern is tried on each event. */
    private static final int MAX_LIST_LENGTH = 256;

    /** Shared, because every waiting sync request holds six filters. */
    static final EventFilter ALL =
            new EventFilter(DEFAULT_LIMIT, null, List.of(), null, List.of(), null, List.of(), null, false);

    static EventFilter fromJson(JsonNode filter) {
        if (filter.isEmpty()) {
            return ALL;
        }
        JsonNode containsUrl = getProperty(filter, "contains_url", JsonNode::isBoolean, "a boolean");
        return new EventFilter(
                Math.clamp(
                        getProperty(filter, "limit", JsonNode::isIntegralNumber, "an integer")
                                .longValue(DEFAULT_LIMIT),
                        0,
                        MAX_LIMIT),
                findList(filter, "types"),
                getList(filter, "not_types"),
                findList(filter, "senders"),
                getList(filter, "not_senders"),
                findList(filter, "rooms"),
                getList(filter, "not_rooms"),
                containsUrl.isBoolean() ? containsUrl.booleanValue() : null,
                getFlag(filter, "lazy_load_members"));
    }

    /** Parses the query parameter {@code filter} of /messages and /context. */
    static EventFilter fromRequest(Request request) {
        String text = request.findQueryParameter("filter");
        return text == null ? ALL : fromJson(parseInline(text));
    }

    static JsonNode parseInline(String text) {
        JsonNode filter = Json.parseObject(text.getBytes(UTF_8));
        if (filter == null) {
            throw MatrixException.createInvalidParameterError("query parameter filter is not a JSON object");
        }
        return filter;
    }

    static JsonNode getSection(JsonNode filter, String name) {
        return getProperty(filter, name, JsonNode::isObject, "an object");
    }

    static boolean getFlag(JsonNode filter, String name) {
        return getProperty(filter, name, JsonNode::isBoolean, "a boolean").booleanValue(false);
    }

    boolean acceptsRoom(RoomId roomId) {
        return (rooms == null && notRooms.isEmpty()) || isAllowed(roomId.toString(), rooms, notRooms);
    }

    boolean acceptsAllEvents() {
        return types == null && notTypes.isEmpty() && senders == null && notSenders.isEmpty() && containsUrl == null;
    }

    boolean acceptsEvent(RenderedEvent event) {
        return acceptsType(event.type())
                && isAllowed(event.sender(), senders, notSenders)
                && (containsUrl == null || containsUrl == event.hasUrl());
    }

    /** Returns those of the rendered account data or ephemeral {@code events} whose type this filter accepts. */
    List<byte[]> selectByType(List<byte[]> events) {
        return types == null && notTypes.isEmpty()
                ? events
                : events.stream()
                        .filter(event -> acceptsType(
                                Json.MAPPER.readTree(event).path("type").stringValue("")))
                        .toList();
    }

    private boolean acceptsType(String type) {
        return (types == null || matchesAny(type, types)) && !matchesAny(type, notTypes);
    }

    private static boolean isAllowed(String value, @Nullable List<String> included, List<String> excluded) {
        return (included == null || included.contains(value)) && !excluded.contains(value);
    }

    private static boolean matchesAny(String type, List<String> patterns) {
        for (String pattern : patterns) {
            if (matchesWildcards(type, pattern)) {
                return true;
            }
        }
        return false;
    }

    /** Matches without backtracking: each literal between wildcards takes its first occurrence. */
    private static boolean matchesWildcards(String text, String pattern) {
        if (pattern.indexOf('*') < 0) {
            return text.equals(pattern);
        }
        String[] literals = pattern.split("\\*", -1);
        int offset = text.startsWith(literals[0]) ? literals[0].length() : -1;
        for (int i = 1; i < literals.length - 1 && offset >= 0; i++) {
            int index = text.indexOf(literals[i], offset);
            offset = index < 0 ? -1 : index + literals[i].length();
        }
        return offset >= 0 && text.substring(offset).endsWith(literals[literals.length - 1]);
    }

    private static List<String> getList(JsonNode filter, String name) {
        return Objects.requireNonNullElse(findList(filter, name), List.of());
    }

    private static @Nullable List<String> findList(JsonNode filter, String name) {
        JsonNode list = getProperty(
                filter,
                name,
                value -> value.isArray()
                        && value.size() <= MAX_LIST_LENGTH
                        && value.valueStream().allMatch(JsonNode::isString),
                "an array of at most " + MAX_LIST_LENGTH + " strings");
        return list.isArray() ? list.valueStream().map(JsonNode::stringValue).toList() : null;
    }

    /** Returns a value of the expected type, or the missing or null node. */
    private static JsonNode getProperty(
            JsonNode filter, String name, Predicate<JsonNode> hasType, String expectedType) {
        JsonNode value = filter.path(name);
        if (!value.isMissingNode() && !value.isNull() && !hasType.test(value)) {
            throw MatrixException.createInvalidParameterError("filter property " + name + " must be " + expectedType);
        }
        return value;
    }
}
