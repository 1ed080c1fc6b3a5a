package org.dunmore.weft.lab.load;

import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.lab.matrix.HttpStatusException;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Sends events through the client API, retries messages, and records each outcome. Thread-safe. */
public final class EventSender {
    /** An attack can stall its own server, and a load ends only with its last send. */
    private static final int HOSTILE_TIMEOUT_SECONDS = 10;

    private static final long RETRY_WINDOW_MICROS = 10_000_000;
    private static final int RETRY_DELAY_MILLIS = 250;
    private static final int FORBIDDEN = 403;

    public enum Outcome {
        CONFIRMED,
        REFUSED,
        UNCONFIRMED
    }

    enum Source {
        LOAD,
        FILL,
        MODERATION
    }

    /** A state event if {@code stateKey} is not null. */
    record Request(
            Source source,
            int room,
            int user,
            String type,
            @Nullable String stateKey,
            JsonNode content,
            long scheduledMicros) {}

    private final Accounts accounts;
    private final RunClock clock;
    private final RecordFile file;
    private final SendLedger ledger;
    private final LatencyRecorder latencies;
    private final GapMeter gapMeter;
    private final Retractions retractions;
    private final SyncClients syncClients;
    private final AtomicLong transactionCount = new AtomicLong();
    private final Map<String, Long> outcomeCounts = new ConcurrentHashMap<>();
    private BiConsumer<Request, String> confirmationListener = (_, _) -> {};

    public EventSender(
            Accounts accounts,
            RunClock clock,
            RecordFile file,
            SendLedger ledger,
            LatencyRecorder latencies,
            GapMeter gapMeter,
            Retractions retractions,
            SyncClients syncClients) {
        this.syncClients = syncClients;
        this.retractions = retractions;
        this.accounts = accounts;
        this.clock = clock;
        this.file = file;
        this.ledger = ledger;
        this.latencies = latencies;
        this.gapMeter = gapMeter;
    }

    /** Call it before the first send. {@code listener} gets each confirmed request with its event ID. */
    void setConfirmationListener(BiConsumer<Request, String> listener) {
        confirmationListener = listener;
    }

    /** Returns counts under keys such as {@code fill_confirmed}. */
    public Map<String, Long> getOutcomeCounts() {
        return outcomeCounts;
    }

    CompletableFuture<Outcome> sendEvent(Request request) {
        Send send = new Send(request);
        send.startAttempt();
        return send.result;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Every failure reaches result.
    private final class Send {
        final Request request;
        final int server;
        final String transactionId = "t" + transactionCount.incrementAndGet();
        final int shownCount;
        final long sentMicros = clock.getMicros();
        final CompletableFuture<Outcome> result = new CompletableFuture<>();
        int attemptCount;

        Send(Request request) {
            this.request = request;
            server = accounts.getPopulation().getServerOf(request.user);
            shownCount = request.stateKey == null && accounts.getPopulation().isHonest(server)
                    ? syncClients.getObserver(server).getEventCount(request.room)
                    : 0;
        }

        void startAttempt() {
            attemptCount++;
            MatrixClient client = accounts.getClient(request.user);
            String roomId = accounts.getRoomId(request.room);
            CompletableFuture<String> response = request.stateKey == null
                    ? client.sendEvent(roomId, request.type, transactionId, request.content)
                    : client.sendState(roomId, request.type, request.stateKey, request.content);
            if (!accounts.getPopulation().isHonest(server)) {
                response.orTimeout(HOSTILE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
            response.whenComplete((eventId, failure) -> {
                try {
                    if (failure == null) {
                        handleConfirmation(eventId);
                    } else {
                        handleFailure(failure, client);
                    }
                } catch (RuntimeException exception) {
                    result.completeExceptionally(exception);
                }
            });
        }

        void handleConfirmation(String eventId) {
            long nowMicros = clock.getMicros();
            if (accounts.getPopulation().isHonest(server)) {
                if (!retractions.mayBeHidden(accounts.getUserId(request.user), request.type)) {
                    ledger.addConfirmation(new SendLedger.Confirmation(
                            request.room, server, EventId.parse(eventId), sentMicros, nowMicros, shownCount));
                }
                JsonNode body = request.content.get(
                        request.type.equals(EventTypes.ENCRYPTED) ? MegolmContent.CIPHERTEXT_FIELD : "body");
                gapMeter.recordEvent(request.room, server, body == null ? request.content.toString() : body.asString());
            }
            if (request.source == Source.LOAD) {
                latencies.recordLatency(
                        LatencyRecorder.Metric.CONFIRM, server, server, request.scheduledMicros, nowMicros);
            }
            confirmationListener.accept(request, eventId);
            recordOutcome(Outcome.CONFIRMED, "event_id", eventId);
        }

        void handleFailure(Throwable failure, MatrixClient client) {
            boolean isForbidden = HttpStatusException.getStatus(failure) == FORBIDDEN;
            if (!isForbidden && request.stateKey == null && clock.getMicros() - sentMicros < RETRY_WINDOW_MICROS) {
                client.endpoint()
                        .getEventLoop()
                        .schedule(this::startAttempt, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
            } else {
                Outcome outcome = isForbidden && attemptCount == 1 ? Outcome.REFUSED : Outcome.UNCONFIRMED;
                recordOutcome(outcome, "error", String.valueOf(failure.getMessage()));
            }
        }

        void recordOutcome(Outcome outcome, String field, String value) {
            String sourceName = request.source.name().toLowerCase(Locale.ROOT);
            String outcomeName = outcome.name().toLowerCase(Locale.ROOT);
            file.writeRecord(MatrixClient.createObject()
                    .put("room", request.room)
                    .put("server", server)
                    .put("sender", accounts.getUserId(request.user))
                    .put("type", request.type)
                    .put(
                            request.stateKey == null ? "transaction_id" : "state_key",
                            Objects.requireNonNullElse(request.stateKey, transactionId))
                    .put("source", sourceName)
                    .put("scheduled_ms", request.scheduledMicros / 1000)
                    .put("sent_ms", sentMicros / 1000)
                    .put("completed_ms", clock.getMicros() / 1000)
                    .put("attempt_count", attemptCount)
                    .put("outcome", outcomeName)
                    .put(field, value)
                    .set("content", request.content));
            outcomeCounts.merge(sourceName + "_" + outcomeName, 1L, Long::sum);
            result.complete(outcome);
        }
    }
}
