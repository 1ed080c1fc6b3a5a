package org.dunmore.weft.federation.report;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.ReportMessage;

/** Selects, among the open connections, the few over which this server asks to exchange reports. It dials nobody. */
final class ReportParents {
    /** Two, so that no single server can withhold a report or make another look unreachable. */
    private static final int PARENT_COUNT = 2;

    private static final int METERED_PARENT_COUNT = 1;

    private static final int MAX_SMALL_SITE_SIZE = 4;

    private ReportParents() {}

    /**
     * Parents of a higher rank connect all servers, as directory links do. Each change costs two reports, so a parent is
     * replaced only by one of a better class, and the oldest connection, which is the likeliest to last, is preferred.
     */
    static List<Connection> selectParents(
            Peer self,
            List<Connection> connections,
            Predicate<Connection> isParent,
            Predicate<Peer> isCrowdedSeed,
            int siteSize,
            long now) {
        List<Connection> parents = connections.stream()
                .filter(connection -> connection.hasFeature(ReportMessage.FEATURE))
                .filter(connection -> connection.getPeer().ranksAbove(self)
                        || !connection.getPeer().isMetered())
                .sorted(Comparator.comparing(
                                (Connection connection) -> connection.getPeer().isOnProbation(now))
                        .thenComparing(connection -> !connection.getPeer().ranksAbove(self))
                        .thenComparing(connection -> connection.getPeer().isMetered())
                        .thenComparing(connection -> isCrowdedSeed.test(connection.getPeer()))
                        .thenComparing(connection -> connection.getPeer().isShared())
                        .thenComparing(connection -> !isParent.test(connection))
                        .thenComparingLong(Connection::getOpenedMillis))
                .limit(self.isMetered() ? METERED_PARENT_COUNT : PARENT_COUNT)
                .toList();
        // In a large site, second parents at other sites would bring many copies of each report over the uplink.
        return siteSize > MAX_SMALL_SITE_SIZE
                        && !parents.isEmpty()
                        && !parents.getFirst().getPeer().isShared()
                        && parents.getLast().getPeer().isShared()
                ? parents.subList(0, 1)
                : parents;
    }
}
