package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.ShortIds;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** The tips that one peer announced and that this server may still lack. */
final class AnnouncedTips {
    private static final int LOOKUP_COST = 100;

    /** The cost of a message covers this many look-ups among the recent events. */
    private static final int MAX_IMMEDIATE_LOOKUP_COUNT = 4;

    /** A tip that arrives after one look-up in the store is among the recent events, unless it is evicted at once. */
    private static final long STORE_LOOKUP_INTERVAL_MILLIS = 10_000;

    private final Room room;
    private final ArrayDeque<EventId> awaitedTips = new ArrayDeque<>(0);
    private long awaitedSinceMillis;
    private List<EventId> newerTips = List.of();
    private List<EventId> newerOffer = List.of();
    private long newerSinceMillis;
    private List<EventId> lastTips = List.of();
    private long lastAnnouncedMillis = Scheduler.DISTANT_PAST;
    private int checkedLength = -1;
    private @Nullable EventId absentTip;
    private long absentTipLookupMillis;

    AnnouncedTips(Room room) {
        this.room = room;
    }

    /** Replaces the last announcement, but keeps waiting for tips that are already awaited. */
    void recordTips(List<EventId> tips, long expectedSinceMillis, long now) {
        newerTips = tips;
        newerSinceMillis = expectedSinceMillis;
        lastTips = tips;
        lastAnnouncedMillis = now;
    }

    List<EventId> getLastTips() {
        return lastTips;
    }

    long getLastAnnouncedMillis() {
        return lastAnnouncedMillis;
    }

    /** Returns whether the last announcement had each of {@code tips}. */
    boolean containsTips(List<EventId> tips) {
        for (EventId tip : tips) {
            if (!containsTip(tip)) {
                return false;
            }
        }
        return true;
    }

    private boolean containsTip(EventId tip) {
        for (EventId reference : lastTips) {
            if (ShortIds.matchesId(reference, tip)) {
                return true;
            }
        }
        return false;
    }

    /** Stops waiting for the last announcement if it names only recent events. Returns whether no tip is awaited. */
    boolean discardRecentTips() {
        if (newerTips.size() > MAX_IMMEDIATE_LOOKUP_COUNT) {
            return false;
        }
        for (EventId tip : newerTips) {
            if (room.resolveRecentReference(tip) < 0) {
                return false;
            }
        }
        newerTips = List.of();
        return isEmpty();
    }

    /** Replaces the last offer. It does not replace an announcement, which the peer will not repeat. */
    void addOffer(EventId eventId, long now) {
        newerSinceMillis = newerTips.isEmpty() ? now : newerSinceMillis;
        newerOffer = List.of(eventId);
    }

    boolean isEmpty() {
        return awaitedTips.isEmpty() && newerTips.isEmpty() && newerOffer.isEmpty();
    }

    /** Stops waiting for all but the last announcement, which the peer will not repeat while the room is silent. */
    void retainLastTips(long now) {
        List<EventId> tips = lastTips;
        clear();
        lastTips = tips;
        newerTips = tips;
        newerSinceMillis = now;
    }

    void clear() {
        lastTips = List.of();
        newerOffer = List.of();
        awaitedTips.clear();
        newerTips = List.of();
    }

    /**
     * Returns when the oldest tip that is still missing was announced, or {@link Scheduler#NEVER}. A tip announced within
     * {@code delayMillis} counts as missing without a look-up in the store, since it is most likely on its way.
     */
    long getMissingSinceMillis(long now, long delayMillis, Connection connection) {
        while (!isEmpty()) {
            if (awaitedTips.isEmpty()) {
                awaitedTips.addAll(newerOffer);
                awaitedTips.addAll(newerTips);
                newerOffer = List.of();
                awaitedSinceMillis = newerSinceMillis;
                newerTips = List.of();
                checkedLength = -1;
            }
            if (checkedLength == room.getLength()
                    || (awaitedSinceMillis > now - delayMillis
                            && room.resolveRecentReference(awaitedTips.element()) < 0)) {
                return awaitedSinceMillis;
            }
            if (!isStored(awaitedTips.element(), now, connection)) {
                checkedLength = room.getLength();
                return awaitedSinceMillis;
            }
            awaitedTips.remove();
        }
        return Scheduler.NEVER;
    }

    private boolean isStored(EventId tip, long now, Connection connection) {
        if (room.resolveRecentReference(tip) >= 0) {
            return true;
        }
        if (tip.equals(absentTip) && now - absentTipLookupMillis < STORE_LOOKUP_INTERVAL_MILLIS) {
            return false;
        }
        connection.chargeOverhead(LOOKUP_COST, "announcements");
        boolean stored = room.resolveReference(tip) >= 0;
        absentTip = stored ? null : tip;
        absentTipLookupMillis = now;
        return stored;
    }
}
