package org.dunmore.weft.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Limits what each user's requests await from each other server or service, so that a dead or silent one refuses only
 * requests that need it. Such a wait outlasts its connection. Use it on the event loop only. See journal/remote-waits.md.
 */
public final class RemoteWaits {
    private static final int MAX_WAITS_PER_DESTINATION = 32;

    /** Beyond this many waits of a user, only known destinations get {@link #GUARANTEED_WAITS}. Their number is bounded. */
    private static final int MAX_SHARED_WAITS = 256;

    private static final int GUARANTEED_WAITS = 2;
    private static final long RETRY_MILLIS = 1000;

    private final BooleanSupplier isLimited;
    private final Predicate<String> isKnownDestination;
    private final Map<String, Integer> countsByUser = new HashMap<>();
    private final Map<Key, Integer> countsByKey = new HashMap<>();

    private record Key(String userId, String destination) {}

    public RemoteWaits(BooleanSupplier isLimited, Predicate<String> isKnownDestination) {
        this.isLimited = isLimited;
        this.isKnownDestination = isKnownDestination;
    }

    public static MatrixException createLimitError(String destination) {
        return MatrixException.createLimitExceededError(
                "too many requests of this user are waiting for " + destination, RETRY_MILLIS);
    }

    public int countWaits(String userId) {
        return countsByUser.getOrDefault(userId, 0);
    }

    public boolean mayWait(String userId, String destination) {
        int count = countsByKey.getOrDefault(new Key(userId, destination), 0);
        return !isLimited.getAsBoolean()
                || (countWaits(userId) < MAX_SHARED_WAITS
                        ? count < MAX_WAITS_PER_DESTINATION
                        : count < GUARANTEED_WAITS && isKnownDestination.test(destination));
    }

    /** Returns the result of {@code starter}, which it counts until that completes. Throws {@link MatrixException} unless {@link #mayWait}. */
    public <T> CompletableFuture<T> startWait(
            String userId, String destination, Supplier<CompletableFuture<T>> starter) {
        if (!mayWait(userId, destination)) {
            throw createLimitError(destination);
        }
        return recordWait(userId, countUntilDone(countsByKey, new Key(userId, destination), starter.get()));
    }

    /** Counts and returns a {@code wait} that its source limits for each destination. */
    public <T> CompletableFuture<T> recordWait(String userId, CompletableFuture<T> wait) {
        return countUntilDone(countsByUser, userId, wait);
    }

    private static <K, T> CompletableFuture<T> countUntilDone(
            Map<K, Integer> counts, K key, CompletableFuture<T> wait) {
        if (!wait.isDone()) {
            counts.merge(key, 1, Integer::sum);
            var _ = wait.whenComplete(
                    (_, _) -> counts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1));
        }
        return wait;
    }
}
