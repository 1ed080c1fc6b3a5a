package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A former creator, {@code admin}, who is demoted in the replacement during a split, and tries to end the upgrade. */
@Tag("slow")
class UpgradeExclusionTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";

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

    private void excludeAdminInSplit(String version) {
        oldId = federation.createRoom(creator, """
                {'room_version':'%s','creation_content':{'additional_creators':['@admin:c.test']},
                'power_level_content_override':{'users':{'@moderator:b.test':50},'events':{'m.room.tombstone':100}}}""".formatted(version), member, moderator, admin, secondUser, thirdUser);
        newId = upgradeAndMove(oldId);
        federation.awaitQuiescence();
        federation.splitOff(north);
        setLevel(creator, newId, admin, 0);
        awaitValue(oldId, "org.dunmore.weft.tombstone_exclusion/" + creator.id, "/users/0", admin.id);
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
