package org.dunmore.weft.server.client.account;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RateLimiter;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Login, logout, password changes and device management. */
public final class LoginEndpoints {
    private static final String PASSWORD_TYPE = "m.login.password";
    private static final String WRONG_PASSWORD = "the user or the password is wrong";
    /** Generous, because all clients behind a NAT or a reverse proxy share one address. */
    private static final int ADDRESS_BURST_COUNT = 60;

    private static final long ADDRESS_INTERVAL_MILLIS = 500;
    private static final int FAILURE_BURST_COUNT = 10;
    private static final long FAILURE_INTERVAL_MILLIS = 20_000;

    /** A user's limit over all addresses equals that of this many addresses, so fewer cannot delay the user's login. */
    private static final int FAILURE_ADDRESS_COUNT = 10;

    private final ServerContext context;
    private final Accounts accounts;
    private final Devices devices;
    private final ServiceSessions services;
    private final AuditLog auditLog;
    private final RateLimiter addressLimiter;
    private final RateLimiter addressFailureLimiter;
    private final RateLimiter userFailureLimiter;
    private final RateLimiter sessionFailureLimiter;

    private record FailureLimit(RateLimiter limiter, String key) {}

    public LoginEndpoints(ServerContext context, Accounts accounts, Devices devices, ServiceSessions services) {
        this.services = services;
        this.context = context;
        this.accounts = accounts;
        this.devices = devices;
        auditLog = new AuditLog(context);
        addressLimiter =
                new RateLimiter(context, "logins from this address", ADDRESS_BURST_COUNT, ADDRESS_INTERVAL_MILLIS);
        addressFailureLimiter = new RateLimiter(
                context, "failed logins for this user from this address", FAILURE_BURST_COUNT, FAILURE_INTERVAL_MILLIS);
        sessionFailureLimiter = new RateLimiter(
                context, "wrong passwords with this access token", FAILURE_BURST_COUNT, FAILURE_INTERVAL_MILLIS);
        userFailureLimiter = new RateLimiter(
                context,
                "failed logins for this user",
                FAILURE_BURST_COUNT * FAILURE_ADDRESS_COUNT,
                FAILURE_INTERVAL_MILLIS / FAILURE_ADDRESS_COUNT);
    }

    public void addRoutes(SessionRouter routes) {
        routes.getRouter().addRoute("GET", SessionRouter.PREFIX + "/login", _ -> {
            ObjectNode response = JsonFields.createObject();
            ArrayNode flows = response.putArray("flows");
            flows.addObject().put("type", PASSWORD_TYPE);
            if (!context.config().client().applicationServices().isEmpty()) {
                flows.addObject().put("type", ServiceSessions.LOGIN_TYPE);
            }
            return Response.fromJson(response);
        });
        routes.getRouter().addAsyncRoute("POST", SessionRouter.PREFIX + "/login", this::logIn);
        routes.addLoginRoute(
                "GET",
                "/account/whoami",
                (_, session) -> Response.fromJson(JsonFields.createObject()
                        .put("user_id", session.userId())
                        .setAll(
                                session.service() == null
                                        ? Map.of("device_id", StringNode.valueOf(session.deviceId()))
                                        : Map.of())
                        .setAll(
                                accounts.hasTemporaryPassword(session.userId())
                                        ? Map.of("org.dunmore.weft.temporary_password", BooleanNode.TRUE)
                                        : Map.of())));
        routes.addAsyncWriteRoute("POST", "/account/password", this::changePassword);
        routes.addLoginRoute("POST", "/logout", this::logOut);
        addLogoutTokenRoutes(routes);
        routes.addRoute("POST", "/logout/all", (request, session) -> {
            devices.deleteAllDevices(session.requireDevice().userId());
            recordAction(request, "logout_all", session.userId(), session.deviceId());
            return Response.EMPTY_OBJECT;
        });
        addDeviceRoutes(routes);
    }

