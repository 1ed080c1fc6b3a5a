package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.EventFactory;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;

class ModerationTest extends TwoServerRoom {
    private static final String LABEL = "/unsigned/org.dunmore.weft.concurrent_with_ban";

    @Test
    void redactionReachesClientsAndHistory() {
        EventId target = alice.sendText(room, "secret");
        SyncClient client = new SyncClient(creator, room);
        EventId redaction = alice.redactEvent(room, target);
        client.catchUp();
        healServers();

        assertThat(client.getTexts()).containsExactly("");
        assertThat(carol.getEvent(room, target)
                        .at("/unsigned/redacted_because/event_id")
                        .stringValue())
                .isEqualTo(redaction.toString());
        assertThat(carol.getEvent(room, redaction).at("/content/redacts").stringValue())
                .isEqualTo(target.toString());
        assertOneHistory();
    }

    @Test
    void targetThatArrivesAfterItsRedactionIsServedRedacted() {
        SyncClient client = new SyncClient(alice, room);
        EventId target = bob.sendText(room, "late");
        EventId redaction = creator.redactEvent(room, target);
        alice.get(room, "/event/" + redaction).assertError(404, "M_NOT_FOUND");
        west.restartServer(west.store);
        healServers();
        client.catchUp();

        assertThat(client.getTexts()).containsExactly("");
        assertThat(alice.getEvent(room, redaction).get("redacts").stringValue()).isEqualTo(target.toString());
        assertOneHistory();
    }

    @Test
    void redactionWithoutPowerIsNeverShownEvenAfterAPromotion() {
        EventId target = alice.sendText(room, "kept");
        healServers();
        SyncClient client = new SyncClient(alice, room);
        bob.redactEvent(room, target);
        healServers();
        creator.setLevel(room, bob, 50);
        healServers();
        bob.setState(room, EventTypes.REDACTION, "", "{'redacts':'" + target + "'}");
        healServers();
        client.catchUp();

        assertThat(client.getTexts()).containsExactly("kept");
        assertThat(alice.readTexts(room)).containsExactly("kept");
        assertThat(client.timeline.toString()
                        + client.stateByKey
                        + alice.get(room, "/state").body())
                .doesNotContain(EventTypes.REDACTION);
    }

    @Test
    void demotedModeratorKeepsEarlierRedactionsAndCannotEraseMore() {
        assertLossOfPowerEndsRedactions(() -> creator.setLevel(room, bob, 0));
    }

    @Test
    void bannedModeratorKeepsEarlierRedactionsAndCannotEraseMore() {
        assertLossOfPowerEndsRedactions(() -> creator.setMembership(room, bob, "ban"));
    }

    @Test
    void leavingAfterAnIgnoredDemotionDoesNotValidateRedactions() {
        EventId target = alice.sendText(room, "kept");
        creator.setLevel(room, bob, 50);
        healServers();
        creator.setLevel(room, bob, 0);
        bob.redactEvent(room, target);
        bob.setMembership(room, bob, "leave");
        healServers();

        assertThat(alice.readTexts(room)).containsExactly("kept");
    }

    @Test
    void redactionThatGainsEffectReachesClientsAsASyntheticOne() {
        EventId target = alice.sendText(room, "text");
        creator.setState(
                room, EventTypes.POWER_LEVELS, "", "{'users':{'" + alice.id() + "':100,'" + bob.id() + "':50}}");
        healServers();
        SyncClient client = new SyncClient(creator, room);
        TestServer fork = west.forkServer();
        fork.getUser("creator").setMembership(room, alice, "ban");
        alice.setMembership(room, bob, "leave");
        bob.redactEvent(room, target);
        healServers();
        client.catchUp();
        assertThat(client.getTexts()).containsExactly("text");

        west.restartServer(west.store);
        west.pullFrom(fork, room);
        client.catchUp();
        assertThat(client.getTexts()).containsExactly("");
    }

