package org.dunmore.weft.lab.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.lab.load.TextGenerator;
import org.dunmore.weft.lab.load.Traffic;
import org.dunmore.weft.lab.load.WeightedSampler;

/** Writes one side of a split: many origins that chat at once, each of which sees the others' events a little late. */
final class GapGenerator {
    static final CertificateAuthority AUTHORITY = new CertificateAuthority(deriveKey("root"));

    private static final int USERS_PER_ORIGIN = 20;
    private static final double SENDER_ZIPF = 1.1;
    private static final int LIVE_PACK_SIZE = 32;
    private static final int MESSAGES_PER_STATE_CHANGE = 500;

    /** As in a scenario's moderation. A pack keeps a signature of each active chain at each kick. */
    private static final int MESSAGES_PER_KICK = 2000;

    private final EventCodec codec = new EventCodec();
    private final RandomGenerator random = new SplittableRandom(1);
    private final TextGenerator text =
            new TextGenerator(new Traffic(1, SENDER_ZIPF, 55, 450, Traffic.Text.ENGLISH, 0, 0));
    private final RoomRegistry rooms = createRegistry(new MemoryStore(), "creator.test");
    private final Room room = rooms.createRoom(
            "@creator:creator.test",
            "{\"room_version\":\"%s\"}"
                    .formatted(RoomVersion.getNewestSupported(List.of()).getIdentifier())
                    .getBytes(UTF_8));
    private final List<ServerIdentity> origins;
    private final int delayCount;
    private final Map<ServerKey, Event> heads = new HashMap<>();
    private final ArrayDeque<Event> inFlight = new ArrayDeque<>();
    private final Set<EventId> tips = new HashSet<>();
    private final List<Event> unstored = new ArrayList<>();
    private final Map<EventId, byte[]> signatures = new HashMap<>();
    private long timestamp = 1_800_000_000_000L;

    /** An event reaches the other origins after {@code delayCount} further events. */
    GapGenerator(int originCount, int delayCount) {
        this.delayCount = delayCount;
        origins = IntStream.range(0, originCount)
                .mapToObj(index -> createIdentity("s" + index + ".test"))
                .toList();
        rooms.authorEvent(room, createJoin("@creator:creator.test"));
        rooms.authorEvent(
                room,
                new EventBody(
                        "@creator:creator.test",
                        EventTypes.JOIN_RULES,
                        "",
                        "{\"join_rule\":\"public\"}".getBytes(UTF_8)));
        String levels = "{\"users\":{\"" + getUserId(0) + "\":50}}";
        rooms.authorEvent(
                room, new EventBody("@creator:creator.test", EventTypes.POWER_LEVELS, "", levels.getBytes(UTF_8)));
        tips.addAll(room.getTipIds());
    }

    static RoomRegistry createRegistry(KeyValueStore store, String serverName) {
        return new RoomRegistry(store, createIdentity(serverName), () -> 0);
    }

    static PackImport importPack(RoomRegistry rooms, Room room, Pack pack) {
        PackImport packImport = new PackImport(rooms, room, pack, AUTHORITY.getTrustRoot());
        while (packImport.resolveReferences() == PackImport.Resolution.INCOMPLETE) {
            packImport.takeCost();
        }
        packImport.verifyEvents();
        packImport.commitEvents();
        return packImport;
    }

    /** Returns a room with the joins and {@code messageCount} messages, each of which carries its own signature. */
    Room generateRoom(int messageCount) {
        int userCount = origins.size() * USERS_PER_ORIGIN;
        WeightedSampler senders = WeightedSampler.createZipf(userCount, SENDER_ZIPF);
        for (int user = 0; user < userCount; user++) {
            addEvent(user, createJoin(getUserId(user)));
        }
        for (int index = 0; index < messageCount; index++) {
            int user = senders.drawIndex(random);
            if ((index + 1) % MESSAGES_PER_KICK == 0) {
                String target = getUserId(userCount - 1 - random.nextInt(userCount / 10));
                byte[] leave = "{\"membership\":\"leave\"}".getBytes(UTF_8);
                addEvent(0, new EventBody(getUserId(0), EventTypes.MEMBER, target, leave));
            } else if (index % MESSAGES_PER_STATE_CHANGE == 0) {
                addEvent(user, createJoin(getUserId(user)));
            }
            String content = "{\"msgtype\":\"m.text\",\"body\":"
                    + Json.MAPPER.writeValueAsString(text.generateBody(random)) + "}";
            addEvent(user, new EventBody(getUserId(user), EventTypes.MESSAGE, null, content.getBytes(UTF_8)));
        }
        storeEvents();
        // A server has counted the members before it builds packs.
        var _ = room.getServers().getJoinedServers();
        return room;
    }

    private void addEvent(int user, EventBody body) {
        ServerIdentity origin = origins.get(user % origins.size());
        Event head = heads.get(origin.certificate().key());
        EventId previous = head == null ? EventId.ZERO : head.id();
        EventId[] parents = tips.stream()
                .filter(tip -> !tip.equals(previous))
                .limit(Event.MAX_PARENTS)
                .toArray(EventId[]::new);
        timestamp += random.nextInt(2);
        Event event = codec.createEvent(
                room.getId().createEventId(),
                origin.certificate().key(),
                head == null ? 1 : head.sequence() + 1,
                previous,
                parents,
                timestamp,
                body);
        heads.put(event.origin(), event);
        signatures.put(event.id(), origin.signingKey().sign(EventCodec.getSignedBytes(event.id())));
        unstored.add(event);
        inFlight.add(event);
        if (inFlight.size() > delayCount) {
            inFlight.element().getCitedIds().forEach(tips::remove);
            tips.add(inFlight.remove().id());
        }
        if (unstored.size() == LIVE_PACK_SIZE) {
            storeEvents();
        }
    }

    private void storeEvents() {
        importPack(
                rooms,
                room,
                Pack.fromEvents(
                        unstored,
                        signatures,
                        origins.stream()
                                .map(origin -> origin.certificate().encoded())
                                .toList()));
        unstored.clear();
        signatures.clear();
    }

    private String getUserId(int user) {
        return "@user" + user + ":s" + user % origins.size() + ".test";
    }

    private static EventBody createJoin(String userId) {
        return new EventBody(userId, EventTypes.MEMBER, userId, "{\"membership\":\"join\"}".getBytes(UTF_8));
    }

    private static ServerIdentity createIdentity(String serverName) {
        SigningKey key = deriveKey(serverName);
        return new ServerIdentity(AUTHORITY.issueCertificate(serverName, key.getPublicKey(), 1), key);
    }

    private static SigningKey deriveKey(String seed) {
        return SigningKey.fromSeed(Sha256.hash(seed.getBytes(UTF_8)));
    }
}
