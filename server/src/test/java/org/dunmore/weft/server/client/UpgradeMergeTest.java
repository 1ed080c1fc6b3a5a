package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RandomUpgradesTest.listJoinedRooms;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The writes of all rooms of an upgrade are filtered first, and then merged. */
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
    void canceledReturnOfAFormerMemberIsUndone() {
        String roomId = createRoom(DEFAULT_VERSION, 150);
        member.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        federation.splitOff(north);
        admin.changeMembership(roomId, "ban", moderator.id).assertOk();
        moderator.changeMembership(roomId, "invite", member.id).assertOk();
        federation.exchangeEvents();
        member.joinRoom(roomId).assertOk();
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, member, "join");
        federation.healSplit();
        awaitMembership(newId, member, "leave");
    }

    @Test
    void moveDoesNotKeepAUserWhoseReturnIsRefused() {
        String roomId = createRoom(DEFAULT_VERSION, 150);
        federation.splitOff(east, north);
        admin.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        east.pullFrom(north, roomId);
        moderator.changeMembership(roomId, "invite", admin.id).assertOk();
        admin.joinRoom(roomId).assertOk();
        String newId = upgradeRoom(creator, roomId);
        creator.changeMembership(newId, "kick", moderator.id).assertOk();
        federation.splitOff(east);
        awaitMembership(newId, admin, "leave");
        federation.awaitQuiescence();
        awaitMembership(newId, admin, "leave");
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
    void formerCreatorOutranksAnAdministrator() {
        String roomId = federation.createRoom(creator, """
                {'creation_content':{'additional_creators':['@moderator:b.test']},
                'power_level_content_override':{'users':{'@admin:c.test':100}}}""", moderator, admin);
        federation.splitOff(east);
        moderator.changeMembership(roomId, "ban", admin.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        awaitMembership(newId, admin, "ban");
    }

    @Test
    void changesOfASplitReachTheLastOfTwoReplacements() {
        String roomId = createRoom(DEFAULT_VERSION, 150);
        putState(creator, roomId, EventTypes.JOIN_RULES, "{'join_rule':'public'}");
        federation.splitOff(east, north);
        guest.joinRoom(roomId).assertOk();
        ObjectNode levels = (ObjectNode) getState(admin, roomId, EventTypes.POWER_LEVELS);
        putState(
                admin,
                roomId,
                EventTypes.POWER_LEVELS,
                levels.put("events_default", 50).toString());
        String middleId = upgradeRoom(creator, roomId);
        String lastId = upgradeRoom(creator, middleId);
        // The guest's own join of the middle room is concurrent with the copy of the first join.
        federation.awaitAssertions(() -> assertThat(listJoinedRooms(member)).contains(lastId));
        east.pullFrom(west, middleId);
        var historyFetcher = east.gateway.historyFetcher;
        east.gateway.historyFetcher = _ -> CompletableFuture.completedFuture(null);
        guest.joinRoom(middleId).assertOk();
        east.gateway.historyFetcher = historyFetcher;
        west.pullFrom(east, roomId);
        awaitMembership(middleId, guest, "invite");
        federation.healSplit();
        federation.awaitQuiescence();

        awaitMembership(lastId, guest, "join");
        awaitValue(lastId, EventTypes.POWER_LEVELS, "/events_default", "50");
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

    @Test
    void senderOfARefusedChangeGetsANotice() {
        String roomId = createRoom(DEFAULT_VERSION, 150);
        federation.splitOff(east);
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        setLevel(creator, newId, moderator, 0);
        federation.healSplit();
        awaitMembership(newId, moderator, "join");
        federation.awaitQuiescence();

        assertThat(listNotices(moderator)).singleElement().asString().contains("Your ban of " + member.id);
    }

    @Test
    void onlyAnOverriddenChangeGetsANotice() {
        String roomId = createRoom(DEFAULT_VERSION, 150);
        federation.splitOff(north);
        putState(admin, roomId, TOPIC, "{'topic':'overridden'}");
        putState(admin, roomId, "m.room.name", "{'name':'copied'}");
        setLevel(admin, roomId, member, 30);
        setLevel(admin, roomId, guest, 30);
        admin.changeMembership(roomId, "ban", "@outsider:a.test").assertOk();
        String newId = upgradeRoom(creator, roomId);
        putState(creator, newId, TOPIC, "{'topic':'new'}");
        setLevel(creator, newId, member, 10);
        federation.healSplit();
        awaitValue(newId, "m.room.name", "/name", "copied");
        federation.awaitQuiescence();
        putState(creator, newId, "m.room.name", "{'name':'later'}");
        setLevel(creator, newId, guest, 0);
        creator.changeMembership(newId, "unban", "@outsider:a.test").assertOk();
        federation.awaitQuiescence();

        assertThat(listNotices(admin))
                .singleElement()
                .asString()
                .contains(TOPIC, member.id + " to 30")
                .doesNotContain("m.room.name", guest.id, "outsider");
    }

    private static List<String> listNotices(ApiFixture.User user) {
        return listJoinedRooms(user).stream()
                .flatMap(id -> RoomUpgradeTest.listBodies(user, id).stream())
                .filter(body -> body.contains("\nYour "))
                .toList();
    }

    @Test
    void withdrawalOfAnEarlierUpgradeUndoesNoCopy() {
        String roomId = createRoom(DEFAULT_VERSION, 150);
        creator.changeMembership(roomId, "ban", guest.id).assertOk();
        String middleId = upgradeAndMove(roomId);
        String lastId = upgradeAndMove(middleId);
        putState(creator, roomId, "m.room.tombstone", "{}");
        creator.changeMembership(middleId, "ban", guest.id).assertOk();
        creator.changeMembership(middleId, "ban", member.id).assertOk();
        awaitMembership(lastId, member, "ban");
        federation.awaitQuiescence();

        awaitMembership(lastId, moderator, "join");
        awaitValue(lastId, TOPIC, "/topic", "original");
    }

    @Test
    void editsAfterTheUpgradeRetainNoMemoryForEachEntry() throws JMException {
        String newId = upgradeAndMove(createRoom(DEFAULT_VERSION, 150));
        ObjectNode levels = (ObjectNode) getState(creator, newId, EventTypes.POWER_LEVELS);
        levels.remove("org.dunmore.weft.revision");
        for (int level = 1; level <= 10; level++) {
            for (int index = 0; index < 1000; index++) {
                levels.withObjectProperty("users").put("@u" + index + ":d.test", level);
            }
            putState(creator, newId, EventTypes.POWER_LEVELS, levels.toString());
        }
        federation.awaitQuiescence();

        String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {new String[0]},
                        new String[] {String[].class.getName()});
        assertThat(histogram).contains(".client.room.WriteIndex");
        assertThat(Pattern.compile("(\\d+) +\\d+ +\\S+\\.client\\.room\\.\\S+")
                        .matcher(histogram)
                        .results()
                        .filter(match -> match.group().endsWith("Write"))
                        .mapToLong(match -> Long.parseLong(match.group(1)))
                        .sum())
                .as("the number of live writes")
                .isLessThan(1000);
    }

    @Test
    void copyThatAnEarlierReleaseUndoesIsRepeatedWithABasisThatItCannotHold() {
        String roomId = createRoom(DEFAULT_VERSION, 150);
        creator.changeMembership(roomId, "ban", guest.id).assertOk();
        String newId = upgradeAndMove(roomId);
        String key = "m.room.member/" + guest.id;
        JsonNode mark = getState(creator, newId, key).get("org.dunmore.weft.copy_of");
        assertThat(mark.get("basis").propertyNames()).containsExactly(roomId);

        authorCopy(newId, EventTypes.MEMBER, guest.id, "'membership':'leave'", mark);

        awaitMembership(newId, guest, "ban");
        assertThat(getState(creator, newId, key)
                        .at("/org.dunmore.weft.copy_of/basis")
                        .propertyNames())
                .anyMatch(name -> !name.startsWith("!"));
        creator.changeMembership(roomId, "unban", guest.id).assertOk();
        awaitMembership(newId, guest, "leave");
    }
}