    /**
     * A logout token is the hash of an access token. It can only end its login, so a client that logs out without a
     * connection can delete the access token at once, and end the login later.
     */
    private void addLogoutTokenRoutes(SessionRouter routes) {
        String path = "/_weft/client/v1/logout";
        routes.getRouter().addRoute("GET", path, request -> {
            Session session = routes.authenticateRequest(request).requireDevice();
            return Response.fromJson(Map.of("logout_token", session.tokenHash()));
        });
        routes.getRouter().addRoute("POST", path, request -> {
            String token = JsonFields.parseBody(request).getString("logout_token");
            return logOut(
                    request,
                    devices.getLoginSession(JsonFields.requireMaxBytes("logout_token", token, Identifiers.MAX_BYTES)));
        });
    }

    private Response logOut(Request request, Session session) {
        devices.deleteDevice(session.userId(), session.requireDevice().deviceId());
        recordAction(request, "logout", session.userId(), session.deviceId());
        return Response.EMPTY_OBJECT;
    }

    private void recordAction(Request request, String action, String userId, String deviceId) {
        auditLog.recordUserAction(
                request,
                action,
                JsonFields.createObject().put("user_id", userId).put("device_id", deviceId));
    }

    private void addDeviceRoutes(SessionRouter routes) {
        routes.addRoute(
                "GET",
                "/devices",
                (_, session) -> Response.fromJson(Map.of("devices", devices.listDevices(session.userId()))));
        routes.addRoute(
                "GET",
                "/devices/{deviceId}",
                (request, session) ->
                        Response.fromJson(devices.getDevice(session.userId(), request.getPathParameter("deviceId"))));
        routes.addWriteRoute("PUT", "/devices/{deviceId}", this::renameDevice);
        routes.addAsyncWriteRoute(
                "DELETE",
                "/devices/{deviceId}",
                (request, session) -> deleteDevices(
                        request,
                        JsonFields.parseOptionalBody(request),
                        session,
                        List.of(request.getPathParameter("deviceId"))));
        routes.addAsyncWriteRoute("POST", "/delete_devices", (request, session) -> {
            JsonFields body = JsonFields.parseBody(request);
            return deleteDevices(
                    request, body, session, body.requireProperty("devices").getStrings("devices"));
        });
    }

    private CompletableFuture<Response> logIn(Request request) {
        JsonFields body = JsonFields.parseBody(request);
        if (body.getString("type").equals(ServiceSessions.LOGIN_TYPE)) {
            return CompletableFuture.completedFuture(auditLog.recordLogin(
                    request, "login", services.logIn(request, parseUserId(body), Devices.DeviceOptions.parse(body))));
        }
        String addressId = getAddressId(request);
        addressLimiter.acquirePermit(addressId);
        if (!body.getString("type").equals(PASSWORD_TYPE)) {
            throw new MatrixException(400, "M_UNKNOWN", "type must be " + PASSWORD_TYPE);
        }
        String userId = parseUserId(body);
        Devices.DeviceOptions device = Devices.DeviceOptions.parse(body);
        devices.requireKnownCredentials(userId);
        return verifyPassword(addressId, userId, listLoginLimits(addressId, userId, device.deviceId()), body)
                .thenApply(matches -> {
                    if (!matches
                            && accounts.isAbsentOrWithheld(userId)
                            && context.gateway().getServerLog().mayRowsReturn()) {
                        throw ClientErrors.createCatchingUpError("accounts", "retry later");
                    }
                    if (!matches) {
                        throw MatrixException.createForbiddenError(WRONG_PASSWORD);
                    }
                    // On a full disk, logins and logouts use the reserve, so that users can still read.
                    return auditLog.recordLogin(request, "login", devices.logIn(userId, device));
                });
    }

    private String parseUserId(JsonFields body) {
        JsonFields identifier = body.findObject("identifier");
        if (identifier != null && !identifier.getString("type").equals("m.id.user")) {
            throw new MatrixException(400, "M_UNKNOWN", "identifier.type must be m.id.user");
        }
        String user = (identifier != null ? identifier : body).getString("user");
        JsonFields.requireMaxBytes("user", user, Identifiers.MAX_BYTES);
        return (user.startsWith("@") ? user : "@" + user + ":" + context.serverName()).toLowerCase(Locale.ROOT);
    }

