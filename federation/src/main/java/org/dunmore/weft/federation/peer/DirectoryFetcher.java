package org.dunmore.weft.federation.peer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;
import org.jspecify.annotations.Nullable;

/** Answers peers' digests. Each peer that gets a summary sends all that it lacks, so many records come from one at a time. */
final class DirectoryFetcher {

    /** Copies of this many records cost about as much as a summary. */
    private static final int MAX_SMALL_DIFFERENCE = 8;

    /** A request for many records, which ends when the directory has {@code recordCount} or {@code source} stalls. */
    private record Fetch(Connection source, int recordCount, long startMillis) {}

    private final Scheduler scheduler;
    private final Supplier<DirectoryDigest> ownDigest;
    private final Consumer<Connection> summarySender;
    private final Alarm fetchAlarm;

    /** The unanswered digests of peers with many more records, in order of arrival. */
    private final SequencedMap<Connection, DirectoryDigest> waitingDigests = new LinkedHashMap<>();

    private @Nullable Fetch fetch;
    private long lastRecordMillis = Scheduler.DISTANT_PAST;

    DirectoryFetcher(Scheduler scheduler, Supplier<DirectoryDigest> ownDigest, Consumer<Connection> summarySender) {
        this.scheduler = scheduler;
        this.ownDigest = ownDigest;
        this.summarySender = summarySender;
        fetchAlarm = new Alarm(scheduler, this::advanceFetch);
    }

    void recordNewServer() {
        lastRecordMillis = scheduler.getNow();
        fetchAlarm.wakeNow();
    }

    /** Answers a digest that differs from this server's, and returns the cost. */
    long handleDigest(Connection connection, DirectoryDigest message) {
        if (message.digest() == ownDigest.get().digest()) {
            waitingDigests.remove(connection);
            return 0;
        }
        if (message.recordCount() < ownDigest.get().recordCount() - MAX_SMALL_DIFFERENCE && connection.hasSentSummary) {
            // The peer is catching up, and sends another digest when it has done so.
            waitingDigests.remove(connection);
            return 0;
        }
        if (message.recordCount() <= ownDigest.get().recordCount() + MAX_SMALL_DIFFERENCE) {
            waitingDigests.remove(connection);
            summarySender.accept(connection);
        } else if (connection.getPeer().isOverWan() || isFetchingOverLan()) {
            waitingDigests.put(connection, message);
            advanceFetch();
        } else {
            startFetch(connection, message);
        }
        return ownDigest.get().recordCount();
    }

    boolean isFetching() {
        return scheduler.getNow() < getFetchEndMillis();
    }

    private boolean isFetchingOverLan() {
        return fetch != null && !fetch.source.getPeer().isOverWan() && isFetching();
    }

    private void advanceFetch() {
        waitingDigests
                .entrySet()
                .removeIf(entry -> !entry.getKey().isOpen()
                        || entry.getValue().digest() == ownDigest.get().digest());
        if (waitingDigests.isEmpty()) {
            return;
        }
        if (!isFetching()) {
            Map.Entry<Connection, DirectoryDigest> next = waitingDigests.pollFirstEntry();
            startFetch(next.getKey(), next.getValue());
        }
        fetchAlarm.wakeAt(getFetchEndMillis());
    }

    private long getFetchEndMillis() {
        return fetch != null && fetch.source.isOpen() && ownDigest.get().recordCount() < fetch.recordCount
                ? Math.max(fetch.startMillis, lastRecordMillis)
                        + fetch.source.getPeer().getPeriodMillis()
                : Scheduler.DISTANT_PAST;
    }

    private void startFetch(Connection source, DirectoryDigest message) {
        fetch = new Fetch(source, message.recordCount(), scheduler.getNow());
        summarySender.accept(source);
    }
}
