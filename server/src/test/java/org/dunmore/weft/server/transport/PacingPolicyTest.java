package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.transport.PacingPolicy.UNLIMITED;

import org.junit.jupiter.api.Test;

class PacingPolicyTest {
    private static final int ROUND_TRIP_MICROS = 600_000;

    private final PacingPolicy policy = new PacingPolicy(createInfo(0, 0, 0, 0));

    @Test
    void ordinaryWindowNeedsNoProbe() {
        PacingPolicy ordinary = new PacingPolicy(new TcpInfo(12, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0));
        assertThat(ordinary.recordFrame(16_000, 0)).isFalse();
        assertThat(ordinary.getRate()).isEqualTo(UNLIMITED);
    }

    @Test
    void liveEventsStartNoProbe() {
        for (int index = 0; index < 1000; index++) {
            assertThat(policy.recordFrame(300, index * 5000L)).isFalse();
        }
    }

    @Test
    void onlyBytesWithoutAGrantStartAProbe() {
        policy.recordGrant(20_000);
        assertThat(policy.recordFrame(16_000, 0)).isFalse();
        assertThat(policy.recordFrame(8000, 0)).isFalse();
        assertThat(policy.recordFrame(8000, 0)).isTrue();
    }

    @Test
    void fastLinkStartsAtTheRateOfItsQueueDelayAndFollowsDeliveries() {
        startProbe();
        policy.recordInfo(createInfo(0, 8000, 4000, 0), 615_000);
        assertThat(policy.isProbing()).isFalse();
        assertThat(policy.getRate()).isEqualTo(1_000_000);
        policy.recordInfo(createInfo(0, 8000, 0, 900_000), 2_000_000);
        policy.recordInfo(createInfo(0, 8000, 0, 1000), 3_000_000);
        assertThat(policy.getRate()).isEqualTo(1_800_000);
        policy.recordInfo(createInfo(0, 8000, 0, 7_000_000), 4_000_000);
        assertThat(policy.getRate()).isEqualTo(UNLIMITED);
    }

    @Test
    void slowLinkEndsTheProbeBeforeItsLastAcknowledgement() {
        startProbe();
        policy.recordInfo(createInfo(5, 1500, 40_000, 0), 975_000);
        assertThat(policy.isProbing()).isFalse();
        assertThat(policy.getRate()).as("ten packets in a round trip").isEqualTo(22_625);
        policy.recordInfo(createInfo(5, 3000, 3_400_000, 0), 5_000_000);
        assertThat(policy.getRate()).isEqualTo(4000);
    }

    @Test
    void thinLinkKeepsAnOrdinaryWindow() {
        startProbe();
        assertThat(policy.admitsWrite(createInfo(0, 0, 0, 0))).isFalse();
        policy.recordInfo(createInfo(5, 1500, 40_000, 0), 975_000);
        assertThat(policy.admitsWrite(createInfo(9, 0, 0, 0))).isTrue();
        assertThat(policy.admitsWrite(createInfo(10, 0, 0, 0))).isFalse();
        policy.recordInfo(createInfo(0, 0, 0, 50_000), 5_000_000);
        assertThat(policy.admitsWrite(createInfo(500, 0, 0, 0))).isTrue();
    }

    @Test
    void probeIsSkippedOnlyIfBothEndsStateRates() {
        policy.setStatedRates(1_000_000, UNLIMITED);
        assertThat(policy.recordFrame(8000, 0)).isTrue();
        policy.setStatedRates(1_000_000, 30_000);
        assertThat(policy.recordFrame(8000, 0)).isFalse();
        assertThat(policy.getRate()).isEqualTo(30_000);
    }

    @Test
    void downlinkFrameCarriesARateWithinTheLimits() {
        assertThat(LinkRates.decodeDownlinkRate(new LinkRates(1, 8).encodeDownlinkFrame()))
                .hasValue(920_000);
        assertThat(LinkRates.decodeDownlinkRate(new byte[] {-1, -1, -1, -1, -1}))
                .hasValue(920);
        assertThat(LinkRates.decodeDownlinkRate(new byte[] {-1})).isEmpty();
        assertThat(LinkRates.decodeDownlinkRate(new byte[5])).isEmpty();
    }

    private void startProbe() {
        assertThat(policy.recordFrame(4000, 0)).isFalse();
        assertThat(policy.recordFrame(4000, 0)).isTrue();
        policy.startProbe(createInfo(0, 0, 0, 0), 0);
        policy.recordInfo(createInfo(6, 0, 0, 0), 300_000);
        assertThat(policy.isProbing()).isTrue();
    }

    private static TcpInfo createInfo(int packetCount, long acknowledgedBytes, int queueMicros, long deliveryRate) {
        return new TcpInfo(
                512,
                packetCount,
                0,
                acknowledgedBytes,
                ROUND_TRIP_MICROS + queueMicros,
                ROUND_TRIP_MICROS,
                deliveryRate,
                acknowledgedBytes,
                0,
                0,
                0);
    }
}
