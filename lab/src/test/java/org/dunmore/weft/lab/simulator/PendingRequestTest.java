package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PendingRequestTest {
    @Test
    void requestsToADeadPeerRefuseNoneToALivePeer() {
        Fixture fixture = Fixture.createFixture(3);
        fixture.splitNetwork(2);
        SimulatedServer server = fixture.getServer(0);
        List<CompletableFuture<byte[]>> responses = new ArrayList<>();

        server.getProcess().runTask(() -> {
            for (int index = 0; index < 1025; index++) {
                responses.add(server.getNode().sendQuery(fixture.getServer(2).getName(), new byte[0]));
            }
            responses.add(server.getNode().sendQuery(fixture.getServer(1).getName(), new byte[0]));
        });
        fixture.simulation().runFor(2000);

        assertThat(responses.get(1023)).isNotDone();
        assertThat(responses.get(1024)).isCompletedExceptionally();
        assertThat(responses.getLast()).isCompleted();
    }
}
