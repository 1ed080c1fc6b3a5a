package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One workload runs on a control server. A second server starts from an early backup or an empty disk, and gets the control's
 * rows and rooms in random order, with restarts and further writes between. Each of its responses is the control's, or retryable.
 */
@Timeout(300)
class LossDifferentialTest {
    /** Positions and ages differ between two disks. */
    private static final List<String> VOLATILE_FIELDS = List.of("unsigned", "start", "end", "etag");

    private final ApiFixture control = new ApiFixture("a.test");
    private final ApiFixture remote = new ApiFixture("b.test");
    private final User amal = control.registerUser("amal");
    private final String earlyRoomId = amal.createRoom("{'preset':'public_chat'}");
    private final MemoryStore backup = copyStore(control);
    private final User bo = control.registerUser("bo");
    private final List<String> lostRoomIds = new ArrayList<>();
    private final Set<String> missingRoomIds = new HashSet<>();

    /** {@code USER} stands for the ID of the user who sends the request. */
    private final List<String> paths = new ArrayList<>();

    /** These must work in a split, and so show only what has returned. They are compared at the end. */
    private final List<String> partialPaths = List.of("/pushrules/");

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void eachResponseIsTheControlsOrRetryable(long seed) {
        runWorkload();
        ApiFixture restored = startAfterLoss(seed % 2 == 0);
        MemoryStore inbox = control.addReplacedLog(copyStore(control), new MemoryStore());
        List<Runnable> steps = new ArrayList<>();
        for (byte[] key : inbox.listKeys(Table.LOG_INBOX.createKey())) {
            steps.add(() -> ApiFixture.runOnLoop(() -> {
                restored.store.put(key, inbox.get(key));
                LogInbox.mergeRecords(restored.gateway.replicatedStore);
            }));
        }
        for (String roomId : missingRoomIds.stream()
                .sorted(Comparator.comparingInt(lostRoomIds::indexOf))
                .toList()) {
            steps.add(() -> {
                restored.pullFrom(control, roomId);
                ApiFixture.runOnLoop(() -> missingRoomIds.remove(roomId));
            });
        }
        Map.of(
                        "/user/USER/rooms/" + earlyRoomId + "/tags/u.later",
                        "{}",
                        "/pushrules/global/room/" + earlyRoomId,
                        "{'actions':[]}",
                        "/user/USER/account_data/org.example.later",
                        "{'value':2}")
                .entrySet()
                .stream()
                .sorted(Map.Entry.comparingByKey())
                .forEach(write -> steps.add(() -> writeToBoth(restored, write.getKey(), write.getValue())));
        Random random = new Random(seed);
        Collections.shuffle(steps, random);

        compareResponses(restored, paths, true);
        for (Runnable step : steps) {
            step.run();
            if (random.nextInt(4) == 0) {
                ApiFixture.runOnLoop(() -> {
                    restored.gateway.completionListeners.clear();
                    restored.restartServer();
                });
            }
            compareResponses(restored, paths, true);
        }
        restored.gateway.returnRecords(restored, new MemoryStore());

        compareResponses(restored, paths, false);
        compareResponses(restored, partialPaths, false);
    }