    /** Bug table row 10: a message concurrent with a ban is visible on every server, with the same label. */
    @Test
    void messageConcurrentWithABanIsShownAndLabeledEverywhere() {
        EventId before = bob.sendText(room, "before");
        healServers();
        creator.setMembership(room, bob, "ban");
        EventId concurrent = bob.sendText(room, "concurrent");
        assertThat(carol.getEvent(room, concurrent).at(LABEL).isMissingNode()).isTrue();
        healServers();

        assertThat(carol.getEvent(room, concurrent).at(LABEL).booleanValue()).isTrue();
        assertThat(carol.getEvent(room, before).at(LABEL).isMissingNode()).isTrue();
        assertThat(alice.readTexts(room)).containsExactly("before", "concurrent");
        assertOneHistory();
    }

    @Test
    void labelIsExactBeyondTheShortAncestrySearch() {
        EventId before = bob.sendText(room, "before");
        healServers();
        EventId concurrent = bob.sendText(room, "concurrent");
        EventFactory factory = new EventFactory(room, 1);
        for (int index = 0; index < 9000; index++) {
            factory.addEvent(0, west.wallMillis, TestServer.toJson("{}"), List.of(before));
            if (index % 3000 == 2999) {
                west.importPack(room, factory.takePack());
            }
        }
        creator.setMembership(room, bob, "ban");
        east.pullFrom(west, room);

        assertThat(carol.getEvent(room, concurrent).at(LABEL).booleanValue()).isTrue();
        assertThat(carol.getEvent(room, before).at(LABEL).isMissingNode()).isTrue();
    }

    @Test
    void sealVoidsLaterMessagesAndRedactionsUntilItIsLifted() {
        EventId before = bob.sendText(room, "before");
        healServers();
        SyncClient client = new SyncClient(carol, room);
        creator.setSeal(room, "user:" + bob.id(), true);
        EventId delivered = bob.sendText(room, "delivered");
        bob.redactEvent(room, before);
        carol.sendText(room, "other");
        client.catchUp();
        healServers();
        bob.sendText(room, "after");
        bob.setState(room, EventTypes.MEMBER, bob.id(), "{'membership':'join','displayname':'spam'}");
        healServers();
        client.catchUp();

        assertThat(client.getTexts()).containsExactly("", "", "other");
        assertThat(client.timeline.toString()).doesNotContain("spam");
        client.assertStateIsCurrent();
        assertThat(alice.readTexts(room)).containsExactly("before", "other");
        alice.get(room, "/event/" + delivered).assertError(404, "M_NOT_FOUND");
        assertOneHistory();

        creator.setSeal(room, "user:" + bob.id(), false);
        assertThat(alice.readTexts(room)).containsExactly("", "delivered", "other", "after");
    }

    @Test
    void serverSealRetractsAFloodOnceAcrossARestart() {
        SyncClient client = new SyncClient(alice, room);
        TestServer moderators = west.forkServer();
        moderators.getUser("creator").setSeal(room, "server:east.test", true);
        bob.sendTexts(room, "bob", 1200);
        carol.sendTexts(room, "carol", 1200);
        west.pullFrom(east, room);
        client.catchUp();
        west.pullFrom(moderators, room);
        client.syncOnce();
        west.restartServer(west.store);
        client.catchUp();

        assertThat(client.getTexts()).hasSize(2400).containsOnly("");
        assertThat(client.timeline).filteredOn(event -> event.has("redacts")).hasSize(2400);
        assertThat(alice.readTexts(room)).isEmpty();
    }

    private void assertLossOfPowerEndsRedactions(Runnable removal) {
        EventId removed = alice.sendText(room, "removed");
        EventId kept = alice.sendText(room, "kept");
        creator.setLevel(room, bob, 50);
        healServers();
        SyncClient client = new SyncClient(alice, room);
        bob.redactEvent(room, removed);
        healServers();
        removal.run();
        creator.setLevel(room, carol, 10);
        bob.redactEvent(room, kept);
        assertThat(carol.readTexts(room)).containsExactly("", "");
        healServers();
        client.catchUp();

        assertThat(client.getTexts()).containsExactly("", "kept");
        assertThat(carol.readTexts(room)).containsExactly("", "kept");
        assertOneHistory();
    }
}
