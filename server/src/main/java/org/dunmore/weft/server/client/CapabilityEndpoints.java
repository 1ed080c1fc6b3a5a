package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.sync.TimelineApi;
import org.dunmore.weft.server.config.ClientServices;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;
import tools.jackson.databind.node.ObjectNode;

/** Tells clients what this server offers. */
final class CapabilityEndpoints {
    private static final int LATEST_MINOR_VERSION = 12;
    private static final long TURN_TTL_SECONDS = 86_400;
    private static final String TURN_ALGORITHM = "HmacSHA1";

    private CapabilityEndpoints() {}

    static void addRoutes(ServerContext context, SessionRouter routes) {
        Router router = routes.getRouter();
        ObjectNode versions = JsonFields.createObject();
        var versionNames = versions.putArray("versions").add("r0.6.1");
        IntStream.rangeClosed(1, LATEST_MINOR_VERSION).forEach(minor -> versionNames.add("v1." + minor));
        versions.putObject("unstable_features").put(TimelineApi.SLIDING_SYNC_FEATURE, true);
        router.addRoute("GET", "/_matrix/client/versions", _ -> Response.fromJson(versions));
        router.addRoute("GET", "/.well-known/matrix/client", request -> getDiscoveryInformation(context, request));
        String capabilities = """
            {"capabilities":{"m.room_versions":{"default":"%s","available":{%s}},
            "m.change_password":{"enabled":true},"m.set_displayname":{"enabled":true},
            "m.set_avatar_url":{"enabled":true},
            "m.profile_fields":{"enabled":true,"allowed":["displayname","avatar_url"]},
            "m.3pid_changes":{"enabled":false},"m.get_login_token":{"enabled":false}}}""".formatted(
                        context.config().client().defaultRoomVersion().getIdentifier(),
                        RoomVersion.listIdentifiers().stream()
                                .map(identifier -> '"' + identifier + "\":\"stable\"")
                                .collect(Collectors.joining(",")));
        routes.addRoute("GET", "/capabilities", (_, _) -> createResponse(capabilities));

        // After a 404, Element repeats these requests or shows an error in its settings.
        routes.addRoute("GET", "/account/3pid", (_, _) -> Response.fromJson(Map.of("threepids", List.of())));
        routes.addRoute("GET", "/thirdparty/protocols", (_, _) -> Response.EMPTY_OBJECT);
        routes.addRoute("GET", "/voip/turnServer", (_, session) -> createTurnCredentials(context, session.userId()));
    }

    private static Response getDiscoveryInformation(ServerContext context, Request request) {
        ObjectNode information = JsonFields.createObject();
        information
                .putObject("m.homeserver")
                .put("base_url", PublicUrl.getUrl(context.config().client(), request));
        if (context.config().client().maxEncryptedMembers() == 0) {
            information.putObject("io.element.e2ee").put("default", false).put("force_disable", true);
        }
        return Response.fromJson(
                information.setAll(context.config().client().services().wellKnown()));
    }

    /** Returns credentials of coturn's {@code use-auth-secret}, which that server verifies without asking this one. */
    private static Response createTurnCredentials(ServerContext context, String userId) {
        ClientServices services = context.config().client().services();
        if (services.turnUris().isEmpty()) {
            throw MatrixException.createForbiddenError("this server does not offer a TURN server");
        }
        String username = (context.time().getWallMillis() / 1000 + TURN_TTL_SECONDS) + ":" + userId;
        try {
            Mac mac = Mac.getInstance(TURN_ALGORITHM);
            mac.init(new SecretKeySpec(services.turnSecret().getBytes(UTF_8), TURN_ALGORITHM));
            String password = Base64.getEncoder().encodeToString(mac.doFinal(username.getBytes(UTF_8)));
            return Response.fromJson(Map.of(
                    "uris", services.turnUris(), "username", username, "password", password, "ttl", TURN_TTL_SECONDS));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform has " + TURN_ALGORITHM, e);
        }
    }

    private static Response createResponse(String json) {
        return Response.fromJson(json.getBytes(UTF_8));
    }
}
