package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

/** A camp resolves an alias of a hospital that answers no query. */
class UnreachableAliasTest {
    private static final String ALIAS = "#water:hospital.test";

    private final FakeFederation federation = new FakeFederation();
    private final ApiFixture hospital = federation.addServer("hospital.test");
    private final ApiFixture camp = federation.addServer("camp.test");
    private final User doctor = hospital.registerUser("doctor");
    private final User member = camp.registerUser("member");
    private final User newcomer = camp.registerUser("newcomer");

    @Test
    void aliasThatItsServerAddedLeadsToItsRoomAndFollowsAnUpgrade() {
        createClaimingRoom();
        String roomId = createAliasedRoom(member);
        assertThat(newcomer.joinRoom(ALIAS).getString("room_id")).isEqualTo(roomId);

        String newId = doctor.post("/rooms/" + roomId + "/upgrade", "{'new_version':'12'}")
                .getString("replacement_room");
        federation.awaitAssertions(
                () -> assertThat(member.get("/directory/room/" + ALIAS).getString("room_id"))
                        .isEqualTo(newId));
    }

    @Test
    void lastAnswerDecidesAlsoAfterARestart() {
        String roomId = createClaimingRoom();
        doctor.put("/directory/room/" + ALIAS, "{'room_id':'%s'}".formatted(roomId))
                .assertOk();
        runWithConnection(() -> member.joinRoom(ALIAS).assertOk());
        camp.restartServer();
        assertThat(newcomer.joinRoom(ALIAS).getString("room_id")).isEqualTo(roomId);
    }

    @Test
    void deletedAliasStaysUnresolved() {
        createAliasedRoom(member);
        doctor.delete("/directory/room/" + ALIAS, "{}").assertOk();
        runWithConnection(() -> member.joinRoom(ALIAS).assertError(404, "M_NOT_FOUND"));
        newcomer.joinRoom(ALIAS).assertError(502, "M_UNKNOWN");
    }

    @Test
    void claimCapturesNoAliasAlthoughAUserOfItsServerKeepsOrCopiesIt() {
        String roomId = createClaimingRoom();
        newcomer.joinRoom(ALIAS).assertError(502, "M_UNKNOWN");

        doctor.put("/rooms/" + roomId + "/state/m.room.canonical_alias", "{'alt_aliases':['%s']}".formatted(ALIAS))
                .assertOk();
        doctor.post("/rooms/" + roomId + "/upgrade", "{'new_version':'12'}").assertOk();
        federation.awaitAssertions(
                () -> assertThat(member.get("/joined_rooms").assertOk().get("joined_rooms"))
                        .hasSize(2));
        newcomer.joinRoom(ALIAS).assertError(502, "M_UNKNOWN");
    }

    private String createAliasedRoom(User... members) {
        return federation.createRoom(doctor, "{'preset':'public_chat','room_alias_name':'water'}", members);
    }

    private String createClaimingRoom() {
        return federation.createRoom(member, """
                {'preset':'public_chat','creation_content':{'additional_creators':['%s']},
                'initial_state':[{'type':'m.room.canonical_alias','content':{'alias':'%s'}}]}""".formatted(doctor.id, ALIAS), doctor);
    }

    private void runWithConnection(Runnable requests) {
        camp.gateway.reachablePeers.put(hospital.serverName, hospital.gateway);
        requests.run();
        camp.gateway.reachablePeers.clear();
    }
}
