package org.dunmore.weft.server.client.sync;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code filters} of a sliding sync list. Null and an empty collection accept every room. A room without a type has the type "". */
record RoomListFilter(
        @Nullable Boolean isDirect,
        @Nullable Boolean isEncrypted,
        @Nullable Boolean isInvite,
        Set<String> types,
        Set<String> notTypes,
        Set<String> tags,
        Set<String> notTags,
        Set<RoomId> spaceIds) {
    private static final int MAX_VALUES = 64;

    static RoomListFilter fromJson(JsonFields filters) {
        return new RoomListFilter(
                findFlag(filters, "is_dm"),
                findFlag(filters, "is_encrypted"),
                findFlag(filters, "is_invite"),
                getValues(filters, "room_types"),
                getValues(filters, "not_room_types"),
                getValues(filters, "tags"),
                getValues(filters, "not_tags"),
                Set.copyOf(SlidingRequest.parseRoomIds(List.copyOf(getValues(filters, "spaces")))));
    }

    boolean acceptsRoom(RoomList rooms, RoomList.Entry entry) {
        return (isInvite == null || isInvite == (entry.membership() == Membership.INVITE))
                && (isDirect == null || isDirect == rooms.isDirect(entry.roomId()))
                && (isEncrypted == null || isEncrypted == entry.isEncrypted())
                && (types.isEmpty() || types.contains(rooms.getType(entry)))
                && (notTypes.isEmpty() || !notTypes.contains(rooms.getType(entry)))
                && (tags.isEmpty() || !Collections.disjoint(tags, rooms.getTags(entry)))
                && (notTags.isEmpty() || Collections.disjoint(notTags, rooms.getTags(entry)))
                && (spaceIds.isEmpty() || !Collections.disjoint(spaceIds, rooms.getParentIds(entry)));
    }

    private static @Nullable Boolean findFlag(JsonFields filters, String name) {
        return filters.object().hasNonNull(name) ? filters.getBoolean(name, false) : null;
    }

    private static Set<String> getValues(JsonFields filters, String name) {
        JsonNode values = filters.object().path(name);
        if (filters.object().hasNonNull(name)
                && !(values.isArray()
                        && values.size() <= MAX_VALUES
                        && values.valueStream().allMatch(value -> value.isString() || value.isNull()))) {
            throw MatrixException.createInvalidParameterError(
                    "filter " + name + " must be an array of at most " + MAX_VALUES + " strings");
        }
        return values.valueStream()
                .map(value -> value.isNull() ? "" : value.stringValue())
                .collect(Collectors.toUnmodifiableSet());
    }
}
