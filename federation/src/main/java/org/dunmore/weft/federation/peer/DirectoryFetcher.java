package org.dunmore.weft.federation.peer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;
import org.jspecify.annotations.Nullable;

/** Answers peers' digests. Each peer that gets a summary sends all that it lacks, so many records come from one at a time. */
final class DirectoryFetcher {

    /** Copies of this many records cost about as much as a summary. */
    static final int MAX_SMALL_DIFFERENCE = 8;

    /** For this long after a request, a source that reports a wait for its link has not stalled. */
    private static final long MAX_GRANT_WAIT_MILLIS = 30_000;

    /** After this time, the records that a source has claimed and not sent may not exist. */
    private static final long MAX_RECORD_WAIT_MILLIS = 60_000;

    /** A source can close its connection, or stop responding, before the end that its fetch had. */
    private static final long POLL_MILLIS = 1000;

    /** A request for many records, which ends when the directory has {@code recordCount} or {@code source} stalls. */
    private record Fetch(Connection source, int recordCount, long startMillis) {}

    /** Sends the messages that make a peer send records. */
    interface Requests {
        /** Sends a summary of the whole directory. */
        void sendSummary(Connection connection, boolean limited);

        /** Requests the records of a peer that has about as many as this server. */
        void requestDifference(Connection connection, DirectoryDigest peerDigest);
    }

    private final Scheduler scheduler;
    private final Supplier<DirectoryDigest> ownDigest;
    private final Requests requests;
    private final Alarm fetchAlarm;

    /** The unanswered digests of peers with many more records, in order of arrival. */
    private final SequencedMap<Connection, DirectoryDigest> waitingDigests = new LinkedHashMap<>();

    /** The latest fetch from each source that may still be sending, since one that seemed to stall may only be late. */
    private final Map<Connection, Fetch> openFetches = new LinkedHashMap<>();

    private @Nullable Fetch fetch;
    private long lastRecordMillis = Scheduler.DISTANT_PAST;

    DirectoryFetcher(Scheduler scheduler, Supplier<DirectoryDigest> ownDigest, Requests requests) {
        this.scheduler = scheduler;
        this.ownDigest = ownDigest;
        this.requests = requests;
        fetchAlarm = new Alarm(scheduler, this::advanceFetch);
    }

    void recordNewServer() {
        lastRecordMillis = scheduler.getNow();
        fetchAlarm.wakeNow();
    }

    /** Records that a transfer from {@code source} has brought new records, and cancels the transfers from other sources. */
    void recordProgress(Connection source) {
        Fetch sourceFetch = openFetches.get(source);
        if (sourceFetch == null || (source.getPeer().isOverWan() && isFetchingOverLan())) {
            return;
        }
        fetch = sourceFetch;
        openFetches.keySet().stream()
                .filter(other -> !other.equals(source))
                .forEach(other -> requests.sendSummary(other, true));
        openFetches.keySet().retainAll(Set.of(source));
    }

    /** Answers a digest that differs from this server's, and returns the cost. */
    long handleDigest(Connection connection, DirectoryDigest message) {
        if (message.digest() == ownDigest.get().digest()) {
            openFetches.remove(connection);
            waitingDigests.remove(connection);
            return 0;
        }
        if (message.recordCount() < ownDigest.get().recordCount() - MAX_SMALL_DIFFERENCE
                && (connection.hasSentSummary || connection.hasFeature(DirectoryDigest.BUCKETS_FEATURE))) {
            // The peer is catching up, and sends another digest when it has done so. With the feature, it sends its own
            // descriptor unrequested.
            waitingDigests.remove(connection);
            return 0;
        }
        if (message.recordCount() <= ownDigest.get().recordCount() + MAX_SMALL_DIFFERENCE) {
            waitingDigests.remove(connection);
            openFetches.remove(connection);
            requests.requestDifference(connection, message);
        } else if (connection.getPeer().isOverWan() || isFetchingOverLan()) {
            waitingDigests.put(connection, message);
            if (fetch != null && fetch.source.equals(connection) && isFetching()) {
                // The source's directory may have grown before it answered the summary.
                fetch = new Fetch(connection, message.recordCount(), fetch.startMillis);
                openFetches.put(connection, fetch);
            }
            advanceFetch();
        } else {
            startFetch(connection, message);
        }
        return ownDigest.get().recordCount();
    }

    long getLastRecordMillis() {
        return lastRecordMillis;
    }

    boolean isFetching() {
        return scheduler.getNow() < getFetchEndMillis();
    }

    /** Returns whether the directory lacks records that a fetch has lately requested, although its source may be late or gone. */
    boolean awaitsRecords() {
        return isFetching()
                || (fetch != null
                        && ownDigest.get().recordCount() < fetch.recordCount
                        && scheduler.getNow() - fetch.startMillis < MAX_RECORD_WAIT_MILLIS);
    }

    boolean awaitsRecordsOverWan() {
        return fetch != null && fetch.source.getPeer().isOverWan() && awaitsRecords();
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
        while (!isFetching() && !waitingDigests.isEmpty()) {
            Map.Entry<Connection, DirectoryDigest> next = waitingDigests.pollFirstEntry();
            if (next.getValue().recordCount() > ownDigest.get().recordCount()) {
                startFetch(next.getKey(), next.getValue());
            } else {
                requests.requestDifference(next.getKey(), next.getValue());
            }
        }
        fetchAlarm.wakeAt(Math.min(getFetchEndMillis(), scheduler.getNow() + POLL_MILLIS));
    }

    private long getFetchEndMillis() {
        if (fetch == null || !fetch.source.isOpen() || ownDigest.get().recordCount() >= fetch.recordCount) {
            return Scheduler.DISTANT_PAST;
        }
        long stallMillis = Math.max(fetch.startMillis, lastRecordMillis)
                + fetch.source.getPeer().getPeriodMillis();
        return fetch.source.hasWaitingPacks()
                ? Math.max(stallMillis, fetch.startMillis + MAX_GRANT_WAIT_MILLIS)
                : stallMillis;
    }

    private void startFetch(Connection source, DirectoryDigest message) {
        fetch = new Fetch(source, message.recordCount(), scheduler.getNow());
        openFetches.keySet().removeIf(connection -> !connection.isOpen());
        openFetches.put(source, fetch);
        requests.sendSummary(source, false);
    }
}
