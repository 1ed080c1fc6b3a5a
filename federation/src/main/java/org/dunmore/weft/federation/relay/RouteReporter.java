package org.dunmore.weft.federation.relay;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.RelayMessage;

/** This server as a relay: it tells peers whom it is connected to, and dials the watched servers that have an address. */
final class RouteReporter {
    private static final int MAX_WATCH_COUNT_PER_PEER = 1024;

    private static final class Watches {
        final Set<String> serverNames = new HashSet<>();

        /** The watched servers with an address that have no reported route, and since when. */
        final Map<Peer, Long> pendingSinceMillis = new LinkedHashMap<>();
    }

    private final NodeContext context;
    private final PeerManager peers;
    private final Map<String, RelayLink> links;
    private final Map<RelayLink, Watches> watchesByLink = new LinkedHashMap<>();

    /** {@code links} is a view of the direct connections, by peer name. */
    RouteReporter(NodeContext context, PeerManager peers, Map<String, RelayLink> links) {
        this.context = context;
        this.peers = peers;
        this.links = links;
    }

    void handleWatch(RelayLink watcher, String serverName) {
        Watches watches = watchesByLink.computeIfAbsent(watcher, _ -> new Watches());
        if (watches.serverNames.size() >= MAX_WATCH_COUNT_PER_PEER || !watches.serverNames.add(serverName)) {
            return;
        }
        Peer target = peers.getDirectory().findPeer(serverName);
        if (target != null && !target.getAddresses().isEmpty()) {
            watches.pendingSinceMillis.put(target, context.scheduler().getNow());
        } else if (links.containsKey(serverName)) {
            sendRoute(watcher, serverName);
        }
    }

    void handleUnwatch(RelayLink watcher, String serverName) {
        Watches watches = watchesByLink.get(watcher);
        if (watches != null && watches.serverNames.remove(serverName)) {
            watches.pendingSinceMillis.remove(peers.getDirectory().findPeer(serverName));
        }
    }

    /** Tells the watchers that {@code link} has opened or closed. */
    void handleLinkChanged(RelayLink link) {
        Peer target = link.getPeer();
        watchesByLink.remove(link);
        watchesByLink.forEach((watcher, watches) -> {
            if (watches.serverNames.contains(target.getName()) && !watches.pendingSinceMillis.containsKey(target)) {
                sendRoute(watcher, target.getName());
                if (!target.getAddresses().isEmpty()) {
                    watches.pendingSinceMillis.put(target, context.scheduler().getNow());
                }
            }
        });
    }

    /** Dials the pending servers, and reports the route to each whose connection has become usable. */
    void renewDials() {
        watchesByLink.forEach((watcher, watches) -> watches.pendingSinceMillis
                .entrySet()
                .removeIf(entry -> tryReportRoute(watcher, entry.getKey(), entry.getValue())));
    }

    private boolean tryReportRoute(RelayLink watcher, Peer target, long pendingSinceMillis) {
        RelayLink link = links.get(target.getName());
        if (link == null) {
            if (!context.settings().metered() && !target.getName().equals(context.getServerName())) {
                peers.getPlanner().requestConnection(target, DialPriority.SEARCH);
            }
            return false;
        }
        if (link.connection.getBatchIntervalMillis() > 0) {
            // A heal fills the target's link.
            return false;
        }
        if (!link.connection.wasHeardSince(pendingSinceMillis)) {
            // The cut that separates the watcher from the target may have broken this connection too.
            link.connection.checkAlive(target.getPeriodMillis());
            return false;
        }
        sendRoute(watcher, target.getName());
        return true;
    }

    private void sendRoute(RelayLink watcher, String serverName) {
        RelayLink target = links.get(serverName);
        watcher.sendMessage(new RelayMessage.Route(
                serverName, target == null ? 0 : Math.max(1, target.getPeer().getResponseRoundTripMillis())));
    }
}
