package org.dunmore.weft.federation.recovery;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Connects to other servers after a start, so that their room lists can be compared. After a suspected data loss that is
 * every server, until it has been compared, since any of them may be the only holder of a lost room. Otherwise it is a few.
 */
final class DirectorySweep {
    private static final long INTERVAL_MILLIS = 500;

    /** Without a sign of a loss, a sweep covers this many servers: about 50 KB of handshakes. */
    private static final int MAX_STARTUP_PEER_COUNT = 16;

    /** How many servers are dialed in each interval. A metered server dials one. */
    private static final int DIALS_PER_INTERVAL = 32;

    private final NodeContext context;
    private final RoomRecovery recovery;
    private final RoomCompleteness completeness;
    private final UncomparedPeers uncomparedPeers;
    private final RoomRecovery.Network network;
    private final Alarm alarm;
    private final Set<Peer> dialedPeers = new HashSet<>();
    private final boolean startedEmpty;

    /** Includes another member of each room that was held at the start. */
    private final Set<String> coveringNames = new HashSet<>();

    DirectorySweep(
            NodeContext context,
            RoomRecovery recovery,
            RoomCompleteness completeness,
            UncomparedPeers uncomparedPeers,
            RoomRecovery.Network network) {
        this.uncomparedPeers = uncomparedPeers;
        this.context = context;
        this.recovery = recovery;
        this.completeness = completeness;
        this.network = network;
        startedEmpty = context.rooms().getRooms().isEmpty();
        completeness.streamUncomparedMembers().forEach(members -> {
            if (members.stream().noneMatch(coveringNames::contains)) {
                List<String> names = members.stream()
                        .filter(name -> !name.equals(context.getServerName()))
                        .toList();
                coveringNames.add(names.get(context.scheduler().drawRandom(names.size())));
            }
        });
        alarm = new Alarm(context.scheduler(), this::advanceSweep);
        alarm.wakeNow();
    }

    /** Continues the sweep, because its scope or the directory has grown. */
    void resumeSweep() {
        alarm.wakeAfter(context.settings().metered() ? INTERVAL_MILLIS : INTERVAL_MILLIS / 5);
    }

    private void advanceSweep() {
        NodeSettings settings = context.settings();
        // Other connections reach the rest in time, but not metered servers.
        Comparator<Peer> order = Comparator.comparing((Peer peer) -> peer.isMetered() != settings.isBehindNat())
                .thenComparing(peer -> !coveringNames.contains(peer.getName()));
        List<Peer> remaining = Stream.concat(
                        uncomparedPeers
                                .streamPeers()
                                .filter(peer -> !uncomparedPeers.hasTimedOut() || !recovery.hasListed(peer)),
                        streamStartupPeers(order))
                .distinct()
                .filter(peer ->
                        !peer.isConnected() || !dialedPeers.contains(peer) || uncomparedPeers.containsPeer(peer))
                .sorted(Comparator.comparing((Peer peer) -> peer.getAddresses().isEmpty())
                        .thenComparing(order))
                .toList();
        if (remaining.isEmpty()) {
            return;
        }
        alarm.wakeAfter(INTERVAL_MILLIS);
        if (settings.metered() && network.isReceivingLargeGap()) {
            return;
        }
        boolean urgent = !settings.metered() && (!startedEmpty || recovery.isLossSuspected());
        int dialCount = urgent ? DIALS_PER_INTERVAL : 1;
        for (Peer peer : remaining) {
            if (!dialedPeers.contains(peer)) {
                if (dialCount-- > 0) {
                    dialedPeers.add(peer);
                    network.requestConnection(peer, true);
                }
            } else if (!peer.isConnected()) {
                network.requestConnection(peer, urgent && !peer.isUnreachable() && !recovery.hasListed(peer));
            }
        }
    }

    /** Returns the servers that have yet to send a list in this run, whether or not an earlier run compared them. */
    private Stream<Peer> streamStartupPeers(Comparator<Peer> order) {
        NodeSettings settings = context.settings();
        // Nobody can dial a server behind NAT, and a peer that withholds a room can tell its members that this server
        // is present.
        boolean retriesFailedDials = settings.isBehindNat() || completeness.getIncompleteCount() > 0;
        if (!retriesFailedDials && (settings.metered() || (startedEmpty && !recovery.isLossSuspected()))) {
            return Stream.empty();
        }
        boolean keepsFailedPeers =
                retriesFailedDials || recovery.awaitsFarPeer(context.scheduler().getNow());
        return network.getPeers().stream()
                .filter(peer ->
                        !peer.getAddresses().isEmpty() && !peer.getName().equals(context.getServerName()))
                .sorted(order)
                .limit(startedEmpty ? Long.MAX_VALUE : MAX_STARTUP_PEER_COUNT)
                .filter(peer -> !recovery.hasListed(peer)
                        && (keepsFailedPeers || !dialedPeers.contains(peer) || !peer.isUnreachable()));
    }

    boolean hasDialed(Peer peer) {
        return dialedPeers.contains(peer);
    }

    /** Returns the dialed servers that have not sent their list yet. */
    Stream<Peer> streamUnlistedPeers() {
        return dialedPeers.stream().filter(peer -> !recovery.hasListed(peer));
    }
}
