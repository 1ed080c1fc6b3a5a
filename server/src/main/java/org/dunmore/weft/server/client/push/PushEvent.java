package org.dunmore.weft.server.client.push;

import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.common.JsonFields;
import tools.jackson.databind.node.ObjectNode;

/** An event, as push rules see it. {@code mayNotifyRoom} tests whether its sender has the level {@code notifications.room}. */
public record PushEvent(ObjectNode json, BooleanSupplier mayNotifyRoom) {
    public static PushEvent fromBody(EventBody body, BooleanSupplier mayNotifyRoom) {
        ObjectNode json = JsonFields.createObject().put("type", body.type()).put("state_key", body.stateKey());
        return new PushEvent(json.set("content", Contents.parseContent(body)), mayNotifyRoom);
    }
}
