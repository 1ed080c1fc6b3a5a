package org.dunmore.weft.federation.mailbox;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage;

/** Asks this camp's homes for the records of servers that do not answer. Gossip reaches no metered camp, and waits during a short contact. */
final class HomeRecords {
    private static final int MAX_ID_COUNT = 4096;
    private static final long MIN_REPEAT_MILLIS = 5000;
    private static final long MAX_REPEAT_MILLIS = 3_600_000;
    private static final long RESPONSE_TIMEOUT_MILLIS = 5000;
    private static final long POLL_MILLIS = 50;

    private final MailboxContext context;
    private final Scheduler scheduler;
    private final RecordRequests requests;
    private final Alarm alarm;

    /** The IDs that no home has answered. They outlast an outage, so that a client's repetition succeeds after the next contact. */
    private final Set<Long> openIds = new LinkedHashSet<>();

    /** A record that its origin never confirms is requested again and again. */
    private final SequencedMap<Long, Backoff> backoffsById = new LinkedHashMap<>();

    private int runningRequestCount;

    HomeRecords(MailboxContext context, RecordRequests requests) {
        this.context = context;
        this.requests = requests;
        scheduler = context.getScheduler();
        alarm = new Alarm(scheduler, this::sendRequests);
    }

    /** Completes once {@code isAnswerable} holds, the connected homes have answered, or after a timeout. */
    CompletableFuture<Void> fetchRecords(Collection<Long> recordIds, BooleanSupplier isAnswerable) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        if (context.getHomes().isOwnSiteCamp()) {
            recordIds.stream().filter(this::isDue).forEach(openIds::add);
            sendRequests();
            awaitAnswers(result, isAnswerable, scheduler.getNow() + RESPONSE_TIMEOUT_MILLIS);
        } else {
            result.complete(null);
        }
        return result;
    }

    void handleHello() {
        if (!openIds.isEmpty()) {
            alarm.wakeNow();
        }
    }

    private boolean isDue(long recordId) {
        Backoff backoff = backoffsById.get(recordId);
        return openIds.size() < MAX_ID_COUNT && (backoff == null || backoff.getEndMillis() <= scheduler.getNow());
    }

    private void awaitAnswers(CompletableFuture<Void> result, BooleanSupplier isAnswerable, long deadlineMillis) {
        if (runningRequestCount == 0 || scheduler.getNow() >= deadlineMillis || isAnswerable.getAsBoolean()) {
            result.complete(null);
        } else {
            scheduler.scheduleAction(
                    scheduler.getNow() + POLL_MILLIS, () -> awaitAnswers(result, isAnswerable, deadlineMillis));
        }
    }

    /** Both homes are asked, because one may withhold a record. */
    private void sendRequests() {
        List<Connection> homes =
                openIds.isEmpty() ? List.of() : context.getHomes().connectOwnHomes();
        while (!homes.isEmpty() && !openIds.isEmpty()) {
            List<Long> page =
                    openIds.stream().limit(MailboxMessage.MAX_ELEMENT_COUNT).toList();
            page.forEach(openIds::remove);
            page.forEach(this::delayRepetition);
            homes.forEach(home -> requestPage(home, page));
        }
    }

    private void requestPage(Connection home, List<Long> recordIds) {
        runningRequestCount++;
        var _ = requests.requestRecords(home, recordIds).whenComplete((remainingIds, _) -> {
            runningRequestCount--;
            if (remainingIds == null) {
                openIds.addAll(recordIds);
            } else if (!remainingIds.isEmpty()) {
                requestPage(home, remainingIds);
            }
        });
    }

    private void delayRepetition(long recordId) {
        backoffsById
                .computeIfAbsent(recordId, _ -> new Backoff(MIN_REPEAT_MILLIS, MAX_REPEAT_MILLIS))
                .recordFailure(scheduler.getNow());
        if (backoffsById.size() > MAX_ID_COUNT) {
            backoffsById.pollFirstEntry();
        }
    }
}
