package org.dunmore.weft.server.admin;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.account.RegistrationTokens;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;

/** The operator's control of users and registration tokens. */
record AccountEndpoints(Accounts accounts, RegistrationTokens tokens, String serverName) {
    private static final int DEFAULT_TOKEN_HOURS = 7 * 24;

    Response listUsers() {
        return Response.fromJson(
                Map.of("user_ids", accounts.listUserIds(), "deactivated_user_ids", accounts.listDeactivatedUserIds()));
    }

    CompletableFuture<Response> createUser(Request request) {
        JsonFields body = JsonFields.parseBody(request);
        return accounts.createUser(getUsername(body), body.getString("password"))
                .thenApply(userId -> Response.fromJson(Map.of("user_id", userId)));
    }

    CompletableFuture<Response> resetPassword(Request request) {
        JsonFields body = JsonFields.parseBody(request);
        return accounts.resetPassword(getUsername(body), body.getString("password"))
                .thenApply(_ -> Response.EMPTY_OBJECT);
    }

    Response deactivateUser(Request request) {
        return Response.fromJson(
                Map.of("user_id", accounts.deactivateUser(getUsername(JsonFields.parseBody(request)))));
    }

    CompletableFuture<Response> reactivateUser(Request request) {
        JsonFields body = JsonFields.parseBody(request);
        return accounts.reactivateUser(getUsername(body), body.getString("password"))
                .thenApply(_ -> Response.EMPTY_OBJECT);
    }

    Response createToken(Request request) {
        JsonFields body = JsonFields.parseOptionalBody(request);
        long lifetimeMillis = TimeUnit.HOURS.toMillis(body.getCount("lifetime_hours", DEFAULT_TOKEN_HOURS));
        return Response.fromJson(Map.of("token", tokens.createToken(body.getCount("use_count", 1), lifetimeMillis)));
    }

    Response deleteToken(Request request) {
        if (!tokens.deleteToken(JsonFields.parseBody(request).getString("token"))) {
            throw MatrixException.createNotFoundError("no such registration token");
        }
        return Response.EMPTY_OBJECT;
    }

    /** Also accepts a user ID of this server, as the other responses give it. */
    private String getUsername(JsonFields body) {
        String user = body.getString("username");
        String suffix = ":" + serverName;
        return user.startsWith("@") && user.endsWith(suffix)
                ? user.substring(1, user.length() - suffix.length())
                : user;
    }
}
