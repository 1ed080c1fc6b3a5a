package org.dunmore.weft.federation.peer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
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

    private static final int REQUESTED_PEER_COUNT = 2;
    private static final long REQUEST_INTERVAL_MILLIS = 3000;

    private final NodeContext context;
    private final Directory directory;
    private final Collection<Connection> connections;
    private final List<byte[]> pendingRecords = new ArrayList<>();
    private final Alarm alarm;
    private long nextRequestMillis = Scheduler.DISTANT_PAST;

    /** {@code connections} is a view of the open connections. */
    DirectoryGossip(NodeContext context, Directory directory, Collection<Connection> connections) {
        this.context = context;
        this.directory = directory;
        this.connections = connections;
        alarm = new Alarm(context.scheduler(), this::sendPendingRecords);
    }

    void forwardRecord(byte[] record) {
        pendingRecords.add(record);
        alarm.wakeAfter(FORWARD_DELAY_MILLIS);
    }

    void sendDigest(Connection connection) {
        connection.sentDirectoryDigest = directory.getDigest();
        connection.unansweredDigestCount++;
        connection.sendMessage(directory.createDigest());
    }

    /** Answers a digest, and returns the cost. A peer repeats its digest to keep a directory link open, or to get this server's. */
    long handleDigest(Connection connection, DirectoryDigest message) {
        if (message.digest() == connection.receivedDirectoryDigest) {
            connection.markUsed();
            if (message.digest() != directory.getDigest() && connection.sentDirectoryDigest != directory.getDigest()) {
                sendDigest(connection);
            }
        }
        connection.receivedDirectoryDigest = message.digest();
        return directory.handleDigest(connection, message);
    }

    /** Answers a summary, and returns the cost. If it is limited and lacks many records, the peer chooses a source by the digest. */
    long handleSummary(Connection connection, DirectorySummary message) {
        int recordCount = Math.min(directory.createDigest().recordCount(), DirectorySummary.MAX_HASHES);
        if (!message.limited() || recordCount <= message.hashes().size() + DirectoryFetcher.MAX_SMALL_DIFFERENCE) {
            return directory.handleSummary(connection, message);
        }
        Directory.cancelTransfer(connection);
        connection.unansweredDigestCount = Math.max(0, connection.unansweredDigestCount - 1);
        sendDigest(connection);
        return message.hashes().size();
    }

    /** Makes some peers send a changed digest now, which they would otherwise send with a later heartbeat. */
    void requestDigests(Predicate<Peer> isSeed) {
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
        if (directory.isFetching() && pendingRecords.stream().noneMatch(Directory::isRevocation)) {
            alarm.wakeAfter(FORWARD_DELAY_MILLIS);
            return;
        }
        if (pendingRecords.size() > MAX_FORWARDED_RECORDS) {
            connections.forEach(this::sendDigest);
        } else {
            selectRecipients().forEach(connection -> connection.sendMessage(new DirectoryRecords(pendingRecords)));
        }
        pendingRecords.clear();
    }

    private Collection<Connection> selectRecipients() {
        if (pendingRecords.stream().anyMatch(Directory::isRevocation)) {
            return connections;
        }
        List<Connection> recipients = new ArrayList<>();
        List<Connection> shared = new ArrayList<>();
        connections.stream()
                .filter(connection -> !connection.isPeerNew)
                .forEach(connection -> (connection.getPeer().isShared() ? shared : recipients).add(connection));
        for (int count = 0; count < SHARED_PATH_FANOUT && !shared.isEmpty(); count++) {
            recipients.add(shared.remove(context.scheduler().drawRandom(shared.size())));
        }
        return recipients;
    }
}
