package org.dunmore.weft.server.client.history;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.server.client.levels.MergedLevels;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that read a room's state: /state, /members and /joined_members. */
public final class StateEndpoints {
    /** Bounds the work for {@code at}. Beyond it, members are listed as they are at a later point. */
    private static final int MAX_UNDONE_CHANGES = 2048;

    private final TimelineServices services;

    public StateEndpoints(TimelineServices services) {
        this.services = services;
    }

    public Response getState(Request request) {
        RoomReader reader = services.openReader(request);
        reader.recordLevelsDelivery(StateGraph.EMPTY_FRONTIER);
        RoomState state = reader.getReadableState();
        JsonOutput output = new JsonOutput(4096).beginArray();
        return StateStream.streamValues(
                request,
                output,
                "]",
                StateStream.selectEvents(state, _ -> true),
                event -> reader.writeRoomEvent(reader.readStateEvent(state, event), output));
    }

    public Response getStateEvent(Request request) {
        RoomReader reader = services.openReader(request);
        String stateKey = Objects.requireNonNullElse(request.findPathParameter("stateKey"), "");
        boolean isWholeEvent = "event".equals(request.findQueryParameter("format"));
        ObjectNode knock = request.getPathParameter("eventType").equals(EventTypes.MEMBER)
                        && reader.access().isJoined()
                ? services.userData().findPublishedKnock(reader.getRoom(), stateKey)
                : null;
        if (knock != null) {
            return Response.fromJson(isWholeEvent ? knock : knock.get("content"));
        }
        StateEvent event = reader.getReadableState().get(request.getPathParameter("eventType"), stateKey);
        if (event == null || !RoomReader.isServedState(event)) {
            throw MatrixException.createNotFoundError("the room's state has no event with this type and state key");
        }
        if (MergedLevels.isLevelsKey(event.getType(), stateKey)) {
            reader.recordLevelsDelivery(StateGraph.EMPTY_FRONTIER);
        }
        RenderedEvent rendered = reader.readStateEvent(reader.getReadableState(), event);
        if (!isWholeEvent) {
            return Response.fromJson(readContent(rendered));
        }
        JsonOutput output = new JsonOutput(512);
        reader.writeRoomEvent(rendered, output);
        return Response.fromJson(output.getBytes().toByteArray());
    }

    public Response getMembers(Request request) {
        RoomReader reader = services.openReader(request);
        Membership included = parseMembership(request, "membership");
        Membership excluded = parseMembership(request, "not_membership");
        AtomicInteger undoneCount = new AtomicInteger();
        HistoryToken point = HistoryToken.fromRequest(request, "at", true, reader);
        // Clients pass their latest sync token, which may precede the room's arrival on this server.
        IntPredicate followsPoint = (point.equals(HistoryToken.fromLogPosition(0)) ? HistoryToken.UNBOUNDED : point)
                .selectLaterPositions(reader);
        IntPredicate isLater = followsPoint.and(_ -> undoneCount.incrementAndGet() <= MAX_UNDONE_CHANGES);
        ToIntFunction<StateEvent> positionGetter = event -> {
            int position = reader.getShownPosition(event);
            return position != event.getPosition()
                            && followsPoint.test(position)
                            && reader.access().canSee(position)
                    ? event.getPosition()
                    : position;
        };
        // Given both, the specification asks for the members that satisfy either.
        Predicate<Membership> isSelected = membership -> excluded == Membership.NONE
                ? included == Membership.NONE || membership == included
                : membership != excluded || membership == included;
        List<ObjectNode> knocks =
                reader.access().isJoined() ? services.userData().listPublishedKnocks(reader.getRoom()) : List.of();
        Set<String> knockingIds = knocks.stream()
                .map(knock -> knock.get("state_key").stringValue())
                .collect(Collectors.toSet());
        List<StateEvent> members = StateStream.selectEvents(
                        reader.getReadableState(),
                        event ->
                                event.getType().equals(EventTypes.MEMBER) && !knockingIds.contains(event.getStateKey()))
                .stream()
                .flatMap(event -> Stream.ofNullable(findEarlierVersion(reader, event, isLater)))
                .filter(event -> isSelected.test(
                        positionGetter.applyAsInt(event) == event.getPosition()
                                ? event.getMembership()
                                : Membership.LEAVE))
                .sorted(Comparator.comparingInt(StateEvent::getPosition))
                .toList();
        JsonOutput output = new JsonOutput(4096).beginObject().beginArray("chunk");
        if (isSelected.test(Membership.KNOCK)) {
            knocks.forEach(knock -> output.writeRaw(Json.MAPPER.writeValueAsBytes(knock)));
        }
        return StateStream.streamValues(
                request,
                output,
                "]}",
                members,
                event -> reader.writeRoomEvent(reader.readStateEvent(positionGetter.applyAsInt(event)), output));
    }

    public Response getJoinedMembers(Request request) {
        RoomReader ownReader = services.findReader(request);
        Viewer serviceMember = ownReader == null || ownReader.access().isJoined()
                ? null
                : services.userData().findServiceMember(request, ownReader.getRoom());
        RoomReader reader = ownReader == null || serviceMember == null
                ? services.openReader(request)
                : services.openReader(serviceMember, ownReader.getRoom());
        if (!reader.access().isJoined()) {
            throw MatrixException.createForbiddenError("the user is not joined to this room");
        }
        JsonOutput output = new JsonOutput(4096).beginObject().beginObject("joined");
        List<StateEvent> members =
                StateStream.selectEvents(reader.getReadableState(), event -> event.getMembership() == Membership.JOIN);
        return StateStream.streamValues(request, output, "}}", members, member -> {
            JsonNode content = readContent(reader.readStateEvent(member));
            ObjectNode profile = Json.MAPPER.createObjectNode();
            // The specification omits an absent name, but matrix-nio requires the property.
            profile.put("display_name", content.path("displayname").stringValue(null));
            if (content.path("avatar_url").isString()) {
                profile.set("avatar_url", content.get("avatar_url"));
            }
            output.writeEscapedName(member.getStateKey()).writeRaw(Json.MAPPER.writeValueAsBytes(profile));
        });
    }

    /** Undoes the changes of {@code event}'s key that satisfy {@code isLater}, as far as {@code reader} sees them. */
    private static @Nullable StateEvent findEarlierVersion(RoomReader reader, StateEvent event, IntPredicate isLater) {
        StateEvent version = event;
        while (version != null
                && isLater.test(version.getPosition())
                && reader.access().canSee(version.getPosition())) {
            version = version.getReplacedEvent();
        }
        return version;
    }

    private static JsonNode readContent(RenderedEvent event) {
        return Json.MAPPER.readTree(event.json()).path("content");
    }

    private static Membership parseMembership(Request request, String parameterName) {
        String text = request.findQueryParameter(parameterName);
        Membership membership = text == null ? Membership.NONE : Membership.parse(text);
        if (text != null && membership == Membership.NONE) {
            throw MatrixException.createInvalidParameterError(
                    "query parameter " + parameterName + " must be join, invite, knock, leave or ban");
        }
        return membership;
    }
}
