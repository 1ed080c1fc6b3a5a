package org.dunmore.weft.federation.gateway;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.OriginProbe;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.DeliveredEvents;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** Makes the offers and the requests for heads that precede an automatic seal or its lift. */
public final class OriginProbes {
    /** All probes of one room and server share their requests, which so use a quarter of the server's request limit. */
    private static final long MIN_REQUEST_INTERVAL_MILLIS = 2000;

    private record Target(RoomId roomId, String serverName) {}

    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Outbox outbox;
    private final Map<Target, HeadsExchange> exchanges = new HashMap<>();

    public OriginProbes(Scheduler scheduler, PeerManager peers, Replicator replicator, Outbox outbox) {
        this.scheduler = scheduler;
        this.peers = peers;
        this.replicator = replicator;
        this.outbox = outbox;
    }

    public OriginProbe createProbe(Room room, int position, String serverName) {
        return new Probe(
                exchanges.computeIfAbsent(
                        new Target(room.getId(), serverName), _ -> new HeadsExchange(room, serverName)),
                room.getEvent(position).getId());
    }

    public void handleHeads(Connection connection, Message.Heads message) {
        HeadsExchange exchange =
                exchanges.get(new Target(message.roomId(), connection.getPeer().getName()));
        if (exchange != null) {
            exchange.handleHeads(connection, message);
        }
    }

    /** The requests for the heads that one server has in one room. */
    private final class HeadsExchange {
        final Room room;
        final String serverName;
        final Set<Probe> activeProbes = new LinkedHashSet<>();

        private final Alarm requestAlarm = new Alarm(scheduler, this::sendRequest);
        private long nextRequestMillis = Scheduler.DISTANT_PAST;
        private boolean awaitsHeads;

        /** The connection of the unanswered request, and whether a ping has followed it and been answered. */
        private @Nullable Connection requestConnection;

        private boolean hasSentPing;
        private boolean hasReceivedPong;

        HeadsExchange(Room room, String serverName) {
            this.room = room;
            this.serverName = serverName;
        }

        @Nullable
        Connection findConnection() {
            Peer peer = peers.getDirectory().findPeer(serverName);
            return peer == null ? null : peer.getConnection();
        }

        void scheduleRequest() {
            requestAlarm.wakeAt(Math.max(scheduler.getNow(), nextRequestMillis));
        }

        void handleHeads(Connection connection, Message.Heads message) {
            if (awaitsHeads) {
                awaitsHeads = false;
                requestConnection = null;
                List<Head> heads = message.heads();
                List<EventId> headIds = heads.stream().map(Head::id).toList();
                activeProbes.forEach(probe -> probe.holdings = new OriginProbe.Holdings(
                        connection.getId(),
                        headIds,
                        countReceivedEvents(heads, probe.initialLength),
                        message.hasRecoveredOwnEvents()));
            }
        }

        private void sendRequest() {
            Connection connection = findConnection();
            if (connection != null && !activeProbes.isEmpty()) {
                awaitsHeads = true;
                nextRequestMillis = scheduler.getNow() + MIN_REQUEST_INTERVAL_MILLIS;
                connection.sendMessage(new Message.HeadsRequest(room.getId()));
                if (!connection.equals(requestConnection)) {
                    requestConnection = connection;
                    hasSentPing = false;
                    hasReceivedPong = false;
                } else if (!hasIgnoredRequest()) {
                    hasSentPing = true;
                    connection.sendMessage(new Message.Ping());
                }
            }
        }

        boolean hasIgnoredRequest() {
            if (requestConnection == null || !requestConnection.equals(findConnection())) {
                return false;
            }
            hasReceivedPong |= hasSentPing && !requestConnection.awaitsPong();
            return hasReceivedPong;
        }

        /** A restored server receives its own events too. Those from {@code initialLength} on may be new, and do not count. */
        private long countReceivedEvents(List<Head> heads, int initialLength) {
            Map<ServerKey, Integer> countsByOrigin = new HashMap<>();
            for (Head head : heads) {
                Origin origin = room.getChains().findOrigin(head.origin());
                if (origin != null
                        && (!origin.getCertificate().name().equals(serverName)
                                || isStoredBelow(head, origin, initialLength))) {
                    int count =
                            Math.min(head.sequence(), origin.getLatestBranch().getHeadSequence());
                    countsByOrigin.merge(head.origin(), count, Math::max);
                }
            }
            return countsByOrigin.values().stream().mapToLong(count -> count).sum();
        }

        private boolean isStoredBelow(Head head, Origin origin, int endPosition) {
            int position = room.findPosition(head.id(), origin);
            return position >= 0
                    && position < endPosition
                    && room.getEvent(position).getSequence() == head.sequence();
        }
    }

    private final class Probe extends Delivery implements OriginProbe {
        @Nullable
        Holdings holdings;

        final int initialLength;

        private final HeadsExchange exchange;

        Probe(HeadsExchange exchange, EventId eventId) {
            super(Delivery.Kind.PERIODIC_OFFER, exchange.serverName, eventId);
            this.exchange = exchange;
            initialLength = exchange.room.getLength();
            var _ = trackDeliveries();
        }

        @Override
        public void startOffer() {
            if (exchange.activeProbes.add(this)) {
                outbox.addDelivery(this, Delivery.Priority.BACKGROUND);
            }
        }

        @Override
        public void stopOffer() {
            exchange.activeProbes.remove(this);
            outbox.cancelDelivery(this);
            holdings = null;
        }

        @Override
        public @Nullable Holdings takeHoldings() {
            Holdings result = holdings;
            holdings = null;
            return result;
        }

        @Override
        public boolean hasIgnoredRequest() {
            return exchange.hasIgnoredRequest();
        }

        @Override
        public boolean hasDeliveredEvent(int position) {
            DeliveredEvents deliveries = trackDeliveries();
            return deliveries != null && deliveries.containsPosition(position);
        }

        private @Nullable DeliveredEvents trackDeliveries() {
            return replicator.trackDeliveries(exchange.room.getId(), exchange.serverName);
        }

        @Override
        public boolean isConnected() {
            return exchange.findConnection() != null;
        }

        @Override
        public boolean hasIdleConnection() {
            Connection connection = exchange.findConnection();
            return connection != null && !connection.isOverdue() && !connection.isChunking();
        }

        @Override
        public boolean isBacklogPending() {
            RoomReplica replica = replicator.findReplica(exchange.room.getId());
            return replica != null && replica.getPendingEventCount() > 0;
        }

        @Override
        protected void sendMessage(Connection connection) {
            connection.sendMessage(new Message.Offer(exchange.room.getId(), eventId));
            exchange.scheduleRequest();
        }

        @Override
        protected boolean handleAnswer(Message.Answer answer) {
            return false;
        }
    }
}
