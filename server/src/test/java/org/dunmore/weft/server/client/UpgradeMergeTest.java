package org.dunmore.weft.server.client;

import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.List;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restrictions that compete with other changes in the old room's merge. */
@Tag("slow")
class UpgradeMergeTest extends UpgradeFixture {
    @ParameterizedTest
    @ValueSource(strings = {"12", "org.dunmore.weft.1", DEFAULT_VERSION})
    void refusedChangeLeavesTheConcurrentOneInForce(String version) {
        String roomId = createRoom(version, 150);
        federation.splitOff(east);
        putState(moderator, roomId, TOPIC, "{'topic':'first'}");
        putState(moderator, roomId, TOPIC, "{'topic':'refused'}");
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        creator.changeMembership(roomId, "ban", member.id).assertOk();
        putState(creator, roomId, TOPIC, "{'topic':'valid'}");
        String newId = upgradeRoom(creator, roomId);
        setLevel(creator, newId, moderator, 0);
        federation.healSplit();
        awaitMembership(newId, moderator, "join");
        federation.awaitQuiescence();

        awaitMembership(newId, member, "ban");
        awaitValue(newId, TOPIC, "/topic", "valid");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", "org.dunmore.weft.1", DEFAULT_VERSION})
    void leavingTheOldRoomDoesNotEvadeAConcurrentKick(String version) {
        String roomId = createRoom(version, 150);
        federation.splitOff(east);
        moderator.changeMembership(roomId, "kick", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, member, "join");
        member.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        federation.healSplit();
        awaitMembership(newId, member, "leave");
    }

    @Test
    void kickThatVersion12DropsIsCopied() {
        String roomId = createRoom("12", 150);
        putState(creator, roomId, EventTypes.JOIN_RULES, "{'join_rule':'public'}");
        federation.splitOff(east);
        moderator.changeMembership(roomId, "kick", member.id).assertOk();
        putState(member, roomId, "m.room.member/" + member.id, "{'membership':'join','displayname':'Member'}");
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, member, "join");
        federation.healSplit();
        awaitMembership(newId, member, "leave");
    }

    @Test
    void unbanInTheReplacementLiftsOnlyTheBansThatItFollows() {
        String roomId = createRoom(DEFAULT_VERSION, 150);
        federation.isolateServers();
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        List.of("first", "second").forEach(topic -> putState(creator, roomId, TOPIC, "{'topic':'" + topic + "'}"));
        creator.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        creator.changeMembership(newId, "unban", member.id).assertOk();
        federation.healSplit();
        awaitMembership(newId, member, "ban");

        federation.awaitQuiescence();
        creator.changeMembership(newId, "unban", member.id).assertOk();
        federation.awaitQuiescence();
        awaitMembership(newId, member, "leave");
    }
}
