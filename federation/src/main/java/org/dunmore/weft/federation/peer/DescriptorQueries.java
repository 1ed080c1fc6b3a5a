package org.dunmore.weft.federation.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.DescriptorQuery;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;

/** Fetches the descriptor that a join waits for ahead of the directory, which takes a minute at 1,000 servers and 64 kbit/s. */
final class DescriptorQueries {
    /** Users name any number of unknown servers. At most this many queries leave in one {@link #RETRY_MILLIS}. */
    private static final int MAX_RECENT_QUERIES = 8;

    private static final long RETRY_MILLIS = 2000;

    private final Scheduler scheduler;
    private final Directory directory;
    private final Collection<Connection> connections;
    private final Predicate<Peer> isSeed;
    private final Map<String, Long> queryMillisByName = new HashMap<>();

    /** {@code connections} is a view of the open connections. */
    DescriptorQueries(
            Scheduler scheduler, Directory directory, Collection<Connection> connections, Predicate<Peer> isSeed) {
        this.scheduler = scheduler;
        this.directory = directory;
        this.connections = connections;
        this.isSeed = isSeed;
    }

    /** Asks a random connected seed, unless the descriptor is known or was lately asked for. The caller repeats the call. */
    void requestDescriptor(String serverName) {
        long now = scheduler.getNow();
        queryMillisByName.values().removeIf(millis -> now - millis >= RETRY_MILLIS);
        if (directory.findCertificate(serverName) != null
                || queryMillisByName.containsKey(serverName)
                || queryMillisByName.size() >= MAX_RECENT_QUERIES
                || serverName.getBytes(UTF_8).length > Identifiers.MAX_BYTES) {
            return;
        }
        List<Connection> seeds = connections.stream()
                .filter(connection -> isSeed.test(connection.getPeer()))
                .filter(connection -> connection.hasFeature(DirectoryDigest.BUCKETS_FEATURE))
                .toList();
        if (!seeds.isEmpty()) {
            queryMillisByName.put(serverName, now);
            seeds.get(scheduler.drawRandom(seeds.size())).sendMessage(new DescriptorQuery(serverName));
        }
    }

    /** Returns the cost. */
    long handleQuery(Connection connection, DescriptorQuery query) {
        byte[] record = directory.findDescriptorRecord(query.serverName());
        if (record != null) {
            connection.sendMessage(new DirectoryRecords(List.of(record)));
        }
        return 0;
    }
}
