package org.dunmore.weft.federation.link;

import org.dunmore.weft.federation.admission.FairQueue;

/** A stream of frames that competes with the others of its connection, and with other connections for their link. */
public interface OutboundWork extends FairQueue.Worker {
    /** Returns the stream's position in the order of its link. Only a connection over a WAN asks. */
    default Priority getPriority() {
        return Priority.LIVE;
    }
}
