package org.dunmore.weft.federation.roombatch;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.OfflinePackImport;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.wire.RoomSection;
import org.jspecify.annotations.Nullable;

/** Imports the packs and read receipts of received sections in slices. The rooms of all origins take turns. */
final class SectionImports {
    /** The time for the batch of a third member to bring the events that a section cites. */
    private static final long MAX_WAIT_MILLIS = 15_000;

    private static final long POLL_MILLIS = 250;

    // A cost is about a microsecond.
    private static final int TURN_COST = 4000;
    private static final int SECTION_COST = 200;
    private static final int RECEIPT_COST = 300;
    private static final int BYTES_PER_COST = 20;
    private static final int ORIGIN_COST_PER_SECOND = 20_000;
    private static final int ORIGIN_BURST_COST = 2_000_000;

    /** Learns of the progress of imports. */
    interface Listener {
        /** Runs in the task that has stored events from {@code origin}. */
        void onEventsStored(Peer origin, RoomReplica replica);

        /** Runs when the pack of {@code section} is stored or dropped. */
        void onSectionEnded(Peer origin, RoomReplica replica, RoomSection section);
    }

    private record Source(Peer origin, RoomReplica replica) {}

    private static final class Job {
        final RoomSection section;
        final long deadlineMillis;
        final CompletableFuture<Void> completion = new CompletableFuture<>();
        boolean hasPack;

        @Nullable
        OfflinePackImport packImport;

        /** The log's length at which the section lacked an event. */
        int blockedLength = -1;

        Job(RoomSection section, long deadlineMillis) {
            this.section = section;
            this.deadlineMillis = deadlineMillis;
            hasPack = section.pack().length > 0;
        }
    }

    private final BatchContext context;
    private final Listener listener;
    private final Alarm alarm;
    private final SequencedMap<Source, ArrayDeque<Job>> jobsBySource = new LinkedHashMap<>();
    private final Map<Peer, TokenBucket> budgetsByOrigin = new HashMap<>();

    SectionImports(BatchContext context, Listener listener) {
        this.context = context;
        this.listener = listener;
        alarm = new Alarm(context.getScheduler(), this::runTurn);
    }

    boolean hasBudget(Peer origin) {
        return getBudget(origin).getAvailableMillis(context.getNow()) <= context.getNow();
    }

    /** Charges {@code origin} for the decoding of {@code byteCount} bytes with {@code sectionCount} sections. */
    void chargeBatch(Peer origin, int sectionCount, int byteCount) {
        getBudget(origin)
                .spendTokens(
                        context.getNow(), (1.0 + sectionCount) * SECTION_COST + (double) byteCount / BYTES_PER_COST);
    }

    /** {@code section} has its pack, and no body. */
    CompletableFuture<Void> addSection(Peer origin, RoomReplica replica, RoomSection section) {
        boolean hasThirdMember = replica.getMembers().stream().anyMatch(member -> !member.equals(origin));
        Job job = new Job(section, context.getNow() + (hasThirdMember ? MAX_WAIT_MILLIS : 0));
        jobsBySource
                .computeIfAbsent(new Source(origin, replica), _ -> new ArrayDeque<>(1))
                .add(job);
        alarm.wakeNow();
        return job.completion;
    }

    private void runTurn() {
        long turnCost = 0;
        for (int count = jobsBySource.size(); count > 0 && turnCost < TURN_COST; count--) {
            Source source = jobsBySource.firstEntry().getKey();
            ArrayDeque<Job> jobs = jobsBySource.firstEntry().getValue();
            jobsBySource.putLast(source, jobs);
            if (isRunnable(source, jobs)) {
                long cost = runSlice(source, jobs);
                getBudget(source.origin).spendTokens(context.getNow(), (double) cost);
                turnCost += cost;
            }
            if (jobs.isEmpty()) {
                jobsBySource.remove(source);
            }
        }
        if (!jobsBySource.isEmpty()) {
            alarm.wakeAfter(turnCost > 0 ? 1 : POLL_MILLIS);
        }
    }

    private boolean isRunnable(Source source, ArrayDeque<Job> jobs) {
        Job job = jobs.element();
        return hasBudget(source.origin)
                && context.peers().isStorageAvailable()
                && (job.packImport != null || !source.replica.isSuspended(source.origin))
                && (job.blockedLength != source.replica.getRoom().getLength()
                        || context.getNow() >= job.deadlineMillis
                        || (!job.hasPack && jobs.size() > 1));
    }

    /** Advances the first of {@code jobs}, and returns the cost. */
    private long runSlice(Source source, ArrayDeque<Job> jobs) {
        Job job = jobs.element();
        Room room = source.replica.getRoom();
        boolean mayWait = context.getNow() < job.deadlineMillis && !room.isDeleted();
        long cost = SECTION_COST;
        if (job.hasPack) {
            if (job.packImport == null) {
                job.packImport = new OfflinePackImport(source.replica, source.origin, job.section.pack());
                cost += job.section.pack().length / BYTES_PER_COST;
            }
            OfflinePackImport packImport = job.packImport;
            boolean hasWork = packImport.runSlice();
            cost += packImport.takeCost();
            listener.onEventsStored(source.origin, source.replica);
            if (hasWork) {
                return cost;
            }
            job.packImport = null;
            job.hasPack = packImport.lacksParents() && mayWait;
        }
        // A later section has later tips.
        if (job.hasPack
                || (mayWait
                        && jobs.size() == 1
                        && job.section.tips().stream().anyMatch(tip -> room.findPosition(tip) < 0))) {
            job.blockedLength = room.getLength();
            return cost;
        }
        jobs.remove();
        if (!room.isDeleted()) {
            context.receipts().importReceipts(room, source.origin.getName(), job.section.receipts());
            listener.onSectionEnded(source.origin, source.replica, job.section);
        }
        job.completion.complete(null);
        return cost + (long) RECEIPT_COST * job.section.receipts().size();
    }

    private TokenBucket getBudget(Peer origin) {
        return budgetsByOrigin.computeIfAbsent(origin, _ -> new TokenBucket(ORIGIN_COST_PER_SECOND, ORIGIN_BURST_COST));
    }
}
