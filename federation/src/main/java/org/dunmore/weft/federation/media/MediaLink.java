package org.dunmore.weft.federation.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.MediaMessage.RangeRequest;
import org.dunmore.weft.federation.wire.MediaMessage.Reference;
import org.dunmore.weft.federation.wire.MediaMessage.Reply;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** This server's media requests on one connection. A timeout or a disconnect completes a request as unavailable. */
final class MediaLink {
    private static final int LOCAL_WINDOW_BYTES = 256 << 10;
    private static final long LOCAL_TIMEOUT_MILLIS = 10_000;
    private static final long SHARED_TIMEOUT_MILLIS = 60_000;

    /** No request has the ID 0. */
    private static final Reply TIMEOUT_REPLY = Reply.createUnavailable(0);

    private record PendingRequest(long deadlineMillis, CompletableFuture<Reply> reply) {}

    private final Scheduler scheduler;
    private final Connection connection;
    private final LongToIntFunction packetRoundTrips;

    /** The link that sends this one's requests, if the peer forwards them to other servers. */
    private final @Nullable MediaLink directLink;

    private TransferWindow window = new TransferWindow();

    /** Whether the round trips in {@link #window} include the path beyond a proxy. */
    private boolean isProxied;

    private final LinkedHashMap<Integer, PendingRequest> pendingById = new LinkedHashMap<>();
    private int lastRequestId;
    private int reservedBytes;

    MediaLink(Scheduler scheduler, Connection connection, LongToIntFunction packetRoundTrips) {
        this(scheduler, connection, packetRoundTrips, null);
    }

    private MediaLink(
            Scheduler scheduler,
            Connection connection,
            LongToIntFunction packetRoundTrips,
            @Nullable MediaLink directLink) {
        this.directLink = directLink;
        this.packetRoundTrips = packetRoundTrips;
        this.scheduler = scheduler;
        this.connection = connection;
    }

    /** Returns a link for one path through the peer. Any hop may be shared, so its window follows the whole round trip. */
    MediaLink createRelayedLink() {
        return new MediaLink(scheduler, connection, _ -> -1, this);
    }

    Peer getPeer() {
        return connection.getPeer();
    }

    boolean isShared() {
        return directLink != null || !MediaSources.isNear(connection.getPeer());
    }

    long getTimeoutMillis() {
        return isShared() ? SHARED_TIMEOUT_MILLIS : LOCAL_TIMEOUT_MILLIS;
    }

    /** Returns the length of the next range, or 0 if the window is full. A live event may wait behind one range. */
    int getNextRangeBytes() {
        if (!isShared()) {
            return reservedBytes < LOCAL_WINDOW_BYTES ? RangeRequest.MAX_LENGTH : 0;
        }
        if (reservedBytes >= window.getBytes()) {
            window.markFilled();
            return 0;
        }
        return Math.clamp(window.getBytes() / 32, TransferWindow.MIN_BYTES, RangeRequest.MAX_LENGTH);
    }

    int getReservedBytes() {
        return reservedBytes;
    }

    CompletableFuture<Reply> requestManifest(Reference reference, int hopLimit) {
        return sendRequest(id -> new MediaMessage.ManifestRequest(id, reference, hopLimit));
    }

    CompletableFuture<Reply> queryPath(Reference reference, int hopLimit) {
        return sendRequest(id -> new MediaMessage.PathQuery(id, reference, hopLimit), SHARED_TIMEOUT_MILLIS);
    }

    /** The range takes no part of the window, because that of its first requester limits it. */
    CompletableFuture<Reply> forwardRange(RangeRequest request) {
        return sendRequest(id -> new RangeRequest(id, request.reference(), request.offset(), request.length()));
    }

    CompletableFuture<Reply> queryRemoval(RoomId roomId, String serverName, int hopLimit) {
        return sendRequest(id -> new MediaMessage.RemovalQuery(id, roomId, serverName, hopLimit));
    }

    CompletableFuture<Reply> revokeGrant(MediaId mediaId) {
        return sendRequest(id -> new MediaMessage.GrantRevocation(id, mediaId));
    }

    /** The range takes {@code length} bytes of the window until {@link #releaseBytes}. */
    CompletableFuture<Reply> requestRange(Reference reference, int offset, int length) {
        long sentMillis = scheduler.getNow();
        reservedBytes += length;
        return sendRequest(id -> new RangeRequest(id, reference, offset, length))
                .thenApply(reply -> {
                    if (reply.bytes().length >= TransferWindow.MIN_BYTES) {
                        recordReply(sentMillis);
                    }
                    return reply;
                });
    }

    void releaseBytes(int byteCount) {
        reservedBytes -= byteCount;
    }

    /** Returns whether a request awaited {@code reply}. */
    boolean handleReply(Reply reply) {
        PendingRequest pending = pendingById.remove(reply.requestId());
        return pending != null && pending.reply.complete(reply);
    }

    /** Returns whether this server has made {@code reply}, because the peer sent none. */
    boolean isTimeout(Reply reply) {
        return reply.requestId() == TIMEOUT_REPLY.requestId();
    }

    void expireRequests() {
        long minDeadlineMillis = connection.isOpen() ? scheduler.getNow() : Scheduler.NEVER;
        List<Integer> expiredIds = pendingById.entrySet().stream()
                .filter(entry -> entry.getValue().deadlineMillis < minDeadlineMillis)
                .map(Map.Entry::getKey)
                .toList();
        for (int id : expiredIds) {
            PendingRequest pending = pendingById.remove(id);
            if (pending != null) {
                pending.reply.complete(TIMEOUT_REPLY);
            }
        }
    }

    private CompletableFuture<Reply> sendRequest(IntFunction<MediaMessage> requestFactory) {
        return sendRequest(requestFactory, getTimeoutMillis());
    }

    private CompletableFuture<Reply> sendRequest(IntFunction<MediaMessage> requestFactory, long timeoutMillis) {
        if (directLink != null) {
            return directLink.sendRequest(requestFactory, timeoutMillis);
        }
        if (!connection.isOpen()) {
            return completedFuture(TIMEOUT_REPLY);
        }
        lastRequestId = lastRequestId % Integer.MAX_VALUE + 1;
        PendingRequest pending = new PendingRequest(scheduler.getNow() + timeoutMillis, new CompletableFuture<>());
        pendingById.put(lastRequestId, pending);
        connection.markUsed();
        connection.sendMessage(new Message.Media(requestFactory.apply(lastRequestId)));
        return pending.reply;
    }

    private void recordReply(long sentMillis) {
        if (isProxied != connection.getPeer().isProxied()) {
            isProxied = !isProxied;
            window = new TransferWindow();
        }
        window.recordReply(
                sentMillis, scheduler.getNow(), isProxied ? -1 : packetRoundTrips.applyAsInt(connection.getId()));
    }
}
