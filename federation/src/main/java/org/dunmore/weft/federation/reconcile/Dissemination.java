package org.dunmore.weft.federation.reconcile;

import java.util.Map;

/** The policy of one room for which peers to link with and how events travel among them. */
public interface Dissemination {
    /** Sets link modes and demands connections. Returns when to call again if nothing changes. */
    long updateLinks(long now);

    long getAnnounceIntervalMillis(RoomLink link);

    /** Returns how long events that {@code link} announced may be missing before this server fetches them there. */
    long getRepairDelayMillis(RoomLink link);

    /** Returns the wall-clock time since which each member has been out of contact. */
    Map<String, Long> getUnreachableMembers();
}
