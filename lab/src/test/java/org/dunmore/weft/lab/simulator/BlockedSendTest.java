package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A pack that takes several slices to authorize holds its room. Whatever then stops its stream must not stop sends. */
class BlockedSendTest {
    private static final int ERASED_EVENT_COUNT = 2000;

    private final Fixture fixture;
    private @Nullable Consumer<Node> fault;
    private @Nullable CompletableFuture<Void> sendPermit;
    private long lastConnectionId;

    BlockedSendTest() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        simulation.getServer(1).setProtocolWrapper(process -> new FaultInjector(process.getNode()));
        fixture = Fixture.createFixture(simulation, 2);
    }

    @Test
    void fullDiskReleasesTheRoom() {
        assertSendProceeds(node -> node.setStorageAvailable(false));

        fixture.getServer(1).getProcess().setStorageAvailable(true);
        fixture.awaitConvergence(0, 1);
    }

    @Test
    void throttledSourceDoesNotDelayASend() {
        Head head = new Head(fixture.getServer(0).getIdentity().certificate().key(), 2, EventId.ZERO, true);
        List<Head> unknownHeads =
                IntStream.range(0, Head.MAX_COUNT).mapToObj(_ -> head).toList();
        byte[] frame = MessageCodec.encode(new Subscribe(fixture.roomId(), 1 << 24, false, "", unknownHeads, null, 0));

        assertSendProceeds(node -> IntStream.range(0, 5).forEach(_ -> node.onFrame(lastConnectionId, frame)));

        assertThat(fixture.getServer(1).getNode().getPeerStatuses())
                .anyMatch(status -> !status.throttleEvidence().isEmpty());
    }

    private void assertSendProceeds(Consumer<Node> injectedFault) {
        fixture.splitNetwork(0);
        writeErasedEvents();
        fault = injectedFault;
        fixture.getNetwork().healNetwork();
        Simulation simulation = fixture.simulation();
        simulation.runUntil(() -> sendPermit != null, Simulation.CONVERGENCE_MILLIS, () -> "no pack held the room");

        simulation.runFor(500);

        assertThat(sendPermit).isCompleted();
    }

    private void writeErasedEvents() {
        Room room = fixture.getRoom(0);
        SimulatedUser user = fixture.getUser(0);
        int startPosition = room.getLength();
        fixture.sendMessages(0, ERASED_EVENT_COUNT);
        fixture.simulation()
                .awaitResult(user.sendEvents(
                        fixture.roomId(),
                        IntStream.range(startPosition, startPosition + ERASED_EVENT_COUNT)
                                .mapToObj(position -> user.createBody(
                                        EventTypes.REDACTION,
                                        null,
                                        "{\"redacts\":\""
                                                + room.getEvent(position).getId() + "\"}"))
                                .toList()));
        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);
    }

    /** Applies {@link #fault} after the first poll that leaves a pack partly authorized. */
    private final class FaultInjector extends ForwardingProtocol {
        private final Node node;

        FaultInjector(Node node) {
            super(node);
            this.node = node;
        }

        @Override
        public void onFrame(long connectionId, byte[] frame) {
            lastConnectionId = connectionId;
            node.onFrame(connectionId, frame);
        }

        @Override
        public long poll() {
            long delayMillis = node.poll();
            if (fault == null || sendPermit != null) {
                return delayMillis;
            }
            CompletableFuture<Void> permit = node.prepareSend(fixture.roomId());
            if (permit.isDone()) {
                return delayMillis;
            }
            sendPermit = permit;
            fault.accept(node);
            return 0;
        }

        @Override
        public List<Effect> drainEffects() {
            return node.drainEffects();
        }
    }
}
