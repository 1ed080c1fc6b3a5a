package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SegmentLimitsTest {
    private static final InetAddress ADDRESS = InetAddress.ofLiteral("192.0.2.1");

    private long nowMicros;
    private final SegmentLimits limits = new SegmentLimits(() -> nowMicros);

    @Test
    void eachPairOfStallsLowersTheLimitOfOneAddressUntilItExpires() {
        recordStalls(1, 1448);
        assertThat(limits.getLimitBytes(ADDRESS)).isEqualTo(SegmentLimits.UNLIMITED);
        recordStalls(1, 1448);
        assertThat(limits.getLimitBytes(ADDRESS)).isEqualTo(1200);
        recordStalls(2, 1188);
        assertThat(limits.getLimitBytes(ADDRESS)).isEqualTo(536);
        assertThat(limits.getLimitBytes(InetAddress.ofLiteral("192.0.2.2"))).isEqualTo(SegmentLimits.UNLIMITED);

        nowMicros += TimeUnit.MINUTES.toMicros(10);

        assertThat(limits.getLimitBytes(ADDRESS)).isEqualTo(SegmentLimits.UNLIMITED);
    }

    @Test
    void stallsWithDeliveriesBetweenThemSetNoLimit() {
        for (int count = 0; count < 10; count++) {
            recordStalls(1, 1448);
            limits.recordDelivery("peer");
        }
        assertThat(limits.getLimitBytes(ADDRESS)).isEqualTo(SegmentLimits.UNLIMITED);
    }

    @Test
    void cutThatStallsSeveralConnectionsToOneAddressSetsNoLimit() {
        nowMicros = 1000;
        for (String peerName : List.of("first", "second", "third", "first")) {
            limits.recordStall(peerName, ADDRESS, 1448, 0);
        }
        assertThat(limits.getLimitBytes(ADDRESS)).isEqualTo(SegmentLimits.UNLIMITED);
    }

    @Test
    void stallsInTwoCutsSetNoLimit() {
        recordStalls(1, 1448);
        nowMicros += TimeUnit.SECONDS.toMicros(60);
        recordStalls(1, 1448);
        assertThat(limits.getLimitBytes(ADDRESS)).isEqualTo(SegmentLimits.UNLIMITED);
    }

    @Test
    void onlyThePeerThatHasStalledIsAskedToDialAgainAndOnlyOnce() {
        recordStalls(2, 1448);
        assertThat(limits.takeRequestedLimit("neighbor", ADDRESS)).isEqualTo(SegmentLimits.UNLIMITED);
        assertThat(limits.takeRequestedLimit("peer", ADDRESS)).isEqualTo(1200);
        assertThat(limits.takeRequestedLimit("peer", ADDRESS)).isEqualTo(SegmentLimits.UNLIMITED);
    }

    private void recordStalls(int stallCount, int segmentBytes) {
        for (int count = 0; count < stallCount; count++) {
            long openedMicros = ++nowMicros;
            nowMicros += TimeUnit.SECONDS.toMicros(3);
            limits.recordStall("peer", ADDRESS, segmentBytes, openedMicros);
        }
    }
}
