package org.dunmore.weft.server.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

/** The mentions that become unread highlights only after their arrival. */
class DelayedMentionPushTest extends PushGatewayFixture {
    @Test
    void mentionBetweenAnInviteAndItsAcceptanceIsPushed() throws InterruptedException {
        setPusher();
        amal.post("/rooms/" + roomId + "/invite", "{'user_id':'@bo:a.test'}").assertOk();
        String eventId = sendMention(amal, "early");
        ApiFixture.awaitScheduledTasks(500);

        bo.joinRoom(roomId).assertOk();

        assertThat(listPushesUntilNextMention()).contains(eventId);
    }

    @Test
    void mentionThatAnUnsealShowsIsPushed() throws InterruptedException {
        User carol = server.registerUser("carol");
        carol.joinRoom(roomId).assertOk();
        bo.joinRoom(roomId).assertOk();
        setPusher();
        String sealPath = "/rooms/" + roomId + "/state/org.dunmore.weft.seal/user:@carol:a.test";
        amal.put(sealPath, "{'sealed':true}").assertOk();
        String eventId = sendMention(carol, "hidden");
        ApiFixture.awaitScheduledTasks(500);

        amal.put(sealPath, "{'sealed':false}").assertOk();

        assertThat(listPushesUntilNextMention()).contains(eventId);
    }

    @Test
    void unsealAfterARestartPushesTheMentionOnce() throws InterruptedException {
        User carol = server.registerUser("carol");
        carol.joinRoom(roomId).assertOk();
        bo.joinRoom(roomId).assertOk();
        setPusher();
        String sealPath = "/rooms/" + roomId + "/state/org.dunmore.weft.seal/user:@carol:a.test";
        amal.put(sealPath, "{'sealed':true}").assertOk();
        String eventId = sendMention(carol, "hidden");
        ApiFixture.awaitScheduledTasks(500);
        ApiFixture.runOnLoop(server::restartServer);

        amal.put(sealPath, "{'sealed':false}").assertOk();
        ApiFixture.awaitScheduledTasks(500);
        amal.put("/rooms/" + roomId + "/state/m.room.topic/", "{'topic':'x'}").assertOk();

        assertThat(listPushesUntilNextMention()).containsOnlyOnce(eventId);
    }

    /** Sends a further mention, and returns the IDs of the events that are pushed up to it. */
    private List<String> listPushesUntilNextMention() throws InterruptedException {
        ApiFixture.awaitScheduledTasks(500);
        String lastId = sendMention(amal, "last");
        List<String> eventIds = new ArrayList<>();
        while (!eventIds.contains(lastId)) {
            eventIds.add(requireNonNull(pushedEventIds.poll(30, TimeUnit.SECONDS), "no push within 30 s"));
        }
        return eventIds;
    }
}
