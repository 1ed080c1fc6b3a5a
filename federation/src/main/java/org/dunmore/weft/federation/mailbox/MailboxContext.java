package org.dunmore.weft.federation.mailbox;

import java.util.function.Supplier;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.serverlog.ServerLogGate;

/** What the parts of one {@link Mailbox} share. */
record MailboxContext(
        NodeContext node,
        PeerManager peerManager,
        MailboxPeers peers,
        Signatures signatures,
        RecordStore records,
        ServerLogGate serverLog,
        Supplier<MailboxHandler> handlerSupplier,
        Supplier<Homes> homesSupplier,
        Supplier<PayloadTopics> topicsSupplier) {
    /** A shorter payload counts as this long in each quota, which limits the number of rows. */
    static final int MIN_PAYLOAD_BYTES = 1024;

    static int countBytes(byte[] payload) {
        return Math.max(MIN_PAYLOAD_BYTES, payload.length);
    }

    MailboxHandler getHandler() {
        return handlerSupplier.get();
    }

    Homes getHomes() {
        return homesSupplier.get();
    }

    PayloadTopics getTopics() {
        return topicsSupplier.get();
    }

    Scheduler getScheduler() {
        return node.scheduler();
    }

    ReplicatedStore getStore() {
        return node.store();
    }

    String getServerName() {
        return node.getServerName();
    }

    boolean isStorageAvailable() {
        return peerManager.isStorageAvailable();
    }
}
