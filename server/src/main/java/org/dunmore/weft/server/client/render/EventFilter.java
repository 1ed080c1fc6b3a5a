package org.dunmore.weft.server.client.render;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A room event filter of the Matrix specification. A null list allows everything. */
public record EventFilter(
        int limit,
        @Nullable TypePatterns types,
        TypePatterns notTypes,
        @Nullable PackedStrings senders,
        PackedStrings notSenders,
        @Nullable PackedStrings rooms,
        PackedStrings notRooms,
        @Nullable Boolean containsUrl,
        boolean lazyLoadMembers) {
    public static final int DEFAULT_LIMIT = 10;
    public static final int MAX_LIMIT = 1000;

    private static final int MAX_LIST_LENGTH = 256;

    /** Shared, because every waiting sync request holds six filters. */
    public static final EventFilter ALL = fromLimit(DEFAULT_LIMIT, false);

    public static final EventFilter NONE = fromJson(parseInline("{\"types\":[],\"rooms\":[]}"));

    /** Returns a filter that accepts every event. */
    public static EventFilter fromLimit(int limit, boolean lazyLoadMembers) {
        return new EventFilter(
                limit,
                null,
                TypePatterns.NONE,
                null,
                PackedStrings.EMPTY,
                null,
                PackedStrings.EMPTY,
                null,
                lazyLoadMembers);
    }

    public static EventFilter fromJson(JsonNode filter) {
        if (filter.isEmpty()) {
            return ALL;
        }
        JsonNode containsUrl = getProperty(filter, "contains_url", JsonNode::isBoolean, "a boolean");
        JsonNode limit = getProperty(
                filter,
                "limit",
                value -> value.isIntegralNumber() && value.bigIntegerValue().signum() >= 0,
                "a non-negative integer");
        List<String> types = findStrings(filter, "types", "");
        List<String> senders = findStrings(filter, "senders", "@");
        List<String> rooms = findStrings(filter, "rooms", "!");
        var _ = getFlag(filter, "include_redundant_members");
        var _ = getFlag(filter, "unread_thread_notifications");
        return new EventFilter(
                limit.isNumber() ? Math.min(limit.intValue(MAX_LIMIT), MAX_LIMIT) : DEFAULT_LIMIT,
                types == null ? null : TypePatterns.compilePatterns("types", types),
                TypePatterns.compilePatterns("not_types", getStrings(filter, "not_types", "")),
                senders == null ? null : new PackedStrings(senders),
                new PackedStrings(getStrings(filter, "not_senders", "@")),
                rooms == null ? null : new PackedStrings(rooms),
                new PackedStrings(getStrings(filter, "not_rooms", "!")),
                containsUrl.isBoolean() ? containsUrl.booleanValue() : null,
                getFlag(filter, "lazy_load_members"));
    }

    /** Parses the query parameter {@code filter} of /messages and /context. */
    public static EventFilter fromRequest(Request request) {
        String text = request.findQueryParameter("filter");
        EventFilter filter = text == null ? ALL : fromJson(parseInline(text));
        request.addRetainedBytes(filter.estimateRetainedBytes());
        return filter;
    }

    /** Checks the properties of a /sync filter that do not affect this server's responses. */
    public static void validateIgnoredProperties(JsonNode syncFilter) {
        var _ = fromJson(getSection(syncFilter, "presence"));
        var _ = findStrings(syncFilter, "event_fields", "");
        var _ = getProperty(
                syncFilter,
                "event_format",
                value -> Set.of("client", "federation").contains(value.stringValue("")),
                "client or federation");
    }

    public static JsonNode parseInline(String text) {
        JsonNode filter = Json.parseObject(text.getBytes(UTF_8));
        if (filter == null) {
            throw MatrixException.createInvalidParameterError("query parameter filter is not a JSON object");
        }
        return filter;
    }

    public static JsonNode getSection(JsonNode filter, String name) {
        return getProperty(filter, name, JsonNode::isObject, "an object");
    }

    public static boolean getFlag(JsonNode filter, String name) {
        return getProperty(filter, name, JsonNode::isBoolean, "a boolean").booleanValue(false);
    }

    public int estimateRetainedBytes() {
        return (types == null ? 0 : types.estimateRetainedBytes())
                + notTypes.estimateRetainedBytes()
                + (senders == null ? 0 : senders.estimateRetainedBytes())
                + notSenders.estimateRetainedBytes()
                + (rooms == null ? 0 : rooms.estimateRetainedBytes())
                + notRooms.estimateRetainedBytes();
    }

    public boolean acceptsRoom(RoomId roomId) {
        return (rooms == null && notRooms.isEmpty()) || isAllowed(roomId.toString(), rooms, notRooms);
    }

    public boolean acceptsAllEvents() {
        return types == null
                && notTypes.patterns().isEmpty()
                && senders == null
                && notSenders.isEmpty()
                && containsUrl == null;
    }

    public boolean acceptsEvent(RenderedEvent event) {
        return acceptsTypeAndSender(event.type(), event.sender())
                && (containsUrl == null || containsUrl == event.hasUrl());
    }

    /** The part of {@link #acceptsEvent} that needs no content. */
    public boolean acceptsTypeAndSender(String type, String sender) {
        return acceptsType(type) && isAllowed(sender, senders, notSenders);
    }

    /** Returns those of the rendered account data or ephemeral {@code events} whose type this filter accepts. */
    public List<byte[]> selectByType(List<byte[]> events) {
        return types == null && notTypes.patterns().isEmpty()
                ? events
                : events.stream()
                        .filter(event -> acceptsType(
                                Json.MAPPER.readTree(event).path("type").stringValue("")))
                        .toList();
    }

    public boolean acceptsType(String type) {
        return (types == null || types.matchesType(type)) && !notTypes.matchesType(type);
    }

    private static boolean isAllowed(String value, @Nullable PackedStrings included, PackedStrings excluded) {
        return (included == null || included.contains(value)) && !excluded.contains(value);
    }

    private static List<String> getStrings(JsonNode filter, String name, String sigil) {
        return Objects.requireNonNullElse(findStrings(filter, name, sigil), List.of());
    }

    /** Each element must start with {@code sigil}, or be {@code *}, which is not a wildcard for IDs but harmless. */
    private static @Nullable List<String> findStrings(JsonNode filter, String name, String sigil) {
        Predicate<JsonNode> isElement = element -> element.isString()
                && (element.stringValue().startsWith(sigil)
                        || element.stringValue().equals("*"));
        JsonNode list = getProperty(
                filter,
                name,
                value -> value.isArray()
                        && value.size() <= MAX_LIST_LENGTH
                        && value.valueStream().allMatch(isElement),
                "an array of at most " + MAX_LIST_LENGTH + " strings"
                        + (sigil.isEmpty() ? "" : " that start with " + sigil));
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
