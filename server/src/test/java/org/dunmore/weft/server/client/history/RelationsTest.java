package org.dunmore.weft.server.client.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RelationsTest extends TwoServerRoom {
    private final EventId root = alice.sendText(room, "root");

    @Test
    void bundlesThreadEditAndReferencesInEveryHistoryResponse() {
        healServers();
        sendChild(bob, "m.thread", root, "first");
        sendChild(bob, "m.replace", sendChild(bob, "m.thread", root, "second"), "second edited");
        EventId reference = sendChild(bob, "m.reference", root, "reference");
        sendChild(alice, "m.replace", root, "older edit");
        EventId edit = sendChild(alice, "m.replace", root, "edit");
        healServers();
        sendChild(bob, "m.replace", root, "edit by another user");
        sendChild(alice, "m.replace", edit, "edit of an edit");
        healServers();

        JsonNode relations = getAggregations(carol, root);
        assertThat(relations.at("/m.thread/count").intValue()).isEqualTo(2);
        assertThat(relations
                        .at("/m.thread/latest_event/unsigned/m.relations/m.replace/content/body")
                        .stringValue())
                .isEqualTo("second edited");
        assertThat(relations.at("/m.replace/event_id").stringValue()).isEqualTo(edit.toString());
        assertThat(TestUser.listIds(relations.at("/m.reference/chunk"))).containsExactly(reference.toString());
        assertThat(getAggregations(carol, edit).isMissingNode()).isTrue();
        assertThat(List.of(alice, bob, carol))
                .filteredOn(user -> getAggregations(user, root)
                        .at("/m.thread/current_user_participated")
                        .booleanValue())
                .containsExactly(alice, bob);
        for (String path : List.of("/messages?dir=b", "/context/" + root, "/threads")) {
            assertThat(carol.get(room, path).assertOk().findValues("m.relations"))
                    .as(path)
                    .contains(relations);
        }
        assertThat(carol.get("/sync").assertOk().findValues("m.relations")).contains(relations);
    }

    @Test
    void pagesChildrenInHistoryOrderOnEveryServer() {
        Random random = new Random(1);
        for (int i = 0; i < 80; i++) {
            east.wallMillis += random.nextInt(-20, 20);
            sendChild(random.nextBoolean() ? alice : bob, i % 3 == 0 ? "m.annotation" : "m.thread", root, "child " + i);
            if (i % 20 == 19) {
                healServers();
            }
        }
        List<String> expected = alice.readTexts(room).stream()
                .filter(text -> !text.equals("root"))
                .toList();
        for (TestUser user : List.of(alice, carol)) {
            assertThat(readAllPages(user, "/relations/" + root + "?limit=7&dir=f"))
                    .isEqualTo(expected);
            assertThat(readAllPages(user, "/relations/" + root + "?limit=7")).isEqualTo(expected.reversed());
        }
    }

    @Test
    void acceptsTokensOfSyncAndContext() {
        sendChild(alice, "m.thread", root, "first");
        EventId second = sendChild(alice, "m.thread", root, "second");
        String syncToken = alice.get("/sync").assertOk().get("next_batch").stringValue();
        sendChild(alice, "m.thread", root, "third");
        String contextToken = alice.get(room, "/context/" + second + "?limit=0")
                .assertOk()
                .get("end")
                .stringValue();
        for (String token : List.of(syncToken, contextToken)) {
            assertThat(readChildren("?from=" + token)).containsExactly("second", "first");
            assertThat(readChildren("?to=" + token)).containsExactly("third");
            assertThat(readChildren("?dir=f&from=" + token)).containsExactly("third");
            assertThat(readChildren("?dir=f&to=" + token)).containsExactly("first", "second");
        }
    }

    @Test
    void filtersAndRecurses() {
        EventId reply = sendChild(alice, "m.thread", root, "reply");
        sendChild(alice, "m.annotation", reply, "reaction");
        sendChild(alice, "org.example", root, "custom");
        assertThat(readChildren("")).containsExactly("custom", "reply");
        assertThat(readChildren("?recurse=true")).containsExactly("custom", "reaction", "reply");
        assertThat(readChildren("/org.example/m.room.message")).containsExactly("custom");
        assertThat(readChildren("/m.annotation")).isEmpty();
        assertThat(readChildren("/m.thread/m.reaction")).isEmpty();
        alice.redactEvent(room, reply);
        assertThat(readChildren("?recurse=true")).containsExactly("custom");
        alice.get(room, "/relations/" + root + "?dir=up").assertError(400, "M_INVALID_PARAM");
        alice.get(room, "/threads?from=nonsense").assertError(400, "M_INVALID_PARAM");
    }

    @Test
    void listsThreadsByLatestReply() {
        EventId reply = sendChild(alice, "m.thread", root, "reply");
        sendChild(creator, "m.thread", creator.sendText(room, "second root"), "reply");
        sendChild(alice, "m.thread", reply, "nested thread");
        assertThat(readAllPages(alice, "/threads?limit=1")).containsExactly("second root", "root");
        sendChild(creator, "m.thread", root, "reply");
        assertThat(readAllPages(alice, "/threads?limit=1")).containsExactly("root", "second root");
        assertThat(readAllPages(alice, "/threads?include=participated")).containsExactly("root");
    }

    @Test
    void omitsRedactedAndSealedChildren() {
        healServers();
        sendChild(alice, "m.thread", root, "kept");
        sendChild(alice, "m.replace", root, "edit");
        EventId redacted = sendChild(alice, "m.thread", root, "redacted");
        assertThat(getAggregations(alice, root).at("/m.thread/count").intValue())
                .isEqualTo(2);
        creator.redactEvent(room, redacted);
        creator.redactEvent(room, root);
        creator.setSeal(room, "user:" + bob.id(), true);
        sendChild(bob, "m.thread", root, "sealed");
        healServers();
        for (TestUser user : List.of(alice, carol)) {
            JsonNode relations = getAggregations(user, root);
            assertThat(relations.propertyNames()).containsExactly("m.thread");
            assertThat(relations.at("/m.thread/count").intValue()).isEqualTo(1);
            assertThat(readAllPages(user, "/relations/" + root + "/m.thread?limit=1"))
                    .containsExactly("kept");
        }
        creator.setSeal(room, "user:" + bob.id(), false);
        assertThat(readChildren("/m.thread")).containsExactlyInAnyOrder("kept", "sealed");
    }

    @Test
    void omitsChildrenThatTheUserMayNotSee() {
        sendChild(creator, "m.thread", root, "visible");
        alice.setMembership(room, alice, "leave");
        EventId hidden = sendChild(creator, "m.thread", root, "hidden");
        assertThat(getAggregations(alice, root)
                        .at("/m.thread/latest_event/content/body")
                        .stringValue())
                .isEqualTo("visible");
        assertThat(readChildren("")).containsExactly("visible");
        alice.get(room, "/relations/" + hidden).assertError(404, "M_NOT_FOUND");
        west.getUser("outsider").get(room, "/relations/" + root).assertError(404, "M_NOT_FOUND");
        west.getUser("outsider").get(room, "/threads").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void indexesDataThatWasStoredWithoutRelationTables() {
        sendChild(alice, "m.thread", root, "reply");
        alice.readHistory(room);
        MemoryStore store = west.copyStore();
        for (Table table : List.of(Table.RELATIONS, Table.THREAD_ROOTS)) {
            store.listKeys(table.createKey(), table.createKey(1), 100).forEach(store::delete);
        }
        west.restartServer(store);
        assertThat(readAllPages(alice, "/threads?limit=5")).containsExactly("root");
        west.restartServer(west.copyStore());
        assertThat(getAggregations(alice, root).at("/m.thread/count").intValue())
                .isEqualTo(1);
    }

    @Test
    void editsAreRemovedWithTheirOriginalUntilTheRedactionIsCanceled() {
        creator.setLevel(room, bob, 50);
        EventId edit = sendChild(alice, "m.replace", root, "edit");
        healServers();
        assertThat(carol.readTexts(room)).containsExactly("root", "edit");
        bob.redactEvent(room, root);
        assertThat(carol.readTexts(room)).doesNotContain("root", "edit");
        assertThat(carol.getEvent(room, edit).get("content")).isEmpty();

        creator.setLevel(room, bob, 0);
        healServers();
        assertThat(carol.readTexts(room)).containsExactly("root", "edit");
    }

    @Test
    void editIsVisibleOnlyToReadersOfItsOriginal() {
        creator.setState(room, EventTypes.HISTORY_VISIBILITY, "", "{'history_visibility':'joined'}");
        EventId secret = alice.sendText(room, "secret");
        TestUser guest = west.getUser("guest");
        guest.joinRoom(room);
        EventId edit = sendChild(alice, "m.replace", secret, "secret edited");
        sendChild(alice, "m.replace", alice.sendText(room, "greeting"), "greeting edited");

        assertThat(guest.readTexts(room)).containsExactly("root", "greeting", "greeting edited");
        assertThat(guest.get(room, "/event/" + edit).status()).isEqualTo(404);
        assertThat(creator.readTexts(room)).contains("secret edited");
    }

    private EventId sendChild(TestUser sender, String relationType, EventId parentId, String text) {
        String content = "{'body':'%s','m.new_content':{},'m.relates_to':{'rel_type':'%s','event_id':'%s'}}"
                .formatted(text, relationType, parentId);
        return sender.sendEvent(room, EventTypes.MESSAGE, null, TestServer.toJson(content));
    }

    private JsonNode getAggregations(TestUser user, EventId eventId) {
        return user.getEvent(room, eventId).at("/unsigned/m.relations");
    }

    private List<String> readChildren(String pathSuffix) {
        return TestUser.listTexts(
                alice.get(room, "/relations/" + root + pathSuffix).assertOk().get("chunk"));
    }

    private List<String> readAllPages(TestUser user, String path) {
        List<String> texts = new ArrayList<>();
        for (String token = ""; token != null; ) {
            JsonNode page = user.get(room, path + "&from=" + token).assertOk();
            texts.addAll(TestUser.listTexts(page.get("chunk")));
            token = page.path("next_batch").stringValue(null);
        }
        return texts;
    }

    @Test
    void pageHasTheHighestTimestampOfAnEventOutsideIt() {
        east.wallMillis += 3_600_000;
        EventId skewed = bob.sendText(room, "skewed");
        west.pullFrom(east, room);
        alice.sendText(room, "last");

        assertThat(alice.get(room, "/messages?dir=b&limit=1").body().get("org.dunmore.weft.max_timestamp"))
                .isEqualTo(alice.getEvent(room, skewed).get("origin_server_ts"));
    }
}
