package org.dunmore.weft.lab.hostile;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Heads;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.PackCodec;

/**
 * Claims a large gap that does not exist: invented tips and heads, and a backlog of a million events. In place of events it
 * streams meaningless packs of the largest size at 320 kB/s, which a peer cannot refute before their last chunk.
 */
final class FalseSummary implements Attack {
    private static final int CLAIMED_BACKLOG_COUNT = 1_000_000;
    private static final int CHUNKS_PER_TICK = 2;
    private static final int TICKS_PER_ANNOUNCEMENT = 10;
    private static final int PACK_BYTES = PackCodec.MAX_BYTES / PackChunk.MAX_BYTES * PackChunk.MAX_BYTES;

    private record Progress(int streamId, int offset) {}

    private final AttackContext context;
    private final byte[] chunkBytes = new byte[PackChunk.MAX_BYTES];
    private final Map<PeerConnection, Progress> progresses = new HashMap<>();
    private long tickCount;

    FalseSummary(AttackContext context) {
        this.context = context;
        context.random.nextBytes(chunkBytes);
        // A valid event count.
        chunkBytes[0] = 100;
    }

    @Override
    public void startTick() {
        tickCount++;
    }

    @Override
    public void attackPeer(PeerConnection peer) {
        if (tickCount % TICKS_PER_ANNOUNCEMENT == 1) {
            peer.sendMessage(new Announce(context.room.getId(), context.drawEventIds(Announce.MAX_TIPS)));
        }
        int streamId = peer.getStreamId(context.room);
        for (int count = 0; count < CHUNKS_PER_TICK && peer.isStreamOpen(streamId); count++) {
            Progress progress = progresses.get(peer);
            int offset = progress != null && progress.streamId == streamId ? progress.offset : 0;
            peer.sendMessage(new PackChunk(streamId, CLAIMED_BACKLOG_COUNT, PACK_BYTES, offset, chunkBytes));
            progresses.put(peer, new Progress(streamId, (offset + PackChunk.MAX_BYTES) % PACK_BYTES));
        }
    }

    @Override
    public boolean permitsOutbound(PeerConnection peer, Message message) {
        if (message instanceof Heads heads) {
            int originCount = context.room.getChains().getOrigins().size();
            peer.sendMessage(new Heads(heads.roomId(), context.drawHeads(originCount, CLAIMED_BACKLOG_COUNT, false)));
            return false;
        }
        return !(message instanceof PackChunk
                || message instanceof Message.DirectPack
                || message instanceof StreamStatus
                || message instanceof Announce);
    }
}
