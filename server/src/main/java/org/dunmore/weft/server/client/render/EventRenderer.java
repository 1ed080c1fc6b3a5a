package org.dunmore.weft.server.client.render;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Base64;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.levels.MergedLevels;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Turns stored events into the JSON of client events. */
public final class EventRenderer {
    private static final byte[] EVENT_ID = JsonOutput.encodeName("event_id");
    private static final byte[] SENDER = JsonOutput.encodeName("sender");
    private static final byte[] TYPE = JsonOutput.encodeName("type");
    private static final byte[] CONTENT = JsonOutput.encodeName("content");
    private static final byte[] TIMESTAMP = JsonOutput.encodeName("origin_server_ts");
    private static final byte[] UNSIGNED = JsonOutput.encodeName("unsigned");
    private static final byte[] ARRIVAL_INDEX = JsonOutput.encodeName("org.dunmore.weft.arrival_index");
    private static final byte[] MESSAGE_TYPE = ("\"" + EventTypes.MESSAGE + "\"").getBytes(UTF_8);
    private static final String CONCURRENT_WITH_BAN = "org.dunmore.weft.concurrent_with_ban";
    private static final String SYNTHETIC = "org.dunmore.weft.synthetic";
    private static final Base64.Encoder ID_ENCODER = Base64.getUrlEncoder().withoutPadding();
    private static final int ENVELOPE_BYTES = 256;
    private static final int CREATOR_LEVEL = 100;
    private static final byte[] EMPTY_CONTENT = "{}".getBytes(UTF_8);
    private static final byte[] LEAVE_CONTENT = "{\"membership\":\"leave\"}".getBytes(UTF_8);

    private EventRenderer() {}

    /** The content as clients get it. */
    private record Content(byte[] json, boolean hasUrl) {}

    static RenderedEvent renderEvent(RoomView view, ShownEvent shown, ViewDependencies dependencies) {
        EventBody body = shown.body();
        JsonOutput output = new JsonOutput(body.content().length + ENVELOPE_BYTES);
        boolean hasUrl = writeEvent(view, shown, dependencies, output);
        StoredEvent redaction = shown.redaction();
        return new RenderedEvent(
                shown.event().getPosition(),
                body.sender(),
                body.type(),
                body.stateKey(),
                hasUrl,
                redaction == null ? RenderedEvent.NO_REDACTION : redaction.getPosition(),
                output.getBytes().toByteArray());
    }

    /** Writes the event as a value of {@code output}, and returns whether its content has a {@code url}. */
    public static boolean writeEvent(
            RoomView view, ShownEvent shown, ViewDependencies dependencies, JsonOutput output) {
        Room room = view.getRoom();
        StoredEvent event = shown.event();
        EventBody body = shown.body();
        Content content = renderContent(room, shown);
        beginEvent(event.getId(), event.getTimestamp(), body, content.json, output);
        output.writeName(ARRIVAL_INDEX).writeNumber(event.getPosition());
        if (shown.concurrentWithBan()) {
            output.writeBoolean(CONCURRENT_WITH_BAN, true);
        }
        StateEvent replaced = findReplacedEvent(room, shown);
        if (replaced != null) {
            int replacedPosition =
                    event.isState() ? view.getShownPosition(replaced, event.getPosition()) : replaced.getPosition();
            output.writeString(
                    "replaces_state", room.getEvent(replacedPosition).getId().toString());
            output.writeName("prev_content")
                    .writeRaw(
                            isLevelDelta(room, body)
                                    ? addCreators(
                                            room,
                                            LevelDocument.expandContent(
                                                    Json.MAPPER.createObjectNode(),
                                                    room.getState(event.getFrontierBefore())))
                                    : renderContent(room, view.showContent(replacedPosition, dependencies)).json);
        }
        StoredEvent redaction = shown.redaction();
        if (redaction != null && redaction.getPosition() == event.getPosition()) {
            output.writeString(
                    "redacted_by",
                    computeSyntheticId(createRetractionSeed(event, event)).toString());
            output.writeName("redacted_because")
                    .writeRaw(renderRetraction(event, event).json());
        } else if (redaction != null) {
            // nheko recognizes a redacted event only by this property.
            output.writeString("redacted_by", redaction.getId().toString());
            ShownEvent cause = view.showContent(redaction.getPosition(), dependencies);
            beginEvent(
                    redaction.getId(),
                    redaction.getTimestamp(),
                    cause.body(),
                    renderContent(room, cause).json,
                    output.writeName("redacted_because"));
            endEvent(output);
        }
        endEvent(output);
        return content.hasUrl;
    }

