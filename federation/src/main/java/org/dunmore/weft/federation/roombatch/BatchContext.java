package org.dunmore.weft.federation.roombatch;

import java.util.List;
import org.dunmore.weft.federation.mailbox.RoomLane;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.receipt.ReceiptExchange;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.serverlog.ServerLog;

/** What the parts of one {@link RoomBatches} share. */
record BatchContext(NodeContext node, PeerManager peers, RoomLane lane, ReceiptExchange receipts, ServerLog serverLog) {
    /** Each pair of a room compares tips, so larger rooms use only their tree. */
    static final int MAX_SERVER_COUNT = 8;

    /** A server outside the camps keeps a room for its absent members, and its links are cheaper than a batch for each. */
    boolean usesBatches(RoomReplica replica) {
        List<Peer> members = replica.getMembers();
        return members.size() < MAX_SERVER_COUNT
                && members.stream().allMatch(this::isAloneAtCamp)
                && isAloneAtCamp(peers.getDirectory().getPeer(node.getServerName()));
    }

    /** Servers that share an uplink would each send and get their own batches, which outweigh a heal (journal/room-batches.md). */
    private boolean isAloneAtCamp(Peer server) {
        return lane.isCamp(server) && peers.getDirectory().getSites().getSize(server.getPublishedSite()) <= 1;
    }

    Scheduler getScheduler() {
        return node.scheduler();
    }

    long getNow() {
        return node.scheduler().getNow();
    }
}
