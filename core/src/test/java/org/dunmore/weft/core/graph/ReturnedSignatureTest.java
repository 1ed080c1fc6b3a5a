package org.dunmore.weft.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Test;

/** An event that returns to its origin, after a wipe, without a signature. */
class ReturnedSignatureTest {
    @Test
    void onlyTheOriginProvesAnEventThatLostItsSignature() {
        TestServer origin = new TestServer("a.test");
        RoomId roomId = origin.createPublicRoom();
        StoredEvent message = origin.send(roomId, "first");
        int position = message.getPosition();
        origin.send(roomId, "second");
        TestServer holder = new TestServer("b.test");
        holder.pullFrom(origin, roomId, 100);
        TestServer wipedOrigin = new TestServer("a.test");
        wipedOrigin.pullFrom(holder, roomId, 100);
        Room room = wipedOrigin.getRoom(roomId);
        assertThat(room.getEvent(position).getSignature()).isNull();

        assertThat(isProvable(holder.getRoom(roomId), position)).isFalse();
        assertThat(isProvable(room, position)).isTrue();
        TestServer reader = new TestServer("c.test");
        reader.importPack(
                roomId,
                PackBuilder.buildPack(room, 0, room.getLength(), 100, event -> event.getPosition() > position)
                        .pack());
        assertThat(reader.getRoom(roomId).findPosition(message.getId())).isEqualTo(position);
    }

    private static boolean isProvable(Room room, int position) {
        return EventSet.computeCausalPast(room, position).isProvableTo(new EventSet(room));
    }
}