    private String getAddressId(Request request) {
        return request.getAddressId(context.config().client().trustedProxies());
    }

    /** An attempt holds its permits only while its hash runs, so attempts that wait do not count as failed. */
    private CompletableFuture<Boolean> verifyPassword(
            String clientId, String userId, List<FailureLimit> limits, JsonFields credentials) {
        String password = credentials.getString("password");
        accounts.requireCurrentPassword(userId);
        Runnable acquirePermits = () -> {
            limits.forEach(limit -> limit.limiter.requirePermit(limit.key));
            limits.forEach(limit -> limit.limiter.acquirePermit(limit.key));
        };
        return accounts.verifyPassword(clientId, userId, password, acquirePermits)
                .thenApply(matches -> {
                    if (matches) {
                        limits.forEach(limit -> limit.limiter.releasePermit(limit.key));
                    }
                    return matches;
                });
    }

    /** Logins on a user's existing devices have their own limits, which those who know no device ID cannot use up. */
    private List<FailureLimit> listLoginLimits(String addressId, String userId, @Nullable String deviceId) {
        boolean isKnownDevice = deviceId != null && devices.hasDevice(userId, deviceId);
        String userKey = (isKnownDevice ? "device " : "") + userId;
        return List.of(
                new FailureLimit(userFailureLimiter, userKey),
                new FailureLimit(addressFailureLimiter, addressId + " " + userKey));
    }

    private CompletableFuture<Response> changePassword(Request request, Session session) {
        JsonFields body = JsonFields.parseBody(request);
        String newPassword = body.getString("new_password");
        if (accounts.hasTemporaryPassword(session.userId())
                && newPassword.equals(body.object().at("/auth/password").stringValue(""))) {
            throw new MatrixException(400, "M_INVALID_PARAM", "the new password must differ from the temporary one");
        }
        boolean logsOutDevices = body.getBoolean("logout_devices", true);
        return runAfterPasswordCheck(
                body,
                session,
                () -> accounts.changePassword(
                                session.userId(),
                                newPassword,
                                deviceId -> !logsOutDevices || deviceId.equals(session.deviceId()))
                        .thenRun(() -> recordAction(request, "change_password", session.userId(), session.deviceId())));
    }

    private Response renameDevice(Request request, Session session) {
        String displayName = JsonFields.parseBody(request).findString("display_name", Identifiers.MAX_BYTES);
        devices.renameDevice(session.userId(), request.getPathParameter("deviceId"), displayName);
        return Response.EMPTY_OBJECT;
    }

    private CompletableFuture<Response> deleteDevices(
            Request request, JsonFields body, Session session, List<String> deviceIds) {
        return runAfterPasswordCheck(body, session, () -> {
            for (String deviceId : deviceIds) {
                if (devices.hasDevice(session.userId(), deviceId)) {
                    recordAction(request, "delete_device", session.userId(), deviceId);
                }
                devices.deleteDevice(session.userId(), deviceId);
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Runs {@code action} if the property {@code auth} of {@code body} has the password, and otherwise asks for that. */
    public CompletableFuture<Response> runAfterPasswordCheck(
            JsonFields body, Session session, Supplier<CompletableFuture<Void>> action) {
        JsonFields auth = body.getObjectOrEmpty("auth");
        if (!PASSWORD_TYPE.equals(auth.findString("type"))) {
            return CompletableFuture.completedFuture(InteractiveAuth.requestStage(PASSWORD_TYPE));
        }
        List<FailureLimit> limits = List.of(new FailureLimit(sessionFailureLimiter, session.tokenHash()));
        return verifyPassword(session.userId(), session.userId(), limits, auth)
                .thenCompose(matches -> matches
                        ? action.get().thenApply(_ -> Response.EMPTY_OBJECT)
                        : CompletableFuture.completedFuture(
                                InteractiveAuth.refuseAttempt(PASSWORD_TYPE, WRONG_PASSWORD)));
    }
}
