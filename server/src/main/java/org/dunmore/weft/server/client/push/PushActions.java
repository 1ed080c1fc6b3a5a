package org.dunmore.weft.server.client.push;

import java.util.List;
import java.util.Objects;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/** The effect of a push rule. {@code tweaks} must not be modified. */
public record PushActions(PushRules.Outcome outcome, ObjectNode tweaks) {
    static final PushActions NONE = new PushActions(PushRules.Outcome.NONE, JsonFields.createObject());

    static PushActions parseActions(JsonNode actions) {
        if (!actions.isArray()) {
            throw MatrixException.createBadJsonError("actions must be an array");
        }
        ObjectNode tweaks = JsonFields.createObject();
        boolean notifies = false;
        for (JsonNode action : actions) {
            if (action instanceof ObjectNode tweak) {
                tweaks.set(
                        new JsonFields(tweak).getString("set_tweak"),
                        Objects.requireNonNullElse(tweak.get("value"), BooleanNode.TRUE));
            } else if (List.of("notify", "dont_notify", "coalesce").contains(action.stringValue(""))) {
                notifies |= action.stringValue().equals("notify");
            } else {
                throw MatrixException.createInvalidParameterError(
                        "each action must be notify, dont_notify, coalesce or an object with set_tweak");
            }
        }
        if (!notifies) {
            return NONE;
        }
        return new PushActions(
                tweaks.path("highlight").booleanValue(false)
                        ? PushRules.Outcome.HIGHLIGHT
                        : PushRules.Outcome.NOTIFICATION,
                tweaks);
    }
}
