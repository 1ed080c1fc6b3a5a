package org.dunmore.weft.server.client.sync;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;

/** Indexes the history order and the messages of rooms without a request, so that no request waits for long. It yields to a heal. */
final class BackgroundIndexer {
    /** A request indexes a smaller backlog itself. */
    private static final int MAX_IDLE_BACKLOG = 4096;

    /** Longer than a server's clients need to read a gap. */
    private static final int PERIOD_SECONDS = 30;

    /** More events than this in a backlog or a period are a gap, which is indexed in a later period. */
    private static final int MAX_LIVE_GROWTH = 30_000;

    private final ServerContext context;
    private final SyncServices services;
    private final Int2IntMap lastLengthsByRoomNumber = new Int2IntOpenHashMap();
    private final Set<Room> activeRooms = new HashSet<>();

    private BackgroundIndexer(ServerContext context, SyncServices services) {
        this.context = context;
        this.services = services;
    }

    static void startIndexing(ServerContext context, SyncServices services) {
        BackgroundIndexer indexer = new BackgroundIndexer(context, services);
        context.feed().addBatchListener(indexer::indexLiveEvents);
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(indexer::indexGaps, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    /** Keeps a server's own side of a split indexed, so that a heal leaves only the other side. */
    private void indexLiveEvents(Room room) {
        startJob(
                room,
                () -> getBacklog(room) > MAX_LIVE_GROWTH
                        || context.gateway().getCatchUpState() != RoomGateway.CatchUpState.NONE);
    }

    private void indexGaps() {
        for (Room room : context.rooms().getRooms()) {
            if (room.getLength() > MAX_IDLE_BACKLOG) {
                int maxLength = lastLengthsByRoomNumber.put(room.getNumber(), room.getLength()) + MAX_LIVE_GROWTH;
                startJob(room, () -> room.getLength() > maxLength);
            }
        }
    }

    private void startJob(Room room, BooleanSupplier isPostponed) {
        if (room.getLength() > MAX_IDLE_BACKLOG
                && getBacklog(room) > MAX_IDLE_BACKLOG
                && context.commitGate().isStorageAvailable()
                && !isPostponed.getAsBoolean()
                && activeRooms.add(room)) {
            SyncRoom syncRoom = services.registry().getRoom(room.getNumber());
            var _ = services.timeline()
                    .workQueue()
                    .runSlices(() ->
                            room.isDeleted() || isPostponed.getAsBoolean() || syncRoom.indexSlice(true) ? room : null)
                    .whenComplete((_, _) -> activeRooms.remove(room));
        }
    }

    private int getBacklog(Room room) {
        return services.timeline().views().getView(room).getOrder().getBacklog();
    }
}
