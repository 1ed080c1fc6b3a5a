package org.dunmore.weft.federation.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UplinkMonitorTest {
    private static final long NOW_MILLIS = 1_000_000;

    /** A large pack has just been stored, and a busy process has answered a ping 500 ms late. */
    @ParameterizedTest
    @CsvSource({"600, true, true", "600, false, false", "6, true, false"})
    void pacesHandshakesOnlyWhileAFarSiteReconnects(int roundTripMillis, boolean hasRecovered, boolean expectedFull) {
        Peer busyPeer = new Peer("busy", "");
        Peer undialedPeer = new Peer("undialed", "");
        busyPeer.reportedSiteName = "east";
        undialedPeer.reportedSiteName = "east";
        busyPeer.recordRoundTrip(roundTripMillis, NOW_MILLIS);
        busyPeer.path.recordPong(roundTripMillis + 500L, NOW_MILLIS);
        UplinkMonitor uplink = new UplinkMonitor(List.of(busyPeer, undialedPeer), () -> NOW_MILLIS);
        if (hasRecovered) {
            uplink.recordRecovery(NOW_MILLIS);
        }

        assertThat(uplink.isSlowLinkFull(undialedPeer, NOW_MILLIS)).isEqualTo(expectedFull);
    }
}
