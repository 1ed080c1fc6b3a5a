package org.dunmore.weft.server.client.room;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The events that a {@code /createRoom} request asks for, in the order of the specification. */
public final class RoomPlan {
    public static final int ADMINISTRATOR_LEVEL = 100;

    private static final int MAX_INVITES = 500;
    private static final int MAX_INITIAL_STATE_EVENTS = 100;
    private static final String TRUSTED_PRESET = "trusted_private_chat";
    private static final String PUBLIC_PRESET = "public_chat";
    private static final List<String> PRESETS = List.of("private_chat", TRUSTED_PRESET, PUBLIC_PRESET);
    private static final byte[] DEFAULT_POWER_LEVELS = """
            {"users":{},"users_default":0,"events":{"m.room.name":50,"m.room.avatar":50,"m.room.canonical_alias":50,
            "m.room.power_levels":100,"m.room.history_visibility":100,"m.room.tombstone":150},
            "events_default":0,"state_default":50,"ban":50,"kick":50,"redact":50,"invite":0}""".getBytes(UTF_8);

    private final String creator;
    private final JsonFields request;
    private final Set<String> creators = new LinkedHashSet<>();
    private final List<EventBody> events = new ArrayList<>();

    private RoomPlan(String creator, JsonFields request) {
        this.creator = creator;
        this.request = request;
    }

    /**
     * Returns events that the authorization rules accept in this order, or throws {@link MatrixException}.
     *
     * @param versionSelector maps the invitees to the version of a room whose request names none
     */
    static List<EventBody> planEvents(
            String creator,
            JsonFields request,
            @Nullable String alias,
            Function<List<String>, RoomVersion> versionSelector,
            Memberships memberships) {
        RoomPlan plan = new RoomPlan(creator, request);
        String preset = plan.parsePreset();
        List<String> invitees = parseInvitees(request);
        plan.addCreateEvent(versionSelector.apply(invitees), preset.equals(TRUSTED_PRESET) ? invitees : List.of());
        plan.addEvent(EventTypes.MEMBER, creator, memberships.createContent(creator, Membership.JOIN));
        plan.addPowerLevels(preset);
        plan.addSetting(Aliases.CANONICAL_ALIAS_TYPE, "alias", alias);
        plan.addInitialState(preset);
        plan.addSetting("m.room.name", "name", request.findString("name"));
        plan.addSetting("m.room.topic", "topic", request.findString("topic"));
        for (String invitee : invitees) {

            ObjectNode content = memberships.createContent(invitee, Membership.INVITE);
            plan.addEvent(
                    EventTypes.MEMBER,
                    invitee,
                    request.getBoolean("is_direct", false) ? content.put("is_direct", true) : content);
        }
        requireAuthorized(plan.events);
        return plan.events;
    }

    private String parsePreset() {
        String preset =
                request.getString("preset", RoomDirectory.isPublic(request, false) ? PUBLIC_PRESET : "private_chat");
        if (!PRESETS.contains(preset)) {
            throw MatrixException.createInvalidParameterError("preset must be one of " + PRESETS);
        }
        return preset;
    }

    static List<String> parseInvitees(JsonFields request) {
        if (!request.getObjects("invite_3pid").isEmpty()) {
            throw MatrixException.createInvalidParameterError("invite_3pid is not supported");
        }
        return limitCount("invite", request.getStrings("invite"), MAX_INVITES).stream()
                .map(userId -> JsonFields.requireUserId("each element of invite", userId))
                .distinct()
                .toList();
    }

    private void addCreateEvent(RoomVersion defaultVersion, List<String> trustedInvitees) {
        JsonFields content = request.getObjectOrEmpty("creation_content");
        RoomVersion contentVersion =
                RoomVersion.findVersion(content.object().path("room_version").stringValue(""));
        String version = request.getString(
                "room_version",
                Objects.requireNonNullElse(contentVersion, defaultVersion).getIdentifier());
        content.object()
                .put("room_version", parseVersion("room_version", version).getIdentifier())
                .remove("creator");
        creators.addAll(content.getStrings("additional_creators"));
        creators.addAll(trustedInvitees);
        if (!creators.isEmpty()) {
            ArrayNode additionalCreators = content.object().putArray("additional_creators");
            creators.forEach(additionalCreators::add);
        }
        creators.add(creator);
        addEvent(EventTypes.CREATE, "", content.object());
    }

