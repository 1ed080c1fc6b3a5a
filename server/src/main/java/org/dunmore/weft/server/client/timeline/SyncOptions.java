package org.dunmore.weft.server.client.timeline;

import java.util.Objects;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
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
        boolean acceptsGzip) {

    static SyncOptions fromRequest(Request request, Viewer viewer, UserDataSource userData) {
        String text = Objects.requireNonNullElse(request.findQueryParameter("filter"), "");
        JsonNode filter = text.isEmpty()
                ? Json.MAPPER.missingNode()
                : text.startsWith("{") ? EventFilter.parseInline(text) : userData.findFilter(viewer.userId(), text);
        if (filter == null) {
            throw MatrixException.invalidParameter("query parameter filter names no filter of this user");
        }
        JsonNode room = filter.path("room");
        return new SyncOptions(
                EventFilter.fromJson(room),
                EventFilter.fromJson(room.path("timeline")),
                EventFilter.fromJson(room.path("state")),
                EventFilter.fromJson(room.path("ephemeral")),
                EventFilter.fromJson(room.path("account_data")),
                EventFilter.fromJson(filter.path("account_data")),
                room.path("include_leave").booleanValue(false),
                "true".equals(request.findQueryParameter("full_state")),
                "true".equals(request.findQueryParameter("use_state_after")),
                request.acceptsGzip());
    }
}
