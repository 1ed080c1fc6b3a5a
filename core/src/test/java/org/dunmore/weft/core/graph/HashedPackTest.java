package org.dunmore.weft.core.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashedPackTest {
    private static final int EVENT_COUNT = HashedPack.MAX_EARLY_SIGNATURES + 2;

    private final TestServer server = new TestServer("origin.test");
    private final RoomId roomId = server.createPublicRoom();
    private final Room room = server.getRoom(roomId);
    private final List<Event> events = createChain();
    private final Pack pack = server.craftPack(events, events);

    @Test
    void packHashedInAdvanceHasSameIdsAndCost() {
        PackImport plainImport = server.startImport(roomId, pack);
        plainImport.resolveReferences();
        plainImport.verifyEvents();
        PackImport hashedImport = startHashedImport();
        hashedImport.verifyEvents();

        assertThat(hashedImport.takeCost()).isEqualTo(plainImport.takeCost());
        hashedImport.commitEvents();
        assertThat(room.getTipIds()).containsExactly(events.getLast().id());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, HashedPack.MAX_EARLY_SIGNATURES - 1, HashedPack.MAX_EARLY_SIGNATURES, EVENT_COUNT - 1})
    void refusesInvalidSignatureAtAnyIndex(int index) {
        pack.entries().get(index).signature()[0] ^= 1;

        PackImport slicedImport = server.startImport(roomId, pack);
        slicedImport.resolveReferences();
        slicedImport.hashSlice(Integer.MAX_VALUE);

        for (PackImport packImport : List.of(startHashedImport(), slicedImport)) {
            assertThatThrownBy(packImport::verifyEvents)
                    .hasMessage("invalid signature on " + events.get(index).id());
        }
    }

    @Test
    void slicesVerifyEachSignatureOnceWithinTheirBudget() {
        PackImport packImport = server.startImport(roomId, pack);
        packImport.resolveReferences();
        packImport.takeCost();

        long totalCost = 0;
        for (boolean done = false; !done; ) {
            done = packImport.hashSlice(1000);
            long sliceCost = packImport.takeCost();
            assertThat(sliceCost).isLessThanOrEqualTo(1000 + HashedPack.SIGNATURE_COST);
            totalCost += sliceCost;
        }
        packImport.verifyEvents();

        assertThat(totalCost).isGreaterThan((long) EVENT_COUNT * HashedPack.SIGNATURE_COST);
        assertThat(packImport.takeCost()).isZero();
    }

    @Test
    void slicesVerifyNoSignatureOfAStoredEvent() {
        server.importPack(roomId, pack);
        PackImport packImport = server.startImport(roomId, pack);

        assertThat(packImport.hashSlice(Integer.MAX_VALUE)).isTrue();

        assertThat(packImport.takeCost()).isLessThan(5L * EVENT_COUNT);
    }

    private PackImport startHashedImport() {
        HashedPack hashed = new HashedPack(roomId, pack);
        hashed.hashAndVerify();
        PackImport packImport = new PackImport(server.rooms, room, hashed, TestServer.AUTHORITY.getTrustRoot());
        assertThat(packImport.resolveReferences()).isEqualTo(PackImport.Resolution.COMPLETE);
        return packImport;
    }

    private List<Event> createChain() {
        List<Event> chain = new ArrayList<>();
        EventId previous = room.getTipIds().getFirst();
        for (int index = 1; index <= EVENT_COUNT; index++) {
            chain.add(server.craftEvent(
                    roomId, room.getLength() + index, previous, TestServer.createMessage(server.getUserId(), "text")));
            previous = chain.getLast().id();
        }
        return chain;
    }
}
