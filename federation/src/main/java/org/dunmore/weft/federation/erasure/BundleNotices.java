package org.dunmore.weft.federation.erasure;

import java.util.function.Consumer;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;

/** The proofs in a bundle for a departed server, which may never answer with a pull. A notice is an unsettled {@link ErasureReceipt} with a proof. */
record BundleNotices(NodeContext context, ProofIndex index, ProofAnnouncer announcer) {
    /** Passes {@code consumer} one page of notices. Returns the position at which to continue, or 0 at the end. */
    int readNotices(PullTarget recipient, int startPosition, Consumer<ErasureReceipt> consumer) {
        Room room = context.rooms().findRoom(recipient.roomId());
        if (room == null || !index.hasEvents(room) || announcer.findLastChangePosition(recipient) < 0) {
            return 0;
        }
        ProofIndex.Page page =
                index.readPage(room, startPosition, recipient.serverName(), announcer.inferHoldings(recipient));
        page.proofs()
                .forEach(entry -> consumer.accept(
                        new ErasureReceipt(recipient.roomId(), entry.targetId(), false, entry.proof())));
        return page.hasNextPage() ? page.nextPosition() : 0;
    }
}
