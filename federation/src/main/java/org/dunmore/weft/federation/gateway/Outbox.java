package org.dunmore.weft.federation.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.gateway.Delivery.Priority;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Delivers messages about single events to servers that a room's links do not reach: it dials, sends and repeats until
 * the recipient confirms. While a recipient is absent, the cost does not depend on the number of its deliveries.
 */
public final class Outbox {
    private static final long DEMAND_INTERVAL_MILLIS = 1000;
    private static final long HELLO_POLL_MILLIS = 20;

    // A recipient throttles a peer above about 240 requests a second, after a burst of 9,500.
    private static final int MESSAGES_PER_SECOND = 100;
    private static final int BURST_MESSAGE_COUNT = 2000;

    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Alarm syncAlarm;
    private final Map<String, RecipientQueue> queues = new HashMap<>();

    /** Deliveries whose event may not be durable yet, and those of them for which no sync has been requested. */
    private final Map<Delivery, Priority> unsyncedDeliveries = new HashMap<>();

    private final List<Delivery> newDeliveries = new ArrayList<>();

    public Outbox(Scheduler scheduler, PeerManager peers) {
        this.scheduler = scheduler;
        this.peers = peers;
        syncAlarm = new Alarm(scheduler, this::enqueueAfterSync);
    }

    public void handlePeerChanged(Peer peer) {
        RecipientQueue queue = queues.get(peer.getName());
        if (queue != null) {
            queue.alarm.wakeNow();
        }
    }

    public void handleAnswer(Connection connection, Message.Answer answer) {
        RecipientQueue queue = queues.get(connection.getPeer().getName());
        if (queue != null && connection.equals(queue.connection)) {
            queue.handleAnswer(answer);
        }
    }

    /** Starts {@code delivery} once all writes so far are durable. */
    public void addDelivery(Delivery delivery, Priority priority) {
        unsyncedDeliveries.put(delivery, priority);
        newDeliveries.add(delivery);
        syncAlarm.wakeNow();
    }

    /** Changes the priority of {@code delivery}, unless it has ended. */
    void setPriority(Delivery delivery, Priority priority) {
        unsyncedDeliveries.replace(delivery, priority);
        RecipientQueue queue = queues.get(delivery.serverName);
        if (queue != null && queue.removePriority(delivery)) {
            queue.addPriority(delivery, priority);
        }
    }

    public void cancelDelivery(Delivery delivery) {
        unsyncedDeliveries.remove(delivery);
        RecipientQueue queue = queues.get(delivery.serverName);
        if (queue != null) {
            queue.removeDelivery(delivery);
        }
    }

    private void enqueueAfterSync() {
        List<Delivery> deliveries = List.copyOf(newDeliveries);
        newDeliveries.clear();
        scheduler.runAfterSync(() -> {
            for (Delivery delivery : deliveries) {
                Priority priority = unsyncedDeliveries.remove(delivery);
                if (priority != null) {
                    RecipientQueue queue = queues.computeIfAbsent(delivery.serverName, RecipientQueue::new);
                    queue.addPriority(delivery, priority);
                    queue.getWindow(delivery).waiting.add(delivery);
                    queue.alarm.wakeNow();
                }
            }
        });
    }

    /** The deliveries of one {@link Delivery.Kind} to one recipient. */
    private static final class Window {
        final SequencedSet<Delivery> waiting = new LinkedHashSet<>();
        int sentCount;

        /** A delivery that is confirmed at once does not keep an idle connection open. */
        boolean needsConnection(Peer peer) {
            return sentCount > 0 || (!peer.isConnected() && !waiting.isEmpty());
        }
    }

    /** The deliveries to one server. */
    private final class RecipientQueue {
        final String serverName;
        final Alarm alarm = new Alarm(scheduler, this::advanceQueue);
        final TokenBucket messageBudget = new TokenBucket(MESSAGES_PER_SECOND, BURST_MESSAGE_COUNT);

        /** Every delivery of this queue. No set is empty. */
        final Map<Priority, Set<Delivery>> deliveriesByPriority = new EnumMap<>(Priority.class);

        final Map<Delivery.Kind, Window> windows = new EnumMap<>(Delivery.Kind.class);

        /** The deliveries that were sent on {@link #connection}. */
        final Map<EventId, List<Transmission>> transmissions = new LinkedHashMap<>();

        @Nullable
        Connection connection;

        RecipientQueue(String serverName) {
            this.serverName = serverName;
        }

