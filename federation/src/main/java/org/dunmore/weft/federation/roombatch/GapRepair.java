package org.dunmore.weft.federation.roombatch;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.reconcile.OfflineLink;
import org.dunmore.weft.federation.reconcile.OfflinePackExport;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.RoomSection;
import org.jspecify.annotations.Nullable;

/** The requests for missing events of one room between this server and one member, in both directions. */
final class GapRepair {
    // A member may be hostile, or unable to import what it requests.
    private static final long MIN_INTERVAL_MILLIS = 1000;
    private static final long MAX_INTERVAL_MILLIS = 3_600_000;

    private final OfflineLink link;
    private final Backoff backoff = new Backoff(MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);

    /** The member's tips, until this server holds them all. */
    private List<EventId> missingTips = List.of();

    private boolean needsRequest;

    /** A second request for one gap has exact heads, because a fork may have misled the first. */
    private boolean hasRequested;

    /** The heads in the member's request, until their export begins. */
    private List<Head> peerHeads = List.of();

    private @Nullable OfflinePackExport export;

    GapRepair(OfflineLink link) {
        this.link = link;
    }

    void recordMissingTips(List<EventId> tips) {
        missingTips = tips;
        needsRequest = true;
    }

    void recordRequest(List<Head> heads) {
        peerHeads = heads;
    }

    /** Ends the own request once its events are stored, and begins the answer to the member's if that is due. */
    void updateRepair(long now) {
        Room room = link.replica().getRoom();
        if (missingTips.stream().allMatch(tip -> room.findPosition(tip) >= 0)) {
            missingTips = List.of();
            needsRequest = false;
            hasRequested = false;
        }
        if (!peerHeads.isEmpty() && now >= backoff.getEndMillis()) {
            backoff.recordFailure(now);
            export = OfflinePackExport.openExport(link.replica(), link.peer().getName(), peerHeads, new int[0]);
            export = export == null || export.isForInvitee() ? null : export;
            peerHeads = List.of();
        }
    }

    boolean needsRequest() {
        return needsRequest;
    }

    /** Returns whether either end has a request that is not sent or not answered completely. */
    boolean hasWork() {
        return needsRequest || !peerHeads.isEmpty() || export != null;
    }

    boolean lacksEvents() {
        return !missingTips.isEmpty();
    }

    /** Returns the heads of the own request, or none unless it is due. */
    List<Head> takeRequest() {
        List<Head> heads = needsRequest ? link.buildHeads(hasRequested) : List.of();
        hasRequested |= needsRequest;
        needsRequest = false;
        return heads.subList(0, Math.min(heads.size(), RoomSection.MAX_HEADS));
    }

    /** Has the own request sent again, because its batch is void. */
    void repeatRequest() {
        needsRequest = lacksEvents();
    }

    /** Returns the unfinished answer to the member's request. */
    @Nullable
    OfflinePackExport getExport() {
        return export;
    }

    void endExport() {
        peerHeads = List.of();
        export = null;
    }
}
