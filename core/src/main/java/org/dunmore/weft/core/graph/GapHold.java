package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Prototype: keeps a stored gap and its descendants from citation and from the simulator's readers. It does not hold back
 * state or the client API, so it is off by default: journal/live-messages-behind-a-gap.md.
 */
public final class GapHold {
    public static final long MAX_HOLD_MILLIS = Long.getLong("weft.gapHoldMillis", 0);
    private static final long MIN_GAP_INTERVAL_MILLIS = 5000;

    final BitSet visibleTips = new BitSet();

    private final BitSet heldPositions = new BitSet();
    /** Origins that wrote an independent event during the hold. One that then cites the gap has released it. */
    private final BitSet sideOrigins = new BitSet();

    private final List<Runnable> releaseActions = new ArrayList<>();
    private boolean active;
    private boolean importingGap;
    private long lastGapMillis = -MIN_GAP_INTERVAL_MILLIS;

    /** Marks the next append as part of a gap, and returns whether that starts a hold. */
    public boolean startGapPack(Room room, long now) {
        boolean starts = MAX_HOLD_MILLIS > 0 && !active && now - lastGapMillis >= MIN_GAP_INTERVAL_MILLIS;
        lastGapMillis = now;
        if (starts) {
            active = true;
            room.getChains().getTips().forEach(tip -> visibleTips.set(tip.headPosition));
        }
        importingGap = active;
        return starts;
    }

    public void releaseEvents() {
        active = false;
        visibleTips.clear();
        heldPositions.clear();
        sideOrigins.clear();
        releaseActions.forEach(Runnable::run);
        releaseActions.clear();
    }

    public void runWhenVisible(int position, Runnable action) {
        if (heldPositions.get(position)) {
            releaseActions.add(action);
        } else {
            action.run();
        }
    }

    boolean isActive() {
        return active;
    }

    void handleAppended(Room room, int startPosition) {
        for (int position = startPosition; active && position < room.getLength(); position++) {
            StoredEvent event = room.getEvent(position);
            boolean citesGap = IntStream.of(event.getParentPositions()).anyMatch(heldPositions::get);
            if (citesGap && !importingGap && sideOrigins.get(event.getOriginIndex())) {
                releaseEvents();
            } else if (citesGap || (importingGap && !sideOrigins.get(event.getOriginIndex()))) {
                heldPositions.set(position);
            } else {
                IntStream.of(event.getParentPositions()).forEach(visibleTips::clear);
                visibleTips.set(position);
                sideOrigins.set(event.getOriginIndex());
            }
        }
        importingGap = false;
    }
}
