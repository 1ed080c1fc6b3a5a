package org.dunmore.weft.federation.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomTombstone;
import org.dunmore.weft.federation.reconcile.OfflinePackImport;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Imports returned chunks into their rooms, in passes. A chunk that lacks a part or a predecessor waits for a later pass. */
final class ChunkImporter {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkImporter.class);

    private final NodeContext context;
    private final ChunkIndex index;
    private final Replicator replicator;
    private final BiConsumer<Room, RoomChunk> importListener;

    /** The rooms of which a pass has left a chunk waiting. */
    private final Set<RoomId> waitingRoomIds = new HashSet<>();

    // The rooms that have grown since, and await the next pass or the end of the running one.
    private final Set<RoomId> dueRoomIds = new HashSet<>();
    private final Set<RoomId> retriedRoomIds = new HashSet<>();

    private boolean passDue;
    private @Nullable RoomChunk currentChunk;
    private @Nullable OfflinePackImport currentImport;

    /** {@code importListener} gets each chunk whose events are all in the room, in the task that stored them. */
    ChunkImporter(
            NodeContext context, ChunkIndex index, Replicator replicator, BiConsumer<Room, RoomChunk> importListener) {
        this.context = context;
        this.index = index;
        this.replicator = replicator;
        this.importListener = importListener;
    }

    void requestPass() {
        passDue = true;
    }

    /** A chunk of {@code room} may have waited for the events that a member has returned. Returns whether that is so. */
    boolean retryChunks(Room room) {
        boolean hasWaited = waitingRoomIds.remove(room.getId());
        if (hasWaited) {
            dueRoomIds.add(room.getId());
            passDue = true;
        }
        return hasWaited;
    }

    /** Returns whether {@link #retryChunks} may yet add events to the room. */
    boolean isRetrying(RoomId roomId) {
        return dueRoomIds.contains(roomId) || retriedRoomIds.contains(roomId);
    }

    boolean hasWork() {
        return passDue || currentChunk != null;
    }

    /** Returns whether the next slice needs disk space. A chunk that cannot be imported yet must not stop the pass. */
    boolean needsStorage() {
        return currentImport != null && currentImport.isResolved();
    }

    void runSlice(boolean hasStorage) {
        if (currentImport == null) {
            if (currentChunk == null) {
                passDue = false;
                retriedRoomIds.addAll(dueRoomIds);
                dueRoomIds.clear();
            }
            currentChunk = index.findNextReturned(currentChunk);
            if (currentChunk != null) {
                startImport(currentChunk);
            } else {
                retriedRoomIds.clear();
            }
        } else if (!currentImport.runSlice(hasStorage)) {
            RoomChunk chunk = requireNonNull(currentChunk);
            String failure = currentImport.getFailure();
            currentImport = null;
            if (failure == null) {
                finishImport(chunk);
            } else {
                waitingRoomIds.add(chunk.roomId());
                LOG.debug("Cannot yet import {}: {}", chunk, failure);
            }
        }
    }

    private void startImport(RoomChunk chunk) {
        Room room = context.rooms().findRoom(chunk.roomId());
        if (RoomTombstone.readFrom(context.store(), chunk.roomId()) != null) {
            // The chunk belongs to the deleted copy, and may hold contents that were erased after it was written.
            index.removeReturned(chunk);
            chunk.deleteParts(context.store());
        } else if (room != null && chunk.matchesRoom(room)) {
            finishImport(chunk);
        } else if (chunk.startPosition() <= (room == null ? 0 : room.getLength())) {
            byte[] pack = chunk.readPack(context.store());
            if (pack != null) {
                currentImport =
                        new OfflinePackImport(replicator.openReplica(chunk.roomId()), context.getServerName(), pack);
            }
        } else {
            waitingRoomIds.add(chunk.roomId());
        }
    }

    private void finishImport(RoomChunk chunk) {
        index.removeReturned(chunk);
        importListener.accept(requireNonNull(context.rooms().findRoom(chunk.roomId())), chunk);
    }
}
