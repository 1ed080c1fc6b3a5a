package org.dunmore.weft.federation.media;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.jspecify.annotations.Nullable;

/** Fetches files from one named server each, for users whose right rests on no stored event. A fetch outlasts its request. */
final class DirectFetcher {
    private static final long CHECK_INTERVAL_MILLIS = 200;
    private static final long MAX_RETRY_MILLIS = 30_000;

    /** One file and its source. The fetch fails for a file longer than {@code maxBytes}. */
    record Target(MediaMessage.Reference reference, String sourceName, long maxBytes) {}

    private static final class Fetch {
        final String userId;
        final List<CompletableFuture<Boolean>> waiters = new ArrayList<>();
        final Backoff backoff = new Backoff(CHECK_INTERVAL_MILLIS, MAX_RETRY_MILLIS);
        long deadlineMillis;
        boolean isRunning;

        Fetch(String userId) {
            this.userId = userId;
        }
    }

    private final MediaContext context;
    private final int maxFetchCount;
    private final long durationMillis;
    private final Consumer<Target> completionListener;
    private final Consumer<Target> revocationListener;
    private final Map<Target, Fetch> fetches = new LinkedHashMap<>();
    private final Alarm checkAlarm;

    /**
     * @param durationMillis how long the source is asked after a user's last request
     * @param completionListener runs when the source has supplied the manifest, and the file is stored
     * @param revocationListener runs when the source has answered {@link MediaMessage.Reply#RIGHT_ENDED}
     */
    DirectFetcher(
            MediaContext context,
            int maxFetchCount,
            long durationMillis,
            Consumer<Target> completionListener,
            Consumer<Target> revocationListener) {
        this.revocationListener = revocationListener;
        this.context = context;
        this.maxFetchCount = maxFetchCount;
        this.durationMillis = durationMillis;
        this.completionListener = completionListener;
        checkAlarm = new Alarm(context.node().scheduler(), this::checkFetches);
    }

    /** Completes as {@link MediaFetcher#fetchFile} does. The source is asked even if the file is stored. */
    CompletableFuture<Boolean> fetchFile(Target target, String userId, long timeoutMillis) {
        if (fetches.size() >= maxFetchCount && !fetches.containsKey(target)) {
            evictFetch();
        }
        Fetch fetch = fetches.computeIfAbsent(target, _ -> new Fetch(userId));
        fetch.deadlineMillis = context.getNow() + durationMillis;
        CompletableFuture<Boolean> waiter = new CompletableFuture<>();
        fetch.waiters.add(waiter);
        context.node().scheduler().scheduleAction(context.getNow() + timeoutMillis, () -> {
            waiter.complete(false);
            fetch.waiters.removeIf(CompletableFuture::isDone);
        });
        checkAlarm.wakeNow();
        return waiter;
    }

    /** Drops the oldest fetch of the user who has the most. */
    private void evictFetch() {
        Map<String, Long> fetchCounts =
                fetches.values().stream().collect(Collectors.groupingBy(fetch -> fetch.userId, Collectors.counting()));
        Target oldest = Collections.max(
                fetches.keySet(),
                Comparator.comparing(
                        target -> requireNonNull(fetchCounts.get(requireNonNull(fetches.get(target)).userId))));
        fetches.remove(oldest);
        context.transfers().cancelTransfer(oldest.reference);
    }

    private void checkFetches() {
        context.transfers().checkLinks();
        fetches.values().removeIf(fetch -> !fetch.isRunning && fetch.deadlineMillis <= context.getNow());
        new LinkedHashMap<>(fetches).forEach(this::advanceFetch);
        if (!fetches.isEmpty()) {
            checkAlarm.wakeAfter(CHECK_INTERVAL_MILLIS);
        }
    }

    private void advanceFetch(Target target, Fetch fetch) {
        Peer source = context.peers().getDirectory().findPeer(target.sourceName);
        if (source == null || fetch.isRunning || fetch.backoff.getEndMillis() > context.getNow()) {
            return;
        }
        Connection connection = source.getConnection();
        if (connection == null || !connection.hasReceivedHello()) {
            context.peers().getPlanner().requestConnection(source, DialPriority.REQUIRED);
        } else if (!context.transfers().isTransferring(target.reference.mediaId())
                && context.transfers().tryAcquireLink(source)) {
            fetch.isRunning = true;
            MediaLink link = context.transfers().getLink(connection);
            var _ = link.requestManifest(target.reference, MediaMessage.ManifestRequest.MAX_HOP_LIMIT)
                    .thenCompose(reply -> handleReply(target, link, reply))
                    .whenComplete((isStored, failure) -> endAttempt(target, fetch, isStored, failure));
        }
    }

    private CompletableFuture<Boolean> handleReply(Target target, MediaLink link, MediaMessage.Reply reply) {
        if (reply.status() == MediaMessage.Status.PENDING || link.isTimeout(reply)) {
            return completedFuture(false);
        }
        if (reply.status() == MediaMessage.Status.UNAVAILABLE && reply.progress() == MediaMessage.Reply.RIGHT_ENDED) {
            revocationListener.accept(target);
        }
        MediaId id = target.reference.mediaId();
        MediaManifest manifest;
        try {
            manifest = MediaManifest.decode(reply.bytes(), id);
        } catch (MalformedDataException _) {
            throw new RemoteFailureException(
                    RemoteFailureException.Reason.NOT_FOUND, target.sourceName + " does not supply this file");
        }
        return storeFile(target, link, manifest);
    }

    /** Transfers the file over {@code link} unless it is stored, and completes with whether it then is. */
    CompletableFuture<Boolean> storeFile(Target target, MediaLink link, MediaManifest manifest) {
        MediaId id = target.reference.mediaId();
        return context.files().findManifest(id).thenCompose(stored -> {
            if (stored.isPresent() || context.transfers().isTransferring(id)) {
                return completedFuture(stored.isPresent());
            }
            long maxBytes = Math.min(target.maxBytes, context.files().getMaxFetchedBytes());
            if (manifest.length() > maxBytes) {
                throw new MediaTooLargeException(manifest.length(), maxBytes);
            }
            return context.transfers().transferFile(link, target.reference, manifest);
        });
    }

    private void endAttempt(Target target, Fetch fetch, @Nullable Boolean isStored, @Nullable Throwable failure) {
        fetch.isRunning = false;
        if (Boolean.FALSE.equals(isStored)) {
            fetch.backoff.recordFailure(context.getNow());
            return;
        }
        fetches.remove(target, fetch);
        if (failure == null) {
            completionListener.accept(target);
            fetch.waiters.forEach(waiter -> waiter.complete(true));
        } else {
            Throwable cause = failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
            fetch.waiters.forEach(waiter -> waiter.completeExceptionally(cause));
        }
    }
}
