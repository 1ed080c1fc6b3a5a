package org.dunmore.weft.lab.hostile;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.PackCodec;

/**
 * Sends authentic events again, with a claimed backlog so that they pass for a catch-up: runs of the room's history, and
 * now and then the history of another room.
 */
final class Replay implements Attack {
    private static final int[] EVENT_COUNTS = {1, 32, 32, 2048};
    private static final int OTHER_ROOM_TICKS = 100;
    private static final int CLAIMED_BACKLOG_COUNT = 100_000;

    private final AttackContext context;
    private byte[] pack = new byte[0];

    Replay(AttackContext context) {
        this.context = context;
    }

    @Override
    public void startTick() {
        List<Room> otherRooms = context.getOtherRooms();
        Room source = !otherRooms.isEmpty() && context.random.nextInt(OTHER_ROOM_TICKS) == 0
                ? otherRooms.get(context.random.nextInt(otherRooms.size()))
                : context.room;
        int startPosition = context.random.nextInt(source.getLength());
        while (startPosition > 0 && !source.getEvent(startPosition - 1).isCutPoint()) {
            startPosition--;
        }
        int count = EVENT_COUNTS[context.random.nextInt(EVENT_COUNTS.length)];
        pack = PackCodec.encode(
                requireNonNull(PackBuilder.buildPack(source, startPosition, source.getLength(), count, _ -> false)
                        .pack()));
    }

    @Override
    public void attackPeer(PeerConnection peer) {
        peer.provokeSubscription(context);
        if (peer.isSubscribed(context.room)) {
            peer.sendPack(context.room, pack, CLAIMED_BACKLOG_COUNT);
        }
    }
}
