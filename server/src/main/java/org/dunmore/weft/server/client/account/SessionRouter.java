package org.dunmore.weft.server.client.account;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.RateLimiter;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.RemoteWaits;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;

/** Registers endpoints that need an access token. Patterns are relative to {@link #PREFIX}. */
public final class SessionRouter {
    public static final String PREFIX = "/_matrix/client/v3";

    private static final int WRITE_BURST_COUNT = 100;
    private static final long WRITE_INTERVAL_MILLIS = 100;
    private static final int BULK_EVENT_BURST_COUNT = 3000;

    /** Bounds one user's unfinished requests, which a disconnect does not cancel, beyond those that {@link RemoteWaits} limits. */
    private static final int MAX_PENDING_REQUESTS_PER_ROUTE = 32;

    private static final long BUSY_RETRY_MILLIS = 1000;

    private final ServerContext context;
    private final Router router;
    private final Devices devices;
    private final Accounts accounts;
    private final ServiceSessions services;
    private final RateLimiter writeLimiter;
    private final RateLimiter bulkEventLimiter;
    private Consumer<String> temporaryPasswordListener = _ -> {};

    public SessionRouter(
            ServerContext context, Router router, Devices devices, Accounts accounts, ServiceSessions services) {
        this.accounts = accounts;
        this.services = services;
        this.context = context;
        this.router = router;
        this.devices = devices;
        writeLimiter =
                new RateLimiter(context, "write requests by this user", WRITE_BURST_COUNT, WRITE_INTERVAL_MILLIS);
        bulkEventLimiter = new RateLimiter(
                context,
                "events from this user's name changes and new rooms",
                BULK_EVENT_BURST_COUNT,
                WRITE_INTERVAL_MILLIS);
        router.setClientIdentifier(this::identifyClient);
    }

    /** Returns the underlying router, for endpoints without authentication. */
    public Router getRouter() {
        return router;
    }

    public ServerContext getContext() {
        return context;
    }

    public Session authenticateRequest(Request request) {
        return authenticateRequest(request, devices::getSession);
    }

    private Session authenticateRequest(Request request, Function<String, Session> sessionGetter) {
        Session session = services.findSession(request);
        return session != null ? session : sessionGetter.apply(request.getTokenHash(Secrets::hashToken));
    }

    /** Throws {@link MatrixException} if the access token with {@code tokenHash} has been revoked. */
    public void requireValidToken(String tokenHash) {
        if (!services.validateSession(tokenHash)) {
            var _ = devices.getSession(tokenHash);
        }
    }

    public void addRoute(String method, String pattern, BiFunction<Request, Session, Response> handler) {
        router.addRoute(method, PREFIX + pattern, request -> handler.apply(request, authenticateRequest(request)));
    }

    /** Adds an endpoint that concerns only the request's own login, and so also serves a user who {@link Devices#isUnconfirmed}. */
    void addLoginRoute(String method, String pattern, BiFunction<Request, Session, Response> handler) {
        router.addRoute(
                method,
                PREFIX + pattern,
                request -> handler.apply(request, authenticateRequest(request, devices::getLoginSession)));
    }

    public void addAsyncRoute(
            String method, String pattern, BiFunction<Request, Session, CompletableFuture<Response>> handler) {
        router.addAsyncRoute(method, PREFIX + pattern, wrapHandler(handler));
    }

    /** Returns a handler that requires an access token, and limits each user's unfinished calls of {@code handler}. */
    public Router.AsyncHandler wrapHandler(BiFunction<Request, Session, CompletableFuture<Response>> handler) {
        Map<String, Integer> pendingCountsByUser = new HashMap<>();
        return request -> {
            Session session = authenticateRequest(request);
            String userId = session.userId();
            if (pendingCountsByUser.getOrDefault(userId, 0)
                    >= MAX_PENDING_REQUESTS_PER_ROUTE + context.remoteWaits().countWaits(userId)) {
                throw MatrixException.createLimitExceededError(
                        "the user has " + MAX_PENDING_REQUESTS_PER_ROUTE + " waiting requests to this endpoint",
                        BUSY_RETRY_MILLIS);
            }
            CompletableFuture<Response> response = handler.apply(request, session);
            if (!response.isDone() && context.config().client().rateLimit()) {
                pendingCountsByUser.merge(userId, 1, Integer::sum);
                var _ = response.whenComplete((_, _) ->
                        pendingCountsByUser.computeIfPresent(userId, (_, count) -> count == 1 ? null : count - 1));
            }
            return response;
        };
    }

    /** Adds an endpoint that runs after {@link #admitWrite}. */
    public void addWriteRoute(String method, String pattern, BiFunction<Request, Session, Response> handler) {
        addAsyncWriteRoute(method, pattern, handler.andThen(CompletableFuture::completedFuture));
    }

    public void addAsyncWriteRoute(
            String method, String pattern, BiFunction<Request, Session, CompletableFuture<Response>> handler) {
        addAsyncRoute(method, pattern, (request, session) -> {
            admitWrite(session);
            return handler.apply(request, session);
        });
    }

    /** Throws {@link MatrixException} if the disk is full or the user has exceeded the rate limit. */
    public void admitWrite(Session session) {
        ClientErrors.requireStorage(context);
        admitCleanup(session);
    }

    /** Like {@link #admitWrite}, for a request that can free space, and so may use a full disk's reserve. */
    public void admitCleanup(Session session) {
        ClientErrors.requireCleanupStorage(context);
        if (isRateLimited(session)) {
            writeLimiter.acquirePermit(session.userId());
        }
    }

    /** Throws {@link MatrixException} while the user has a temporary password. */
    public void requireOwnPassword(Session session) {
        if (accounts.hasTemporaryPassword(session.userId())) {
            temporaryPasswordListener.accept(session.userId());
            throw MatrixException.createForbiddenError(
                    "your password is temporary; change it in your account settings first");
        }
    }

    /** Sets the callback for the user of each request that {@link #requireOwnPassword} refuses. */
    public void setTemporaryPasswordListener(Consumer<String> listener) {
        temporaryPasswordListener = listener;
    }

    /** Throws {@link MatrixException} unless the user may write {@code eventCount} events with one request. */
    public void admitBulkEvents(Session session, int eventCount) {
        if (eventCount > 0 && isRateLimited(session)) {
            bulkEventLimiter.acquirePermits(session.userId(), eventCount);
        }
    }

    /** Returns false for the sender of a service, and for all users of one that is not rate limited. */
    public boolean isRateLimited(Session session) {
        ApplicationService service = session.service();
        return service == null
                || (service.isRateLimited() && !session.userId().equals(service.getSenderId(context.serverName())));
    }

    /** Returns whether {@code request} has a valid {@code as_token}. */
    public boolean isFromService(Request request) {
        try {
            return services.findSession(request) != null;
        } catch (MatrixException _) {
            return false;
        }
    }

    private String identifyClient(Request request) {
        try {
            return authenticateRequest(request).userId();
        } catch (MatrixException _) {
            return request.getAddressId(context.config().client().trustedProxies());
        }
    }

    /** Returns the path parameter {@code userId}, which must be the session's user. */
    public static String requireOwnUserId(Request request, Session session) {
        if (!request.getPathParameter("userId").equals(session.userId())) {
            throw MatrixException.createForbiddenError("path parameter userId must be " + session.userId());
        }
        return session.userId();
    }
}
