package org.dunmore.weft.federation.mailbox;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.RecordVersion;
import org.dunmore.weft.federation.wire.Message;

/** This server's requests for records and their summaries. */
final class RecordRequests {
    /** A usual reply takes 5 s at 16 kbit/s. The records of a later one are still stored. */
    private static final long REPLY_TIMEOUT_MILLIS = 20_000;

    private static final long FETCH_TIMEOUT_MILLIS = 2000;

    /** Matrix's default timeout of a key query. It covers a first connection, whose round trip is unknown. */
    private static final long MISSING_RECORD_TIMEOUT_MILLIS = 10_000;

    /** Those of TCP, TLS, the greeting and the request, and two spare ones. */
    private static final int FETCH_ROUND_TRIPS = 6;

    private static final long CONNECT_POLL_MILLIS = 20;

    private final MailboxContext context;
    private final Scheduler scheduler;
    private final Map<RequestKey, CompletableFuture<MailboxMessage.Reply>> pendingReplies = new LinkedHashMap<>();
    private int lastRequestId;

    private record RequestKey(Connection connection, int requestId) {}

    RecordRequests(MailboxContext context) {
        this.context = context;
        scheduler = context.getScheduler();
    }

    /** The result is canceled at a timeout or a disconnect. */
    CompletableFuture<MailboxMessage.Reply> sendRequest(
            Connection connection, IntFunction<MailboxMessage.Request> requestFactory) {
        lastRequestId = lastRequestId % Integer.MAX_VALUE + 1;
        RequestKey key = new RequestKey(connection, lastRequestId);
        CompletableFuture<MailboxMessage.Reply> reply = new CompletableFuture<>();
        pendingReplies.put(key, reply);
        scheduler.scheduleAction(
                scheduler.getNow() + (connection.isOpen() ? REPLY_TIMEOUT_MILLIS : 0), () -> cancelRequest(key));
        connection.sendMessage(new Message.Mailbox(requestFactory.apply(key.requestId)));
        return reply;
    }

    /** Returns whether a request awaited {@code reply}. */
    boolean handleReply(Connection connection, MailboxMessage.Reply reply) {
        CompletableFuture<MailboxMessage.Reply> pending =
                pendingReplies.remove(new RequestKey(connection, reply.requestId()));
        return pending != null && pending.complete(reply);
    }

    void handleDisconnected(Connection connection) {
        pendingReplies.keySet().stream()
                .filter(key -> key.connection.equals(connection))
                .toList()
                .forEach(this::cancelRequest);
    }

    /** Requests one page of records, and completes with the IDs that it does not cover. */
    CompletableFuture<List<Long>> requestRecords(Connection connection, List<Long> recordIds) {
        return requestPage(connection, recordIds)
                .thenApply(answeredCount ->
                        recordIds.stream().skip(Math.max(1, answeredCount)).toList());
    }

    /** Completes with the number of leading {@code recordIds} of which the peer knows no newer record than it has sent. */
    private CompletableFuture<Integer> requestPage(Connection connection, List<Long> recordIds) {
        List<RecordVersion> heldVersions = recordIds.stream()
                .limit(MailboxMessage.MAX_ELEMENT_COUNT)
                .map(id -> new RecordVersion(id, context.records().getVersion(id)))
                .toList();
        return sendRequest(connection, requestId -> new MailboxMessage.RecordRequest(requestId, heldVersions))
                .thenApply(reply -> reply instanceof MailboxMessage.RecordList list ? list.answeredCount() : 0);
    }

    /** See {@link MailboxGateway#fetchRecords}. With {@code isRecordMissing}, it waits for a peer that is not known to be unreachable. */
    CompletableFuture<Availability> fetchRecords(String serverName, List<Long> recordIds, boolean isRecordMissing) {
        Peer peer = context.peers().findPeer(serverName);
        if (peer == null) {
            context.peerManager().requestDirectory();
            return CompletableFuture.completedFuture(Availability.UNKNOWN);
        }
        CompletableFuture<Availability> result = new CompletableFuture<>();
        long startMillis = scheduler.getNow()
                + (long) FETCH_ROUND_TRIPS * Math.max(peer.getRoundTripMillis(), peer.getEndToEndRoundTripMillis());
        scheduler.scheduleAction(
                startMillis + FETCH_TIMEOUT_MILLIS,
                () -> checkTimeout(
                        serverName, startMillis + (isRecordMissing ? MISSING_RECORD_TIMEOUT_MILLIS : 0), result));
        continueFetch(peer, recordIds, result);
        return result;
    }

    private void checkTimeout(String serverName, long deadlineMillis, CompletableFuture<Availability> result) {
        Availability availability = context.peers().getAvailability(serverName);
        if (availability != Availability.REACHABLE || scheduler.getNow() >= deadlineMillis) {
            result.complete(availability == Availability.UNSUPPORTED ? availability : Availability.UNREACHABLE);
        } else if (!result.isDone()) {
            scheduler.scheduleAction(
                    scheduler.getNow() + CONNECT_POLL_MILLIS, () -> checkTimeout(serverName, deadlineMillis, result));
        }
    }

    private void cancelRequest(RequestKey key) {
        CompletableFuture<MailboxMessage.Reply> pending = pendingReplies.remove(key);
        if (pending != null) {
            pending.cancel(false);
        }
    }

    private void continueFetch(Peer peer, List<Long> recordIds, CompletableFuture<Availability> result) {
        Connection connection = peer.getConnection();
        if (connection != null && connection.lacksFeature(MailboxMessage.FEATURE)) {
            result.complete(Availability.UNSUPPORTED);
        } else if (connection != null && connection.hasReceivedHello()) {
            var _ = requestPage(connection, recordIds).thenAccept(answeredCount -> {
                List<Long> remainingIds = recordIds.stream().skip(answeredCount).toList();
                if (remainingIds.isEmpty()) {
                    result.complete(context.isStorageAvailable() ? Availability.REACHABLE : Availability.UNREACHABLE);
                } else if (answeredCount == 0) {
                    result.complete(Availability.UNREACHABLE);
                } else {
                    continueFetch(peer, remainingIds, result);
                }
            });
        } else if (!result.isDone()) {
            context.peerManager().getPlanner().requestConnection(peer, DialPriority.REQUIRED);
            scheduler.scheduleAction(
                    scheduler.getNow() + CONNECT_POLL_MILLIS, () -> continueFetch(peer, recordIds, result));
        }
    }
}
