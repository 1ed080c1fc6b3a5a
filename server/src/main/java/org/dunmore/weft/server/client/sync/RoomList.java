package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The rooms from which a user's sliding sync lists select. It is valid within one task of the event loop. */
final class RoomList {

    /** Invites sort last, so that a flood of them displaces no joined room from a range. */
    private static final long INVITE_NUMBER = -1;

    /** The activity in a room from which the user was removed is not for that user to see. */
    private static final long REMOVED_NUMBER = 0;

    private final SyncServices services;
    private final SyncUser user;
    private final UserDataSource userData;
    private final Map<RoomId, Set<String>> tagsByRoom = new HashMap<>();
    private final Map<RoomId, Set<RoomId>> parentIdsByRoom = new HashMap<>();
    private final List<RoomView> spaces;

    /** {@code room} is null for an invite from another server, which only {@code strippedState} describes. */
    record Entry(
            RoomId roomId,
            @Nullable Room room,
            Membership membership,
            long changeNumber,
            List<EventBody> strippedState) {
        boolean isInviteOrKnock() {
            return changeNumber == INVITE_NUMBER;
        }

        boolean isEncrypted() {
            return room != null
                    ? room.getCurrentState().get("m.room.encryption", "") != null
                    : strippedState.stream().anyMatch(body -> body.type().equals("m.room.encryption"));
        }
    }

    RoomList(SyncServices services, SyncUser user, Set<RoomId> spaceIds) {
        this.services = services;
        this.user = user;
        userData = services.timeline().userData();
        spaces = spaceIds.stream()
                .map(services.timeline().rooms()::findRoom)
                .filter(Objects::nonNull)
                .filter(space -> space.getCurrentState().getMembership(user.userId) == Membership.JOIN)
                .map(services.timeline().views()::getView)
                .toList();
    }

    /** Returns the rooms with the latest arrival first. It omits those that the user has left voluntarily or forgotten. */
    List<Entry> listEntries() {
        List<Entry> entries = new ArrayList<>(user.roomNumbers.size());
        Map<RoomId, Entry> remoteInvites = new LinkedHashMap<>();
        for (RoomGateway.RemoteInvite invite : services.registry().getRemoteInvites(user)) {
            remoteInvites.put(
                    invite.roomId(),
                    new Entry(invite.roomId(), null, Membership.INVITE, INVITE_NUMBER, invite.strippedState()));
        }
        user.roomNumbers.forEach((int roomNumber) -> {
            Entry entry = findEntry(requireNonNull(services.timeline().rooms().findRoom(roomNumber)));
            if (entry != null && (entry.membership == Membership.JOIN || !remoteInvites.containsKey(entry.roomId))) {
                remoteInvites.remove(entry.roomId);
                entries.add(entry);
            }
        });
        entries.addAll(remoteInvites.values());
        entries.removeIf(entry -> entry.membership == Membership.INVITE
                && (userData.isInviteWithheld(user.userId, entry.roomId) || isIgnoredInvite(entry)));
        entries.sort((first, second) -> Long.compare(second.changeNumber, first.changeNumber));
        return entries;
    }

    boolean isDirect(RoomId roomId) {
        if (user.directPosition != user.streamPosition) {
            user.directPosition = user.streamPosition;
            user.directRoomIds = readAccountData(null, "m.direct")
                    .valueStream()
                    .flatMap(JsonNode::valueStream)
                    .filter(JsonNode::isString)
                    .map(JsonNode::stringValue)
                    .collect(Collectors.toSet());
        }
        return !user.directRoomIds.isEmpty() && user.directRoomIds.contains(roomId.toString());
    }

    String getType(Entry entry) {
        return entry.room != null
                ? services.registry().getRoomType(entry.room)
                : entry.strippedState.stream()
                        .filter(body -> body.type().equals(EventTypes.CREATE))
                        .map(RoomTypes::parseType)
                        .findFirst()
                        .orElse("");
    }

    Set<String> getTags(Entry entry) {
        return entry.room == null
                ? Set.of()
                : tagsByRoom.computeIfAbsent(
                        entry.roomId,
                        _ -> new HashSet<>(readAccountData(entry.room, "m.tag")
                                .path("tags")
                                .propertyNames()));
    }

    /** Returns the spaces of the request to which the user is joined, and which list {@code entry} as a child. */
    Set<RoomId> getParentIds(Entry entry) {
        return parentIdsByRoom.computeIfAbsent(entry.roomId, roomId -> {
            String stateKey = roomId.toString();
            return spaces.stream()
                    .filter(space -> !readContent(
                                    space, space.getRoom().getCurrentState().get("m.space.child", stateKey))
                            .path("via")
                            .isEmpty())
                    .map(space -> space.getRoom().getId())
                    .collect(Collectors.toSet());
        });
    }

    /** Returns the content of {@code event} after any redaction, or the missing node. */
    static JsonNode readContent(RoomView view, @Nullable StateEvent event) {
        return event == null
                ? Json.MAPPER.missingNode()
                : Contents.parseContent(view.showContent(event.getPosition(), view.createDependencies())
                        .getVisibleBody());
    }

    private boolean isIgnoredInvite(Entry entry) {
        String senderId = entry.room == null
                ? entry.strippedState.getLast().sender()
                : requireNonNull(entry.room.getCurrentState().get(EventTypes.MEMBER, user.userId))
                        .getSender();
        return userData.getPushRules(user.userId).getIgnoredIds().contains(senderId);
    }

    private @Nullable Entry findEntry(Room room) {
        long changeNumber = services.registry().getChangeLog().getAppendNumber(room.getNumber());
        if (room.isMemberHidden(user.userId)) {
            return null;
        }
        if (services.registry().isSubscribed(user, room.getNumber())) {
            return new Entry(room.getId(), room, Membership.JOIN, changeNumber, List.of());
        }
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, user.userId);
        if (member == null) {
            return null;
        }
        Membership membership = member.getMembership();
        if (membership == Membership.INVITE || membership == Membership.KNOCK) {
            return userData.isInviteDeclined(user.userId, room)
                    ? null
                    : new Entry(room.getId(), room, membership, INVITE_NUMBER, List.of());
        }
        boolean isListed = !member.getSender().equals(user.userId)
                && services.timeline()
                                .views()
                                .getView(room)
                                .getAccess(user.userId)
                                .findLatestJoin()
                        != null
                && !userData.isForgotten(user.userId, room);
        return isListed ? new Entry(room.getId(), room, membership, REMOVED_NUMBER, List.of()) : null;
    }

    private JsonNode readAccountData(@Nullable Room room, String type) {
        return userData.getAccountData(user.userId, room, 0).stream()
                .map(Json.MAPPER::readTree)
                .filter(event -> type.equals(event.path("type").stringValue("")))
                .map(event -> event.path("content"))
                .findFirst()
                .orElseGet(Json.MAPPER::missingNode);
    }
}
