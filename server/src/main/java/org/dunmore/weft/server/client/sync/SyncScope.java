package org.dunmore.weft.server.client.sync;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.Function;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link SyncBatch} reads.
 *
 * @param options those for the sections outside rooms
 * @param roomNumbers the rooms that may have an update
 * @param roomOptions gives null for a room that stays pending without being read
 * @param roomFilter whether the client is told of a room at all, which includes its invite and its end
 */
record SyncScope(
        SyncToken since,
        SyncOptions options,
        IntList roomNumbers,
        Function<Room, @Nullable SyncOptions> roomOptions,
        Predicate<RoomId> roomFilter) {}
