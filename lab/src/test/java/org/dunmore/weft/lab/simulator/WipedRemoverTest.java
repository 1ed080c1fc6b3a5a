package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.PackCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event of server 0 drops the join of server 2 in a merge. Server 0 loses its disk and key before server 2 is told. */
class WipedRemoverTest {
    enum Change {
        JOIN_RULE,
        DEMOTION_OF_INVITER,
        BAN_OF_INVITER
    }

    private final Simulation simulation = new Simulation(1, 3);
    private Fixture fixture = Fixture.createFixture(simulation, 2);
    private RoomId roomId = fixture.roomId();
    private final SimulatedUser creator = fixture.getUser(0);
    private final SimulatedUser inviter = fixture.getServer(1).getUser("inviter");

    @ParameterizedTest
    @EnumSource
    void serverLearnsOfItsDroppedJoin(Change change) {
        simulation.awaitResult(inviter.joinRoom(roomId));
        if (change != Change.JOIN_RULE) {
            fixture.setJoinRule("invite");
        }
        fixture.awaitConvergence(0, 1);
        fixture.splitNetwork(0);
        simulation.awaitResult(applyChange(change));
        fixture.sendMessage(0);
        if (change != Change.JOIN_RULE) {
            simulation.awaitResult(inviter.setMembership(roomId, fixture.getUser(2), "invite"));
        }
        assertServerLearnsOfItsDroppedJoin();
    }

    @Test
    void serverLearnsOfAJoinRuleFromAPackOfAnEarlierRelease() {
        fixture.restartServer(0, server -> Fixture.rewriteMessages(server, WipedRemoverTest::removeCoveredSignatures));
        simulation.runFor(10_000);

        serverLearnsOfItsDroppedJoin(Change.JOIN_RULE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serverThatMayJoinAgainNeedsNoProofFromTheOrigin(boolean isInvited) {
        fixture.restartServer(0, server -> Fixture.rewriteMessages(server, WipedRemoverTest::removeCoveredSignatures));
        simulation.runFor(10_000);
        SimulatedUser moderator = fixture.getUser(1);
        simulation.awaitResult(creator.setPowerLevels(roomId, Map.of(moderator, 50)));
        fixture.awaitConvergence(0, 1);
        fixture.splitNetwork(0);
        simulation.awaitResult(applyChange(Change.JOIN_RULE));
        fixture.sendMessage(0);
        dropJoinInAMerge();
        fixture.getServer(0).kill();
        simulation.awaitResult(
                isInvited
                        ? moderator.setMembership(roomId, fixture.getUser(2), "invite")
                        : moderator.sendEvents(
                                roomId,
                                List.of(moderator.createBody(
                                        EventTypes.JOIN_RULES, "", "{\"join_rule\":\"public\"}"))));

        healAndAwaitRemoval();

        simulation.awaitResult(fixture.getUser(2).joinRoom(roomId, fixture.getServer(1)));
        fixture.awaitConvergence(1, 2);
        assertThat(fixture.getServer(2).isJoined(roomId)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void falseHintsEndNoJoin(boolean isUnanimous) {
        if (!isUnanimous) {
            simulation.awaitResult(fixture.getUser(2).joinRoom(roomId));
        }
        // Server 1 may not kick the creator. Server 0 may kick, but server 2 does not confirm its hints.
        int hostileIndex = isUnanimous ? 1 : 0;
        List<Message> hints = new ArrayList<>();
        fixture.restartServer(
                hostileIndex,
                server -> Fixture.rewriteMessages(server, message -> {
                    if (!(message instanceof Message.Announce)) {
                        return message;
                    }
                    hints.add(new Message.RemovalHint(roomId, server.getName()));
                    return hints.getLast();
                }));

        simulation.runFor(120_000);

        assertThat(hints).isNotEmpty();
        assertThat(fixture.getServer(1 - hostileIndex).isJoined(roomId)).isTrue();
    }

    /** In the ranked replay a leave drops no join. */
    @Test
    void serverLearnsThatTheLeaveOfItsInviterDroppedItsJoin() {
        roomId = simulation.setRoomVersion(RoomVersion.MATRIX_12).createRoom(simulation.selectServers(0, 1));
        fixture = new Fixture(simulation, roomId);
        simulation.runFor(5000);
        SimulatedUser leavingInviter = fixture.getServer(0).getUser("inviter");
        simulation.awaitResult(leavingInviter.joinRoom(roomId));
        fixture.setJoinRule("invite");
        SimulatedServer.Snapshot snapshot = fixture.getServer(0).takeSnapshot();
        fixture.awaitEvent(
                1, simulation.awaitResult(leavingInviter.setMembership(roomId, fixture.getUser(2), "invite")));
        fixture.splitNetwork(0);
        // The restore and the earlier clock make the leave concurrent with the invite, and order it first.
        fixture.restartServer(0, server -> {
            server.restoreDisk(snapshot);
            server.setClockSkewMillis(-60_000);
        });
        simulation.awaitResult(leavingInviter.leaveRoom(roomId));
        fixture.sendMessage(0);

        assertServerLearnsOfItsDroppedJoin();
    }

    /** Keeps only the last signature of each chain in a pack of one chunk. */
    private static Message removeCoveredSignatures(Message message) {
        if (!(message instanceof Message.PackChunk chunk) || chunk.packLength() != chunk.bytes().length) {
            return message;
        }
        Pack pack = PackCodec.decode(chunk.bytes());
        Set<ServerKey> signedOrigins = new HashSet<>();
        List<Pack.Entry> entries = new ArrayList<>();
        for (Pack.Entry entry : pack.entries().reversed()) {
            entries.addFirst(new Pack.Entry(
                    entry.format(),
                    entry.origin(),
                    entry.sequence(),
                    entry.references(),
                    entry.timestamp(),
                    entry.packedBody(),
                    signedOrigins.add(entry.origin()) ? entry.signature() : null));
        }
        byte[] bytes = PackCodec.encode(new Pack(pack.externalIds(), entries, pack.certificates(), pack.textBlock()));
        return new Message.PackChunk(chunk.streamId(), chunk.backlogCount(), bytes.length, 0, bytes);
    }

    private void dropJoinInAMerge() {
        simulation.awaitResult(fixture.getUser(2).joinRoom(roomId, fixture.getServer(1)));
        fixture.awaitConvergence(1, 2);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(2);
        fixture.awaitConvergence(0, 1);
        assertThat(fixture.getRoom(1).getServers().isJoined(fixture.getServer(2).getName()))
                .isFalse();
    }

    private void assertServerLearnsOfItsDroppedJoin() {
        dropJoinInAMerge();
        fixture.restartServer(0, server -> {
            server.wipeDisk();
            server.replaceKey();
        });
        simulation.runFor(10_000);
        healAndAwaitRemoval();
    }

    private void healAndAwaitRemoval() {
        fixture.getNetwork().healNetwork();
        simulation.runUntil(
                () -> !fixture.getServer(2).isJoined(roomId),
                Simulation.CONVERGENCE_MILLIS,
                () -> "server 2 regards itself as joined");
    }

    private CompletableFuture<EventId> applyChange(Change change) {
        return switch (change) {
            case JOIN_RULE ->
                creator.sendEvents(
                        roomId, List.of(creator.createBody(EventTypes.JOIN_RULES, "", "{\"join_rule\":\"invite\"}")));
            case DEMOTION_OF_INVITER -> creator.setPowerLevels(roomId, Map.of(inviter, -1));
            case BAN_OF_INVITER -> creator.setMembership(roomId, inviter, "ban");
        };
    }
}
