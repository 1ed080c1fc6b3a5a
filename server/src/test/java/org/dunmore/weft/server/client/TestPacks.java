package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;

/** Transfers events between the rooms of two servers, without federation. */
public final class TestPacks {
    private TestPacks() {}

    /** Imports into {@code rooms} the events of {@code source} below {@code endPosition} that it lacks. */
    public static void copyEvents(Room source, int endPosition, RoomRegistry rooms, TrustRoot trustRoot) {
        Room room = rooms.openRoom(source.getId());
        int position = 0;
        while (position < endPosition) {
            PackBuilder.Result result = PackBuilder.buildPack(
                    source, position, endPosition, 500, event -> room.findPosition(event.getId()) >= 0);
            if (result.pack() != null) {
                importPack(source.getId(), result.pack(), rooms, trustRoot);
            }
            position = result.endPosition();
        }
    }

    public static void importPack(RoomId roomId, Pack pack, RoomRegistry rooms, TrustRoot trustRoot) {
        PackImport packImport = new PackImport(rooms, rooms.openRoom(roomId), pack, trustRoot);
        PackImport.Resolution resolution;
        do {
            resolution = packImport.resolveReferences();
        } while (resolution == PackImport.Resolution.INCOMPLETE);
        assertThat(resolution).isEqualTo(PackImport.Resolution.COMPLETE);
        packImport.verifyEvents();
        packImport.commitEvents();
    }
}
