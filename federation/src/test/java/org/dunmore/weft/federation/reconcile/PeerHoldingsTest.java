package org.dunmore.weft.federation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source must send no event that a subscriber's heads exclude, because the subscriber takes that for a replay. */
class PeerHoldingsTest {
    private static final String USER_ID = "@a:origin";

    private final CertificateAuthority authority = new CertificateAuthority(SigningKey.fromSeed(new byte[32]));
    private final SigningKey key = SigningKey.fromSeed(Sha256.hash(new byte[0]));
    private final ServerIdentity identity =
            new ServerIdentity(authority.issueCertificate("origin", key.getPublicKey(), 1), key);
    private final RoomRegistry subscriber = createRegistry();
    private final RoomId roomId =
            subscriber.createRoom(USER_ID, "{}".getBytes(UTF_8)).getId();

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void forkAfterTheSubscriptionEndsTheAssumptionAboutAHead(boolean knowsOrigin, boolean receivesHead) {
        writeEvent(subscriber, EventTypes.MEMBER, USER_ID, "{\"membership\":\"join\"}");
        RoomRegistry restored = createRegistry();
        RoomRegistry source = createRegistry();
        copyEvents(subscriber, restored);
        if (knowsOrigin) {
            copyEvents(subscriber, source);
        }
        writeEvent(subscriber, EventTypes.MESSAGE, null, "{\"body\":\"before the restore\"}");
        writeEvent(restored, EventTypes.MESSAGE, null, "{\"body\":\"after the restore\"}");
        Room room = source.openRoom(roomId);
        PeerHoldings holdings = new PeerHoldings(room, HeadsBuilder.buildHeads(subscriber.openRoom(roomId), Set.of()));
        RoomRegistry restoredAgain = createRegistry();
        copyEvents(restored, source);
        copyEvents(restored, restoredAgain);
        assertThat(holdings.hasDiverged()).isFalse();

        writeEvent(restored, EventTypes.MESSAGE, null, "{\"body\":\"first branch\"}");
        writeEvent(restoredAgain, EventTypes.MESSAGE, null, "{\"body\":\"second branch\"}");
        copyEvents(restored, source);
        copyEvents(receivesHead ? subscriber : restoredAgain, source);

        assertThat(holdings.hasDiverged()).isEqualTo(!receivesHead);
        assertThat(holdings.getEvents().contains(room.getEvent(room.getLength() - 1)))
                .isEqualTo(receivesHead);
    }

    private RoomRegistry createRegistry() {
        return new RoomRegistry(new MemoryStore(), identity, () -> 1L);
    }

    private void writeEvent(RoomRegistry rooms, String type, String stateKey, String content) {
        rooms.authorEvent(rooms.openRoom(roomId), new EventBody(USER_ID, type, stateKey, content.getBytes(UTF_8)));
    }

    private void copyEvents(RoomRegistry source, RoomRegistry target) {
        Room room = source.openRoom(roomId);
        PackImport packImport = new PackImport(
                target,
                target.openRoom(roomId),
                PackBuilder.buildPack(room, 0, room.getLength(), room.getLength(), _ -> false)
                        .pack(),
                authority.getTrustRoot());
        packImport.resolveReferences();
        packImport.verifyEvents();
        packImport.commitEvents();
    }
}
