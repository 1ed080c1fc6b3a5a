package org.dunmore.weft.federation.report;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Report;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the status reports which servers are in contact with this one. A link counts if both its ends list it, so
 * the last report of a server that is down or beyond a split needs no expiry.
 */
final class ContactGraph {
    /** The time in which a server replaces a lost parent and the reports of that arrive. */
    private static final long REPAIR_MILLIS = 20_000;

    /** After a start, directory links are dialed within this time. */
    private static final long START_MILLIS = 45_000;

    /** The longest time for which the first reports of new servers delay the confirmation of an outage. */
    private static final long MAX_DISCOVERY_DELAY_MILLIS = 300_000;

    /** A search visits every server, and reports change more often among more servers. This keeps its share of the CPU constant. */
    private static final long SEARCH_INTERVAL_MILLIS_PER_SERVER = 5;

    private record Vertex(Peer peer, Report.Header header, StatusReport status) {}

    /** A time without a chain of links, from the monotonic {@code startMillis}. */
    private record Outage(
            long startMillis, boolean confirmed, @Nullable Long lastContactMillis) {}

    private final NodeContext context;
    private final PeerManager peers;
    private final ReportStore store;
    private final Map<String, Vertex> verticesByName = new HashMap<>();
    private final Map<String, Outage> outagesByName = new HashMap<>();
    private final long firstConfirmationMillis;
    private Set<String> connectedNames = Set.of();
    private boolean outdated;
    private long nextSearchMillis = Scheduler.DISTANT_PAST;
    private int loadedReportCount;

    /** While first reports of servers arrive, the reports that link them may still be queued at other servers. */
    private long discoveryEndMillis;

    ContactGraph(NodeContext context, PeerManager peers, ReportStore store) {
        this.context = context;
        this.peers = peers;
        this.store = store;
        firstConfirmationMillis = context.scheduler().getNow() + START_MILLIS;
        IntStream.range(0, store.countReports()).forEach(this::loadReport);
        context.store().scanPrefix(Table.LAST_CONTACTS.createKey(), (key, value) -> {
            outagesByName.put(
                    new ByteReader(key, 1, key.length).readTrustedString(),
                    new Outage(0, true, ByteReader.getLong(value, 0)));
            return true;
        });
    }

    void loadReport(int index) {
        if (index >= loadedReportCount) {
            loadedReportCount = index + 1;
            discoveryEndMillis = context.scheduler().getNow() + START_MILLIS;
        }
        Report.Header header = store.getHeader(index);
        ServerCertificate certificate = store.findCertificate(header.id());
        if (certificate != null) {
            Peer peer = peers.getDirectory().getPeer(certificate.name());
            StatusReport status =
                    StatusReport.decodeBody(store.loadReport(index).body());
            verticesByName.compute(peer.getName(), (_, _) -> status == null ? null : new Vertex(peer, header, status));
            peer.markReporting();
            // The connection may end before both ends have listed a link.
            if (peer.isConnected()) {
                endOutage(peer.getName());
                outagesByName.put(
                        peer.getName(),
                        new Outage(
                                context.scheduler().getNow(),
                                false,
                                context.scheduler().getWallMillis()));
            }
            outdated = true;
        }
    }

    /** An outage is confirmed only while {@code isUpToDate}, because a missing report may hold the missing link. */
    void updateContacts(boolean isUpToDate) {
        long now = context.scheduler().getNow();
        if (outdated) {
            if (now < nextSearchMillis) {
                return;
            }
            outdated = false;
            nextSearchMillis = now + SEARCH_INTERVAL_MILLIS_PER_SERVER * verticesByName.size();
            Set<String> formerNames = connectedNames;
            connectedNames = findConnectedNames();
            for (String name : verticesByName.keySet()) {
                if (connectedNames.contains(name)) {
                    endOutage(name);
                } else if (!outagesByName.containsKey(name)) {
                    outagesByName.put(
                            name,
                            new Outage(
                                    now,
                                    false,
                                    formerNames.contains(name)
                                            ? context.scheduler().getWallMillis()
                                            : null));
                }
            }
        }
        if (isUpToDate && now >= firstConfirmationMillis) {
            long delayMillis = now < discoveryEndMillis ? MAX_DISCOVERY_DELAY_MILLIS : REPAIR_MILLIS;
            outagesByName.replaceAll((name, outage) ->
                    outage.confirmed || now - outage.startMillis < delayMillis ? outage : confirmOutage(name, outage));
        }
    }

    Map<String, ReportedServer> getServersByName() {
        Map<String, ReportedServer> servers = new HashMap<>();
        verticesByName.forEach((name, vertex) -> {
            Outage outage = outagesByName.get(name);
            ReportedServer.Contact contact = outage != null && outage.confirmed
                    ? ReportedServer.Contact.UNREACHABLE
                    : ReportedServer.Contact.UNKNOWN;
            if (store.findSigner(vertex.header) != null) {
                servers.put(
                        name,
                        new ReportedServer(
                                vertex.status.release(),
                                vertex.status.health(),
                                connectedNames.contains(name) ? ReportedServer.Contact.REACHABLE : contact,
                                outage == null ? null : outage.lastContactMillis));
            }
        });
        return servers;
    }

    Set<String> getConnectedNames() {
        return Set.copyOf(connectedNames);
    }

    private Set<String> findConnectedNames() {
        Map<Integer, List<Vertex>> verticesByHash = verticesByName.values().stream()
                .filter(vertex -> store.findSigner(vertex.header) != null)
                .collect(Collectors.groupingBy(vertex -> (int) vertex.peer.getNameHash()));
        Set<String> names = new HashSet<>(Set.of(context.getServerName()));
        ArrayDeque<Vertex> queue = new ArrayDeque<>(
                Stream.ofNullable(verticesByName.get(context.getServerName())).toList());
        while (!queue.isEmpty()) {
            Vertex vertex = queue.remove();
            for (int hash : vertex.status.neighborHashes()) {
                for (Vertex neighbor : verticesByHash.getOrDefault(hash, List.of())) {
                    if (neighbor.status.listsNeighbor(vertex.peer.getNameHash())
                            && names.add(neighbor.peer.getName())) {
                        queue.add(neighbor);
                    }
                }
            }
        }
        return names;
    }

    private Outage confirmOutage(String name, Outage outage) {
        if (outage.lastContactMillis != null && peers.isStorageAvailable()) {
            context.store()
                    .put(
                            createKey(name),
                            new ByteWriter().writeLong(outage.lastContactMillis).toByteArray());
            // After a crash, the reports from before the outage would otherwise show the server as reachable.
            context.scheduler().runAfterSync(() -> {});
        }
        return new Outage(outage.startMillis, true, outage.lastContactMillis);
    }

    private void endOutage(String name) {
        Outage outage = outagesByName.remove(name);
        if (outage != null && outage.confirmed) {
            context.store().delete(createKey(name));
        }
    }

    private static byte[] createKey(String name) {
        return Table.LAST_CONTACTS.startKey().writeString(name).toByteArray();
    }
}
