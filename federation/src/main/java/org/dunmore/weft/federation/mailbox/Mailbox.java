package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/** Replicates device records and delivers to-device messages between servers (docs/spec/mailbox.md). Without keys it sends nothing. */
public final class Mailbox implements MailboxGateway {
    private static final int BASE_COST = 200;
    private static final int SIGNATURE_COST = 100;
    private static final int BYTES_PER_COST_UNIT = 20;
    private static final long SWEEP_INTERVAL_MILLIS = 3_600_000;
    private static final long SWEEP_TASK_INTERVAL_MILLIS = 1000;

    private final MailboxContext context;
    private final Homes homes;
    private final RecordRequests requests;
    private final HomeRecords homeRecords;
    private final PayloadTopics topics;
    private final RecordResponder responder;
    private final RecordGossip gossip;
    private final RecordPuller sitePuller;
    private final RecordPuller sharedPuller;
    private final RecordPublisher publisher;
    private final OutboundQueues outboundQueues;
    private final ForwardedQueues forwardedQueues;
    private final BatchInbox inbox;
    private final BatchReceiver receiver;
    private final RoomLane roomLane;
    private final BodyCache bodies = new BodyCache();
    private @Nullable MailboxHandler handler;

    public Mailbox(NodeContext node, PeerManager peers, ServerLogGate serverLog, RecoveryGate recovery) {
        Signatures signatures = new Signatures(node.identity(), peers.getDirectory());
        context = new MailboxContext(
                node,
                peers,
                new MailboxPeers(peers, node.scheduler()),
                signatures,
                new RecordStore(node.store(), signatures, node.scheduler()),
                serverLog,
                () -> requireNonNull(handler),
                this::getHomes,
                this::getTopics);
        homes = new Homes(context);
        requests = new RecordRequests(context);
        homeRecords = new HomeRecords(context, requests);
        responder = new RecordResponder(context);
        gossip = new RecordGossip(context);
        sitePuller = new RecordPuller(context, requests);
        sharedPuller = new RecordPuller(context, requests);
        outboundQueues = new OutboundQueues(context);
        topics = new PayloadTopics(context, outboundQueues);
        forwardedQueues = new ForwardedQueues(context);
        inbox = new BatchInbox(context);
        publisher = new RecordPublisher(context, recovery, outboundQueues);
        roomLane = new RoomLane(context);
        receiver = new BatchReceiver(context, inbox, publisher, outboundQueues, forwardedQueues, roomLane);
    }

    public RoomLane getRoomLane() {
        return roomLane;
    }

    @Override
    public void startMailbox(MailboxHandler value) {
        handler = value;
        context.records().addListener(this::handleRecord);
        outboundQueues.loadQueues();
        forwardedQueues.loadQueues();
        roomLane.startLane();
        streamQueues().forEach(BatchQueue::wakeQueue);
        publisher.startPublishing();
        topics.startTopics();
        homes.wakeHomes();
        scheduleSweep(new ArrayDeque<>());
    }

    /** Sets the free space of this disk above its reserve. The batches of other servers take a small part of it. */
    public void setSpareBytes(LongSupplier bytes) {
        forwardedQueues.getQuota().setSpareBytes(bytes);
    }

    public MailboxStatus getStatus() {
        return new MailboxStatus(
                homes.listOwnHomeNames(),
                streamOwnQueues()
                        .filter(BatchQueue::isPending)
                        .map(queue -> queue.queueId.destination())
                        .distinct()
                        .sorted()
                        .toList(),
                forwardedQueues.getQuota().getUsagesByDestination());
    }

    @Override
    public void invalidateRecord(String userId) {
        publisher.invalidateRecord(userId);
    }

    @Override
    public void sendRecord(String userId, Set<String> destinations) {
        Stream.of(context.records().findRecord(userId), context.records().findPatch(userId))
                .filter(record -> record != null && context.isStorageAvailable())
                .forEach(record -> publisher.queueRecord(record, destinations));
    }

    @Override
    public Freshness getFreshness(String userId) {
        return context.records().getFreshness(userId);
    }

    @Override
    public void setFreshness(String userId, Freshness freshness) {
        if (context.isStorageAvailable()) {
            context.records().setFreshness(userId, freshness);
        }
    }

    @Override
    public boolean hasRecord(String userId) {
        return context.records().getLastVersion(userId) != 0;
    }

    @Override
    public byte @Nullable [] findRecordBody(String userId) {
        return readBody(context.records().findRecord(userId));
    }

