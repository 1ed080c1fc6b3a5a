package org.dunmore.weft.server.client.account;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.dunmore.weft.server.http.FairPool;
import org.dunmore.weft.server.http.MatrixException;

/**
 * Runs password hashes one at a time, with clients taking turns. A full queue refuses the client that holds the most of it.
 * Use it on the event loop.
 */
final class HashQueue {
    private static final int MAX_QUEUED_HASHES = 256;
    private static final long BUSY_RETRY_MILLIS = 2000;

    private final FairPool pool = new FairPool(MAX_QUEUED_HASHES);

    /** The first client has the next turn. */
    private final SequencedMap<String, ArrayDeque<Job<?>>> jobsByClientId = new LinkedHashMap<>();

    private boolean isRunning;

    /**
     * Calls {@code task} in a turn of the user or address {@code clientId}. Its future must complete on the event loop, and
     * the next task starts after that.
     */
    <T> CompletableFuture<T> enqueueTask(String clientId, Supplier<CompletableFuture<T>> task) {
        Job<T> job = new Job<>(clientId, task);
        if (!job.lease.trySetAmount(1)) {
            throw createBusyError();
        }
        jobsByClientId.computeIfAbsent(clientId, _ -> new ArrayDeque<>()).add(job);
        startNextJobs();
        return job.result;
    }

    private void startNextJobs() {
        while (!isRunning && !jobsByClientId.isEmpty()) {
            Map.Entry<String, ArrayDeque<Job<?>>> turn = jobsByClientId.pollFirstEntry();
            Job<?> job = turn.getValue().remove();
            if (!turn.getValue().isEmpty()) {
                jobsByClientId.put(turn.getKey(), turn.getValue());
            }
            job.startTask();
        }
    }

    private static MatrixException createBusyError() {
        return MatrixException.createLimitExceededError("too many password checks are waiting", BUSY_RETRY_MILLIS);
    }

    private final class Job<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        final FairPool.Lease lease;
        private final String clientId;
        private final Supplier<CompletableFuture<T>> task;

        Job(String clientId, Supplier<CompletableFuture<T>> task) {
            this.clientId = clientId;
            this.task = task;
            lease = pool.openLease(clientId, this::handleEviction);
        }

        void startTask() {
            lease.close();
            CompletableFuture<T> future;
            try {
                future = task.get();
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
                return;
            }
            isRunning = true;
            var _ = future.whenComplete((value, failure) -> {
                if (failure == null) {
                    result.complete(value);
                } else {
                    result.completeExceptionally(failure);
                }
                isRunning = false;
                startNextJobs();
            });
        }

        private void handleEviction() {
            ArrayDeque<Job<?>> jobs = requireNonNull(jobsByClientId.get(clientId));
            jobs.remove(this);
            if (jobs.isEmpty()) {
                jobsByClientId.remove(clientId);
            }
            result.completeExceptionally(createBusyError());
        }
    }
}
