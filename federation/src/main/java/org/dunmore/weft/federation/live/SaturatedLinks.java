package org.dunmore.weft.federation.live;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * The links to other sites that live traffic has filled while another link had no queue. All rooms of a server share them, and
 * take their parents elsewhere (docs/internals/live.md#changing-the-parent).
 */
final class SaturatedLinks {
    /** A link counts as full after one to two times this. The servers of a site differ, so that they leave it one by one. */
    private static final long MIN_SATURATED_MILLIS = 2000;

    /** A busy room is updated more often than this. */
    private static final long MAX_SAMPLE_INTERVAL_MILLIS = 5000;

    /** The batches of a trunk add up to 160 ms to a ping. */
    private static final long MIN_PING_QUEUE_MILLIS = 240;

    private static final long MIN_AVOIDANCE_MILLIS = 120_000;
    private static final long MAX_AVOIDANCE_MILLIS = 3_600_000;

    private static final class Link {
        final Backoff avoidance = new Backoff(MIN_AVOIDANCE_MILLIS, MAX_AVOIDANCE_MILLIS);
        long firstQueuedMillis;
        long lastQueuedMillis = Scheduler.DISTANT_PAST;

        /** How many more of the samples since {@link #firstQueuedMillis} had a queue than had none. */
        int queuedLead;
    }

    private final Map<String, Link> linksBySite = new HashMap<>();
    private final PeerManager peers;
    private final long saturatedMillis;

    SaturatedLinks(PeerManager peers, Peer self) {
        this.peers = peers;
        saturatedMillis = MIN_SATURATED_MILLIS + Math.floorMod(self.getNameHash(), MIN_SATURATED_MILLIS);
    }

    /** Compares the link to a room's {@code parent} with that to an {@code alternative} at another site, which the room last pinged at {@code pingMillis}. */
    void sampleLink(Peer parent, Peer alternative, long pingMillis, long now) {
        if (isAvoided(parent, now)) {
            return;
        }
        boolean hasRecentPings = now - pingMillis < MAX_SAMPLE_INTERVAL_MILLIS;
        if (!hasQueue(parent, hasRecentPings) || hasQueue(alternative, hasRecentPings)) {
            Link link = linksBySite.get(parent.getSite());
            if (link != null) {
                link.queuedLead--;
            }
            return;
        }
        // A peer can change its site without end.
        linksBySite.values().removeIf(link -> now - link.lastQueuedMillis > 2 * MAX_AVOIDANCE_MILLIS);
        Link link = linksBySite.computeIfAbsent(parent.getSite(), _ -> new Link());
        if (link.queuedLead <= 0 || now - link.lastQueuedMillis > MAX_SAMPLE_INTERVAL_MILLIS) {
            link.firstQueuedMillis = now;
            link.queuedLead = 0;
        }
        link.queuedLead++;
        link.lastQueuedMillis = now;
        if (now - link.firstQueuedMillis > saturatedMillis) {
            link.avoidance.recordFailure(now);
        }
    }

    /** Returns whether the link to {@code peer} has lately been full. An outage does not end that, because its heal needs the link most. */
    boolean isAvoided(Peer peer, long now) {
        Link link = peer.isShared() ? linksBySite.get(peer.getSite()) : null;
        if (link == null) {
            return false;
        }
        long endMillis = link.avoidance.getEndMillis();
        return now < endMillis
                || (peer.getUnreachableSinceMillis() < endMillis
                        && (peer.isUnreachable() || now - peer.getRecoveredMillis() < MIN_AVOIDANCE_MILLIS));
    }

    private boolean hasQueue(Peer peer, boolean hasRecentPings) {
        Connection connection = peer.getConnection();
        if (connection == null || peers.isHealing()) {
            return false;
        }
        // The gaps of other servers queue for a third of the round trip, and show no lasting load.
        // A circuit has no TCP round trip of its own, and a packet that its trunk loses delays a ping by a round trip.
        return connection.measureLiveQueueMillis() > peer.getMinRoundTripMillis() / 2
                || (hasRecentPings
                        && connection.getExpectedRoundTripMillis()
                                > 2L * peer.getMinRoundTripMillis() + MIN_PING_QUEUE_MILLIS);
    }
}
