package org.dunmore.weft.federation.media;

import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.runtime.NodeContext;

/** What the parts of one node's {@link MediaService} share. */
record MediaContext(
        NodeContext node,
        PeerManager peers,
        Replicator replicator,
        MediaFiles files,
        MediaRights rights,
        TransferScheduler transfers) {
    long getNow() {
        return node.scheduler().getNow();
    }
}