    /** Renders the redaction that tells a client to drop the content of {@code target} because of {@code cause}. */
    public static RenderedEvent renderRetraction(StoredEvent target, StoredEvent cause) {
        byte[] content =
                Json.MAPPER.writeValueAsBytes(Map.of("redacts", target.getId().toString()));
        EventBody body = new EventBody(cause.getSender(), EventTypes.REDACTION, null, content);
        return renderSynthetic(createRetractionSeed(target, cause), cause.getTimestamp(), body);
    }

    private static String createRetractionSeed(StoredEvent target, StoredEvent cause) {
        return target.getId().toString() + cause.getId();
    }

    /** Renders the state event that tells a client that state resolution removed the key of {@code removed}. */
    public static RenderedEvent renderRemoval(StoredEvent removed) {
        EventBody body = removed.getLocalBody();
        return body.type().equals(EventTypes.MEMBER)
                ? renderLeave(requireNonNull(body.stateKey()), removed.getId().toString(), removed.getTimestamp())
                : renderSynthetic(
                        removed.getId().toString(),
                        removed.getTimestamp(),
                        new EventBody(body.sender(), body.type(), body.stateKey(), EMPTY_CONTENT));
    }

    /** Renders the leave of a user for whom this server holds no such event. {@code seed} determines its ID. */
    public static RenderedEvent renderLeave(String userId, String seed, long timestamp) {
        return renderSynthetic(seed, timestamp, new EventBody(userId, EventTypes.MEMBER, userId, LEAVE_CONTENT));
    }

    /** Renders a state event for {@code invite_state} and {@code knock_state}. */
    public static byte[] renderStripped(EventBody body, boolean redacted) {
        ObjectNode event = Json.MAPPER
                .createObjectNode()
                .put("type", body.type())
                .put("state_key", body.stateKey())
                .put("sender", body.sender());
        return Json.MAPPER.writeValueAsBytes(
                event.set("content", redacted ? Contents.redactContent(body) : Contents.parseContent(body)));
    }

    /** Renders the event that stands for merged levels. {@code lastEvent} is the one that {@code merged} names. */
    static RenderedEvent renderMergedLevels(Room room, MergedLevels.MergedEvent merged, StoredEvent lastEvent) {
        return renderSynthetic(
                merged.id(),
                lastEvent.getTimestamp(),
                new EventBody(lastEvent.getSender(), EventTypes.POWER_LEVELS, "", EMPTY_CONTENT),
                addCreators(room, MergedLevels.addRevision(merged.content(), merged.id())));
    }

    static EventId computeSyntheticId(String seed) {
        return EventId.read(new ByteReader(Sha256.hash((SYNTHETIC + seed).getBytes(UTF_8))));
    }

    private static RenderedEvent renderSynthetic(String seed, long timestamp, EventBody body) {
        return renderSynthetic(computeSyntheticId(seed), timestamp, body, body.content());
    }

    private static RenderedEvent renderSynthetic(EventId id, long timestamp, EventBody body, byte[] content) {
        JsonOutput output = new JsonOutput(ENVELOPE_BYTES);
        beginEvent(id, timestamp, body, content, output);
        endEvent(output.writeBoolean(SYNTHETIC, true));
        return new RenderedEvent(
                RenderedEvent.SYNTHETIC,
                body.sender(),
                body.type(),
                body.stateKey(),
                false,
                RenderedEvent.NO_REDACTION,
                output.getBytes().toByteArray());
    }

