package org.dunmore.weft.federation.ban;

import static java.util.Objects.requireNonNull;
import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.graph.PendingRestrictions;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;

/** A ban without its ancestors and its reason, and its origin's signature. */
record SignedBan(Event event, byte[] signature) {
    private static final int MAX_ENCODING_BYTES = 4096;

    static SignedBan read(ByteReader in, EventCodec codec) {
        Event event = codec.decode(in.readSizedBytes(MAX_ENCODING_BYTES, "ban length"));
        requireRule(PendingRestrictions.parseMembership(event.body()) == Membership.BAN, "the event is no ban");
        return new SignedBan(event, in.readBytes(Ed25519.SIGNATURE_BYTES));
    }

    /** The encoding of format 1 lacks the membership, and a hostile origin can inflate a remnant. */
    static boolean isEncodable(Event event, EventCodec codec) {
        return event.format() != Event.LEGACY_FORMAT && codec.encode(event).length <= MAX_ENCODING_BYTES;
    }

    void write(ByteWriter out, EventCodec codec) {
        out.writeSizedBytes(codec.encode(event)).writeBytes(signature);
    }

    String getTarget() {
        return requireNonNull(event.body().stateKey());
    }

    /** Returns whether {@code room} lacks the ban, and its sender could ban its target in the current state. A target who has left can join again. */
    boolean isApplicable(Room room) {
        RoomState state = room.getCurrentState();
        PowerLevels levels = state.getPowerLevels();
        long level = levels.getUserLevel(event.body().sender());
        return event.roomReference().equals(room.getId().createEventId())
                && state.getMembership(getTarget()) != Membership.BAN
                && state.getMembership(event.body().sender()) == Membership.JOIN
                && level >= levels.getBanLevel()
                && level > levels.getUserLevel(getTarget())
                && room.findPosition(event.id()) < 0;
    }
}
