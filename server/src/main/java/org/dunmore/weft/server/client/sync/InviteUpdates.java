package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.invite.StrippedState;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.server.client.render.EventRenderer;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RoomReader;
import org.jspecify.annotations.Nullable;

/** The invites and knocks in a sync response, and the ends of those that the client was told of. */
final class InviteUpdates {
    /** Each takes 48 characters of the sync token. Further invites are sent when the user has answered others. */
    private static final int MAX_PENDING_INVITES = 64;

    /** Further entries, because one server can take all of {@link #MAX_PENDING_INVITES} before another invites. */
    private static final int RESERVED_INVITES = 16;

    /** A server gets a reserved entry only while it has fewer invites than this. */
    private static final int MAX_RESERVED_PER_SERVER = 4;

    /**
     * Further entries for the first invite of a sender. They are counted before {@link #RESERVED_INVITES}, because a hostile
     * server can invent senders.
     */
    private static final int SENDER_RESERVED_INVITES = 8;

    private final Map<RoomId, Integer> knownInvites;
    private final Set<String> ignoredIds;
    private final Map<RoomId, Invite> invites = new LinkedHashMap<>();
    private final Map<RoomId, Integer> pendingInvites = new LinkedHashMap<>();
    private final Map<RoomId, Invite> newInvites = new LinkedHashMap<>();
    private final Set<RoomId> requiredRoomIds = new HashSet<>();

    private record Invite(
            Membership membership, EventId eventId, String senderId, Supplier<List<byte[]>> strippedState) {}

    /** The invites of {@code ignoredIds} count as absent. */
    InviteUpdates(Map<RoomId, Integer> knownInvites, Set<String> ignoredIds) {
        this.ignoredIds = ignoredIds;
        this.knownInvites = knownInvites;
    }

    /** Adds the viewer's invite or knock in a room that this server holds. */
    void addLocalInvite(RoomReader reader) {
        StateEvent member = requireNonNull(reader.access().getMemberEvent());
        putInvite(
                reader.getRoom().getId(),
                new Invite(
                        member.getMembership(), member.getId(), member.getSender(), () -> stripState(reader, member)));
    }

    /** {@code membership} is that of the last stripped event: an invite or a knock. */
    void addRemoteInvite(RoomGateway.RemoteInvite invite, Membership membership) {
        putInvite(
                invite.roomId(),
                new Invite(
                        membership,
                        invite.eventId(),
                        invite.strippedState().getLast().sender(),
                        () -> invite.strippedState().stream()
                                .filter(EventBody::isState)
                                .map(body -> EventRenderer.renderStripped(body, false))
                                .toList()));
    }

    private void putInvite(RoomId roomId, Invite invite) {
        if (invite.membership == Membership.KNOCK || !ignoredIds.contains(invite.senderId)) {
            invites.put(roomId, invite);
        }
    }

    /** Selects the invites to send, and returns those that the client then knows of. */
    Map<RoomId, Integer> selectInvites() {
        Set<RoomId> addedRoomIds = selectAddedRoomIds(
                MAX_PENDING_INVITES - knownInvites.size() + getEndedRoomIds().size());
        for (Map.Entry<RoomId, Invite> entry : invites.entrySet()) {
            Integer knownHash = knownInvites.get(entry.getKey());
            if (knownHash != null
                    || addedRoomIds.contains(entry.getKey())
                    || requiredRoomIds.contains(entry.getKey())) {
                int hash = entry.getValue().eventId.hashCode();
                pendingInvites.put(entry.getKey(), hash);
                if (knownHash == null || knownHash != hash) {
                    newInvites.put(entry.getKey(), entry.getValue());
                }
            }
        }
        return pendingInvites;
    }

