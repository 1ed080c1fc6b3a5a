package org.dunmore.weft.federation.peer;

import java.util.List;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Lets the new servers of a site share one copy of the directory. Their source first sends the descriptors of a few likely
 * neighbors. A new server connects to those on its LAN, and {@link DirectoryFetcher} prefers them as sources.
 */
final class NearSourceFinder {

    /** A new directory lists this server, its seeds and the neighbors first. */
    private static final int CANDIDATE_COUNT = 3 * Directory.NEIGHBOR_COUNT;

    /** With two, the new servers of a site rarely form separate groups. */
    private static final int CONNECTION_COUNT = 2;

    private static final long POLL_MILLIS = 250;

    private final NodeContext context;
    private final Directory directory;
    private final ConnectionPlanner planner;
    private final Alarm alarm;

    NearSourceFinder(NodeContext context, Directory directory, ConnectionPlanner planner) {
        this.context = context;
        this.directory = directory;
        this.planner = planner;
        alarm = new Alarm(context.scheduler(), this::requestDials);
    }

    void handleDescriptor() {
        if (!context.settings().metered()) {
            alarm.wakeAfter(POLL_MILLIS);
        }
    }

    private void requestDials() {
        if (!directory.awaitsRecordsOverWan()) {
            return;
        }
        List<Peer> candidates = directory.getPeers().stream()
                .limit(CANDIDATE_COUNT)
                .filter(peer -> !peer.getName().equals(context.getServerName()) && !peer.isUnreachable())
                .toList();
        List<Peer> neighbors = candidates.stream()
                .filter(peer -> peer.getDistanceClass() == 0 && !peer.isOverWan())
                .limit(CONNECTION_COUNT)
                .toList();
        neighbors.forEach(peer -> planner.requestConnection(peer, DialPriority.REQUIRED));
        if (neighbors.size() < CONNECTION_COUNT) {
            candidates.stream()
                    .filter(peer -> peer.getDistanceClass() < 0 && !peer.isConnected())
                    .limit(Directory.NEIGHBOR_COUNT)
                    .forEach(peer -> planner.requestProbe(peer, DialPriority.REQUIRED));
        }
        alarm.wakeAfter(POLL_MILLIS);
    }
}
