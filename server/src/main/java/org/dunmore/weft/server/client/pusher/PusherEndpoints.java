package org.dunmore.weft.server.client.pusher;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** Lists, sets and deletes pushers. */
record PusherEndpoints(Pushers pushers) {
    private static final int MAX_APP_ID_BYTES = 64;
    private static final int MAX_PUSH_KEY_BYTES = 512;
    private static final int MAX_PUSHER_BYTES = 4096;

    void addRoutes(SessionRouter routes) {
        routes.addRoute(
                "GET",
                "/pushers",
                (_, session) -> Response.fromJson(Map.of(
                        "pushers",
                        pushers.listPushersOrRetry(session.userId()).stream()
                                .map(Pusher::settings)
                                .toList())));
        routes.addWriteRoute("POST", "/pushers/set", this::setPusher);
    }

    private Response setPusher(Request request, Session session) {
        JsonFields body = JsonFields.parseBody(request).requireProperty("kind");
        Pusher.Key key = new Pusher.Key(
                session.userId(),
                JsonFields.requireMaxBytes(Pusher.APP_ID, body.getString(Pusher.APP_ID), MAX_APP_ID_BYTES),
                JsonFields.requireMaxBytes(Pusher.PUSH_KEY, body.getString(Pusher.PUSH_KEY), MAX_PUSH_KEY_BYTES));
        if (body.findString("kind") == null) {
            pushers.deletePusher(key);
            return Response.EMPTY_OBJECT;
        }
        boolean keepsOtherUsers = body.getBoolean("append", false);
        pushers.putPusher(new Pusher(
                session.userId(), session.requireDevice().deviceId(), session.deviceNumber(), parseSettings(body)));
        if (!keepsOtherUsers) {
            pushers.deleteOtherUsersPushers(key);
        }
        return Response.EMPTY_OBJECT;
    }

    private ObjectNode parseSettings(JsonFields body) {
        if (!body.getString("kind").equals("http")) {
            throw MatrixException.createInvalidParameterError("kind must be http or null");
        }
        String url = body.getObject("data").getString("url");
        if (!pushers.isAllowedUrl(url)) {
            throw MatrixException.createForbiddenError(
                    "data.url must be an entry of the server's setting client.push_gateways followed by "
                            + Pushers.NOTIFY_PATH + ", but is " + url);
        }
        if (!body.getObject("data")
                .getString("format", Notifications.ID_ONLY_FORMAT)
                .equals(Notifications.ID_ONLY_FORMAT)) {
            throw MatrixException.createInvalidParameterError(
                    "data.format must be absent or " + Notifications.ID_ONLY_FORMAT);
        }
        List.of("app_display_name", "device_display_name", "lang").forEach(body::getString);
        ObjectNode settings = body.object()
                .retain(
                        "kind",
                        Pusher.APP_ID,
                        Pusher.PUSH_KEY,
                        "app_display_name",
                        "device_display_name",
                        "lang",
                        "profile_tag",
                        "data");
        JsonFields.requireSize("the pusher", JsonFields.serializeValue(settings), MAX_PUSHER_BYTES);
        return settings;
    }
}
