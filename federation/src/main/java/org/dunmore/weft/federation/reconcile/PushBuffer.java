package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.federation.peer.Connection;
import org.jspecify.annotations.Nullable;

/** The packs that one peer pushed in one room. One with unknown parents waits here for them, and blocks the rest. */
final class PushBuffer implements Connection.Lane {
    /** Later pushes are dropped. The peer's announcements then lead to one catch-up. */
    private static final int MAX_BYTES = 128 * 1024;

    private final RoomReplica replica;
    private final RoomLink link;
    private final Connection connection;
    private final ArrayDeque<byte[]> packs = new ArrayDeque<>();
    private @Nullable EventId missingId;
    private int bufferedBytes;

    PushBuffer(RoomReplica replica, RoomLink link, Connection connection) {
        this.replica = replica;
        this.link = link;
        this.connection = connection;
    }

    void add(byte[] pack) {
        if (bufferedBytes + pack.length > MAX_BYTES) {
            packs.clear();
            bufferedBytes = 0;
            missingId = null;
        }
        packs.add(pack);
        bufferedBytes += pack.length;
        connection.scheduleInbound(this);
    }

    /** Resumes if the missing parent has arrived, and returns whether the buffer still waits. */
    boolean retry() {
        if (missingId != null && replica.getRoom().findRecentPosition(missingId) >= 0) {
            missingId = null;
            connection.scheduleInbound(this);
        }
        return missingId != null && connection.isOpen();
    }

    @Override
    public boolean hasWork() {
        return missingId == null && !packs.isEmpty();
    }

    @Override
    public long runSlice() {
        byte[] bytes = packs.element();
        long cost = 0;
        try {
            PackImport packImport = replica.startImport(bytes);
            if (packImport.resolveReferences() != PackImport.Resolution.COMPLETE) {
                missingId = packImport.getMissingId();
                replica.awaitParents(this);
                return packImport.takeCost();
            }
            cost = replica.finishImport(link, connection, packImport, bytes);
            if (packImport.getNewCount() > 0) {
                replica.getDissemination().onPushImported(link, bytes);
            }
        } catch (MalformedDataException e) {
            link.recordFault("pushed an invalid pack: " + e.getMessage());
        }
        bufferedBytes -= packs.remove().length;
        return cost;
    }
}
