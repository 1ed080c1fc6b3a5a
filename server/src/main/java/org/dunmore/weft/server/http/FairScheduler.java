package org.dunmore.weft.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongUnaryOperator;
import org.dunmore.weft.federation.admission.FairQueue;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares the event loop's time among clients, which are users or addresses without a login. Each client's tasks run in
 * order, and the client that has used the least time goes next. The loop polls its sockets between two turns.
 */
public final class FairScheduler {
    /** The time that each waiting client adds to a turn. Long work must be divided into tasks of about this length. */
    public static final long SLICE_NANOS = MILLISECONDS.toNanos(3);

    private static final Logger LOG = LoggerFactory.getLogger(FairScheduler.class);

    /**
     * A task's time beyond this is its overrun, which is rate-limited for each client. A request needs several
     * iterations of the loop, and would otherwise wait for one long task in each.
     */
    private static final long MAX_TASK_MILLIS = 10;

    /** A task or turn that takes longer has spanned a pause of the process, for which no client is charged. */
    private static final long MAX_WORK_NANOS = MILLISECONDS.toNanos(1000);

    private static final int OVERRUN_BURST_MILLIS = 50;
    private static final int OVERRUN_MILLIS_PER_SECOND = 500;
    private static final int MAX_IDLE_CLIENTS = 4096;

    /** Covers the decoding of the largest event. Such clients are preferred only while the mean client has more tasks. */
    private static final int MAX_SPARSE_TASK_COUNT = 8;

    private final EventLoop eventLoop;
    private final long maxTurnNanos;
    private final LongUnaryOperator pausePolicy;
    private final FairQueue queue = new FairQueue();

    /**
     * An idle client stays while others wait. If it returned with a new account, a few clients with one task at a time
     * would always precede a client with several.
     */
    private final Map<String, Client> clientsById = new HashMap<>();

    /** The clients without tasks or a suspension, in the order in which they became idle. */
    private final SequencedSet<Client> idleClients = new LinkedHashSet<>();

    /** The clients that had no task when they got their oldest one, in that order. */
    private final SequencedSet<Client> arrivedClients = new LinkedHashSet<>();

    private int taskCount;
    private boolean scheduled;
    private boolean paused;

    /** @param pausePolicy maps the duration of a turn to the pause before the next one, both in nanoseconds */
    public FairScheduler(EventLoop eventLoop, long maxTurnNanos, LongUnaryOperator pausePolicy) {
        this.eventLoop = eventLoop;
        this.maxTurnNanos = maxTurnNanos;
        this.pausePolicy = pausePolicy;
    }

    /** Queues {@code task} behind the other tasks of {@code clientId}. */
    public void appendTask(String clientId, Runnable task) {
        Client client = clientsById.computeIfAbsent(clientId, Client::new);
        idleClients.remove(client);
        if (client.tasks.isEmpty()) {
            arrivedClients.add(client);
        }
        client.tasks.addLast(task);
        taskCount++;
        activateClient(client);
    }

    /** Queues {@code task} ahead of the other tasks of {@code clientId}. */
    public void prependTask(String clientId, Runnable task) {
        appendTask(clientId, task);
        ArrayDeque<Runnable> tasks = clientsById.computeIfAbsent(clientId, Client::new).tasks;
        tasks.addFirst(tasks.removeLast());
    }

    public void removeTask(String clientId, Runnable task) {
        Client client = clientsById.get(clientId);
        if (client != null && client.tasks.remove(task)) {
            taskCount--;
            client.markIfIdle();
        }
    }

    public boolean hasTasks(String clientId) {
        Client client = clientsById.get(clientId);
        return client != null && !client.tasks.isEmpty();
    }

    public int getTaskCount() {
        return taskCount;
    }

    public boolean isPaused() {
        return paused;
    }

    private void activateClient(Client client) {
        if (client.hasWork()) {
            queue.activateAccount(client.account, () -> client);
            scheduleTurn();
        }
    }

    private void scheduleTurn() {
        if (!scheduled && !paused && !queue.isEmpty()) {
            scheduled = true;
            // Unlike a task from execute(), a scheduled task runs only after the loop has polled its sockets.
            var _ = eventLoop.schedule(this::runTurn, 1, NANOSECONDS);
        }
    }

