package org.dunmore.weft.federation.reconcile;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.dunmore.weft.federation.admission.ServingGuard;
import org.dunmore.weft.federation.catchup.FetchScheduler;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.AppendRate;
import org.dunmore.weft.federation.wire.Message.Subscribe;

/**
 * The open outbound streams of one room. On a busy server a live event goes up the tree at once, and waits for the next
 * batch where it turns down. The parent's batch is passed on at once, so an event waits once on any path.
 */
final class OutboundStreams {
    /** More events are part of a gap, and would gain nothing from waiting. */
    private static final int MAX_BATCH_EVENT_COUNT = 256;

    /** A server with a parent releases its batch this much later, so that the parent's batch usually takes it along. */
    private static final long CHILD_OFFSET_MILLIS = 15;

    private final LocalRoom local;
    private final UpdateTimer timer;
    private final FetchScheduler fetchScheduler;
    private final PackCompactor compactor;
    private final AppendRate appendRate;
    private final Predicate<Peer> isParent;
    private final Map<OutboundStream, Peer> streams = new LinkedHashMap<>(0);
    private final Alarm batchAlarm;

    /** The events before this position wait for no batch. */
    private int releasedLength;

    /** The value of {@link SendLimit#getSendableLength} when all streams were last woken. */
    private int wokenLength;

    OutboundStreams(
            LocalRoom local,
            UpdateTimer timer,
            FetchScheduler fetchScheduler,
            PackCompactor compactor,
            AppendRate appendRate,
            Predicate<Peer> isParent) {
        this.local = local;
        this.timer = timer;
        this.fetchScheduler = fetchScheduler;
        this.isParent = isParent;
        this.compactor = compactor;
        this.appendRate = appendRate;
        batchAlarm = new Alarm(local.context().scheduler(), this::releaseBatch);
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
        streams.put(stream, connection.getPeer());
        return stream;
    }

    void closeStream(OutboundStream stream) {
        stream.close();
        streams.remove(stream);
    }

    void wakeStreams() {
        wokenLength = local.sendLimit().getSendableLength();
        streams.keySet().forEach(OutboundStream::scheduleWork);
    }

    /** Records that the log ends with a pack from the peer of {@code stream}. */
    void recordImport(OutboundStream stream) {
        if (isParent.test(streams.get(stream))) {
            releasedLength = local.room().getLength();
        }
    }

    /** Sends the events that have been appended or have become durable, now or with the next batch. */
    void publishEvents() {
        int length = local.room().getLength();
        if (!appendRate.isBusy(local.getNow()) || length - releasedLength > MAX_BATCH_EVENT_COUNT) {
            releasedLength = length;
        }
        if (releasedLength == length || wokenLength < releasedLength) {
            wakeStreams();
        }
        if (releasedLength < length) {
            startBatch();
        }
    }

    /** Batches are due at multiples of the wall clock, so those of servers with synchronized clocks share a wake-up. */
    private void startBatch() {
        long offsetMillis = 0;
        boolean hasChild = false;
        for (Map.Entry<OutboundStream, Peer> entry : streams.entrySet()) {
            if (isParent.test(entry.getValue())) {
                entry.getKey().scheduleWork();
                offsetMillis = CHILD_OFFSET_MILLIS;
            } else {
                hasChild = true;
            }
        }
        if (hasChild) {
            long wallMillis = local.context().scheduler().getWallMillis();
            batchAlarm.wakeAfter(
                    AppendRate.BATCH_MILLIS - Math.floorMod(wallMillis - offsetMillis, AppendRate.BATCH_MILLIS));
        } else {
            releasedLength = local.room().getLength();
        }
    }

    private void releaseBatch() {
        releasedLength = local.room().getLength();
        publishEvents();
    }
}
