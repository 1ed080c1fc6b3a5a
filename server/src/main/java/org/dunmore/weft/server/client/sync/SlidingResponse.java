package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.http.ContentCoding;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Encodes one sliding sync response. */
final class SlidingResponse {
    /** A longer name or URL is available only through {@code required_state}. */
    private static final int MAX_TEXT_LENGTH = 1024;

    private final SyncServices services;
    private final BumpEvents bumpEvents;
    private final TimeSource time;
    private final SyncOutput syncOutput = new SyncOutput(ContentCoding.IDENTITY, 64);
    private final JsonOutput output = syncOutput.getJson().beginObject().beginObject("rooms");
    private final List<RoomDelta> deltas = new ArrayList<>();

    SlidingResponse(SyncServices services, BumpEvents bumpEvents, TimeSource time) {
        this.bumpEvents = bumpEvents;
        this.services = services;
        this.time = time;
    }

    /** Returns the hash of the room's description, which it omits if that equals the one of {@code previous}. */
    long addRoom(RoomDelta delta, boolean isInitial, boolean isDirect, SlidingState.@Nullable SentRoom previous) {
        deltas.add(delta);
        output.beginObject(delta.getRoomId().toString());
        if (isInitial) {
            output.writeBoolean("initial", true);
        }
        byte[] description = JsonFields.serializeValue(describeRoom(services.timeline()
                        .openReader(delta.reader().viewer(), delta.reader().getRoom()))
                .put("is_dm", isDirect)
                .put("membership", getSentMembership(delta).getJsonValue()));
        long descriptionHash = ByteReader.getLong(Sha256.hash(description), 0);
        if (isInitial || previous == null || previous.descriptionHash() != descriptionHash) {
            output.beginValue().writeBytes(description, 1, description.length - 2);
        }
        delta.writeState("required_state", output);
        delta.writeTimeline("timeline", syncOutput);
        output.writeNumber(
                "num_live",
                isInitial ? 0 : delta.timeline().size() + delta.trailingEvents().size());
        writeBumpStamp(delta, isInitial);
        if (delta.unread() != null) {
            delta.unread().writeTotals(output);
        }
        output.endObject();
        return descriptionHash;
    }

    /** A later invite or knock has an entry of its own, whose end the token tracks. Until then the room is left. */
    private static Membership getSentMembership(RoomDelta delta) {
        Membership membership = delta.reader().access().getMembership();
        return membership == Membership.INVITE || membership == Membership.KNOCK ? Membership.LEAVE : membership;
    }

    Response finishResponse(
            String position, Map<String, Integer> listCounts, SyncResponse sections, DeviceExtensions device) {
        sections.closedRooms.forEach((roomId, member) -> {
            output.beginObject(roomId.toString())
                    .writeString(
                            "membership",
                            Json.MAPPER
                                    .readTree(member.json())
                                    .at("/content/membership")
                                    .stringValue("leave"));
            output.beginArray("required_state").writeRaw(member.json()).endArray();
            output.beginArray("timeline").writeRaw(member.json()).endArray().endObject();
        });
        sections.invites.writeSlidingRooms(output, time.getWallMillis());
        output.endObject().writeString("pos", position);
        if (sections.isRolledBack) {
            output.writeBoolean("org.dunmore.weft.rolled_back", true);
        }
        output.beginObject("lists");
        listCounts.forEach((name, count) -> output.writeEscapedName(name)
                .beginObject()
                .writeNumber("count", count)
                .endObject());
        output.endObject().beginObject("extensions");
        device.writeSections(output);
        writeAccountData(sections.accountData);
        writeEphemeral("receipts", RoomDelta::receiptEvents);
        writeEphemeral("typing", RoomDelta::typingEvents);
        output.endObject().endObject();
        return syncOutput.toResponse();
    }

    private void writeAccountData(List<byte[]> globalEvents) {
        output.beginObject("account_data").beginArray("global");
        globalEvents.forEach(output::writeRaw);
        output.endArray().beginObject("rooms");
        for (RoomDelta delta : deltas) {
            if (!delta.accountData().isEmpty()) {
                output.beginArray(delta.getRoomId().toString());
                delta.accountData().forEach(output::writeRaw);
                output.endArray();
            }
        }
        output.endObject().endObject();
    }

    private void writeEphemeral(String name, Function<RoomDelta, List<byte[]>> selector) {
        output.beginObject(name).beginObject("rooms");
        deltas.forEach(delta -> selector.apply(delta)
                .forEach(event -> output.writeName(delta.getRoomId().toString()).writeRaw(event)));
        output.endObject().endObject();
    }

    private ObjectNode describeRoom(RoomReader reader) {
        RoomState state = reader.getReadableState();
        ObjectNode description = JsonFields.createObject();
        String name = findText(RoomList.readContent(reader.view(), state.get("m.room.name", "")), "name");
        description
                .put("name", name)
                .put("avatar", findText(RoomList.readContent(reader.view(), state.get("m.room.avatar", "")), "url"));
        if (!reader.access().isJoined()) {
            return description;
        }
        RoomSummaries.Summary summary = services.summaries().getSummary(reader.view());
        description.put("joined_count", summary.joinedCount()).put("invited_count", summary.invitedCount());
        if (name == null) {
            ArrayNode heroes = description.putArray("heroes");
            for (String userId : summary.getHeroes(reader.viewer())) {
                JsonNode member = RoomList.readContent(reader.view(), state.get(EventTypes.MEMBER, userId));
                heroes.addObject()
                        .put("user_id", userId)
                        .put("displayname", findText(member, "displayname"))
                        .put("avatar_url", findText(member, "avatar_url"))
                        .removeNulls();
            }
        }
        return description;
    }

    /** A timestamp in the future counts as the present, so that a wrong clock pins no room to the top of a client's list. */
    private void writeBumpStamp(RoomDelta delta, boolean isInitial) {
        Room room = delta.reader().getRoom();
        ReadAccess access =
                delta.reader().view().getAccess(delta.reader().viewer().userId());
        int position = access.isJoined() ? bumpEvents.findLastPosition(room, delta.endPosition()) : -1;
        StateEvent member = access.isJoined() ? access.findLatestJoin() : access.getMemberEvent();
        if (position >= 0 && access.canSee(position)) {
            output.writeNumber(
                    "bump_stamp", Math.clamp(room.getEvent(position).getTimestamp(), 0, time.getWallMillis()));
        } else if (member != null && (isInitial || !access.isJoined())) {
            output.writeNumber("bump_stamp", Math.clamp(member.getTimestamp(), 0, time.getWallMillis()));
        }
    }

    private static @Nullable String findText(JsonNode content, String name) {
        JsonNode value = content.path(name);
        return value.isString()
                        && !value.stringValue().isEmpty()
                        && value.stringValue().length() <= MAX_TEXT_LENGTH
                ? value.stringValue()
                : null;
    }
}
