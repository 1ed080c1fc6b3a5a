package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;

/** One server's rooms on a store in the heap, with direct transfer of packs between such servers. */
final class TestServer {
    static final CertificateAuthority AUTHORITY = new CertificateAuthority(createKey("root"));

    final String name;
    final ServerIdentity identity;
    MemoryStore store = new MemoryStore();
    RoomRegistry rooms;
    private long nowMillis = 1_800_000_000_000L;

    TestServer(String name) {
        this.name = name;
        SigningKey key = createKey(name);
        identity = new ServerIdentity(AUTHORITY.issueCertificate(name, key.getPublicKey(), 1), key);
        restartServer(store);
    }

    static SigningKey createKey(String seed) {
        return SigningKey.fromSeed(Sha256.hash(seed.getBytes(UTF_8)));
    }

    void restartServer(MemoryStore disk) {
        store = disk;
        rooms = new RoomRegistry(store, identity, () -> nowMillis++);
    }

    String getUserId() {
        return "@user:" + name;
    }

    Room getRoom(RoomId roomId) {
        return rooms.openRoom(roomId);
    }

    RoomId createPublicRoom() {
        RoomId roomId = rooms.createRoom(getUserId(), "{}".getBytes(UTF_8)).getId();
        joinRoom(roomId);
        setState(roomId, EventTypes.JOIN_RULES, "", "{\"join_rule\":\"public\"}");
        return roomId;
    }

    void joinRoom(RoomId roomId) {
        setState(roomId, EventTypes.MEMBER, getUserId(), "{\"membership\":\"join\"}");
    }

    StoredEvent setState(RoomId roomId, String type, String stateKey, String content) {
        return rooms.authorEvent(getRoom(roomId), new EventBody(getUserId(), type, stateKey, content.getBytes(UTF_8)));
    }

    StoredEvent send(RoomId roomId, String text) {
        return rooms.authorEvent(getRoom(roomId), createMessage(getUserId(), text));
    }

    static EventBody createMessage(String sender, String text) {
        return new EventBody(sender, EventTypes.MESSAGE, null, ("{\"body\":\"" + text + "\"}").getBytes(UTF_8));
    }

    /** Imports the whole log of {@code source}, duplicates included, in packs of about {@code packSize} events. */
    void pullFrom(TestServer source, RoomId roomId, int packSize) {
        Room room = source.getRoom(roomId);
        for (int position = 0; position < room.getLength(); ) {
            PackBuilder.Result result = PackBuilder.buildPack(room, position, room.getLength(), packSize, _ -> false);
            importPack(roomId, result.pack());
            position = result.endPosition();
        }
    }

    PackImport importPack(RoomId roomId, Pack pack) {
        PackImport packImport = startImport(roomId, pack);
        PackImport.Resolution resolution;
        do {
            resolution = packImport.resolveReferences();
        } while (resolution == PackImport.Resolution.INCOMPLETE);
        assertThat(resolution).isEqualTo(PackImport.Resolution.COMPLETE);
        packImport.verifyEvents();
        packImport.commitEvents();
        return packImport;
    }

    PackImport startImport(RoomId roomId, Pack pack) {
        return new PackImport(rooms, getRoom(roomId), pack, AUTHORITY.getTrustRoot());
    }

    /** Creates an event of this origin without storing or authorizing it. */
    Event craftEvent(RoomId roomId, int sequence, EventId previous, EventBody body, EventId... parents) {
        return new EventCodec()
                .createEvent(
                        roomId.createEventId(),
                        identity.certificate().key(),
                        sequence,
                        previous,
                        parents,
                        nowMillis++,
                        body);
    }

    /** Creates a pack of {@code events} in which this origin has signed those in {@code signedEvents}. */
    Pack craftPack(List<Event> events, List<Event> signedEvents) {
        Map<EventId, byte[]> signatures = new HashMap<>();
        signedEvents.forEach(
                event -> signatures.put(event.id(), identity.signingKey().sign(EventCodec.getSignedBytes(event.id()))));
        return Pack.fromEvents(
                events, signatures, List.of(identity.certificate().encoded()));
    }
}
