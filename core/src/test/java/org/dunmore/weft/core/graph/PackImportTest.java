package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PackImportTest {
    private final TestServer honest = new TestServer("honest.test");
    private final TestServer hostile = new TestServer("hostile.test");
    private final RoomId roomId = honest.createPublicRoom();
    private final EventBody message = TestServer.createMessage(hostile.getUserId(), "text");
    private EventId joinId;

    @BeforeEach
    void joinRoom() {
        hostile.pullFrom(honest, roomId, 10);
        hostile.joinRoom(roomId);
        honest.pullFrom(hostile, roomId, 10);
        joinId = honest.getRoom(roomId).getTipIds().getFirst();
    }

    @Test
    void laterSignatureCoversEarlierEventsOfTheChain() {
        Event first = hostile.craftEvent(roomId, 2, joinId, message);
        Event second = hostile.craftEvent(roomId, 3, first.id(), message);
        assertThat(honest.importPack(roomId, hostile.craftPack(List.of(first, second), List.of(second)))
                        .getNewCount())
                .isEqualTo(2);
        StoredEvent stored =
                honest.getRoom(roomId).getEvent(honest.getRoom(roomId).findPosition(first.id()));
        assertThat(stored.getSignature()).isNull();
        assertThat(stored.isCutPoint()).isFalse();
    }

    @Test
    void refusesEventAfterTheLastSignature() {
        Event first = hostile.craftEvent(roomId, 2, joinId, message);
        Event second = hostile.craftEvent(roomId, 3, first.id(), message);
        assertRefused(hostile.craftPack(List.of(first, second), List.of(first)), "no signature of its origin covers");
    }

    @Test
    void signatureOfAnotherOriginCoversNothing() {
        Event forged = honest.craftEvent(
                roomId,
                4,
                honest.getRoom(roomId).getEvent(2).getId(),
                TestServer.createMessage(honest.getUserId(), "x"));
        Event citing = hostile.craftEvent(roomId, 2, joinId, message, forged.id());
        assertRefused(hostile.craftPack(List.of(forged, citing), List.of(citing)), "no signature of its origin covers");
        assertRefused(hostile.craftPack(List.of(forged, citing), List.of(forged, citing)), "invalid signature");
    }

    @Test
    void refusesAlteredContentAndStillAcceptsTheOriginal() {
        Event event = hostile.craftEvent(roomId, 2, joinId, message);
        Pack pack = hostile.craftPack(List.of(event), List.of(event));
        Pack.Entry entry = pack.entries().getFirst();
        Pack.Entry altered = new Pack.Entry(
                entry.origin(),
                entry.sequence(),
                entry.references(),
                entry.timestamp(),
                TestServer.createMessage(hostile.getUserId(), "other"),
                entry.signature());
        assertRefused(new Pack(pack.externalIds(), List.of(altered), List.of()), "invalid signature");
        assertThat(honest.importPack(roomId, pack).getNewCount()).isEqualTo(1);
        assertThat(honest.importPack(roomId, pack).getNewCount()).isZero();
    }

    @Test
    void refusesSenderOfAnotherServer() {
        Event event = hostile.craftEvent(roomId, 2, joinId, TestServer.createMessage(honest.getUserId(), "x"));
        assertRefused(hostile.craftPack(List.of(event), List.of(event)), "is not a user of hostile.test");
    }

    @Test
    void refusesEventSignedForAnotherRoom() {
        Event event = hostile.craftEvent(honest.createPublicRoom(), 2, joinId, message);
        assertRefused(hostile.craftPack(List.of(event), List.of(event)), "invalid signature");
    }

    @Test
    void refusesSkippedSequenceAndForeignPrevious() {
        Event skipping = hostile.craftEvent(roomId, 3, joinId, message);
        assertRefused(hostile.craftPack(List.of(skipping), List.of(skipping)), "wrong sequence");
        Event foreign = hostile.craftEvent(roomId, 2, roomId.createEventId(), message);
        assertRefused(hostile.craftPack(List.of(foreign), List.of(foreign)), "another origin");
    }

    @Test
    void refusesEventThatOccursTwice() {
        Event event = hostile.craftEvent(roomId, 2, joinId, message);
        Pack pack = hostile.craftPack(List.of(event), List.of(event));
        assertRefused(
                new Pack(
                        pack.externalIds(),
                        List.of(pack.entries().getFirst(), pack.entries().getFirst()),
                        List.of()),
                "twice");
    }

    @Test
    void refusesWholePackIfAChainStartsUnauthorized() {
        TestServer outsider = new TestServer("outsider.test");
        Event join = outsider.craftEvent(
                roomId,
                1,
                EventId.ZERO,
                new EventBody(
                        outsider.getUserId(),
                        EventTypes.MEMBER,
                        outsider.getUserId(),
                        "{\"membership\":\"join\"}".getBytes(UTF_8)),
                joinId);
        for (EventBody body : List.of(TestServer.createMessage(outsider.getUserId(), "x"), EventBody.MERGE)) {
            Event start = outsider.craftEvent(roomId, 1, EventId.ZERO, body, joinId);
            assertRefused(
                    outsider.craftPack(List.of(join, start), List.of(join, start)),
                    "starts with an unauthorized event");
        }
        assertThat(honest.getRoom(roomId).getServers().isJoined(outsider.name)).isFalse();
        honest.importPack(roomId, outsider.craftPack(List.of(join), List.of(join)));
        assertThat(honest.getRoom(roomId).getServers().isJoined(outsider.name)).isTrue();
    }

    @Test
    void keepsUnauthorizedEventAsInertAndAcceptsTheNext() {
        Event inert = hostile.craftEvent(roomId, 2, joinId, TestServer.createMessage("@stranger:hostile.test", "x"));
        Event next = hostile.craftEvent(roomId, 3, inert.id(), message);
        honest.importPack(roomId, hostile.craftPack(List.of(inert, next), List.of(next)));
        Room room = honest.getRoom(roomId);
        assertThat(room.getEvent(room.findPosition(inert.id())).isAccepted()).isFalse();
        assertThat(room.getEvent(room.findPosition(next.id())).isAccepted()).isTrue();
    }

    @Test
    void reportsUnknownParent() {
        Event event = hostile.craftEvent(roomId, 2, joinId, message, new EventId(1, 2, 3, 4));
        assertThat(honest.startImport(roomId, hostile.craftPack(List.of(event), List.of(event)))
                        .resolveReferences())
                .isEqualTo(PackImport.Resolution.MISSING_PARENTS);
    }

    @Test
    void countsForksAndRefusesTooManyTips() {
        List<Event> forks = IntStream.range(0, Pack.MAX_FORK_TIPS + 2)
                .mapToObj(_ -> hostile.craftEvent(roomId, 2, joinId, message))
                .toList();
        assertRefused(hostile.craftPack(forks, forks), "fork tips");
        PackImport packImport = honest.startImport(roomId, hostile.craftPack(forks.subList(0, 5), forks));
        packImport.resolveReferences();
        packImport.verifyEvents();
        assertThat(packImport.countForks(hostile.name)).isEqualTo(4);
        assertThat(packImport.countForks(honest.name)).isZero();
        packImport.commitEvents();
        assertThat(packImport.getForkTipCount()).isEqualTo(4);
    }

    @Test
    void authorizesInSlicesAndYieldsToALocalStateEvent() {
        List<Event> events = new ArrayList<>();
        EventId[] heads = {joinId, joinId};
        for (int index = 0; index < 40; index++) {
            String userId = "@user" + index + ":hostile.test";
            EventBody join =
                    new EventBody(userId, EventTypes.MEMBER, userId, "{\"membership\":\"join\"}".getBytes(UTF_8));
            EventId[] parents = index >= 20 && index % 2 == 0 ? new EventId[] {heads[1]} : new EventId[0];
            events.add(hostile.craftEvent(roomId, 2 + index / 2, heads[index % 2], join, parents));
            heads[index % 2] = events.getLast().id();
        }
        Pack pack = hostile.craftPack(events, events);
        Room room = honest.getRoom(roomId);
        int length = room.getLength();
        PackImport interrupted = startAuthorizing(pack);
        assertThat(interrupted.authorizeEvents(1)).isFalse();
        honest.setState(roomId, "m.room.topic", "", "{}");
        assertThat(interrupted.isAborted()).isTrue();
        assertThat(room.getLength()).isEqualTo(length + 1);

        PackImport sliced = startAuthorizing(pack);
        while (!sliced.authorizeEvents(1)) {
            assertThat(room.getCurrentState().getMembership("@user0:hostile.test"))
                    .isEqualTo(Membership.NONE);
        }
        sliced.commitEvents();
        hostile.pullFrom(honest, roomId, 100);
        assertThat(room.getLength()).isEqualTo(length + 41);
        assertThat(room.getCurrentState().computeDigest())
                .isEqualTo(hostile.getRoom(roomId).getCurrentState().computeDigest());
    }

    private PackImport startAuthorizing(Pack pack) {
        PackImport packImport = honest.startImport(roomId, pack);
        packImport.resolveReferences();
        packImport.verifyEvents();
        return packImport;
    }

    private void assertRefused(Pack pack, String cause) {
        int length = honest.getRoom(roomId).getLength();
        assertThatThrownBy(() -> honest.importPack(roomId, pack))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining(cause);
        assertThat(honest.getRoom(roomId).getLength()).isEqualTo(length);
    }
}