    @Override
    public byte @Nullable [] findPatchBody(String userId) {
        return readBody(context.records().findPatch(userId));
    }

    private static byte @Nullable [] readBody(@Nullable DeviceRecord record) {
        try {
            return record == null ? null : record.readBody();
        } catch (MalformedDataException _) {
            return null;
        }
    }

    @Override
    public CompletableFuture<MailboxGateway.Availability> fetchRecords(String serverName, Collection<String> userIds) {
        List<Long> recordIds = userIds.stream().flatMap(DeviceRecord::streamIds).toList();
        BooleanSupplier isAnswerable = () ->
                userIds.stream().allMatch(userId -> hasRecord(userId) || getFreshness(userId) != Freshness.UNCONFIRMED);
        return requests.fetchRecords(serverName, recordIds, !isAnswerable.getAsBoolean())
                .thenCompose(availability -> availability == Availability.UNREACHABLE
                        ? homeRecords.fetchRecords(recordIds, isAnswerable).thenApply(_ -> availability)
                        : CompletableFuture.completedFuture(availability));
    }

    @Override
    public MailboxGateway.Availability getAvailability(String serverName) {
        return context.peers().getAvailability(serverName);
    }

    @Override
    public boolean hasQuota(String senderId, String destination) {
        return outboundQueues.hasQuota(senderId, destination);
    }

    @Override
    public void sendPayload(String senderId, String destination, byte[] payload) {
        outboundQueues.addPayload(senderId, destination, Payloads.wrapMessages(payload));
    }

    @Override
    public long findLastPendingPayload(String senderId, String destination) {
        OutboundQueue queue = outboundQueues.findQueue(destination);
        return queue == null ? 0 : queue.getUsage(senderId).lastPayloadId();
    }

    @Override
    public boolean hasAppliedPayload(String origin, long payloadId) {
        return inbox.hasNumber(origin, payloadId);
    }

    public PayloadTopics getTopics() {
        return topics;
    }

    public MailboxExport startExport(ServerCertificate recipient) {
        return new MailboxExport(context, responder, streamQueues(), recipient);
    }

    public void applyBundleMessage(MailboxMessage message) {
        switch (message) {
            case MailboxMessage.RecordList list -> importRecords(list);
            case MailboxMessage.SignedBatch batch -> receiver.storeBatch(batch.bytes(), null);
            case MailboxMessage.SignedReceipt receipt -> receiver.applyReceipt(receipt.bytes(), null);
            default -> {}
        }
    }

    public void handleHello(Connection connection) {
        context.peers().handleHello(connection);
        gossip.handleHello(connection);
        if (connection.hasFeature(MailboxMessage.FEATURE)
                && outboundQueues.findQueue(connection.getPeer().getName()) != null) {
            receiver.handleHello(connection);
        }
        homes.handleHello(connection);
        homeRecords.handleHello();
        streamQueues()
                .filter(queue -> queue.isPending() && queue.mayUsePeer(connection.getPeer()))
                .sorted(Comparator.comparingLong(BatchQueue::getRank))
                .forEach(BatchQueue::wakeQueue);
    }

    /** The peer may have a new key. */
    public void handlePeerChanged(Peer peer) {
        wakeOutboundQueue(peer.getName());
        sitePuller.handlePeerChanged();
        sharedPuller.handlePeerChanged();
    }

    public void handleDisconnected(Connection connection) {
        sitePuller.handleDisconnected(connection);
        sharedPuller.handleDisconnected(connection);
        requests.handleDisconnected(connection);
        homes.handleDisconnected(connection);
        context.peers().handleDisconnected(connection);
    }

    /** Returns the cost of {@code receivedMessage}. The peer's budget does not pay for one that was requested or brought progress. */
    public long handleMessage(Connection connection, MailboxMessage receivedMessage) {
        MailboxMessage message = expandBodies(connection, receivedMessage);
        long cost = BASE_COST
                + listSignedData(message).stream()
                        .mapToLong(bytes -> SIGNATURE_COST + (long) bytes.length / BYTES_PER_COST_UNIT)
                        .sum();
        if (handler != null && routeMessage(connection, message)) {
            connection.grantAllowance(cost);
        }
        return cost;
    }

