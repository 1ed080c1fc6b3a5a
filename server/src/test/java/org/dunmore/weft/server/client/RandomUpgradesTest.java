package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Three creators on three servers upgrade, ban, demote and write at random, between splits and restarts. */
class RandomUpgradesTest {
    private static final int STEP_COUNT = 24;

    private final FakeFederation federation = new FakeFederation();
    private final List<ApiFixture> servers =
            Stream.of("a.test", "b.test", "c.test").map(federation::addServer).toList();
    private final List<User> creators =
            servers.stream().map(server -> server.registerUser("creator")).toList();
    private final List<User> members =
            servers.stream().map(server -> server.registerUser("member")).toList();
    private final String creatorIds =
            creators.stream().map(user -> "'" + user.id + "'").toList().toString();

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("weft.upgrade.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyMemberEndsInOneRoomWithEveryRestriction(int seed) {
        Random random = new Random(seed);
        String firstId = federation.createRoom(
                creators.getFirst(),
                "{'room_version':'%s','creation_content':{'additional_creators':%s}}"
                        .formatted(RoomVersion.listIdentifiers().get(seed % 3), creatorIds),
                Stream.concat(creators.stream().skip(1), members.stream()).toArray(User[]::new));
        List<String> messagePaths = new ArrayList<>();
        List<String> bannedIds = new ArrayList<>();
        List<String> demotedIds = new ArrayList<>();
        Set<String> droppedIds = new HashSet<>();
        Map<String, String> firstRoomDemotionPaths = new HashMap<>();
        boolean firstRoomMergesLevels =
                LevelDocument.storesDeltas(servers.getFirst().getRoom(firstId));
        for (int step = 0; step < STEP_COUNT; step++) {
            int index = random.nextInt(servers.size());
            User creator = creators.get(index);
            String roomId = findLastRoom(creator, firstId);
            String targetId = "@target" + step + ":d.test";
            boolean mayDropLevels = roomId.equals(firstId) && !firstRoomMergesLevels;
            switch (random.nextInt(8)) {
                case 0 -> federation.splitOff(servers.get(index));
                case 1 -> ApiFixture.runOnLoop(servers.get(index)::restartServer);
                case 2 -> federation.runBackgroundWork();
                case 3, 4 -> {
                    if (mayDropLevels) {
                        // An upgrade need not restore a demotion that an earlier room version has already dropped in a
                        // merge.
                        JsonNode users = creator.get("/rooms/" + roomId + "/state/m.room.power_levels")
                                .assertOk()
                                .get("users");
                        firstRoomDemotionPaths.forEach((userId, path) -> {
                            if (!users.has(userId) && creator.get(path).status() == 200) {
                                droppedIds.add(userId);
                                demotedIds.remove(userId);
                            }
                        });
                    }
                    creator.post(
                                    "/rooms/" + roomId + "/upgrade",
                                    "{'new_version':'org.dunmore.weft.2','additional_creators':%s}"
                                            .formatted(creatorIds))
                            .assertOk();
                }
                case 5 -> {
                    creator.changeMembership(roomId, "ban", targetId).assertOk();
                    bannedIds.add(targetId);
                }
                case 6 -> {
                    String path = "/rooms/" + roomId + "/state/m.room.power_levels";
                    JsonNode levels = creator.get(path).assertOk();
                    ObjectNode users = levels.withObjectProperty("users");
                    users.put(targetId, -10);
                    String eventId = creator.put(path, levels.toString()).getString("event_id");
                    if (mayDropLevels) {
                        firstRoomDemotionPaths.put(targetId, "/rooms/" + roomId + "/event/" + eventId);
                    }
                    demotedIds.add(targetId);
                }
                default ->
                    messagePaths.add("/rooms/" + roomId + "/event/"
                            + creator.sendText(roomId, "text").getString("event_id"));
            }
        }
        federation.healSplit();

        federation.awaitAssertions(() -> {
            String roomPath = "/rooms/" + findLastRoom(creators.getFirst(), firstId);
            for (User member : members) {
                assertThat(listJoinedRooms(member).stream()
                                .filter(roomId ->
                                        findSuccessorId(member, roomId).isEmpty())
                                .map(roomId -> "/rooms/" + roomId))
                        .containsExactly(roomPath);
                assertThat(member.get(roomPath + "/members?membership=ban")
                                .assertOk()
                                .findValuesAsString("state_key"))
                        .containsExactlyInAnyOrderElementsOf(bannedIds);
                assertThat(member.get(roomPath + "/state/m.room.power_levels")
                                .assertOk()
                                .get("users")
                                .propertyNames())
                        .filteredOn(userId -> userId.startsWith("@target") && !droppedIds.contains(userId))
                        .containsExactlyInAnyOrderElementsOf(demotedIds);
                messagePaths.forEach(path -> member.get(path).assertOk());
            }
        });
        members.forEach(member ->
                member.sendText(findLastRoom(member, firstId), "healed").assertOk());
    }

    /** Follows the tombstones from {@code roomId}, and waits until the user's server has joined the user to each room. */
    private String findLastRoom(User user, String roomId) {
        String successorId = findSuccessorId(user, roomId);
        if (successorId.isEmpty()) {
            return roomId;
        }
        if (!listJoinedRooms(user).contains(successorId)) {
            federation.healSplit();
            federation.awaitAssertions(() -> assertThat(listJoinedRooms(user)).contains(successorId));
        }
        return findLastRoom(user, successorId);
    }

    private static String findSuccessorId(User user, String roomId) {
        return user.get("/rooms/" + roomId + "/state/m.room.tombstone")
                .body()
                .path("replacement_room")
                .stringValue("");
    }

    static List<String> listJoinedRooms(User user) {
        return user.get("/joined_rooms")
                .assertOk()
                .get("joined_rooms")
                .valueStream()
                .map(JsonNode::stringValue)
                .toList();
    }
}
