package org.dunmore.weft.server.client.pusher;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;

/** Tracks the rooms whose gap is still arriving or being scanned. Their ordinary notifications wait, and so become one. */
final class RoomGaps {
    /** More unscanned events than this are a gap. */
    static final int MAX_LIVE_EVENT_COUNT = 64;

    /** Outside a catch-up, this many events are scanned in about a tenth of a second. */
    private static final int MAX_FAST_EVENT_COUNT = 16_384;

    /** A gap ends this long after its last scan, or its last wait for a catch-up. */
    private static final long QUIET_MILLIS = 2000;

    /** A room that is always busy, or whose server is always catching up, still notifies at this interval. */
    private static final long MAX_GAP_MILLIS = 120_000;

    /** During a catch-up, one slice of all gaps is scanned in this interval. */
    private static final long SCAN_INTERVAL_MILLIS = 100;

    private final ServerContext context;
    private final Map<RoomId, Gap> gaps = new HashMap<>();
    private long nextScanMillis = Long.MIN_VALUE;

    private record Gap(long startMillis, long endMillis) {}

    RoomGaps(ServerContext context) {
        this.context = context;
        context.rooms().addDeletionListener(room -> gaps.remove(room.getId()));
    }

    /** Records that {@code room} has {@code eventCount} unscanned events, and returns whether a slice of them may be scanned now. */
    boolean admitScan(Room room, int eventCount) {
        if (eventCount <= MAX_LIVE_EVENT_COUNT) {
            return true;
        }
        long now = context.time().getMonotonicMillis();
        gaps.merge(
                room.getId(),
                new Gap(now, now + QUIET_MILLIS),
                (previous, next) -> previous.endMillis < now ? next : new Gap(previous.startMillis, next.endMillis));
        if (isCatchingUp() && now < nextScanMillis) {
            return false;
        }
        nextScanMillis = now + SCAN_INTERVAL_MILLIS;
        return true;
    }

    /** Returns whether a live event behind {@code eventCount} unscanned events would wait noticeably. */
    boolean isScanSlow(int eventCount) {
        return eventCount > (isCatchingUp() ? MAX_LIVE_EVENT_COUNT : MAX_FAST_EVENT_COUNT);
    }

    /** Returns whether the room's ordinary notifications must wait. The caller repeats this while they do. */
    boolean pollGap(RoomId roomId) {
        long now = context.time().getMonotonicMillis();
        Gap gap = gaps.computeIfPresent(
                roomId,
                (_, previous) -> previous.endMillis < now
                        ? null
                        : new Gap(previous.startMillis, isCatchingUp() ? now + QUIET_MILLIS : previous.endMillis));
        return gap != null && (now - gap.startMillis) % (MAX_GAP_MILLIS + PushSender.POLL_MILLIS * 2) < MAX_GAP_MILLIS;
    }

    private boolean isCatchingUp() {
        return context.gateway().getCatchUpState() != RoomGateway.CatchUpState.NONE;
    }
}
