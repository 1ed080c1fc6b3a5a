package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.Event;
import org.jspecify.annotations.Nullable;

/**
 * A verified event and what this server derived for it, ready for the log.
 *
 * @param parentPositions as in {@link StoredEvent#getParentPositions()}
 */
record NewRow(
        Event event,
        ServerCertificate certificate,
        byte @Nullable [] signature,
        int[] parentPositions,
        boolean accepted,
        int frontierBefore,
        int frontierAfter) {}
