package org.dunmore.weft.server.client;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;

/** The Matrix client-server API of one server. Create and use it on the event loop. */
public final class ClientApi {
    private final Router router = new Router();

    public ClientApi(ServerContext context) {
        router.add("GET", "/_matrix/client/versions", _ -> Response.json(Map.of("versions", List.of("v1.1"))));
    }

    public Router getRouter() {
        return router;
    }
}
