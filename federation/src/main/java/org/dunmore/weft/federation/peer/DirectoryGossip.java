package org.dunmore.weft.federation.peer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.Message.DirectorySummary;

/** Tells connected peers of changes in the {@link Directory}: new records at once, and its digest in case one is lost. */
final class DirectoryGossip {
    private static final long FORWARD_DELAY_MILLIS = 200;
    /** A changed digest is sent with one heartbeat in this many, so that peers do not all answer at once. */
    private static final int DIGEST_PERIOD = 5;

    /** A full message of a transfer means that this server is catching up. A digest then finds the peers that lack it too. */
    private static final int MAX_FORWARDED_RECORDS = DirectoryTransfer.RECORDS_PER_MESSAGE - 1;

    /** Every server passes a new descriptor on, so more would only multiply the copies on the links between sites. */
    private static final int SHARED_PATH_FANOUT = 3;

    /** With more connections the forwarding delay grows, so that a seed's rate of messages does not. */
    private static final int MAX_UNPACED_CONNECTION_COUNT = 64;

    /** The summary of a smaller directory is no longer than the digests of both ends' buckets. */
    private static final int MIN_RECORDS_FOR_BUCKETS = DirectoryDigest.BUCKET_COUNT;

    private static final int SCANNED_RECORDS_PER_COST = 16;
    private static final int REQUESTED_PEER_COUNT = 2;
    private static final long REQUEST_INTERVAL_MILLIS = 3000;

    private final NodeContext context;
    private final Directory directory;
    private final Collection<Connection> connections;
    private final List<byte[]> pendingRecords = new ArrayList<>();
    private final Predicate<Peer> isSeed;
    private final Alarm alarm;

    /** The connections on which this server's last digest had buckets. */
    private final Set<Connection> bucketRecipients = new HashSet<>();

    private final Set<Connection> ownRecordRecipients = new HashSet<>();
    private boolean hasPendingRevocation;
    private long nextRequestMillis = Scheduler.DISTANT_PAST;

    /** {@code connections} is a view of the open connections. */
    DirectoryGossip(
            NodeContext context, Directory directory, Collection<Connection> connections, Predicate<Peer> isSeed) {
        this.isSeed = isSeed;
        this.context = context;
        this.directory = directory;
        this.connections = connections;
        alarm = new Alarm(context.scheduler(), this::sendPendingRecords);
    }

    void forwardRecord(byte[] record) {
        pendingRecords.add(record);
        hasPendingRevocation |= Directory.isRevocation(record);
        int pacingFactor = hasPendingRevocation ? 1 : 1 + connections.size() / MAX_UNPACED_CONNECTION_COUNT;
        alarm.wakeAfter(FORWARD_DELAY_MILLIS * pacingFactor);
    }

    void handleDisconnected(Connection connection) {
        bucketRecipients.remove(connection);
        ownRecordRecipients.remove(connection);
    }

    void sendDigest(Connection connection) {
        bucketRecipients.remove(connection);
        sendDigest(connection, directory.createDigest());
    }

    /** See {@link Directory.Listener#tryRequestBuckets}. The peer answers buckets with its own. */
    boolean tryRequestBuckets(Connection connection) {
        boolean usesBuckets = directory.countRecords() > MIN_RECORDS_FOR_BUCKETS
                && connection.hasFeature(DirectoryDigest.BUCKETS_FEATURE);
        if (usesBuckets) {
            sendBuckets(connection);
        }
        return usesBuckets;
    }

    private void sendBuckets(Connection connection) {
        bucketRecipients.add(connection);
        sendDigest(connection, directory.createBucketDigest());
    }

    private void sendDigest(Connection connection, DirectoryDigest message) {
        connection.sentDirectoryDigest = message.digest();
        connection.unansweredDigestCount++;
        connection.sendMessage(message);
    }

