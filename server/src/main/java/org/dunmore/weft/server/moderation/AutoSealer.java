package org.dunmore.weft.server.moderation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.view.AutoSealPolicy;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.server.ServerContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link AutoSealPolicy} once a second, and authors the events that it asks for. */
public final class AutoSealer {
    private static final Logger LOG = LoggerFactory.getLogger(AutoSealer.class);

    private final ServerContext context;

    private AutoSealer(ServerContext context) {
        this.context = context;
    }

    public static void startPolling(ServerContext context, ViewRegistry views) {
        AutoSealer sealer = new AutoSealer(context);
        AutoSealPolicy policy = new AutoSealPolicy(context.rooms(), views, context.gateway()::createProbe);
        var _ = context.eventLoop().scheduleWithFixedDelay(() -> sealer.pollPolicy(policy), 1, 1, TimeUnit.SECONDS);
    }

    private void pollPolicy(AutoSealPolicy policy) {
        if (!policy.hasUnfinishedPoll() && context.commitGate().isStorageAvailable()) {
            policy.startPoll();
        }
        runSlice(policy);
    }

    private void runSlice(AutoSealPolicy policy) {
        if (!context.commitGate().isStorageAvailable()) {
            return;
        }
        for (AutoSealPolicy.Action action : policy.pollActions()) {
            var _ = context.gateway().prepareSend(action.room().getId()).thenRun(() -> {
                if (!action.isOutdated()) {
                    authorSeal(action.room(), action.body());
                }
            });
        }
        if (policy.hasUnfinishedPoll()) {
            var _ = context.eventLoop().schedule(() -> runSlice(policy), 0, TimeUnit.MILLISECONDS);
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
