package org.dunmore.weft.server.moderation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.OriginProbe;
import org.dunmore.weft.server.client.FakeOriginProbe;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** East never fetches West's events, as a server that ignores them. Each test answers the probes itself. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"WEFT_1", "WEFT_2"})
@Tag("slow")
class AutoSealTest extends TwoServerRoom {
    private static final int CONTRADICTION_COUNT = 4;
    private static final int UNEXPLAINED_ARRIVAL_COUNT = 60;
    private static final String PADDED_TEXT = "x".repeat(20_000);

    private long connectionId = 1;

    AutoSealTest(RoomVersion version) {
        super(version);
    }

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
    void sealsAUserWhoPostsUnderAPromotionThatLostItsKey() {
        room = creator.createRoom(RoomVersion.WEFT_1, alice, bob, carol);
        String levels = "{'events_default':10,'users':{'%s':100,'%s':%d}}";
        creator.setState(room, EventTypes.POWER_LEVELS, "", levels.formatted(carol.id(), bob.id(), 0));
        healServers();
        carol.setState(room, EventTypes.POWER_LEVELS, "", levels.formatted(carol.id(), bob.id(), 10));
        creator.setState(room, EventTypes.POWER_LEVELS, "", levels.formatted(carol.id(), bob.id(), 0));
        evadeUntilSealed();
        sendFromBob("void");

        assertTextsAfterEvasion();
    }

    @Test
    void sealsAUserWhoPostsUnderAPromotionThatABanCanceled() {
        assertSealUnderCanceledPromotion(RoomVersion.WEFT_1);
    }

    @Test
    void sealsAUserWhoPostsUnderARegisterWriteThatABanCanceled() {
        assertSealUnderCanceledPromotion(RoomVersion.WEFT_2);
    }

    @Test
    void sealByHandBeforeTheVerdictIsNotReplaced() {
        creator.setMembership(room, bob, "ban");
        evadeUntilLastOffer();
        creator.setSeal(room, "user:" + bob.id(), true);
        StateEvent manualSeal = findSeal();
        settleOffer();
        assertThat(findSeal()).isEqualTo(manualSeal);
    }

    @Test
    void provisionalSealEndsNoConcurrentSealByHand() {
        creator.setLevel(room, carol, 50);
        healServers();
        TestServer thirdSide = east.forkServer();
        creator.setMembership(room, bob, "ban");
        thirdSide.getUser("carol").setSeal(room, "user:" + bob.id(), true);
        sendUnexplainedEvents(UNEXPLAINED_ARRIVAL_COUNT);
        assertThat(requireNonNull(findSeal()).getSender()).isEqualTo(creator.id());
        settleOffer();
        TestServer.healServers(room, west, thirdSide);
        // Without registers, the moderator's server repairs its seal.
        thirdSide.advanceSeconds(10);
        west.pullFrom(thirdSide, room);
        west.advanceSeconds(600);
        sendFromBob("void");
        assertThat(alice.readTexts(room)).doesNotContain("void");
    }

    @ParameterizedTest
    @ValueSource(strings = {"leave", "demotion"})
    void anotherUserSealsAndLiftsForAModeratorWithoutTheRight(String change) {
        creator.setLevel(room, alice, 50);
        alice.setMembership(room, bob, "ban");
        TestUser reader = west.getUser("reader");
        reader.joinRoom(room);
        if (change.equals("leave")) {
            alice.setMembership(room, alice, "leave");
        } else {
            creator.setLevel(room, alice, 0);
        }
        sendUnexplainedEvents(UNEXPLAINED_ARRIVAL_COUNT);
        sendFromBob("delayed");
        assertThat(reader.readTexts(room)).doesNotContain("delayed");
        settleOffer();
        west.advanceSeconds(31);
        assertThat(reader.readTexts(room)).contains("delayed");
    }

    @Test
    void erasedFinalSealIsNotLifted() {
        creator.setMembership(room, bob, "ban");
        evadeUntilSealed();
        sendFromBob("void");
        west.getRoom(room).eraseContent(requireNonNull(findSeal()).getPosition(), null);
        west.restartServer(west.store);
        west.advanceSeconds(1);
        west.probes.stream().filter(probe -> probe.isOffering).findAny().ifPresent(_ -> settleOffer());
        west.advanceSeconds(600);
        assertTextsAfterEvasion();
    }

