package org.dunmore.weft.server.client.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A client that loads members lazily gets the name that each sender had at the time of an event. */
class SenderNameTest extends TwoServerRoom {
    @ParameterizedTest
    @CsvSource({"leave, b", "leave, f", "ban, b", "rename, b", "rename, f"})
    void pageHasTheJoinOfASenderWhoseMemberEventHasChanged(String change, String direction) {
        setName("Night Nurse");
        bob.sendTexts(room, "text", 5);
        changeMember(change);

        List<String> texts = new ArrayList<>();
        for (String from = ""; from != null; ) {
            JsonNode page = alice.get(
                            room,
                            "/messages?limit=2&dir=" + direction + "&from=" + from
                                    + TestUser.encodeFilter("{'lazy_load_members':true}"))
                    .assertOk();
            if (texts.addAll(TestUser.listTexts(page.get("chunk")))) {
                boolean isNameInChunk = page.get("chunk")
                        .valueStream()
                        .anyMatch(event -> getName(event).equals("Night Nurse"));
                assertThat(listNames(page.get("state")))
                        .singleElement()
                        .isIn(isNameInChunk ? List.of("", "Night Nurse") : List.of("Night Nurse"));
            }
            from = page.path("end").stringValue(null);
        }
        assertThat(texts).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"leave", "ban", "rename"})
    void syncHasTheJoinOfASenderWhoseMemberEventChangesLater(String change) {
        setName("Night Nurse");
        IntStream.range(0, 20).forEach(index -> west.getUser("user" + index).joinRoom(room));
        SyncClient client =
                new SyncClient(alice, room, TestUser.encodeFilter("{'room':{'state':{'lazy_load_members':true}}}"));
        bob.sendText(room, "text");
        changeMember(change);

        client.syncOnce();

        assertThat(listNames(client.lastRoom.at("/state/events"))).containsExactly("Night Nurse");
        client.catchUp();
        assertThat(client.stateByKey.get("m.room.member/" + bob.id()).get("content"))
                .isEqualTo(alice.get(room, "/state/m.room.member/" + bob.id()).assertOk());
    }

    @ParameterizedTest
    @CsvSource({"leave", "ban", "rename"})
    void longBacklogHasTheJoinOfASenderWhoseMemberEventChangesLater(String change) {
        // A room's first members are its heroes, which every lazy client gets.
        IntStream.range(0, 8).forEach(index -> west.getUser("admin" + index).joinRoom(room));
        setName("Night Nurse");
        creator.sendTexts(room, "earlier", 30);
        SyncClient client = createGaplessLazyClient();
        String memberKey = EventTypes.MEMBER + "/" + bob.id();
        assertThat(client.stateByKey).doesNotContainKey(memberKey);
        List<String> texts = bob.sendTexts(room, "x".repeat(1000), 1500);
        changeMember(change);

        client.syncOnce();

        assertThat(client.getTexts()).contains(texts.getFirst());
        assertThat(listNames(client.lastRoom.at("/state/events"))).containsExactly("Night Nurse");
        client.catchUp();
        client.assertStateIsCurrent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longBacklogHasTheSendersJoinBeyondOneMebibyteOfMembers(boolean leaves) {
        for (int index = 0; index < 80; index++) {
            TestUser user = west.getUser("admin" + index);
            user.joinRoom(room);
            user.setState(
                    room, EventTypes.MEMBER, user.id(), "{'membership':'join','note':'" + "x".repeat(30_000) + "'}");
        }
        setName("Night Nurse");
        creator.sendTexts(room, "earlier", 30);
        SyncClient client = createGaplessLazyClient();
        client.catchUp();
        assertThat(client.stateByKey).doesNotContainKey(EventTypes.MEMBER + "/" + bob.id());
        List<String> texts = bob.sendTexts(room, "x".repeat(1000), 1500);
        if (leaves) {
            changeMember("leave");
        }
        healServers();

        client.syncOnce();

        assertThat(client.getTexts()).contains(texts.getFirst());
        assertThat(listNames(client.lastRoom.at("/state/events"))).containsExactly("Night Nurse");
        assertThat(client.lastRoom.at("/state/events").size()).isBetween(30, 45);
        client.catchUp();
        client.assertStateIsCurrent();
    }

    private SyncClient createGaplessLazyClient() {
        return new SyncClient(
                alice,
                room,
                TestUser.encodeFilter(
                        "{'room':{'timeline':{'org.dunmore.weft.gapless':true},'state':{'lazy_load_members':true}}}"));
    }

    private void setName(String name) {
        bob.setState(room, EventTypes.MEMBER, bob.id(), "{'membership':'join','displayname':'" + name + "'}");
        healServers();
    }

    private void changeMember(String change) {
        healServers();
        switch (change) {
            case "leave" -> bob.setMembership(room, bob, change);
            case "ban" -> creator.setMembership(room, bob, change);
            default -> setName("Day Nurse");
        }
        healServers();
    }

    private List<String> listNames(JsonNode state) {
        return state.valueStream()
                .filter(event -> event.get("state_key").stringValue().equals(bob.id()))
                .map(SenderNameTest::getName)
                .toList();
    }

    private static String getName(JsonNode event) {
        return event.at("/content/displayname").stringValue("");
    }
}
