package org.dunmore.weft.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Revocation;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.account.AuditLog;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.room.OperatorRooms;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;

/** The routes of docs/reference/admin-api.md, and their authentication. */
public final class AdminApi {
    public static final String PATH_PREFIX = "/_weft/admin/v1";
    public static final String SYNAPSE_PREFIX = "/_synapse/admin";

    /** The reads that disclose messages. */
    private static final Pattern RECORDED_READS = Pattern.compile("/(export|salvaged|transcript)$");

    /** The requests that change nothing, or only continue a recorded one. */
    private static final Pattern UNRECORDED_WRITES = Pattern.compile("/users/validate$|/bundle_\\w+/\\{id}");

    private final Router router = new Router();
    private final byte[] token;

    private final AuditEndpoints audit;

    private AdminApi(String token, AuditEndpoints audit) {
        this.token = token.getBytes(UTF_8);
        this.audit = audit;
    }

    public static Router createRouter(AdminContext context) {
        RoomEndpoints rooms =
                new RoomEndpoints(context.server().rooms(), context.setup().rootCertificate());
        AuditLog auditLog = new AuditLog(context.server());
        auditLog.startSweeps();
        AdminApi api = new AdminApi(context.setup().adminToken(), new AuditEndpoints(context, rooms, auditLog));
        api.router.setExceptionMapper(ClientErrors::mapException);
        api.addRoute("GET", "/rooms/{roomId}", rooms::getSummary);
        api.addRoute("GET", "/rooms/{roomId}/export", rooms::exportRoom);
        api.addRoute(
                "GET",
                "/rooms/{roomId}/salvaged",
                request -> SalvageExport.exportEvents(context.server().store(), request));
        api.addAsyncRoute(
                "POST",
                "/rooms/{roomId}/upgrade",
                request -> context.clientApi()
                        .getUpgrades()
                        .upgradeAsOperator(rooms.findRoom(request), JsonFields.parseOptionalBody(request))
                        .thenApply(Response::fromJson));
        ServerLogEndpoints serverLog = new ServerLogEndpoints(context);
        api.addRoute("POST", "/server_log/reload_recovery_key", _ -> serverLog.reloadRecoveryKey());
        api.addAsyncRoute("POST", "/server_log/unlock", serverLog.awaitRows(serverLog::unlockLog));
        api.addAsyncRoute("POST", "/server_log/discard", serverLog.awaitRows(serverLog::discardLogs));
        api.addRoute("POST", "/data_loss/accept", _ -> serverLog.acceptDataLoss());
        api.addAsyncRoute("POST", "/withheld_rows/accept", serverLog.awaitRows(_ -> serverLog.acceptWithheldRows()));
        AccountEndpoints accounts = new AccountEndpoints(
                context.clientApi().getAccounts(),
                context.clientApi().getProfiles(),
                context.clientApi().getMembershipEndpoints(),
                context.clientApi().getRegistrationTokens(),
                context.server().rooms(),
                context.server().serverName());
        api.addAsyncRoute("GET", "/users", serverLog.awaitRows(_ -> accounts.listUsers()));
        api.addAsyncRoute("POST", "/users", serverLog.awaitRowsAsync(accounts::createUser));
        api.addAsyncRoute("POST", "/users/validate", serverLog.awaitRows(accounts::validateUser));
        api.addAsyncRoute("POST", "/users/join", serverLog.awaitRowsAsync(accounts::joinRoom));
        api.addAsyncRoute("POST", "/users/reset_password", serverLog.awaitRowsAsync(accounts::resetPassword));
        api.addAsyncRoute("POST", "/users/confirm", serverLog.awaitRows(accounts::confirmHolder));
        api.addAsyncRoute("POST", "/users/suspend", serverLog.awaitRows(accounts::suspendUser));
        api.addAsyncRoute("POST", "/users/deactivate", serverLog.awaitRows(accounts::deactivateUser));
        api.addAsyncRoute("POST", "/users/reactivate", serverLog.awaitRowsAsync(accounts::reactivateUser));
        api.addRoute("POST", "/registration_tokens", accounts::createToken);
        api.addAsyncRoute("POST", "/registration_tokens/delete", serverLog.awaitRows(accounts::deleteToken));
        ReportAdminEndpoints reports = new ReportAdminEndpoints(
                context.clientApi().getReportQueue(), context.server().rooms());
        api.addAsyncRoute("GET", "/reports", serverLog.awaitRows(reports::listReports));
        api.addAsyncRoute("POST", "/reports/{reportId}/close", serverLog.awaitRows(reports::closeReport));
        api.addTokenRoute("GET", SYNAPSE_PREFIX + "/v1/event_reports", serverLog.awaitRows(reports::listEventReports));
        api.addTokenRoute(
                "DELETE", SYNAPSE_PREFIX + "/v1/event_reports/{reportId}", serverLog.awaitRows(reports::closeReport));
        api.addOperatorRoutes(context, rooms, serverLog);

        DiskPurger purger = new DiskPurger(context);
        purger.startSchedule();
        context.diskBudget().startEnforcing(purger);
        DiskForecast.startSampling(context);
        HealthSampler.startSampling(context);
        ErasureEndpoints erasures = new ErasureEndpoints(context, rooms, purger);
        api.addRoute("POST", "/rooms/{roomId}/erase/{eventId}", erasures::eraseEvent);
        api.addRoute("POST", "/erasure_codes", erasures::acceptCode);
        api.addAsyncRoute("POST", "/upload_erasures", erasures::eraseUploads);
        api.addAsyncRoute("POST", "/purges", _ -> erasures.purgeDisk());

        api.addAsyncRoute(
                "POST",
                "/checkpoints",
                _ -> purger.scrubStore().thenCompose(_ -> new CheckpointEndpoint(context).createCheckpoint()));
        api.addRoute("POST", "/revocations", request -> addRevocation(request, context.node()));
        BundleEndpoints bundles = new BundleEndpoints(context, purger);
        api.addAsyncRoute("POST", "/bundle_exports", bundles::startExport);
        api.addRoute("GET", "/bundle_exports/{id}", bundles::streamExport);
        api.addRoute("POST", "/bundle_exports/{id}/finish", bundles::finishExport);
        api.addAsyncRoute("POST", "/bundle_imports", _ -> bundles.startImport());
        api.addAsyncRoute("POST", "/bundle_imports/{id}", bundles::importPart);
        api.addRoute("POST", "/bundle_imports/{id}/finish", bundles::finishImport);

        ClockMonitor clock = new ClockMonitor(context.server());
        api.addRoute(
                "GET",
                "/status",
                _ -> Response.fromJson(
                        ServerStatus.MAPPER.writeValueAsBytes(ServerStatus.collectStatus(context, clock))));
        api.addPage("/", _ -> StatusPage.renderOverview(ServerStatus.collectStatus(context, clock)));
        api.addRoute(
                "GET",
                "/federation",
                _ -> Response.fromJson(
                        ServerStatus.MAPPER.writeValueAsBytes(FederationOverview.collectOverview(context))));
        api.addPage("/federation", _ -> StatusPage.renderFederation(FederationOverview.collectOverview(context)));
        api.addPage("/rooms/{roomId}", request -> StatusPage.renderRoom(rooms.findRoom(request)));
        api.router.addRoute("GET", "/status.css", _ -> StatusPage.loadStyleSheet());
        FederationGauges federationGauges = new FederationGauges(context);
        api.router.addRoute("GET", "/metrics", _ -> new Metrics(context).renderResponse(federationGauges));
        return api.router;
    }

