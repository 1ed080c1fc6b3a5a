package org.dunmore.weft.federation.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.wire.MediaMessage.RemovalQuery;
import org.dunmore.weft.federation.wire.MediaMessage.Reply;
import org.dunmore.weft.federation.wire.MediaMessage.Status;
import org.dunmore.weft.federation.wire.Message;

/**
 * Finds out whether a server was kicked or banned from a room that this server has left. It asks the members that it
 * knows, and those that have left too ask theirs.
 */
final class RemovalChecks {
    private static final int MAX_ASKED_SERVERS = 3;
    private static final int MAX_CACHED_CHECKS = 4096;
    private static final long TIMEOUT_MILLIS_PER_HOP = 1500;
    private static final long POLL_MILLIS = 50;

    /** A result is renewed after this time, and used for as long again while that takes place. */
    private static final long RENEWAL_MILLIS = 10_000;

    enum Result {
        NOT_REMOVED,
        REMOVED,
        /** No member answered. */
        UNKNOWN
    }

    /** With the hop limit, a peer cannot use a shallow query to cache an unknown result for its own requests. */
    private record Key(Room room, String serverName, int hopLimit) {}

    private final MediaContext context;
    private final Map<Key, Check> checks = new HashMap<>();

    RemovalChecks(MediaContext context) {
        this.context = context;
    }

    /** Completes within {@code hopLimit} times 1.5 s, and at once if this server's copy of {@code room} is current. */
    CompletableFuture<Result> checkRemoval(Room room, String serverName, int hopLimit) {
        RoomServers servers = room.getServers();
        if (servers.getAdmittingServers().contains(context.node().getServerName())) {
            return completedFuture(servers.isKickedOrBanned(serverName) ? Result.REMOVED : Result.NOT_REMOVED);
        }
        Key key = new Key(room, serverName, hopLimit);
        Check check = checks.get(key);
        if (check == null && checks.size() >= MAX_CACHED_CHECKS) {
            // The requester retries, whereas an unknown result would admit it.
            return completedFuture(Result.REMOVED);
        }
        if (check == null || context.getNow() - check.startMillis >= RENEWAL_MILLIS) {
            check = new Check(key, check == null ? new CompletableFuture<>() : check.result);
            checks.put(key, check);
            check.startCheck();
        }
        return check.formerResult.isDone() && !check.result.isDone() ? check.formerResult : check.result;
    }

    /** Answers a server that has written in the room, about another such server. Returns the cost. */
    long handleQuery(Connection connection, RemovalQuery query) {
        Room room = context.node().rooms().findRoom(query.roomId());
        if (room == null || !hasChain(room, connection.getPeer().getName()) || !hasChain(room, query.serverName())) {
            sendResult(connection, query, Result.UNKNOWN);
            return room == null ? 0 : room.getChains().getOrigins().size();
        }
        var _ = checkRemoval(room, query.serverName(), query.hopLimit())
                .thenAccept(result -> sendResult(connection, query, result));
        return room.getCurrentState().size();
    }

    private static boolean hasChain(Room room, String serverName) {
        return room.getChains().getOrigins().stream()
                .anyMatch(origin -> origin.getCertificate().name().equals(serverName));
    }

    private static void sendResult(Connection connection, RemovalQuery query, Result result) {
        connection.sendMessage(new Message.Media(
                result == Result.UNKNOWN
                        ? Reply.createUnavailable(query.requestId())
                        : new Reply(
                                query.requestId(), Status.AVAILABLE, result == Result.REMOVED ? 1 : 0, new byte[0])));
    }

    private final class Check {
        final CompletableFuture<Result> result = new CompletableFuture<>();
        final CompletableFuture<Result> formerResult;
        final long startMillis = context.getNow();

        private final Key key;
        private final Alarm alarm = new Alarm(context.node().scheduler(), this::advanceCheck);
        private final List<Peer> unaskedPeers = new ArrayList<>();
        private int unansweredCount;
        private boolean anyRemoved;

        Check(Key key, CompletableFuture<Result> formerResult) {
            this.key = key;
            this.formerResult = formerResult;
        }

        void startCheck() {
            context.node().scheduler().scheduleAction(startMillis + 2 * RENEWAL_MILLIS, () -> checks.remove(key, this));
            key.room.getServers().getAdmittingServers().stream()
                    .filter(name -> key.hopLimit > 0 && !name.equals(key.serverName))
                    .map(context.peers().getDirectory()::findPeer)
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparing((Peer peer) -> !peer.isConnected())
                            .thenComparing(Peer::isUnreachable))
                    .limit(MAX_ASKED_SERVERS)
                    .forEach(unaskedPeers::add);
            advanceCheck();
        }

        private void advanceCheck() {
            if (result.isDone()) {
                return;
            }
            for (Peer peer : List.copyOf(unaskedPeers)) {
                Connection connection = peer.getConnection();
                if (connection == null) {
                    context.peers().getPlanner().requestConnection(peer, DialPriority.REQUIRED);
                } else {
                    unaskedPeers.remove(peer);
                    sendQuery(connection);
                }
            }
            if ((unaskedPeers.isEmpty() && unansweredCount == 0)
                    || context.getNow() - startMillis >= key.hopLimit * TIMEOUT_MILLIS_PER_HOP) {
                result.complete(anyRemoved ? Result.REMOVED : Result.UNKNOWN);
            } else {
                alarm.wakeAfter(POLL_MILLIS);
            }
        }

        /** One member's consent suffices, because that member could fetch the file and supply it. */
        private void sendQuery(Connection connection) {
            MediaLink link = context.transfers().getLink(connection);
            link.expireRequests();
            unansweredCount++;
            var _ = link.queryRemoval(key.room.getId(), key.serverName, key.hopLimit - 1)
                    .thenAccept(reply -> {
                        unansweredCount--;
                        if (reply.status() == Status.AVAILABLE && reply.progress() == 0) {
                            result.complete(Result.NOT_REMOVED);
                        }
                        anyRemoved |= reply.status() == Status.AVAILABLE;
                    });
        }
    }
}
