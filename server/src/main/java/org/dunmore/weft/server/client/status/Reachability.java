package org.dunmore.weft.server.client.status;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway.RoomStatus;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;

/**
 * Combines connections, failed dials, status reports and the rooms' presence reports into one state for each other server. A peer
 * without an address is never dialed, so only a room can report it unreachable. The start of each outage is stored, so
 * that it survives a restart.
 */
public final class Reachability {
    private static final long SAMPLE_INTERVAL_MILLIS = 3000;

    /** For this long after a start, rooms may lack presence reports, so only a connection ends a stored outage. */
    private static final long STARTUP_MILLIS = 15_000;

    private final ServerContext context;
    private final JsonTable storedOutages;
    private final Map<String, Long> outageStartsByServer = new HashMap<>();

    /** The wall-clock time of the last sample at which status reports showed a chain of links to each server. */
    private final Map<String, Long> reportedContactMillisByServer = new HashMap<>();

    /** The servers with an outage from before the start, of which nothing has been observed since. */
    private final Set<String> unobservedServers;

    private final long startMillis;

    public Reachability(ServerContext context) {
        this.context = context;
        startMillis = context.time().getMonotonicMillis();
        storedOutages = new JsonTable(context.store(), Table.OUTAGES);
        storedOutages.forEach(outage -> outageStartsByServer.put(
                outage.get("server").stringValue(), outage.get("since_ts").longValue()));
        unobservedServers = new HashSet<>(outageStartsByServer.keySet());
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(
                        this::sampleServers, SAMPLE_INTERVAL_MILLIS, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the present state, and stores the outages that began or ended since the last call. */
    public Sample sampleServers() {
        Set<String> connected = new HashSet<>();
        Set<String> reachable = new HashSet<>();
        Map<String, Long> unreachableSince = new HashMap<>();
        for (Room room : context.rooms().getRooms()) {
            if (room.getServers().isJoined(context.serverName())) {
                RoomStatus status = context.gateway().getRoomStatus(room.getId());
                status.unreachableSince().forEach((name, since) -> unreachableSince.merge(name, since, Math::min));
                status.memberServers().stream()
                        .filter(name -> !status.unreachableSince().containsKey(name))
                        .forEach(reachable::add);
            }
        }
        // Events travel only among a room's members, so contact in one room does not end an outage in another.
        reachable.removeAll(unreachableSince.keySet());
        Set<String> reportedServers = context.gateway().listReportedContacts();
        for (PeerStatus peer : context.gateway().getPeerStatuses()) {
            if (peer.connected() || peer.roundTripMillis() >= 0) {
                unobservedServers.remove(peer.name());
            }
            if (peer.connected()) {
                connected.add(peer.name());
            } else if (reportedServers.contains(peer.name())) {
                // Without a shared room, no further dial replaces a failed one.
                reportedContactMillisByServer.put(peer.name(), context.time().getWallMillis());
                if (!unreachableSince.containsKey(peer.name())) {
                    reachable.add(peer.name());
                }
            } else if (peer.unreachableSinceMillis() >= 0) {
                // Dials may have failed long before the last relayed contact, so a room's time takes precedence.
                unreachableSince.putIfAbsent(
                        peer.name(),
                        Math.max(
                                peer.unreachableSinceMillis(),
                                reportedContactMillisByServer.getOrDefault(peer.name(), 0L)));
            }
        }
        reachable.addAll(connected);
        unreachableSince.keySet().removeAll(reachable);
        unreachableSince.replaceAll(this::getOutageStart);
        unobservedServers.removeAll(reachable);
        unobservedServers.removeAll(unreachableSince.keySet());
        if (context.commitGate().isStorageAvailable()) {
            boolean isStarting = context.time().getMonotonicMillis() - startMillis < STARTUP_MILLIS;
            // A peer without a shared room may have been reached between two samples, which only resets its failures.
            Set<String> ended = new HashSet<>(isStarting ? connected : outageStartsByServer.keySet());
            ended.removeAll(unreachableSince.keySet());
            ended.removeAll(unobservedServers);
            storeChanges(unreachableSince, ended);
        }
        return new Sample(reachable, unreachableSince);
    }

    /** Returns {@link RoomStatus#unreachableSince} without the revoked servers, which no heal brings back. */
    public static Map<String, Long> listOutages(ServerContext context, RoomStatus status) {
        Map<String, Long> outages = new HashMap<>(status.unreachableSince());
        outages.keySet().removeIf(context.gateway()::isServerRevoked);
        return outages;
    }

    /** Returns the stored start of the outage of {@code serverName}, or {@code observedMillis} if none is stored. */
    long getOutageStart(String serverName, long observedMillis) {
        return outageStartsByServer.getOrDefault(serverName, observedMillis);
    }

    boolean hasOutage(String serverName) {
        return outageStartsByServer.containsKey(serverName);
    }

    private void storeChanges(Map<String, Long> unreachableSince, Set<String> ended) {
        unreachableSince.forEach((name, since) -> {
            if (outageStartsByServer.putIfAbsent(name, since) == null) {
                storedOutages.put(JsonFields.createObject().put("server", name).put("since_ts", since), name);
            }
        });
        for (String name : ended) {
            if (outageStartsByServer.remove(name) != null) {
                storedOutages.delete(name);
            }
        }
    }

    /**
     * The other servers at one time. A server in neither collection shares no room and has not failed a dial.
     *
     * @param reachable the servers that are connected, or in contact through other members in every shared room, or else by status reports
     * @param unreachableSince the wall-clock time at which each outage was first observed
     */
    public record Sample(Set<String> reachable, Map<String, Long> unreachableSince) {}
}
