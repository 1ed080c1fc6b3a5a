package org.dunmore.weft.federation.roombatch;

import org.dunmore.weft.federation.mailbox.RoomLane;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.receipt.ReceiptExchange;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.serverlog.ServerLog;

/** What the parts of one {@link RoomBatches} share. */
record BatchContext(NodeContext node, PeerManager peers, RoomLane lane, ReceiptExchange receipts, ServerLog serverLog) {
    Scheduler getScheduler() {
        return node.scheduler();
    }

    long getNow() {
        return node.scheduler().getNow();
    }
}
