package org.dunmore.weft.server.client.account;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.RateLimiter;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;

/** Registers endpoints that need an access token. Patterns are relative to {@link #PREFIX}. */
public final class SessionRouter {
    public static final String PREFIX = "/_matrix/client/v3";

    private static final int WRITE_BURST_COUNT = 100;
    private static final long WRITE_INTERVAL_MILLIS = 100;

    private final ServerContext context;
    private final Router router;
    private final Devices devices;
    private final RateLimiter writeLimiter;

    public SessionRouter(ServerContext context, Router router, Devices devices) {
        this.context = context;
        this.router = router;
        this.devices = devices;
        writeLimiter =
                new RateLimiter(context, "write requests by this user", WRITE_BURST_COUNT, WRITE_INTERVAL_MILLIS);
    }

    /** Returns the underlying router, for endpoints without authentication. */
    public Router getRouter() {
        return router;
    }

    public Session authenticateRequest(Request request) {
        return devices.authenticateRequest(request);
    }

    /** Throws {@link MatrixException} if the access token with {@code tokenHash} has been revoked. */
    public void requireValidToken(String tokenHash) {
        var _ = devices.getSession(tokenHash);
    }

    public void addRoute(String method, String pattern, BiFunction<Request, Session, Response> handler) {
        router.addRoute(
                method, PREFIX + pattern, request -> handler.apply(request, devices.authenticateRequest(request)));
    }

    public void addAsyncRoute(
            String method, String pattern, BiFunction<Request, Session, CompletableFuture<Response>> handler) {
        router.addAsyncRoute(
                method, PREFIX + pattern, request -> handler.apply(request, devices.authenticateRequest(request)));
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
        writeLimiter.acquirePermit(session.userId());
    }

    /** Returns the path parameter {@code userId}, which must be the session's user. */
    public static String requireOwnUserId(Request request, Session session) {
        if (!request.getPathParameter("userId").equals(session.userId())) {
            throw MatrixException.createForbiddenError("path parameter userId must be " + session.userId());
        }
        return session.userId();
    }
}
