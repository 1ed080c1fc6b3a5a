package org.dunmore.weft.federation.peer;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.Pong;
import org.dunmore.weft.federation.wire.MessageCodec;

/**
 * Holds one connection of each refused peer open and unread. The peer can send one flight, whereas each new
 * connection would let it send a handshake and a first flight over a shared link.
 */
final class RefusedConnections {
    /** Less than the least response timeout. */
    private static final long PONG_INTERVAL_MILLIS = 2000;

    private final Scheduler scheduler;
    private final Map<String, Long> connectionIds = new HashMap<>();

    RefusedConnections(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Closes the connection at {@code endMillis}, or when {@code serverName} opens another. */
    void holdConnection(long connectionId, String serverName, long endMillis) {
        Long formerId = connectionIds.put(serverName, connectionId);
        if (formerId != null) {
            scheduler.emitEffect(new Effect.Close(formerId));
        }
        scheduler.emitEffect(new Effect.RefuseInput(connectionId));
        sendPong(connectionId, serverName, endMillis);
    }

    private void sendPong(long connectionId, String serverName, long endMillis) {
        if (!Objects.equals(connectionIds.get(serverName), connectionId)) {
            return;
        }
        if (scheduler.getNow() >= endMillis) {
            connectionIds.remove(serverName);
            scheduler.emitEffect(new Effect.Close(connectionId));
        } else {
            scheduler.emitEffect(new Effect.Send(connectionId, MessageCodec.encode(new Pong())));
            scheduler.scheduleAction(
                    Math.min(endMillis, scheduler.getNow() + PONG_INTERVAL_MILLIS),
                    () -> sendPong(connectionId, serverName, endMillis));
        }
    }
}
