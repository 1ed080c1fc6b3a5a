package org.dunmore.weft.federation.reconcile;

import java.util.List;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.LinkMode;

/**
 * Requests one peer's heads if its tips stay missing while a large gap is claimed and no pack of that gap arrives. If
 * the heads show few missing events, it grafts the peer, which costs little even if the claim is true. Without this
 * check, a false claim on a slow link delays those events by minutes.
 */
final class SmallGapCheck {
    static final long MIN_DELAY_MILLIS = 12_000;
    private static final long MAX_JITTER_MILLIS = 4000;
    private static final int MAX_EVENT_COUNT = 256;

    /** In a room of more members, connections that are not lazy links are too many to ask. */
    private static final int MAX_SMALL_ROOM_MEMBER_COUNT = 15;

    private final RoomReplica replica;
    private final RoomLink link;

    /** Identifies the announcement that was checked last. Each is checked once, however long its gap takes. */
    private long checkedSinceMillis = Scheduler.DISTANT_PAST;

    private boolean awaitsHeads;

    SmallGapCheck(RoomReplica replica, RoomLink link) {
        this.replica = replica;
        this.link = link;
    }

    /** Sends the request if the tips that were announced at {@code missingSinceMillis} are due for it. */
    void requestHeads(Connection connection, long missingSinceMillis, long now) {
        if (missingSinceMillis != checkedSinceMillis
                && now - missingSinceMillis >= MIN_DELAY_MILLIS + (long) (MAX_JITTER_MILLIS * link.getJitter())
                && mayGraft()
                && (link.getMode() == LinkMode.LAZY || replica.getMembers().size() <= MAX_SMALL_ROOM_MEMBER_COUNT)) {
            checkedSinceMillis = missingSinceMillis;
            awaitsHeads = true;
            connection.sendMessage(new HeadsRequest(replica.getRoom().getId()));
        }
    }

    void acceptHeads(List<Head> heads) {
        if (awaitsHeads && mayGraft()) {
            long missingCount =
                    heads.stream().mapToLong(this::countMissingEvents).sum();
            // No heads mean that the peer regards this server as removed, and has only the removal for it.
            if (heads.isEmpty() || (missingCount > 0 && missingCount <= MAX_EVENT_COUNT)) {
                link.getSubscription().startGraft(replica.getNow());
            }
        }
        awaitsHeads = false;
    }

    private boolean mayGraft() {
        return !link.isEager() && !link.isSuspended() && link.getSubscription().getInbound() == null;
    }

    private long countMissingEvents(Head head) {
        Origin origin = replica.getRoom().getChains().findOrigin(head.origin());
        return Math.max(
                0,
                head.sequence() - (origin == null ? 0 : origin.getLatestBranch().getHeadSequence()));
    }
}
