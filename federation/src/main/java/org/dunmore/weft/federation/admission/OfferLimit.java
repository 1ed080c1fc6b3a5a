package org.dunmore.weft.federation.admission;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Detects a peer that keeps offering new events of one room, which never arrive. Sent to each server of a site, such offers
 * and their receipts fill its link. An honest peer can have hundreds of offers too, but sends them together.
 */
public final class OfferLimit {
    private static final int MAX_MISSING_COUNT = 128;
    private static final long SAMPLE_INTERVAL_MILLIS = 50;
    private static final long MEMORY_MILLIS = 60_000;

    /** When each sampled event was first offered. */
    private final Map<EventId, Long> offerMillisById = new HashMap<>();

    private long lastSampleMillis = Scheduler.DISTANT_PAST;

    /** Records an offer of {@code eventId}, and returns false if too many of the recently offered events are missing. */
    public boolean admitOffer(Room room, EventId eventId, long now) {
        if (now - lastSampleMillis < SAMPLE_INTERVAL_MILLIS || room.findPosition(eventId) >= 0) {
            return true;
        }
        lastSampleMillis = now;
        offerMillisById.values().removeIf(millis -> now - millis > MEMORY_MILLIS);
        offerMillisById.putIfAbsent(eventId, now);
        if (offerMillisById.size() <= MAX_MISSING_COUNT) {
            return true;
        }
        long missingCount = offerMillisById.keySet().stream()
                .filter(id -> room.findPosition(id) < 0)
                .count();
        offerMillisById.clear();
        return 8 * missingCount < 7 * MAX_MISSING_COUNT;
    }
}
