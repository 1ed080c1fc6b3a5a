package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The tips that one peer announced and that this server may still lack. */
final class AnnouncedTips {
    private static final int LOOKUP_COST = 100;

    private final Room room;
    private final ArrayDeque<EventId> awaitedTips = new ArrayDeque<>();
    private long awaitedSinceMillis;
    private List<EventId> newerTips = List.of();
    private List<EventId> newerOffer = List.of();
    private long newerSinceMillis;
    private int checkedLength = -1;

    AnnouncedTips(Room room) {
        this.room = room;
    }

    /** Replaces the last announcement, but keeps waiting for tips that are already awaited. */
    void recordTips(List<EventId> tips, long now) {
        newerTips = tips;
        newerSinceMillis = now;
    }

    /** Replaces the last offer. It does not replace an announcement, which the peer will not repeat. */
    void addOffer(EventId eventId, long now) {
        newerSinceMillis = newerTips.isEmpty() ? now : newerSinceMillis;
        newerOffer = List.of(eventId);
    }

    void clear() {
        newerOffer = List.of();
        awaitedTips.clear();
        newerTips = List.of();
    }

    /**
     * Returns when the oldest tip that is still missing was announced, or {@link Scheduler#NEVER}. A tip announced after
     * {@code checkBeforeMillis} counts as missing without a look-up, since it is most likely on its way.
     */
    long getMissingSinceMillis(long checkBeforeMillis, Connection connection) {
        while (true) {
            if (awaitedTips.isEmpty()) {
                if (newerTips.isEmpty() && newerOffer.isEmpty()) {
                    return Scheduler.NEVER;
                }
                awaitedTips.addAll(newerOffer);
                awaitedTips.addAll(newerTips);
                newerOffer = List.of();
                awaitedSinceMillis = newerSinceMillis;
                newerTips = List.of();
                checkedLength = -1;
            }
            if (awaitedSinceMillis > checkBeforeMillis || checkedLength == room.getLength()) {
                return awaitedSinceMillis;
            }
            if (room.findRecentPosition(awaitedTips.element()) < 0) {
                connection.chargeOverhead(LOOKUP_COST, "announcements");
                if (room.findPosition(awaitedTips.element()) < 0) {
                    checkedLength = room.getLength();
                    return awaitedSinceMillis;
                }
            }
            awaitedTips.remove();
        }
    }
}