    /** Only an origin omits bodies, and only for a home. */
    private MailboxMessage expandBodies(Connection connection, MailboxMessage message) {
        if (message instanceof MailboxMessage.SignedBatch batch) {
            QueueId queueId = Batch.parseHeader(batch.bytes()).queueId();
            if (queueId.origin().equals(connection.getPeer().getName())
                    && !queueId.destination().equals(context.getServerName())) {
                return new MailboxMessage.SignedBatch(bodies.expandBatch(batch.bytes()));
            }
        }
        return message;
    }

    private boolean routeMessage(Connection connection, MailboxMessage message) {
        switch (message) {
            case MailboxMessage.RecordDigest(long digest) -> {
                if (!context.node().settings().metered()) {
                    (connection.getPeer().isShared() ? sharedPuller : sitePuller).handleDigest(connection, digest);
                }
            }
            case MailboxMessage.Request request -> responder.handleRequest(connection, request);
            case MailboxMessage.Reply reply -> {
                if (reply instanceof MailboxMessage.RecordList list) {
                    importRecords(list);
                }
                return requests.handleReply(connection, reply);
            }
            case MailboxMessage.QueueOffer offer -> receiver.handleOffer(connection, offer);
            case MailboxMessage.QueueStatus status -> {
                context.peers().openChannel(connection).recordStatus();
                receiver.handleStatus(connection, status);
            }
            case MailboxMessage.HomeRequest request -> {
                if (homes.handleRequest(connection, request)) {
                    forwardedQueues.wakeQueues(connection.getPeer().getName());
                }
            }
            case MailboxMessage.SignedBatch batch -> {
                return receiver.handleBatch(connection, batch.bytes());
            }
            case MailboxMessage.SignedReceipt receipt -> {
                return receiver.applyReceipt(receipt.bytes(), connection);
            }
        }
        return false;
    }

    private static List<byte[]> listSignedData(MailboxMessage message) {
        return switch (message) {
            case MailboxMessage.RecordList list -> list.records();
            case MailboxMessage.SignedBatch batch -> List.of(batch.bytes());
            case MailboxMessage.SignedReceipt receipt -> List.of(receipt.bytes());
            default -> List.of();
        };
    }

    private void importRecords(MailboxMessage.RecordList list) {
        if (context.isStorageAvailable()) {
            // A malformed record refuses the list, so it must be found before the first write.
            list.records().forEach(DeviceRecord::parseRecord);
            list.records().forEach(context.records()::importRecord);
        }
    }

    private void handleRecord(DeviceRecord record) {
        if (record.getOrigin().equals(context.getServerName())) {
            publisher.handleOwnRecord(record);
            homes.wakeHomes();
            // Meanwhile the record supplements this disk's rows in the answers to local users.
            if (record.isOfUser() && context.serverLog().mayLackRows()) {
                context.getHandler().handleRecordChange(record.getOwner());
            }
        } else if (record.isOfUser()) {
            context.getHandler().handleRecordChange(record.getOwner());
            // An invitee's server knows only its inviter's, and gossip reaches no metered server.
            publisher.queueRecord(
                    record,
                    context.getHandler().listInviteRoomServers(record.getOwner()).stream()
                            .filter(name -> !name.equals(record.getOrigin())
                                    && context.peers().isMetered(name))
                            .toList());
        } else {
            wakeOutboundQueue(record.subject());
        }
    }

    private void wakeOutboundQueue(String destination) {
        OutboundQueue queue = outboundQueues.findQueue(destination);
        if (queue != null) {
            queue.wakeQueue();
        }
    }

    private void scheduleSweep(ArrayDeque<Runnable> tasks) {
        Scheduler scheduler = context.getScheduler();
        scheduler.scheduleAction(
                scheduler.getNow() + (tasks.isEmpty() ? SWEEP_INTERVAL_MILLIS : SWEEP_TASK_INTERVAL_MILLIS), () -> {
                    if (tasks.isEmpty()) {
                        tasks.addAll(outboundQueues.listSweepTasks());
                        tasks.add(forwardedQueues::advanceHour);
                    } else if (context.isStorageAvailable()) {
                        tasks.remove().run();
                    }
                    scheduleSweep(tasks);
                });
    }

    private Homes getHomes() {
        return homes;
    }

    private Stream<BatchQueue> streamQueues() {
        return Stream.concat(streamOwnQueues(), forwardedQueues.getQueues().stream());
    }

    private Stream<BatchQueue> streamOwnQueues() {
        return Stream.concat(outboundQueues.getQueues().stream(), roomLane.getQueues().stream());
    }
}
