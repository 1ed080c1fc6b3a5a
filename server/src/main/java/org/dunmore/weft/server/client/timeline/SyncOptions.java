package org.dunmore.weft.server.client.timeline;

import java.util.Objects;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.http.ContentCoding;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The parameters of a /sync request, other than {@code since} and {@code timeout}. */
record SyncOptions(
        EventFilter room,
        EventFilter timeline,
        EventFilter state,
        EventFilter ephemeral,
        EventFilter roomAccountData,
        EventFilter accountData,
        boolean includeLeave,
        boolean fullState,
        boolean useStateAfter,
        ContentCoding coding) {

    /** Options with the value of the parameter {@code filter}. A stored filter never changes. */
    record Parsed(String filterText, SyncOptions options, int retainedBytes) {}

    /** Returns {@code previous}, the result for the user's last request, if {@code request} has the same options. */
    static Parsed parseRequest(Request request, Viewer viewer, UserDataSource userData, @Nullable Parsed previous) {
        String text = Objects.requireNonNullElse(request.findQueryParameter("filter"), "");
        boolean fullState = "true".equals(request.findQueryParameter("full_state"));
        boolean useStateAfter = "true".equals(request.findQueryParameter("use_state_after"));
        if (previous != null
                && text.equals(previous.filterText)
                && fullState == previous.options.fullState
                && useStateAfter == previous.options.useStateAfter
                && request.getResponseCoding() == previous.options.coding) {
            return previous;
        }
        JsonNode filter = text.isEmpty()
                ? Json.MAPPER.missingNode()
                : text.startsWith("{") ? EventFilter.parseInline(text) : userData.findFilter(viewer.userId(), text);
        if (filter == null) {
            throw MatrixException.createInvalidParameterError("query parameter filter names no filter of this user");
        }
        SyncOptions options = fromFilter(filter, fullState, useStateAfter, request.getResponseCoding());
        return new Parsed(text, options, text.length() + options.estimateRetainedBytes());
    }

    private int estimateRetainedBytes() {
        return Stream.of(room, timeline, state, ephemeral, roomAccountData, accountData)
                .mapToInt(EventFilter::estimateRetainedBytes)
                .sum();
    }

    static SyncOptions fromFilter(JsonNode filter, boolean fullState, boolean useStateAfter, ContentCoding coding) {
        EventFilter.validateIgnoredProperties(filter);
        JsonNode room = EventFilter.getSection(filter, "room");
        return new SyncOptions(
                EventFilter.fromJson(room),
                EventFilter.fromJson(EventFilter.getSection(room, "timeline")),
                EventFilter.fromJson(EventFilter.getSection(room, "state")),
                EventFilter.fromJson(EventFilter.getSection(room, "ephemeral")),
                EventFilter.fromJson(EventFilter.getSection(room, "account_data")),
                EventFilter.fromJson(EventFilter.getSection(filter, "account_data")),
                EventFilter.getFlag(room, "include_leave"),
                fullState,
                useStateAfter,
                coding);
    }
}
