package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The hostile server 1 ignores the ban of its user, and may close each connection as soon as it has sent a pack on it. */
class ShortConnectionSealTest {
    private static final long CLOSE_DELAY_MILLIS = 20;

    private @Nullable RoomId attackedRoomId;
    private boolean closesConnections;

    @Test
    void serverThatStaysConnectedIsSealed() {
        assertSealedWithin(85_000);
    }

    @Test
    void serverThatClosesEachConnectionIsSealed() {
        closesConnections = true;
        assertSealedWithin(630_000);
    }

    private void assertSealedWithin(long timeoutMillis) {
        AttackFixture fixture =
                new AttackFixture(1, 2, List.of(), simulation -> installAttack(simulation.getServer(1)));
        Simulation simulation = fixture.simulation;
        SimulatedUser offender = simulation.getServer(1).getUser("offender");
        simulation.awaitResult(offender.joinRoom(fixture.roomId));
        simulation.awaitResult(simulation.getUser(0).setPowerLevels(fixture.roomId, Map.of(offender, 50)));
        simulation.awaitConvergence(fixture.roomId, simulation.getServers());
        attackedRoomId = fixture.roomId;
        simulation.runFor(1000);
        simulation.awaitResult(simulation.getUser(0).setMembership(fixture.roomId, offender, "ban"));

        Room room = simulation.getServer(0).getRoom(fixture.roomId);
        simulation.runFor(timeoutMillis);

        assertThat(AttackFixture.findPositions(room, BackdateAfterBan.MARKER)).hasSizeGreaterThan(50);
        assertThat(room.getCurrentState().get(EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + offender.id()))
                .as("the seal")
                .isNotNull();
    }

    private void installAttack(SimulatedServer server) {
        server.setProtocolWrapper(process -> new ClosingProtocol(
                new HostileProtocol(
                        BackdateAfterBan::new,
                        process.getNode(),
                        server.getIdentity(),
                        process,
                        process.getRandom(),
                        () -> attackedRoomId),
                process));
    }

    /** A close discards unsent bytes, so it follows the pack by at least {@code CLOSE_DELAY_MILLIS}. */
    private final class ClosingProtocol extends ForwardingProtocol {
        private final TimeSource time;
        private final Map<Long, Long> closeMillisByConnection = new LinkedHashMap<>();

        ClosingProtocol(HostileProtocol protocol, TimeSource time) {
            super(protocol);
            this.time = time;
        }

        @Override
        public long poll() {
            long delayMillis = delegate.poll();
            return closeMillisByConnection.isEmpty() ? delayMillis : Math.min(delayMillis, CLOSE_DELAY_MILLIS);
        }

        @Override
        public List<Effect> drainEffects() {
            List<Effect> effects = new ArrayList<>(delegate.drainEffects());
            long nowMillis = time.getMonotonicMillis();
            for (Effect effect : effects) {
                if (closesConnections
                        && attackedRoomId != null
                        && effect instanceof Effect.Send(long connectionId, byte[] frame)
                        && MessageCodec.decode(frame) instanceof PackChunk) {
                    closeMillisByConnection.putIfAbsent(connectionId, nowMillis + CLOSE_DELAY_MILLIS);
                }
            }
            for (long connectionId : List.copyOf(closeMillisByConnection.keySet())) {
                if (closeMillisByConnection.get(connectionId) <= nowMillis) {
                    closeMillisByConnection.remove(connectionId);
                    effects.add(new Effect.Close(connectionId));
                    onClosed(connectionId);
                }
            }
            return effects;
        }
    }
}
