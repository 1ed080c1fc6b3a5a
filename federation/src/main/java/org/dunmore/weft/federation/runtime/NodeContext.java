package org.dunmore.weft.federation.runtime;

import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.federation.NodeSettings;

/** What every part of one node shares. */
public record NodeContext(
        ServerIdentity identity,
        TrustRoot trustRoot,
        NodeSettings settings,
        ReplicatedStore store,
        RoomRegistry rooms,
        Scheduler scheduler) {
    public String getServerName() {
        return identity.certificate().name();
    }
}
