package org.dunmore.weft.federation.reconcile;

import java.util.List;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** Ranges of a room's log for a server that may read it only because one of its users is invited. */
public final class InviteeHistory {
    /** The events from a start position up to {@code endPosition}, which is exclusive. */
    public record Range(byte[] encodedPack, int endPosition) {}

    private final Room room;
    private final int sendableLength;

    private InviteeHistory(RoomReplica replica) {
        room = replica.getRoom();
        sendableLength = replica.getLocalRoom().sendLimit().getSendableLength();
    }

    /** Returns null if {@code serverName} is a member, or may not read the room. */
    public static @Nullable InviteeHistory openHistory(@Nullable RoomReplica replica, String serverName) {
        OfflinePackExport export =
                replica == null ? null : OfflinePackExport.openExport(replica, serverName, List.of(), new int[0]);
        return replica != null && export != null && export.isForInvitee() ? new InviteeHistory(replica) : null;
    }

    public Room getRoom() {
        return room;
    }

    public int getSendableLength() {
        return sendableLength;
    }

    /**
     * Returns a range that ends at the first cut point after {@code targetCount} events or {@code targetContentBytes}, or null
     * if the range is empty or evicted.
     */
    public @Nullable Range readRange(int startPosition, int targetCount, int targetContentBytes) {
        try {
            PackBuilder.Result result = PackBuilder.buildPack(
                    room, startPosition, sendableLength, targetCount, targetContentBytes, _ -> false);
            Pack pack = result.pack();
            return pack == null ? null : new Range(PackCodec.encode(pack), result.endPosition());
        } catch (EvictedContentException _) {
            return null;
        }
    }
}
