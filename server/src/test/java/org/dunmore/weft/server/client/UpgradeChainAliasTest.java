package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The aliases of a server that learns of two successive upgrades at once. */
@Tag("slow")
class UpgradeChainAliasTest extends UpgradeFixture {
    private static final String ALIAS_PATH = "/directory/room/#camp:b.test";

    @Test
    void aliasReachesTheLastRoomIfTheFirstMoveEndsLast() {
        String roomId = federation.createRoom(creator, "{}", moderator, guest);
        moderator.put(ALIAS_PATH, "{'room_id':'%s'}".formatted(roomId)).assertOk();
        federation.splitOff(east);
        String middleId = upgradeRoom(creator, roomId);
        String lastId = upgradeRoom(creator, middleId);
        federation.awaitQuiescence();

        // Delays the join of the second member, as the slices of a move of many members do.
        CompletableFuture<Void> secondJoin = new CompletableFuture<>();
        ApiFixture.runOnLoop(() -> {
            var fetcher = east.gateway.historyFetcher;
            east.gateway.historyFetcher = id ->
                    id.toString().equals(middleId) && east.rooms.findRoom(id) != null ? secondJoin : fetcher.apply(id);
        });
        federation.healSplit();
        federation.awaitQuiescence();
        ApiFixture.runOnLoop(() -> secondJoin.complete(null));
        federation.awaitQuiescence();

        assertThat(moderator.get(ALIAS_PATH).getString("room_id"))
                .isNotEqualTo(roomId)
                .isEqualTo(lastId);
    }
}
