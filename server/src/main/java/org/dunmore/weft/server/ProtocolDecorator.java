package org.dunmore.weft.server;

import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.Protocol;

/** Chooses the {@link Protocol} that the sockets drive. The lab's hostile servers wrap the honest node here. */
@FunctionalInterface
public interface ProtocolDecorator {
    /** Runs on the event loop, at the start and at each rebuild. */
    Protocol decorateNode(Node node, ServerSetup setup);
}
