package org.dunmore.weft.federation.media;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the citations that forward a file, and fetches and retains what local users forward, so that both outlast the erasure of the
 * original. It works in the background, because views cannot be read during an append.
 */
final class ForwardVerifier {
    /** Beyond this many waiting jobs, one scan of all citations replaces them. */
    private static final int MAX_QUEUED_COUNT = 4096;

    private static final int MAX_SCANNED_COUNT = 16;
    private static final long INTERVAL_MILLIS = 10;

    /** One fetch is repeated in each such interval, and one after each fetch that succeeds. */
    private static final long RETRY_INTERVAL_MILLIS = 30_000;

    /** The delay of the scan that replaces the retries beyond {@link #MAX_QUEUED_COUNT}. */
    private static final long RESCAN_DELAY_MILLIS = 600_000;

    /** The jobs take turns. */
    private sealed interface Job {}

    private record NewCitation(Citation citation) implements Job {}

    /** Visits the citations of one file, or of all if {@code id} is null. */
    private record Scan(@Nullable MediaId id) implements Job {}

    private final MediaContext context;
    private final CitationIndex index;
    private final MediaFetcher fetcher;
    private final Alarm alarm;
    private final Alarm retryAlarm;
    private final Alarm rescanAlarm;

    /** The forwards whose fetch has failed, expired or been evicted, oldest first. */
    private final LinkedHashSet<Citation> unfetchedForwards = new LinkedHashSet<>();

    /** The value is the last citation that the job has visited. */
    private final LinkedHashMap<Job, @Nullable Citation> jobs = new LinkedHashMap<>();

    private long nextRunMillis = Scheduler.DISTANT_PAST;

    /** Starts with a scan, which finds the work that a stop has interrupted. */
    ForwardVerifier(MediaContext context, CitationIndex index, MediaFetcher fetcher) {
        this.context = context;
        this.index = index;
        this.fetcher = fetcher;
        alarm = new Alarm(context.node().scheduler(), this::runNextJob);
        retryAlarm = new Alarm(context.node().scheduler(), this::retryFetch);
        rescanAlarm = new Alarm(context.node().scheduler(), () -> enqueueJob(new Scan(null)));
        if (!index.listCitationsAfter(null, null, 1).isEmpty()) {
            enqueueJob(new Scan(null));
        }
    }

    /** Call it for each new citation that is not verified. */
    void enqueueCitation(Citation citation) {
        if (isForward(citation)) {
            enqueueJob(new NewCitation(citation));
        }
    }

    /** Call it when a citation of the file has been verified, because its forwards depend on it. */
    void enqueueFile(MediaId id) {
        enqueueJob(new Scan(id));
    }

    private void enqueueJob(Job job) {
        alarm.wakeAt(Math.max(context.getNow(), nextRunMillis));
        jobs.put(jobs.size() < MAX_QUEUED_COUNT ? job : new Scan(null), null);
    }

    private void runNextJob() {
        nextRunMillis = context.getNow() + INTERVAL_MILLIS;
        Map.Entry<Job, @Nullable Citation> entry = jobs.pollFirstEntry();
        switch (entry.getKey()) {
            case NewCitation(Citation citation) -> secureForward(citation);
            case Scan scan -> continueScan(scan, entry.getValue());
        }
        if (!jobs.isEmpty()) {
            alarm.wakeAt(nextRunMillis);
        }
    }

    private void continueScan(Scan scan, @Nullable Citation previous) {
        for (Citation citation : index.listCitationsAfter(scan.id, previous, MAX_SCANNED_COUNT)) {
            jobs.put(scan, citation);
            boolean secured = index.isVerified(citation) && context.files().findUploader(citation.mediaId()) != null;
            if (secured) {
                // An earlier release recorded no forwards.
                context.rights().recordForward(citation);
            } else if (isForward(citation)) {
                secureForward(citation);
                return;
            }
        }
    }

    private boolean isForward(Citation citation) {
        return context.files().findUploader(citation.mediaId()) != null
                || citation.getSenderServer().equals(context.node().getServerName());
    }

    private void secureForward(Citation citation) {
        // An upload that was copied back after its citation was indexed must not expire, even if that is hidden for
        // now.
        if (!context.rights().isShown(citation) && !context.rights().needsNoOriginal(citation)) {
            return;
        }
        boolean verified = context.rights().tryVerify(citation);
        if (context.files().findUploader(citation.mediaId()) != null) {
            return;
        }
        var _ = context.files().findManifest(citation.mediaId()).thenAccept(manifest -> {
            if (verified && manifest.isPresent()) {
                if (index.isVerified(citation)) {
                    context.files().retainFile(citation.mediaId(), manifest.get(), citation.getSender());
                }
            } else if (!context.rights().findOriginal(citation).equals(citation)) {
                fetchOriginal(citation);
            }
        });
    }

    private void fetchOriginal(Citation citation) {
        var _ = fetcher.fetchFile(
                        citation,
                        citation.getSender(),
                        MediaMessage.ManifestRequest.MAX_HOP_LIMIT,
                        MediaFetcher.USER_DEMAND_MILLIS)
                .whenComplete((stored, failure) -> {
                    if (failure == null && stored) {
                        enqueueFile(citation.mediaId());
                        retryFetch();
                    } else if (!(failure instanceof MediaTooLargeException
                            || (failure != null && failure.getCause() instanceof MediaTooLargeException))) {
                        scheduleRetry(citation);
                    }
                });
    }

    private void scheduleRetry(Citation citation) {
        if (unfetchedForwards.size() < MAX_QUEUED_COUNT) {
            unfetchedForwards.add(citation);
            retryAlarm.wakeAfter(RETRY_INTERVAL_MILLIS);
        } else {
            rescanAlarm.wakeAfter(RESCAN_DELAY_MILLIS);
        }
    }

    private void retryFetch() {
        if (!unfetchedForwards.isEmpty()) {
            enqueueJob(new NewCitation(unfetchedForwards.removeFirst()));
            retryAlarm.wakeAfter(RETRY_INTERVAL_MILLIS);
        }
    }
}
