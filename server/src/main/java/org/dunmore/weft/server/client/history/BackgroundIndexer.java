package org.dunmore.weft.server.client.history;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.render.TimelineServices;

/** Indexes the history order of rooms without a request, so that no request waits for long. It yields to a heal. */
public final class BackgroundIndexer {
    /** A request indexes a smaller backlog itself. */
    private static final int MAX_IDLE_BACKLOG = 4096;

    /** Longer than a server's clients need to read a gap. */
    private static final int PERIOD_SECONDS = 30;

    /** A room that grows by more events in a period is catching up, and is indexed in a later one. */
    private static final int MAX_LIVE_GROWTH = 30_000;

    private final ServerContext context;
    private final TimelineServices services;
    private final Int2IntMap lastLengthsByRoomNumber = new Int2IntOpenHashMap();

    private BackgroundIndexer(ServerContext context, TimelineServices services) {
        this.context = context;
        this.services = services;
    }

    public static void startIndexing(ServerContext context, TimelineServices services) {
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(
                        new BackgroundIndexer(context, services)::indexLargeBacklogs,
                        PERIOD_SECONDS,
                        PERIOD_SECONDS,
                        TimeUnit.SECONDS);
    }

    private void indexLargeBacklogs() {
        for (Room room : services.rooms().getRooms()) {
            if (room.getLength() > MAX_IDLE_BACKLOG && context.commitGate().isStorageAvailable()) {
                int maxLength = lastLengthsByRoomNumber.put(room.getNumber(), room.getLength()) + MAX_LIVE_GROWTH;
                HistoryOrder order = services.views().getView(room).getOrder();
                if (order.getBacklog() > MAX_IDLE_BACKLOG) {
                    var _ = services.workQueue()
                            .runSlices(() -> room.isDeleted() || room.getLength() > maxLength || order.indexSlice()
                                    ? order
                                    : null);
                }
            }
        }
    }
}
