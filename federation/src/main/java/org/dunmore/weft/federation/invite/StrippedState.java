package org.dunmore.weft.federation.invite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The description of a room that accompanies an invite. */
public final class StrippedState {
    private static final List<String> DESCRIPTION_TYPES = List.of(
            EventTypes.CREATE,
            EventTypes.JOIN_RULES,
            "m.room.name",
            "m.room.topic",
            "m.room.avatar",
            "m.room.canonical_alias",
            "m.room.encryption");

    /** The content property of a repeated invite that holds the ID of the invite that it repeats. */
    private static final String REPEATED_ID_PROPERTY = "org.dunmore.weft.repeats";

    private StrippedState() {}

    /** Returns a repetition of {@code invite}, the body of the event {@code inviteId}. */
    static EventBody createRepetition(EventBody invite, EventId inviteId) {
        ObjectNode content = requireNonNull(Json.parseObject(invite.content()));
        content.put(REPEATED_ID_PROPERTY, inviteId.toString());
        byte[] bytes = Json.MAPPER.writeValueAsBytes(content);
        return new EventBody(
                invite.sender(),
                invite.type(),
                invite.stateKey(),
                bytes.length <= Invite.MAX_CONTENT_BYTES ? bytes : invite.content());
    }

    /** Returns the ID of the invite that {@code invite} repeats, or null. */
    static @Nullable EventId findRepeatedId(Invite invite) {
        try {
            return EventId.parse(Contents.parseContent(invite.strippedState().getLast())
                    .path(REPEATED_ID_PROPERTY)
                    .stringValue(""));
        } catch (MalformedDataException _) {
            return null;
        }
    }

    /** Returns the room's current description, the inviter's member event and, last, the invite at {@code position}. */
    static List<EventBody> buildForInvite(KeyValueStore store, Room room, int position) {
        RoomState state = room.getCurrentState();
        EventBody invite = Contents.redactIfTargeted(store, room, position);
        Stream<EventBody> description = Stream.concat(
                        DESCRIPTION_TYPES.stream().map(type -> state.get(type, "")),
                        Stream.ofNullable(state.get(EventTypes.MEMBER, invite.sender())))
                .filter(Objects::nonNull)
                .map(event -> Contents.redactIfTargeted(store, room, event.getPosition()));
        return removeOversizedContent(
                Stream.concat(description, Stream.of(invite)).toList());
    }

    /** Omits the events above {@link Invite#MAX_CONTENT_BYTES}. The last one, the invite, is reduced to its membership instead. */
    private static List<EventBody> removeOversizedContent(List<EventBody> bodies) {
        List<EventBody> stripped = new ArrayList<>(bodies);
        EventBody invite = stripped.removeLast();
        stripped.removeIf(body -> body.content().length > Invite.MAX_CONTENT_BYTES);
        stripped.add(
                invite.content().length <= Invite.MAX_CONTENT_BYTES
                        ? invite
                        : createMemberBody(invite.sender(), requireNonNull(invite.stateKey()), Membership.INVITE));
        return stripped;
    }

    /** Returns {@code invite} with each event redacted whose content {@code other} lacks under the same key. */
    static Invite redactDifferences(Invite invite, Invite other) {
        return new Invite(
                invite.roomId(),
                invite.eventId(),
                // A redaction serializes the content again, which can lengthen its numbers.
                removeOversizedContent(invite.strippedState().stream()
                        .map(body ->
                                other.strippedState().stream().anyMatch(candidate -> hasSameContent(body, candidate))
                                        ? body
                                        : Contents.redactBody(body))
                        .toList()));
    }

    private static boolean hasSameContent(EventBody first, EventBody second) {
        return first.type().equals(second.type())
                && Objects.equals(first.stateKey(), second.stateKey())
                && Arrays.equals(first.content(), second.content());
    }

    /** Returns whether an invite of {@code inviteeId} by {@code inviterId} can carry an event with the key of {@code body}. */
    static boolean mayInclude(EventBody body, String inviterId, String inviteeId) {
        return body.type().equals(EventTypes.MEMBER)
                ? inviterId.equals(body.stateKey()) || inviteeId.equals(body.stateKey())
                : DESCRIPTION_TYPES.contains(body.type());
    }

    public static EventBody createMemberBody(String sender, String userId, Membership membership) {
        String content = "{\"membership\":\"" + membership.getJsonValue() + "\"}";
        return new EventBody(sender, EventTypes.MEMBER, userId, content.getBytes(UTF_8));
    }

    public static boolean isInvite(EventBody body) {
        return body.isState()
                && body.type().equals(EventTypes.MEMBER)
                && Membership.parse(
                                Contents.parseContent(body).path("membership").stringValue(""))
                        == Membership.INVITE;
    }

    /** Returns an empty string unless the last stripped event is a member event. */
    static String getInvitee(Invite invite) {
        EventBody member = invite.strippedState().isEmpty()
                ? EventBody.MERGE
                : invite.strippedState().getLast();
        return member.type().equals(EventTypes.MEMBER) ? requireNonNull(member.stateKey()) : "";
    }
}
