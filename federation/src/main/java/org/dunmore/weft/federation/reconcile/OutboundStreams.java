package org.dunmore.weft.federation.reconcile;

import java.util.LinkedHashSet;
import java.util.Set;
import org.dunmore.weft.federation.admission.ServingGuard;
import org.dunmore.weft.federation.catchup.FetchScheduler;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.Message.Subscribe;

/** The open outbound streams of one room. */
final class OutboundStreams {
    private final LocalRoom local;
    private final UpdateTimer timer;
    private final FetchScheduler fetchScheduler;
    private final PackCompactor compactor;
    private final Set<OutboundStream> streams = new LinkedHashSet<>();

    OutboundStreams(LocalRoom local, UpdateTimer timer, FetchScheduler fetchScheduler, PackCompactor compactor) {
        this.local = local;
        this.timer = timer;
        this.fetchScheduler = fetchScheduler;
        this.compactor = compactor;
    }

    /** Opens a stream that answers {@code request} from {@code startMillis} on. */
    OutboundStream openStream(
            RemovalNotice removalNotice,
            ServingGuard servingGuard,
            Connection connection,
            Subscribe request,
            PeerHoldings holdings,
            long startMillis) {
        OutboundStream stream = new OutboundStream(
                local,
                fetchScheduler,
                compactor,
                removalNotice,
                servingGuard,
                connection,
                request,
                holdings,
                startMillis);
        if (startMillis > local.getNow()) {
            timer.wakeSoon();
        }
        streams.add(stream);
        return stream;
    }

    void closeStream(OutboundStream stream) {
        stream.close();
        streams.remove(stream);
    }

    void wakeStreams() {
        streams.forEach(OutboundStream::scheduleWork);
    }
}
