package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;

/** What a sliding sync client is told of one room. */
class SlidingRoomTest extends TwoServerRoom {
    private final SlidingClient client =
            new SlidingClient(alice, "{'lists':{'all':{'timeline_limit':2,'required_state':[['*','*']]}}}");

    @Test
    void leaveIsNotLabeledWithALaterInvite() {
        client.catchUp();
        alice.setMembership(room, alice, "leave");
        creator.setMembership(room, alice, "invite");

        assertThat(client.syncRoom(room).get("membership").stringValue()).isEqualTo("leave");
    }

    @Test
    void bumpStampIsThatOfTheLastMessageBehindAnyNumberOfOtherEvents() {
        EventId messageId = creator.sendText(room, "last message");
        west.advanceSeconds(10);
        for (int index = 0; index < 130; index++) {
            creator.sendEvent(room, "m.reaction", null, TestServer.toJson("{}"));
        }
        alice.setState(room, "m.room.member", alice.id(), "{'membership':'join','displayname':'A'}");

        assertThat(client.syncRoom(room).get("bump_stamp").longValue())
                .isEqualTo(
                        alice.getEvent(room, messageId).get("origin_server_ts").longValue());
    }

    @Test
    void transactionIdIsNotEchoedBecauseNoParameterIsSticky() {
        client.body = "{'txn_id':'1','extensions':{'to_device':{'enabled':true}}}";

        assertThat(client.syncOnce().has("txn_id")).isFalse();
    }

    @Test
    void redactionOutlastsARestartBetweenTheRefusalAndTheNextRequest() {
        EventId secretId = creator.sendText(room, "secret");
        client.catchUp();
        creator.redactEvent(room, secretId);
        creator.sendTexts(room, "m", 3);
        west.restartServer(west.copyStore());
        client.startRequest(0).resultNow().assertError(400, "M_UNKNOWN_POS");
        client.position = "";
        west.restartServer(west.copyStore());

        client.catchUp();

        assertThat(client.getTexts(room)).containsExactly("", "m0", "m1", "m2");
    }
}
