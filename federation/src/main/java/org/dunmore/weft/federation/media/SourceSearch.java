package org.dunmore.weft.federation.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

    private enum Phase {
        IDLE,
        CONNECTING,
        REQUESTED
    }

    /** The requests to one member. */
    private static final class Attempt {
        final Peer peer;
        final Backoff backoff;
        Phase phase = Phase.IDLE;
        long startMillis = Scheduler.DISTANT_PAST;
        int hopLimit;
        boolean urgent;

        /** Whether the member's last reply said that it is fetching the file. */
        boolean pending;

        long progress;

        /** Whether a request to the member has failed since the start or the last reconnection. */
        boolean failed;

        Attempt(Source source) {
            peer = source.peer();
            backoff = source.role().fetches ? new Backoff(1000, 30_000) : new Backoff(10_000, 3_600_000);
        }
    }

    private final MediaContext context;
    private final Citation citation;
    private final MediaMessage.Reference reference;
    private final AdmittedServers admittedServers;
    private final Runnable changeListener;
    private final Map<Peer, Attempt> attempts = new LinkedHashMap<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private boolean transferring;
    private int unreachableCount;
    private long delegationStartMillis;
    private long lastProgressMillis;

    /** {@code changeListener} runs when {@link #advanceSearch} has new work. */
    SourceSearch(MediaContext context, Citation citation, Runnable changeListener) {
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

    /** Members named in {@code requesterNames} wait for this server, so they are not asked to fetch for it. */
    void advanceSearch(MediaSources sources, int hopLimit, Set<String> requesterNames) {
        long now = context.getNow();
        if (sources.getUnreachableCount() < unreachableCount) {
            context.transfers().recordReconnection();
            delegationStartMillis = now;
            lastProgressMillis = now;
            attempts.values().stream().filter(attempt -> attempt.urgent).forEach(attempt -> attempt.backoff.reset());
            attempts.values().forEach(attempt -> attempt.failed = false);
        }
        unreachableCount = sources.getUnreachableCount();
        if (transferring) {
            return;
        }
        boolean delegated = false;
        boolean awaitsReply = false;
        for (Attempt attempt : attempts.values()) {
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
        for (Source source : sources.listSources(sender, route.admittedNames())) {
            Attempt attempt = attempts.computeIfAbsent(source.peer(), _ -> new Attempt(source));
            if (attempt.phase != Phase.IDLE || attempt.pending || attempt.backoff.getEndMillis() > now) {
                continue;
            }
            if (!(delegated && source.role() == Role.UNCONNECTED) && tryAcquireLink(source.peer())) {
                // A long search must not look like a stall to the servers that wait for this one.
                // Retries must, because one of those servers may have the only path to the file.
                if (!attempt.failed) {
                    context.transfers().recordProgress();
                }
                attempt.urgent = source.role().fetches && !(delegated && source.role() == Role.DELEGATE);
                attempt.hopLimit =
                        attempt.urgent && !requesterNames.contains(source.peer().getName()) ? hopLimit : 0;
                startAttempt(attempt, now);
            }
            return;
        }
    }

    private boolean tryAcquireLink(Peer peer) {
        return MediaSources.isNear(peer) || context.transfers().tryAcquireSharedLink();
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
                    && tryAcquireLink(attempt.peer)) {
                startAttempt(attempt, now);
            }
        } else if (connection != null && connection.hasFeature(MediaMessage.FEATURE)) {
            attempt.phase = Phase.REQUESTED;
            MediaLink link = context.transfers().getLink(connection);
            var _ = link.requestManifest(reference, attempt.hopLimit)
                    .thenCompose(reply -> handleReply(attempt, link, reply))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            result.completeExceptionally(failure);
                        }
                    });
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
            if (wasPending && reply.progress() != attempt.progress) {
                lastProgressMillis = context.getNow();
                context.transfers().recordProgress();
            }
            attempt.progress = reply.progress();
            return completedFuture(null);
        }
        try {
            MediaManifest manifest = MediaManifest.decode(reply.bytes(), citation.mediaId());
            if (!transferring && !result.isDone() && context.rights().markVerified(citation)) {
                return transferFile(attempt, link, manifest);
            }
        } catch (MalformedDataException _) {
            // An unavailable file has an empty manifest.
            failAttempt(attempt);
        }
        return completedFuture(null);
    }

    private CompletableFuture<Void> transferFile(Attempt attempt, MediaLink link, MediaManifest manifest) {
        MediaFiles files = context.files();
        transferring = true;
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
                    return context.transfers().transferFile(link, reference, manifest);
                })
                .thenAccept(complete -> {
                    transferring = false;
                    if (complete) {
                        result.complete(null);
                    } else {
                        failAttempt(attempt);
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
