package org.dunmore.weft.federation.recovery;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a server knows about the completeness of its data.
 *
 * @param dataLoss the loss that was unrepaired at this start or was detected since, or null
 * @param recovering whether that loss is still unrepaired
 * @param uncomparedRoomCount the joined rooms that no other member has confirmed as complete since the start
 * @param incompleteRoomCount the rooms that provably lack events which this server once held
 * @param uncomparedServerNames the servers that may still hold events which a known or suspected loss removed
 */
public record RecoveryStatus(
        @Nullable DataLoss dataLoss,
        boolean recovering,
        int uncomparedRoomCount,
        int incompleteRoomCount,
        List<String> uncomparedServerNames) {}
