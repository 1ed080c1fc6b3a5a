package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A room that no other server holds is in the server log. */
class SoleRoomCopyTest {
    private final Simulation simulation = new Simulation(1, 3);
    private final SimulatedServer server = simulation.getServer(0);
    private final LogOwner owner = new LogOwner(simulation, server);

    SoleRoomCopyTest() {
        simulation.enableServerLogs();
    }

    @Test
    void roomWhoseOtherServerIsRevokedSurvivesAWipe() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        fixture.getServer(1).kill();
        server.getProcess()
                .runTask(() -> server.getNode()
                        .addRevocation(Identities.AUTHORITY.revokeKey(
                                fixture.getServer(1).getIdentity().certificate().key())));
        simulation.runFor(60_000);
        EventId messageId = fixture.sendMessage(0);
        simulation.runFor(300_000);
        owner.awaitReplication(60_000);

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(180_000);
        simulation.runUntil(() -> !owner.readRows().isEmpty(), 60_000, () -> "the server log has not returned");

        assertThat(fixture.hasEvent(0, messageId))
                .as("the message has returned")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void silentRoomEntersTheLogOnceItsOtherServerIsRevokedOrUnreachableForADay(boolean isRevoked) {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        fixture.getServer(1).kill();
        fixture.sendMessage(0);
        simulation.runFor(600_000);
        assertThat(countChunks()).isZero();

        if (isRevoked) {
            server.getProcess()
                    .runTask(() -> server.getNode()
                            .addRevocation(Identities.AUTHORITY.revokeKey(fixture.getServer(1)
                                    .getIdentity()
                                    .certificate()
                                    .key())));
        }
        simulation.runFor(isRevoked ? 120_000 : 86_400_000);

        assertThat(countChunks()).isPositive();
    }

    @Test
    void largeRoomStopsAtItsShareAndContinuesWhenTheReplicasGrantMore() {
        simulation.startServers();
        simulation.runFor(10_000);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        server.getProcess().runTask(() -> {
            ReplicatedStore store = server.getNode().getReplicatedStore();
            byte[] value = new byte[64 << 10];
            store.getIndex()
                    .getQuota()
                    .chargeWrites(
                            simulation.getUser(0).id(),
                            () -> IntStream.range(0, 16 * 193)
                                    .forEach(number -> store.put(Table.ACCOUNT_DATA.createKey(number), value)));
        });
        simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        simulation.runUntil(
                () -> owner.getLog().getStatus().unarchivedRoomCount() == 1,
                2000,
                () -> "the room has entered the log");

        owner.listHolders().forEach(holder -> holder.getNode().getLogHost().setPoolSize(() -> 2L << 30));

        simulation.runUntil(() -> countChunks() > 0, 20_000, () -> "the room has not entered the log");
    }

    @Test
    @ExpectedToFail(
            value = "an unreachable server counts as a holder for a day",
            withExceptions = AssertionFailedError.class)
    void messageSentWhileTheOtherServerIsDownSurvivesAWipe() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        fixture.getServer(1).kill();
        EventId messageId = fixture.sendMessage(0);
        simulation.runFor(3_600_000);

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        fixture.getServer(1).start();
        simulation.runFor(300_000);

        assertThat(fixture.hasEvent(0, messageId))
                .as("the message has returned")
                .isTrue();
    }

    private int countChunks() {
        return server.getNode()
                .getReplicatedStore()
                .listKeys(Table.ROOM_CHUNKS.createKey())
                .size();
    }

    /** The rows stand for the chunks of one large room, which would take several times their size of heap. */
    @Test
    @Tag("slow")
    void smallRoomEntersALargeLog() {
        server.start();
        owner.putRows(0, 16 * 193, "x".repeat(64 << 10));

        RoomId roomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        simulation.awaitResult(simulation.getUser(0).sendMessage(roomId));
        simulation.runFor(2000);

        assertThat(owner.getLog().getStatus().unarchivedRoomCount())
                .as("unarchivedRoomCount")
                .isEqualTo(0);
    }
}