    private void addOperatorRoutes(AdminContext context, RoomEndpoints rooms, ServerLogEndpoints serverLog) {
        ServerContext server = context.server();
        OperatorRooms operator = context.clientApi().getOperatorRooms();
        Accounts accounts = context.clientApi().getAccounts();
        addAsyncRoute("GET", "/audit_log", serverLog.awaitRows(audit::streamLog));
        addRoute("GET", "/rooms/{roomId}/transcript", audit::streamTranscript);
        addAsyncRoute(
                "POST",
                "/rooms/{roomId}/retire",
                serverLog.awaitRowsAsync(new RoomRetirement(context, server, rooms, operator)::retireRoom));
        addAsyncRoute(
                "POST",
                "/containments",
                serverLog.awaitRowsAsync(request -> new Containment(context, request).containServer()));
        ServerRetirement retirement = new ServerRetirement(context, server, operator, accounts);
        addAsyncRoute("POST", "/retirement", serverLog.awaitRowsAsync(retirement::retireServer));
        addRoute("GET", "/retirement", _ -> retirement.listPendingRooms());

        SynapseEndpoints synapse = new SynapseEndpoints(
                server, rooms, operator, accounts, context.clientApi().getProfiles());
        String roomPath = SYNAPSE_PREFIX + "/v1/rooms/{roomId}";
        addTokenRoute(
                "GET",
                SYNAPSE_PREFIX + "/v1/server_version",
                _ -> CompletableFuture.completedFuture(
                        Response.fromJson(Map.of("server_version", "Weft " + Release.CURRENT))));
        addTokenRoute("GET", SYNAPSE_PREFIX + "/v2/users", serverLog.awaitRows(synapse::listUsers));
        addTokenRoute("GET", SYNAPSE_PREFIX + "/v1/rooms", serverLog.awaitRowsAsync(synapse::listRooms));
        addTokenRoute("GET", roomPath, serverLog.awaitRows(synapse::getRoom));
        addTokenRoute("GET", roomPath + "/members", serverLog.awaitRows(synapse::listMembers));
        addTokenRoute("POST", roomPath + "/make_room_admin", serverLog.awaitRowsAsync(synapse::makeAdministrator));
        addTokenRoute("DELETE", roomPath, serverLog.awaitRowsAsync(synapse::closeRoom));
        addTokenRoute("PUT", roomPath + "/block", serverLog.awaitRows(synapse::setBlocked));
    }

