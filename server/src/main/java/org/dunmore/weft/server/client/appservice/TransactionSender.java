package org.dunmore.weft.server.client.appservice;

import java.net.ConnectException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one service's transactions, one at a time, and repeats each until the service accepts it. */
final class TransactionSender {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionSender.class);
    private static final long MIN_RETRY_MILLIS = 250;
    private static final long MAX_RETRY_MILLIS = 15_000;
    private static final long BLOCKED_RETRY_MILLIS = 250;

    /** How long an open transaction that cannot be read delays the other sources. A fetch from an archive takes less. */
    private static final long MAX_BLOCKING_MILLIS = 10_000;

    private static final double WARNINGS_PER_SECOND = 1.0 / 60;

    private final ServerContext context;
    private final ServiceClient client;
    private final Accounts accounts;
    private final WorkQueue workQueue;
    private final Backoff backoff = new Backoff(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
    private final TokenBucket warningBudget = new TokenBucket(WARNINGS_PER_SECOND, 1);

    /** At most one for each room and invited user. One with an open transaction stays first, because services remember only the last ID. */
    private final SequencedSet<TransactionSource> sources = new LinkedHashSet<>();

    private final Set<TransactionSource> blockedSources = new HashSet<>();

    /** Since when each source has been unable to read its open transaction. */
    private final Map<TransactionSource, Long> blockStartMillis = new HashMap<>();

    /** While this holds, there is exactly one timer, waiting task or request. */
    private boolean isRunning;

    private @Nullable Future<?> retryTimer;

    TransactionSender(ServerContext context, ServiceClient client, Accounts accounts, WorkQueue workQueue) {
        this.context = context;
        this.client = client;
        this.accounts = accounts;
        this.workQueue = workQueue;
    }

    void addSource(TransactionSource source) {
        if (hasPriority(source)) {
            sources.addFirst(source);
        } else {
            sources.add(source);
        }
        if (!isRunning) {
            isRunning = true;
            queueTurn();
        }
    }

    /** Ends the wait for a retry, because the service is known to run. */
    void retryNow() {
        backoff.reset();
        if (retryTimer != null && retryTimer.cancel(false)) {
            retryTimer = null;
            queueTurn();
        }
    }

    /** As a bulk task, the work yields to a heal. */
    private void queueTurn() {
        workQueue.addBulkTask(client.service().toString(), () -> runStep(this::runTurn));
    }

    private void scheduleTurn(long delayMillis) {
        retryTimer = context.eventLoop().schedule(this::queueTurn, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void runStep(Runnable step) {
        if (!context.commitGate().isStorageAvailable()) {
            scheduleTurn(BLOCKED_RETRY_MILLIS);
            return;
        }
        Consumer<Throwable> failureHandler = context.commitGate().startTask();
        try {
            step.run();
        } catch (RuntimeException | LinkageError | StackOverflowError e) {
            LOG.error("cannot read a transaction of {}", client.service(), e);
            failureHandler.accept(e);
            // The failure must not keep other rooms from their turns.
            if (!sources.isEmpty()) {
                sources.addLast(sources.getFirst());
            }
            scheduleTurn(MAX_RETRY_MILLIS);
        }
    }

    private void runTurn() {
        if (sources.isEmpty()) {
            isRunning = false;
            return;
        }
        if (!context.gateway().getServerLog().areRowsReady()) {
            scheduleTurn(BLOCKED_RETRY_MILLIS);
            return;
        }
        TransactionSource source = sources.getFirst();
        if (source.isBlocked()) {
            postponeSource(source);
            return;
        }
        Transaction transaction;
        try {
            transaction = source.readTransaction();
        } catch (EvictedContentException _) {
            postponeSource(source);
            return;
        }
        blockStartMillis.remove(source);
        if (transaction == null) {
            sources.remove(source);
            queueTurn();
        } else if (transaction.isEmpty()) {
            finishTransaction(source, transaction);
        } else {
            sendTransaction(source, transaction);
        }
    }

    private boolean hasPriority(TransactionSource source) {
        long now = context.time().getMonotonicMillis();
        return source.hasOpenTransaction() && now - blockStartMillis.getOrDefault(source, now) < MAX_BLOCKING_MILLIS;
    }

    private void postponeSource(TransactionSource source) {
        if (hasPriority(source)) {
            blockStartMillis.putIfAbsent(source, context.time().getMonotonicMillis());
            scheduleTurn(BLOCKED_RETRY_MILLIS);
            return;
        }
        sources.remove(source);
        if (blockedSources.add(source)) {
            Runnable retry = () -> {
                blockedSources.remove(source);
                addSource(source);
            };
            var _ = context.eventLoop().schedule(retry, BLOCKED_RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
        queueTurn();
    }

    private void sendTransaction(TransactionSource source, Transaction transaction) {
        CompletableFuture<?> preparation = context.commitGate().awaitDurable();
        for (String userId : transaction.getInviteeIds()) {
            // The invite is sent whatever the answer is, so that a failing query blocks no event. But a service
            // that starts between a refused connection and the transaction must still be asked.
            preparation = preparation.thenCompose(_ -> accounts.hasUser(userId)
                    ? CompletableFuture.completedFuture(null)
                    : client.queryUser(userId)
                            .exceptionallyCompose(failure -> failure.getCause() instanceof ConnectException
                                    ? CompletableFuture.failedFuture(failure)
                                    : CompletableFuture.completedFuture(null)));
        }
        var _ = preparation
                .thenCompose(_ -> client.putTransaction(transaction.computeId(), transaction.renderBody()))
                .whenComplete((status, failure) -> {
                    if (failure == null && status / 100 == 2) {
                        backoff.reset();
                        runStep(() -> finishTransaction(source, transaction));
                    } else {
                        handleFailure(failure == null ? "status " + status : failure.getMessage());
                    }
                });
    }

    private void finishTransaction(TransactionSource source, Transaction transaction) {
        transaction.acknowledgeEvents();
        sources.addLast(source);
        queueTurn();
    }

    private void handleFailure(@Nullable String cause) {
        long now = context.time().getMonotonicMillis();
        if (warningBudget.tryAcquire(now)) {
            LOG.warn(
                    "{} at {} has not accepted a transaction, which will be repeated: {}",
                    client.service(),
                    client.service().url(),
                    cause);
        }
        backoff.recordFailure(now);
        scheduleTurn(backoff.getEndMillis() - now);
    }
}
