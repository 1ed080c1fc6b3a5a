package org.dunmore.weft.federation.admission;

import java.util.PriorityQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares the CPU among peers: the account that has used the least goes next. Costs are about microseconds. */
public final class FairQueue {
    /** The work that one peer waits for. It outlives connections, so that reconnecting gains nothing. */
    public static final class Account {
        private long usedCost;
        private boolean queued;
    }

    /** A source of work, in slices. */
    public interface Worker {
        boolean hasWork();

        /** Does one slice and returns its cost. */
        long runSlice();
    }

    private record Entry(long startCost, long order, Account account, Supplier<@Nullable Worker> workerSupplier) {}

    private final PriorityQueue<Entry> entries = new PriorityQueue<>((a, b) ->
            a.startCost != b.startCost ? Long.compare(a.startCost, b.startCost) : Long.compare(a.order, b.order));
    private long virtualTime;
    private long entryCount;

    /** Queues {@code account} unless it is queued. An idle account banks no credit. */
    public void activateAccount(Account account, Supplier<@Nullable Worker> workerSupplier) {
        if (!account.queued) {
            account.queued = true;
            account.usedCost = Math.max(account.usedCost, virtualTime);
            entries.add(new Entry(account.usedCost, entryCount++, account, workerSupplier));
        }
    }

    public static void chargeAccount(Account account, long cost) {
        account.usedCost += cost;
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Runs slices until they have cost {@code budget} or no work remains, and returns their cost. */
    public long runSlices(long budget) {
        long spent = 0;
        while (spent < budget && !entries.isEmpty()) {
            Entry entry = entries.remove();
            virtualTime = entry.startCost;
            Worker worker = entry.workerSupplier.get();
            if (worker != null && worker.hasWork()) {
                long cost = Math.max(1, worker.runSlice());
                spent += cost;
                chargeAccount(entry.account, cost);
            }
            entry.account.queued = false;
            worker = entry.workerSupplier.get();
            if (worker != null && worker.hasWork()) {
                activateAccount(entry.account, entry.workerSupplier);
            }
        }
        return spent;
    }
}
