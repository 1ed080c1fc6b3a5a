package org.dunmore.weft.server.client.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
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
        JsonNode containsUrl = filter.path("contains_url");
        return new EventFilter(
                Math.clamp(filter.path("limit").longValue(DEFAULT_LIMIT), 0, MAX_LIMIT),
                findList(filter, "types"),
                getList(filter, "not_types"),
                findList(filter, "senders"),
                getList(filter, "not_senders"),
                findList(filter, "rooms"),
                getList(filter, "not_rooms"),
                containsUrl.isBoolean() ? containsUrl.booleanValue() : null,
                filter.path("lazy_load_members").booleanValue(false));
    }

    /** Parses the query parameter {@code filter} of /messages and /context. */
    static EventFilter fromRequest(Request request) {
        String text = request.findQueryParameter("filter");
        return text == null ? ALL : fromJson(parseInline(text));
    }

    static JsonNode parseInline(String text) {
        JsonNode filter = Json.parseObject(text.getBytes(UTF_8));
        if (filter == null) {
            throw MatrixException.invalidParameter("query parameter filter is not a JSON object");
        }
        return filter;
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
        JsonNode list = filter.path(name);
        if (list.isMissingNode() || list.isNull()) {
            return null;
        }
        if (!list.isArray()
                || list.size() > MAX_LIST_LENGTH
                || !list.valueStream().allMatch(JsonNode::isString)) {
            throw MatrixException.invalidParameter(
                    "filter property " + name + " must be an array of at most " + MAX_LIST_LENGTH + " strings");
        }
        return list.valueStream().map(JsonNode::stringValue).toList();
    }
}
