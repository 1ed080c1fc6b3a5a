package org.dunmore.weft.federation.peer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;

/** Tells connected peers of changes in the {@link Directory}: new records at once, and its digest in case one is lost. */
final class DirectoryGossip {
    private static final long FORWARD_DELAY_MILLIS = 200;
    /** A changed digest is sent with one heartbeat in this many, so that peers do not all answer at once. */
    private static final int DIGEST_PERIOD = 5;

    /** More new records at once mean that this server is catching up. A digest then finds the peers that lack them too. */
    private static final int MAX_FORWARDED_RECORDS = 8;

    private final NodeContext context;
    private final Directory directory;
    private final Collection<Connection> connections;
    private final List<byte[]> pendingRecords = new ArrayList<>();
    private final Alarm alarm;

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
        connection.sendMessage(new DirectoryDigest(directory.getDigest()));
    }

    void sendChangedDigests() {
        for (Connection connection : connections) {
            if (connection.sentDirectoryDigest != directory.getDigest()
                    && (context.settings().metered() || context.scheduler().drawRandom(DIGEST_PERIOD) == 0)) {
                sendDigest(connection);
            }
        }
    }

    private void sendPendingRecords() {
        if (pendingRecords.size() > MAX_FORWARDED_RECORDS) {
            connections.forEach(this::sendDigest);
        } else {
            connections.forEach(connection -> Directory.sendRecords(connection, pendingRecords));
        }
        pendingRecords.clear();
    }
}