    /**
     * Returns whether {@code identifier} is a Matrix version that clients request for a feature, such as 9 for restricted
     * rooms. Every version of this server has those features.
     */
    public static boolean selectsDefaultVersion(@Nullable String identifier) {
        return identifier != null && identifier.matches("[6-9]|1[01]");
    }

    public static RoomVersion parseVersion(String parameterName, String identifier) {
        RoomVersion version = RoomVersion.findVersion(identifier);
        if (version == null) {
            throw new MatrixException(
                    400,
                    "M_UNSUPPORTED_ROOM_VERSION",
                    parameterName + " must be one of " + RoomVersion.listIdentifiers());
        }
        return version;
    }

    private void addPowerLevels(String preset) {
        ObjectNode content = requireNonNull(Json.parseObject(DEFAULT_POWER_LEVELS));
        if (preset.equals(PUBLIC_PRESET)) {
            content.put("invite", 50);
        }
        content.setAll(request.getObjectOrEmpty("power_level_content_override").object());
        addEvent(EventTypes.POWER_LEVELS, "", content);
    }

    private void addInitialState(String preset) {
        List<JsonFields> initialState =
                limitCount("initial_state", request.getObjects("initial_state"), MAX_INITIAL_STATE_EVENTS);
        // A preset's event is omitted if it would be replaced, so that a private room is never public for one event.
        Set<String> replacedTypes = initialState.stream()
                .filter(event -> event.getString("state_key", "").isEmpty())
                .map(event -> event.getString("type"))
                .collect(Collectors.toSet());
        boolean isPublic = preset.equals(PUBLIC_PRESET);
        for (List<String> setting : List.of(
                List.of(EventTypes.JOIN_RULES, "join_rule", isPublic ? "public" : "invite"),
                List.of(EventTypes.HISTORY_VISIBILITY, "history_visibility", "shared"),
                List.of("m.room.guest_access", "guest_access", isPublic ? "forbidden" : "can_join"))) {
            if (!replacedTypes.contains(setting.get(0))) {
                addSetting(setting.get(0), setting.get(1), setting.get(2));
            }
        }
        for (JsonFields event : initialState) {
            addEvent(
                    event.getString("type"),
                    event.getString("state_key", ""),
                    event.getObject("content").object());
        }
    }

    private void addSetting(String type, String property, @Nullable String value) {
        if (value != null) {
            addEvent(type, "", JsonFields.createObject().put(property, value));
        }
    }

    private void addEvent(String type, String stateKey, ObjectNode content) {
        if (type.equals(EventTypes.POWER_LEVELS)) {
            SendEndpoints.removeCreators(content, creators::contains);
        }
        events.add(RoomAccess.createBody(creator, type, stateKey, content));
    }

    private static <T> List<T> limitCount(String name, List<T> elements, int maxCount) {
        if (elements.size() > maxCount) {
            throw MatrixException.createTooLargeError(
                    name + " has " + elements.size() + " elements; the limit is " + maxCount);
        }
        return elements;
    }

    /** Applies the events to a temporary state graph, because an event that a room has stored cannot be removed. */
    public static void requireAuthorized(List<EventBody> bodies) {
        StateGraph graph = new StateGraph(new MemoryStore(), 0);
        EventCodec codec = new EventCodec();
        ServerKey placeholderKey = ServerKey.read(new ByteReader(new byte[ServerKey.BYTES]));
        EventId createId = EventId.ZERO;
        EventId previousId = EventId.ZERO;
        int frontier = StateGraph.EMPTY_FRONTIER;
        for (int position = 0; position < bodies.size(); position++) {
            EventBody body = bodies.get(position);
            Event event =
                    codec.createEvent(createId, placeholderKey, position + 1, previousId, new EventId[0], 0, body);
            String violation = graph.findViolation(frontier, event);
            if (violation != null) {
                throw new MatrixException(400, "M_INVALID_ROOM_STATE", body.type() + ": " + violation);
            }
            frontier = graph.addStateEvent(frontier, event, position);
            createId = event.getRoomId().createEventId();
            previousId = event.id();
        }
    }
}