        Window getWindow(Delivery delivery) {
            return windows.computeIfAbsent(delivery.kind, _ -> new Window());
        }

        void addPriority(Delivery delivery, Priority priority) {
            deliveriesByPriority.computeIfAbsent(priority, _ -> new HashSet<>()).add(delivery);
        }

        boolean removePriority(Delivery delivery) {
            boolean removed =
                    deliveriesByPriority.values().stream().anyMatch(deliveries -> deliveries.remove(delivery));
            deliveriesByPriority.values().removeIf(Set::isEmpty);
            return removed;
        }

        void removeDelivery(Delivery delivery) {
            if (removePriority(delivery) && !getWindow(delivery).waiting.remove(delivery)) {
                getWindow(delivery).sentCount--;
                requireNonNull(transmissions.get(delivery.eventId)).removeIf(sent -> sent.delivery.equals(delivery));
                transmissions.remove(delivery.eventId, List.of());
            }
            alarm.wakeNow();
        }

        void handleAnswer(Message.Answer answer) {
            for (Transmission transmission : List.copyOf(getTransmissions(answer.eventId()))) {
                if (transmission.delivery.handleAnswer(answer)) {
                    removeDelivery(transmission.delivery);
                } else {
                    transmission.retryAlarm.wakeAt(transmission.backoff.getEndMillis());
                }
            }
        }

        private List<Transmission> getTransmissions(EventId eventId) {
            return transmissions.getOrDefault(eventId, List.of());
        }

        private void advanceQueue() {
            if (deliveriesByPriority.isEmpty()) {
                queues.remove(serverName, this);
                return;
            }
            Peer peer = peers.getDirectory().findPeer(serverName);
            if (peer == null) {
                // Users can invent any number of names, so there is no Peer and no timer. A descriptor wakes the queue.
                peers.requestDirectory();
                return;
            }
            if (windows.values().stream().anyMatch(window -> window.needsConnection(peer))) {
                requestConnection(peer);
            }
            if (!Objects.equals(connection, peer.getConnection())) {
                connection = peer.getConnection();
                requeueTransmissions();
            }
            if (connection != null) {
                windows.forEach(this::fillWindow);
            }
            alarm.wakeAfter(DEMAND_INTERVAL_MILLIS);
        }

        private void requestConnection(Peer peer) {
            Priority priority = Collections.min(deliveriesByPriority.keySet());
            if (peer.isUnreachable() && priority != Priority.URGENT) {
                peers.getPlanner().requestProbe(peer, DialPriority.LAZY);
            } else {
                peers.getPlanner()
                        .requestConnection(
                                peer, priority == Priority.BACKGROUND ? DialPriority.LAZY : DialPriority.REQUIRED);
            }
        }

        private void requeueTransmissions() {
            for (Transmission sent : transmissions.values().stream()
                    .flatMap(List::stream)
                    .toList()
                    .reversed()) {
                Window window = getWindow(sent.delivery);
                window.waiting.addFirst(sent.delivery);
                window.sentCount--;
            }
            transmissions.clear();
        }

        private void fillWindow(Delivery.Kind kind, Window window) {
            if (kind.dependsOnFeatures() && !requireNonNull(connection).hasReceivedHello()) {
                alarm.wakeAfter(HELLO_POLL_MILLIS);
                return;
            }
            while (window.sentCount < kind.windowSize
                    && !window.waiting.isEmpty()
                    && messageBudget.tryAcquire(scheduler.getNow())) {
                Transmission transmission = new Transmission(window.waiting.removeFirst());
                window.sentCount++;
                transmissions
                        .computeIfAbsent(transmission.delivery.eventId, _ -> new ArrayList<>())
                        .add(transmission);
                transmission.sendMessage();
            }
        }

        /** A delivery on one connection. It is repeated with a backoff if refused, and at the longest delay if unanswered. */
        private final class Transmission {
            final Delivery delivery;
            final Backoff backoff;
            final Alarm retryAlarm = new Alarm(scheduler, this::sendMessage);

            Transmission(Delivery delivery) {
                this.delivery = delivery;
                backoff = new Backoff(delivery.kind.minRetryMillis, delivery.kind.maxRetryMillis);
            }

            void sendMessage() {
                if (connection != null && getTransmissions(delivery.eventId).contains(this)) {
                    backoff.recordFailure(scheduler.getNow());
                    retryAlarm.wakeAfter(delivery.kind.maxRetryMillis);
                    delivery.sendMessage(connection);
                }
            }
        }
    }
}
