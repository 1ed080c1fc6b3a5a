package org.dunmore.weft.core.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The index of the events that publish a valid {@link Decline}. They change no state; the view shows one for each invite, as a leave. */
public final class Declines {
    /** Maps an invite to the least ID among its decline events, which is the same on all servers. */
    private static final int INVITE_ROW = 0;

    /** Maps a decline event to the invite and the invitee. */
    private static final int EVENT_ROW = 1;

    /** Maps a create event to the number of declined invites in its room. */
    private static final int COUNT_ROW = 2;

    private static final byte[] LEAVE_CONTENT = "{\"membership\":\"leave\"}".getBytes(UTF_8);

    private Declines() {}

    /** Indexes the erasure event {@code event} if it declines an invite of the state before it, and returns that invite. */
    public static @Nullable StateEvent indexEvent(
            KeyValueStore store, TrustRoot trustRoot, Room room, StoredEvent event) {
        Decline decline = event.isMerge() ? Decline.parseBody(event.getBody()) : null;
        StateEvent invite = decline == null ? null : findInvite(trustRoot, room, event.getFrontierBefore(), decline);
        if (invite == null) {
            return null;
        }
        store.put(
                createKey(EVENT_ROW, event.getId()),
                startValue(room)
                        .writeBytes(invite.getId().toBytes())
                        .writeString(invite.getStateKey())
                        .toByteArray());
        ByteReader leastId = findRow(store, room, INVITE_ROW, invite.getId());
        if (leastId == null) {
            store.put(
                    createKey(COUNT_ROW, room.getId().createEventId()),
                    startValue(room).writeInt(getCount(store, room) + 1).toByteArray());
        }
        if (leastId == null || Arrays.compareUnsigned(event.getId().toBytes(), leastId.readBytes(EventId.BYTES)) < 0) {
            store.put(
                    createKey(INVITE_ROW, invite.getId()),
                    startValue(room).writeBytes(event.getId().toBytes()).toByteArray());
        }
        return invite;
    }

    /** Returns the invite that {@code decline} names, if the state of {@code frontier} has it and the signature is valid. */
    public static @Nullable StateEvent findInvite(TrustRoot trustRoot, Room room, int frontier, Decline decline) {
        int position = room.findPosition(decline.inviteId());
        String userId =
                position < 0 ? null : room.getEvent(position).getPackedBody().stateKey();
        if (userId == null || !decline.isSignedFor(room.getId(), userId, trustRoot)) {
            return null;
        }
        StateEvent member = room.getStateGraph().getStateEvent(frontier, EventTypes.MEMBER, userId);
        return member != null && member.getPosition() == position && member.getMembership() == Membership.INVITE
                ? member
                : null;
    }

    /** Returns whether the state event {@code event} is an invite whose decline is published. */
    public static boolean isDeclined(KeyValueStore store, @Nullable StateEvent event) {
        return findEventId(store, event) != null;
    }

    /** Returns whether the state has a declined invite in place of {@code invite}, which neither that decline nor a member event follows. */
    public static boolean isDisplaced(KeyValueStore store, Room room, StateEvent invite) {
        StateGraph graph = room.getStateGraph();
        int position = findPosition(store, room, room.getCurrentState().get(EventTypes.MEMBER, invite.getStateKey()));
        return position >= 0
                && !graph.includesEvent(room.getEvent(position).getFrontierBefore(), invite)
                && !isDeclined(store, invite)
                && graph.listEventsOfKey(EventTypes.MEMBER, invite.getStateKey()).reversed().stream()
                        .takeWhile(event -> event.getPosition() > invite.getPosition())
                        .noneMatch(event -> graph.includesEvent(event.getFrontierBefore(), invite));
    }

    static int getCount(KeyValueStore store, Room room) {
        ByteReader row = findRow(store, room, COUNT_ROW, room.getId().createEventId());
        return row == null ? 0 : row.readInt();
    }

    /** Implements {@link RoomView#findDeclinePosition}. */
    static int findPosition(KeyValueStore store, Room room, @Nullable StateEvent event) {
        EventId eventId = findEventId(store, event);
        return eventId == null ? -1 : room.findPosition(eventId);
    }

    private static @Nullable EventId findEventId(KeyValueStore store, @Nullable StateEvent invite) {
        byte[] value = invite != null && invite.getMembership() == Membership.INVITE
                ? store.get(createKey(INVITE_ROW, invite.getId()))
                : null;
        return value == null ? null : readEventId(value);
    }

    /** Returns the leave as which {@code event} is shown, or null if it publishes no valid decline. */
    static @Nullable EventBody findLeave(KeyValueStore store, StoredEvent event) {
        byte[] value = event.isMerge() && event.getType().equals(EventTypes.ERASURE)
                ? store.get(createKey(EVENT_ROW, event.getId()))
                : null;
        if (value == null) {
            return null;
        }
        String userId = new ByteReader(value, Integer.BYTES + EventId.BYTES, value.length).readTrustedString();
        return new EventBody(userId, EventTypes.MEMBER, userId, LEAVE_CONTENT);
    }

    /** Returns whether the valid decline {@code event} has the least ID among those of its invite. */
    static boolean hasLeastId(KeyValueStore store, StoredEvent event) {
        EventId inviteId = readEventId(requireNonNull(store.get(createKey(EVENT_ROW, event.getId()))));
        byte[] value = store.get(createKey(INVITE_ROW, inviteId));
        return value != null && readEventId(value).equals(event.getId());
    }

    /** Each value starts with the room's number, by which the rows of a deleted copy are recognized. */
    private static ByteWriter startValue(Room room) {
        return new ByteWriter().writeInt(room.getNumber());
    }

    private static @Nullable ByteReader findRow(KeyValueStore store, Room room, int rowType, EventId eventId) {
        byte[] value = store.get(createKey(rowType, eventId));
        return value == null || ByteReader.getInt(value, 0) != room.getNumber()
                ? null
                : new ByteReader(value, Integer.BYTES, value.length);
    }

    private static EventId readEventId(byte[] value) {
        return EventId.read(new ByteReader(value, Integer.BYTES, value.length));
    }

    private static byte[] createKey(int rowType, EventId eventId) {
        return Table.DECLINE_EVENTS
                .startKey()
                .writeByte(rowType)
                .writeBytes(eventId.toBytes())
                .toByteArray();
    }
}
