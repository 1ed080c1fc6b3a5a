package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** A former creator, {@code admin}, who is demoted in the replacement during a split, and tries to end the upgrade. */
@Tag("slow")
class UpgradeExclusionTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";
    private static final String EXCLUSION = "org.dunmore.weft.tombstone_exclusion/";

    private final User secondUser = north.registerUser("second");
    private final User thirdUser = north.registerUser("third");
    private String oldId = "";
    private String newId = "";

    @ParameterizedTest
    @ValueSource(strings = {"12", DEFAULT_VERSION})
    void exclusionCancelsAnyNumberOfTombstones(String version) {
        excludeAdminInSplit(version);
        for (int index = 0; index < 70; index++) {
            putState(admin, oldId, TOMBSTONE, "{'body':'%d'}".formatted(index));
        }

        assertUpgradeOutlastsHeal();
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", DEFAULT_VERSION})
    void exclusionCancelsTheWithdrawalOfAUserWhoOwesTheRightToAListedUser(String version) {
        excludeAdminInSplit(version);
        promoteUser(admin, secondUser);
        promoteUser(secondUser, thirdUser);
        putState(thirdUser, oldId, TOMBSTONE, "{}");

        assertUpgradeOutlastsHeal();
    }

    @Test
    void userWhomTheUpgraderPromotesAfterAnExclusionMayWithdraw() {
        excludeAdminInSplit(DEFAULT_VERSION);
        setLevel(admin, oldId, member, 10);
        assertUpgradeOutlastsHeal();
        promoteUser(creator, secondUser);
        federation.awaitQuiescence();
        putState(secondUser, oldId, TOMBSTONE, "{}");
        federation.awaitQuiescence();

        assertThat(readValue(oldId, TOMBSTONE, "/replacement_room")).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "only its form identifies an exclusion", withExceptions = AssertionError.class)
    void exclusionInARoomWithoutAnUpgradeCanBeRedacted() {
        oldId = createRoom(DEFAULT_VERSION, 150);
        byte[] content = "{\"replacement_room\":\"%s\",\"users\":[\"@private-text:example.org\"]}"
                .formatted(oldId)
                .getBytes(UTF_8);
        ApiFixture.runOnLoop(() -> east.rooms.authorEvent(
                east.getRoom(oldId),
                new EventBody(moderator.id, UpgradeRecords.EXCLUSION_TYPE, moderator.id, content)));
        federation.awaitQuiescence();

        requestRedaction(creator, oldId, EXCLUSION + moderator.id).assertOk();
    }

    @Test
    void excludedUserCannotRedactTheExclusion() {
        excludeAdminInSplit(DEFAULT_VERSION);
        assertUpgradeOutlastsHeal();

        requestRedaction(admin, oldId, EXCLUSION + creator.id).assertError(403, "M_FORBIDDEN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", DEFAULT_VERSION})
    void exclusionCancelsTheWithdrawalOfAnAdministratorWhomAListedUserUnbans(String version) {
        upgradeOldRoom(version);
        promoteUser(creator, secondUser);
        setLevel(creator, newId, admin, 150);
        creator.changeMembership(newId, "ban", secondUser.id).assertOk();
        federation.awaitQuiescence();
        excludeAdminInSplit();
        admin.changeMembership(newId, "unban", secondUser.id).assertOk();
        federation.awaitQuiescence();
        for (String roomId : List.of(newId, oldId)) {
            admin.changeMembership(roomId, "invite", secondUser.id).assertOk();
            secondUser.joinRoom(roomId).assertOk();
        }
        putState(secondUser, oldId, TOMBSTONE, "{}");

        assertUpgradeOutlastsHeal();
    }

    @Test
    void administratorWhomTheUpgraderUnbansMayWithdraw() {
        excludeAdminInSplit(DEFAULT_VERSION);
        assertUpgradeOutlastsHeal();
        promoteUser(creator, secondUser);
        for (String action : List.of("ban", "unban", "invite")) {
            creator.changeMembership(newId, action, secondUser.id).assertOk();
            federation.awaitQuiescence();
        }
        creator.changeMembership(oldId, "invite", secondUser.id).assertOk();
        federation.exchangeEvents();
        secondUser.joinRoom(oldId).assertOk();
        secondUser.joinRoom(newId).assertOk();
        putState(secondUser, oldId, TOMBSTONE, "{}");
        federation.awaitQuiescence();

        assertThat(readValue(oldId, TOMBSTONE, "/replacement_room")).isEmpty();
    }

    /** The bytes that the event loop allocates measure its work. */
    @Test
    void workForAStateEventIsLinearInTheLevelChangesAndTombstones() {
        long smallBytes = measureStateEventBytes(100);
        long largeBytes = measureStateEventBytes(1600);

        assertThat(largeBytes).as("the bytes for 16 times the events").isLessThan(24 * smallBytes);
    }

    /** Adds {@code eventCount} level changes and as many tombstones, and returns the bytes that one more state event then takes. */
    private long measureStateEventBytes(int eventCount) {
        excludeAdminInSplit(DEFAULT_VERSION);
        promoteUser(admin, secondUser);
        ApiFixture.runOnLoop(() -> {
            Room room = north.getRoom(oldId);
            for (int index = 0; index < eventCount; index++) {
                ObjectNode levels = LevelDocument.readNumericContent(room, room.getCurrentState());
                levels.put("kick", 40 + index % 2);
                byte[] content =
                        LevelDocument.encodeChange(room, levels).toString().getBytes(UTF_8);
                north.rooms.authorEvent(room, new EventBody(admin.id, EventTypes.POWER_LEVELS, "", content));
            }
            for (int index = 0; index < eventCount; index++) {
                north.rooms.authorEvent(room, new EventBody(secondUser.id, TOMBSTONE, "", "{}".getBytes(UTF_8)));
            }
        });
        federation.healSplit();
        federation.awaitQuiescence();
        long startBytes = readAllocatedBytes();
        putState(creator, oldId, TOPIC, "{'topic':'%d'}".formatted(eventCount));
        federation.awaitQuiescence();
        return readAllocatedBytes() - startBytes;
    }

    private static long readAllocatedBytes() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        AtomicLong bytes = new AtomicLong();
        ApiFixture.runOnLoop(() -> bytes.set(threads.getCurrentThreadAllocatedBytes()));
        return bytes.get();
    }

    private void excludeAdminInSplit(String version) {
        upgradeOldRoom(version);
        excludeAdminInSplit();
    }

    private void upgradeOldRoom(String version) {
        oldId = federation.createRoom(creator, """
                {'room_version':'%s','creation_content':{'additional_creators':['@admin:c.test']},
                'power_level_content_override':{'users':{'@moderator:b.test':50},'events':{'m.room.tombstone':100}}}""".formatted(version), member, moderator, admin, secondUser, thirdUser);
        newId = upgradeAndMove(oldId);
        federation.awaitQuiescence();
    }

    private void excludeAdminInSplit() {
        federation.splitOff(north);
        setLevel(creator, newId, admin, 0);
        awaitValue(oldId, EXCLUSION + creator.id, "/users/0", admin.id);
    }

    private void promoteUser(User sender, User user) {
        setLevel(sender, newId, user, 100);
        setLevel(sender, oldId, user, 100);
    }

    /** Only an upgrade that is in force repeats a ban in the old room. */
    private void assertUpgradeOutlastsHeal() {
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readValue(oldId, TOMBSTONE, "/replacement_room")).isEqualTo(newId);
        assertThat(member.sendText(newId, "text").status()).isEqualTo(200);
        creator.changeMembership(newId, "ban", member.id).assertOk();
        awaitMembership(oldId, member, "ban");
    }
}