    private void runWorkload() {
        String sharedRoomId = amal.createRoom("{'preset':'public_chat','name':'Shared','room_alias_name':'shared'}");
        remote.pullFrom(control, sharedRoomId);
        remote.registerUser("cy").joinRoom(sharedRoomId).assertOk();
        control.pullFrom(remote, sharedRoomId);
        bo.joinRoom(sharedRoomId).assertOk();
        String leftRoomId = amal.createRoom("{'preset':'public_chat'}");
        bo.joinRoom(leftRoomId).assertOk();
        bo.post("/rooms/" + leftRoomId + "/leave", "{}").assertOk();
        lostRoomIds.addAll(List.of(sharedRoomId, leftRoomId, bo.createRoom("{'name':'Private'}")));
        String eventId = amal.sendText(sharedRoomId, "order").getString("event_id");
        for (String roomId : List.of(earlyRoomId, sharedRoomId, leftRoomId, lostRoomIds.getLast())) {
            for (String suffix : List.of("/messages?dir=b&limit=2", "/state/m.room.name", "/aliases")) {
                paths.add("/rooms/" + roomId + suffix);
            }
            paths.add("/directory/list/room/" + roomId);
        }
        putAndRead(amal, "/directory/room/#ward:a.test", "{'room_id':'" + earlyRoomId + "'}");
        putAndRead(amal, "/directory/list/room/" + earlyRoomId, "{'visibility':'public'}");
        for (User user : List.of(amal, bo)) {
            putAndRead(user, "/user/USER/account_data/org.example", "{'value':1}");
            putAndRead(user, "/pushrules/global/content/water", "{'pattern':'water','actions':['notify']}");
            user.put("/user/" + user.id + "/rooms/" + earlyRoomId + "/tags/u.lost", "{}")
                    .assertOk();
        }
        User di = control.registerUser("di");
        di.put("/profile/" + di.id + "/displayname", "{'displayname':'Di'}").assertOk();
        String version = bo.post("/room_keys/version", "{'algorithm':'m.test','auth_data':{}}")
                .getString("version");
        putAndRead(
                bo,
                "/room_keys/keys?version=" + version,
                "{'rooms':{'!a':{'sessions':{'s':{'first_message_index':0,'forwarded_count':0,'is_verified':true,'session_data':{}}}}}}");
        paths.addAll(List.of(
                "/account/whoami",
                "/devices",
                "/devices/" + bo.get("/account/whoami").getString("device_id"),
                "/directory/room/#absent:a.test",
                "/directory/room/#shared:a.test",
                "/joined_rooms",
                "/profile/@absent:a.test",
                "/profile/@di:a.test",
                "/profile/@di:a.test/displayname",
                "/profile/USER",
                "/publicRooms",
                "/pushers",
                "/register/available?username=bo",
                "/rooms/" + sharedRoomId + "/event/" + eventId,
                "/rooms/" + sharedRoomId + "/joined_members",
                "/user/USER/account_data/org.example.absent",
                "/user/USER/account_data/org.example.later",
                "/user/USER/filter/"
                        + amal.post("/user/" + amal.id + "/filter", "{'room':{}}")
                                .getString("filter_id"),
                "/user/USER/rooms/" + earlyRoomId + "/tags"));
    }

    private void putAndRead(User user, String path, String body) {
        user.put(path.replace("USER", user.id), body).assertOk();
        if (!paths.contains(path)) {
            paths.add(path);
        }
    }

    private ApiFixture startAfterLoss(boolean isWiped) {
        missingRoomIds.addAll(lostRoomIds);
        if (isWiped) {
            missingRoomIds.add(earlyRoomId);
        }
        return ApiFixture.submitToLoop(() -> {
                    ApiFixture restored = new ApiFixture(control, isWiped ? new MemoryStore() : backup);
                    restored.gateway.mayLackRows = true;
                    restored.gateway.recovery = new FinishedRecovery() {
                        @Override
                        public boolean mayLackEvents(@Nullable RoomId roomId) {
                            return !missingRoomIds.isEmpty();
                        }
                    };
                    restored.restartServer();
                    return CompletableFuture.completedFuture(restored);
                })
                .join();
    }

    private void writeToBoth(ApiFixture restored, String path, String body) {
        String userPath = path.replace("USER", amal.id);
        Reply reply = restored.new User(amal.id, amal.accessToken).put(userPath, body);
        if (reply.status() != 503) {
            assertThat(reply).as(userPath).isEqualTo(amal.put(userPath, body));
        }
    }

    private void compareResponses(ApiFixture restored, List<String> comparedPaths, boolean acceptsRetry) {
        for (User user : List.of(amal, bo)) {
            for (String path : comparedPaths) {
                String userPath = path.replace("USER", user.id);
                Reply reply = restored.new User(user.id, user.accessToken).get(userPath);
                if (reply.status() != 503 || !acceptsRetry) {
                    assertThat(normalizeReply(reply))
                            .as("%s of %s", userPath, user.id)
                            .isEqualTo(normalizeReply(user.get(userPath)));
                }
            }
        }
    }

    private static Reply normalizeReply(Reply reply) {
        VOLATILE_FIELDS.forEach(
                name -> reply.body().findParents(name).forEach(parent -> ((ObjectNode) parent).remove(name)));
        if (reply.body().get("joined_rooms") instanceof ArrayNode roomIds) {
            List<String> sortedIds =
                    roomIds.valueStream().map(JsonNode::stringValue).sorted().toList();
            sortedIds.forEach(roomIds.removeAll()::add);
        }
        return reply;
    }

    private static MemoryStore copyStore(ApiFixture server) {
        return server.copyStore();
    }
}
