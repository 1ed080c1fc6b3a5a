package org.dunmore.weft.federation.erasure;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.reconcile.IncompleteTransfers;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Answer;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;
import org.dunmore.weft.federation.wire.Message.ErasureRequest;

/**
 * Lets an origin that has left ask a redaction's source whether the redaction takes effect there. The query is an {@link
 * ErasureRequest} for the origin's own event, and the source confirms with the same request.
 */
final class SourceQueries {
    private record Key(Room room, int redactionPosition) {}

    private final NodeContext context;
    private final Outbox outbox;
    private final Function<Room, RoomView> views;
    private final TopLevelServers topLevelServers;
    private final BiPredicate<Room, Integer> isRequestDue;

    /** One for each queued redaction that has lacked evidence while this server was not joined. */
    private final Map<Key, QueryDelivery> queries = new HashMap<>();

    /** {@code isRequestDue} tests whether the redaction at a position justifies a request at this moment. */
    SourceQueries(
            NodeContext context,
            Outbox outbox,
            Function<Room, RoomView> views,
            TopLevelServers topLevelServers,
            BiPredicate<Room, Integer> isRequestDue) {
        this.context = context;
        this.outbox = outbox;
        this.views = views;
        this.topLevelServers = topLevelServers;
        this.isRequestDue = isRequestDue;
    }

    /** Queries {@code sourceName} if {@code target} is this server's event, unless that query is pending. */
    void startQuery(Room room, int redactionPosition, StoredEvent target, String sourceName) {
        if (!isWrittenBy(room, target, context.getServerName())) {
            return;
        }
        QueryDelivery query = queries.computeIfAbsent(
                new Key(room, redactionPosition), _ -> new QueryDelivery(room, target, sourceName));
        if (!query.isPending) {
            query.isPending = true;
            outbox.addDelivery(query, Delivery.Priority.BACKGROUND);
        }
    }

    void cancelQuery(Room room, int redactionPosition) {
        QueryDelivery query = queries.remove(new Key(room, redactionPosition));
        if (query != null) {
            outbox.cancelDelivery(query);
        }
    }

    boolean hasTimedOut(Room room, int redactionPosition) {
        QueryDelivery query = queries.get(new Key(room, redactionPosition));
        return query != null
                && context.scheduler().getNow() - query.startMillis >= IncompleteTransfers.TIMEOUT.toMillis();
    }

    /** Answers {@code request} and returns true if it is a query, which is so if the peer wrote its event. */
    boolean answerQuery(Connection connection, ErasureRequest request) {
        Room room = context.rooms().findRoom(request.roomId());
        int position = room == null ? -1 : room.findPosition(request.eventId());
        if (room == null
                || position < 0
                || !isWrittenBy(
                        room, room.getEvent(position), connection.getPeer().getName())) {
            return false;
        }
        RoomView view = views.apply(room);
        StoredEvent redaction =
                view.showContent(position, view.createDependencies()).redaction();
        // An erased event without a redaction is shown as its own.
        // The origin signs for any request of a top-level server, so only its ProofRequests may send one.
        boolean isSettled = redaction == null
                || redaction.getPosition() == position
                || view.getRedactions().isContested(redaction, room.getEvent(position))
                || topLevelServers.includesServer(room, context.getServerName());
        if (redaction != null && !isSettled && isRequestDue.test(room, redaction.getPosition())) {
            connection.sendMessage(request);
        }
        connection.sendMessage(new ErasureReceipt(request.roomId(), request.eventId(), isSettled, null));
        return true;
    }

    private static boolean isWrittenBy(Room room, StoredEvent event, String serverName) {
        return room.getOrigin(event).getCertificate().name().equals(serverName);
    }

    private final class QueryDelivery extends Delivery {
        private final Room room;
        private final long startMillis = context.scheduler().getNow();
        private boolean isPending;

        QueryDelivery(Room room, StoredEvent target, String sourceName) {
            super(Kind.ERASURE_QUERY, sourceName, target.getId());
            this.room = room;
        }

        @Override
        protected void sendMessage(Connection connection) {
            connection.sendMessage(new ErasureRequest(room.getId(), eventId));
        }

        @Override
        protected boolean handleAnswer(Answer answer) {
            isPending = !(answer instanceof ErasureReceipt receipt && receipt.settled());
            return !isPending;
        }
    }
}
