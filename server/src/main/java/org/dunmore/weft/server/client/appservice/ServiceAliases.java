package org.dunmore.weft.server.client.appservice;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;

/** Enforces the services' namespaces of aliases, and asks a service to create an unknown alias in its namespace. */
public final class ServiceAliases {
    private static final int MAX_QUERIES_PER_SERVICE = 64;

    /** Exceeds the interval at which another server repeats its query, so that it gets the outcome. */
    private static final long OUTCOME_MILLIS = 10_000;

    private static final int MAX_OUTCOME_COUNT = 1024;

    private final ServerContext context;
    private final Map<String, CompletableFuture<Void>> runningQueries = new HashMap<>();
    private final Map<String, Outcome> outcomes = new LruMap<>(MAX_OUTCOME_COUNT);

    private record Outcome(long expiryMillis, CompletableFuture<Void> query) {}

    public ServiceAliases(ServerContext context) {
        this.context = context;
    }

    /** Throws {@link MatrixException} unless {@code requester}, which is null for an ordinary user, may create or delete {@code alias}. */
    public void requireNamespace(@Nullable ApplicationService requester, String alias) {
        if (requester != null && !requester.aliases().containsId(alias)) {
            throw MatrixException.createExclusiveError("alias " + alias + " is not in the namespace of " + requester);
        }
        for (ApplicationService service : context.config().client().applicationServices()) {
            if (!service.equals(requester) && service.aliases().reservesId(alias)) {
                throw MatrixException.createExclusiveError("alias " + alias + " is reserved for " + service);
            }
        }
    }

    /** Call it before the {@code aliases} of {@code room} change. */
    public void adoptAliases(Room room, List<String> aliases) {
        // An alias without a change covers the whole room: that of a new room, of a replacement, or of an earlier
        // release.
        streamServices(aliases)
                .forEach(service -> FollowedPeriods.forAliases(context, service).followFromStart(room));
    }

    /** Call it when a request has added or deleted {@code alias}, with the remaining {@code aliases} of {@code room}. */
    public void recordChange(Room room, String alias, List<String> aliases) {
        streamServices(List.of(alias))
                .forEach(service -> FollowedPeriods.forAliases(context, service)
                        .setFollowed(room, service.aliases().containsAnyId(aliases)));
    }

    /** Returns the services whose namespace has any of {@code aliases}. */
    private Stream<ApplicationService> streamServices(List<String> aliases) {
        return context.config().client().applicationServices().stream()
                .filter(service -> service.aliases().containsAnyId(aliases));
    }

    /**
     * Completes when the services whose namespace has the unknown {@code alias} have answered, and fails if one has not.
     *
     * @param requesterId null for a peer, which does not wait
     */
    public CompletableFuture<Void> requestAlias(String alias, @Nullable String requesterId) {
        Outcome outcome = outcomes.get(alias);
        if (outcome != null && context.time().getMonotonicMillis() < outcome.expiryMillis) {
            return outcome.query;
        }
        List<ApplicationService> services = context.config().client().applicationServices().stream()
                .filter(service -> service.url() != null && service.aliases().containsId(alias))
                .toList();
        if (services.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return requesterId == null
                ? joinQuery(alias, services)
                : context.remoteWaits().startWait(requesterId, services.toString(), () -> joinQuery(alias, services));
    }

    /** Returns the running query for {@code alias}, or starts one. */
    private CompletableFuture<Void> joinQuery(String alias, List<ApplicationService> services) {
        CompletableFuture<Void> running = runningQueries.get(alias);
        if (running != null) {
            return running;
        }
        if (services.stream().anyMatch(service -> countRunningQueries(service) >= MAX_QUERIES_PER_SERVICE)) {
            throw RemoteQueries.createPendingError();
        }
        CompletableFuture<Void> query = new CompletableFuture<>();
        runningQueries.put(alias, query);
        var _ = CompletableFuture.allOf(services.stream()
                        .map(service -> new ServiceClient(service, context.eventLoop()).queryAlias(alias))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> {
                    runningQueries.remove(alias);
                    outcomes.put(alias, new Outcome(context.time().getMonotonicMillis() + OUTCOME_MILLIS, query));
                    if (failure == null) {
                        query.complete(null);
                    } else {
                        query.completeExceptionally(new MatrixException(
                                502, "M_UNKNOWN", "the application service of alias " + alias + " does not answer"));
                    }
                });
        return query;
    }

    private long countRunningQueries(ApplicationService service) {
        return runningQueries.keySet().stream()
                .filter(service.aliases()::containsId)
                .count();
    }
}
