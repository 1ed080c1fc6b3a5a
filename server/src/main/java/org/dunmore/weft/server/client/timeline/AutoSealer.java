package org.dunmore.weft.server.client.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.AutoSealPolicy;
import org.dunmore.weft.server.ServerContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link AutoSealPolicy} against federation and the clock, and authors the events that it asks for. */
final class AutoSealer implements AutoSealPolicy.Transfers {
    private static final Logger LOG = LoggerFactory.getLogger(AutoSealer.class);

    private final ServerContext context;

    private AutoSealer(ServerContext context) {
        this.context = context;
    }

    static void startPolling(ServerContext context) {
        AutoSealer sealer = new AutoSealer(context);
        AutoSealPolicy policy = new AutoSealPolicy(context.rooms(), sealer);
        var _ = context.eventLoop().scheduleWithFixedDelay(() -> sealer.pollPolicy(policy), 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public long getHandOverMillis(Room room, StateEvent ban) {
        return context.gateway()
                .getHandOverMillis(room.getId(), ban.position(), Identifiers.getServerName(ban.stateKey()));
    }

    @Override
    public int getPendingEventCount(Room room) {
        return context.gateway().getRoomStatus(room.getId()).pendingEventCount();
    }

    private void pollPolicy(AutoSealPolicy policy) {
        if (context.commitGate().isStorageAvailable()) {
            for (AutoSealPolicy.Action action : policy.poll(context.time().getMonotonicMillis())) {
                var _ = context.gateway()
                        .prepareSend(action.room().getId())
                        .thenRun(() -> authorSeal(action.room(), action.body()));
            }
        }
    }

    private void authorSeal(Room room, EventBody body) {
        try {
            context.rooms().authorEvent(room, body);
            LOG.info("set the seal {} in {} to {}", body.stateKey(), room.getId(), new String(body.content(), UTF_8));
        } catch (UnauthorizedException | MalformedDataException e) {
            LOG.warn(
                    "cannot set the seal {} in {} as {}: {}",
                    body.stateKey(),
                    room.getId(),
                    body.sender(),
                    e.getMessage());
        }
    }
}
