package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.Release;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReachabilityTest {
    private ApiFixture server = new ApiFixture("a.test");

    @Test
    void contactBetweenTwoSamplesEndsTheStoredOutage() {
        server.nowMillis += 60_000;
        assertThat(sampleOutages(1000)).containsEntry("b.test", 1000L);
        assertThat(sampleOutages(-1)).isEmpty();
        assertThat(sampleOutages(2000)).containsEntry("b.test", 2000L);
    }

    @Test
    void reportedContactEndsTheOutageOfAFailedDialAndDatesTheNext() {
        server.nowMillis += 60_000;
        assertThat(sampleOutages(1000)).containsEntry("b.test", 1000L);
        server.gateway.reportedContacts = Set.of("b.test");
        assertThat(sampleOutages(1000)).isEmpty();
        server.gateway.reportedContacts = Set.of();
        assertThat(sampleOutages(1000)).containsEntry("b.test", server.nowMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 20})
    void storedOutageOutlastsARestartUntilAContact(int roundTripMillis) {
        sampleOutages(1000);
        server = new ApiFixture(server, server.store);
        server.nowMillis += 60_000;
        sampleOutages(roundTripMillis, -1);

        assertThat(sampleOutages(2000)).containsEntry("b.test", roundTripMillis < 0 ? 1000L : 2000L);
    }

    @Test
    void profileOfAnUnreachableServerFailsWithoutTheQueryTimeout() {
        sampleOutages(1, 0);
        server.gateway.hasSilentPeers = true;

        assertThat(server.registerUser("viewer").get("/profile/@bo:b.test").status())
                .isEqualTo(502);
    }

    private Map<String, Long> sampleOutages(long unreachableSinceMillis) {
        return sampleOutages(-1, unreachableSinceMillis);
    }

    private Map<String, Long> sampleOutages(int roundTripMillis, long unreachableSinceMillis) {
        server.gateway.peerStatuses = List.of(new PeerStatus(
                "b.test", null, false, roundTripMillis, unreachableSinceMillis, "", List.of(), Release.CURRENT));
        return ApiFixture.submitToLoop(() -> CompletableFuture.completedFuture(
                        server.api.getReachability().sampleServers()))
                .join()
                .unreachableSince();
    }
}
