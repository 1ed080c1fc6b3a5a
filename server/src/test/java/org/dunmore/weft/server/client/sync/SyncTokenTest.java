package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SyncTokenTest extends TwoServerRoom {
    private static final int MAX_TOKEN_LENGTH = 350;

    /** The texts that alice's client has received, by room ID. */
    private final Map<String, List<String>> textsByRoom = new HashMap<>();

    @Test
    void thousandsOfRoomsHaveShortTokensThatSurviveRestartsAndRetries() {
        Map<String, List<String>> expected = createRooms(1400);
        String firstToken = syncOnce("");
        assertThat(textsByRoom.size()).isBetween(500, 1399);
        Map<String, List<String>> firstTexts = Map.copyOf(textsByRoom);
        String token = catchUp(firstToken);
        assertThat(textsByRoom).isEqualTo(expected);
        assertThat(token).hasSizeLessThan(60);

        west.restartServer(west.store);
        textsByRoom.keySet().retainAll(firstTexts.keySet());
        catchUp(firstToken);
        assertThat(textsByRoom).isEqualTo(expected);

        textsByRoom.clear();
        creator.sendText(room, "live");
        int rowCount = listKeys(new byte[0], new byte[] {-1}).size();
        catchUp(token);
        assertThat(textsByRoom).isEqualTo(Map.of(room.toString(), List.of("live")));
        assertThat(listKeys(new byte[0], new byte[] {-1}).size()).isEqualTo(rowCount);
    }

    @Test
    void tokenWhoseSectionExpiredRepeatsEventsAndSkipsNone() {
        List<RoomId> rooms =
                Stream.generate(() -> creator.createRoom(alice)).limit(40).toList();
        String token = catchUp("");
        rooms.forEach(roomId -> creator.sendText(roomId, "x".repeat(50_000)));
        token = syncOnce(token);
        List<byte[]> sectionKeys = listKeys(Table.TOKEN_SECTIONS.createKey(), Table.TOKEN_SECTION_QUEUE.createKey());
        assertThat(sectionKeys).hasSize(1);
        sectionKeys.forEach(west.store::delete);
        west.restartServer(west.store);
        catchUp(token);

        assertThat(rooms).allMatch(roomId -> !textsByRoom.get(roomId.toString()).isEmpty());
    }

    @Test
    void eventsThatArriveBetweenTheSlicesOfAResponseAreDeliveredOnce() {
        Map<String, List<String>> expected = createRooms(600);
        List<String> roomIds = expected.keySet().stream().sorted().toList();
        Iterator<String> changingRoomIds = roomIds.subList(0, 40).iterator();
        west.userData.beforeTokenCheck = () -> {
            if (changingRoomIds.hasNext()) {
                String roomId = changingRoomIds.next();
                alice.sendText(RoomId.parse(roomId), "between");
                expected.put(
                        roomId,
                        Stream.concat(expected.get(roomId).stream(), Stream.of("between"))
                                .toList());
            }
        };
        catchUp("");

        assertThat(textsByRoom).isEqualTo(expected);
    }

    @Test
    void everyOldTokenContinuesExactly() {
        Random random = new Random(1);
        List<RoomId> rooms =
                Stream.generate(() -> creator.createRoom(alice)).limit(3).toList();
        Map<String, Map<String, List<String>>> expectedByToken = new HashMap<>();
        String token = "";
        for (int step = 0; step < 200; step++) {
            if (random.nextInt(3) == 0) {
                token = catchUp(token);
                expectedByToken.put(token, new HashMap<>());
            }
            if (random.nextInt(40) == 0) {
                west.restartServer(west.store);
            }
            RoomId roomId = rooms.get(random.nextInt(rooms.size()));
            String text = "text" + step;
            creator.sendText(roomId, text);
            expectedByToken
                    .values()
                    .forEach(texts -> texts.computeIfAbsent(roomId.toString(), _ -> new ArrayList<>())
                            .add(text));
        }
        expectedByToken.forEach((oldToken, expected) -> {
            textsByRoom.clear();
            catchUp(oldToken);
            assertThat(textsByRoom).isEqualTo(expected);
        });
    }

    @Test
    void pendingInvitesKeepTheTokenShort() {
        for (int index = 0; index < 30; index++) {
            creator.setMembership(creator.createRoom(), alice, "invite");
        }
        String token = syncOnce("");
        west.restartServer(west.store);

        assertThat(alice.get("/sync?since=" + token).assertOk().at("/rooms/invite"))
                .isEmpty();
    }

    @Test
    void tokenAfterALeaveNamesTheEndOfTheHistory() {
        SyncClient client = new SyncClient(alice, room);
        creator.sendText(room, "before");
        alice.setMembership(room, alice, "leave");
        creator.sendText(room, "after");
        client.catchUp();

        assertThat(alice.readPages(room, client.token, "dir=f")).isEmpty();
        assertThat(TestUser.listTexts(alice.readPages(room, client.token, "dir=b")))
                .containsExactly("before");
    }

    @Test
    void tokenOfTheFirstReleaseLosesNothing() throws GeneralSecurityException {
        RoomId leftRoom = creator.createRoom(alice);
        alice.setMembership(leftRoom, alice, "leave");
        creator.sendText(room, "received");
        String token = formatCursorList(west.getRoom(room), west.wallMillis - 1);
        creator.sendText(room, "missed");
        RoomId newRoom = creator.createRoom(alice);
        List<String> newTexts = creator.sendTexts(newRoom, "new", 20);
        listKeys(Table.ROOM_CHANGES.createKey(), Table.TOKEN_SECTIONS.createKey())
                .forEach(west.store::delete);
        west.restartServer(west.store);
        catchUp(token);

        assertThat(textsByRoom).isEqualTo(Map.of(room.toString(), List.of("missed"), newRoom.toString(), newTexts));
        assertThat(alice.get("/sync?since=" + token).assertOk().at("/rooms/leave"))
                .isEmpty();
    }

    @Test
    void tokenOfTheFirstReleaseExcludesNothingAsAnUpperEndAfterARestore() throws GeneralSecurityException {
        var backup = west.copyStore();
        carol.sendText(room, "returned");
        west.pullFrom(east, room);
        String token = formatCursorList(west.getRoom(room), west.wallMillis - 1);
        west.restartServer(backup);
        west.pullFrom(east, room);

        assertThat(TestUser.listTexts(alice.readPages(room, token, "dir=b"))).containsExactly("returned");
    }

    /** Returns the token that the first release gave to a client of alice that had all of {@code joinedRoom}. */
    private String formatCursorList(Room joinedRoom, long latestJoinTimestamp) throws GeneralSecurityException {
        long bootId =
                ByteReader.getLong(Base64.getUrlDecoder().decode(new SyncClient(alice, room).token.substring(1)), 0);
        ByteWriter writer = new ByteWriter().writeLong(bootId).writeVarint(latestJoinTimestamp);
        writer.writeBytes(new byte[] {0, 0, 1})
                .writeVarint(joinedRoom.getNumber())
                .writeVarint(joinedRoom.getLength());
        writer.writeVarint(0)
                .writeSignedVarint(joinedRoom.getCurrentFrontier())
                .writeBytes(new byte[] {0, 0, 0, 1, 1, 0, 0});
        byte[] boot = west.store.get(Table.BOOTS.startKey().writeLong(bootId).toByteArray());
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(boot, Integer.BYTES, boot.length - Integer.BYTES, "HmacSHA256"));
        mac.update(new ByteWriter().writeString(alice.id()).toByteArray());
        writer.writeBytes(mac.doFinal(writer.toByteArray()), 0, 9);
        return "s" + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    private Map<String, List<String>> createRooms(int roomCount) {
        Map<String, List<String>> texts = new HashMap<>(Map.of(room.toString(), List.of()));
        for (int index = 1; index < roomCount; index++) {
            RoomId roomId = alice.createRoom();
            texts.put(roomId.toString(), alice.sendTexts(roomId, "x".repeat(1000) + index, 1));
        }
        return texts;
    }

    private String catchUp(String token) {
        String nextToken = syncOnce(token);
        return nextToken.equals(token) ? token : catchUp(nextToken);
    }

    private String syncOnce(String token) {
        JsonNode response = alice.get("/sync?since=" + token).assertOk();
        response.at("/rooms/join")
                .forEachEntry((roomId, update) -> textsByRoom
                        .computeIfAbsent(roomId, _ -> new ArrayList<>())
                        .addAll(TestUser.listTexts(update.at("/timeline/events"))));
        String nextToken = response.get("next_batch").stringValue();
        assertThat(nextToken).hasSizeLessThan(MAX_TOKEN_LENGTH);
        return nextToken;
    }

    private List<byte[]> listKeys(byte[] startKey, byte[] endKey) {
        List<byte[]> keys = new ArrayList<>();
        west.store.scan(startKey, endKey, (key, _) -> keys.add(key));
        return keys;
    }
}
