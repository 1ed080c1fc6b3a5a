package org.dunmore.weft.server.client.timeline;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.RepairPolicy;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authors the events that the {@link RepairPolicy} asks for, as soon as their room has caught up. */
final class RevocationRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationRepairer.class);

    /** How long a peer's mere claim of a backlog can postpone a repair. */
    private static final long MAX_BACKLOG_WAIT_MILLIS = 20_000;

    private static final int MAX_INITIAL_ROOMS_PER_POLL = 16;
    private static final int MAX_REPAIRS_PER_TASK = 16;

    private static final class PendingRoom {
        final long startMillis;
        boolean awaitsSendPermit;

        PendingRoom(long startMillis) {
            this.startMillis = startMillis;
        }
    }

    private final ServerContext context;
    private final RepairPolicy policy;
    private final ArrayDeque<Room> initialRooms;
    private final Map<Room, PendingRoom> pendingRooms = new LinkedHashMap<>();

    private RevocationRepairer(ServerContext context, ViewRegistry views) {
        this.context = context;
        policy = new RepairPolicy(context.store(), context.rooms(), views, RevocationRepairer::logObstacle);
        initialRooms = new ArrayDeque<>(context.rooms().getRooms());
    }

    static void startRepairs(ServerContext context, ViewRegistry views) {
        RevocationRepairer repairer = new RevocationRepairer(context, views);
        context.rooms().addAppendListener(repairer::checkRoom);
        var _ = context.eventLoop().scheduleWithFixedDelay(repairer::pollRooms, 1, 1, TimeUnit.SECONDS);
    }

    /** The target has its rights until the repair, so only in a large catch-up does it wait for the next poll. */
    private void checkRoom(Room room) {
        if (policy.needsPoll(room) && !pendingRooms.containsKey(room)) {
            pendingRooms.put(room, new PendingRoom(context.time().getMonotonicMillis()));
            if (context.gateway().getCatchUpState() == RoomGateway.CatchUpState.NONE) {
                var _ = context.eventLoop().schedule(() -> requestSendPermit(room), 0, TimeUnit.MILLISECONDS);
            }
        }
    }

    private void pollRooms() {
        List.copyOf(pendingRooms.keySet()).forEach(this::requestSendPermit);
        for (int count = 0; count < MAX_INITIAL_ROOMS_PER_POLL && !initialRooms.isEmpty(); count++) {
            checkRoom(initialRooms.remove());
        }
    }

    private void requestSendPermit(Room room) {
        PendingRoom pending = pendingRooms.get(room);
        if (pending != null && !pending.awaitsSendPermit && isReady(room, pending)) {
            pending.awaitsSendPermit = true;
            var _ = context.gateway()
                    .prepareSend(room.getId())
                    .thenRun(() -> authorRepairs(room, pending))
                    .exceptionally(error -> {
                        LOG.error("cannot evaluate the repairs of {}", room.getId(), error);
                        pendingRooms.remove(room);
                        return null;
                    });
        }
    }

    /** The missing events of a backlog or a recovery may lift the revocation, or remove its sender. */
    private boolean isReady(Room room, PendingRoom pending) {
        RoomGateway gateway = context.gateway();
        return context.commitGate().isStorageAvailable()
                && !gateway.getRecovery().isRecovering(room.getId())
                && (gateway.getRoomStatus(room.getId()).pendingEventCount() == 0
                        || (context.time().getMonotonicMillis() - pending.startMillis >= MAX_BACKLOG_WAIT_MILLIS
                                && gateway.getCatchUpState() == RoomGateway.CatchUpState.NONE));
    }

    private void authorRepairs(Room room, PendingRoom pending) {
        pending.awaitsSendPermit = false;
        for (int count = 0; count < MAX_REPAIRS_PER_TASK && isReady(room, pending); count++) {
            EventBody body = policy.pollRepair(room, context.time().getMonotonicMillis());
            if (body == null) {
                break;
            }
            try {
                context.rooms().authorEvent(room, body);
                LOG.info("repaired {} '{}' in {} as {}", body.type(), body.stateKey(), room.getId(), body.sender());
            } catch (UnauthorizedException | MalformedDataException e) {
                LOG.warn(
                        "cannot repair {} '{}' in {} as {}: {}",
                        body.type(),
                        body.stateKey(),
                        room.getId(),
                        body.sender(),
                        e.getMessage());
            }
        }
        if (!policy.needsPoll(room)) {
            pendingRooms.remove(room);
        }
    }

    private static void logObstacle(Room room, StateEvent revocation, RepairPolicy.Obstacle obstacle) {
        String cause = switch (obstacle) {
            case BEFORE_UPGRADE -> "the merge precedes the upgrade of this server";
            case TOO_MANY_REPAIRS -> "it has reached the limit of " + RepairPolicy.MAX_REPAIRS + " repairs";
            case UNAUTHORIZED -> "its sender is not joined or lacks the power level";
        };
        LOG.warn(
                "a merge in {} changed the effect of {} by {}, which is not repaired because {}",
                room.getId(),
                revocation,
                revocation.getSender(),
                cause);
    }
}
