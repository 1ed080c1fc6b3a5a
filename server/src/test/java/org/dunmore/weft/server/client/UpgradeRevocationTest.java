package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** A right that is revoked in one room of an upgrade, and used in another. */
@Tag("slow")
class UpgradeRevocationTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";
    private static final String EXCLUSION = "org.dunmore.weft.tombstone_exclusion/";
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
    void closingTheOldRoomCancelsAConcurrentJoinOfTheReplacement() {
        User stranger = west.registerUser("stranger");
        putState(creator, roomId, JOIN_RULES, "{'join_rule':'public'}");
        federation.splitOff(north);
        putState(admin, roomId, JOIN_RULES, "{'join_rule':'invite'}");
        String newId = upgradeRoom(creator, roomId);
        stranger.joinRoom(newId).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readMembership(newId, stranger)).isNotEqualTo("join");
    }

    @Test
    void banInTheOldRoomCancelsAConcurrentBanByItsTargetInTheReplacement() {
        federation.splitOff(north);
        admin.changeMembership(roomId, "ban", moderator.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, moderator, "join");
        moderator.changeMembership(newId, "ban", member.id).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readMembership(newId, member)).isEqualTo("join");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", DEFAULT_VERSION})
    void demotionInTheOldRoomCancelsConcurrentChangesAndWhatDependedOnThem(String version) {
        String oldId = createRoom(version, 100);
        putState(creator, oldId, JOIN_RULES, "{'join_rule':'public'}");
        federation.splitOff(north);
        setLevel(admin, oldId, moderator, 0);
        String newId = upgradeRoom(creator, oldId);
        List.of(moderator, member).forEach(user -> awaitMembership(newId, user, "join"));
        guest.joinRoom(newId).assertOk();
        putState(creator, newId, "m.room.name", "{'name':'kept'}");
        federation.exchangeEvents();
        setLevel(moderator, newId, member, 50);
        putState(moderator, newId, TOPIC, "{'topic':'canceled'}");
        federation.exchangeEvents();
        putState(member, newId, "m.room.name", "{'name':'canceled'}");
        member.changeMembership(newId, "kick", guest.id).assertOk();
        federation.healSplit();

        awaitLevel(newId, member, "");
        awaitValue(newId, TOPIC, "/topic", "original");
        awaitValue(newId, "m.room.name", "/name", "kept");
        awaitMembership(newId, guest, "join");
        federation.awaitAssertions(() -> assertThat(RandomUpgradesTest.listJoinedRooms(moderator).stream()
                        .flatMap(id -> RoomUpgradeTest.listBodies(moderator, id).stream()))
                .anyMatch(body -> body.contains("Your change of " + TOPIC + " was canceled")));
    }

    @Test
    void changeReturnsIfAThirdSideCancelsTheRevocation() {
        String newId = upgradeDuringConcurrentBans();
        putState(member, newId, TOPIC, "{'topic':'changed'}");
        federation.splitOff(north);
        awaitValue(newId, TOPIC, "/topic", "original");
        federation.healSplit();

        awaitMembership(newId, member, "join");
        awaitValue(newId, TOPIC, "/topic", "changed");
    }

    @Test
    void thresholdOfTheOldRoomCancelsAConcurrentInviteAndItsJoin() {
        federation.splitOff(north);
        setThreshold(admin, roomId, "invite", 75);
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, member, "join");
        member.changeMembership(newId, "invite", guest.id).assertOk();
        federation.exchangeEvents();
        guest.joinRoom(newId).assertOk();
        federation.healSplit();

        awaitMembership(newId, guest, "leave");
    }

    @Test
    void banThatFollowsTheUpgradeCancelsNoEarlierChange() {
        String newId = upgradeAndMove(roomId);
        putState(moderator, newId, TOPIC, "{'topic':'kept'}");
        federation.exchangeEvents();
        admin.changeMembership(roomId, "ban", moderator.id).assertOk();
        awaitMembership(newId, moderator, "ban");
        federation.awaitQuiescence();

        assertThat(readValue(newId, TOPIC, "/topic")).isEqualTo("kept");
    }

    @Test
    void upgradeOfTheReplacementWithARevokedRightIsWithdrawn() {
        setLevel(creator, roomId, moderator, 75);
        ObjectNode levels = (ObjectNode) RoomUpgradeTest.getState(creator, roomId, "m.room.power_levels");
        levels.withObjectProperty("events").put(TOMBSTONE, 75).put("m.room.power_levels", 75);
        putState(creator, roomId, "m.room.power_levels", levels.toString());
        federation.splitOff(north);
        setLevel(admin, roomId, moderator, 0);
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, moderator, "join");
        upgradeRoom(moderator, newId);
        federation.healSplit();

        awaitLevel(newId, moderator, "0");
        awaitValue(newId, TOMBSTONE, "/replacement_room", "");
        federation.awaitAssertions(() -> member.sendText(newId, "reopened").assertOk());
    }

    @ParameterizedTest
    @CsvSource({"12, false", "org.dunmore.weft.3, false", "org.dunmore.weft.3, true"})
    void revocationInTheReplacementCancelsAConcurrentWithdrawal(String version, boolean isKicked) {
        String oldId = createRoom(version, 100);
        String newId = upgradeAndMove(oldId);
        federation.splitOff(north);
        if (isKicked) {
            creator.changeMembership(newId, "kick", admin.id).assertOk();
        } else {
            setLevel(creator, newId, admin, 0);
        }
        awaitLevel(oldId, admin, "0");
        putState(admin, oldId, TOMBSTONE, "{}");
        String rivalId = upgradeRoom(admin, oldId);
        federation.healSplit();
        federation.awaitQuiescence();

        awaitValue(oldId, TOMBSTONE, "/replacement_room", newId);
        assertThat(RandomUpgradesTest.listJoinedRooms(member)).doesNotContain(rivalId);
    }

    @Test
    void levelInTheOldRoomFollowsTheReplacementUpToItsFormerValue() {
        String middleId = upgradeAndMove(roomId);
        String lastId = upgradeAndMove(middleId);
        setLevel(creator, lastId, moderator, 0);
        List.of(middleId, roomId).forEach(oldId -> awaitLevel(oldId, moderator, "0"));
        setLevel(creator, lastId, moderator, 75);
        List.of(middleId, roomId).forEach(oldId -> awaitLevel(oldId, moderator, "50"));
        federation.awaitQuiescence();

        awaitLevel(lastId, moderator, "75");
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
    void demotionOfAFormerCreatorCancelsAConcurrentWithdrawal(
            String version, boolean isRedacted, boolean upgradesAgain) {
        String oldId = createRoomWithTwoCreators(version);
        String newId = upgradeAndMove(oldId);
        federation.splitOff(north);
        setLevel(creator, newId, admin, 0);
        awaitValue(oldId, EXCLUSION + creator.id, "/users/0", admin.id);
        if (isRedacted) {
            redactState(admin, oldId, TOMBSTONE);
        } else {
            putState(admin, oldId, TOMBSTONE, "{}");
        }
        String rivalId = upgradesAgain ? upgradeRoom(admin, oldId) : "";
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readReplacementId(creator, oldId)).isEqualTo(newId);
        assertThat(RandomUpgradesTest.listJoinedRooms(member)).doesNotContain(rivalId);
        moderator.changeMembership(newId, "ban", member.id).assertOk();
        awaitMembership(oldId, member, "ban");
    }

    @Test
    void demotionThatFollowsAWithdrawalRevivesNoUpgrade() {
        String oldId = createRoomWithTwoCreators(DEFAULT_VERSION);
        String newId = upgradeAndMove(oldId);
        setLevel(creator, newId, admin, 0);
        awaitValue(oldId, EXCLUSION + creator.id, "/users/0", admin.id);
        setLevel(creator, newId, admin, 100);
        awaitValue(oldId, EXCLUSION + creator.id, "/users/0", "");
        // The creator's server can write the empty exclusion after the last exchange of awaitValue.
        federation.exchangeEvents();
        putState(admin, oldId, TOMBSTONE, "{}");
        federation.exchangeEvents();
        setLevel(creator, newId, admin, 0);
        federation.awaitQuiescence();

        assertThat(readReplacementId(creator, oldId)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "no event can demote a creator in the old room", withExceptions = AssertionError.class)
    void formerCreatorWhoIsBannedInTheReplacementModeratesNoOldRoom() {
        String oldId = createRoomWithTwoCreators(DEFAULT_VERSION);
        creator.changeMembership(upgradeAndMove(oldId), "ban", admin.id).assertOk();
        federation.awaitQuiescence();

        assertThat(admin.changeMembership(oldId, "ban", member.id).status()).isEqualTo(403);
    }

    @Test
    void demotionInTheOldRoomWithdrawsAConcurrentSubstituteInTheReplacement() {
        String oldId = createRoomWithTwoCreators(DEFAULT_VERSION);
        setLevel(creator, oldId, moderator, 100);
        federation.splitOff(north);
        setLevel(admin, oldId, moderator, 75);
        String newId = upgradeRoom(creator, oldId);
        List.of(member, moderator).forEach(user -> awaitMembership(newId, user, "join"));
        creator.post("/rooms/" + newId + "/leave", "{}").assertOk();
        federation.exchangeEvents();
        upgradeRoom(moderator, newId);
        federation.healSplit();

        federation.awaitAssertions(() -> assertThat(member.get("/rooms/" + newId + "/state/org.dunmore.weft.tombstone")
                        .assertOk())
                .isEmpty());
    }

    private String createRoomWithTwoCreators(String version) {
        return federation.createRoom(creator, """
                {'room_version':'%s','creation_content':{'additional_creators':['@admin:c.test']},
                'power_level_content_override':{'users':{'@moderator:b.test':50}}}""".formatted(version), member, moderator, admin);
    }

    @ParameterizedTest
    @ValueSource(strings = {"demotion", "kick", "threshold"})
    void revocationInTheOldRoomCancelsAConcurrentRedactionInTheReplacement(String revocation) {
        federation.splitOff(north);
        switch (revocation) {
            case "demotion" -> setLevel(admin, roomId, moderator, 0);
            case "kick" -> admin.changeMembership(roomId, "kick", moderator.id).assertOk();
            default -> setThreshold(admin, roomId, "redact", 75);
        }
        String newId = upgradeRoom(creator, roomId);
        List.of(moderator, member).forEach(user -> awaitMembership(newId, user, "join"));
        String keptId = creator.sendText(newId, "kept").getString("event_id");
        String removedId = creator.sendText(newId, "removed").getString("event_id");
        federation.exchangeEvents();
        List.of(keptId, removedId).forEach(eventId -> redactEvent(moderator, newId, eventId));
        redactEvent(creator, newId, removedId);
        federation.exchangeEvents();
        assertThat(readUnreadCount(member, newId)).isZero();
        federation.healSplit();
        federation.awaitQuiescence();

        for (User user : List.of(creator, admin)) {
            assertThat(RoomUpgradeTest.listBodies(user, newId)).contains("kept").doesNotContain("removed");
        }
        assertThat(readUnreadCount(member, newId)).isOne();
        redactEvent(admin, newId, keptId);
        assertThat(RoomUpgradeTest.listBodies(admin, newId)).doesNotContain("kept");
    }

    @Test
    void redactionIsCanceledUntilAThirdSideCancelsTheRevocation() {
        String newId = upgradeDuringConcurrentBans();
        String eventId = creator.sendText(newId, "contested").getString("event_id");
        redactEvent(member, newId, eventId);
        federation.splitOff(north);
        federation.awaitAssertions(
                () -> assertThat(RoomUpgradeTest.listBodies(creator, newId)).contains("contested"));
        federation.healSplit();

        federation.awaitAssertions(
                () -> assertThat(RoomUpgradeTest.listBodies(creator, newId)).doesNotContain("contested"));
    }

    /** Isolates the servers. The second one bans the member, and the third one bans the sender of that ban. */
    private String upgradeDuringConcurrentBans() {
        setLevel(creator, roomId, member, 50);
        setLevel(creator, roomId, moderator, 75);
        federation.isolateServers();
        admin.changeMembership(roomId, "ban", moderator.id).assertOk();
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, member, "join");
        return newId;
    }

    private static void redactEvent(User sender, String redactedRoomId, String eventId) {
        sender.put("/rooms/" + redactedRoomId + "/redact/" + eventId + "/" + eventId, "{}")
                .assertOk();
    }

    private static int readUnreadCount(User user, String readRoomId) {
        return user.get("/sync")
                .assertOk()
                .at("/rooms/join/" + readRoomId + "/unread_notifications/notification_count")
                .intValue();
    }

    @Test
    void longChainOfGrantsEvadesNoRevocation() {
        federation.splitOff(north);
        admin.changeMembership(roomId, "ban", moderator.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        List.of(moderator, member).forEach(user -> awaitMembership(newId, user, "join"));
        User partner = west.registerUser("partner");
        creator.changeMembership(newId, "invite", partner.id).assertOk();
        partner.joinRoom(newId).assertOk();
        federation.exchangeEvents();
        setLevel(moderator, newId, member, 50);
        federation.exchangeEvents();
        List<User> holders = List.of(member, partner);
        for (int index = 0; index < 40; index++) {
            User holder = holders.get(index % 2);
            setLevel(holder, newId, holders.get(1 - index % 2), 50);
            setLevel(holder, newId, holder, 0);
        }
        member.changeMembership(newId, "ban", guest.id).assertOk();
        federation.healSplit();

        awaitMembership(newId, guest, "leave");
        awaitLevel(newId, member, "");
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

    /** A background task measures the bytes that other tasks allocate between its turns, and sends a message after each of those tasks. */
    @Test
    @ExpectedToFail(
            value = "each event discards the verdicts, so the budget grows",
            withExceptions = AssertionError.class)
    void messagesInAChainWithLevelEditsLengthenNoTask() {
        List<String> chainIds = createRoomsWithLevelEdits();
        linkRooms(chainIds);
        federation.awaitQuiescence();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        AtomicLong maxBytes = new AtomicLong();
        CompletableFuture<Void> completion = new CompletableFuture<>();
        Room lastRoom = west.getRoom(chainIds.getLast());
        Runnable sender = new Runnable() {
            private long previousBytes = Long.MAX_VALUE;

            @Override
            public void run() {
                long bytes = threads.getCurrentThreadAllocatedBytes() - previousBytes;
                maxBytes.accumulateAndGet(bytes, Math::max);
                if (completion.isDone()
                        || bytes >= MAX_TASK_BYTES
                        || lastRoom.getCurrentState().getMembership(guest.id) == Membership.BAN) {
                    completion.complete(null);
                    return;
                }
                if (bytes > 10_000) {
                    west.rooms.authorEvent(
                            lastRoom, new EventBody(member.id, "m.room.message", null, "{}".getBytes(UTF_8)));
                }
                west.context.backgroundTasks().appendTask("sender", this);
                previousBytes = threads.getCurrentThreadAllocatedBytes();
            }
        };
        ApiFixture.runOnLoop(() -> {
            west.rooms.authorEvent(
                    west.getRoom(chainIds.get(chainIds.size() - 2)),
                    new EventBody(member.id, "m.room.member", guest.id, "{\"membership\":\"ban\"}".getBytes(UTF_8)));
            sender.run();
        });
        completion.orTimeout(2, TimeUnit.MINUTES).join();
        federation.awaitQuiescence();

        assertThat(maxBytes.get()).as("the bytes allocated between two turns").isLessThan(MAX_TASK_BYTES);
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
    void repeatedTombstoneCopiesTheMembersAndStateThatFollowedTheWithdrawal() {
        String oldId = federation.createRoom(creator, "{}", member);
        String newId = upgradeRoom(creator, oldId);
        awaitMembership(newId, member, "join");
        federation.awaitQuiescence();
        putState(creator, oldId, TOMBSTONE, "{}");
        setThreshold(creator, oldId, "events_default", 0);
        User newcomer = west.registerUser("newcomer");
        creator.changeMembership(oldId, "invite", newcomer.id).assertOk();
        newcomer.joinRoom(oldId).assertOk();
        creator.changeMembership(oldId, "kick", member.id).assertOk();
        putState(creator, oldId, "m.room.encryption", "{'algorithm':'m.megolm.v1.aes-sha2'}");

        putState(creator, oldId, TOMBSTONE, "{'replacement_room':'%s'}".formatted(newId));
        federation.awaitQuiescence();

        assertThat(List.of(
                        readMembership(newId, newcomer),
                        readMembership(newId, member),
                        readValue(newId, "m.room.encryption", "/algorithm")))
                .as("the newcomer, the kicked user and the encryption in the replacement")
                .containsExactly("join", "leave", "m.megolm.v1.aes-sha2");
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

    @Test
    void promotionInTheOldRoomCancelsAConcurrentBanOfThatUserInTheReplacement() {
        federation.splitOff(north);
        setLevel(admin, roomId, member, 100);
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, moderator, "join");
        moderator.changeMembership(newId, "ban", member.id).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readMembership(newId, member)).isNotEqualTo("ban");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ban", "kick"})
    void userWhoseRemovalTheReplacementRefusesIsMoved(String action) {
        String newId = removeGuestConcurrently(action, 75);

        assertThat(readMembership(newId, guest)).isEqualTo("join");
    }

    @Test
    @ExpectedToFail(value = "only the threshold's last value is read", withExceptions = AssertionError.class)
    void thresholdThatIsLoweredAgainRefusesAConcurrentBan() {
        String newId = removeGuestConcurrently("ban", 75, 50);

        assertThat(readMembership(newId, guest)).isNotEqualTo("ban");
    }

    /** Returns a replacement whose threshold for {@code action} got each of {@code levels}, while the moderator removed the guest from the old room. */
    private String removeGuestConcurrently(String action, int... levels) {
        creator.changeMembership(roomId, "invite", guest.id).assertOk();
        federation.exchangeEvents();
        guest.joinRoom(roomId).assertOk();
        federation.splitOff(east);
        moderator.changeMembership(roomId, action, guest.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        IntStream.of(levels).forEach(level -> setThreshold(creator, newId, action, level));
        federation.healSplit();
        federation.awaitQuiescence();
        return newId;
    }

    @Test
    @ExpectedToFail(
            value = "only the entries of users are repeated in the old room",
            withExceptions = AssertionError.class)
    void lowerDefaultLevelOfTheReplacementBindsInTheOldRoom() {
        setThreshold(creator, roomId, "users_default", 50);
        setThreshold(creator, upgradeAndMove(roomId), "users_default", 0);
        federation.awaitQuiescence();

        assertThat(member.put("/rooms/" + roomId + "/state/" + TOPIC, "{'topic':'changed'}")
                        .status())
                .isEqualTo(403);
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
