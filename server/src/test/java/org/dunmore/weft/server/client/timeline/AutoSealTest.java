package org.dunmore.weft.server.client.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.OriginProbe;
import org.dunmore.weft.server.client.FakeOriginProbe;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East never fetches West's events, as a server that ignores them. Each test answers the probes itself. */
class AutoSealTest extends TwoServerRoom {
    private static final int CONTRADICTION_COUNT = 4;
    private static final int UNEXPLAINED_ARRIVAL_COUNT = 60;

    private long connectionId = 1;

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

        assertTextsAfterEvasion();
    }

    @Test
    void doesNotSealForEventsThatArriveUntilTheOfferEnds() {
        creator.setMembership(room, bob, "ban");
        sendFromBob("first");
        west.advanceSeconds(7200);
        sendFromBob("second");
        settleOffer();
        west.advanceSeconds(7200);

        assertThat(west.probes).singleElement().matches(probe -> !probe.isOffering);
        assertThat(findSeal()).isNull();
    }

    @Test
    void doesNotSealADemotedUserWhoMayStillPost() {
        creator.setLevel(room, bob, 50);
        healServers();
        creator.setLevel(room, bob, 0);
        sendFromBob("permitted");

        assertThat(west.probes).isEmpty();
    }

    @Test
    void doesNotSealAUserWhoWasPromotedDuringTheOffer() {
        creator.setLevel(room, bob, -1);
        evadeUntilLastOffer();
        creator.setLevel(room, bob, 0);
        settleOffer();

        assertThat(findSeal()).isNull();
    }

    @Test
    void doesNotRepeatASealThatAModeratorLifted() {
        creator.setMembership(room, bob, "ban");
        evadeUntilSealed();
        creator.setSeal(room, "user:" + bob.id(), false);
        sendFromBob("permitted");

        assertThat(west.probes).singleElement().matches(probe -> !probe.isOffering);
        assertTextsAfterEvasion("permitted");
    }

    @Test
    void banAfterASealDoesNotRevealVoidMessages() {
        creator.setLevel(room, bob, -1);
        evadeUntilSealed();
        creator.setMembership(room, bob, "ban");
        sendFromBob("void");

        assertThat(west.probes).singleElement().matches(probe -> !probe.isOffering);
        assertTextsAfterEvasion();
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

        assertTextsAfterEvasion("returned");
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

    /** The concurrent event of the lower rank or the later time is replayed last. */
    @ParameterizedTest
    @ValueSource(strings = {"kick", "demotion"})
    void sealsAUserWhoIgnoresAnOverriddenChange(String change) {
        creator.setLevel(room, carol, 100);
        healServers();
        east.wallMillis += 60_000;
        if (change.equals("kick")) {
            creator.setMembership(room, bob, "leave");
            bob.setState(room, EventTypes.MEMBER, bob.id(), "{'membership':'join','displayname':'Robert'}");
        } else {
            String levels = "{'users':{'" + carol.id() + "':100,'%s':%d}}";
            creator.setState(room, EventTypes.POWER_LEVELS, "", levels.formatted(bob.id(), -1));
            carol.setState(room, EventTypes.POWER_LEVELS, "", levels.formatted(alice.id(), 10));
        }
        west.pullFrom(east, room);
        assertThat(west.getRoom(room).getCurrentState().computeDigest())
                .isEqualTo(east.getRoom(room).getCurrentState().computeDigest());
        evadeUntilSealed();
        sendFromBob("void");

        assertTextsAfterEvasion();
    }

    @Test
    void finalSealStaysAfterTheServerSettles() {
        creator.setMembership(room, bob, "ban");
        evadeUntilSealed();
        sendFromBob("void");
        west.restartServer(west.copyStore());
        west.advanceSeconds(600);

        assertThat(west.probes).noneMatch(probe -> probe.isOffering);
        assertTextsAfterEvasion();
    }

    /** A restore ends the connection. */
    @Test
    void doesNotSealForEventsBetweenSettlementsOnDifferentConnections() {
        creator.setMembership(room, bob, "ban");
        for (; connectionId < 5 * CONTRADICTION_COUNT; connectionId++) {
            sendFromBob("restored");
            settleOffer();
        }

        assertThat(findSeal()).isNull();
    }

    /** A third server returns what the settled server has lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotSealForABacklogAfterASettlement(boolean hasLargeEvents) {
        creator.setMembership(room, bob, "ban");
        sendFromBob("concurrent");
        west.probes.getLast().isBacklogPending = true;
        for (int pack = 0; pack < 2 * UNEXPLAINED_ARRIVAL_COUNT; pack++) {
            settleOffer();
            for (int index = 0; index < (hasLargeEvents ? 1 : 64); index++) {
                bob.sendText(room, "x".repeat(hasLargeEvents ? 20_000 : 1));
            }
            west.pullFrom(east, room);
            west.advanceSeconds(10);
        }

        assertThat(findSeal()).isNull();
    }

    @Test
    void doesNotSealWithoutAConnection() {
        creator.setMembership(room, bob, "ban");
        sendFromBob("concurrent");
        west.probes.getLast().isConnected = false;
        sendUnexplainedEvents(2 * UNEXPLAINED_ARRIVAL_COUNT);

        assertThat(findSeal()).isNull();
    }

    @Test
    void doesNotSealWhileTheServerReceivesEventsThatPrecedeTheChange() {
        creator.setMembership(room, bob, "ban");
        for (int eventCount = 1; eventCount < 5; eventCount++) {
            sendUnexplainedEvents(UNEXPLAINED_ARRIVAL_COUNT - 1);
            west.probes.getLast().holdings =
                    new OriginProbe.Holdings(connectionId, east.getRoom(room).getTipIds(), eventCount);
        }

        assertThat(findSeal()).isNull();
    }

    @Test
    void provisionalSealIsLiftedOnceWhenTheServerSettles() {
        creator.setMembership(room, bob, "ban");
        sendUnexplainedEvents(UNEXPLAINED_ARRIVAL_COUNT);
        sendFromBob("delayed");
        west.advanceSeconds(600);
        assertThat(alice.readTexts(room)).doesNotContain("delayed");
        settleOffer();
        west.advanceSeconds(31);
        assertThat(alice.readTexts(room)).contains("delayed");

        sendUnexplainedEvents(UNEXPLAINED_ARRIVAL_COUNT);
        sendFromBob("void");
        settleOffer();
        west.advanceSeconds(600);
        assertThat(alice.readTexts(room)).doesNotContain("void");
    }

    /** The content is that of a seal that d310361 wrote after a timeout. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storedSealIsLiftedAfterAStartOnlyIfItIsAutomatic(boolean isAutomatic) {
        creator.setMembership(room, bob, "ban");
        EventId ban = west.getRoom(room).getTipIds().getFirst();
        creator.setState(
                room,
                EventTypes.SEAL,
                "user:" + bob.id(),
                "{'sealed':true,'automatic':" + isAutomatic + ",'ignored_event':'" + ban + "'}");
        bob.sendText(room, "backlog");
        healServers();
        west.restartServer(west.copyStore());
        west.advanceSeconds(600);
        assertThat(alice.readTexts(room)).isEmpty();
        if (isAutomatic) {
            settleOffer();
        }
        west.advanceSeconds(31);
        healServers();

        assertThat(alice.readTexts(room)).isEqualTo(isAutomatic ? List.of("backlog") : List.of());
        assertOneHistory();
    }

    private void sendUnexplainedEvents(int count) {
        for (int index = 0; index < count; index++) {
            sendFromBob("unexplained");
            west.advanceSeconds(9);
        }
    }

    private void evadeUntilLastOffer() {
        sendFromBob("concurrent");
        for (int index = 0; index < CONTRADICTION_COUNT; index++) {
            settleOffer();
            sendFromBob("evasion");
        }
        assertThat(findSeal()).isNull();
    }

    private void evadeUntilSealed() {
        evadeUntilLastOffer();
        settleOffer();
        assertThat(findSeal()).isNotNull();
    }

    private void assertTextsAfterEvasion(String... texts) {
        List<String> expectedTexts = new ArrayList<>(List.of("concurrent"));
        expectedTexts.addAll(Collections.nCopies(CONTRADICTION_COUNT, "evasion"));
        expectedTexts.addAll(List.of(texts));
        assertThat(alice.readTexts(room)).isEqualTo(expectedTexts);
    }

    private @Nullable StateEvent findSeal() {
        return west.getRoom(room).getCurrentState().get(EventTypes.SEAL, "user:" + bob.id());
    }

    /** Answers that East holds the same events as West. */
    private void settleOffer() {
        FakeOriginProbe probe = west.probes.getLast();
        assertThat(probe.isOffering).isTrue();
        probe.holdings =
                new OriginProbe.Holdings(connectionId, west.getRoom(room).getTipIds(), 0);
        west.advanceSeconds(1);
    }

    private void sendFromBob(String text) {
        bob.sendText(room, text);
        west.pullFrom(east, room);
        west.advanceSeconds(1);
    }
}
