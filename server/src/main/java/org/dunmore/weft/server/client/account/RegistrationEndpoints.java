package org.dunmore.weft.server.client.account;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RateLimiter;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Creation of accounts by clients, as the setting {@code client.registration} permits. */
public final class RegistrationEndpoints {
    private static final String DUMMY_STAGE = "m.login.dummy";
    private static final String TOKEN_STAGE = "m.login.registration_token";
    private static final String INVALID_TOKEN = "the registration token is unknown, expired or used up";
    private static final int BURST_COUNT = 60;
    private static final long INTERVAL_MILLIS = 2000;

    private final ServerContext context;
    private final Accounts accounts;
    private final Devices devices;
    private final RegistrationTokens tokens;
    private final ServiceSessions services;
    private final AuditLog auditLog;
    private final RateLimiter addressLimiter;

    public RegistrationEndpoints(
            ServerContext context,
            Accounts accounts,
            Devices devices,
            RegistrationTokens tokens,
            ServiceSessions services) {
        this.services = services;
        this.context = context;
        this.accounts = accounts;
        this.devices = devices;
        this.tokens = tokens;
        auditLog = new AuditLog(context);
        addressLimiter =
                new RateLimiter(context, "registration requests from this address", BURST_COUNT, INTERVAL_MILLIS);
    }

    public void addRoutes(Router router) {
        router.addAsyncRoute("POST", SessionRouter.PREFIX + "/register", this::registerUser);
        router.addRoute("GET", SessionRouter.PREFIX + "/register/available", request -> {
            admitRequest(request);
            accounts.requireRegistrable(accounts.toUserId(request.getQueryParameter("username")));
            return Response.fromJson(JsonFields.createObject().put("available", true));
        });
        router.addRoute("GET", "/_matrix/client/v1/register/" + TOKEN_STAGE + "/validity", request -> {
            admitRequest(request);
            boolean valid = tokens.isValid(request.getQueryParameter("token"));
            return Response.fromJson(JsonFields.createObject().put("valid", valid));
        });
    }

    private CompletableFuture<Response> registerUser(Request request) {
        JsonFields body = JsonFields.parseBody(request);
        if (ServiceSessions.LOGIN_TYPE.equals(body.findString("type"))) {
            return CompletableFuture.completedFuture(
                    auditLog.recordLogin(request, "register", services.registerUser(request, body)));
        }
        admitRequest(request);
        String kind = request.findQueryParameter("kind");
        if (kind != null && !kind.equals("user")) {
            throw MatrixException.createForbiddenError(
                    "query parameter kind must be user; this server has no guest accounts");
        }

        String userId = accounts.toUserId(body.getString("username", Secrets.createToken(8)));
        accounts.requireRegistrable(userId);
        boolean isOpen = context.config().client().registration() == ServerConfig.Registration.OPEN;
        String stage = isOpen ? DUMMY_STAGE : TOKEN_STAGE;
        JsonFields auth = body.getObjectOrEmpty("auth");
        if (!stage.equals(auth.findString("type"))) {
            return CompletableFuture.completedFuture(InteractiveAuth.requestStage(stage));
        }
        String token = isOpen ? null : auth.getString("token");
        if (token != null && !tokens.isValid(token)) {
            return CompletableFuture.completedFuture(InteractiveAuth.refuseAttempt(stage, INVALID_TOKEN));
        }
        String password = isOpen ? body.findString("password") : body.getString("password");
        Devices.DeviceOptions device =
                body.getBoolean("inhibit_login", false) ? null : Devices.DeviceOptions.parse(body);
        return password == null
                ? CompletableFuture.completedFuture(finishRegistration(request, userId, null, token, device))
                : accounts.hashPassword(getAddressId(request), password)
                        .thenApply(hash -> finishRegistration(request, userId, hash, token, device));
    }

    /** Repeats the checks, because other requests ran while the password was hashed. */
    private Response finishRegistration(
            Request request,
            String userId,
            @Nullable ObjectNode passwordHash,
            @Nullable String token,
            Devices.@Nullable DeviceOptions device) {
        accounts.requireRegistrable(userId);
        if (token != null && !tokens.isValid(token)) {
            return InteractiveAuth.refuseAttempt(TOKEN_STAGE, INVALID_TOKEN);
        }
        accounts.registerUser(userId, passwordHash);
        if (token != null) {
            tokens.consumeToken(token);
        }
        return auditLog.recordLogin(
                request,
                "register",
                device == null ? JsonFields.createObject().put("user_id", userId) : devices.logIn(userId, device));
    }

    private void admitRequest(Request request) {
        if (context.config().client().registration() == ServerConfig.Registration.CLOSED) {
            throw MatrixException.createForbiddenError(
                    "registration is closed; ask the server's operator for an account");
        }
        addressLimiter.acquirePermit(getAddressId(request));
    }

    private String getAddressId(Request request) {
        return request.getAddressId(context.config().client().trustedProxies());
    }
}
