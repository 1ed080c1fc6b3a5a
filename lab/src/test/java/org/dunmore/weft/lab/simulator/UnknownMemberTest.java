package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

/** Server 1 leaves a room in a split, so it never learns that server 2 has joined meanwhile. */
class UnknownMemberTest {
    @Test
    void departedServerThrottlesNoNewMember() {
        Simulation simulation = new Simulation(1, 3);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        simulation.createRoom(simulation.selectServers(1, 2));
        fixture.splitNetwork(1);
        fixture.setMembership(1, 1, "leave");
        EventId joinId = simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        List<byte[]> bundle = BundleTransport.exportBundle(fixture, 1, 0, false);
        // Server 2 learns of the leave while the offer of its join is in transit.
        CompletableFuture<Void> firstOffer = new CompletableFuture<>();
        simulation.addFrameListener((source, target, frame) -> {
            if (source.getIndex() == 2
                    && target.getIndex() == 1
                    && MessageCodec.decode(frame) instanceof Offer offer
                    && offer.roomId().equals(fixture.roomId())
                    && firstOffer.complete(null)) {
                simulation.scheduleAction(0, () -> BundleTransport.importBundle(fixture, 0, bundle));
            }
        });
        simulation.runFor(60_000);

        fixture.getNetwork().healNetwork(simulation.selectServers(1), simulation.selectServers(2));

        for (int step = 0; step < 1200; step++) {
            simulation.runFor(100);
            assertThat(fixture.getServer(1).getNode().getSuspensions()).isEmpty();
        }
        assertThat(firstOffer).isDone();
        assertThat(fixture.hasEvent(1, joinId)).isFalse();
    }
}
