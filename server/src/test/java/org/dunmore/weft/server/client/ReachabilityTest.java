package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.junit.jupiter.api.Test;

class ReachabilityTest {
    private final ApiFixture server = new ApiFixture("a.test");

    @Test
    void contactBetweenTwoSamplesEndsTheStoredOutage() {
        server.nowMillis += 60_000;
        assertThat(sampleOutages(1000)).containsEntry("b.test", 1000L);
        assertThat(sampleOutages(-1)).isEmpty();
        assertThat(sampleOutages(2000)).containsEntry("b.test", 2000L);
    }

    private Map<String, Long> sampleOutages(long unreachableSinceMillis) {
        server.gateway.peerStatuses =
                List.of(new PeerStatus("b.test", null, false, -1, unreachableSinceMillis, "", false));
        return ApiFixture.submitToLoop(() -> CompletableFuture.completedFuture(
                        server.api.getReachability().sampleServers()))
                .join()
                .unreachableSince();
    }
}