    private static Response addRevocation(Request request, Node node) {
        String encoded = JsonFields.parseBody(request).getString("revocation");
        try {
            ByteReader reader = new ByteReader(Base64.getDecoder().decode(encoded));
            Revocation revocation = Revocation.read(reader);
            reader.requireEnd();
            node.addRevocation(revocation);
            return Response.fromJson(Map.of("key", revocation.key().toString()));
        } catch (MalformedDataException | IllegalArgumentException e) {
            throw MatrixException.createInvalidParameterError("invalid revocation: " + e.getMessage());
        }
    }

    /** A browser sends Basic credentials with any request, so only pages, which change nothing, accept them. */
    private void addPage(String path, Router.Handler handler) {
        router.addRoute(
                "GET",
                path,
                request -> MessageDigest.isEqual(decodeBasicPassword(request), token)
                        ? handler.handleRequest(request)
                        : Response.fromBytes(
                                        "text/plain",
                                        "Log in with any user name, and the content of admin.token_file as the password.\n"
                                                .getBytes(UTF_8))
                                .withStatus(401)
                                .withHeader("www-authenticate", "Basic realm=\"Weft admin token\""));
    }

    /** Returns an empty array if the request has no well-formed Basic credentials. */
    private static byte[] decodeBasicPassword(Request request) {
        String header = Objects.requireNonNullElse(request.findHeader("authorization"), "");
        try {
            String credentials = new String(Base64.getDecoder().decode(header.replaceFirst("(?i)^Basic +", "")), UTF_8);
            return credentials.substring(credentials.indexOf(':') + 1).getBytes(UTF_8);
        } catch (IllegalArgumentException e) {
            return new byte[0];
        }
    }

    private void addRoute(String method, String path, Router.Handler handler) {
        addAsyncRoute(method, path, request -> CompletableFuture.completedFuture(handler.handleRequest(request)));
    }

    private void addAsyncRoute(String method, String path, Router.AsyncHandler handler) {
        addTokenRoute(method, PATH_PREFIX + path, handler);
    }

    private void addTokenRoute(String method, String fullPath, Router.AsyncHandler handler) {
        boolean isRecorded = method.equals("GET")
                ? RECORDED_READS.matcher(fullPath).find()
                : !UNRECORDED_WRITES.matcher(fullPath).find();
        Router.AsyncHandler recordedHandler = isRecorded ? audit.recordRequests(handler) : handler;
        router.addAsyncRoute(method, fullPath, request -> {
            if (!MessageDigest.isEqual(request.getAccessToken().getBytes(UTF_8), token)) {
                throw new MatrixException(401, "M_UNKNOWN_TOKEN", "the token is not the content of admin.token_file");
            }
            return recordedHandler.handleRequest(request);
        });
    }
}
