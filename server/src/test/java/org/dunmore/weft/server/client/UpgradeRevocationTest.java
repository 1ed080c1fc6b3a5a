package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A right that is revoked in one room of an upgrade, and used in another. */
@Tag("slow")
class UpgradeRevocationTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";
    private static final String JOIN_RULES = "m.room.join_rules";
    private static final long MAX_TASK_BYTES = 5_000_000;

    private final String roomId = createRoom(DEFAULT_VERSION, 100);

    @Test
    void validReplacementLeadsToNoRoomOfABannedUpgrader() {
        setLevel(creator, roomId, moderator, 100);
        federation.isolateServers();
        String eastId = upgradeRoom(moderator, roomId);
        String northId = upgradeRoom(admin, roomId);
        federation.splitOff(west);
        federation.awaitQuiescence();
        boolean isEastRemaining = readReplacementId(admin, northId).equals(eastId);
        User bannedUser = isEastRemaining ? moderator : admin;
        creator.changeMembership(roomId, "ban", bannedUser.id).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readReplacementId(creator, isEastRemaining ? northId : eastId))
                .isNotEqualTo(isEastRemaining ? eastId : northId);
    }

    @Test
    void userWhoIsDemotedInTheReplacementMovesNobody() {
        String newId = upgradeAndMove(roomId);
        setLevel(creator, newId, admin, 0);
        federation.awaitQuiescence();
        var _ = admin.put("/rooms/" + roomId + "/state/" + TOMBSTONE, "{}");
        var _ = admin.post("/rooms/" + roomId + "/upgrade", "{'new_version':'" + DEFAULT_VERSION + "'}");
        federation.awaitQuiescence();

        assertThat(member.get("/joined_rooms").assertOk().get("joined_rooms").valueStream())
                .hasSize(2);
    }

    @Test
    void formerCreatorWhoIsDemotedInTheReplacementEndsNoUpgrade() {
        String oldId =
                federation.createRoom(creator, "{'creation_content':{'additional_creators':['@admin:c.test']}}", admin);
        String newId = upgradeRoom(creator, oldId);
        awaitMembership(newId, admin, "join");
        setLevel(creator, newId, admin, 0);
        federation.exchangeEvents();

        String tombstonePath = "/rooms/" + oldId + "/state/" + TOMBSTONE;
        admin.put(tombstonePath, "{}").assertError(403, "M_FORBIDDEN");
        String eventId = admin.get(tombstonePath + "?format=event").getString("event_id");
        admin.put("/rooms/" + oldId + "/redact/" + eventId + "/1", "{}").assertError(403, "M_FORBIDDEN");
        admin.changeMembership(oldId, "ban", guest.id).assertOk();
        federation.awaitQuiescence();
        assertThat(readMembership(newId, guest)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"org.dunmore.weft.3, false, false", "12, false, true", "org.dunmore.weft.3, true, true"})
    void withdrawalOfAConcurrentlyDemotedUserMovesNoAliasAndNoMember(
            String version, boolean isRedacted, boolean upgradesAgain) {
        String oldId = createRoomWithTwoCreators(version);
        creator.put("/directory/room/#camp:a.test", "{'room_id':'%s'}".formatted(oldId))
                .assertOk();
        String newId = upgradeAndMove(oldId);
        federation.splitOff(north);
        setLevel(creator, newId, admin, 0);
        if (isRedacted) {
            redactState(admin, oldId, TOMBSTONE);
        } else {
            putState(admin, oldId, TOMBSTONE, "{}");
        }
        String rivalId = upgradesAgain ? upgradeRoom(admin, oldId) : "";
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(creator.get("/directory/room/#camp:a.test").getString("room_id"))
                .isEqualTo(newId);
        assertThat(RandomUpgradesTest.listJoinedRooms(member)).contains(newId).doesNotContain(rivalId);
    }

    @Test
    void demotionThatFollowsAWithdrawalRevivesNoUpgrade() {
        String oldId = createRoomWithTwoCreators(DEFAULT_VERSION);
        String newId = upgradeAndMove(oldId);
        federation.exchangeEvents();
        putState(admin, oldId, TOMBSTONE, "{}");
        federation.exchangeEvents();
        setLevel(creator, newId, admin, 0);
        federation.awaitQuiescence();

        assertThat(readReplacementId(creator, oldId)).isEmpty();
    }

    private String createRoomWithTwoCreators(String version) {
        return federation.createRoom(creator, """
                {'room_version':'%s','creation_content':{'additional_creators':['@admin:c.test']},
                'power_level_content_override':{'users':{'@moderator:b.test':50}}}""".formatted(version), member, moderator, admin);
    }

    /** The bytes that the event loop allocates while a timer is due measure the work for which another user's send waits. */
    @Test
    void levelEditsInAChainOfUpgradesDelayNoOtherTask() {
        List<String> chainIds = createRoomsWithLevelEdits();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Queue<Long> samples = new ConcurrentLinkedQueue<>();
        Future<?> sampler = west.context
                .eventLoop()
                .scheduleWithFixedDelay(
                        () -> samples.add(threads.getCurrentThreadAllocatedBytes()), 0, 1, TimeUnit.MILLISECONDS);
        try {
            linkRooms(chainIds);
            federation.awaitQuiescence();
        } finally {
            sampler.cancel(false);
        }

        List<Long> totalBytes = List.copyOf(samples);
        long maxBytes = IntStream.range(1, totalBytes.size())
                .mapToLong(index -> totalBytes.get(index) - totalBytes.get(index - 1))
                .max()
                .orElseThrow();
        assertThat(maxBytes)
                .as("the bytes allocated between two runs of the timer")
                .isLessThan(MAX_TASK_BYTES);
    }

    private List<String> createRoomsWithLevelEdits() {
        List<String> chainIds = new ArrayList<>();
        while (chainIds.size() < 8) {
            String predecessor =
                    chainIds.isEmpty() ? "" : "'predecessor':{'room_id':'%s'}".formatted(chainIds.getLast());
            String id = creator.createRoom("""
                    {'preset':'public_chat','creation_content':{%s},'power_level_content_override':{
                    'users':{'%s':100},'events':{'m.room.power_levels':50}}}""".formatted(predecessor, member.id));
            chainIds.add(id);
            member.joinRoom(id).assertOk();
            for (int level = 99; level > 75; level--) {
                setLevel(member, id, member, level);
            }
        }
        return chainIds;
    }

    private void linkRooms(List<String> chainIds) {
        // In this order, the last tombstone joins two chains of equal length.
        for (int index : IntStream.range(1, chainIds.size())
                .boxed()
                .sorted(Comparator.comparingInt(Integer::lowestOneBit))
                .toList()) {
            putState(
                    creator,
                    chainIds.get(index - 1),
                    TOMBSTONE,
                    "{'replacement_room':'%s'}".formatted(chainIds.get(index)));
        }
    }

    @Test
    void erasedCopyOfAKickIsNotRepeated() {
        federation.splitOff(north);
        admin.changeMembership(roomId, "kick", moderator.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        awaitMembership(newId, moderator, "leave");
        federation.awaitQuiescence();
        creator.changeMembership(newId, "invite", moderator.id).assertOk();
        federation.exchangeEvents();
        moderator.joinRoom(newId).assertOk();
        putState(moderator, newId, TOPIC, "{'topic':'kept'}");
        federation.exchangeEvents();
        for (ApiFixture server : List.of(west, east, north)) {
            Room room = server.getRoom(newId);
            ApiFixture.runOnLoop(() -> {
                room.getStateGraph().listEventsOfKey("m.room.member", moderator.id).stream()
                        .filter(event -> event.getMembership() == Membership.LEAVE)
                        .forEach(event -> room.eraseContent(event.getPosition(), null));
                server.restartServer();
            });
        }
        federation.awaitQuiescence();

        assertThat(readMembership(newId, moderator)).isEqualTo("join");
        assertThat(readValue(newId, TOPIC, "/topic")).isEqualTo("kept");
    }

    @Test
    void repeatedTombstoneRemovesNobodyFromAPublicReplacement() {
        putState(creator, roomId, JOIN_RULES, "{'join_rule':'public'}");
        String newId = upgradeAndMove(roomId);
        guest.joinRoom(newId).assertOk();
        putState(creator, roomId, TOMBSTONE, "{}");
        putState(creator, roomId, JOIN_RULES, "{'join_rule':'invite'}");
        creator.changeMembership(roomId, "ban", member.id).assertOk();
        putState(creator, roomId, TOMBSTONE, "{'replacement_room':'%s'}".formatted(newId));
        federation.awaitQuiescence();

        assertThat(readMembership(newId, guest)).isEqualTo("join");
        awaitMembership(newId, member, "ban");
    }

    private String readMembership(String readRoomId, User user) {
        return readValue(readRoomId, "m.room.member/" + user.id, "/membership");
    }

    private static String readReplacementId(User user, String readRoomId) {
        return user.get("/rooms/" + readRoomId + "/state/" + TOMBSTONE)
                .body()
                .path("replacement_room")
                .asString("");
    }
}
