package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;
import org.dunmore.weft.federation.wire.Message.ErasureRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin confirms another user's redaction after the quarantine, which counts only running time. */
class QuarantineTest {
    private static final int CREATOR = 0;
    private static final int MODERATOR = 1;
    private static final int ORIGIN = 2;
    private static final List<Integer> ALL_SERVERS = List.of(CREATOR, MODERATOR, ORIGIN);
    private static final long QUARANTINE_MILLIS = 1_200_000;
    private static final long MARGIN_MILLIS = 15_000;
    private static final long MAX_RETRY_MILLIS = 300_000;

    private final Simulation simulation =
            new Simulation(1, 3).setErasureQuarantine(Duration.ofMillis(QUARANTINE_MILLIS));
    private final Fixture fixture = Fixture.createFixture(simulation, 3);
    private EventId target;

    @BeforeEach
    void sendTarget() {
        setModeratorLevel(50);
        target = fixture.sendMessage(ORIGIN);
        fixture.awaitConvergence(CREATOR, MODERATOR, ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hidesAtOnceAndErasesAfterOneQuarantine(boolean hasOriginLeft) {
        if (hasOriginLeft) {
            leaveRoom(ORIGIN);
        }
        fixture.awaitEvent(CREATOR, fixture.redactEvent(MODERATOR, target));

        Room room = fixture.getRoom(CREATOR);
        assertThat(getProcess(CREATOR).getView(room).isShownInFull(room.findPosition(target)))
                .isFalse();
        assertErasureAfter(QUARANTINE_MILLIS, 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            change_receipt | {"org.dunmore.weft.copy_of":{}} | false | false
            change_receipt | {"org.dunmore.weft.copy_of":{}} | true | false
            seal_receipt | {"org.dunmore.weft.copy_of":{}} | false | false
            redaction_cancellation | {"org.dunmore.weft.copy_of":{},"canceled":true} | false | false
            tombstone_exclusion | {"replacement_room":"ROOM","users":["@a:b"]} | false | true
            change_receipt | {"org.dunmore.weft.copy_of":{},"body":"text"} | false | true
            change_receipt | {"org.dunmore.weft.copy_of":{},"body":"text"} | true | true
            """)
    void originErasesARecordOfAnUpgradeOnlyIfItHasOtherContent(
            String typeSuffix, String content, boolean hasOriginLeft, boolean expectsErasure) {
        SimulatedUser author = fixture.getUser(ORIGIN);
        fixture.awaitEvent(
                ORIGIN,
                simulation.awaitResult(fixture.getUser(CREATOR)
                        .setPowerLevels(fixture.roomId(), Map.of(author, 50, fixture.getUser(MODERATOR), 50))));
        String json = content.replace("ROOM", fixture.roomId().toString());
        target = simulation.awaitResult(author.sendEvents(
                fixture.roomId(), List.of(author.createBody("org.dunmore.weft." + typeSuffix, "", json))));
        fixture.awaitConvergence(CREATOR, MODERATOR, ORIGIN);
        if (hasOriginLeft) {
            leaveRoom(ORIGIN);
        }
        fixture.redactEvent(MODERATOR, target);
        simulation.runFor(2 * QUARANTINE_MILLIS + MARGIN_MILLIS);

        assertThat(ALL_SERVERS).allMatch(index -> isErased(index) == expectsErasure);
        assertThat(requestProof(CREATOR, fixture, target).proof() != null).isEqualTo(expectsErasure);
    }

    @Test
    void authorsRedactionEndsTheQuarantine() {
        fixture.awaitEvent(ORIGIN, fixture.redactEvent(MODERATOR, target));

        fixture.redactEvent(ORIGIN, target);
        simulation.runFor(1000);

        assertThat(ALL_SERVERS).allMatch(this::isErased);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void operatorOfTheOriginEndsTheQuarantine(boolean hasOriginLeft) {
        fixture.awaitEvent(ORIGIN, fixture.redactEvent(MODERATOR, target));
        if (hasOriginLeft) {
            leaveRoom(ORIGIN);
        }

        simulation.checker.erasures.exemptEvent(target);
        Room room = fixture.getRoom(ORIGIN);
        getProcess(ORIGIN)
                .runTask(() ->
                        getProcess(ORIGIN).eraser.eraseForOperator(room, room.getEvent(room.findPosition(target))));
        simulation.runFor(2000);

        assertThat(ALL_SERVERS).allMatch(this::isErased);
    }

    @Test
    void timerSurvivesAPowerLossAndCountsNoDowntime() {
        fixture.redactEvent(MODERATOR, target);
        simulation.runFor(QUARANTINE_MILLIS / 2);

        fixture.getServer(ORIGIN).cutPower();
        simulation.runFor(QUARANTINE_MILLIS);
        fixture.getServer(ORIGIN).start();

        assertErasureAfter(QUARANTINE_MILLIS / 2, QUARANTINE_MILLIS / 4);
    }

    @Test
    void timerEndsOnAServerThatRestartsEveryMinute() {
        fixture.redactEvent(MODERATOR, target);

        for (long millis = 0; millis < 2 * QUARANTINE_MILLIS; millis += 60_000) {
            fixture.restartServer(ORIGIN, _ -> {});
            simulation.runFor(60_000);
        }

        assertThat(ALL_SERVERS).allMatch(this::isErased);
    }

    @ParameterizedTest
    @ValueSource(ints = {-30, 30})
    void wallClockChangesNoTimer(int offsetDays) {
        fixture.awaitEvent(ORIGIN, fixture.redactEvent(MODERATOR, target));
        simulation.runFor(3000);

        fixture.restartServer(
                ORIGIN,
                server -> server.setClockSkewMillis(Duration.ofDays(offsetDays).toMillis()));

        assertErasureAfter(QUARANTINE_MILLIS, 0);
    }

    /** The backup has most of the quarantine, and lacks the demotion that arrived in time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreRestartsTheTimer(boolean isDemoted) {
        fixture.splitNetwork(CREATOR);
        setModeratorLevel(isDemoted ? 0 : 60);
        fixture.redactEvent(MODERATOR, target);
        simulation.runFor(QUARANTINE_MILLIS - 120_000);
        SimulatedServer.Snapshot snapshot = fixture.getServer(ORIGIN).takeSnapshot();
        healNetwork(60_000);

        fixture.splitNetwork(ORIGIN);
        fixture.restartServer(ORIGIN, server -> server.restoreBackup(snapshot));
        simulation.runFor(QUARANTINE_MILLIS - 120_000);
        assertThat(isErased(ORIGIN)).isFalse();
        healNetwork(180_000);

        assertThat(ALL_SERVERS).allMatch(index -> isErased(index) != isDemoted);
    }

    /** Data format 6 stored no value for a waiting redaction, and one byte for a suppressed one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void waitingRedactionOfDataFormat6GetsAWholeQuarantine(int valueLength) {
        fixture.redactEvent(MODERATOR, target);
        simulation.runFor(QUARANTINE_MILLIS / 2);
        ServerProcess origin = getProcess(ORIGIN);
        origin.runTask(() -> {
            listKeys(Table.UNCONFIRMED_REDACTIONS).forEach(key -> origin.disk.put(key, new byte[valueLength]));
            listKeys(Table.RUNNING_TIME).forEach(origin.disk::delete);
            origin.disk.put(Table.REDACTION_SOURCES.createKey(0, 0, 9), new byte[0]);
            origin.disk.put(Table.INCOMPLETE_TRANSFERS.createKey(0), new byte[0]);
        });
        fixture.sendMessage(ORIGIN);

        fixture.restartServer(ORIGIN, _ -> {});

        assertErasureAfter(QUARANTINE_MILLIS, 0);
        assertThat(List.of(Table.REDACTION_SOURCES, Table.INCOMPLETE_TRANSFERS))
                .allMatch(table -> listKeys(table).isEmpty());
    }

    @Test
    void departedOriginAppliesItsOwnLongerQuarantine() {
        leaveRoom(ORIGIN);
        simulation.setErasureQuarantine(Duration.ZERO);
        fixture.restartServer(CREATOR, _ -> {});

        fixture.redactEvent(MODERATOR, target);

        assertErasureAfter(QUARANTINE_MILLIS, 2 * MAX_RETRY_MILLIS);
    }

    @Test
    void departedOriginTimesTheRequestOfAnEarlierRelease() {
        leaveRoom(ORIGIN);
        simulation.setErasureQuarantine(Duration.ofSeconds(2));
        fixture.restartServer(
                CREATOR,
                server -> Fixture.rewriteMessages(
                        server,
                        message -> message instanceof ErasureRequest request
                                ? new ErasureRequest(request.roomId(), request.eventId(), null, new byte[0])
                                : message));

        fixture.redactEvent(MODERATOR, target);

        assertErasureAfter(QUARANTINE_MILLIS, 2 * MAX_RETRY_MILLIS);
        assertThat(listKeys(Table.ERASURE_REQUEST_TIMERS)).isEmpty();
    }

    @Test
    void departedOriginRefusesAModeratorThatClaimsAnEndedQuarantine() {
        fixture.awaitEvent(ORIGIN, fixture.redactEvent(MODERATOR, target));
        leaveRoom(ORIGIN);

        assertThat(requestProof(MODERATOR, fixture, target).proof()).isNull();
        assertThat(isErased(ORIGIN)).isFalse();
    }

    @Test
    void departedOriginSignsForNoEventOfAnotherRoom() {
        Fixture otherRoom = new Fixture(simulation, simulation.createRoom(simulation.selectServers(ORIGIN, CREATOR)));
        leaveRoom(ORIGIN);

        assertThat(requestProof(CREATOR, otherRoom, otherRoom.sendMessage(ORIGIN))
                        .proof())
                .isNull();
    }

    @Test
    void originThatLeavesLastConfirmsByItself() {
        fixture.awaitEvent(ORIGIN, fixture.redactEvent(MODERATOR, target));
        ALL_SERVERS.forEach(this::leaveRoom);

        simulation.runFor(QUARANTINE_MILLIS + MARGIN_MILLIS);

        assertThat(ALL_SERVERS).allMatch(this::isErased);
    }

    /** Asks the origin, in the name of the first room, for a proof of {@code eventId} of {@code eventRoom}. */
    private ErasureReceipt requestProof(int requesterIndex, Fixture eventRoom, EventId eventId) {
        Room room = eventRoom.getRoom(ORIGIN);
        byte[] encodedEvent = new EventCodec().encode(room.rebuildEvent(room.getEvent(room.findPosition(eventId))));
        ErasureRequest request = new ErasureRequest(fixture.roomId(), eventId, Long.MAX_VALUE, encodedEvent);
        List<ErasureReceipt> receipts = new ArrayList<>();
        getProcess(ORIGIN)
                .runTask(() -> receipts.add(getProcess(ORIGIN)
                        .eraser
                        .answerRequest(fixture.getServer(requesterIndex).getName(), request, _ -> true)));
        return receipts.getFirst();
    }

    private void assertErasureAfter(long expectedMillis, long toleranceMillis) {
        simulation.runFor(expectedMillis - MARGIN_MILLIS);
        assertThat(ALL_SERVERS).noneMatch(this::isErased);
        simulation.runFor(2 * MARGIN_MILLIS + toleranceMillis);
        assertThat(ALL_SERVERS).allMatch(this::isErased);
    }

    private List<byte[]> listKeys(Table table) {
        return getProcess(ORIGIN).disk.listKeys(table.createKey(), table.createKey(-1), Integer.MAX_VALUE);
    }

    private void setModeratorLevel(int level) {
        simulation.awaitResult(
                fixture.getUser(CREATOR).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(MODERATOR), level)));
    }

    private void leaveRoom(int index) {
        fixture.setMembership(index, index, "leave");
        simulation.runFor(MARGIN_MILLIS);
    }

    private void healNetwork(long settleMillis) {
        fixture.getNetwork().healNetwork();
        simulation.runFor(settleMillis);
    }

    private ServerProcess getProcess(int index) {
        return fixture.getServer(index).getProcess();
    }

    private boolean isErased(int index) {
        return fixture.isErased(index, target);
    }
}
