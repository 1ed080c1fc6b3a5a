package org.dunmore.weft.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;

class StoreRepairTest {
    private final TestServer server = new TestServer("west.test");
    private final RoomId roomId = server.createPublicRoom();

    @Test
    void deletesOnlyTheWritesOfFailedAppends() {
        int longPosition = server.send(roomId, "x".repeat(3000)).getPosition();
        sendMessages(1100);
        ByteWriter origin = new ByteWriter();
        new TestServer("east.test").identity.certificate().writeTrusted(origin);
        server.store.put(Table.ORIGINS.createKey(0, 1), origin.toByteArray());
        for (int position : new int[] {1024, 2048}) {
            server.store.put(
                    Table.BRANCH_INDEX.createKey(0, 0, position / 4),
                    new ByteWriter().writeVarint(position).toByteArray());
            server.store.put(Table.LONG_TEXTS.createKey(0, position), new byte[3000]);
        }

        StoreRepair.repairOnce(server.store, server.identity);
        server.restartServer(server.store);
        Chains chains = server.getRoom(roomId).getChains();
        assertThat(chains.getOrigins()).hasSize(1);
        assertThat(chains.findSamplePosition(chains.getBranch(0), 600)).isZero();
        assertThat(chains.findSamplePosition(chains.getBranch(0), 1050)).isEqualTo(1024);
        assertThat(server.store.listKeys(Table.LONG_TEXTS.createKey(0), Table.LONG_TEXTS.createKey(1), 10))
                .containsExactly(Table.LONG_TEXTS.createKey(0, longPosition));
    }

    @Test
    void newRoomDoesNotInheritTheRowsOfAnUnlistedRoom() {
        server.store.delete(Table.ROOMS.createKey(0));
        server.restartServer(server.store);
        assertThat(server.getRoom(server.createPublicRoom()).getLength()).isEqualTo(3);
    }

    @Test
    void checkFindsAMissingValueOfTheIdIndex() {
        sendMessages(IdIndex.GENERATION_SIZE);
        IndexCheck check = new IndexCheck(server.store, server.getRoom(roomId));
        assertThat(check.hasCompleteIdIndex()).isTrue();
        server.store.delete(Table.ID_INDEX.createKey(0, 9, 0));
        assertThat(check.hasCompleteIdIndex()).isFalse();
    }

    private void sendMessages(int count) {
        for (int index = 0; index < count; index++) {
            server.send(roomId, "message");
        }
    }
}
