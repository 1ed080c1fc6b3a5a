package org.dunmore.weft.server.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.serverlog.RecoveryKey;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.federation.serverlog.LockedLogs;
import org.dunmore.weft.federation.serverlog.ServerLogStatus;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.RecoveryKeyFile;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;

/** The operator's commands on the recovery key, the server logs of previous keys, and withheld rows. */
record ServerLogEndpoints(AdminContext context) {
    private static final long WAIT_TIMEOUT_MILLIS = 20_000;

    /** Returns a handler that first waits for the accounts that reachable replicas are returning. */
    Router.AsyncHandler awaitRows(Router.Handler handler) {
        return awaitRowsAsync(request -> CompletableFuture.completedFuture(handler.handleRequest(request)));
    }

    Router.AsyncHandler awaitRowsAsync(Router.AsyncHandler handler) {
        return request -> context.node().getServerLog().areRowsReady()
                ? handler.handleRequest(request)
                : context.server()
                        .gateway()
                        .getRecovery()
                        .awaitCondition(context.node().getServerLog()::areRowsReady, WAIT_TIMEOUT_MILLIS)
                        .thenComposeAsync(
                                _ -> handler.handleRequest(request),
                                context.server().eventLoop());
    }

    Response reloadRecoveryKey() {
        try {
            context.node()
                    .getServerLog()
                    .setRecoveryKey(
                            RecoveryKeyFile.fromConfig(context.setup().config()).readPublicKey());
            return Response.EMPTY_OBJECT;
        } catch (ConfigException e) {
            throw MatrixException.createInvalidParameterError(String.valueOf(e.getMessage()));
        }
    }

    Response unlockLog(Request request) {
        JsonFields body = JsonFields.parseBody(request).requireOnlyProperties("recovery_key", "keep_passwords");
        boolean endsCredentials = shouldEndCredentials(body);
        RecoveryKey key;
        try {
            key = RecoveryKey.parseKey(body.getString("recovery_key"));
        } catch (MalformedDataException e) {
            throw MatrixException.createInvalidParameterError(String.valueOf(e.getMessage()));
        }
        List<Integer> generations = new ArrayList<>(requireLockedGenerations());
        if (!getLockedLogs().unlockLog(key)) {
            throw MatrixException.createForbiddenError("this is not the recovery key of the server's key generations "
                    + generations + "; use the one that was printed before the loss");
        }
        generations.removeAll(getLockedLogs().listGenerations());
        return finishRecovery(generations, endsCredentials);
    }

    Response discardLogs(Request request) {
        boolean endsCredentials = shouldEndCredentials(JsonFields.parseOptionalBody(request));
        List<Integer> generations = requireLockedGenerations();
        getLockedLogs().discardLogs();
        return finishRecovery(generations, endsCredentials);
    }

    /** Whoever holds a revoked key may have read or replaced every credential of its log, and so of a backup. */
    private boolean shouldEndCredentials(JsonFields body) {
        return !body.getBoolean("keep_passwords", false)
                && getLockedLogs().hasLockedKey(context.node().getDirectory()::isRevoked);
    }

    private Response finishRecovery(List<Integer> generations, boolean endsCredentials) {
        if (endsCredentials) {
            context.clientApi().getDevices().endEarlierCredentials();
        }
        return Response.fromJson(Map.of("generations", generations, "ended_credentials", endsCredentials));
    }

    Response acceptDataLoss() {
        ServerLogStatus status = context.node().getServerLog().getStatus();
        if (!status.lockedGenerations().isEmpty()) {
            throw MatrixException.createForbiddenError("the log of key generations " + status.lockedGenerations()
                    + " is locked; first run \"weft key recover\", or \"weft key recover --discard\"");
        }
        RoomRecovery recovery = context.node().getRecovery();
        Set<String> serverNames = new TreeSet<>(status.awaitedServerNames());
        serverNames.addAll(recovery.getStatus().uncomparedServerNames());
        if (!recovery.acceptLoss()) {
            throw MatrixException.createNotFoundError("the server is not waiting for lost data");
        }
        return Response.fromJson(Map.of("servers", serverNames));
    }

    Response acceptWithheldRows() {
        return Response.fromJson(Map.of(
                "row_count",
                context.server()
                        .gateway()
                        .getReplicatedStore()
                        .getWithheldRows()
                        .acceptRows()));
    }

    private List<Integer> requireLockedGenerations() {
        List<Integer> generations = getLockedLogs().listGenerations();
        if (generations.isEmpty()) {
            throw MatrixException.createNotFoundError(
                    "no server in contact holds a locked log of a previous key; \"weft doctor\" shows the unreachable servers");
        }
        return generations;
    }

    private LockedLogs getLockedLogs() {
        return context.node().getServerLog().getLockedLogs();
    }
}