    /** Gives each free entry to the inviting server that has the fewest, and there to the sender who has the fewest. */
    private Set<RoomId> selectAddedRoomIds(int freeCount) {
        if (invites.isEmpty()) {
            return Set.of();
        }
        Map<String, Integer> countsByServer = new HashMap<>();
        Map<String, Integer> countsBySender = new HashMap<>();
        Map<RoomId, Integer> senderRanksByRoom = new HashMap<>();
        Map<RoomId, Integer> ranksByRoom = new LinkedHashMap<>();
        Comparator<Map.Entry<RoomId, Invite>> knownFirst =
                Comparator.comparing(entry -> !knownInvites.containsKey(entry.getKey()));
        invites.entrySet().stream()
                .sorted(knownFirst)
                .forEachOrdered(entry -> senderRanksByRoom.put(
                        entry.getKey(), countsBySender.merge(entry.getValue().senderId, 1, Integer::sum)));
        invites.entrySet().stream()
                .sorted(knownFirst.thenComparing(entry -> requireNonNull(senderRanksByRoom.get(entry.getKey()))))
                .forEachOrdered(entry -> ranksByRoom.put(
                        entry.getKey(),
                        countsByServer.merge(Identifiers.getServerName(entry.getValue().senderId), 1, Integer::sum)));
        Set<RoomId> addedRoomIds = new HashSet<>();
        ranksByRoom.entrySet().stream()
                .filter(entry -> !knownInvites.containsKey(entry.getKey()))
                .sorted(Map.Entry.comparingByValue())
                .forEachOrdered(entry -> {
                    boolean isFirstOfSender = requireNonNull(senderRanksByRoom.get(entry.getKey())) == 1;
                    int reservedCount = entry.getValue() <= MAX_RESERVED_PER_SERVER
                            ? SENDER_RESERVED_INVITES + RESERVED_INVITES
                            : isFirstOfSender ? SENDER_RESERVED_INVITES : 0;
                    if (addedRoomIds.size() < freeCount + reservedCount) {
                        addedRoomIds.add(entry.getKey());
                    }
                });
        return addedRoomIds;
    }

    /** Returns the rooms for which the client knows of an invite or knock that is no longer pending. */
    List<RoomId> getEndedRoomIds() {
        return knownInvites.isEmpty()
                ? List.of()
                : knownInvites.keySet().stream()
                        .filter(roomId -> !invites.containsKey(roomId))
                        .toList();
    }

    /** Selects the invite to {@code roomId} regardless of the limits, because the client may already list it. */
    void requireInvite(RoomId roomId) {
        requiredRoomIds.add(roomId);
    }

    Set<RoomId> getNewRoomIds() {
        return newInvites.keySet();
    }

    boolean hasInvite(RoomId roomId) {
        return invites.containsKey(roomId);
    }

    boolean isEmpty() {
        return newInvites.isEmpty();
    }

    void write(JsonOutput output) {
        for (Membership membership : List.of(Membership.INVITE, Membership.KNOCK)) {
            output.beginObject(membership.getJsonValue());
            newInvites.forEach((roomId, invite) -> {
                if (invite.membership == membership) {
                    output.beginObject(roomId.toString())
                            .writeEvents(membership.getJsonValue() + "_state", invite.strippedState.get())
                            .endObject();
                }
            });
            output.endObject();
        }
    }

    /** Writes the entries of a sliding sync's {@code rooms}. */
    void writeSlidingRooms(JsonOutput output, long bumpStamp) {
        newInvites.forEach((roomId, invite) -> {
            output.beginObject(roomId.toString())
                    .writeBoolean("initial", true)
                    .writeString("membership", invite.membership.getJsonValue())
                    .writeNumber("bump_stamp", bumpStamp)
                    .beginArray("invite_state");
            invite.strippedState.get().forEach(output::writeRaw);
            output.endArray().endObject();
        });
    }

    private static List<byte[]> stripState(RoomReader reader, StateEvent member) {
        RoomState state = reader.getRoom().getCurrentState();
        ViewDependencies dependencies = reader.view().createDependencies();
        Stream<@Nullable StateEvent> description =
                StateUpdate.DESCRIPTION_TYPES.stream().map(type -> state.get(type, ""));
        return Stream.concat(description, Stream.of(state.get(EventTypes.MEMBER, member.getSender()), member))
                .filter(Objects::nonNull)
                .distinct()
                .map(event -> reader.view().showContent(event.getPosition(), dependencies))
                .mapMulti((ShownEvent shown, Consumer<byte[]> output) -> {
                    // The limit of an invite from another server. It bounds a response to about 2 MiB of invites.
                    boolean fitsLimit = shown.body().content().length <= Message.Invite.MAX_CONTENT_BYTES;
                    if (fitsLimit) {
                        output.accept(EventRenderer.renderStripped(shown.body(), shown.redaction() != null));
                    } else if (shown.event().getPosition() == member.getPosition()) {
                        output.accept(EventRenderer.renderStripped(createMinimalBody(member), false));
                    }
                })
                .toList();
    }

    private static EventBody createMinimalBody(StateEvent member) {
        return StrippedState.createMemberBody(member.getSender(), member.getStateKey(), member.getMembership());
    }
}
