package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.state.StateEvent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a server that never had an event's content accepts in its place. */
class ErasedPackTest {
    private final TestServer origin = new TestServer("origin");
    private final TestServer receiver = new TestServer("receiver");
    private final RoomId roomId = origin.createPublicRoom();
    private final EventBody message = TestServer.createMessage(origin.getUserId(), "secret");
    private final EventBody member = createMemberBody("{\"membership\":\"join\",\"displayname\":\"secret\"}");

    @BeforeEach
    void copyRoom() {
        receiver.pullFrom(origin, roomId, 100);
    }

    @Test
    void refusesStrippedContentWithoutTheOriginsProof() {
        Event event = createEvent(Event.CURRENT_FORMAT, message);
        assertRefused(event, message.eraseContent(null), "without its origin's proof");
        ErasureProof proofOfOtherEvent = signErasure(origin.identity, createEvent(Event.CURRENT_FORMAT, member));
        ErasureProof eventSignature = new ErasureProof(signEvent(event), new byte[0]);
        for (ErasureProof proof : List.of(
                proofOfOtherEvent,
                eventSignature,
                signErasure(createIdentity("relay", 2), event),
                signErasure(createIdentity("origin", 1), event))) {
            assertRefused(event, message.eraseContent(proof), "invalid erasure proof");
        }
        importEvent(event, message.eraseContent(signErasure(createIdentity("origin", 2), event)));
    }

    @Test
    void theOriginCannotChooseTheRemnantOfAStateEvent() {
        Event event = createEvent(Event.CURRENT_FORMAT, member);
        EventBody erased = member.eraseContent(signErasure(origin.identity, event));
        assertRefused(event, replaceRemnant(erased, "{\"membership\":\"leave\"}"), "invalid signature");
        assertRefused(
                event, replaceRemnant(erased, "{\"membership\":\"join\",\"displayname\":\"x\"}"), "not a remnant");
        importEvent(event, erased);
        assertThat(receiver.getRoom(roomId).getCurrentState().get(EventTypes.MEMBER, origin.getUserId()))
                .extracting(StateEvent::getId, StateEvent::getMembership)
                .containsExactly(event.id(), Membership.JOIN);
    }

    @Test
    void aMessageOfFormatOneNeedsOnlyTheProof() {
        Event event = createEvent(Event.LEGACY_FORMAT, message);
        importEvent(event, message.eraseContent(signErasure(origin.identity, event)));
    }

    @Test
    void aStateEventOfFormatOneNeedsTheOperatorsCodeForItsRemnant() {
        Event event = createEvent(Event.LEGACY_FORMAT, member);
        assertRefused(event, member.eraseContent(signErasure(origin.identity, event)), "invalid erasure proof");
        EventBody erased = member.eraseContent(null);
        receiver.rooms.getErasureCodes().acceptCode(event.id().toString());
        assertRefused(event, erased, "without its origin's proof");
        receiver.rooms.getErasureCodes().acceptCode(ErasureCodes.createCode(event.id(), false, erased.content()));
        assertRefused(event, replaceRemnant(erased, "{\"membership\":\"leave\"}"), "without its origin's proof");
        importEvent(event, erased);
    }

    private EventBody createMemberBody(String content) {
        return new EventBody(origin.getUserId(), EventTypes.MEMBER, origin.getUserId(), content.getBytes(UTF_8));
    }

    private static EventBody replaceRemnant(EventBody body, String remnant) {
        return new EventBody(body.sender(), body.type(), body.stateKey(), remnant.getBytes(UTF_8), body.erasure());
    }

    private static ServerIdentity createIdentity(String name, int generation) {
        SigningKey key = TestServer.createKey(name + generation);
        return new ServerIdentity(TestServer.AUTHORITY.issueCertificate(name, key.getPublicKey(), generation), key);
    }

    private static ErasureProof signErasure(ServerIdentity signer, Event event) {
        return ErasureProof.signErasure(signer, event.origin(), event.id());
    }

    private byte[] signEvent(Event event) {
        return origin.identity.signingKey().sign(EventCodec.getSignedBytes(event.id()));
    }

    private Event createEvent(int format, EventBody body) {
        Room room = origin.getRoom(roomId);
        return room.createEvent(
                format,
                origin.identity.certificate().key(),
                room.getLength() + 1,
                room.getTipIds().toArray(EventId[]::new),
                0,
                body);
    }

    private void importEvent(Event event, EventBody sentBody) {
        Pack.Entry entry = new Pack.Entry(
                event.format(),
                event.origin(),
                event.sequence(),
                new int[] {0},
                0,
                PackedBody.fromBody(sentBody),
                signEvent(event));
        receiver.importPack(roomId, new Pack(List.of(event.previous()), List.of(entry), List.of()));
        assertThat(receiver.getRoom(roomId).getTipIds()).containsExactly(event.id());
    }

    private void assertRefused(Event event, EventBody sentBody, String expectedMessage) {
        assertThatThrownBy(() -> importEvent(event, sentBody))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(receiver.getRoom(roomId).getTipIds()).containsExactly(event.previous());
    }
}
