package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TcpOptionsTest {
    private static final RawUnixChannelOption CONGESTION_CONTROL =
            new RawUnixChannelOption("TEST_CONGESTION", 6, 13, 16);

    @ParameterizedTest
    @CsvSource({"199, reno", "600, bbr"})
    void restartEndsWithBbrAndSkipsShortRoundTrips(int roundTripMillis, String expectedAlgorithm) {
        assumeTrue(TcpOptions.isBbrAvailable());
        EpollSocketChannel channel = new EpollSocketChannel();
        try {
            ByteBuffer name = ByteBuffer.allocate(16).put(0, "reno".getBytes(StandardCharsets.UTF_8));
            channel.config().setOption(CONGESTION_CONTROL, name);

            TcpOptions.restartBbr(channel, roundTripMillis);

            ByteBuffer selected = channel.config().getOption(CONGESTION_CONTROL);
            assertThat(StandardCharsets.UTF_8
                            .decode(selected.clear())
                            .toString()
                            .trim())
                    .isEqualTo(expectedAlgorithm);
        } finally {
            channel.unsafe().closeForcibly();
        }
    }
}
