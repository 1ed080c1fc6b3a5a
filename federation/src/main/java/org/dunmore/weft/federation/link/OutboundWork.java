package org.dunmore.weft.federation.link;

import org.dunmore.weft.federation.admission.FairQueue;

/** A stream of frames that competes with the others of its connection, and with other connections for their link. */
public interface OutboundWork extends FairQueue.Worker {
    /** The priority of control messages and live events, which wait for no grant. */
    int LIVE = 0;

    /** The least priority of {@link BackgroundQueue}, which waits for all gaps. Its bytes are added. */
    int BACKGROUND = 1 << 30;

    /** Returns {@link #LIVE}, or the remaining bytes of a gap. Lower is more urgent. Only a connection over a WAN asks. */
    default int getPriority() {
        return LIVE;
    }

    /** Returns the priority of a gap, which orders gaps by their {@code remainingBytes}. */
    static int getGapPriority(long remainingBytes) {
        return Math.clamp(remainingBytes, LIVE, BACKGROUND - 1);
    }

    static int getRemainingBytes(int priority) {
        return priority % BACKGROUND;
    }
}
