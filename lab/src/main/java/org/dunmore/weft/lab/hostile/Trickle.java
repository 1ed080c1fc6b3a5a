package org.dunmore.weft.lab.hostile;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.StreamStatus;

/**
 * Delivers the true streams of all rooms, but one chunk to a peer every 700 ms. That is often enough not to count as a
 * stall, and in a gap it is 23 kB/s.
 */
final class Trickle implements Attack {
    private static final int TICKS_PER_CHUNK = 7;

    /** The node does not slow down for queued chunks. Beyond this many, the peer's streams just fall silent. */
    private static final int MAX_QUEUED_COUNT = 128;

    private record QueuedMessage(int streamId, Message message) {}

    private static final class PeerQueue {
        final ArrayDeque<QueuedMessage> messages = new ArrayDeque<>();
        final IntSet truncatedStreamIds = new IntOpenHashSet();
    }

    private final Map<PeerConnection, PeerQueue> queues = new HashMap<>();
    private long tickCount;

    @Override
    public void startTick() {
        tickCount++;
    }

    @Override
    public void attackPeer(PeerConnection peer) {
        PeerQueue queue = queues.get(peer);
        if (queue != null && tickCount % TICKS_PER_CHUNK == 0) {
            queue.messages.removeIf(queued -> !peer.isStreamOpen(queued.streamId));
            if (!queue.messages.isEmpty()) {
                peer.sendMessage(queue.messages.remove().message);
            }
        }
    }

    @Override
    public boolean permitsOutbound(PeerConnection peer, Message message) {
        int streamId = switch (message) {
            case PackChunk chunk -> chunk.streamId();
            case StreamStatus status -> status.streamId();
            default -> 0;
        };
        if (streamId == 0) {
            return !(message instanceof Message.DirectPack);
        }
        PeerQueue queue = queues.computeIfAbsent(peer, _ -> new PeerQueue());
        if (queue.messages.size() == MAX_QUEUED_COUNT) {
            queue.truncatedStreamIds.add(streamId);
        } else if (!queue.truncatedStreamIds.contains(streamId)) {
            queue.messages.add(new QueuedMessage(streamId, message));
        }
        return false;
    }
}
