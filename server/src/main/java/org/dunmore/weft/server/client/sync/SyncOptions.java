package org.dunmore.weft.server.client.sync;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Objects;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.render.EventFilter;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.http.ContentCoding;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The parameters of a /sync request, other than {@code since} and {@code timeout}.
 *
 * @param maxBacklog a client that is more events behind, in a room or in all together, gets a window
 * @param config what a sliding sync asks of the room; null for /sync
 * @param resendsRoom whether the room gets a whole window and all required state, even if the client holds them
 */
record SyncOptions(
        EventFilter room,
        EventFilter timeline,
        EventFilter state,
        EventFilter ephemeral,
        EventFilter roomAccountData,
        EventFilter accountData,
        int maxBacklog,
        boolean hasGaplessFlag,
        boolean listsThreadCounts,
        boolean includeLeave,
        boolean fullState,
        boolean useStateAfter,
        ContentCoding coding,
        @Nullable RoomConfig config,
        boolean resendsRoom) {
    private static final String GAPLESS_FLAG = "org.dunmore.weft.gapless";
    private static final int MAX_PARTIAL_VIEW_BACKLOG = 1000;

    /** What determines the options. A stored filter never changes. */
    record Parameters(
            String userId, String filterText, boolean fullState, boolean useStateAfter, ContentCoding coding) {}

    record Parsed(Parameters parameters, SyncOptions options, int retainedBytes) {}

    /** Returns a cache of the options that requests hold, so that a flood of requests fills no heap with copies. */
    static Cache<Parameters, SyncOptions> createCache() {
        return Caffeine.newBuilder().weakValues().executor(Runnable::run).build();
    }

    /** Returns {@code previous}, the result for the user's last request, if {@code request} has the same options. */
    static Parsed parseRequest(
            Request request,
            Viewer viewer,
            UserDataSource userData,
            @Nullable Parsed previous,
            Cache<Parameters, SyncOptions> cache) {
        String text = Objects.requireNonNullElse(request.findQueryParameter("filter"), "");
        // An unfiltered response keeps the client running until its filter returns.
        if (!text.isEmpty() && !text.startsWith("{") && userData.mayLackFilter(viewer.userId(), text)) {
            text = "";
        }
        Parameters parameters = new Parameters(
                viewer.userId(),
                text,
                request.getQueryBoolean("full_state"),
                request.getQueryBoolean("use_state_after"),
                request.getResponseCoding());
        if (previous != null && previous.parameters.equals(parameters)) {
            return previous;
        }
        SyncOptions options = cache.get(parameters, _ -> fromParameters(parameters, userData));
        return new Parsed(parameters, options, text.length() + options.estimateRetainedBytes());
    }

    private static SyncOptions fromParameters(Parameters parameters, UserDataSource userData) {
        String text = parameters.filterText;
        JsonNode filter = text.isEmpty()
                ? Json.MAPPER.missingNode()
                : text.startsWith("{") ? EventFilter.parseInline(text) : userData.findFilter(parameters.userId, text);
        if (filter == null) {
            throw MatrixException.createInvalidParameterError("query parameter filter names no filter of this user");
        }
        return fromFilter(filter, parameters.fullState, parameters.useStateAfter, parameters.coding);
    }

    boolean showsInTimeline(RoomId roomId, RenderedEvent event) {
        return timeline.acceptsRoom(roomId) && timeline.acceptsEvent(event);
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
                findMaxBacklog(room),
                EventFilter.getFlag(EventFilter.getSection(room, "timeline"), GAPLESS_FLAG),
                EventFilter.getFlag(EventFilter.getSection(room, "timeline"), "unread_thread_notifications"),
                EventFilter.getFlag(room, "include_leave"),
                fullState,
                useStateAfter,
                coding,
                null,
                false);
    }

    static SyncOptions fromConfig(RoomConfig config, boolean resendsRoom) {
        EventFilter accountData =
                config.extensions().contains(RoomConfig.Extension.ACCOUNT_DATA) ? EventFilter.ALL : EventFilter.NONE;
        return new SyncOptions(
                EventFilter.ALL,
                EventFilter.fromLimit(config.timelineLimit(), false),
                EventFilter.fromLimit(0, !config.requiresAllMembers()),
                EventFilter.ALL,
                accountData,
                accountData,
                MAX_PARTIAL_VIEW_BACKLOG,
                /* hasGaplessFlag= */ false,
                /* listsThreadCounts= */ false,
                /* includeLeave= */ true,
                /* fullState= */ false,
                /* useStateAfter= */ true,
                ContentCoding.IDENTITY,
                config,
                resendsRoom);
    }

    boolean acceptsEphemeral(String type, RoomConfig.Extension extension) {
        return config == null
                ? ephemeral.acceptsType(type)
                : config.extensions().contains(extension);
    }

    boolean isSliding() {
        return config != null;
    }

    boolean requiresState(String type, String stateKey) {
        return config == null || config.requiresState(type, stateKey);
    }

    boolean isPartialView() {
        return maxBacklog != Integer.MAX_VALUE;
    }

    boolean resendsState(SyncToken since) {
        return fullState || since.kind() == SyncToken.Kind.ROLLED_BACK;
    }

    /** A filter with a timeline limit or lazy loading asks for a partial view, unless it sets {@link #GAPLESS_FLAG}. */
    private static int findMaxBacklog(JsonNode room) {
        JsonNode timeline = EventFilter.getSection(room, "timeline");
        JsonNode limit = timeline.path("limit");
        boolean isPartialView = limit.isNumber()
                || EventFilter.getFlag(timeline, "lazy_load_members")
                || EventFilter.getFlag(EventFilter.getSection(room, "state"), "lazy_load_members");
        return EventFilter.getFlag(timeline, GAPLESS_FLAG) || !isPartialView
                ? Integer.MAX_VALUE
                : Math.max(MAX_PARTIAL_VIEW_BACKLOG, limit.isNumber() ? limit.intValue(Integer.MAX_VALUE) : 0);
    }
}
