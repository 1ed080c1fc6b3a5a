package org.dunmore.weft.federation.peer;

import java.util.Collection;
import java.util.List;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Makes all connections to a site late once it has fallen silent as a whole (docs/internals/connections.md#response-timeouts).
 * Otherwise an idle connection, or one whose timeout a lost packet has extended, would look alive for seconds longer.
 */
final class SiteSilence {
    /** A lost packet or a paused server makes one connection late. */
    private static final int MIN_LATE_COUNT = 2;

    /** The state of one connection. {@code unansweredSinceMillis} is {@link Scheduler#NEVER} unless it is late. */
    record Sample(long unansweredSinceMillis, long lastHeardMillis) {}

    private SiteSilence() {}

    /**
     * Examines the site of {@code latePeer}. {@code connections} are all open connections. Those opened at or after
     * {@code healStartMillis} have not measured the heal's queue yet, so they count only once they are overdue.
     */
    static void markSilentSite(Peer latePeer, Collection<Connection> connections, long healStartMillis) {
        List<Connection> siteConnections = connections.stream()
                .filter(connection -> connection.getPeer().getLinkName().equals(latePeer.getLinkName()))
                .toList();

        // Behind a queue, bytes from before a cut arrive later.
        Connection lateConnection = latePeer.getConnection();
        int queueMillis = lateConnection == null ? 0 : lateConnection.measureLiveQueueMillis();
        long startMillis = findSilenceStartMillis(
                siteConnections.stream()
                        .map(connection -> createSample(connection, healStartMillis))
                        .toList(),
                latePeer.getMinRoundTripMillis() + queueMillis);
        if (startMillis != Scheduler.NEVER) {
            siteConnections.forEach(connection -> connection.liveness.recordSiteSilence(startMillis));
        }
    }

    /** Returns when the first unanswered message to a silent site was sent, or {@link Scheduler#NEVER} if it is not silent. */
    static long findSilenceStartMillis(List<Sample> samples, long roundTripMillis) {
        long[] requestMillis = samples.stream()
                .mapToLong(Sample::unansweredSinceMillis)
                .filter(millis -> millis != Scheduler.NEVER)
                .sorted()
                .toArray();
        long lastHeardMillis =
                samples.stream().mapToLong(Sample::lastHeardMillis).max().orElseThrow();
        for (int index = 0; index + MIN_LATE_COUNT <= requestMillis.length; index++) {
            if (lastHeardMillis < requestMillis[index] + roundTripMillis) {
                return requestMillis[index];
            }
        }
        return Scheduler.NEVER;
    }

    private static Sample createSample(Connection connection, long healStartMillis) {
        boolean isLate = connection.openedMillis < healStartMillis ? connection.isLate() : connection.isOverdue();
        return new Sample(
                isLate ? connection.getUnansweredSinceMillis() : Scheduler.NEVER,
                connection.liveness.getLastHeardMillis());
    }
}
