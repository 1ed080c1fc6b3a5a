package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.HashedPack;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/**
 * The queued packs of all rooms that workers decode, hash and verify ahead of their import. A pack that gets no job is
 * hashed in its own slices, so no peer can block another by holding the jobs. See journal/parallel-import.md.
 */
final class HashJobs {
    /** A smaller pack is hashed in less time than two thread switches take. */
    static final int MIN_EVENT_COUNT = 256;

    /** The most that decoding a malformed pack can cost. */
    static final int UNDECODED_PACK_COST = PackCodec.MAX_BYTES / 1000;

    private final Scheduler scheduler;
    private int jobCount;

    HashJobs(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns the limit on jobs: one for each worker, and one whose result waits. Each holds a decoded pack. */
    int getMaxJobCount() {
        int workerCount = scheduler.getWorkerCount();
        return workerCount == 0 ? 0 : workerCount + 1;
    }

    boolean canStartJob() {
        return jobCount < getMaxJobCount();
    }

    /** Calls {@code listener} when the job is done, unless it was discarded. */
    Job startJob(RoomId roomId, byte[] packBytes, Connection sender, Runnable listener) {
        Job job = new Job(sender);
        jobCount++;
        scheduler.emitEffect(new Effect.Compute(() -> job.hashPack(roomId, packBytes), () -> job.markDone(listener)));
        return job;
    }

    /** One pack. Its owner calls either {@link #takeResult} or {@link #discardResult}, once. */
    final class Job {
        private final Connection sender;
        private boolean done;
        private boolean discarded;

        // A worker writes these, and the protocol's thread reads them once the job is done.
        private @Nullable HashedPack result;
        private @Nullable MalformedDataException failure;

        private Job(Connection sender) {
            this.sender = sender;
        }

        boolean isDone() {
            return done;
        }

        /** Returns the pack of a job that is done, with its cost not yet taken, or throws {@link MalformedDataException}. */
        HashedPack takeResult() {
            jobCount--;
            if (failure != null) {
                throw failure;
            }
            return requireNonNull(result);
        }

        /** Charges the sender for the work, as soon as it is done. */
        void discardResult() {
            discarded = true;
            if (done) {
                jobCount--;
                sender.chargeOverhead(result == null ? UNDECODED_PACK_COST : result.takeCost(), "unusable packs");
            }
        }

        private void hashPack(RoomId roomId, byte[] packBytes) {
            try {
                HashedPack pack = new HashedPack(roomId, PackCodec.decode(packBytes));
                result = pack;
                pack.hashAndVerify();
            } catch (MalformedDataException e) {
                failure = e;
            }
        }

        private void markDone(Runnable listener) {
            done = true;
            if (failure != null && result != null) {
                sender.chargeOverhead(result.takeCost(), "unusable packs");
            }
            if (discarded) {
                discardResult();
            } else {
                listener.run();
            }
        }
    }
}
