package org.dunmore.weft.federation.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.media.MediaSources.Role;
import org.dunmore.weft.federation.media.MediaSources.Source;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.MediaMessage.Reply;

/** Asks the members of a room, one after another, for the file of one citation until one has supplied all of it. */
final class SourceSearch {
    private static final long CONNECT_TIMEOUT_MILLIS = 30_000;
    private static final long POLL_INTERVAL_MILLIS = 1000;

    /** A member that fetches for this server is bypassed after this time without progress. */
    private static final long STALL_TIMEOUT_MILLIS = 30_000;

    /** Progress is a claim, so the member is also bypassed this long after the start or the last reconnection. */
    private static final long MAX_DELEGATION_MILLIS = 1_800_000;

    private static final long MAX_PATH_SEARCH_INTERVAL_MILLIS = 120_000;

    /** A higher claim of a member could make this server's own progress overflow. */
    private static final long MAX_REPORTED_PROGRESS = 1L << 48;

    private enum Phase {
        IDLE,
        CONNECTING,
        REQUESTED
    }

    /** The requests to one member. */
    private static final class Attempt {
        final Peer peer;
        Role role;
        Backoff backoff;
        Phase phase = Phase.IDLE;
        long startMillis = Scheduler.DISTANT_PAST;
        int hopLimit;
        boolean urgent;

        /** Whether the member's last reply said that it is fetching the file. */
        boolean pending;

        /** The highest that the member has reported since the start or the last reconnection. */
        long progress;

        /** Whether a request to the member has failed since the start or the last reconnection. */
        boolean failed;

        Attempt(Source source) {
            peer = source.peer();
            role = source.role();
            backoff = createBackoff(role);
        }

        /** A failure in one role predicts nothing about a role of the other kind. */
        void updateRole(Role newRole) {
            if (newRole.fetches != role.fetches) {
                backoff = createBackoff(newRole);
            }
            role = newRole;
        }

        private static Backoff createBackoff(Role role) {
            return role.fetches ? new Backoff(1000, 30_000) : new Backoff(10_000, 3_600_000);
        }
    }

    private final MediaContext context;
    private final Citation citation;
    private final MediaMessage.Reference reference;
    private final AdmittedServers admittedServers;
    private final PathSearches pathSearches;
    private final Runnable changeListener;
    private final Consumer<Throwable> storageFailureListener;
    private final Backoff pathBackoff = new Backoff(PathSearches.MIN_INTERVAL_MILLIS, MAX_PATH_SEARCH_INTERVAL_MILLIS);
    private final Map<Peer, Attempt> attempts = new LinkedHashMap<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private boolean transferring;
    private int unreachableCount;
    private long delegationStartMillis;
    private long lastProgressMillis;

    private long progress;
    private long storedRangeCount;
    private long storageFailureMillis = Scheduler.DISTANT_PAST;
    private long lastPathSearchMillis = Scheduler.DISTANT_PAST;
    private boolean pathSearchDue;

    /**
     * @param changeListener runs when {@link #advanceSearch} has new work
     * @param storageFailureListener runs when this server cannot store the file. The search continues.
     */
    SourceSearch(
            MediaContext context,
            PathSearches pathSearches,
            Citation citation,
            Runnable changeListener,
            Consumer<Throwable> storageFailureListener) {
        this.pathSearches = pathSearches;
        this.storageFailureListener = storageFailureListener;
        this.context = context;
        this.citation = citation;
        this.changeListener = changeListener;
        reference = citation.toReference();
        admittedServers = new AdmittedServers(
                citation.room(), citation.getSenderServer(), context.node().getServerName());
        delegationStartMillis = context.getNow();
        lastProgressMillis = delegationStartMillis;
        var _ = result.whenComplete((_, _) -> context.transfers().cancelTransfer(reference));
    }

    /** Completes when the file is stored and the citation verified. Completing it otherwise ends the search. */
    CompletableFuture<Void> getResult() {
        return result;
    }

    /** Returns a number that grows while this server, or one that fetches for it, advances toward this file. */
    long getProgress() {
        return progress;
    }

    long getLastPathSearchMillis() {
        return lastPathSearchMillis;
    }

    void resetPathBackoff() {
        pathBackoff.reset();
    }

