package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RandomUpgradesTest.listJoinedRooms;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Applies one random history to a room that is upgraded repeatedly and to a control room that never is, and compares their entries.
 * Each server has a creator and a member.
 */
@Tag("slow")
class UpgradeEquivalenceTest {
    private static final int PHASE_COUNT = 3;
    private static final int STEPS_PER_PHASE = 24;
    private static final int PAIR_COUNT = 8;

    private final FakeFederation federation = new FakeFederation();
    private final List<ApiFixture> servers =
            Stream.of("a.test", "b.test", "c.test").map(federation::addServer).toList();
    private final List<User> creators =
            servers.stream().map(server -> server.registerUser("creator")).toList();
    private final User moderator = servers.getLast().registerUser("moderator");
    private final List<User> members =
            servers.stream().map(server -> server.registerUser("member")).toList();
    private final List<User> targets =
            Stream.concat(members.stream(), Stream.of(moderator)).toList();
    private final List<String> sealKeys = Stream.of("user:" + members.getFirst().id, "server:d.test")
            .map(stateKey -> EventTypes.SEAL + "/" + stateKey)
            .toList();
    private final String creatorIds =
            creators.stream().map(user -> "'" + user.id + "'").toList().toString();
    private String firstId = createRoom();
    private String controlId = createRoom();
    private final List<String> history = new ArrayList<>();

    /** Leaving a replacement also declines the concurrent invites to earlier rooms. */
    private final Set<User> usersWhoLeftAReplacement = new HashSet<>();

    @ParameterizedTest
    @MethodSource("org.dunmore.weft.server.client.RandomUpgradesTest#listSeeds")
    void lastRoomEqualsARoomThatWasNeverUpgraded(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SplittableRandom sealRandom = new SplittableRandom(-seed);
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            // The moderator's first changes are concurrent with an upgrade.
            ApiFixture isolated = phase == 0 ? servers.getLast() : servers.get(random.nextInt(servers.size()));
            history.add("split off " + isolated.serverName);
            federation.splitOff(isolated);
            if (random.nextInt(3) == 0) {
                RoomUpgradeTest.restartWithoutFinishedSteps(isolated);
            }
            federation.awaitQuiescence();
            for (int step = 0; step < STEPS_PER_PHASE; step++) {
                if (phase == 0 && step == STEPS_PER_PHASE / 3) {
                    upgradeRoom(creators.getFirst(), awaitEquivalence(creators.getFirst(), List.of()));
                }
                applyRandomStep(random, sealRandom);
            }
        }
        federation.healSplit();
        federation.awaitQuiescence();

