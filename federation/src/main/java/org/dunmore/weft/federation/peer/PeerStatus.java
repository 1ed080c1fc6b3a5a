package org.dunmore.weft.federation.peer;

import org.dunmore.weft.federation.wire.Descriptor;
import org.jspecify.annotations.Nullable;

/**
 * A peer as operators see it.
 *
 * @param roundTripMillis -1 if never measured
 * @param unreachableSinceMillis the wall-clock time of the first failed contact since the last success, or -1
 * @param throttleEvidence why the peer is throttled now; empty if it is not
 * @param earlierRelease whether the peer last named the features of a release without ranked rooms and contested redactions
 * @param releaseKnown whether the peer has named its features since this server's start
 */
public record PeerStatus(
        String name,
        @Nullable Descriptor descriptor,
        boolean connected,
        int roundTripMillis,
        long unreachableSinceMillis,
        String throttleEvidence,
        boolean earlierRelease,
        boolean releaseKnown) {}
