package org.dunmore.weft.server.client.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.EventFactory;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ReadAccessTest extends TwoServerRoom {
    private final TestUser dave = west.getUser("dave");

    @ParameterizedTest
    @CsvSource({
        "shared, before invited joined",
        "unknown, before invited joined",
        "world_readable, before invited joined",
        "invited, invited joined",
        "joined, joined"
    })
    void appliesHistoryVisibility(String visibility, String expectedTexts) {
        setVisibility(visibility);
        alice.sendText(room, "before");
        creator.setMembership(room, dave, "invite");
        alice.sendText(room, "invited");
        dave.joinRoom(room);
        alice.sendText(room, "joined");
        setVisibility("shared");
        west.restartServer(west.store);

        assertThat(String.join(" ", dave.readTexts(room))).isEqualTo(expectedTexts);
        assertThat(String.join(" ", new SyncClient(dave, room).getTexts())).isEqualTo(expectedTexts);
    }

    @Test
    void nonMemberReadsOnlyWorldReadableEvents() {
        EventId hidden = alice.sendText(room, "hidden");
        creator.setMembership(room, dave, "invite");
        for (String path : List.of(
                "/messages?dir=b",
                "/state",
                "/state/m.room.create/",
                "/members",
                "/joined_members",
                "/context/" + hidden)) {
            dave.get(room, path).assertError(403, "M_FORBIDDEN");
        }
        dave.get(room, "/event/" + hidden).assertError(404, "M_NOT_FOUND");

        setVisibility("world_readable");
        alice.sendText(room, "public");
        assertThat(dave.readTexts(room)).containsExactly("public");
    }

    @Test
    void membersAtATokenOmitLaterChangesAndRevealNoHiddenOnes() {
        String token = alice.get("/sync").assertOk().get("next_batch").stringValue();
        JsonNode expected = alice.get(room, "/members").assertOk();
        setVisibility("joined");
        EventId ban = creator.setMembership(room, bob, "ban");
        dave.setMembership(room, dave, "join");
        JsonNode context = alice.get(room, "/context/" + ban + "?limit=0").assertOk();

        assertThat(alice.get(room, "/members?at=" + token).assertOk()).isEqualTo(expected);
        String pathBeforeBan = "/members?at=" + context.get("start").stringValue();
        assertThat(alice.get(room, pathBeforeBan).assertOk()).isEqualTo(expected);
        assertThat(TestUser.listIds(
                        alice.get(room, "/members?at=" + context.get("end").stringValue())
                                .assertOk()
                                .get("chunk")))
                .hasSize(expected.get("chunk").size())
                .contains(ban.toString());
        assertThat(TestUser.listIds(dave.get(room, pathBeforeBan).assertOk().get("chunk")))
                .contains(ban.toString());
        alice.get(room, "/members?at=x").assertError(400, "M_INVALID_PARAM");
    }

    @Test
    void formerMemberReadsOnlyThePastOfTheRemoval() {
        bob.sendText(room, "before");
        healServers();
        creator.setMembership(room, carol, "ban");
        creator.setState(room, "m.room.topic", "", "{'topic':'later'}");
        EventId concurrent = bob.sendText(room, "concurrent");
        healServers();

        assertThat(carol.readTexts(room)).containsExactly("before");
        carol.get(room, "/event/" + concurrent).assertError(404, "M_NOT_FOUND");
        carol.get(room, "/state/m.room.topic").assertError(404, "M_NOT_FOUND");
        carol.get(room, "/joined_members").assertError(403, "M_FORBIDDEN");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "[]",
                "{'body':'a'},'sender':'@x:y'",
                "{'body':'a'}}]}",
                "{'body':'\\ud800'}",
                "{'a':1,'a':2}"
            })
    void invalidContentIsShownEmpty(String content) {
        SyncClient client = new SyncClient(alice, room);
        EventId eventId = bob.sendEvent(room, "a\"b\\\n\u00e9", null, TestServer.toJson(content));
        healServers();
        client.catchUp();

        for (JsonNode event : List.of(alice.getEvent(room, eventId), client.timeline.getLast())) {
            assertThat(event.get("content").toString()).isEqualTo("{}");
            assertThat(event.get("type").stringValue()).isEqualTo("a\"b\\\n\u00e9");
            assertThat(event.get("sender").stringValue()).isEqualTo(bob.id());
        }
    }

    @Test
    void inertAndMergeEventsAreNeverShown() {
        SyncClient client = new SyncClient(alice, room);
        EventFactory factory = new EventFactory(room, 1);
        factory.addEvent(0, west.wallMillis, new byte[0], west.getRoom(room).getTipIds());
        west.importPack(room, factory.takePack());
        EventId ban = creator.setState(room, EventTypes.MEMBER, "@user:s0.test", "{'membership':'ban'}");
        EventId inert = factory.addEvent(0, west.wallMillis, TestServer.toJson("{'body':'inert'}"), List.of(ban));
        west.importPack(room, factory.takePack());
        west.rooms.mergeTips(west.getRoom(room));
        client.catchUp();

        assertThat(TestUser.listIds(client.timeline)).endsWith(ban.toString());
        assertThat(TestUser.listIds(alice.readHistory(room))).endsWith(ban.toString());
        alice.get(room, "/event/" + inert).assertError(404, "M_NOT_FOUND");
    }

    @Test
    void servesContext() {
        alice.sendTexts(room, "before", 3);
        EventId eventId = alice.sendText(room, "middle");
        alice.sendTexts(room, "after", 3);
        JsonNode context = alice.get(
                        room, "/context/" + eventId + "?limit=4" + TestUser.encodeFilter("{'lazy_load_members':true}"))
                .assertOk();

        assertThat(context.at("/event/room_id").stringValue()).isEqualTo(room.toString());
        assertThat(TestUser.listTexts(context.get("events_before"))).containsExactly("before2", "before1");
        assertThat(TestUser.listTexts(context.get("events_after"))).containsExactly("after0", "after1");
        assertThat(context.get("state").toString()).contains(alice.id()).doesNotContain(bob.id());
        assertThat(TestUser.listTexts(alice.readPages(room, context.get("start").stringValue(), "dir=b")))
                .containsExactly("before0");
        assertThat(TestUser.listTexts(alice.readPages(room, context.get("end").stringValue(), "dir=f")))
                .containsExactly("after2");
    }

    @Test
    void servesStateAndMembers() {
        EventId profile =
                alice.setState(room, EventTypes.MEMBER, alice.id(), "{'membership':'join','displayname':'Alice'}");
        creator.setMembership(room, bob, "ban");
        IntStream.range(0, 400).forEach(index -> west.getUser("user" + index).joinRoom(room));

        assertThat(alice.get(room, "/state/m.room.create/")
                        .assertOk()
                        .get("creator")
                        .stringValue())
                .isEqualTo(creator.id());
        assertThat(alice.get(room, "/state/m.room.power_levels")
                        .assertOk()
                        .get("users")
                        .get(creator.id())
                        .intValue())
                .isEqualTo(100);
        assertThat(alice.get(room, "/members").assertOk().get("chunk")).hasSize(404);
        assertThat(alice.get(room, "/members?not_membership=join").assertOk().get("chunk"))
                .hasSize(1);
        JsonNode joined = alice.get(room, "/joined_members").assertOk().get("joined");
        assertThat(joined).hasSize(403);
        assertThat(joined.get(alice.id()).get("display_name").stringValue()).isEqualTo("Alice");
        assertThat(alice.getEvent(room, profile)
                        .at("/unsigned/prev_content/membership")
                        .stringValue())
                .isEqualTo("join");

        alice.redactEvent(room, profile);
        assertThat(alice.get(room, "/state/m.room.member/" + alice.id())
                        .assertOk()
                        .toString())
                .isEqualTo("{\"membership\":\"join\"}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/messages?dir=x",
                "/messages?from=x",
                "/messages?to=hbAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA",
                "/messages?limit=x",
                "/messages?filter=[]",
                "/event/x",
                "/members?membership=x"
            })
    void refusesInvalidParameters(String path) {
        alice.get(room, path).assertError(400, "M_INVALID_PARAM");
    }

    private void setVisibility(String visibility) {
        creator.setState(room, EventTypes.HISTORY_VISIBILITY, "", "{'history_visibility':'" + visibility + "'}");
    }
}
