package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.lab.hostile.Behavior;
import org.dunmore.weft.lab.hostile.HostileProtocol;
import org.jspecify.annotations.Nullable;

/** The hostile servers of a random run: usually none, otherwise one or two, which may collude. */
final class RandomAttack {
    /** These add valid events for as long as they run, so honest servers can be equal only after they stop. */
    private static final Set<Behavior> WRITING_BEHAVIORS =
            Set.of(Behavior.FORK_FLOOD, Behavior.STATE_FORK_FLOOD, Behavior.BACKDATE_AFTER_BAN);

    /** These cost the simulator much time for each second that they run. */
    private static final Set<Behavior> FLOODING_BEHAVIORS =
            Set.of(Behavior.MISSING_PARENTS, Behavior.REPLAY, Behavior.REQUEST_FLOOD, Behavior.FORGE);

    private static final int MAX_FLOOD_MILLIS = 5000;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Map<SimulatedServer, Behavior> behaviors = new LinkedHashMap<>();
    private final Map<SimulatedServer, RoomId> attackedRoomIds = new HashMap<>();

    RandomAttack(Simulation simulation) {
        this.simulation = simulation;
        random = simulation.getRandom().split();
        List<SimulatedServer> servers = new ArrayList<>(simulation.getServers());
        Collections.shuffle(servers, random);
        List<SimulatedServer> hostileServers =
                servers.subList(0, random.nextInt(6) == 0 ? Math.min(random.nextInt(1, 3), servers.size() - 2) : 0);
        for (SimulatedServer server : hostileServers) {
            Behavior behavior = List.of(Behavior.values()).get(random.nextInt(Behavior.values().length));

            SimulatedServer signer = behavior.floodsForks() ? hostileServers.getLast() : server;
            behaviors.put(server, behavior);
            simulation.writeTrace(() -> server + " is hostile: " + behavior + " with the key of " + signer);
            server.setProtocolWrapper(process -> new HostileProtocol(
                    behavior,
                    process.getNode(),
                    signer.getIdentity(),
                    process,
                    process.getRandom(),
                    () -> attackedRoomIds.get(server)));
        }
    }

    /** Starts the floods that add no valid events in {@code roomId}, or stops them if it is null. */
    void setFloodedRoom(@Nullable RoomId roomId) {
        behaviors.forEach((server, behavior) -> {
            if (FLOODING_BEHAVIORS.contains(behavior)) {
                simulation.writeTrace(() -> server + " floods room " + roomId);
                attackedRoomIds.compute(server, (_, _) -> roomId);
            }
        });
    }

    /** Schedules the attacks within {@code durationMillis}. One that only withholds or lies never stops. */
    void scheduleAttacks(RoomId roomId, int durationMillis) {
        behaviors.forEach((server, behavior) -> {
            int startMillis = random.nextInt(durationMillis);
            simulation.scheduleAction(startMillis, () -> {
                simulation.writeTrace(() -> server + " starts its attack");
                attackedRoomIds.put(server, roomId);
            });
            if (WRITING_BEHAVIORS.contains(behavior) || FLOODING_BEHAVIORS.contains(behavior)) {
                int floodMillis =
                        random.nextInt(behavior == Behavior.BACKDATE_AFTER_BAN ? durationMillis : MAX_FLOOD_MILLIS);
                simulation.scheduleAction(Math.min(durationMillis, startMillis + floodMillis), () -> {
                    simulation.writeTrace(() -> server + " stops its attack");
                    attackedRoomIds.remove(server);
                });
            }
        });
    }
}
