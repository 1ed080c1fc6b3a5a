package org.dunmore.weft.core.view;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this server writes a local user's ban, kick, demotion or seal again, because state resolution has dropped it
 * in favor of a concurrent event (docs/spec/resolution.md). Create it before {@code rooms} receives any event.
 */
public final class RepairPolicy {
    /** The limit for one revocation. A repair is never a revocation itself, so repairs end whatever other servers write. */
    public static final int MAX_REPAIRS = 32;

    /** Why a lost revocation is not written again. */
    public enum Obstacle {
        BEFORE_UPGRADE,
        TOO_MANY_REPAIRS,
        UNAUTHORIZED,
        UNCONFIRMED_PROMOTION
    }

    /** Receives a lost revocation that a moderator must repeat, at most once after each start. */
    @FunctionalInterface
    public interface ObstacleListener {
        void onObstacle(Room room, StateEvent revocation, Obstacle obstacle);
    }

    private final KeyValueStore store;
    private final String serverName;
    private final ViewRegistry views;
    private final ObstacleListener listener;
    private final Map<Room, RoomRepairs> repairsByRoom = new HashMap<>();

    public RepairPolicy(KeyValueStore store, RoomRegistry rooms, ViewRegistry views, ObstacleListener listener) {
        this.store = store;
        this.views = views;
        this.listener = listener;
        serverName = rooms.getServerName();
        rooms.addDeletionListener(repairsByRoom::remove);
        // Moderators may have accepted the results of the merges that an earlier release made.
        if (store.get(Table.REPAIR_BASELINES.createKey()) == null) {
            for (Room room : rooms.getRooms()) {
                store.put(
                        Table.REPAIR_BASELINES.createKey(room.getNumber()),
                        new ByteWriter().writeVarint(room.getLength()).toByteArray());
            }
            store.put(Table.REPAIR_BASELINES.createKey(), new byte[0]);
        }
    }

    /** Returns whether {@link #pollRepair} must be called. It takes constant time for each new state event. */
    public boolean needsPoll(Room room) {
        return hasRepairs(room) && getRepairs(room).scanEvents();
    }

    /** Returns whether the last {@link #pollRepair} ended before it had examined all revocations. */
    public boolean hasUnfinishedPass(Room room) {
        return hasRepairs(room) && getRepairs(room).hasUnfinishedPass();
    }

    /**
     * Returns the next event that this server should author, or null. It is valid until the room's next event. One call
     * examines a bounded number of events.
     *
     * @param nowMillis the monotonic time
     */
    public @Nullable EventBody pollRepair(Room room, long nowMillis) {
        return hasRepairs(room) ? getRepairs(room).pollRepair(nowMillis) : null;
    }

    /** A merge of registers drops no revocation. */
    private static boolean hasRepairs(Room room) {
        return !room.isDeleted() && !room.getStateGraph().getRoomVersion().hasRegisters();
    }

    private RoomRepairs getRepairs(Room room) {
        return repairsByRoom.computeIfAbsent(room, this::createRepairs);
    }

    private RoomRepairs createRepairs(Room room) {
        byte[] baseline = store.get(Table.REPAIR_BASELINES.createKey(room.getNumber()));
        return new RoomRepairs(
                room,
                views,
                serverName,
                baseline == null ? 0 : new ByteReader(baseline).readVarint(),
                (revocation, obstacle) -> listener.onObstacle(room, revocation, obstacle));
    }
}