    /** Members named in {@code requesterNames} wait for this server, so they are not asked to fetch for it. */
    void advanceSearch(MediaSources sources, int hopLimit, Set<String> requesterNames) {
        long now = context.getNow();
        if (sources.getUnreachableCount() < unreachableCount) {
            context.transfers().recordReconnection();
            delegationStartMillis = now;
            lastProgressMillis = now;
            attempts.values().stream().filter(attempt -> attempt.urgent).forEach(attempt -> attempt.backoff.reset());
            for (Attempt attempt : attempts.values()) {
                attempt.failed = false;
                attempt.progress = 0;
            }
            resetPathBackoff();
        }
        unreachableCount = sources.getUnreachableCount();
        TransferScheduler transfers = context.transfers();
        // A transfer may wait behind those with a shorter remainder, so their ranges count too.
        if (transfers.isTransferring(citation.mediaId()) && transfers.getStoredRangeCount() != storedRangeCount) {
            progress++;
        }
        storedRangeCount = transfers.getStoredRangeCount();
        if (transferring) {
            return;
        }
        boolean delegated = false;
        boolean awaitsReply = false;
        for (Attempt attempt : attempts.values()) {
            // Two requests have crossed, and each server waits for the other.
            if (attempt.pending && attempt.role == Role.DELEGATE && requesterNames.contains(attempt.peer.getName())) {
                attempt.pending = false;
                attempt.hopLimit = 0;
                attempt.backoff.recordFailure(now);
            }
            continueAttempt(attempt, now);
            delegated |= attempt.pending;
            awaitsReply |= !attempt.pending
                    && attempt.phase != Phase.IDLE
                    && !attempt.peer.isUnreachable()
                    && now - attempt.startMillis
                            < MediaResponder.getHoldMillis(attempt.peer) + 2 * attempt.peer.getPeriodMillis();
        }
        boolean progressing =
                now - lastProgressMillis < STALL_TIMEOUT_MILLIS && now - delegationStartMillis < MAX_DELEGATION_MILLIS;
        if (awaitsReply || (delegated && progressing)) {
            return;
        }
        AdmittedServers.Route route = admittedServers.getRoute();
        Peer sender = context.peers().getDirectory().getPeer(route.sourceName());
        List<Source> orderedSources = sources.listSources(sender, route.admittedNames());
        // The searches of a server that cannot store the file would displace those of the other servers.
        pathSearchDue = now - storageFailureMillis >= MAX_PATH_SEARCH_INTERVAL_MILLIS
                && pathBackoff.getEndMillis() <= now
                && orderedSources.stream().noneMatch(this::precedesPathSearch);
        // A delegate that asks this server has no path of its own, and the other delegates wait for it.
        boolean isSitePath = orderedSources.stream()
                .anyMatch(source -> source.role() == Role.DELEGATE
                        && requesterNames.contains(source.peer().getName()));
        for (Source source : orderedSources) {
            Attempt attempt = attempts.computeIfAbsent(source.peer(), _ -> new Attempt(source));
            attempt.updateRole(source.role());
            if (attempt.phase != Phase.IDLE || attempt.pending || attempt.backoff.getEndMillis() > now) {
                continue;
            }
            if (delegated && source.role() == Role.UNCONNECTED) {
                return;
            }
            // A long search, or its wait for a heal, must not look like a stall to the servers that wait for this one.
            // Retries must, because one of those servers may have the only path to the file.
            if (!attempt.failed) {
                progress++;
            }
            if (transfers.tryAcquireLink(source.peer())) {
                attempt.urgent = source.role().fetches && !(delegated && source.role() == Role.DELEGATE);
                attempt.hopLimit = attempt.urgent
                                && !requesterNames.contains(source.peer().getName())
                                && !(isSitePath && source.role() == Role.DELEGATE)
                        ? hopLimit
                        : 0;
                startAttempt(attempt, now);
            }
            return;
        }
    }

    /** Returns whether {@code source} has yet to be asked to fetch the file. */
    private boolean precedesPathSearch(Source source) {
        Attempt attempt = attempts.get(source.peer());
        return source.role().fetches && (attempt == null || attempt.startMillis == Scheduler.DISTANT_PAST);
    }

    /** Does nothing unless {@link #advanceSearch} has found a path search due, and the rate of searches admits it. */
    void startDuePathSearch() {
        if (!pathSearchDue || result.isDone()) {
            return;
        }
        CompletableFuture<Optional<PathSearches.Path>> search = pathSearches.tryStartSearch(citation);
        if (search != null) {
            pathSearchDue = false;
            lastPathSearchMillis = context.getNow();
            pathBackoff.recordFailure(context.getNow());
            failOnError(search.thenCompose(
                    path -> path.map(this::transferOverPath).orElseGet(() -> completedFuture(null))));
        }
    }

