package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After random invites, declines, removals, demotions, restores and splits, a user has an invite exactly if the resolved state has one. */
class InvitePropertyTest {
    private static final int MEMBER_COUNT = 3;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("weft.inviteSeedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void inboxEqualsTheResolvedState(int seed) {
        Random random = new Random(seed);
        Simulation simulation = new Simulation(seed, MEMBER_COUNT + 1);
        Fixture fixture = Fixture.createFixture(simulation, MEMBER_COUNT);
        List<SimulatedUser> invitees = IntStream.range(0, 3)
                .mapToObj(index -> fixture.getServer(MEMBER_COUNT).getUser("invitee" + index))
                .toList();
        Map<Integer, SimulatedServer.Snapshot> backups = new HashMap<>();
        for (int step = 0; step < 60; step++) {
            SimulatedUser sender = fixture.getUser(random.nextInt(MEMBER_COUNT));
            SimulatedUser invitee = invitees.get(random.nextInt(invitees.size()));
            // A request that the sender's state does not authorize fails without an effect.
            var _ = switch (random.nextInt(14)) {
                case 10 -> {
                    invitee.declineInvite(fixture.roomId());
                    yield null;
                }
                case 11 -> {
                    int index = random.nextInt(MEMBER_COUNT + 1);
                    SimulatedServer.Snapshot backup =
                            backups.put(index, fixture.getServer(index).takeSnapshot());
                    fixture.restartServer(index, server -> {
                        if (index == MEMBER_COUNT && random.nextBoolean()) {
                            server.wipeDisk();
                        } else if (backup != null) {
                            server.restoreBackup(backup);
                        }
                    });
                    yield null;
                }
                case 12 -> step < 40 ? null : fixture.getUser(2).leaveRoom(fixture.roomId());
                case 0, 1 -> {
                    fixture.getNetwork().healNetwork();
                    fixture.splitNetwork(random.nextInt(MEMBER_COUNT + 1));
                    yield null;
                }
                case 2, 3 ->
                    fixture.getUser(0)
                            .setPowerLevels(
                                    fixture.roomId(),
                                    Map.of(
                                            fixture.getUser(1), 50 * random.nextInt(2),
                                            fixture.getUser(2), 50 * random.nextInt(2)));
                case 4, 5 -> sender.setMembership(fixture.roomId(), invitee, "leave");
                case 6 -> sender.setMembership(fixture.roomId(), invitee, "ban");
                default -> sender.setMembership(fixture.roomId(), invitee, "invite");
            };
            simulation.runFor(random.nextInt(8000));
        }
        fixture.getNetwork().healNetwork();
        simulation.runFor(2 * Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.getServer(MEMBER_COUNT).findRoom(fixture.roomId())).isNull();
        for (SimulatedUser invitee : invitees) {
            Membership membership = fixture.getRoom(0).getCurrentState().getMembership(invitee.id());
            assertThat(invitee.server().getNode().getInvites(invitee.id()))
                    .as("the invites of %s, whose membership is %s", invitee, membership)
                    .hasSize(membership == Membership.INVITE && !fixture.isDeclined(0, invitee) ? 1 : 0);
        }
    }
}
