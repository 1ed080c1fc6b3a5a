package org.dunmore.weft.federation.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.ArchiveMessage;
import org.dunmore.weft.federation.wire.ArchiveMessage.Outcome;
import org.dunmore.weft.federation.wire.ArchiveMessage.Result;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** The requests to one server. Few are outstanding while responses are late, which leaves a thin link to live events. */
final class ArchiveChannel {
    private static final int MAX_QUEUED_COUNT = 1024;
    private static final int MAX_WINDOW = 16;
    private static final long TARGET_DELAY_MILLIS = 250;
    private static final long POLL_MILLIS = 100;
    private static final long FAILURE_MEMORY_MILLIS = 30_000;
    private static final long CONNECT_TIMEOUT_MILLIS = 4000;

    /** The timeout is this, plus a millisecond for each byte that is being stored. */
    private static final long RESPONSE_TIMEOUT_MILLIS = 15_000;

    /** The order in which members are asked for old contents. */
    static final Comparator<ArchiveChannel> MEMBER_ORDER = Comparator.comparing(ArchiveChannel::hasRecentlyFailed)
            .thenComparing(member -> !member.isConnected())
            .thenComparingLong(member -> -member.proofMillis)
            .thenComparing(ArchiveChannel::isOverWan);

    private record Call(ArchiveMessage request, CompletableFuture<Result> result) {}

    /**
     * The answer of a member.
     *
     * @param answerCount the length of the prefix of the request that it covers, or 0 after a failure
     * @param contentsByPosition the contents that match their events' IDs
     */
    record Contents(int answerCount, Map<Integer, byte[]> contentsByPosition) {}

    private record SentCall(Call call, long sentMillis) {}

    private final Scheduler scheduler;
    private final PeerManager peers;
    private final String serverName;
    private final Alarm alarm;
    private final ArrayDeque<Call> queuedCalls = new ArrayDeque<>();
    private final Map<Integer, SentCall> sentCalls = new LinkedHashMap<>();
    private @Nullable Connection usedConnection;
    private int lastRequestId;
    private int window = 1;
    private long progressMillis;
    private long failureMillis = Scheduler.DISTANT_PAST;

    /** When the server last delivered the content of an old event. */
    private long proofMillis = Scheduler.DISTANT_PAST;

    ArchiveChannel(Scheduler scheduler, PeerManager peers, String serverName) {
        this.scheduler = scheduler;
        this.peers = peers;
        this.serverName = serverName;
        alarm = new Alarm(scheduler, this::sendQueuedCalls);
    }

    String getServerName() {
        return serverName;
    }

    /** Returns when the server last failed to deliver something. */
    long getFailureMillis() {
        return failureMillis;
    }

    boolean hasRecentlyFailed() {
        return scheduler.getNow() - failureMillis < FAILURE_MEMORY_MILLIS;
    }

    void recordFailure() {
        failureMillis = scheduler.getNow();
    }

    boolean isConnected() {
        Peer peer = peers.getDirectory().findPeer(serverName);
        return peer != null && peer.isConnected();
    }

    boolean isOverWan() {
        Peer peer = peers.getDirectory().findPeer(serverName);
        return peer == null || peer.isOverWan();
    }

    /** Completes with {@link Outcome#UNAVAILABLE} after a timeout. An urgent request precedes all queued ones. */
    CompletableFuture<Result> sendRequest(ArchiveMessage request, boolean isUrgent) {
        if (queuedCalls.size() >= MAX_QUEUED_COUNT) {
            return CompletableFuture.completedFuture(new Result(Outcome.UNAVAILABLE));
        }
        if (isIdle()) {
            progressMillis = scheduler.getNow();
        }
        Call call = new Call(request, new CompletableFuture<>());
        if (isUrgent) {
            queuedCalls.addFirst(call);
        } else {
            queuedCalls.addLast(call);
        }
        alarm.wakeNow();
        return call.result;
    }

    CompletableFuture<Outcome> storeChunk(HistoryChunk.Sealed chunk) {
        return sendRequest(new ArchiveMessage.StoreChunk(chunk.reference().computeName(), chunk.ciphertext()), false)
                .thenApply(Result::outcome);
    }

    /** Completes with a flag for each chunk, which is 0 if the server lacks it. A failure yields no flags. */
    CompletableFuture<byte[]> checkChunks(List<ChunkReference> references) {
        List<byte[]> names =
                references.stream().map(ChunkReference::computeName).toList();
        return sendRequest(new ArchiveMessage.CheckChunks(names), false).thenApply(Result::payload);
    }