    /** Writes an event up to the start of its {@code unsigned} object. */
    private static void beginEvent(EventId id, long timestamp, EventBody body, byte[] content, JsonOutput output) {
        output.beginObject()
                .writeName(EVENT_ID)
                .beginValue()
                .writeByte('"')
                .writeByte('$')
                .writeBytes(ID_ENCODER.encode(id.toBytes()))
                .writeByte('"');
        output.writeName(SENDER).writeString(body.sender()).writeName(TYPE);
        if (body.type().equals(EventTypes.MESSAGE)) {
            output.writeRaw(MESSAGE_TYPE);
        } else {
            output.writeString(body.type());
        }
        String stateKey = body.stateKey();
        if (stateKey != null) {
            output.writeString("state_key", stateKey);
        }
        EventId redactedId = Contents.findRedactedId(body);
        if (redactedId != null) {
            output.writeString("redacts", redactedId.toString());
        }
        output.writeName(CONTENT)
                .writeRaw(content)
                .writeName(TIMESTAMP)
                .writeNumber(timestamp)
                .writeName(UNSIGNED)
                .beginObject();
    }

    private static void endEvent(JsonOutput output) {
        output.endObject().endObject();
    }

    private static Content renderContent(Room room, ShownEvent shown) {
        EventBody body = shown.body();
        if (shown.event().getPosition() == 0) {
            // Older clients refuse a create event without the property that room version 11 removed.
            return new Content(
                    Json.MAPPER.writeValueAsBytes(Contents.parseContent(body).put("creator", body.sender())), false);
        }
        if (body.type().equals(EventTypes.POWER_LEVELS) && "".equals(body.stateKey())) {
            return new Content(renderPowerLevels(room, shown), false);
        }
        if (shown.redaction() != null) {
            return new Content(Json.MAPPER.writeValueAsBytes(Contents.redactContent(body)), false);
        }
        if (PlainContent.isPlain(body.content())) {
            return new Content(body.content(), false);
        }
        ObjectNode content = Json.parseObject(body.content());
        return content == null ? new Content(EMPTY_CONTENT, false) : new Content(body.content(), content.has("url"));
    }

    private static boolean isLevelDelta(Room room, EventBody body) {
        return MergedLevels.isLevelsKey(body.type(), body.stateKey()) && LevelDocument.storesDeltas(room);
    }

    private static byte[] renderPowerLevels(Room room, ShownEvent shown) {
        ObjectNode content =
                shown.redaction() == null ? Contents.parseContent(shown.body()) : Contents.redactContent(shown.body());
        if (LevelDocument.storesDeltas(room)) {
            MergedLevels.addRevision(
                    LevelDocument.expandContent(
                            content, room.getState(shown.event().getFrontierAfter())),
                    shown.event().getId());
        }
        return addCreators(room, content);
    }

    /** Lists the creators, whom older clients otherwise take to have no power. A write drops these entries again. */
    private static byte[] addCreators(Room room, ObjectNode content) {
        EventBody create = room.getEvent(0).getBody();
        ObjectNode users = content.withObjectProperty("users").put(create.sender(), CREATOR_LEVEL);
        Contents.parseContent(create)
                .path("additional_creators")
                .forEach(creator -> users.put(creator.stringValue(), CREATOR_LEVEL));
        return Json.MAPPER.writeValueAsBytes(content);
    }

    private static @Nullable StateEvent findReplacedEvent(Room room, ShownEvent shown) {
        String stateKey = shown.body().stateKey();
        if (stateKey == null) {
            return null;
        }
        int frontier = shown.event().getFrontierAfter();
        // A decline leaves its invite in the state.
        return shown.event().isState()
                ? room.getStateGraph().getEventOfFrontier(frontier).getReplacedEvent()
                : room.getStateGraph().getStateEvent(frontier, shown.body().type(), stateKey);
    }
}
