package org.dunmore.weft.lab.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** The attacked room, and the means to build events that the honest node would not write. */
final class AttackContext {
    final Room room;
    final ServerIdentity identity;

    final RandomGenerator random;
    private final RoomRegistry rooms;
    private final EventCodec codec = new EventCodec();

    /** The signer's latest event at the start of the attack, which every member holds. */
    final Event baseEvent;

    /** A user of the signer's server who has written in the room. */
    final String userId;

    AttackContext(RoomRegistry rooms, Room room, ServerIdentity identity, RandomGenerator random) {
        this.rooms = rooms;
        this.room = room;
        this.identity = identity;

        this.random = random;
        StoredEvent event = room.getEvent(getOwnOrigin().getLatestBranch().getHeadPosition());
        baseEvent = room.rebuildEvent(event);
        while (event.isMerge()) {
            event = room.getEvent(event.getParentPositions()[0]);
        }
        userId = event.getBody().sender();
    }

    Origin getOwnOrigin() {
        return requireNonNull(room.getChains().findOrigin(identity.certificate().key()));
    }

    List<Room> getOtherRooms() {
        return rooms.getRooms().stream().filter(other -> !other.equals(room)).toList();
    }

    EventId drawEventId() {
        return new EventId(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    List<EventId> drawEventIds(int count) {
        return Stream.generate(this::drawEventId).limit(count).toList();
    }

    /** Returns invented heads of the room's real origins, with sequences up to {@code maxSequence}. */
    List<Head> drawHeads(int count, int maxSequence, boolean exact) {
        List<Origin> origins = room.getChains().getOrigins();
        return IntStream.range(0, count)
                .mapToObj(index -> new Head(
                        origins.get(index % origins.size()).getCertificate().key(),
                        1 + random.nextInt(maxSequence),
                        drawEventId(),
                        exact))
                .toList();
    }

    static EventBody createMessage(String sender, String text) {
        return createBody(sender, EventTypes.MESSAGE, null, "{\"msgtype\":\"m.text\",\"body\":\"" + text + "\"}");
    }

    static EventBody createBody(String sender, String type, @Nullable String stateKey, String content) {
        return new EventBody(sender, type, stateKey, content.getBytes(UTF_8));
    }

    /** Creates the event after {@code previous}, in its room and chain and one millisecond later. */
    Event createSuccessor(Event previous, List<EventId> parents, EventBody body) {
        return codec.createEvent(
                previous.getRoomId().createEventId(),
                previous.origin(),
                previous.sequence() + 1,
                previous.id(),
                parents.stream().filter(id -> !id.equals(previous.id())).toArray(EventId[]::new),
                previous.timestamp() + 1,
                body);
    }

    byte[] signEvent(Event event) {
        return identity.signingKey().sign(EventCodec.getSignedBytes(event.id()));
    }

    /** Encodes {@code events} as a pack in which this server's key signs the last one. */
    byte[] encodeChain(List<Event> events) {
        return encodePack(events, Map.of(events.getLast().id(), signEvent(events.getLast())));
    }

    static byte[] encodePack(List<Event> events, Map<EventId, byte[]> signatures) {
        return PackCodec.encode(Pack.fromEvents(events, signatures, List.of()));
    }
}
