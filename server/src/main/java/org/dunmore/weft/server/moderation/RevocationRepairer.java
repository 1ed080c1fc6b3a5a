package org.dunmore.weft.server.moderation;

import java.util.HashMap;
import java.util.Iterator;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authors the events that the {@link RepairPolicy} asks for, as soon as their room has caught up. */
public final class RevocationRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationRepairer.class);

    /** How long a peer's mere claim of a backlog can postpone a repair. */
    private static final long MAX_BACKLOG_WAIT_MILLIS = 20_000;

    /** The target has its rights until the repair, so a room that has not caught up is checked often. */
    private static final long RETRY_MILLIS = 25;

    /** The interval for a delayed repair, and in a large catch-up, where each check resolves the state. */
    private static final long SLOW_RETRY_MILLIS = 1000;

    /** Lets the event loop serve other rooms between the slices of a long search. */
    private static final long SLICE_INTERVAL_MILLIS = 1;

    private static final int MAX_INITIAL_ROOMS_PER_TASK = 16;
    private static final int MAX_REPAIRS_PER_TASK = 16;

    private final ServerContext context;
    private final RepairPolicy policy;

    /** The rooms that have a scheduled task or wait for permission to send, and the time since which each needs a poll. */
    private final Map<Room, Long> startMillisByRoom = new HashMap<>();

    private RevocationRepairer(ServerContext context, ViewRegistry views) {
        this.context = context;
        policy = new RepairPolicy(context.store(), context.rooms(), views, RevocationRepairer::logObstacle);
    }

    public static void startRepairs(ServerContext context, ViewRegistry views) {
        RevocationRepairer repairer = new RevocationRepairer(context, views);
        context.feed().addStateListener(repairer::checkRoom);
        Iterator<Room> initialRooms = context.rooms().getRooms().iterator();
        repairer.scheduleTask(SLOW_RETRY_MILLIS, () -> repairer.checkInitialRooms(initialRooms));
    }

    private void checkInitialRooms(Iterator<Room> rooms) {
        for (int count = 0; count < MAX_INITIAL_ROOMS_PER_TASK && rooms.hasNext(); count++) {
            checkRoom(rooms.next());
        }
        if (rooms.hasNext()) {
            scheduleTask(RETRY_MILLIS, () -> checkInitialRooms(rooms));
        }
    }

    private void checkRoom(Room room) {
        if (policy.needsPoll(room) && startMillisByRoom.putIfAbsent(room, getNowMillis()) == null) {
            scheduleTask(0, () -> awaitCatchUp(room, getNowMillis()));
        }
    }

    private void awaitCatchUp(Room room, long lastCheckMillis) {
        if (hasLargeCatchUp() && getNowMillis() - lastCheckMillis < SLOW_RETRY_MILLIS) {
            scheduleTask(RETRY_MILLIS, () -> awaitCatchUp(room, lastCheckMillis));
        } else if (!isReady(room)) {
            long nowMillis = getNowMillis();
            scheduleTask(
                    !hasTimedOut(room) || hasLargeCatchUp() ? RETRY_MILLIS : SLOW_RETRY_MILLIS,
                    () -> awaitCatchUp(room, nowMillis));
        } else {
            var _ = context.gateway()
                    .prepareSend(room.getId())
                    .thenApply(_ -> authorRepairs(room))
                    .whenComplete((delayMillis, error) -> finishTask(room, delayMillis, error));
        }
    }

    private void finishTask(Room room, @Nullable Long delayMillis, @Nullable Throwable error) {
        if (error != null) {
            LOG.error("cannot evaluate the repairs of {}", room.getId(), error);
        }
        if (delayMillis != null && policy.needsPoll(room)) {
            scheduleTask(delayMillis, () -> awaitCatchUp(room, getNowMillis()));
        } else {
            startMillisByRoom.remove(room);
        }
    }

    /** The missing events of a backlog or a recovery may lift the revocation, or remove its sender. */
    private boolean isReady(Room room) {
        RoomGateway gateway = context.gateway();
        return context.commitGate().isStorageAvailable()
                && !gateway.getRecovery().isRecovering(room.getId())
                && (!gateway.hasPendingEvents(room.getId()) || (hasTimedOut(room) && !hasLargeCatchUp()));
    }

    private boolean hasTimedOut(Room room) {
        return getNowMillis() - startMillisByRoom.getOrDefault(room, getNowMillis()) >= MAX_BACKLOG_WAIT_MILLIS;
    }

    private boolean hasLargeCatchUp() {
        return context.gateway().getCatchUpState() != RoomGateway.CatchUpState.NONE;
    }

    private long getNowMillis() {
        return context.time().getMonotonicMillis();
    }

    private void scheduleTask(long delayMillis, Runnable task) {
        var _ = context.eventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Returns the delay before the next call, in case the policy needs one. */
    private long authorRepairs(Room room) {
        for (int count = 0; count < MAX_REPAIRS_PER_TASK && isReady(room); count++) {
            EventBody body = policy.pollRepair(room, getNowMillis());
            if (body == null) {
                return policy.hasUnfinishedPass(room) ? SLICE_INTERVAL_MILLIS : SLOW_RETRY_MILLIS;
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
        return RETRY_MILLIS;
    }

    private static void logObstacle(Room room, StateEvent revocation, RepairPolicy.Obstacle obstacle) {
        String cause = switch (obstacle) {
            case BEFORE_UPGRADE -> "the merge precedes the upgrade of this server";
            case TOO_MANY_REPAIRS -> "it has reached the limit of " + RepairPolicy.MAX_REPAIRS + " repairs";
            case UNAUTHORIZED -> "its sender is not joined or lacks the power level";
            case UNCONFIRMED_PROMOTION -> "it would make a promotion permanent that a concurrent ban may yet cancel";
        };
        LOG.warn(
                "a merge in {} changed the effect of {} by {}, which is not repaired because {}",
                room.getId(),
                revocation,
                revocation.getSender(),
                cause);
    }
}