        creators.forEach(creator -> awaitEquivalence(creator, targets));
    }

    /** The first server changes rights in the old room, while the moderator uses them in the replacement. Several pairs of rooms share each wait. */
    @ParameterizedTest
    @MethodSource("org.dunmore.weft.server.client.RandomUpgradesTest#listSeeds")
    void changesOfRightsInTheOldRoomBindTheReplacementAsInOneRoom(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<String, String> controlIdsByFirstId = new LinkedHashMap<>();
        while (controlIdsByFirstId.size() < PAIR_COUNT) {
            controlIdsByFirstId.put(createRoom(), createRoom());
        }
        Consumer<Runnable> runForEachPair = action -> controlIdsByFirstId.forEach((pairFirstId, pairControlId) -> {
            firstId = pairFirstId;
            controlId = pairControlId;
            action.run();
        });
        User upgrader = creators.getLast();
        federation.splitOff(servers.getLast());
        runForEachPair.accept(() -> requestUpgrade(upgrader, firstId));
        runForEachPair.accept(() -> {
            String roomId = awaitEquivalence(upgrader, List.of(members.getLast(), moderator));
            User target = members.get(random.nextInt(members.size()));
            changeRights(random, target);
            moderateRoom(random, roomId, target);
        });
        federation.healSplit();
        federation.awaitQuiescence();

        runForEachPair.accept(() -> creators.forEach(creator -> {
            String roomId = awaitEquivalence(creator, targets);
            federation.awaitAssertions(() -> assertThat(RoomUpgradeTest.listBodies(creator, roomId))
                    .as(String.join("\n", history))
                    .isEqualTo(RoomUpgradeTest.listBodies(creator, controlId)));
        }));
    }

    private void changeRights(SplittableRandom random, User target) {
        User creator = creators.getFirst();
        switch (random.nextInt(4)) {
            case 0 -> changeLevel(creator, firstId, "/users", target.id, 40 + random.nextInt(3) * 10);
            case 1 -> changeLevel(creator, firstId, "/users", moderator.id, random.nextInt(3) * 30);
            case 2 ->
                changeLevel(
                        creator, firstId, "", List.of("ban", "kick", "redact").get(random.nextInt(3)), 60);
            default -> changeMembership(creator, firstId, random.nextBoolean() ? "ban" : "kick", moderator);
        }
    }

    private void moderateRoom(SplittableRandom random, String roomId, User target) {
        applyToBothRooms("redact a message", moderator, roomId, (user, id) -> {
            String eventId = creators.getLast().sendText(id, "text").getString("event_id");
            return user.put("/rooms/" + id + "/redact/" + eventId + "/" + eventId, "{}");
        });
        if (random.nextInt(3) == 0) {
            changeLevel(moderator, roomId, "/users", target.id, 20);
        } else {
            changeMembership(moderator, roomId, random.nextBoolean() ? "ban" : "kick", target);
        }
    }

    private void changeMembership(User sender, String roomId, String action, User target) {
        applyToBothRooms(
                action + " " + target.id, sender, roomId, (user, id) -> user.changeMembership(id, action, target.id));
    }

    /** {@code sectionPointer} is the JSON pointer of the object in the levels that has {@code name}. */
    private void changeLevel(User sender, String roomId, String sectionPointer, String name, int value) {
        applyToBothRooms("level " + value + " for " + name, sender, roomId, (user, id) -> {
            User reader = sender.equals(moderator) ? creators.getLast() : sender;
            JsonNode levels = getState(reader, id, EventTypes.POWER_LEVELS);
            ((ObjectNode) levels.at(sectionPointer)).put(name, value);
            return user.put("/rooms/" + id + "/state/" + EventTypes.POWER_LEVELS, levels.toString());
        });
    }

    /**
     * Returns the last room on the server of {@code creator}, once it equals the control room there.
     *
     * @param movedUsers the users whose servers are reachable. The others may have an invite in place of their join
     */
    private String awaitEquivalence(User creator, List<User> movedUsers) {
        federation.awaitAssertions(() -> assertThat(readEntries(creator, findLastRoom(creator), movedUsers))
                .as(creator.id + " after\n" + String.join("\n", history))
                .isEqualTo(readEntries(creator, controlId, movedUsers)));
        return findLastRoom(creator);
    }

    private void applyRandomStep(SplittableRandom random, SplittableRandom sealRandom) {
        int serverIndex = Math.min(random.nextInt(servers.size() + 1), servers.size() - 1);
        User creator = creators.get(serverIndex);
        String roomId = awaitEquivalence(
                creator,
                creator.equals(creators.getLast())
                        ? List.of(members.getLast(), moderator)
                        : List.of(members.get(serverIndex)));
        boolean isModeratorStep = random.nextInt(4) > 0 && creator.equals(creators.getLast());
        User sender = isModeratorStep ? moderator : creator;
        User target = targets.get(random.nextInt(isModeratorStep ? members.size() : targets.size()));
        User member = members.get(serverIndex);
        String settingPath = "/state/x.setting/" + serverIndex;
        int value = random.nextInt(4) * 20;
        if (sealRandom.nextInt(3) == 0) {
            String sealPath = "/state/" + sealKeys.get(sealRandom.nextInt(sealKeys.size()));
            String content = "{'sealed':%b,'reason':'%d'}".formatted(sealRandom.nextInt(3) > 0, history.size());
            applyToBothRooms(
                    sealPath + " " + content,
                    sender,
                    roomId,
                    (user, id) -> user.put("/rooms/" + id + sealPath, content));
        }
        switch (random.nextInt(20)) {
            case 0 -> upgradeRoom(creator, roomId);
            case 1, 2, 3, 4, 5, 6, 7, 8, 9, 10 -> {
                String action =
                        List.of("ban", "kick", "unban", "invite", "invite").get(random.nextInt(5));
                changeMembership(sender, roomId, action, target);
            }
            case 11, 12, 13 -> {
                if (!hasUncertainInvite(creator, member)) {
                    applyToBothRooms("join", member, roomId, User::joinRoom);
                }
            }
            case 14 -> {
                if (listJoinedRooms(member).contains(controlId)) {
                    if (!roomId.equals(firstId)) {
                        usersWhoLeftAReplacement.add(member);
                    }
                    applyToBothRooms("leave", member, roomId, (user, id) -> user.post("/rooms/" + id + "/leave", "{}"));
                }
            }
            case 15 ->
                applyToBothRooms(
                        "set " + value,
                        sender,
                        roomId,
                        (user, id) -> user.put("/rooms/" + id + settingPath, "{'value':%d}".formatted(value)));
            case 16 ->
                applyToBothRooms("redact", creator, roomId, (user, id) -> {
                    Reply reply = user.put("/rooms/" + id + settingPath, "{'value':-1}");
                    String eventId = reply.getString("event_id");
                    return user.put("/rooms/" + id + "/redact/" + eventId + "/" + eventId, "{}");
                });
            default -> changeLevel(sender, roomId, "/users", target.id, value);
        }
    }

    private void upgradeRoom(User creator, String roomId) {
        requestUpgrade(creator, roomId);
        federation.awaitQuiescence();
    }

    private void requestUpgrade(User creator, String roomId) {
        history.add(creator.id + " upgrades " + roomId);
        creator.post(
                        "/rooms/" + roomId + "/upgrade",
                        "{'new_version':'%s','additional_creators':%s}"
                                .formatted(RoomVersion.listIdentifiers().getLast(), creatorIds))
                .assertOk();
    }

    /** Either both rooms accept {@code request}, or it is not applied to the upgraded one. */
    private void applyToBothRooms(
            String description, User sender, String roomId, BiFunction<User, String, Reply> request) {
        if (request.apply(sender, controlId).status() == 200) {
            history.add(sender.id + ": " + description + " in " + roomId);
            assertThat(request.apply(sender, roomId).status())
                    .as(String.join("\n", history))
                    .isEqualTo(200);
            federation.exchangeEvents();
        }
    }

    private Map<String, String> readEntries(User reader, String roomId, List<User> movedUsers) {
        Map<String, String> entries = new TreeMap<>();
        JsonNode levels = getState(reader, roomId, EventTypes.POWER_LEVELS).get("users");
        String statePath = "/rooms/" + roomId + "/state/";
        for (User user : targets) {
            String membership = reader.get(statePath + "m.room.member/" + user.id)
                    .body()
                    .path("membership")
                    .asString("leave");
            boolean isUncertain = hasUncertainInvite(reader, user);
            if (isUncertain) {
                membership = membership.replace("invite", "leave");
            }
            if (!movedUsers.contains(user)) {
                membership = membership.replace("join", isUncertain ? "leave" : "invite");
            }
            entries.put(user.id, membership + " " + levels.path(user.id).asString(""));
        }
        for (int index = 0; index < servers.size(); index++) {
            String key = "x.setting/" + index;
            entries.put(key, reader.get(statePath + key).body().path("value").asString(""));
        }
        sealKeys.forEach(key -> entries.put(
                key, reader.get(statePath + key).body().path("sealed").asString("false")));
        return entries;
    }

    /** Returns whether the invite of {@code user} can differ by design on the server of {@code reader}. */
    private boolean hasUncertainInvite(User reader, User user) {
        ApiFixture server = servers.get(creators.indexOf(reader));
        return usersWhoLeftAReplacement.contains(user)
                || ApiFixture.submitToLoop(() -> CompletableFuture.completedFuture(
                                hasInviteConcurrentWithBan(server.getRoom(controlId), user)))
                        .join();
    }

    /** Only within one room can a ban that is later lifted cancel a concurrent invite. A member event that follows both decides again. */
    private static boolean hasInviteConcurrentWithBan(Room room, User user) {
        List<StateEvent> events = room.getStateGraph().listEventsOfKey(EventTypes.MEMBER, user.id);
        BiPredicate<StateEvent, StateEvent> includesEvent =
                (later, earlier) -> room.getStateGraph().includesEvent(later.getFrontierAfter(), earlier);
        return events.stream()
                .filter(invite -> invite.getMembership() == Membership.INVITE)
                .anyMatch(invite -> events.stream()
                        .filter(ban -> ban.getMembership() == Membership.BAN)
                        .anyMatch(ban -> events.stream()
                                .noneMatch(
                                        event -> includesEvent.test(event, invite) && includesEvent.test(event, ban))));
    }

    private String findLastRoom(User user) {
        List<String> joinedIds = listJoinedRooms(user);
        String roomId = firstId;
        while (true) {
            String successorId = user.get("/rooms/" + roomId + "/state/m.room.tombstone")
                    .body()
                    .path("replacement_room")
                    .stringValue("");
            if (successorId.isEmpty()) {
                return roomId;
            }
            assertThat(joinedIds).contains(successorId);
            roomId = successorId;
        }
    }

    private String createRoom() {
        return federation.createRoom(
                creators.getFirst(),
                "{'creation_content':{'additional_creators':%s},'power_level_content_override':{'users':{'%s':50}}}"
                        .formatted(creatorIds, moderator.id),
                Stream.concat(creators.stream().skip(1), targets.stream()).toArray(User[]::new));
    }
}