    /** Fetches and verifies a ciphertext. A wrong one is {@link Outcome#MISSING}. */
    CompletableFuture<Result> fetchChunk(ChunkReference reference, boolean isUrgent) {
        return sendRequest(new ArchiveMessage.FetchChunk(reference.computeName()), isUrgent)
                .thenApply(result ->
                        result.outcome() == Outcome.OK && HistoryChunk.openChunk(reference, result.payload()) == null
                                ? new Result(Outcome.MISSING)
                                : result);
    }

    /** Asks a member of {@code room} for the contents of the events at {@code positions}. */
    CompletableFuture<Contents> fetchContents(Room room, List<Integer> positions, boolean isUrgent) {
        List<EventId> eventIds = positions.stream()
                .map(position -> room.getEvent(position).getId())
                .toList();
        return sendRequest(new ArchiveMessage.FetchContents(room.getId(), eventIds), isUrgent)
                .thenApply(result -> {
                    Contents contents = verifyContents(room, positions, result.payload());
                    if (contents.answerCount == 0) {
                        recordFailure();
                    } else if (!contents.contentsByPosition.isEmpty()) {
                        proofMillis = scheduler.getNow();
                    }
                    return contents;
                });
    }

    private static Contents verifyContents(Room room, List<Integer> positions, byte[] payload) {
        Map<Integer, byte[]> contentsByPosition = new HashMap<>();
        ByteReader reader = new ByteReader(payload);
        int count = 0;
        try {
            for (; count < positions.size() && reader.getRemaining() > 0 && !room.isDeleted(); count++) {
                byte[] content = reader.readSizedBytes(EventBody.MAX_CONTENT_BYTES, "content length");
                if (room.isContentOf(room.getEvent(positions.get(count)), content)) {
                    contentsByPosition.put(positions.get(count), content);
                }
            }
        } catch (MalformedDataException _) {
            return new Contents(0, Map.of());
        }
        return new Contents(count, contentsByPosition);
    }

    void handleResult(int requestId, Result result) {
        SentCall sent = sentCalls.remove(requestId);
        if (sent != null) {
            progressMillis = scheduler.getNow();
            long delayMillis = progressMillis
                    - sent.sentMillis
                    - requireNonNull(usedConnection).getPeer().getMinRoundTripMillis();
            window = Math.clamp(window + (delayMillis < TARGET_DELAY_MILLIS ? 1L : -1L), 1, MAX_WINDOW);
            alarm.wakeNow();
            sent.call.result.complete(result);
        }
    }

    private boolean isIdle() {
        return queuedCalls.isEmpty() && sentCalls.isEmpty();
    }

    private void sendQueuedCalls() {
        if (isIdle()) {
            return;
        }
        alarm.wakeAfter(POLL_MILLIS);
        Peer peer = peers.getDirectory().findPeer(serverName);
        Connection connection = peer == null ? null : peer.getConnection();
        if (!Objects.equals(connection, usedConnection)) {
            requeueSentCalls();
            usedConnection = connection;
        }
        if (connection == null ? scheduler.getNow() - progressMillis > CONNECT_TIMEOUT_MILLIS : hasFailed(connection)) {
            failCalls();
        } else if (connection != null) {
            connection.markUsed();
            while (sentCalls.size() < window && !queuedCalls.isEmpty()) {
                Call call = queuedCalls.remove();
                lastRequestId = lastRequestId % Integer.MAX_VALUE + 1;
                sentCalls.put(lastRequestId, new SentCall(call, scheduler.getNow()));
                connection.sendMessage(new Message.Archive(lastRequestId, call.request));
            }
        } else if (peer != null) {
            peers.getPlanner().requestConnection(peer, DialPriority.REQUIRED);
        }
    }

    private boolean hasFailed(Connection connection) {
        long transferMillis = sentCalls.values().stream()
                        .mapToLong(sent -> sent.call.request instanceof ArchiveMessage.StoreChunk chunk
                                ? chunk.ciphertext().length
                                : 0)
                        .sum()
                + Math.clamp(connection.getLastPartialFrameMillis() - progressMillis, 0, HistoryChunk.MAX_BYTES);
        return connection.lacksFeature(ArchiveMessage.FEATURE)
                || scheduler.getNow() - progressMillis > RESPONSE_TIMEOUT_MILLIS + transferMillis;
    }

    private void requeueSentCalls() {
        sentCalls.values().forEach(sent -> queuedCalls.addFirst(sent.call));
        sentCalls.clear();
    }

    private void failCalls() {
        requeueSentCalls();
        List<Call> calls = List.copyOf(queuedCalls);
        queuedCalls.clear();
        window = 1;
        recordFailure();
        calls.forEach(call -> call.result.complete(new Result(Outcome.UNAVAILABLE)));
    }
}
