package org.dunmore.weft.federation.reconcile;

import java.util.Map;
import org.dunmore.weft.federation.peer.Peer;
import org.jspecify.annotations.Nullable;

/** The policy of one room for which peers to link with and how events travel among them. */
public interface Dissemination {
    /** Sets link modes and demands connections. Returns when to call again if nothing changes. */
    long update(long now);

    /** Reports that this server's own events at the given positions are durable. */
    void onOwnEventsDurable(int startPosition, int endPosition);

    /** Reports that a pack which {@code link}'s peer pushed held new events. */
    default void onPushImported(RoomLink link, byte[] pack) {}

    /** Returns the server to which {@code link}'s subscription is redirected, or null to serve it. */
    default @Nullable Peer findOtherSource(RoomLink link) {
        return null;
    }

    long getAnnounceIntervalMillis(RoomLink link);

    /** Returns how long events that {@code link} announced may be missing before this server fetches them there. */
    long getRepairDelayMillis(RoomLink link);

    /** Returns how long a stream that repaired a gap may go on carrying new events. */
    long getMaxGraftMillis();

    /** Returns the wall-clock time since which each member has been out of contact. */
    Map<String, Long> getUnreachableMembers();
}
