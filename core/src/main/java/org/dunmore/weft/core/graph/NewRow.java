package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.IdTable;
import org.jspecify.annotations.Nullable;

/**
 * A verified event and what this server derived for it, ready for the log.
 *
 * @param reference the index of its own ID in {@code ids}
 * @param positions the position of each event that {@code entry} cites, by its reference
 * @param senderKey the key of the sender's membership, if the room has one, which the row holds in place of the user ID
 * @param flat see {@link FlatContent#isFlat}
 * @param blockPosition the position of the {@link TextStore} block that holds the text too, or {@link #NO_BLOCK}
 */
record NewRow(
        IdTable ids,
        int reference,
        Pack.Entry entry,
        int[] positions,
        ServerCertificate certificate,
        @Nullable StateKey senderKey,
        boolean accepted,
        boolean flat,
        int frontierBefore,
        int frontierAfter,
        int blockPosition) {
    static final int NO_BLOCK = -1;

    NewRow withBlockPosition(int position) {
        return new NewRow(
                ids,
                reference,
                entry,
                positions,
                certificate,
                senderKey,
                accepted,
                flat,
                frontierBefore,
                frontierAfter,
                position);
    }
}
