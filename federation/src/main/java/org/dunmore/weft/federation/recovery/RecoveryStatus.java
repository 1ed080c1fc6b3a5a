package org.dunmore.weft.federation.recovery;

import org.jspecify.annotations.Nullable;

/**
 * What a server knows about the completeness of its data.
 *
 * @param dataLoss the loss that was unrepaired at this start or was detected since, or null
 * @param recovering whether that loss is still unrepaired
 * @param uncomparedRoomCount the joined rooms that no other member has confirmed as complete since the start
 * @param incompleteRoomCount the rooms that provably lack events which this server once held
 */
public record RecoveryStatus(
        @Nullable DataLoss dataLoss, boolean recovering, int uncomparedRoomCount, int incompleteRoomCount) {}
