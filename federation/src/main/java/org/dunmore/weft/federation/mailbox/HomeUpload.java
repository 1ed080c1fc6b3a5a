package org.dunmore.weft.federation.mailbox;

import java.util.List;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Lets the two homes of this camp take turns with one of its queues. A turn begins with an offer, so what one home has copied to
 * the other crosses the uplink once, and what it has dropped is uploaded again.
 */
final class HomeUpload {
    /** A home that keeps answering loses its turn after this time, which includes the outages between contacts. */
    private static final long MAX_TURN_MILLIS = 60_000;

    private final BatchQueue queue;
    private final Homes homes;
    private @Nullable Peer activeHome;

    /** {@link Scheduler#NEVER} while the other home holds every batch. */
    private long turnStartMillis = Scheduler.NEVER;

    HomeUpload(BatchQueue queue, Homes homes) {
        this.queue = queue;
        this.homes = homes;
    }

    /** Call it when the queue is empty, so that later batches have a whole turn. */
    void endTurn() {
        turnStartMillis = Scheduler.NEVER;
    }

    /** Returns the connections on which the queue may send now. */
    List<Connection> selectHomes(long now) {
        List<Connection> connections =
                homes.connectOwnHomes().stream().filter(queue::acceptsHop).toList();
        if (connections.size() < 2) {
            activeHome =
                    connections.isEmpty() ? activeHome : connections.getFirst().getPeer();
            return connections;
        }
        boolean isLastActive = connections.getLast().getPeer().equals(activeHome);
        Connection active = isLastActive ? connections.getLast() : connections.getFirst();
        Connection other = isLastActive ? connections.getFirst() : connections.getLast();
        if (queue.openLink(other).isComplete()) {
            turnStartMillis = Scheduler.NEVER;
            return connections;
        }
        turnStartMillis = Math.min(turnStartMillis, now);
        long silenceMillis = now
                - Math.max(
                        turnStartMillis,
                        queue.context.peers().openChannel(active).getLastStatusMillis());
        if (!queue.openLink(active).isCompleteSinceEarlierContact()
                && silenceMillis < HopSelector.getStallMillis(active)
                && now - turnStartMillis < MAX_TURN_MILLIS) {
            return List.of(active);
        }
        activeHome = other.getPeer();
        turnStartMillis = now;
        queue.openLink(other).requestOffer();
        return List.of(other);
    }
}
