package org.dunmore.weft.server.client.timeline;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Pack;

/** Authors events with any timestamp and parents for several origins, and signs only the ends of their chains. */
final class EventFactory {
    private final EventCodec codec = new EventCodec();
    private final RoomId roomId;
    private final List<ServerIdentity> identities;
    private final Event[] heads;
    private final List<Event> pendingEvents = new ArrayList<>();
    private final BitSet pendingOrigins = new BitSet();

    EventFactory(RoomId roomId, int originCount) {
        this.roomId = roomId;
        identities = IntStream.range(0, originCount)
                .mapToObj(index -> TestServer.createIdentity("s" + index + ".test"))
                .toList();
        heads = new Event[originCount];
    }

    /** Adds a message of the origin's user, or that user's join if it is the origin's first event. */
    EventId addEvent(int originIndex, long timestamp, byte[] content, Collection<EventId> parents) {
        String sender = "@user:" + identities.get(originIndex).certificate().name();
        EventBody body = heads[originIndex] == null
                ? new EventBody(sender, EventTypes.MEMBER, sender, TestServer.toJson("{'membership':'join'}"))
                : new EventBody(sender, EventTypes.MESSAGE, null, content);
        return addEvent(originIndex, timestamp, body, parents);
    }

    EventId addEvent(int originIndex, long timestamp, EventBody body, Collection<EventId> parents) {
        ServerCertificate certificate = identities.get(originIndex).certificate();
        Event previous = heads[originIndex];
        EventId previousId = previous == null ? EventId.ZERO : previous.id();
        heads[originIndex] = codec.createEvent(
                roomId.createEventId(),
                certificate.key(),
                previous == null ? 1 : previous.sequence() + 1,
                previousId,
                parents.stream()
                        .distinct()
                        .filter(parent -> !parent.equals(previousId))
                        .toArray(EventId[]::new),
                timestamp,
                body);
        pendingEvents.add(heads[originIndex]);
        pendingOrigins.set(originIndex);
        return heads[originIndex].id();
    }

    /** Returns the events that were added since the last call. */
    Pack takePack() {
        Map<EventId, byte[]> signatures = new HashMap<>();
        List<byte[]> certificates = new ArrayList<>();
        pendingOrigins.stream().forEach(index -> {
            signatures.put(
                    heads[index].id(),
                    identities.get(index).signingKey().sign(EventCodec.getSignedBytes(heads[index].id())));
            if (pendingEvents.stream()
                    .anyMatch(event -> event.sequence() == 1 && event.origin().equals(heads[index].origin()))) {
                certificates.add(identities.get(index).certificate().encoded());
            }
        });
        Pack pack = Pack.fromEvents(pendingEvents, signatures, certificates);
        pendingEvents.clear();
        pendingOrigins.clear();
        return pack;
    }
}
