package org.dunmore.weft.server.client.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East never fetches West's events, as a server that ignores them. Each test ends the offers itself. */
class AutoSealTest extends TwoServerRoom {
    @ParameterizedTest
    @ValueSource(strings = {"ban", "kick", "demotion", "threshold"})
    void sealsAUserWhoIgnoresAChangeAfterItsOffer(String change) {
        switch (change) {
            case "ban" -> creator.setMembership(room, bob, "ban");
            case "kick" -> creator.setMembership(room, bob, "leave");
            case "demotion" -> creator.setLevel(room, bob, -1);
            default -> creator.setState(room, EventTypes.POWER_LEVELS, "", "{'events_default':10}");
        }
        evadeUntilSealed();
        sendFromBob("void");

        assertThat(alice.readTexts(room)).containsExactly("concurrent", "evasion");
    }

    @Test
    void doesNotSealForEventsThatArriveUntilTheOfferEnds() {
        creator.setMembership(room, bob, "ban");
        sendFromBob("first");
        west.advanceSeconds(7200);
        sendFromBob("second");
        endOffer(true);
        west.advanceSeconds(7200);

        assertThat(west.offers).hasSize(1);
        assertThat(findSeal()).isNull();
    }

    @Test
    void doesNotSealADemotedUserWhoMayStillPost() {
        creator.setLevel(room, bob, 50);
        healServers();
        creator.setLevel(room, bob, 0);
        sendFromBob("permitted");

        assertThat(west.offers).isEmpty();
    }

    @Test
    void doesNotSealAUserWhoWasPromotedDuringTheOffer() {
        creator.setLevel(room, bob, -1);
        sendFromBob("concurrent");
        endOffer(true);
        sendFromBob("evasion");
        creator.setLevel(room, bob, 0);
        endOffer(true);

        assertThat(findSeal()).isNull();
    }

    @Test
    void doesNotRepeatASealThatAModeratorLifted() {
        creator.setMembership(room, bob, "ban");
        evadeUntilSealed();
        creator.setSeal(room, "user:" + bob.id(), false);
        sendFromBob("permitted");

        assertThat(west.offers).hasSize(2);
        assertThat(alice.readTexts(room)).containsExactly("concurrent", "evasion", "permitted");
    }

    @Test
    void banAfterASealDoesNotRevealVoidMessages() {
        creator.setLevel(room, bob, -1);
        evadeUntilSealed();
        creator.setMembership(room, bob, "ban");
        sendFromBob("void");

        assertThat(west.offers).hasSize(2);
        assertThat(alice.readTexts(room)).containsExactly("concurrent", "evasion");
    }

    @Test
    void unbannedUserIsShownAtOnceAndTheEvasionStaysVoid() {
        creator.setMembership(room, bob, "ban");
        evadeUntilSealed();
        sendFromBob("void");
        creator.setMembership(room, bob, "leave");
        healServers();
        bob.joinRoom(room);
        sendFromBob("returned");

        assertThat(alice.readTexts(room)).containsExactly("concurrent", "evasion", "returned");
        assertOneHistory();
    }

    /** The void redaction and the later one have one sender, target and branch. */
    @Test
    void promotedUserPostsAndRedactsAgain() {
        creator.setLevel(room, bob, -1);
        EventId target = bob.sendText(room, "target");
        evadeUntilSealed();
        bob.redactEvent(room, target);
        sendFromBob("void");
        assertThat(alice.readTexts(room)).contains("target");
        creator.setLevel(room, bob, 0);
        healServers();
        bob.redactEvent(room, target);
        sendFromBob("returned");

        assertThat(alice.readTexts(room)).contains("returned").doesNotContain("target", "void");
        assertOneHistory();
    }

    @Test
    void sealSparesNothingIfItsIgnoredEventIsNotAStateEvent() {
        EventId message = alice.sendText(room, "message");
        creator.setState(
                room, EventTypes.SEAL, "user:" + bob.id(), "{'sealed':true,'ignored_event':'" + message + "'}");
        healServers();
        sendFromBob("void");

        assertThat(alice.readTexts(room)).containsExactly("message");
    }

    private void evadeUntilSealed() {
        sendFromBob("concurrent");
        endOffer(false);
        sendFromBob("evasion");
        assertThat(findSeal()).isNull();
        endOffer(false);
        assertThat(findSeal()).isNotNull();
    }

    private @Nullable StateEvent findSeal() {
        return west.getRoom(room).getCurrentState().get(EventTypes.SEAL, "user:" + bob.id());
    }

    private void endOffer(boolean confirmed) {
        assertThat(west.offers.getLast().complete(confirmed)).isTrue();
        west.advanceSeconds(1);
    }

    private void sendFromBob(String text) {
        bob.sendText(room, text);
        west.pullFrom(east, room);
        west.advanceSeconds(1);
    }
}
