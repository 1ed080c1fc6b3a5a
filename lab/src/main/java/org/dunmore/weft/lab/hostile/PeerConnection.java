package org.dunmore.weft.lab.hostile;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.Unsubscribe;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/** A hostile server's connection to one peer, on which the node's frames and an attack's frames are interleaved. */
final class PeerConnection {
    private static final int MAX_UNSENT_BYTES = 256 * 1024;

    final long id;
    final String serverName;

    /** Whether the peer has been asked for an eager link in the attacked room. */
    boolean linked;

    /** Whether the node awaits a response to a frame that was not sent. */
    boolean needsPing;

    private final Consumer<Effect> effectSink;

    /** For each unsent frame, whether the node wrote it. */
    private final ArrayDeque<Boolean> nodeFrameFlags = new ArrayDeque<>();

    private final Map<RoomId, Integer> lastStreamIds = new HashMap<>();
    private final IntSet openStreamIds = new IntOpenHashSet();
    private int unsentBytes;

    /** The stream on which a pack of several chunks is in progress, or 0. */
    private int chunkingStreamId;

    PeerConnection(long id, String serverName, Consumer<Effect> effectSink) {
        this.id = id;
        this.serverName = serverName;
        this.effectSink = effectSink;
    }

    /** Returns the ID of the peer's latest subscription to {@code room}, ended or not; 0 if it never had one. */
    int getStreamId(Room room) {
        return lastStreamIds.getOrDefault(room.getId(), 0);
    }

    boolean isStreamOpen(int streamId) {
        return openStreamIds.contains(streamId);
    }

    boolean isSubscribed(Room room) {
        return isStreamOpen(getStreamId(room));
    }

    boolean isWritable() {
        return unsentBytes < MAX_UNSENT_BYTES;
    }

    /** Returns whether a pack of several chunks is in progress, into which another must not be inserted. */
    boolean isChunking() {
        return isStreamOpen(chunkingStreamId);
    }

    void sendMessage(Message message) {
        sendFrame(message, MessageCodec.encode(message), false);
    }

    /** Makes the peer subscribe, which it does not for every member that asks to be its child. */
    void provokeSubscription(AttackContext context) {
        if (!isSubscribed(context.room)) {
            sendMessage(new Offer(context.room.getId(), context.drawEventId()));
        }
    }

    /** Sends a whole pack on the peer's latest stream of {@code room}, unless that would break another pack. */
    void sendPack(Room room, byte[] pack, int backlogCount) {
        if (isChunking()) {
            return;
        }
        for (int offset = 0; offset < pack.length; offset += PackChunk.MAX_BYTES) {
            byte[] bytes = Arrays.copyOfRange(pack, offset, Math.min(pack.length, offset + PackChunk.MAX_BYTES));
            sendMessage(new PackChunk(getStreamId(room), backlogCount, pack.length, offset, bytes));
        }
    }

    void sendFrame(Message message, byte[] frame, boolean fromNode) {
        if (message instanceof PackChunk chunk && chunk.packLength() > PackChunk.MAX_BYTES) {
            chunkingStreamId = chunk.offset() + chunk.bytes().length < chunk.packLength() ? chunk.streamId() : 0;
        }
        nodeFrameFlags.add(fromNode);
        unsentBytes += frame.length;
        effectSink.accept(new Effect.Send(id, frame));
    }

    /** Records that the socket took the oldest unsent frame, and returns whether the node wrote it. */
    boolean recordWritten(int frameBytes) {
        unsentBytes -= frameBytes;
        return nodeFrameFlags.remove();
    }

    void recordReceived(Message message) {
        if (message instanceof Subscribe subscribe) {
            closeStream(subscribe.roomId());
            lastStreamIds.put(subscribe.roomId(), subscribe.streamId());
            openStreamIds.add(subscribe.streamId());
        } else if (message instanceof Unsubscribe unsubscribe) {
            closeStream(unsubscribe.roomId());
        }
    }

    private void closeStream(RoomId roomId) {
        openStreamIds.remove((int) lastStreamIds.getOrDefault(roomId, 0));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PeerConnection peer && id == peer.id;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(id);
    }
}