    private CompletableFuture<Void> transferOverPath(PathSearches.Path path) {
        resetPathBackoff();
        return transferFile(path.link(), path.manifest(), changeListener);
    }

    private void failOnError(CompletableFuture<Void> operation) {
        var _ = operation.whenComplete((_, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            }
        });
    }

    private void startAttempt(Attempt attempt, long now) {
        attempt.phase = Phase.CONNECTING;
        attempt.startMillis = now;
        continueAttempt(attempt, now);
    }

    private void continueAttempt(Attempt attempt, long now) {
        Connection connection = attempt.peer.getConnection();
        if (attempt.phase != Phase.CONNECTING) {
            if (attempt.phase == Phase.IDLE
                    && attempt.pending
                    && now - attempt.startMillis >= POLL_INTERVAL_MILLIS
                    && context.transfers().tryAcquireLink(attempt.peer)) {
                startAttempt(attempt, now);
            }
        } else if (connection != null && connection.hasFeature(MediaMessage.FEATURE)) {
            attempt.phase = Phase.REQUESTED;
            MediaLink link = context.transfers().getLink(connection);
            failOnError(link.requestManifest(reference, attempt.hopLimit)
                    .thenCompose(reply -> handleReply(attempt, link, reply)));
        } else if (now - attempt.startMillis > CONNECT_TIMEOUT_MILLIS) {
            failAttempt(attempt);
        } else {
            context.peers()
                    .getPlanner()
                    .requestConnection(attempt.peer, attempt.urgent ? DialPriority.REQUIRED : DialPriority.LAZY);
        }
    }

    private CompletableFuture<Void> handleReply(Attempt attempt, MediaLink link, Reply reply) {
        boolean wasPending = attempt.pending;
        attempt.phase = Phase.IDLE;
        attempt.pending = reply.status() == MediaMessage.Status.PENDING && attempt.hopLimit > 0;
        if (attempt.pending) {
            // A member's number starts again with each of its fetches, which is no progress.
            if (wasPending && reply.progress() > attempt.progress) {
                lastProgressMillis = context.getNow();
                // An increment would circulate for ever among servers that wait for each other.
                progress = Math.max(progress, Math.min(reply.progress(), MAX_REPORTED_PROGRESS));
            }
            attempt.progress = Math.max(attempt.progress, reply.progress());
            return completedFuture(null);
        }
        try {
            MediaManifest manifest = MediaManifest.decode(reply.bytes(), citation.mediaId());
            return transferFile(link, manifest, () -> failAttempt(attempt));
        } catch (MalformedDataException _) {
            // An unavailable file has an empty manifest.
            failAttempt(attempt);
        }
        return completedFuture(null);
    }

    private CompletableFuture<Void> transferFile(MediaLink link, MediaManifest manifest, Runnable failureListener) {
        if (transferring || result.isDone() || !context.rights().markVerified(citation)) {
            return completedFuture(null);
        }
        MediaFiles files = context.files();
        transferring = true;
        pathSearchDue = false;
        return files.findManifest(citation.mediaId())
                .thenCompose(stored -> {
                    if (stored.isPresent()
                            || result.isDone()
                            || context.transfers().isTransferring(citation.mediaId())) {
                        return completedFuture(stored.isPresent());
                    }
                    if (manifest.length() > files.getMaxFetchedBytes()) {
                        throw new MediaTooLargeException(manifest.length(), files.getMaxFetchedBytes());
                    }
                    return context.transfers()
                            .transferFile(link, reference, manifest)
                            .exceptionally(failure -> {
                                storageFailureMillis = context.getNow();
                                storageFailureListener.accept(failure);
                                return false;
                            });
                })
                .thenAccept(complete -> {
                    transferring = false;
                    if (complete) {
                        result.complete(null);
                    } else {
                        failureListener.run();
                    }
                });
    }

    private void failAttempt(Attempt attempt) {
        attempt.phase = Phase.IDLE;
        attempt.pending = false;
        attempt.failed = true;
        attempt.backoff.recordFailure(context.getNow());
        changeListener.run();
    }
}
