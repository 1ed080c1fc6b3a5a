package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.collection.MemorySwapFile;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.api.Test;

class FrontierBudgetTest {
    private static final int INVITE_COUNT = 800;

    private final StateCaches caches = new StateCaches(new PageCache(new MemorySwapFile(), 4 << 20, 0));

    @Test
    void statesOfOtherRoomsEvictThoseOfAnIdleRoom() {
        TestRoom room = createRoom(1);
        int frontier = inviteUsers(room, 0, INVITE_COUNT);
        RoomState state = room.getState();
        inviteUsers(room, INVITE_COUNT, INVITE_COUNT + 50);
        assertThat(room.graph.getState(frontier)).isSameAs(state);
        inviteUsers(room, INVITE_COUNT + 50, INVITE_COUNT + 100);

        IntStream.range(2, 50).forEach(roomNumber -> inviteUsers(createRoom(roomNumber), 0, INVITE_COUNT));

        RoomState rebuiltState = room.graph.getState(frontier);
        assertThat(rebuiltState).isNotSameAs(state);
        assertThat(rebuiltState.getMembership(formatUserId(INVITE_COUNT - 1))).isEqualTo(Membership.INVITE);
        assertThat(rebuiltState.getMembership(formatUserId(INVITE_COUNT))).isNotEqualTo(Membership.INVITE);
    }

    @Test
    void sweepsEvictTheOldStatesOfARoomWithoutStateEvents() {
        TestRoom room = createRoom(1);
        int frontier = inviteUsers(room, 0, INVITE_COUNT);
        RoomState state = room.getState();
        inviteUsers(room, INVITE_COUNT, INVITE_COUNT + 50);

        caches.frontierBudget.evictIdleEntries();
        assertThat(caches.frontierBudget.getRetainedBytes()).isPositive();
        caches.frontierBudget.evictIdleEntries();

        assertThat(caches.frontierBudget.getRetainedBytes()).isZero();
        assertThat(room.graph.getState(frontier)).isNotSameAs(state);
        assertThat(room.graph.getState(frontier).computeDigest()).isEqualTo(state.computeDigest());
    }

    private TestRoom createRoom(int roomNumber) {
        TestRoom room = new TestRoom();
        room.graph = new StateGraph(new MemoryStore(), roomNumber, caches, position -> {
            throw new IllegalStateException("unexpected read of the body at position " + position);
        });
        room.acceptEvent(TestEvents.createRootBody(TestRoom.CREATOR, RoomVersion.MATRIX_12));
        room.setMembership(TestRoom.CREATOR, TestRoom.CREATOR, "join");
        return room;
    }

    /** Returns the frontier after the last invite. */
    private static int inviteUsers(TestRoom room, int startIndex, int endIndex) {
        IntStream.range(startIndex, endIndex)
                .forEach(index -> room.setMembership(TestRoom.CREATOR, formatUserId(index), "invite"));
        return room.frontier;
    }

    private static String formatUserId(int index) {
        return "@user" + index + ":remote.test";
    }
}
