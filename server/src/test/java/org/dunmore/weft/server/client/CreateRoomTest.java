package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CreateRoomTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");

    @Test
    void repeatedTransactionReturnsTheSameRoomToItsDeviceOnly() {
        String body = "{'org.dunmore.weft.transaction_id':'1'}";
        String roomId = amal.createRoom(body);
        assertThat(amal.createRoom(body)).isEqualTo(roomId);
        assertThat(amal.createRoom(body.replace('1', '2'))).isNotEqualTo(roomId);
        assertThat(server.registerUser("bo").createRoom(body)).isNotEqualTo(roomId);
    }

    @Test
    void transactionsOfDataFormat7EnterTheServerLog() {
        String body = "{'org.dunmore.weft.transaction_id':'1'}";
        List<User> users = List.of(amal, server.registerUser("bo"));
        List<String> roomIds = users.stream().map(user -> user.createRoom(body)).toList();
        amal.sendText(roomIds.getFirst(), "text").assertOk();
        ApiFixture.runOnLoop(
                () -> server.store.listKeys(Table.CREATED_ROOMS.createKey()).forEach(this::convertToDataFormat7));

        ApiFixture.runOnLoop(server::restartServer);
        ApiFixture.awaitScheduledTasks(5);
        server.awaitBackgroundTasks();

        // A wipe loses this table.
        ApiFixture.runOnLoop(
                () -> server.store.listKeys(Table.TRANSACTIONS.createKey()).forEach(server.store::delete));
        assertThat(users).map(user -> user.createRoom(body)).isEqualTo(roomIds);
    }

    private void convertToDataFormat7(byte[] creationKey) {
        ByteReader reader = new ByteReader(creationKey, 1, creationKey.length);
        reader.readTrustedString();
        ByteWriter key =
                Table.TRANSACTIONS.startKey().writeVarint(reader.readVarlong()).writeVarint(0);
        key.writeString("createRoom").writeString(reader.readTrustedString());
        server.store.put(key.toByteArray(), server.store.get(creationKey));
        server.context.store().delete(creationKey);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            org.dunmore.weft.3 | {}
            org.dunmore.weft.3 | {'invite':['@bo:new.test']}
            org.dunmore.weft.2 | {'invite':['@bo:new.test','@cy:old.test']}
            12                 | {'invite':['@cy:old.test'],'is_direct':true}
            12                 | {'room_version':'12'}
            12                 | {'creation_content':{'room_version':'12'}}
            org.dunmore.weft.3 | {'creation_content':{'room_version':'1'}}
            org.dunmore.weft.1 | {'room_version':'org.dunmore.weft.1','invite':['@cy:old.test']}
            """)
    void selectsAVersionThatTheInviteesServersSupport(String expectedVersion, String body) {
        server.gateway.peerStatuses = List.of(
                new PeerStatus("new.test", null, true, 1, -1, "", List.of(), Release.CURRENT),
                new PeerStatus("old.test", null, false, 1, -1, "", FakeGateway.VERSIONS_AFTER_12, Release.CURRENT));

        assertThat(server.getStateContent(amal.createRoom(body), "m.room.create", ""))
                .isEqualTo("{'room_version':'" + expectedVersion + "'}");
    }

    @Test
    void eventsFollowTheOrderOfTheSpecification() {
        String roomId = amal.createRoom(
                "{'visibility':'public','room_alias_name':'water','name':'Water','topic':'Wells',"
                        + "'invite':['@bo:b.test'],'is_direct':true,'initial_state':[{'type':'m.room.name','content':{'name':'Old'}}]}");
        Room room = server.getRoom(roomId);
        assertThat(IntStream.range(0, room.getLength())
                        .mapToObj(position ->
                                room.getEvent(position).getBody().type().replace("m.room.", "")))
                .containsExactly(
                        "create",
                        "member",
                        "power_levels",
                        "canonical_alias",
                        "join_rules",
                        "history_visibility",
                        "guest_access",
                        "name",
                        "name",
                        "topic",
                        "member");
        assertThat(room.getCurrentState().getJoinRule()).isEqualTo("public");
        assertThat(server.getStateContent(roomId, "m.room.name", "")).isEqualTo("{'name':'Water'}");
        assertThat(server.getStateContent(roomId, "m.room.member", "@bo:b.test"))
                .isEqualTo("{'membership':'invite','is_direct':true}");
    }

    @Test
    void initialStateReplacesThePreset() {
        String roomId = amal.createRoom(
                "{'preset':'public_chat','initial_state':[{'type':'m.room.join_rules','content':{'join_rule':'invite'}}]}");
        StateEvent joinRules = server.getRoom(roomId).getCurrentState().get("m.room.join_rules", "");
        assertThat(joinRules.getReplacedEvent()).isNull();
        server.registerUser("bo").joinRoom(roomId).assertError(403, "M_FORBIDDEN");
    }

    @Test
    void overrideIsMergedShallowlyAndMayListTheCreator() {
        String roomId = amal.createRoom(
                "{'power_level_content_override':{'events':{'x':7},'users':{'@amal:a.test':100,'@bo:b.test':50}}}");
        assertThat(server.getStateContent(roomId, "m.room.power_levels", ""))
                .contains("'users':{'@bo:b.test':50}", "'events':{'x':7}", "'ban':50");
    }

    @Test
    void trustedPresetMakesInviteesCreators() {
        String roomId = amal.createRoom("{'preset':'trusted_private_chat','invite':['@bo:b.test']}");
        assertThat(server.getRoom(roomId).getCurrentState().getPowerLevels().getUserLevel("@bo:b.test"))
                .isEqualTo(PowerLevels.INFINITE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            400 | M_UNSUPPORTED_ROOM_VERSION | {'room_version':'5'}
            400 | M_INVALID_PARAM            | {'preset':'other'}
            400 | M_INVALID_PARAM            | {'room_alias_name':'a b'}
            400 | M_INVALID_PARAM            | {'room_alias_name':'a:b'}
            400 | M_INVALID_PARAM            | {'invite':['bo']}
            400 | M_INVALID_PARAM            | {'invite':['@nobody:a.test']}
            400 | M_ROOM_IN_USE              | {'room_alias_name':'taken'}
            400 | M_BAD_ALIAS                | {'initial_state':[{'type':'m.room.canonical_alias','content':{'alias':'#taken:a.test'}}]}
            400 | M_INVALID_PARAM            | {'initial_state':[{'type':'m.room.member','state_key':'@nobody:a.test','content':{'membership':'invite'}}]}
            400 | M_BAD_JSON                 | {'name':5}
            400 | M_MISSING_PARAM            | {'initial_state':[{'type':'x'}]}
            400 | M_INVALID_ROOM_STATE       | {'room_alias_name':'new','visibility':'public','invite':['@amal:a.test']}
            400 | M_INVALID_ROOM_STATE       | {'power_level_content_override':{'ban':'high'}}
            400 | M_INVALID_ROOM_STATE       | {'power_level_content_override':{'users':{'@amal:a.test':0}}}
            400 | M_INVALID_ROOM_STATE       | {'creation_content':{'additional_creators':['bo']}}
            400 | M_INVALID_ROOM_STATE       | {'initial_state':[{'type':'m.room.create','content':{}}]}
            400 | M_INVALID_ROOM_STATE       | {'name':'x','initial_state':[{'type':'m.room.member','state_key':'@amal:a.test','content':{'membership':'leave'}}]}
            """)
    void refusedRequestWritesNothing(int expectedStatus, String expectedCode, String body) {
        amal.createRoom("{'room_alias_name':'taken'}");
        String storeBefore = server.dumpStore();
        amal.post("/createRoom", body).assertError(expectedStatus, expectedCode);
        assertThat(server.dumpStore()).isEqualTo(storeBefore);
    }

    @Test
    void oversizedTopicLeavesNoRoom() {
        amal.post("/createRoom", "{'topic':'" + "x".repeat(70_000) + "'}").assertError(413, "M_TOO_LARGE");
        assertThat(server.rooms.getRooms()).isEmpty();
    }
}