    private void assertSealUnderCanceledPromotion(RoomVersion version) {
        room = creator.createRoom(version, alice, bob, carol);
        String levels = "{'events_default':10,'users':{'%s':100,'%s':%d}}";
        creator.setState(room, EventTypes.POWER_LEVELS, "", levels.formatted(carol.id(), bob.id(), 0));
        healServers();
        carol.setState(room, EventTypes.POWER_LEVELS, "", levels.formatted(carol.id(), bob.id(), 10));
        creator.setMembership(room, carol, "ban");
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

    /** In room version 12, the concurrent event of the lower rank or the later time is replayed last. */
    @ParameterizedTest
    @ValueSource(strings = {"kick", "demotion"})
    void sealsAUserWhoIgnoresAnOverriddenChange(String change) {
        room = creator.createRoom(RoomVersion.MATRIX_12, alice, bob, carol);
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
        sendFromBob("concurrent");
        for (int eventCount = 1; eventCount < 5; eventCount++) {
            sendUnexplainedEvents(UNEXPLAINED_ARRIVAL_COUNT - 1);
            answerWithoutChange(eventCount);
        }

        assertThat(findSeal()).isNull();
    }

    @Test
    void provisionalSealIsLiftedWhenTheServerSettlesAndASecondOneAfterAnHour() {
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
        west.advanceSeconds(2990);
        assertThat(alice.readTexts(room)).doesNotContain("void");
        west.advanceSeconds(11);
        assertThat(alice.readTexts(room)).contains("void");
    }

    /** East has lost events, and each further server returns a longer part of them. */
    @ParameterizedTest
    @ValueSource(ints = {6, 18})
    void doesNotSealForOneContradictionFromEachOtherServer(int holderCount) {
        joinServers(holderCount);
        creator.setMembership(room, bob, "ban");
        sendFromBob("concurrent");
        sendContradictions(holderCount);
        assertThat(findSeal()).isNull();

        sendContradictions(2);
        assertThat(findSeal()).isNotNull();
    }

    /** With 30 other servers, 20 contradictions cause a provisional seal, and 32 keep it. */
    @ParameterizedTest
    @ValueSource(ints = {30, 32})
    void sealInALargeRoomIsLiftedIfOtherServersExplainTheContradictions(int contradictionCount) {
        joinServers(30);
        creator.setMembership(room, bob, "ban");
        sendFromBob("concurrent");
        sendContradictions(20);
        assertThat(findSeal()).isNotNull();
        sendContradictions(contradictionCount - 20);
        alice.setState(room, EventTypes.MEMBER, alice.id(), "{'membership':'join','displayname':'Alice'}");
        west.advanceSeconds(31);

        assertThat(alice.readTexts(room)).hasSize(1 + (contradictionCount == 30 ? 30 : 20));
    }

    @Test
    void contradictionsOverFiveMinutesApartCauseOnlyAProvisionalSeal() {
        creator.setMembership(room, bob, "ban");
        sendFromBob("concurrent");
        for (int index = 0; index < CONTRADICTION_COUNT; index++) {
            assertThat(findSeal()).isNull();
            west.advanceSeconds(301);
            sendContradictions(1);
        }
        sendFromBob("delayed");
        assertThat(alice.readTexts(room)).doesNotContain("delayed");
        settleOffer();
        west.advanceSeconds(31);

        assertThat(alice.readTexts(room)).contains("delayed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void arrivalIsNoContradictionIfItIsBulkOrABacklogIsPending(boolean isBulk) {
        creator.setMembership(room, bob, "ban");
        sendFromBob("concurrent");
        west.probes.getLast().isBacklogPending = !isBulk;
        for (int index = 0; index < 5 * CONTRADICTION_COUNT; index++) {
            settleOffer();
            sendFromBob(isBulk ? PADDED_TEXT : "small");
        }

        assertThat(findSeal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealsAfterEightArrivalsWithoutAnAnswer(boolean isBulk) {
        creator.setMembership(room, bob, "ban");

        assertThat(measureSecondsUntilSeal(isBulk ? PADDED_TEXT : "small", 10, this::ignoreRequest))
                .isEqualTo(80);
    }

    @Test
    @ExpectedToFail(
            value = "an honest server whose link delays the request and the ping is the same input",
            withExceptions = AssertionError.class)
    void sealsAfterEightArrivalsWithoutAnAnswerOrAPong() {
        creator.setMembership(room, bob, "ban");

        assertThat(measureSecondsUntilSeal("small", 10, () -> {})).isEqualTo(80);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealsAServerThatWithholdsItsPongsAfterTenMinutes(boolean isBulk) {
        creator.setMembership(room, bob, "ban");

        assertThat(measureSecondsUntilSeal(isBulk ? PADDED_TEXT : "small", 10, () -> {}))
                .isLessThanOrEqualTo(600);
    }

    @Test
    void sealsAServerThatIsConnectedOnlyWhileItDelivers() {
        creator.setMembership(room, bob, "ban");

        assertThat(measureSecondsUntilSeal("small", 10, () -> {
                    west.probes.getLast().isConnected = false;
                    west.probes.getLast().usesShortConnections = true;
                }))
                .isEqualTo(600);
    }

    /** Bundles or other servers return lost events in many parts. */
    @Test
    void contradictionsThatOthersDeliverCauseOnlyAProvisionalSeal() {
        creator.setMembership(room, bob, "ban");
        sendFromBob("concurrent");
        west.probes.getLast().deliversEvents = false;
        sendContradictions(50);
        assertThat(alice.readTexts(room)).hasSize(1 + CONTRADICTION_COUNT);
        west.advanceSeconds(31);
        assertThat(alice.readTexts(room)).hasSize(51);

        sendContradictions(CONTRADICTION_COUNT - 1);
        assertThat(alice.readTexts(room)).hasSize(50 + CONTRADICTION_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"1, 10, 600", "20000, 10, 600", "48000, 2, 592", "1, 300, 3900"})
    void sealsAServerWhoseHeadNeverArrives(int textLength, int intervalSeconds, int expectedSeconds) {
        creator.setMembership(room, bob, "ban");

        assertThat(measureSecondsUntilSeal("x".repeat(textLength), intervalSeconds, this::answerWithMissingHead))
                .isEqualTo(expectedSeconds);
    }

    @Test
    void announcedBacklogDoesNotExplainSmallArrivals() {
        creator.setMembership(room, bob, "ban");

        assertThat(measureSecondsUntilSeal("small", 10, () -> {
                    answerWithMissingHead();
                    west.probes.getLast().isBacklogPending = true;
                }))
                .isEqualTo(600);
    }

    @Test
    void doesNotSealForAnUnannouncedBacklogWithSomeShortPacks() {
        creator.setMembership(room, bob, "ban");
        for (int pack = 0; pack < 3 * UNEXPLAINED_ARRIVAL_COUNT; pack++) {
            sendFromBob(pack % 2 == 0 ? "x".repeat(50_000) : "short");
            answerWithMissingHead();
            west.advanceSeconds(59);
        }

        assertThat(findSeal()).isNull();
    }

    @Test
    void progressBeyondTheLogAtTheFirstSuspicionExplainsNothing() {
        creator.setMembership(room, bob, "ban");
        int roomLength = west.getRoom(room).getLength();
        AtomicInteger receivedEventCount = new AtomicInteger();

        assertThat(measureSecondsUntilSeal(
                        "small", 10, () -> answerWithoutChange(receivedEventCount.incrementAndGet())))
                .isBetween(600, 620 + 10 * roomLength);
    }

    @Test
    @ExpectedToFail(
            value = "an honest backlog that takes over an hour is the same input: HonestSealFaultTest",
            withExceptions = AssertionError.class)
    void sealsAServerThatImitatesABacklogWithinAnHour() {
        creator.setMembership(room, bob, "ban");

        assertThat(measureSecondsUntilSeal("x".repeat(50_000), 15, this::answerWithMissingHead))
                .isLessThanOrEqualTo(3615);
    }

    /** The reader's last sync precedes the void messages, or follows some or all of them. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3})
    void messagesThatALiftShowsReachSyncOnce(int skippedCount) {
        creator.setMembership(room, bob, "ban");
        measureSecondsUntilSeal("shown", 10, this::ignoreRequest);
        List<String> texts = List.of("first", "second", "third");
        texts.subList(0, skippedCount).forEach(this::sendFromBob);
        String token = alice.get("/sync").body().path("next_batch").stringValue();
        texts.subList(skippedCount, texts.size()).forEach(this::sendFromBob);
        settleOffer();
        west.advanceSeconds(31);
        List<String> syncedTexts = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            JsonNode response = alice.get("/sync?since=" + token).body();
            token = response.path("next_batch").stringValue();
            response.path("rooms")
                    .path("join")
                    .path(room.toString())
                    .path("timeline")
                    .path("events")
                    .forEach(event ->
                            syncedTexts.add(event.path("content").path("body").stringValue("")));
            west.restartServer(west.copyStore());
        }

        assertThat(syncedTexts).filteredOn(text -> !text.isEmpty()).containsExactlyInAnyOrderElementsOf(texts);
    }

    /** The successor is on the sealing server or on a third one, and may rejoin only after the quiet period. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void anotherModeratorLiftsTheSealOfOneWhoLeft(boolean isOnThirdServer, boolean rejoinsLate) {
        TestServer server = isOnThirdServer ? joinServers(1).getFirst() : west;
        TestUser successor = isOnThirdServer ? server.getUser("member") : creator;
        creator.setState(
                room,
                EventTypes.POWER_LEVELS,
                "",
                "{'users':{'%s':50%s}}".formatted(alice.id(), isOnThirdServer ? ",'" + successor.id() + "':50" : ""));
        alice.setMembership(room, bob, "ban");
        sendUnexplainedEvents(UNEXPLAINED_ARRIVAL_COUNT);
        sendFromBob("delayed");
        alice.setMembership(room, alice, "leave");
        if (isOnThirdServer || rejoinsLate) {
            creator.setMembership(room, creator, "leave");
        }
        if (rejoinsLate) {
            settleOffer();
            west.advanceSeconds(600);
            creator.joinRoom(room);
        }
        if (isOnThirdServer) {
            server.pullFrom(west, room);
        }
        server.advanceSeconds(600);
        assertThat(successor.readTexts(room)).doesNotContain("delayed");
        server.probes.getLast().holdings =
                new OriginProbe.Holdings(connectionId, server.getRoom(room).getTipIds(), 0);
        server.advanceSeconds(32);

        assertThat(successor.readTexts(room)).contains("delayed");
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

    @Test
    void liftRepeatsNoMessageThatWasNeverVoidOnTheReadersServer() {
        creator.setMembership(room, bob, "ban");
        measureSecondsUntilSeal("shown", 10, this::ignoreRequest);
        sendFromBob("delayed");
        String token = carol.get("/sync").body().path("next_batch").stringValue();
        settleOffer();
        west.advanceSeconds(31);
        assertThat(alice.readTexts(room)).contains("delayed");

        east.pullFrom(west, room);
        east.advanceSeconds(2);

        assertThat(carol.get("/sync?since=" + token).body().toString()).doesNotContain("delayed");
    }

    /** A client ignores a known event ID, so only a limited timeline undoes a redaction that it has applied. */
    @Test
    void liftResetsTheTimelineOfAClientThatReceivedARedaction() {
        creator.setMembership(room, bob, "ban");
        measureSecondsUntilSeal("shown", 10, this::ignoreRequest);
        sendFromBob("delayed");
        String token = carol.get("/sync").body().path("next_batch").stringValue();
        east.pullFrom(west, room);
        east.advanceSeconds(2);
        JsonNode sealResponse = carol.get("/sync?since=" + token).body();
        boolean wasRedacted = sealResponse.toString().contains(EventTypes.REDACTION);
        settleOffer();
        west.advanceSeconds(31);
        east.pullFrom(west, room);
        east.advanceSeconds(2);

        JsonNode timeline = carol.get(
                        "/sync?since=" + sealResponse.path("next_batch").stringValue())
                .body()
                .path("rooms")
                .path("join")
                .path(room.toString())
                .path("timeline");

        assertThat(carol.readTexts(room)).contains("delayed");
        assertThat(!wasRedacted || timeline.path("limited").booleanValue(false))
                .as("no synthetic redaction, or a limited timeline after the lift")
                .isTrue();
    }

    private List<TestServer> joinServers(int count) {
        List<TestServer> servers = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            TestServer server = new TestServer("camp" + index + ".test");
            server.pullFrom(west, room);
            server.getUser("member").joinRoom(room);
            west.pullFrom(server, room);
            servers.add(server);
        }
        return servers;
    }

    private void sendContradictions(int count) {
        if (west.probes.getLast().isOffering) {
            settleOffer();
        }
        for (int index = 0; index < count; index++) {
            sendFromBob("evasion");
            settleOffer();
        }
    }

    /** Sends {@code text} and runs {@code answerAction} once in each interval, until a seal exists or for 4,000 s. */
    private int measureSecondsUntilSeal(String text, int intervalSeconds, Runnable answerAction) {
        int seconds = 0;
        for (; findSeal() == null && seconds < 4000; seconds += intervalSeconds) {
            sendFromBob(text);
            answerAction.run();
            west.advanceSeconds(intervalSeconds - 1);
        }
        return seconds;
    }

    private void answerWithoutChange(int receivedEventCount) {
        west.probes.getLast().holdings =
                new OriginProbe.Holdings(connectionId, east.getRoom(room).getTipIds(), receivedEventCount);
    }

    private void ignoreRequest() {
        west.probes.getLast().hasIgnoredRequest = true;
    }

    private void answerWithMissingHead() {
        west.probes.getLast().holdings =
                new OriginProbe.Holdings(connectionId, List.of(EventId.parse("$" + "A".repeat(43))), 0);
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
