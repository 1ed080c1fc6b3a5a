package org.dunmore.weft.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Router;

/** The routes of docs/admin-api.md, and their authentication. */
public final class AdminApi {
    public static final String PATH_PREFIX = "/_weft/admin/v1";

    private final Router router = new Router();
    private final byte[] token;

    private AdminApi(String token) {
        this.token = token.getBytes(UTF_8);
    }

    public static Router createRouter(AdminContext context) {
        AdminApi api = new AdminApi(context.setup().adminToken());
        RoomEndpoints rooms =
                new RoomEndpoints(context.server().rooms(), context.setup().rootCertificate());
        api.addRoute("GET", "/rooms/{roomId}", rooms::getSummary);
        api.addRoute("GET", "/rooms/{roomId}/export", rooms::exportRoom);
        AccountEndpoints accounts = new AccountEndpoints(
                context.clientApi().getAccounts(), context.clientApi().getRegistrationTokens());
        api.addRoute("GET", "/users", _ -> accounts.listUsers());
        api.addAsyncRoute("POST", "/users", accounts::createUser);
        api.addAsyncRoute("POST", "/users/reset_password", accounts::resetPassword);
        api.addRoute("POST", "/registration_tokens", accounts::createToken);
        api.addRoute("POST", "/registration_tokens/delete", accounts::deleteToken);
        api.addAsyncRoute("POST", "/checkpoints", _ -> new CheckpointEndpoint(context).createCheckpoint());
        api.router.add("GET", "/metrics", _ -> new Metrics(context).renderResponse());
        return api.router;
    }

    private void addRoute(String method, String path, Router.Handler handler) {
        addAsyncRoute(method, path, request -> CompletableFuture.completedFuture(handler.handle(request)));
    }

    private void addAsyncRoute(String method, String path, Router.AsyncHandler handler) {
        router.addAsync(method, PATH_PREFIX + path, request -> {
            if (!MessageDigest.isEqual(request.getAccessToken().getBytes(UTF_8), token)) {
                throw new MatrixException(401, "M_UNKNOWN_TOKEN", "the token is not the content of admin.token_file");
            }
            return handler.handle(request);
        });
    }
}
