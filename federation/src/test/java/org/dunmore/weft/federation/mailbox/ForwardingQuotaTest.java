package org.dunmore.weft.federation.mailbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.junit.jupiter.api.Test;

class ForwardingQuotaTest {
    private final ForwardingQuota quota = new ForwardingQuota();

    @Test
    void neitherAnOriginNorADestinationDisplacesAllOthers() {
        assertThat(fillQueue("a", "x")).isEqualTo(32);
        assertThat(fillQueue("a", "y")).isZero();
        assertThat(fillQueue("b", "x")).isEqualTo(32);
        assertThat(fillQueue("c", "x")).isZero();

        assertThat(IntStream.range(0, 10).map(index -> fillQueue("origin" + index, "destination" + index)))
                .containsExactly(32, 32, 32, 32, 32, 32, 0, 0, 0, 0);
    }

    @Test
    void originAtItsLimitOfQueuesCanExtendThem() {
        QueueId queueId = new QueueId("a", "x");
        quota.addUsage(queueId, 2048, 2048 << 10);

        assertThat(quota.hasSpace(queueId, /* isNewQueue= */ true)).isFalse();
        assertThat(quota.hasSpace(queueId, /* isNewQueue= */ false)).isTrue();
        quota.addUsage(queueId, -2048, -2048 << 10);
        assertThat(quota.getUsagesByDestination()).isEmpty();
    }

    @Test
    void floodOfOneOriginIsCopiedAtSixteenKibibytesASecond() {
        quota.chargeCopy("a", 5 << 20, 0);

        assertThat(quota.mayCopy("b", 0)).isTrue();
        assertThat(quota.mayCopy("a", 63_000)).isFalse();
        assertThat(quota.mayCopy("a", 65_000)).isTrue();
    }

    @Test
    void diskWithoutSpareBytesTakesNothing() {
        quota.setSpareBytes(() -> -1);

        assertThat(fillQueue("a", "x")).isZero();
    }

    /** Returns the accepted mebibytes. */
    private int fillQueue(String origin, String destination) {
        QueueId queueId = new QueueId(origin, destination);
        int mebibytes = 0;
        for (; quota.hasSpace(queueId, /* isNewQueue= */ false); mebibytes++) {
            quota.addUsage(queueId, 0, 1 << 20);
        }
        return mebibytes;
    }
}
