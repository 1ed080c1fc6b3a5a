package org.dunmore.weft.server.client.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that follows Alice's removal reaches her. */
class DepartedReaderTest extends TwoServerRoom {
    @ParameterizedTest
    @ValueSource(strings = {"ban", "kick", "leave"})
    void secondRemovalRevealsNothingThatFollowsTheFirst(String firstRemoval) {
        creator.setLevel(room, bob, 50);
        healServers();
        SyncClient client = new SyncClient(alice, room);
        creator.sendText(room, "before");
        (firstRemoval.equals("leave") ? alice : creator)
                .setMembership(room, alice, firstRemoval.equals("ban") ? "ban" : "leave");
        creator.sendText(room, "secret");
        bob.setMembership(room, alice, "ban");
        healServers();
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
        assertThat(client.getTexts()).containsExactly("before");
    }

    /** The ban's server holds the join, but not the join rule for which state resolution drops it. */
    @Test
    void banRevealsNothingThatFollowsADroppedJoin() {
        TestUser dave = west.getUser("dave");
        creator.setLevel(room, bob, 50);
        healServers();
        dave.joinRoom(room);
        SyncClient client = new SyncClient(dave, room);
        TestServer westFork = west.forkServer();
        bob.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        west.pullFrom(east, room);
        dave.get(room, "/messages?dir=b").assertError(403, "M_FORBIDDEN");
        creator.sendText(room, "secret");
        westFork.getUser("creator").setMembership(room, dave, "ban");
        west.pullFrom(westFork, room);
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
        assertThat(client.getTexts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void redactionAfterABanIsServedWithoutItsReasonAndSender(boolean isState) {
        SyncClient client = new SyncClient(alice, room);
        EventId target = isState
                ? bob.setState(room, EventTypes.MEMBER, bob.id(), "{'membership':'join','displayname':'abuse'}")
                : bob.sendText(room, "abuse");
        healServers();
        creator.setMembership(room, alice, "ban");
        EventId redaction = redactWithReason(target);
        client.catchUp();

        for (String path : new String[] {"/event/" + target, "/context/" + target, "/messages?dir=b", "/state"}) {
            assertThat(alice.get(room, path).assertOk().toString())
                    .doesNotContain("abuse", "secret", redaction.toString());
        }
        assertThat(client.lastRoom.toString()).doesNotContain("abuse", "secret", redaction.toString());
        assertThat(alice.getEvent(room, target)
                        .at("/unsigned/redacted_because/sender")
                        .stringValue())
                .isEqualTo(bob.id());
        assertThat(creator.getEvent(room, target).toString()).contains("secret");
    }

    @Test
    void redactionDuringAnAbsenceIsServedWithoutItsReason() {
        creator.setState(room, EventTypes.HISTORY_VISIBILITY, "", "{'history_visibility':'joined'}");
        EventId target = alice.sendText(room, "abuse");
        alice.setMembership(room, alice, "leave");
        redactWithReason(target);
        alice.joinRoom(room);

        assertThat(alice.getEvent(room, target).toString())
                .contains("redacted_because")
                .doesNotContain("abuse", "secret");
    }

    private EventId redactWithReason(EventId target) {
        return creator.sendEvent(
                room, EventTypes.REDACTION, null, TestServer.toJson("{'redacts':'" + target + "','reason':'secret'}"));
    }

    @Test
    void concurrentKickLeavesOnlyTheOwnMessagesReadable() {
        bob.sendText(room, "own");
        carol.sendText(room, "other");
        creator.setMembership(room, bob, "leave");
        healServers();

        assertThat(bob.readTexts(room)).containsExactly("own");
    }
}
