package org.dunmore.weft.server.client.account;

import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** The 401 responses of user-interactive authentication. Every flow has one stage, so sessions need no state. */
final class InteractiveAuth {
    private InteractiveAuth() {}

    static Response requestStage(String stage) {
        return Response.fromJson(createChallenge(stage)).withStatus(401);
    }

    static Response refuseAttempt(String stage, String message) {
        return Response.fromJson(
                        createChallenge(stage).put("errcode", "M_FORBIDDEN").put("error", message))
                .withStatus(401);
    }

    private static ObjectNode createChallenge(String stage) {
        ObjectNode challenge = JsonFields.createObject().put("session", Secrets.createToken(8));
        challenge.putArray("flows").addObject().putArray("stages").add(stage);
        challenge.putObject("params");
        return challenge;
    }
}
