package org.dunmore.weft.federation.peer;

import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.federation.wire.Descriptor;
import org.dunmore.weft.federation.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * A peer as operators see it.
 *
 * @param roundTripMillis -1 if never measured
 * @param unreachableSinceMillis the wall-clock time of the first failed contact since the last success, or -1
 * @param throttleEvidence why the peer is throttled now; empty if it is not
 * @param missingRoomVersions the room versions of this release that the peer's last {@code Hello} did not name
 * @param release null unless the peer has sent a {@code Hello} since this server's start
 */
public record PeerStatus(
        String name,
        @Nullable Descriptor descriptor,
        boolean connected,
        int roundTripMillis,
        long unreachableSinceMillis,
        String throttleEvidence,
        List<RoomVersion> missingRoomVersions,
        @Nullable Release release) {
    public boolean releaseKnown() {
        return release != null;
    }

    /** Returns whether the peer runs a release without ranked rooms and contested redactions. */
    public boolean earlierRelease() {
        return missingRoomVersions.contains(RoomVersion.WEFT_1);
    }
}
