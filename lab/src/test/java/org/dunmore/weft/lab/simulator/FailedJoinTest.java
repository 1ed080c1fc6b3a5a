package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.bundle.UnjoinedRooms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The user of server 1 is invited to a private room, and a cut interrupts the fetch for the join. */
class FailedJoinTest {
    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture = Fixture.createFixture(simulation, 1);
    private final SimulatedUser invitee = fixture.getUser(1);
    private final Set<Table> initialTables;
    private final Room partialCopy;

    FailedJoinTest() {
        fixture.setJoinRule("invite");
        fixture.setMembership(0, 2, "invite");
        simulation.runFor(5000);
        fixture.getUser(2).declineInvite(fixture.roomId());
        fixture.redactEvent(0, fixture.sendMessage(0));
        simulation.runFor(5000);
        fixture.sendMessages(0, 9000);
        fixture.setMembership(0, 1, "invite");
        simulation.runFor(60_000);
        initialTables = listUsedTables();
        CompletableFuture<EventId> join = invitee.joinRoom(fixture.roomId());
        fixture.getServer(1).getNode().getRooms().addAppendListener(_ -> {
            if (!join.isDone()) {
                fixture.splitNetwork(1);
            }
        });
        simulation.runFor(180_000);
        assertThat(join).isCompletedExceptionally();
        partialCopy = fixture.getRoom(1);
        assertThat(partialCopy.getLength()).isLessThan(9000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000, 31_050})
    void declineDeletesAllRowsDespiteACrash(int crashDelayMillis) {
        invitee.declineInvite(fixture.roomId());
        if (crashDelayMillis > 0) {
            simulation.runFor(crashDelayMillis);
            fixture.restartServer(1, _ -> {});
        }
        simulation.runFor(120_000);

        assertCopyIsDeleted();
    }

    @Test
    void withdrawalDeletesTheCopyAndANewInviteFetchesItAgain() {
        fixture.setMembership(0, 1, "leave");
        fixture.getNetwork().healNetwork();
        simulation.runUntil(partialCopy::isDeleted, 120_000, () -> "server 1 keeps the partial copy");
        fixture.setMembership(0, 1, "invite");
        simulation.runFor(2000);

        simulation.awaitResult(invitee.joinRoom(fixture.roomId()));
        simulation.runFor(60_000);
        fixture.restartServer(1, _ -> {});
        fixture.awaitEvent(0, fixture.sendMessage(1));

        assertThat(fixture.listEventIds(1)).isEqualTo(fixture.listEventIds(0));
        assertThat(fixture.isDeclined(1, fixture.getUser(2))).isTrue();
    }

    @Test
    void copyIsDeletedIfNoJoinResumes() {
        simulation.runFor(UnjoinedRooms.RESUME_TIMEOUT_MILLIS + 120_000);

        assertCopyIsDeleted();
        assertThat(fixture.listInviteIds(1)).hasSize(1);
    }

    @Test
    void repeatedJoinResumesAfterARestart() {
        fixture.restartServer(1, _ -> {});
        fixture.getNetwork().healNetwork();
        simulation.runFor(180_000);

        simulation.awaitResult(invitee.joinRoom(fixture.roomId()));

        assertThat(fixture.getRoom(1).getNumber()).isEqualTo(partialCopy.getNumber());
    }

    private void assertCopyIsDeleted() {
        assertThat(invitee.server().findRoom(fixture.roomId())).isNull();
        assertThat(listUsedTables())
                .filteredOn(table -> !initialTables.contains(table))
                .isSubsetOf(Table.DELETED_ROOMS, Table.RUNNING_TIME, Table.LOG_UNCOPIED, Table.LOG_TOTALS);
    }

    private Set<Table> listUsedTables() {
        return Stream.of(Table.values())
                .filter(table -> !table.getKind().isCopiedByRebuild()
                        && !invitee.server()
                                .getProcess()
                                .disk
                                .listKeys(table.createKey())
                                .isEmpty())
                .collect(Collectors.toSet());
    }
}