    /** Answers a digest, and returns the cost. A peer repeats its digest to keep a directory link open, or to get this server's. */
    long handleDigest(Connection connection, DirectoryDigest message) {
        boolean differs = message.digest() != directory.getDigest();
        if (!message.bucketDigests().isEmpty()) {
            if (differs && !bucketRecipients.contains(connection)) {
                sendBuckets(connection);
            }
        } else if (message.digest() == connection.receivedDirectoryDigest) {
            connection.markUsed();
            if (differs && connection.sentDirectoryDigest != directory.getDigest()) {
                sendDigest(connection);
            }
        }
        connection.receivedDirectoryDigest = message.digest();
        long cost = directory.handleDigest(connection, message);
        // This follows the summary, whose response must still hold the descriptor of a lost disk.
        byte[] ownRecord = directory.findNewOwnRecord();
        if (ownRecord != null
                && connection.outbound
                && connection.hasFeature(DirectoryDigest.BUCKETS_FEATURE)
                && message.recordCount() > directory.countRecords() + DirectoryFetcher.MAX_SMALL_DIFFERENCE
                && ownRecordRecipients.add(connection)) {
            connection.sendMessage(new DirectoryRecords(List.of(ownRecord)));
        }
        return cost;
    }

    /** Answers a summary, and returns the cost. If it is limited and lacks many records, the peer chooses a source by the digest. */
    long handleSummary(Connection connection, DirectorySummary message) {
        long scanCost = directory.countRecords() / SCANNED_RECORDS_PER_COST;
        if (!message.limited() || !directory.hasManyMoreRecords(message)) {
            return scanCost + directory.handleSummary(connection, message);
        }
        Directory.cancelTransfer(connection);
        connection.unansweredDigestCount = Math.max(0, connection.unansweredDigestCount - 1);
        sendDigest(connection);
        return scanCost + message.hashes().size();
    }

    /** Makes some peers send a changed digest now, which they would otherwise send with a later heartbeat. */
    void requestDigests() {
        long now = context.scheduler().getNow();
        if (now < nextRequestMillis) {
            return;
        }
        nextRequestMillis = now + REQUEST_INTERVAL_MILLIS;
        connections.stream()
                .sorted(Comparator.comparing(connection -> !isSeed.test(connection.getPeer())))
                .limit(REQUESTED_PEER_COUNT)
                .forEach(connection -> {
                    if (connection.sentDirectoryDigest != directory.getDigest()) {
                        sendDigest(connection);
                    }
                    sendDigest(connection);
                });
    }

    void sendChangedDigests() {
        for (Connection connection : connections) {
            if (connection.sentDirectoryDigest != directory.getDigest()
                    && (context.settings().metered() || context.scheduler().drawRandom(DIGEST_PERIOD) == 0)) {
                sendDigest(connection);
            }
        }
    }

    /** A fetch holds descriptors back until its end, or each of its messages would cause a message to every peer. */
    private void sendPendingRecords() {
        if (directory.isFetching() && !hasPendingRevocation) {
            alarm.wakeAfter(FORWARD_DELAY_MILLIS);
            return;
        }
        if (pendingRecords.size() > MAX_FORWARDED_RECORDS) {
            connections.forEach(this::sendDigest);
        } else {
            selectRecipients().forEach(connection -> connection.sendMessage(new DirectoryRecords(pendingRecords)));
        }
        pendingRecords.clear();
        hasPendingRevocation = false;
    }

    private Collection<Connection> selectRecipients() {
        if (hasPendingRevocation) {
            return connections;
        }
        List<Connection> recipients = new ArrayList<>();
        List<Connection> shared = new ArrayList<>();
        // A server that starts sends its descriptor to the seeds itself.
        boolean skipsFarSeeds = !pendingRecords.contains(directory.findNewOwnRecord());
        connections.stream()
                .filter(connection -> !connection.isPeerNew)
                .filter(connection ->
                        !(skipsFarSeeds && connection.getPeer().isShared() && isSeed.test(connection.getPeer())))
                .forEach(connection -> (connection.getPeer().isShared() ? shared : recipients).add(connection));
        for (int count = 0; count < SHARED_PATH_FANOUT && !shared.isEmpty(); count++) {
            recipients.add(shared.remove(context.scheduler().drawRandom(shared.size())));
        }
        return recipients;
    }
}
