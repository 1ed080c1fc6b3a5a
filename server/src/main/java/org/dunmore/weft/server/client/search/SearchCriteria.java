package org.dunmore.weft.server.client.search;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.render.EventFilter;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;

/** The {@code room_events} category of a /search request. {@code eventContext} is null if no context is requested. */
record SearchCriteria(
        SearchTerms terms,
        Set<String> properties,
        EventFilter filter,
        @Nullable EventContext eventContext,
        boolean includeState,
        Set<String> groupKeys) {
    private static final int MAX_RESULTS = 100;
    private static final int DEFAULT_CONTEXT_EVENTS = 5;
    private static final int MAX_CONTEXT_EVENTS = 10;

    record EventContext(int beforeLimit, int afterLimit, boolean includeProfile) {}

    static SearchCriteria fromJson(JsonFields json) {
        var _ = requireOneOf("order_by", json.getString("order_by", "rank"), List.of("rank", "recent"));
        List<String> allKeys = MessageScan.PROPERTIES_BY_TYPE.values().stream()
                .map("content."::concat)
                .sorted()
                .toList();
        List<String> keys = json.getStrings("keys");
        JsonFields context = json.findObject("event_context");
        return new SearchCriteria(
                new SearchTerms(json.getString("search_term")),
                (keys.isEmpty() ? allKeys : keys)
                        .stream()
                                .map(key -> requireOneOf("keys", key, allKeys).substring("content.".length()))
                                .collect(Collectors.toSet()),
                EventFilter.fromJson(json.getObjectOrEmpty("filter").object()),
                context == null
                        ? null
                        : new EventContext(
                                Math.min(context.getCount("before_limit", DEFAULT_CONTEXT_EVENTS), MAX_CONTEXT_EVENTS),
                                Math.min(context.getCount("after_limit", DEFAULT_CONTEXT_EVENTS), MAX_CONTEXT_EVENTS),
                                context.getBoolean("include_profile", false)),
                json.getBoolean("include_state", false),
                json.getObjectOrEmpty("groupings").getObjects("group_by").stream()
                        .map(group ->
                                requireOneOf("group_by.key", group.getString("key"), List.of("room_id", "sender")))
                        .collect(Collectors.toSet()));
    }

    int getLimit() {
        return Math.clamp(filter.limit(), 1, MAX_RESULTS);
    }

    private static String requireOneOf(String name, String value, List<String> allowedValues) {
        if (!allowedValues.contains(value)) {
            throw MatrixException.createInvalidParameterError(name + " accepts only " + allowedValues);
        }
        return value;
    }
}