    private void runTurn() {
        long startNanos = getNanos();
        int waitingCount = clientsById.size() - idleClients.size();
        long budgetMicros = NANOSECONDS.toMicros(Math.clamp(SLICE_NANOS * waitingCount, SLICE_NANOS, maxTurnNanos));
        long spentMicros = taskCount > MAX_SPARSE_TASK_COUNT * waitingCount ? runSparseClients(budgetMicros / 2) : 0;
        queue.runSlices(Math.max(1, budgetMicros - spentMicros));
        while (idleClients.size() > (queue.isEmpty() ? 0 : MAX_IDLE_CLIENTS)) {
            clientsById.remove(idleClients.removeFirst().id);
        }
        scheduled = false;
        long pauseNanos = pausePolicy.applyAsLong(measureWorkNanos(startNanos));
        paused = pauseNanos > 0;
        if (paused) {
            var _ = eventLoop.schedule(this::endPause, pauseNanos, NANOSECONDS);
        }
        scheduleTurn();
    }

    /**
     * Runs newly arrived clients with few tasks, and returns the time in microseconds. When many clients begin a flood at
     * once, all accounts are equal, and a single request would otherwise wait for one task of each.
     */
    private long runSparseClients(long budgetMicros) {
        long spentMicros = 0;
        while (spentMicros < budgetMicros && !arrivedClients.isEmpty()) {
            Client client = arrivedClients.getFirst();
            if (client.hasWork() && client.tasks.size() <= MAX_SPARSE_TASK_COUNT) {
                long costMicros = Math.max(1, client.runSlice());
                FairQueue.chargeAccount(client.account, costMicros);
                spentMicros += costMicros;
                if (arrivedClients.remove(client)) {
                    arrivedClients.add(client);
                }
            } else {
                arrivedClients.remove(client);
            }
        }
        return spentMicros;
    }

    private void endPause() {
        paused = false;
        scheduleTurn();
    }

    private long measureWorkNanos(long startNanos) {
        return Math.min(getNanos() - startNanos, MAX_WORK_NANOS);
    }

    private long getNanos() {
        return eventLoop.ticker().nanoTime();
    }

    private final class Client implements FairQueue.Worker {
        final ArrayDeque<Runnable> tasks = new ArrayDeque<>(1);
        final FairQueue.Account account = new FairQueue.Account();
        private final String id;
        private final TokenBucket overrunBudget = new TokenBucket(OVERRUN_MILLIS_PER_SECOND, OVERRUN_BURST_MILLIS);
        private boolean suspended;

        Client(String id) {
            this.id = id;
        }

        @Override
        public boolean hasWork() {
            return !suspended && !tasks.isEmpty();
        }

        @Override
        public long runSlice() {
            long startNanos = getNanos();
            taskCount--;
            try {
                tasks.removeFirst().run();
            } catch (RuntimeException | Error e) {
                // The event loop treats its own tasks likewise. Propagation would stop the tasks of all clients.
                LOG.error("a task of client {} failed", id, e);
            }
            long workNanos = measureWorkNanos(startNanos);
            long overrunMillis = NANOSECONDS.toMillis(workNanos) - MAX_TASK_MILLIS;
            if (overrunMillis > 0) {
                chargeOverrun(NANOSECONDS.toMillis(getNanos()), overrunMillis);
            }
            markIfIdle();
            return NANOSECONDS.toMicros(workNanos);
        }

        void markIfIdle() {
            if (!suspended && tasks.isEmpty()) {
                idleClients.add(this);
                arrivedClients.remove(this);
            }
        }

        private void chargeOverrun(long nowMillis, long overrunMillis) {
            overrunBudget.spendTokens(nowMillis, (double) overrunMillis);
            long delayMillis = overrunBudget.getAvailableMillis(nowMillis) - nowMillis;
            suspended = delayMillis > 0;
            if (suspended) {
                var _ = eventLoop.schedule(this::endSuspension, delayMillis, MILLISECONDS);
            }
        }

        private void endSuspension() {
            suspended = false;
            activateClient(this);
            markIfIdle();
        }
    }
}
