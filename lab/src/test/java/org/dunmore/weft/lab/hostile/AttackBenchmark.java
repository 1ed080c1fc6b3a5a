package org.dunmore.weft.lab.hostile;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;

/** Prints the simulated figures of journal/hostile-servers.md. The argument is the seed. */
public final class AttackBenchmark {
    private static final int FORK_SERVER_COUNT = 8;
    private static final int HEAL_SERVER_COUNT = 6;

    private AttackBenchmark() {}

    public static void main(String[] arguments) {
        long seed = Long.parseLong(arguments[0]);
        measureForks("no attack", seed, List.of());
        for (Behavior behavior : List.of(Behavior.FORK_FLOOD, Behavior.STATE_FORK_FLOOD)) {
            measureForks(behavior + " alone", seed, List.of(new Attacker(1, behavior)));
            measureForks(
                    behavior + " relayed",
                    seed,
                    List.of(new Attacker(1, behavior::createAttack, 2), new Attacker(2, Behavior.WITHHOLD)));
        }
        System.out.println(
                "heal ms, no attack: " + new AttackFixture(seed, HEAL_SERVER_COUNT, List.of()).measureHeal(2000));
        for (Behavior behavior :
                List.of(Behavior.WITHHOLD, Behavior.TRICKLE, Behavior.FALSE_SUMMARY, Behavior.REPLAY)) {
            List<Long> healMillis = new ArrayList<>();
            for (int index = 0; index < HEAL_SERVER_COUNT; index++) {
                AttackFixture fixture =
                        new AttackFixture(seed, HEAL_SERVER_COUNT, List.of(new Attacker(index, behavior)));
                fixture.startAttacks();
                healMillis.add(fixture.measureHeal(2000));
            }
            System.out.println("heal ms by the index of the attacker, " + behavior + ": " + healMillis);
        }
    }

    private static void measureForks(String name, long seed, List<Attacker> attackers) {
        AttackFixture fixture = new AttackFixture(seed, FORK_SERVER_COUNT, attackers);

        fixture.startAttacks();
        long deliveryMillis = fixture.measureDelivery(60_000);
        long retainedBytes = fixture.measureRetainedBytes();
        fixture.stopAttacksAndConverge();
        Room room = fixture.getHonestRooms().getFirst();
        System.out.printf(
                "%s: %d events, %d branches, %d tips, %d ms of resolution, delivery %d ms, %.2f MiB retained%n",
                name,
                room.getLength(),
                room.getChains().getBranchCount(),
                fixture.getMaxTipCount(),
                fixture.getHonestRooms().stream()
                                .mapToLong(Room::getWorkCount)
                                .max()
                                .orElseThrow()
                        / 1000,
                deliveryMillis,
                retainedBytes / (double) (1 << 20));
    }
}
